//! Entries from log versions 3 to 8 keep their outcomes, and what they left can be put right.

use crate::commands::*;
use flexgate_ledger::*;
use summary::Digest;

/// As `0e0760a` made them.
#[test]
fn a_log_of_version_4_replays_to_the_same_records_from_any_snapshot() {
    assert_replays(include_bytes!("log-4.bin"));
}

/// As `59979ae` made them.
#[test]
fn a_log_of_version_5_replays_to_the_same_records_from_any_snapshot() {
    assert_replays(include_bytes!("log-5.bin"));
}

/// As `28777fa1` made them.
#[test]
fn a_log_of_version_7_replays_to_the_same_records_from_any_snapshot() {
    assert_replays(include_bytes!("log-7.bin"));
}

/// As `3027a093` made them.
#[test]
fn a_log_of_version_8_replays_to_the_same_records_from_any_snapshot() {
    assert_replays(include_bytes!("log-8.bin"));
}

/// The file has 1,200 random entries, the digest of the outcomes and records that a release made of
/// them, and its snapshots after 600 and after all.
fn assert_replays(file: &[u8]) {
    let (entries, digest, middle, end): (Vec<Entry>, Digest, &[u8], &[u8]) =
        postcard::from_bytes(file).unwrap();
    let replay = |mut ledger: Ledger, entries: &[Entry]| {
        let mut records = Vec::new();
        let outcomes = entries
            .iter()
            .map(|it| ledger.apply(it.clone(), &mut records));
        let left = postcard::to_stdvec(&(Vec::from_iter(outcomes), records)).unwrap();
        (ledger, Digest::of(&left))
    };
    let [middle, end] = [middle, end].map(|it| Ledger::decode(it).unwrap().0);
    assert_eq!(replay(Ledger::default(), &entries), (end.clone(), digest));
    assert_eq!(replay(middle, &entries[600..]).0, end);
}

fn stamp(counter: u64) -> Stamp {
    Stamp {
        area: "a".into(),
        incarnation: 1,
        counter,
    }
}

fn application() -> Enrol {
    Enrol {
        area: "a".into(),
        operator: "op".into(),
        terms: Terms::default(),
        fallback: fallback(2.0, [].into()),
    }
}

fn enrolled_long_ago() -> Ledger {
    let mut ledger = begun(Settings::default());
    let start = Start {
        area: "a".into(),
        previous: 0,
        token: 1,
    };
    apply(&mut ledger, Command::OldEnrol(application())).unwrap();
    apply(&mut ledger, Command::Start(start)).unwrap();
    ledger
}

#[test]
fn what_an_old_log_accepted_stands_until_an_administrator_puts_it_right() {
    let mut ledger = enrolled_long_ago();
    let declare = Declare {
        stamp: stamp(1),
        ties_revision: 0,
        fallback: fallback(2100.0, [].into()),
    };
    let mut last = version(u64::MAX - 1, 1, [].into());
    last.terms.supply_voltage_pu = Some([92.0, 108.0]);
    for old in [
        Command::OldDeclare(declare),
        Command::OldSubmit(stamp(2), last),
    ] {
        assert_eq!(apply(&mut ledger, old), Ok(Reply::Done));
    }
    let status = ledger.view("a").unwrap().status;
    assert_eq!(
        (status.fallback[0], status.basis.version()),
        (2100.0, Some(u64::MAX - 1))
    );

    apply(&mut ledger, Command::Enrol(application(), 0)).unwrap();
    let status = ledger.view("a").unwrap().status;
    assert_eq!(
        (status.fallback[0], status.terms.supply_voltage_pu),
        (2.0, None)
    );
    assert_eq!(status.basis.version(), None);
    apply(&mut ledger, submit(stamp(3), version(1, 1, [].into()))).unwrap();
}

#[test]
fn an_area_from_an_old_log_needs_to_name_proofs_once_it_has_named_one() {
    let mut ledger = enrolled_long_ago();
    let mut save = |number, names_proof| {
        let submit = Submit {
            stamp: stamp(number),
            version: version(number, 1, [].into()),
            names_proof,
        };
        apply(&mut ledger, Command::Submit(submit, None)).is_ok()
    };
    assert!(save(1, false) && save(2, true) && !save(3, false));
    let limits = ledger.view("a").unwrap().status.terms.limits;
    assert_eq!(limits, Some(Limits::UNSTATED));
}

#[test]
fn terms_without_the_later_fields_keep_their_bytes() {
    let error = ForecastError {
        load: 0.02,
        solar: 0.05,
    };
    for forecast_error in [None, Some(error)] {
        let mut terms = Terms {
            price_per_mwh: 40.0,
            interface_voltage_pu: Some([1.02, 1.03]),
            forecast_error,
            ..Terms::default()
        };
        let old = (40.0, None::<[f64; 2]>, Some([1.02, 1.03]), forecast_error);
        assert_eq!(postcard::to_stdvec(&terms), postcard::to_stdvec(&old));
        (terms.price_per_mvarh, terms.limits) = (Some(3.0), Some(Limits::UNSTATED));
        let bytes = postcard::to_stdvec(&terms).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(terms));
    }
}

#[test]
fn a_reading_from_before_an_old_logs_switches_is_declared_again_to_no_effect() {
    let mut ledger = enrolled_long_ago();
    let area = "b".into();
    let [tie, feeder, neighbour] = ["t", "a", "b"].map(String::from);
    let declare = |counter, mw| Declare {
        stamp: stamp(counter),
        ties_revision: 1,
        fallback: fallback(mw, [("t".into(), 0.5)].into()),
    };
    let switch = |revision: u64, feeder: &str| {
        let switch = Switch {
            tie: "t".into(),
            feeder: feeder.into(),
            at: Some(START + jiff::SignedDuration::from_mins(1 + revision as i64)),
            revision,
            token: 1 + revision,
        };
        Command::SwitchV4(Some("a".into()), switch)
    };
    for command in [
        Command::EnrolV4(Enrol {
            area,
            ..application()
        }),
        Command::AddTieV4(AddTie {
            tie,
            feeder,
            neighbour,
        }),
        Command::DeclareV4(declare(1, 2.0)),
        switch(0, "b"),
        switch(1, "a"),
        Command::DeclareV8(declare(2, 2.5), true, Metering::default()),
    ] {
        apply(&mut ledger, command).unwrap();
    }
    assert_eq!(ledger.view("a").unwrap().status.fallback[0], 2.5);
}

#[test]
fn a_transfer_in_a_log_of_version_8_revokes_nothing() {
    let mut ledger = enrolled_long_ago();
    let operator = "buyer".into();
    let sale = Enrol {
        operator,
        ..application()
    };
    assert_eq!(
        apply(&mut ledger, Command::EnrolV8(sale, 0)),
        Ok(Reply::Done)
    );
    assert_eq!(ledger.identity_revocations().count(), 0);
}
