//! Weather updates that change only part of the forecast, against a cold run on the same input.

use certificate::{Certified, Spool};
use flexgate_summariser::{Run, Settings, WarmStart, summarise};
use grid::{Area, Conditions, Day};
use synthetic::AreaSpec;

use crate::judge::{full, slice};
use crate::stored::check;

const PERIODS: usize = 96;

/// The day whose forecast is the next update's in the cells that `is_new` picks by period and profile.
fn updated(spec: &AreaSpec, is_new: impl Fn(usize, &str) -> bool) -> Day {
    let [old, new] =
        [0, 1].map(|update| String::from_utf8(spec.forecast(update, PERIODS)).unwrap());
    let header = old.lines().next().unwrap();
    let row = |(period, (old, new)): (usize, (&str, &str))| {
        let cells = header.split(',').zip(old.split(',').zip(new.split(',')));
        let cells = cells.map(|(name, (old, new))| if is_new(period, name) { new } else { old });
        cells.collect::<Vec<_>>().join(",") + "\n"
    };
    let rows = old.lines().zip(new.lines()).skip(1).enumerate();
    let mut files = spec.files(PERIODS);
    files.profiles = format!("{header}\n{}", rows.map(row).collect::<String>()).into();
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap()
}

/// Each period's whole reach after an update, over a cold run's, and whether it was proved afresh.
fn compare(seed: u64, is_new: impl Fn(usize, &str) -> bool) -> Vec<(f64, bool)> {
    let spec = AreaSpec::new(seed, 100);
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    let before = summarise(&updated(&spec, |_, _| false), &settings, &mut warm, &()).unwrap();
    let day = updated(&spec, is_new);
    let run = Run::resuming(&day, Spool::default(), &(), &mut warm).unwrap();
    let pending = run.begin_full(&settings, &mut warm);
    let open = pending.open_periods();
    let after = pending.finish().unwrap();
    let cold = full(&day).unwrap();
    check(&day, after.summary().clone(), after.evidence().clone()).unwrap();
    let period = |index: usize| {
        let [before, after, cold] = [&before, &after, &cold].map(|it| &it.summary().periods[index]);
        let share = slice(after, &[1.0]).area() / slice(cold, &[1.0]).area();
        (share, after.facets != before.facets)
    };
    let periods: Vec<_> = (0..PERIODS).map(period).collect();
    assert_eq!(periods.iter().filter(|period| period.1).count(), open);
    periods
}

/// Returns the share of periods that were proved afresh.
///
/// Any two runs differ by about 0.3% in a period, either way, since their probes' paths diverge.
/// So this judges several areas together.
fn assert_as_good_as_cold(is_new: fn(usize, &str) -> bool) -> f64 {
    let all: Vec<_> = (41..47).flat_map(|seed| compare(seed, is_new)).collect();
    let fresh: Vec<_> = all.iter().copied().filter(|period| period.1).collect();
    let mean = |of: &[(f64, bool)]| of.iter().map(|period| period.0).sum::<f64>() / of.len() as f64;
    let poor = all.iter().filter(|period| period.0 < 0.99).count();
    let least = all.iter().map(|period| period.0).fold(1.0, f64::min);
    assert!(least > 0.98, "one period keeps only {least}");
    assert!(mean(&all) > 0.999, "all periods keep {}", mean(&all));
    assert!(mean(&fresh) > 0.997, "fresh periods keep {}", mean(&fresh));
    assert!(100 * poor <= all.len(), "{poor} periods lose over 1%");
    fresh.len() as f64 / all.len() as f64
}

#[test]
fn new_sunshine_keeps_the_night() {
    let fresh = assert_as_good_as_cold(|_, profile| profile.starts_with("sun"));
    assert!(fresh < 0.72, "{fresh}");
}

#[test]
fn a_few_new_hours_keep_the_rest() {
    let fresh = assert_as_good_as_cold(|period, _| (8..24).contains(&period));
    assert_eq!(fresh, 16.0 / 96.0);
}

#[test]
fn periods_far_apart_are_each_proved_as_well_as_in_a_row() {
    let fresh = assert_as_good_as_cold(|period, _| period % 19 == 3);
    assert_eq!(fresh, 5.0 / 96.0);
}

#[test]
fn a_whole_new_day_is_proved_as_well_from_the_last_layout_as_from_none() {
    assert_eq!(assert_as_good_as_cold(|_, _| true), 1.0);
}

#[test]
fn each_cycles_new_period_is_proved_as_well_from_the_last_ones_lanes_as_in_a_cold_run() {
    const CYCLES: usize = 8;
    let reach = |it: &Certified, period: usize| slice(&it.summary().periods[period], &[1.0]).area();
    let mut shares = Vec::new();
    for seed in 41..44 {
        let area = Area::parse(&AreaSpec::new(seed, 100).files(PERIODS + CYCLES)).unwrap();
        let day = |cycle: usize| {
            let start = area.forecast.start + grid::PERIOD * cycle as i32;
            area.day(&Conditions::new(start, PERIODS)).unwrap()
        };
        let mut warm = WarmStart::default();
        let mut run = |cycle| summarise(&day(cycle), &Settings::default(), &mut warm, &()).unwrap();
        let (last, cold) = (
            (0..=CYCLES).map(&mut run).reduce(|_, last| last).unwrap(),
            full(&day(CYCLES)).unwrap(),
        );
        shares.extend((PERIODS - CYCLES..PERIODS).map(|it| reach(&last, it) / reach(&cold, it)));
    }
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    assert!(
        mean > 0.997 && shares.iter().all(|it| *it > 0.98),
        "{shares:?}"
    );
}
