//! The control desk's pictures of a schedule's day.

use jiff::Timestamp;
use summary::PERIOD;

use crate::chart::{Chart, Style};
use crate::figures::{AS_SCHEDULED, CERTIFIED, line, over_periods, steps};
use crate::strips::{Strip, Strips};

/// Past this many rows, the last stands for the rest.
const MOST_ROWS: usize = 10;

/// A branch or a place, with its figures for each period.
pub type Row<const N: usize> = (String, Vec<[f64; N]>);

#[derive(Clone, Copy)]
pub struct Periods {
    pub start: Timestamp,
    pub count: usize,
}

impl Periods {
    /// Takes each branch's shadow price, its overload on the plans and that on the schedule. Each is 0 if it has none.
    pub fn binding(self, branches: Vec<Row<3>>) -> Strips {
        let strip = |(name, values): Row<3>| {
            let peak = peaks(&values)[0];
            let bar = |it: &[f64; 3]| {
                let [by_plans, by_schedule] = [it[1], it[2]].map(|it| f64::from(it > 0.0));
                [share(it[0], peak), by_plans, by_schedule, 0.0]
            };
            Strip {
                name,
                bars: values.iter().map(bar).collect(),
                note: if peak > 0.0 {
                    brief(peak)
                } else {
                    "–".into()
                },
            }
        };
        Strips {
            title: "When the grid binds",
            legend: [
                "At its limit, by shadow price",
                "The plans alone would overload it",
                "Highest shadow price",
                "A full pale bar: the schedule overloads it",
            ],
            upper: 0.8,
            periods: self.count,
            ticks: self.chart("", "").ticks,
            rows: largest(branches, f64::max).map(strip).collect(),
        }
    }

    /// Takes each place's room for less import and for more, and the same with the stores at full power.
    pub fn places(self, places: Vec<Row<4>>) -> Strips {
        let strip = |(name, values): Row<4>| {
            let [_, _, less, more] = peaks(&values);
            let bar =
                |it: &[f64; 4]| [it[1], it[0], it[3], it[2]].map(|mw| share(mw, less.max(more)));
            Strip {
                name,
                bars: values.iter().map(bar).collect(),
                note: format!("▲{} ▼{}", brief(more), brief(less)),
            }
        };
        Strips {
            title: "Where room is left",
            legend: [
                "Room for more import",
                "Room for less import",
                "At most (MW)",
                "Dark: at scheduled energy. Pale: with the stores at full power.",
            ],
            upper: 0.5,
            periods: self.count,
            ticks: self.chart("", "").ticks,
            rows: largest(places, |a, b| a + b).map(strip).collect(),
        }
    }

    /// The first of each pair is drawn upwards, and the second downwards.
    pub fn moves(self, title: &str, labels: [&str; 2], mw: &[[f64; 2]]) -> Chart {
        let mut chart = self.chart(title, "Sum of moves from the plans (MW)");
        for (side, sign) in [1.0, -1.0].into_iter().enumerate() {
            let values = mw.iter().map(|it| Some(sign * it[side]));
            let colour = ["#2a6fb0", "#c2410c"][side];
            let dashes = ["none", "7 2"][side];
            chart.add(labels[side], Style::Line { colour, dashes }, steps(values));
        }
        chart
    }

    /// Takes the least and the most MW of each period: with the stores at full power, and as they are scheduled.
    pub fn room(self, title: &str, axis: &'static str, spans: [Vec<[f64; 2]>; 2]) -> Chart {
        let mut chart = self.chart(title, axis);
        let styles = [
            ("Stores at full power", CERTIFIED),
            ("At scheduled energy", AS_SCHEDULED),
        ];
        for ((label, style), spans) in styles.into_iter().zip(spans) {
            let side = |side: usize| steps(spans.iter().map(|it| Some(it[side])));
            let band = side(1).into_iter().chain(side(0).into_iter().rev());
            chart.add(label, style, band.collect());
        }
        chart
    }

    pub fn chart(self, title: &str, axis: &'static str) -> Chart {
        let starts = (0..self.count).map(|at| self.start + PERIOD * at as i32);
        over_periods(title.into(), axis, starts)
    }
}

impl Chart {
    /// Adds a value for each period that has one. The first lines look like the schedule's and the plan's.
    pub fn add_steps(&mut self, label: &str, look: usize, all: impl Iterator<Item = Option<f64>>) {
        self.add(label, line(look), steps(all));
    }

    /// Adds a lower bound on side 0, and an upper one on side 1. Marks show one that lasts a single period.
    pub fn add_order(&mut self, label: &str, side: usize, all: impl Iterator<Item = Option<f64>>) {
        let marks = (all.enumerate()).filter_map(|(at, mw)| Some([at as f64 + 0.5, mw?]));
        self.add(label, [Style::Dot, Style::Cross][side], marks.collect());
    }
}

fn peaks<const N: usize>(values: &[[f64; N]]) -> [f64; N] {
    std::array::from_fn(|side| values.iter().map(|it| it[side]).fold(0.0, f64::max))
}

fn share(value: f64, peak: f64) -> f64 {
    if value > 0.0 { value / peak } else { 0.0 }
}

/// From the largest, with those that don't fit joined into one.
fn largest<const N: usize>(
    rows: Vec<Row<N>>,
    join: fn(f64, f64) -> f64,
) -> impl Iterator<Item = Row<N>> {
    let size = |row: Row<N>| (row.1.iter().flatten().sum::<f64>(), row);
    let mut sized = Vec::from_iter(rows.into_iter().map(size));
    sized.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut rows = Vec::from_iter(sized.into_iter().map(|it| it.1));
    if rows.len() > MOST_ROWS {
        let rest = rows.split_off(MOST_ROWS - 1);
        let mut joined = vec![[0.0; N]; rest[0].1.len()];
        for (_, values) in &rest {
            let pairs = joined.iter_mut().flatten().zip(values.iter().flatten());
            pairs.for_each(|(all, value)| *all = join(*all, *value));
        }
        rows.push((format!("{} others", rest.len()), joined));
    }
    rows.into_iter()
}

fn brief(value: f64) -> String {
    match value {
        ..1.0 => format!("{value:.2}"),
        ..10.0 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

#[test]
fn the_last_row_stands_for_all_the_smaller_ones() {
    let rows = (1..=12).map(|mw| (format!("bus {mw}"), vec![[f64::from(mw), 1.0]]));
    let rows = Vec::from_iter(largest(rows.collect(), |a, b| a + b));
    assert_eq!((rows.len(), &*rows[0].0), (MOST_ROWS, "bus 12"));
    assert_eq!(rows[9], ("3 others".into(), vec![[6.0, 3.0]]));
}
