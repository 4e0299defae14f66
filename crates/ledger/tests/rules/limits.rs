//! What the ledger keeps, and what it lets in.

use crate::commands::*;
use flexgate_ledger::*;

#[test]
fn the_state_does_not_grow_with_history() {
    let mut ledger = begun(Settings::default());
    for area in ["busy", "dead"] {
        apply(&mut ledger, enrol(area, fallback(1.0, [].into()))).unwrap();
    }
    let start = Start {
        area: "busy".into(),
        previous: 0,
        token: 1,
    };
    apply(&mut ledger, Command::Start(start)).unwrap();
    let mut sizes = Vec::new();
    for cycle in 1..=10_000 {
        let stamp = Stamp {
            area: "busy".into(),
            incarnation: 1,
            counter: cycle,
        };
        let version = version(cycle, cycle, [].into());
        let name = format!("{cycle:05}");
        let commands = [
            submit(stamp, version),
            Command::Close(Close { cycle }, 0),
            publish(&name, cycle, 0, [("busy", Some(cycle)), ("dead", None)]),
            report("busy", 1, cycle, 0, Verdict::Passed),
        ];
        for command in commands {
            assert_eq!(apply(&mut ledger, command), Ok(Reply::Done));
        }
        sizes.push(ledger.encode().len());
    }
    // Only the counters get longer.
    assert!(
        sizes[9_999] < sizes[0] + 30,
        "{} to {}",
        sizes[0],
        sizes[9_999]
    );
    assert_eq!(ledger.view("dead").unwrap().status.results_owed, 10_000);
    let snapshot = ledger.encode();
    assert_eq!(Ledger::decode(&snapshot), Ok((ledger, &[][..])));
}

#[test]
fn a_live_exchange_needs_the_band_and_the_forecast_error() {
    let mut ledger = begun(Settings {
        live: true,
        ..Settings::default()
    });
    let mut enrol = |terms| {
        let enrol = Enrol {
            area: "a".into(),
            operator: "op".into(),
            terms,
            fallback: Fallback::default(),
        };
        apply(&mut ledger, Command::Enrol(enrol, u64::MAX)).map_err(|refusal| refusal.detail)
    };
    let mut terms = Terms::default();
    assert!(
        enrol(terms.clone())
            .unwrap_err()
            .contains("interface_voltage_pu")
    );
    terms.interface_voltage_pu = Some([1.02, 1.03]);
    assert!(enrol(terms.clone()).unwrap_err().contains("forecast error"));
    terms.forecast_error = Some(ForecastError {
        load: 0.05,
        solar: 0.2,
    });
    terms.supply_voltage_pu = Some([1.1, 0.9]);
    assert!(enrol(terms.clone()).unwrap_err().contains("voltage range"));
    terms.supply_voltage_pu = Some([0.9, 1.1]);
    assert_eq!(enrol(terms.clone()), Ok(Reply::Done));

    apply(&mut ledger, Command::Close(Close { cycle: 1 }, 0)).unwrap();
    assert_eq!(
        ledger.frozen(1).unwrap().areas["a"].terms,
        Terms {
            limits: Some(Limits::UNSTATED),
            ..terms
        }
    );
}

#[test]
fn an_area_is_woken_only_by_what_concerns_it() {
    let mut ledger = begun(Settings::default());
    apply(&mut ledger, enrol("a", Fallback::default())).unwrap();
    let seen = ledger.area_revision("a");
    apply(&mut ledger, enrol("b", Fallback::default())).unwrap();
    apply(&mut ledger, enrol("a", Fallback::default())).unwrap();
    assert_eq!(ledger.area_revision("a"), seen);
    apply(&mut ledger, Command::Close(Close { cycle: 1 }, 0)).unwrap();
    assert!(ledger.area_revision("a") > seen);
}

#[test]
fn names_are_short_and_printable() {
    for name in ["", "a\nb", "\u{1b}[2J", &"é".repeat(128)] {
        assert_eq!(check_name(name).unwrap_err().rule, Rule::Malformed);
    }
    assert_eq!(check_name("<b>=Nørth & 1</b>"), Ok(()));
}

#[test]
fn a_live_summary_that_states_no_supply_is_an_alarm() {
    let mut ledger = begun(Settings {
        live: true,
        ..Settings::default()
    });
    let terms = Terms {
        interface_voltage_pu: Some([1.0, 1.02]),
        forecast_error: Some(ForecastError {
            load: 0.0,
            solar: 0.0,
        }),
        limits: Some(Limits::UNSTATED),
        ..Terms::default()
    };
    let [area, operator] = ["a", "op"].map(String::from);
    let start = Start {
        area: area.clone(),
        previous: 0,
        token: 1,
    };
    let enrol = Enrol {
        area,
        operator,
        terms: terms.clone(),
        fallback: Fallback::default(),
    };
    apply(&mut ledger, Command::Enrol(enrol, 0)).unwrap();
    apply(&mut ledger, Command::Start(start)).unwrap();
    for (counter, supply_voltage_pu, alarms) in [(1, None, 1), (2, Some([0.95, 1.05]), 0)] {
        let stamp = Stamp {
            area: "a".into(),
            incarnation: 1,
            counter,
        };
        let mut version = version(counter, 1, [].into());
        version.terms = Terms {
            supply_voltage_pu,
            ..terms
        };
        apply(&mut ledger, submit(stamp, version)).unwrap();
        assert_eq!(ledger.view("a").unwrap().status.troubles().count(), alarms);
    }
}
