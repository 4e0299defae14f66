//! A true refusal takes no more work than a summary, and none while its period stays the same.

use std::sync::Mutex;

use flexgate_summariser::{Error, Settings, WarmStart, Work, summarise};
use grid::{Area, Conditions, Day, ForecastError, PERIOD};

use crate::feeder::{self, BATTERY, CHARGER, PERIODS, RUSH, SOLAR};

/// Its rush is 2.5 MW too much for the last section, which is more than the battery gives.
const HUGE_MILL: &str = "mill,4,load,4.9,0.3,,,,,rush,";
const SMALL_MILL: &str = "mill,4,load,1.9,0.3,,,,,rush,";

/// The day that starts so many periods later.
fn day(devices: &[&str], later: i32) -> Day {
    let mut area = Area::parse(&feeder::files(devices)).unwrap();
    let (load, solar) = (0.05, 0.1);
    area.settings.forecast_error = Some(ForecastError { load, solar });
    let start = area.forecast.start + PERIOD * later;
    area.day(&Conditions::new(start, PERIODS)).unwrap()
}

/// Its refusal, if any, and the tracer's steps.
fn run(day: &Day, warm: &mut WarmStart) -> (Option<Error>, usize) {
    let work = Mutex::new(Work::default());
    let refusal = summarise(day, &Settings::default(), warm, &work).err();
    (refusal, work.into_inner().unwrap().steps)
}

#[test]
fn a_limit_that_no_store_can_keep_is_refused_within_a_summarys_work() {
    let [refused, certified] = [HUGE_MILL, SMALL_MILL].map(|mill| {
        run(
            &day(&[mill, SOLAR, BATTERY, CHARGER], 0),
            &mut WarmStart::default(),
        )
    });
    assert!(refused.0.is_some() && certified.0.is_none());
    assert!(refused.1 <= certified.1, "{refused:?} {certified:?}");
}

#[test]
fn it_is_not_worked_out_again_until_its_periods_change() {
    let warm = &mut WarmStart::default();
    run(&day(&[HUGE_MILL, BATTERY], 0), warm).0.unwrap();
    for later in 1..3 {
        let day = day(&[HUGE_MILL, BATTERY], later);
        let (refusal, steps) = run(&day, warm);
        let afresh = run(&day, &mut WarmStart::default()).0.unwrap().to_string();
        assert!(afresh.contains(&format!("periods {} to", RUSH.start as i32 - later)));
        assert_eq!((refusal.unwrap().to_string(), steps), (afresh, 0));
    }
    assert_eq!(run(&day(&[SMALL_MILL, BATTERY], 3), warm).0, None);
}

/// The same periods are refused with an empty battery, and certified with a full one.
#[test]
fn a_refusal_for_lack_of_charge_ends_with_a_new_reading() {
    let (mill, warm) = ("mill,4,load,2.6,0.3,,,,,rush,", &mut WarmStart::default());
    let area = Area::parse(&feeder::files(&[mill, BATTERY])).unwrap();
    let mut conditions = Conditions::new(area.forecast.start + PERIOD * RUSH.start as i32, 4);
    for (mwh, is_refused) in [(0.0, true), (0.0, true), (2.0, false)] {
        conditions.stores.insert("shed".into(), mwh);
        let refusal = run(&area.day(&conditions).unwrap(), warm).0;
        assert_eq!(refusal.is_some(), is_refused, "{refusal:?}");
    }
}
