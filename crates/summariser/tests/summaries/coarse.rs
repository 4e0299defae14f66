//! The coarse summary: as safe as the full one, there whenever that is, and worth scheduling on.

use certificate::Spool;
use flexgate_summariser::{Run, Settings, WarmStart};
use grid::testing::random_day;
use grid::{Area, Conditions, Day};
use summary::Summary;

use crate::feeder::{self, BATTERY, CHARGER, SOLAR};
use crate::judge::{assert_safe, full, slice};
use crate::stored::check;

fn assert_proved(day: &Day, run: &Run) {
    let certified = (run.coarse()).unwrap_or_else(|error| panic!("{}: {error}", day.area));
    assert_safe(day, &certified, 3);
    let (summary, evidence) = certified.into_parts();
    check(day, summary, evidence).unwrap();
}

#[test]
fn every_random_area_with_a_feasible_day_gets_one() {
    let mut feasible = 0;
    for day in (200..260).map(|seed| random_day(seed, 8)) {
        if let Ok(run) = Run::new(&day, Spool::default(), &()) {
            assert_proved(&day, &run);
            feasible += 1;
        }
    }
    assert!(feasible >= 50, "only {feasible} are feasible");
}

#[test]
fn areas_with_thin_sets_or_a_peak_get_one() {
    let peak = "mill,4,load,2.9,0.3,,,,,rush,";
    let no_reactive = "shed,4,battery,1,,,2,0.5,0.93,,";
    for devices in [
        &[SOLAR][..],
        &[CHARGER],
        &[no_reactive],
        &[peak, BATTERY],
        &[],
    ] {
        let day = feeder::day(devices);
        assert_proved(&day, &Run::new(&day, Spool::default(), &()).unwrap());
    }
}

/// The day's total area when every period has an even share of the stores' headroom.
fn even_area(summary: &Summary) -> f64 {
    let accounts = certificate::Accounts::read(summary).unwrap();
    let area = |(index, period): (usize, &summary::Period)| {
        let weight = accounts.price(index);
        slice(period, &[(weight * summary.periods.len() as f64).recip()]).area()
    };
    summary.periods.iter().enumerate().map(area).sum()
}

#[test]
fn it_keeps_most_of_what_a_whole_day_can_use_and_leaves_the_full_one_unchanged() {
    for seed in [31, 32] {
        let area = Area::parse(&synthetic::area(seed, 120)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        let run = Run::new(&day, Spool::default(), &()).unwrap();
        let coarse = run.coarse().unwrap();
        let after = run.full(&Settings::default(), &mut WarmStart::default());
        let alone = full(&day).unwrap();
        assert_eq!(after.unwrap().summary(), alone.summary());
        let kept = even_area(coarse.summary()) / even_area(alone.summary());
        assert!(kept > 0.8, "seed {seed} keeps {kept}");
    }
}

/// A nearly empty battery has little headroom, of which a meter's noise is a large share.
#[test]
fn it_covers_a_reading_that_moves_each_store_by_its_noise() {
    let day = feeder::day(&[SOLAR, BATTERY, "low,4,battery,1,0.3,,2,0.03,0.93,,"]);
    let coarse = Run::new(&day, Spool::default(), &())
        .unwrap()
        .coarse()
        .unwrap();
    let covers = |times: f64| {
        let mut read = day.clone();
        (read.stores.iter_mut())
            .for_each(|it| it.energy += times * certificate::outer::coarse_room_of(it));
        certificate::covers(&read, coarse.summary(), coarse.evidence())
    };
    assert_eq!([-3.0, -1.0, 1.0].map(covers), [false, true, true]);
}

#[test]
fn its_outer_bounds_hold_for_any_charge() {
    let [low, high] = [0.03, 0.5].map(|soc| {
        let day = feeder::day(&[SOLAR, &format!("low,4,battery,1,0.3,,2,{soc},0.93,,")]);
        let run = Run::new(&day, Spool::default(), &()).unwrap();
        let (summary, _) = run.coarse().unwrap().into_parts();
        Vec::from_iter(summary.periods.into_iter().map(|it| it.outer))
    });
    assert_eq!(low, high);
}
