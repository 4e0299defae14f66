mod enrolment;
mod supplies;

use ledger::{Cycle, Terms};
use summary::{Digest, Quality};

use super::*;
use crate::supplies::ROUNDING_PU;

fn first_plan(inputs: &Inputs, frozen: &Frozen, sets: &Sets, haste: Haste) -> anyhow::Result<Plan> {
    plan(
        inputs,
        frozen,
        sets,
        (&Earlier::default(), &Leads::default()),
        1,
        &|| haste,
        None,
    )
}

/// A day on which one area must take this much less than its plan.
fn congested_by(mw: f64) -> (Arc<Inputs>, Frozen, Sets) {
    with_outages(mw, "")
}

fn with_outages(mw: f64, rows: &str) -> (Arc<Inputs>, Frozen, Sets) {
    let start = "2027-06-01T18:00:00Z".parse().unwrap();
    let summary = synthetic::summaries::stand_in("a", 20.0, start, 1, 1);
    let (folder, rating) = (
        tempfile::tempdir().unwrap(),
        summary.periods[0].plan[0] - mw,
    );
    let case = format!(
        "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 220 1 1.05 0.95];
            mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
            mpc.branch = [1 2 0 0.01 0 {rating} 0 0 0 0 1];
            mpc.gencost = [2 0 0 2 20 0];"
    );
    std::fs::write(folder.path().join("transmission.m"), case).unwrap();
    let outages = format!("element,row,from,until\n{rows}");
    std::fs::write(folder.path().join("outages.csv"), outages).unwrap();
    std::fs::write(
        folder.path().join("interfaces.csv"),
        "area,bus\na,2\nb,1\nc,2\n",
    )
    .unwrap();
    let (inputs, digest) = (Inputs::read(folder.path()).unwrap(), Digest::of(b"a"));
    let set = AreaSet::prepare(&[summary]).remove(0).unwrap();
    let sets = Sets::from([(digest, Ok(Arc::new(set)))]);
    let area = FrozenArea {
        basis: Basis::Summary {
            version: 1,
            digest,
            quality: Quality::Full,
        },
        fallback: [0.0; 2],
        drift_mva: None,
        ties: Default::default(),
        terms: Terms::default(),
    };
    let cycle = Cycle {
        number: 1,
        start,
        periods: 1,
        opened_at: start,
        closed_at: Some(start),
        delay_s: 0,
        bytes_in: 0,
    };
    let frozen = Frozen {
        cycle,
        refreezes: 0,
        areas: [("a".into(), area)].into(),
    };
    (inputs, frozen, sets)
}

#[test]
fn a_supply_range_is_kept_or_its_breach_is_named_and_never_costs_the_schedule() {
    // The bus itself may be from 0.95 to 1.05.
    for (ranges, is_kept) in [
        ([[1.02, 1.03], [0.9, 1.1]], true),
        ([[1.025, 1.025], [0.9, 1.1]], true),
        ([[1.08, 1.1], [0.9, 1.1]], false),
        ([[0.96, 0.98], [1.02, 1.04]], false),
    ] {
        let (inputs, mut frozen, sets) = congested_by(-100.0);
        frozen.areas.insert("c".into(), frozen.areas["a"].clone());
        for (area, range) in frozen.areas.values_mut().zip(ranges) {
            area.terms.supply_voltage_pu = Some(range);
        }
        let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
        let (voltage, [low, high]) = (plan.outcome.periods[0].voltages[1].norm(), ranges[0]);
        assert!(
            !is_kept || (low - 1e-6..high + 1e-6).contains(&voltage),
            "{voltage}"
        );
        for (part, [low, high]) in plan.parts.iter().zip(ranges) {
            let is_within = (low - ROUNDING_PU..high + ROUNDING_PU).contains(&voltage);
            assert_eq!(part.basis.version().is_some(), is_within, "{ranges:?}");
        }
        let alarms = schedule(&inputs, &frozen, &plan).alarms();
        assert_eq!(alarms.is_empty(), is_kept, "{ranges:?}: {alarms:?}");
    }
}

#[test]
fn of_two_supplies_that_clash_on_a_bus_or_across_a_short_line_one_is_kept() {
    for other in ["c", "b"] {
        for is_other_flexible in [true, false] {
            let (inputs, mut frozen, sets) = congested_by(-100.0);
            let mut area = frozen.areas["a"].clone();
            if !is_other_flexible {
                area.basis = Basis::Fallback(FallbackReason::Unusable);
            }
            frozen.areas.insert(other.into(), area);
            for (area, range) in frozen.areas.values_mut().zip([[0.96, 0.98], [1.02, 1.04]]) {
                area.terms.supply_voltage_pu = Some(range);
            }
            let (plan, violations) = scheduled(&inputs, &frozen, &sets);
            let held = plan.parts.iter().filter(|it| it.basis.version().is_none());
            let held = Vec::from_iter(held.map(|it| Element::Area(it.area.clone())));
            assert_eq!(held.len(), 1, "{other}");
            assert_eq!(
                Vec::from_iter(violations.into_iter().map(|it| it.element)),
                held
            );
        }
    }
}

fn scheduled(inputs: &Inputs, frozen: &Frozen, sets: &Sets) -> (Plan, Vec<Violation>) {
    let plan = first_plan(inputs, frozen, sets, Haste::None).unwrap();
    let schedule = schedule(inputs, frozen, &plan);
    let listed = listings::decode(schedule.grid().unwrap()).unwrap();
    (plan, listed.violations.unwrap())
}

#[test]
fn a_supply_outside_its_buss_limits_moves_no_voltage_and_is_its_own_areas_violation() {
    for (range, kind) in [
        ([1.09, 1.12], Kind::LowVoltage),
        ([0.88, 0.91], Kind::HighVoltage),
    ] {
        for is_flexible in [true, false] {
            let (inputs, mut frozen, sets) = congested_by(-100.0);
            let area = frozen.areas.get_mut("a").unwrap();
            let basis = area.basis;
            (area.basis, area.fallback) = (Basis::Fallback(FallbackReason::Unusable), [9.0; 2]);
            let (without, _) = scheduled(&inputs, &frozen, &sets);
            let area = frozen.areas.get_mut("a").unwrap();
            area.terms.supply_voltage_pu = Some(range);
            if is_flexible {
                area.basis = basis;
            }
            let (plan, violations) = scheduled(&inputs, &frozen, &sets);
            let voltages = &plan.outcome.periods[0].voltages;
            assert_eq!(*voltages, without.outcome.periods[0].voltages);
            assert_eq!(plan.parts[0].basis, without.parts[0].basis);
            let [miss] = &violations[..] else {
                panic!("{violations:?}")
            };
            assert_eq!(
                (miss.kind, &miss.element),
                (kind, &Element::Area("a".into()))
            );
            let [low, high] = range.map(|end| (end - voltages[1].norm()).abs());
            assert_eq!(miss.excess, low.min(high));
        }
    }
}

#[test]
fn an_area_on_a_dead_bus_is_on_fallback_and_its_exchange_is_unserved() {
    for supply in [None, Some([0.92, 1.08])] {
        let (inputs, mut frozen, sets) = with_outages(-100.0, "branch,1,,\n");
        let area = frozen.areas.get_mut("a").unwrap();
        (area.terms.supply_voltage_pu, area.fallback) = (supply, [7.0, 2.0]);
        frozen.areas.insert("b".into(), frozen.areas["a"].clone());
        let (plan, _) = scheduled(&inputs, &frozen, &sets);
        let reasons = [0, 1].map(|at| plan.parts[at].basis.reason());
        assert_eq!(reasons, [Some(FallbackReason::Unusable), None]);
        assert_eq!(plan.unusable, ["a (no generator reaches its bus)"]);
        let left = plan.outcome.violations;
        assert_eq!([left.unserved_mw, left.unserved_mvar], [7.0, 2.0]);
    }
}

#[test]
fn a_schedule_too_large_for_the_registry_leaves_its_outputs_and_guards_to_the_next() {
    let (inputs, frozen, sets) = congested_by(-5.0);
    let (mut plan, _) = scheduled(&inputs, &frozen, &sets);
    plan.outcome.security.names = vec!["x".repeat(MOST_GRID_BYTES)];
    plan.outcome.security.carried = vec![1, 2, 3];
    let whole = schedule(&inputs, &frozen, &plan);
    let bytes = lightened(&whole).unwrap().encode();
    let stored = Schedule::decode(&bytes).unwrap();
    assert!(bytes.len() < 10_000 && stored.id() == whole.id());
    let next = Cycle {
        start: frozen.cycle.start + grid::PERIOD,
        ..frozen.cycle
    };
    let left = |it: &Schedule| Earlier::new(it, None, &inputs, &next);
    assert!(left(&whole).unwrap().outputs_mw[0].is_some());
    assert_eq!(left(&stored), left(&whole));
    assert_eq!(left(&stored.for_parties()), None);
}

#[test]
fn a_day_with_no_contingencies_has_a_stopgap_that_states_its_violation() {
    let (inputs, frozen, sets) = congested_by(2.0);
    let plan = stopgap(
        Stopgap::Rough,
        &inputs,
        &frozen,
        &sets,
        &Earlier::default(),
        1,
        &|| Haste::Overdue,
    )
    .unwrap();
    let schedule = schedule(&inputs, &frozen, &plan);
    assert_eq!(schedule.parts()[0].basis, frozen.areas["a"].basis);
    assert!(schedule.header().costs.overload_mw >= 2.0);
    assert!(schedule.alarms()[1].starts_with("is unproven"));
}

#[test]
fn an_unlisted_area_counts_as_unserved() {
    let (inputs, mut frozen, sets) = congested_by(-5.0);
    let stray = FrozenArea {
        fallback: [40.0, -5.0],
        ..frozen.areas["a"].clone()
    };
    frozen.areas.insert("stray".into(), stray);
    let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
    let schedule = schedule(&inputs, &frozen, &plan);
    let reasons = [0, 1].map(|at| schedule.parts()[at].basis.reason());
    assert_eq!(reasons, [None, Some(FallbackReason::Unlisted)]);
    assert_eq!(schedule.header().costs.overload_mw, 40.0);
    let alarms = schedule.alarms();
    assert!(
        alarms[0].contains("40.00 MW, most at area stray"),
        "{alarms:?}"
    );
    assert!(alarms[1].contains("5.00 Mvar"), "{alarms:?}");
}

#[test]
fn an_avoidable_overload_is_left_only_when_time_is_spent_and_is_marked_unproven() {
    for mw in [0.5, 2.0] {
        let (inputs, frozen, sets) = congested_by(mw);
        let spent = first_plan(&inputs, &frozen, &sets, Haste::Spent).unwrap();
        let schedule = schedule(&inputs, &frozen, &spent);
        assert_eq!(schedule.parts()[0].basis, frozen.areas["a"].basis);
        // So little as the first can be mended with no step at all.
        if mw > 1.0 || !schedule.alarms().is_empty() {
            let alarms = schedule.alarms();
            assert!(alarms[1].starts_with("is unproven"), "{alarms:?}");
        }
        for haste in [Haste::None, Haste::Some, Haste::Utmost] {
            let Plan { parts, outcome, .. } = first_plan(&inputs, &frozen, &sets, haste).unwrap();
            assert!(outcome.violations.is_none(), "{haste:?}: {outcome}");
            assert_eq!(parts[0].basis, frozen.areas["a"].basis, "{haste:?}");
        }
    }
}

#[test]
fn a_failed_solve_costs_the_doubtful_area_its_summary_and_only_then_the_rest() {
    let (inputs, mut frozen, sets) = congested_by(-5.0);
    frozen.areas.insert("b".into(), frozen.areas["a"].clone());
    // The solve fails while the area `spoiler` is flexible, and blames those in `doubtful`.
    let on_fallback = |spoiler: usize, doubtful: &[usize], haste: Haste| {
        let solve = |outlooks: &[Outlook], areas: &[Area], _, _: Hurry| {
            let mut outcome =
                optimiser::optimise(&inputs.grid, outlooks, areas, 1, &|| Haste::None);
            let is_flexible = |at: &usize| matches!(areas[*at].offer, Offer::Flexible { .. });
            if is_flexible(&spoiler) {
                outcome.ending = Ending::Failed;
                outcome.doubtful_areas = doubtful.iter().copied().filter(is_flexible).collect();
            }
            outcome
        };
        let Plan { parts, .. } =
            plan_by(&inputs, &frozen, &sets, (&solve, None), (1, &|| haste)).ok()?;
        let unusable = Basis::Fallback(FallbackReason::Unusable);
        Some([0, 1].map(|at| parts[at].basis == unusable))
    };
    assert_eq!(on_fallback(1, &[1], Haste::None), Some([false, true]));
    assert_eq!(on_fallback(1, &[0], Haste::None), Some([true, true]));
    assert_eq!(on_fallback(1, &[], Haste::None), Some([true, true]));
    assert_eq!(on_fallback(1, &[1], Haste::Utmost), Some([false, true]));
    assert_eq!(on_fallback(1, &[1], Haste::Cancelled), None);
}

/// Schedules these files, over so many periods from 18:00.
pub fn with_no_areas(files: &[(&str, &str)], periods: u32) -> (Inputs, (Schedule, Outcome)) {
    let (_, mut frozen, sets) = congested_by(0.0);
    let files = files.iter().chain(&[("interfaces.csv", "area,bus\n")]);
    let inputs = Inputs::of(
        files
            .map(|it| (it.0.into(), it.1.to_owned().into()))
            .collect(),
    )
    .unwrap();
    (frozen.areas, frozen.cycle.periods) = (Default::default(), periods);
    let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
    let schedule = schedule(&inputs, &frozen, &plan);
    (inputs, (schedule, plan.outcome))
}

fn on_case(case: &str, [first, second]: [f64; 2], units: &str) -> (Outcome, Vec<String>) {
    let profiles =
        format!("time,load\n2027-06-01T18:00:00Z,{first}\n2027-06-01T18:15:00Z,{second}\n");
    let units = format!("generator,ramp_mw\n{units}");
    let files = [
        ("transmission.m", case),
        ("profiles.csv", &profiles),
        ("units.csv", &units),
    ];
    let (schedule, outcome) = with_no_areas(&files, 2).1;
    (outcome, schedule.alarms())
}

/// A cheap plant with these ramps, and a line with these ratings to a load of 150 MW beside a dear plant.
fn stating(ramps: &str, ratings: &str) -> String {
    format!(
        "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 30 0 0 1 1 0 110 1 1.06 0.95; 2 2 150 0 0 0 1 1 0 110 1 1.06 0.95];
        mpc.gen = [1 0 0 99 -99 1 100 1 300 0 0 0 0 0 0 0 {ramps}; 2 0 0 0 0 1 100 1 300 0 0 0 0 0 0 0 0 0 0 0];
        mpc.branch = [1 2 0 0.001 0 {ratings} 0 0 1];
        mpc.gencost = [2 0 0 2 40 0; 2 0 0 2 90 0];"
    )
}

#[test]
fn an_emergency_rating_stands_in_for_rate_a_and_one_under_it_is_not_passed_in_silence() {
    for (ratings, mva, alarms) in [
        ("0 90 100", 90.0, 0),
        ("0 0 100", 100.0, 0),
        ("0 0 0", 150.0, 0),
        ("120 90 130", 120.0, 1),
        ("200 160 0", 150.0, 0),
    ] {
        let (outcome, found) = on_case(&stating("0 0 0 0", ratings), [1.0; 2], "");
        assert!(
            (outcome.periods[0].loading_mva(0) - mva).abs() < 0.1,
            "{ratings}"
        );
        assert_eq!(found.len(), alarms, "{ratings}: {found:?}");
    }
}

#[test]
fn the_cases_ramps_are_kept_unless_a_unit_has_its_own_and_ramp_q_is_not_passed_in_silence() {
    for (ramps, units, mw, alarms) in [
        ("0 0 30 0", "", 15.0, 0),
        ("0 20 0 0", "", 30.0, 0),
        ("1 40 90 0", "", 15.0, 0),
        ("3 3 3 3", "", 45.0, 0),
        ("1 1 1 1", "1,200", 120.0, 0),
        ("2 2 2 1", "1,200", 120.0, 1),
        ("0 0 30 0", "1,50", 50.0, 0),
        ("0 0 Inf 1", "", 120.0, 1),
    ] {
        let (outcome, found) = on_case(&stating(ramps, "0 0 0"), [0.2, 1.0], units);
        let [before, after] = [0, 1].map(|it| outcome.periods[it].generation[0].re);
        assert!(
            (after - before - mw).abs() < 0.1,
            "{ramps}: {before}, {after}"
        );
        assert_eq!(found.len(), alarms, "{ramps}: {found:?}");
    }
}

/// Short lines give all buses one voltage. The first round gives up both supplies that are too high for it, and the
/// second the lowest, after which one of the first fits.
#[test]
fn a_supply_is_taken_back_once_those_that_it_clashed_with_have_gone_and_the_day_is_solved_once() {
    let (_, mut frozen, sets) = congested_by(0.0);
    let ranges = [
        [0.96, 0.97],
        [0.96, 0.97],
        [0.96, 0.97],
        [0.985, 1.04],
        [1.0, 1.01],
        [1.0, 1.01],
        [1.0, 1.01],
        [1.0, 1.01],
        [1.03, 1.04],
        [0.99, 1.0],
    ];
    let rows = |row: &dyn Fn(usize) -> String| String::from_iter((2..ranges.len() + 2).map(row));
    let case = format!(
        "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; {}];
        mpc.gen = [1 0 0 999 -999 1 100 1 999 0];
        mpc.branch = [{}];
        mpc.gencost = [2 0 0 2 20 0];",
        rows(&|it| format!("{it} 1 0 0 0 0 1 1 0 220 1 1.05 0.95;")),
        rows(&|it| format!("1 {it} 0 0.001 0 0 0 0 0 0 1;")),
    );
    let interfaces = format!("area,bus\n{}", rows(&|it| format!("a{it:02},{it}\n")));
    let files = [("transmission.m", case), ("interfaces.csv", interfaces)];
    let inputs = Inputs::of(files.map(|it| (it.0.into(), it.1.into())).into()).unwrap();
    let first = frozen.areas.remove("a").unwrap();
    for (at, range) in (2..).zip(ranges) {
        let area = frozen
            .areas
            .entry(format!("a{at:02}"))
            .or_insert(first.clone());
        area.terms.supply_voltage_pu = Some(range);
    }
    let (solves, rules) = (std::cell::Cell::new(0), Rules::default());
    let solve = |outlooks: &[Outlook], areas: &[Area], _, _: Hurry| {
        solves.set(solves.get() + 1);
        optimiser::optimise(&inputs.grid, outlooks, areas, 1, &|| Haste::None)
    };
    let probe: Probe =
        &|outlooks, areas, _, haste| probe(&inputs.grid, &rules, outlooks, areas, 1, haste);
    let plan = plan_by(
        &inputs,
        &frozen,
        &sets,
        (&solve, Some(probe)),
        (1, &|| Haste::None),
    )
    .unwrap();
    let held = Vec::from_iter(
        plan.parts
            .iter()
            .filter(|it| it.basis.version().is_none())
            .map(|it| &it.area),
    );
    assert_eq!(held, ["a02", "a03", "a04", "a10"]);
    assert_eq!(solves.get(), 1);
}

#[test]
fn an_area_whose_summary_states_no_miss_gets_room_by_what_it_declared() {
    for is_flexible in [true, false] {
        for (drift_mva, is_short) in [
            (Some(0.0), false),
            (Some(500.0), true),
            (None, !is_flexible),
        ] {
            let (inputs, mut frozen, sets) = congested_by(-5.0);
            let rating = inputs.grid.case().branches[0].rate_mva;
            let area = frozen.areas.get_mut("a").unwrap();
            area.terms.forecast_error = Some(ledger::ForecastError {
                load: 0.05,
                solar: 0.1,
            });
            area.drift_mva = drift_mva;
            if !is_flexible {
                (area.basis, area.fallback) = (
                    Basis::Fallback(FallbackReason::Missing),
                    [0.95 * rating, 0.0],
                );
            }
            let (plan, violations) = scheduled(&inputs, &frozen, &sets);
            let alarms = schedule(&inputs, &frozen, &plan).alarms();
            assert!(violations.is_empty());
            assert_eq!(
                alarms.iter().any(|it| it.starts_with("lacks room")),
                is_short,
                "{drift_mva:?}: {alarms:?}"
            );
        }
    }
}

#[test]
fn the_last_draft_has_the_schedules_very_parts() {
    let (_, mut frozen, mut sets) = congested_by(0.5);
    let (first, lost) = (frozen.areas["a"].clone(), Digest::of(b"lost"));
    sets.insert(lost, Err("it is lost".into()));
    let unusable = Basis::Summary {
        version: 1,
        digest: lost,
        quality: Quality::Full,
    };
    // The first has no bus.
    for (id, basis) in [
        ("0", first.basis),
        ("b", unusable),
        ("c", Basis::Fallback(FallbackReason::Missing)),
    ] {
        frozen.areas.insert(
            id.into(),
            FrozenArea {
                basis,
                fallback: [1.0, 0.5],
                ..first.clone()
            },
        );
    }
    let case = "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 220 1 1.05 0.95];
        mpc.gen = [1 0 0 99 -99 1 100 1 99 -99];
        mpc.branch = [1 2 0 0.01 0 50 0 0 0 0 1; 1 2 0 0.02 0 50 0 0 0 0 1];
        mpc.gencost = [2 0 0 2 20 0];";
    let files = [
        ("transmission.m", case),
        ("interfaces.csv", "area,bus\na,2\nb,1\nc,2\n"),
        ("contingencies.csv", "contingency,element,row\n*,branch,*"),
    ];
    let inputs = Inputs::of(files.map(|(name, text)| (name.into(), text.into())).into()).unwrap();
    let (sender, drafts) = std::sync::mpsc::channel();
    let listener: Listener =
        Arc::new(move |outline, it| sender.send((outline.clone(), it)).unwrap());
    let past = (&Earlier::default(), &Leads::default());
    let made = plan(
        &inputs,
        &frozen,
        &sets,
        past,
        1,
        &|| Haste::None,
        Some(&listener),
    )
    .unwrap();
    let (outline, setpoints) = drafts.try_iter().last().unwrap();
    assert_eq!(
        crate::drafts::parts(&frozen, &outline, setpoints),
        made.parts
    );
    let versions = made.parts.iter().map(|it| it.basis.version());
    assert!(versions.eq([None, Some(1), None, None]));
}

#[tokio::test(start_paused = true)]
async fn a_draft_has_the_ties_and_the_refreezes_of_the_gate() {
    use bytes::Bytes;
    use futures::future::BoxFuture;
    use protocol::calls::{Call, Done, Message, ReadFrozen, StorePiece};
    use tokio::sync::mpsc;

    struct Registry(Frozen, mpsc::UnboundedSender<StorePiece>);
    impl protocol::Transport for Registry {
        fn call(
            &self,
            _: &str,
            method: &str,
            body: Bytes,
        ) -> BoxFuture<'_, Result<Bytes, protocol::Error>> {
            let reply = match method {
                ReadFrozen::METHOD => self.0.clone().encode(),
                StorePiece::METHOD => {
                    _ = self.1.send(StorePiece::decode(body).unwrap());
                    Done {}.encode()
                }
                _ => protocol::Health::default().encode(),
            };
            Box::pin(async { Ok(reply) })
        }
    }

    let ((_, mut frozen, _), (sender, mut stored)) = (congested_by(0.5), mpsc::unbounded_channel());
    frozen.refreezes = 2;
    let area = frozen.areas.get_mut("a").unwrap();
    area.ties.insert("t".into(), "a".into());
    let (area, cycle) = (area.clone(), frozen.cycle.number);
    let client = protocol::Client::new(
        Arc::new(Registry(frozen, sender)),
        vec!["1".into()],
        None,
        1,
    );
    let (latest, offered) = (crate::drafts::Latest::default(), Default::default());
    let solve = async {
        latest.send_replace(Some(Arc::new((vec![(area.basis, false)], Vec::new()))));
        stored.recv().await.unwrap()
    };
    let piece = tokio::select! {
        biased;
        never = crate::drafts::keep_offering(&client, cycle, &latest, &offered) => match never {},
        piece = solve => piece,
    };
    let share = summary::Share::decode(&piece.payload).unwrap();
    assert_eq!((piece.refreezes, &share.parts()[0].ties), (2, &area.ties));
}
