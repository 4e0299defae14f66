//! Weather updates that change only part of the forecast, against a cold run on the same input.

use certificate::{Spool, check};
use flexgate_summariser::{Run, Settings, WarmStart, summarise};
use grid::{Area, Conditions, Day};
use summary::Summary;
use synthetic::AreaSpec;

use crate::judge::{full, slice};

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

fn reaches(summary: &Summary) -> impl Iterator<Item = f64> {
    summary
        .periods
        .iter()
        .map(|period| slice(period, &[1.0]).area())
}

/// Returns how many periods the update left to prove.
fn assert_as_good_as_cold(seed: u64, is_new: impl Fn(usize, &str) -> bool) -> usize {
    let spec = AreaSpec::new(seed, 150);
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    summarise(&updated(&spec, |_, _| false), &settings, &mut warm, &()).unwrap();
    let day = updated(&spec, is_new);
    let run = Run::new(&day, Spool::default(), &()).unwrap();
    let open = run.open_periods(&settings, &warm);
    let (after, cold) = (run.full(&settings, &mut warm).unwrap(), full(&day).unwrap());

    let pairs = reaches(after.summary()).zip(reaches(cold.summary()));
    let shares: Vec<f64> = pairs.map(|(after, cold)| after / cold).collect();
    // Two cold runs differ too, by up to about 1% in a period, since the probes' paths diverge.
    let loss: f64 = shares.iter().map(|share| 1.0 - share).sum();
    let least = shares.into_iter().fold(f64::INFINITY, f64::min);
    assert!(
        loss < 0.001 * PERIODS as f64 && least > 0.98,
        "seed {seed}: {loss} in all, {least} at least"
    );
    let (summary, evidence) = after.into_parts();
    check(&day, summary, evidence).unwrap();
    open
}

#[test]
fn new_sunshine_keeps_the_night() {
    for seed in [41, 42] {
        let open = assert_as_good_as_cold(seed, |_, profile| profile.starts_with("sun"));
        assert!(open < 70, "seed {seed}: {open}");
    }
}

#[test]
fn a_few_new_hours_keep_the_rest() {
    for seed in [43, 44] {
        let open = assert_as_good_as_cold(seed, |period, _| (8..24).contains(&period));
        assert_eq!(open, 16, "seed {seed}");
    }
}

#[test]
fn periods_far_apart_are_each_proved_as_well_as_in_a_row() {
    for seed in [45, 46] {
        let open = assert_as_good_as_cold(seed, |period, _| period % 19 == 3);
        assert_eq!(open, 5, "seed {seed}");
    }
}

#[test]
fn a_wholly_new_forecast_keeps_nothing() {
    assert_eq!(assert_as_good_as_cold(47, |_, _| true), PERIODS);
}
