//! Files that are read with no cluster.

use grid::table::Table;
use grid::{Complex, Conditions};
use rstest::rstest;
use summary::{Digest, Summary};

use crate::stored::{FIFTH, FIRST, FOURTH, Release, SECOND, SIXTH, Stored, THIRD};

#[rstest]
fn an_old_summary_folder_is_proved_again(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let said = Stored::unpack(release).succeed("check east/input --summary summarized");
    assert!(said.contains("full summary of east: 8 periods"), "{said}");
}

/// Its release took the column for a spare one.
#[test]
fn an_old_summary_that_todays_reading_makes_unsafe_checks_but_is_not_dispatched() {
    let stored = Stored::unpack(SECOND);
    let limited = |(at, line): (usize, &str)| match at {
        0 => format!("{line},p_max_mw\n"),
        _ if line.contains(",solar,") => format!("{line},0\n"),
        _ => format!("{line},\n"),
    };
    let devices: String = stored
        .read("east/input/devices.csv")
        .lines()
        .enumerate()
        .map(limited)
        .collect();
    std::fs::write(stored.path("east/input/devices.csv"), devices).unwrap();
    let (is_proved, said) = stored.run("check east/input --summary summarized");
    assert!(is_proved && said.contains("an earlier release"), "{said}");
    let (succeeded, said) = stored
        .run("dispatch east/input --summary summarized --setpoints setpoints.csv --out new.csv");
    assert!(
        !succeeded && said.contains("summarize the area again"),
        "{said}"
    );
}

#[rstest]
fn a_summary_of_files_that_now_mean_more_holds_for_its_own_day_and_says_so(
    #[values("saved-tap", "controller")] area: &str,
) {
    let stored = Stored::passed_over();
    let (is_proved, said) = stored.run(&format!("check {area} --summary {area}/summarized"));
    assert!(
        is_proved && said.contains("summarize the area again"),
        "{said}"
    );
}

/// With a newer reading of the files it may warn. But what a stored day means must never change.
#[test]
fn a_stored_day_still_has_the_power_flows_that_were_proved() {
    let stored = Stored::with_days();
    for area in stored.areas() {
        stored.succeed(&format!(
            "check {area} --summary {area}/summarized --verifier-only"
        ));
    }
}

#[rstest]
fn old_summaries_of_responding_equipment_are_proved_again(
    #[values(FOURTH, FIFTH, SIXTH)] release: Release,
    #[values(" --quick", "")] method: &str,
) {
    let stored = Stored::responding(release);
    for area in stored.areas() {
        stored.succeed(&format!("check {area} --summary {area}/summarized{method}"));
    }
}

/// There a fresh proof has least to spare over the old one.
#[rstest]
fn old_summaries_of_street_grids_are_proved_again(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::street_grids(release);
    for area in ["plain", "doubted"] {
        let said = stored.succeed(&format!("check {area} --summary {area}/summarized"));
        assert!(said.contains("Proved the full summary"), "{said}");
    }
}

#[rstest]
fn old_summaries_of_every_shape_are_proved_again(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
    #[values("grid", "feeder", "doubted-feeder", "rings", "low-battery")] area: &str,
) {
    let stored = Stored::shapes(release);
    let said = stored.succeed(&format!("check {area} --summary {area}/summarized"));
    assert!(said.contains("Proved the full summary"), "{said}");
}

/// Only the substations mean more today than they did. That release also drew `outer` round plants
/// that were held below their forecast by its error. At one facet, its bound was tighter than today's.
#[rstest]
fn the_first_releases_tightest_summaries_are_proved_again(
    #[values(
        "mesh-order",
        "current-limit",
        "rounding",
        "outer",
        "doubted-outer",
        "substation-edges",
        "substation-rounding"
    )]
    area: &str,
    #[values(" --quick", "")] method: &str,
) {
    let stored = Stored::close_calls();
    let (is_proved, said) =
        stored.run(&format!("check {area} --summary {area}/summarized{method}"));
    assert!(is_proved, "{said}");
    let has_doubted_plants = ["mesh-order", "current-limit"].contains(&area);
    if has_doubted_plants {
        assert!(said.contains("may carry more than outer"), "{said}");
    } else if area == "outer" {
        assert!(said.contains("only to within 0.005"), "{said}");
    } else {
        assert_eq!(said.is_empty(), !area.starts_with("substation"), "{said}");
    }
}

/// One raises the least voltage, and one cuts a lawful exchange off `outer`.
#[rstest]
#[case("current-limit", "network.m", " 0.93;", " 0.995;", "is not proved")]
#[case(
    "outer",
    "summarized/summary.json",
    "4.884765625",
    "4.8",
    "names another summary"
)]
fn the_first_releases_rules_refuse_what_is_untrue(
    #[case] area: &str,
    #[case] file: &str,
    #[case] from: &str,
    #[case] to: &str,
    #[case] cause: &str,
    #[values(" --quick", "")] method: &str,
) {
    let (stored, file) = (Stored::close_calls(), format!("{area}/{file}"));
    std::fs::write(stored.path(&file), stored.read(&file).replace(from, to)).unwrap();
    let (is_proved, said) =
        stored.run(&format!("check {area} --summary {area}/summarized{method}"));
    assert!(!is_proved && said.contains(cause), "{said}");
}

/// The same cut, had that release made it.
#[test]
fn an_untrue_outer_bound_of_the_first_release_is_not_confirmed() {
    let (stored, file) = (Stored::close_calls(), "outer/summarized/summary.json");
    let text = stored.read(file).replace("4.884765625", "4.8");
    let summary: Summary = serde_json::from_str(&text).unwrap();
    std::fs::write(stored.path(file), text).unwrap();
    // The summary's digest follows the header, and a checksum ends the file.
    let file = stored.path("outer/summarized/evidence.bin");
    let mut bytes = std::fs::read(&file).unwrap();
    bytes[5..37].copy_from_slice(&Digest::of(&summary.encode()).0);
    bytes.truncate(bytes.len() - 32);
    bytes.extend(Digest::of(&bytes).0);
    std::fs::write(file, bytes).unwrap();
    let (is_proved, said) = stored.run("check outer --summary outer/summarized");
    // The cut is of 85 kVA, and today's bound is 5 kVA looser than the true facet.
    assert!(is_proved && said.contains("only to within 0.09"), "{said}");
}

#[test]
fn a_first_release_summary_that_holds_a_plant_below_its_least_is_outdated() {
    let (is_proved, said) = Stored::held_too_low().run("check least --summary least/summarized");
    assert!(
        is_proved && said.contains("summarize the area again"),
        "{said}"
    );
}

/// If its roofs give 30% less, its set loads a line to 120%.
#[test]
fn a_first_release_summary_with_no_room_for_fixed_generation_to_fall_short_is_outdated() {
    let stored = Stored::close_calls();
    let (is_proved, said) = stored.run("check roofs --summary roofs/summarized");
    let advice = "summarize the area again";
    assert!(is_proved && said.contains(advice), "{said}");
    let series = "time,p_mw,q_mvar\n2027-06-01T00:00:00Z,1,1\n";
    std::fs::write(stored.path("series.csv"), series).unwrap();
    let (succeeded, said) = stored
        .run("dispatch roofs --summary roofs/summarized --setpoints series.csv --out new.csv");
    assert!(!succeeded && said.contains(advice), "{said}");
}

/// One has an `outer` from its stand-in's limits, and the other leaves no room for error at `exchange_mw`.
#[rstest]
fn an_old_summary_is_judged_by_its_own_rules_and_outdated_only_if_unsafe(
    #[values(("regulated", false), ("limited", true))] case: (&str, bool),
) {
    let (stored, (area, is_outdated)) = (Stored::shapes(SECOND), case);
    let mut check = stored.command(&format!("check {area} --summary {area}/summarized"));
    let output = check.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    assert_eq!(
        said.contains("summarize the area again"),
        is_outdated,
        "{said}"
    );
    assert_eq!(
        said.contains("may carry more than outer"),
        !is_outdated,
        "{said}"
    );
    let series = "time,p_mw,q_mvar\n2027-06-01T00:00:00Z,1,1\n";
    std::fs::write(stored.path("series.csv"), series).unwrap();
    let mut dispatch = stored.command(&format!(
        "dispatch {area} --summary {area}/summarized --setpoints series.csv --out new.csv"
    ));
    assert_eq!(dispatch.output().unwrap().status.success(), !is_outdated);
}

#[rstest]
fn an_old_summary_folder_is_drawn(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::unpack(release);
    stored.succeed("plot summarized/summary.json --out plot.svg");
    assert!(stored.read("plot.svg").contains("<svg"));
}

#[rstest]
fn an_old_summary_folder_gives_outputs_that_make_the_exchange(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::unpack(release);
    stored.succeed(
        "dispatch east/input --summary summarized --setpoints setpoints.csv --out new.csv",
    );
    let powers = |name: &str| {
        let table = Table::parse(name, stored.read(name).as_bytes(), &["p_mw", "q_mvar"]).unwrap();
        let power = |row: grid::table::Row| {
            Complex::new(row.number("p_mw").unwrap(), row.number("q_mvar").unwrap())
        };
        table.rows().map(power).collect::<Vec<_>>()
    };
    let area = station::inputs::read_area(&stored.path("east/input")).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 8)).unwrap();
    let (outputs, base) = (powers("new.csv"), day.network.base_mva);
    assert_eq!(outputs.len(), powers("dispatched.csv").len());
    let periods = outputs.chunks(day.devices.len());
    for (period, (outputs, wanted)) in periods.zip(powers("setpoints.csv")).enumerate() {
        let outputs: Vec<_> = outputs.iter().map(|output| output / base).collect();
        let solved = day.solve(&day.period(period), &outputs, day.middle_voltage());
        let (exchange, voltages) = solved.unwrap();
        assert!((exchange * base - wanted).norm() < 1e-3, "period {period}");
        assert!(day.network.worst_limit(&voltages).amount <= 1e-9);
    }
}

#[rstest]
fn an_old_summary_is_followed_under_a_newer_forecast(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let (stored, file) = (Stored::unpack(release), "east/input/profiles.csv");
    let raised = |cell: &str| match cell.parse::<f64>() {
        Ok(share) if share < 0.99 => format!("{}", 1.002 * share),
        _ => cell.to_owned(),
    };
    let row = |line: &str| Vec::from_iter(line.split(',').map(raised)).join(",") + "\n";
    let files = station::inputs::read_files(&stored.path("east/input")).unwrap();
    let [older, network] = [files.profiles, files.network].map(|it| String::from_utf8(it).unwrap());
    let newer = String::from_iter(older.lines().map(row));
    assert_ne!(newer, older);
    std::fs::write(stored.path(file), newer).unwrap();
    // Limits on the exchange mean more today, under the errors that it states.
    std::fs::write(
        stored.path("east/input/network.m"),
        network.replace("999 -999", "0 0"),
    )
    .unwrap();
    stored.succeed(
        "dispatch east/input --summary summarized --setpoints setpoints.csv --out new.csv",
    );
}

#[rstest]
fn old_evidence_audits_with_the_old_proof(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::unpack(release);
    for (cycle, id) in stored.schedules() {
        let Some(areas) = [(3, 1), (16, 2)].iter().find(|it| it.0 == cycle) else {
            continue;
        };
        let proof = format!("east/archive/cycle-{cycle}.proof");
        let said = stored.succeed(&format!(
            "audit {id} --evidence evidence/{cycle} --proof {proof}"
        ));
        for line in [
            "ok  every area has the version or the fallback that the gate froze",
            &format!("ok  the setpoints of {} areas meet", areas.1),
            "ok  the summary of east is proved again",
        ] {
            assert!(said.contains(line), "{said}");
        }
    }
}

#[rstest]
fn an_old_archive_proves_every_summary_that_a_schedule_named(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::unpack(release);
    for (cycle, _) in stored.schedules() {
        let named = format!("part {cycle} east ");
        let line = stored.history.lines().find(|line| line.starts_with(&named));
        let digest = line.unwrap().split(' ').nth(4).unwrap();
        let said = stored.succeed(&format!("reprove east/archive/cycle-{cycle}.proof"));
        assert!(said.contains(&format!("digest {digest}")), "{said}");
    }
}
