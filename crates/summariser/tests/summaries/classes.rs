//! Classes of store: what they offer, and how they last from cycle to cycle.

use certificate::Spool;
use dispatcher::{complete, verify};
use flexgate_summariser::{Run, Settings, WarmStart};
use grid::{Area, Conditions, Day, PERIOD, PERIOD_HOURS};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::columns::Layout;
use synthetic::AreaSpec;

use crate::feeder::{self, PERIODS};
use crate::judge::{assert_safe, full};
use crate::pace;

/// Whether the set holds a series that adds `mw` to the load in each period, at any one Q.
fn can_add(day: &Day, mw: impl Fn(usize) -> f64) -> bool {
    let certified = full(day).unwrap();
    assert_safe(day, &certified, 6);
    let wish = |period: usize| {
        let figures = day.period(period);
        let idle = vec![Default::default(); figures.plan.len()];
        let (exchange, _) = day.solve(&figures, &idle, day.middle_voltage()).unwrap();
        let exchange = exchange * day.network.base_mva;
        [exchange.re + mw(period), exchange.im]
    };
    let wishes: Vec<[f64; 2]> = (0..PERIODS).map(wish).collect();
    let setpoints = complete(certified.summary(), &wishes).unwrap();
    (setpoints.iter().zip(&wishes)).all(|(setpoint, wish)| (setpoint[0] - wish[0]).abs() < 1e-4)
}

#[test]
fn a_full_and_an_empty_battery_cycle_their_whole_capacity() {
    let day = feeder::day(&[
        "one,2,battery,1,0.6,,1,1,0.97,,",
        "other,2,battery,1,0.6,,1,0,0.97,,",
    ]);
    // They hold 1 MWh of 2. It goes out, and then 1.7 MWh go in and 1.5 out again.
    let cycle = |scale: f64| {
        move |period: usize| match period {
            4..8 => -0.85 * scale,
            8..16 => 1.7 / (8.0 * PERIOD_HOURS) * scale,
            16..22 => -scale,
            _ => 0.0,
        }
    };
    assert!(can_add(&day, cycle(1.0)));
    assert!(!can_add(&day, cycle(1.25)));
}

#[test]
fn a_battery_whose_plan_empties_it_is_still_offered() {
    let day = feeder::day(&["shed,2,battery,1,0.6,,1,0.5,0.97,cars,"]);
    let early = |period: usize| match period {
        0..4 => 0.45,
        4..10 => -0.55,
        _ => 0.0,
    };
    assert!(can_add(&day, early));
}

#[test]
fn a_weak_network_charges_at_a_good_pace_at_every_charging_pole() {
    let mut files = feeder::files(&[
        "mill,4,wind,3,1,3.1,,,,,",
        "a,2,battery,2,1,2.2,2,0.5,0.97,,",
        "b,3,battery,2,1,2.2,2,0.5,0.97,,",
        "c,4,battery,2,1,2.2,2,0.5,0.97,,",
    ]);
    let change = |file: &mut Vec<u8>, old: &str, new: &str| {
        *file = String::from_utf8_lossy(file).replace(old, new).into();
    };
    change(&mut files.network, "0.05 0.04", "0.25 0.2");
    change(&mut files.network, "0.06 0.04", "0.3 0.2");
    change(&mut files.settings, "1.015, 1.025", "1.0, 1.04");
    let day = feeder::day_of(&files);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 6);

    // Full power stores 5.8 MW. Traced to the limits, one pole is pulled in to 1.5.
    let mut gains = pace::gains(&certified, PERIODS / 2);
    gains.retain(|gain| *gain > 0.0);
    assert_eq!(gains.len(), 2);
    assert!(gains.iter().all(|gain| *gain > 2.4), "{gains:?}");
}

#[test]
fn cycles_with_noisy_readings_prove_few_periods_again_and_always_verify() {
    const CYCLES: usize = 40;
    let area = Area::parse(&AreaSpec::new(61, 60).files(96 + CYCLES)).unwrap();
    let (mut warm, mut random) = (WarmStart::default(), ChaCha8Rng::seed_from_u64(1));
    let (mut conditions, mut open) = (Conditions::new(area.forecast.start, 96), Vec::new());
    for cycle in 0..CYCLES {
        let day = area.day(&conditions).unwrap();
        let run = Run::resuming(&day, Spool::default(), &(), &mut warm).unwrap();
        let pending = run.begin_full(&Settings::default(), &mut warm);
        open.push(pending.open_periods());
        let certified = pending.finish().unwrap();
        let periods = &certified.summary().periods;
        assert!(Layout::of(&periods[0].columns).unwrap().classes > 0);

        // It empties the stores for five hours, and then fills them.
        let swing = 0.3 * periods[0].outer.slice(&[], 0.0).diameter() / 2.0;
        let mut wishes: Vec<[f64; 2]> = periods.iter().map(|period| period.plan).collect();
        wishes[0][0] += if cycle < CYCLES / 2 { -swing } else { swing };
        let setpoints = complete(certified.summary(), &wishes).unwrap();
        let outputs = verify(&day, certified.evidence(), &setpoints).unwrap();
        conditions.stores = day.stores_after(&outputs[0]);
        for store in &day.stores {
            let span = (store.energy_max[0] - store.energy_min[0]) * day.network.base_mva;
            let reading = conditions
                .stores
                .get_mut(&day.devices[store.device].id)
                .unwrap();
            *reading += span * random.random_range(-0.003..0.003);
        }
        conditions.start += PERIOD;
    }
    let later = &open[CYCLES / 2..];
    assert!(later.iter().sum::<usize>() <= 8 * later.len(), "{open:?}");
}
