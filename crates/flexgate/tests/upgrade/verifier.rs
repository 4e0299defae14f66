//! The verifier alone confirms what each release proved, and nothing wider.

use rstest::rstest;
use serde_json::Value;

use crate::stored::{FIFTH, FIRST, FOURTH, Release, SECOND, SIXTH, Stored, THIRD};

const METHODS: [&str; 2] = [" --quick", ""];

fn check(area: &str, method: &str) -> String {
    format!("check {area} --summary {area}/summarized{method}")
}

#[rstest]
fn every_kind_of_area_is_proved_again_by_either_method(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
    #[values(Stored::kinds, Stored::shapes, Stored::street_grids)] unpack: fn(Release) -> Stored,
) {
    let stored = unpack(release);
    for area in stored.areas() {
        for method in METHODS {
            let output = stored.command(&check(&area, method)).output().unwrap();
            let [said, warned] =
                [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
            assert!(
                output.status.success() && !warned.contains("its outer and"),
                "{area}: {warned}"
            );
            // A bound that is true only of an older reading isn't vouched for.
            assert_eq!(
                said.contains("error_mva are confirmed"),
                warned.is_empty(),
                "{area}"
            );
        }
    }
}

#[rstest]
fn an_archive_is_proved_again_by_the_verifier_alone(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let (stored, proof) = (Stored::unpack(release), "east/archive/cycle-16.proof");
    let (_, id) = stored.schedules().pop().unwrap();
    let said = stored.succeed(&format!("reprove {proof} --verifier-only"));
    assert!(said.contains("proved 4 periods of east"), "{said}");
    let said = stored.succeed(&format!(
        "audit {id} --evidence evidence/16 --proof {proof} --verifier-only"
    ));
    assert!(
        said.contains("the summary of east is proved again"),
        "{said}"
    );
}

fn raise(value: &mut Value, by: f64) {
    *value = (value.as_f64().unwrap() + by).into();
}

/// Moves each of the last period's facets out by 10 kVA.
fn enlarge(summary: &mut Value) -> bool {
    let period = summary["periods"].as_array_mut().unwrap().last_mut();
    for row in period.unwrap()["facets"].as_array_mut().unwrap() {
        let length = row[0].as_f64().unwrap().hypot(row[1].as_f64().unwrap());
        raise(
            row.as_array_mut().unwrap().last_mut().unwrap(),
            0.01 * length,
        );
    }
    true
}

/// Grants each class 100 MWh more, if there are any.
fn loosen(summary: &mut Value) -> bool {
    let accounts = &mut summary["links"].as_array_mut().unwrap()[2..];
    (accounts.iter_mut()).for_each(|it| raise(&mut it["max"], 100.0));
    !accounts.is_empty()
}

/// The evidence names the true summary, so the refusal must come before that is looked at.
#[rstest]
fn a_wider_claim_is_refused_by_either_method(
    #[values(SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
    #[values(enlarge, loosen)] widen: fn(&mut Value) -> bool,
) {
    let (stored, mut widened) = (Stored::kinds(release), 0);
    for area in stored.areas() {
        let file = format!("{area}/summarized/summary.json");
        let mut summary = serde_json::from_str(&stored.read(&file)).unwrap();
        if widen(&mut summary) {
            widened += 1;
            std::fs::write(stored.path(&file), summary.to_string()).unwrap();
            for method in METHODS {
                let (is_proved, said) = stored.run(&check(&area, method));
                let is_for_cause = said.contains("is not proved") || said.contains("store");
                assert!(!is_proved && is_for_cause, "{area}: {said}");
            }
        }
    }
    assert!(widened >= 5, "{widened}");
}
