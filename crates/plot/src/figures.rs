//! The figures themselves. `setpoints` is a schedule's series for the summary, or empty.

use std::collections::BTreeMap;

use jiff::Timestamp;
use summary::Summary;
use svg::Document;
use svg::node::element::Group;

use crate::chart::{Chart, GAP, HEIGHT, Style, WIDTH};
use crate::shape::{self, Point};

pub const CERTIFIED: Style = Style::Area { fill: "#d6e8f8" };
pub const AS_SCHEDULED: Style = Style::Area { fill: "#9cc6ec" };
const DASHES: [&str; 4] = ["none", "7 4", "2 3", "10 3 2 3"];
const COLOURS: [&str; 4] = ["#c2410c", "#1c2530", "#2a6fb0", "#15803d"];

pub fn line(index: usize) -> Style {
    Style::Line {
        colour: COLOURS[index % COLOURS.len()],
        dashes: DASHES[(index + index / DASHES.len()) % DASHES.len()],
    }
}

/// One period's (P, Q) set, with its outer bound, plan and setpoint.
pub fn region(summary: &Summary, index: usize, setpoints: &[Vec<f64>]) -> Document {
    let period = &summary.periods[index];
    let time = period.start.strftime("%F %H:%M UTC");
    let mut chart = Chart {
        title: format!(
            "{}, {time}: error at most {:.3} MVA",
            summary.area, period.error_mva
        ),
        axes: ["P into the area (MW)", "Q into the area (Mvar)"],
        series: Vec::new(),
        ticks: Vec::new(),
    };
    chart.add("Certified, at most", CERTIFIED, shape::reach(period));
    if !period.outer.is_empty() {
        let outer = shape::outer(period);
        chart.add("Outer bound", Style::Outline { dashes: "6 4" }, outer);
    }
    if let Some(setpoint) = setpoints.get(index) {
        let slice = shape::slice(&period.facets, &setpoint[2..]);
        chart.add("At scheduled energy", AS_SCHEDULED, slice);
        chart.add("Setpoint", Style::Dot, vec![[setpoint[0], setpoint[1]]]);
    }
    chart.add("Plan", Style::Cross, vec![period.plan]);
    chart.draw()
}

/// The range of P in each period, with the plan and the schedule.
pub fn day(summary: &Summary, setpoints: &[Vec<f64>]) -> Chart {
    let mut chart = over_time(summary, "the day's range", "P into the area (MW)");
    let side = |sign: f64| {
        let periods = summary.periods.iter();
        steps(periods.map(|period| shape::furthest(period, [sign, 0.0]).map(|[p, _]| p)))
    };
    let band = side(1.0).into_iter().chain(side(-1.0).into_iter().rev());
    chart.add("Certified, at most", CERTIFIED, band.collect());
    let plan = summary.periods.iter().map(|period| Some(period.plan[0]));
    chart.add("Plan", line(1), steps(plan));
    chart.add(
        "Schedule",
        line(0),
        steps(setpoints.iter().map(|point| Some(point[0]))),
    );
    chart
}

/// What a schedule gives each of the summary's further columns: the shares, and those in MWh.
pub fn energy(summary: &Summary, setpoints: &[Vec<f64>]) -> [Chart; 2] {
    let mut charts = [
        over_time(
            summary,
            "use of the stores",
            "Share of the stores' headroom",
        ),
        over_time(summary, "energy and room left", "At least this much (MWh)"),
    ];
    let mut series = BTreeMap::new();
    for (index, (period, point)) in summary.periods.iter().zip(setpoints).enumerate() {
        for (name, value) in period.columns.iter().zip(point).skip(2) {
            let key = (name.ends_with("_mwh"), in_words(name));
            let values = series.entry(key).or_insert(vec![None; setpoints.len()]);
            *values[index].get_or_insert(0.0) += value;
        }
    }
    for ((is_energy, label), values) in series {
        let chart = &mut charts[usize::from(is_energy)];
        chart.add(label, line(chart.series.len()), steps(values.into_iter()));
    }
    charts
}

/// What an operator would call a column. A summary doesn't say what each pole does, so they are summed.
fn in_words(column: &str) -> String {
    match Vec::from_iter(column.split('_'))[..] {
        ["energy", "use"] => "Free to move".into(),
        ["pole", _] => "Cycling in step".into(),
        ["class", group, "stored", "mwh"] => format!("Group {group} can give"),
        ["class", group, "room", "mwh"] => format!("Group {group} can take"),
        _ => column.into(),
    }
}

/// A period's start, and its plan, setpoint and metered mean, where it has them.
pub type Metered = (Timestamp, [Option<[f64; 2]>; 3]);

/// The meter against the setpoints, for P and for Q. A period with no reading has no mark.
pub fn metered(area: &str, periods: &[Metered]) -> [Chart; 2] {
    [(0, "P into the area (MW)"), (1, "Q into the area (Mvar)")].map(|(axis, name)| {
        let title = format!("{area}: meter against setpoint");
        let mut chart = over_periods(title, name, periods.iter().map(|it| it.0));
        let values = |kind: usize| periods.iter().map(move |it| Some(it.1[kind]?[axis]));
        let marks = |kind| {
            let known = values(kind).enumerate();
            Vec::from_iter(known.filter_map(|(at, value)| Some([at as f64 + 0.5, value?])))
        };
        chart.add("Plan", line(1), steps(values(0)));
        chart.add("Setpoint", Style::Dot, marks(1));
        chart.add("Metered mean", Style::Cross, marks(2));
        chart
    })
}

/// [`region`] beside [`day`].
pub fn sheet(summary: &Summary, index: usize) -> Document {
    let right = Group::new().set("transform", format!("translate({WIDTH})"));
    Document::new()
        .set("viewBox", (0, 0, 2.0 * WIDTH, HEIGHT))
        .add(region(summary, index, &[]))
        .add(right.add(day(summary, &[]).marking(index)))
}

fn over_time(summary: &Summary, subject: &str, axis: &'static str) -> Chart {
    let starts = summary.periods.iter().map(|it| it.start);
    over_periods(format!("{}: {subject}", summary.area), axis, starts)
}

pub fn over_periods(
    title: String,
    axis: &'static str,
    starts: impl ExactSizeIterator<Item = Timestamp>,
) -> Chart {
    let every = starts.len().div_ceil(8);
    let starts = starts.enumerate().step_by(every);
    let ticks = starts.map(|(index, it)| (index as f64, it.strftime("%H:%M").to_string()));
    Chart {
        title,
        axes: ["Start of period (UTC)", axis],
        series: Vec::new(),
        ticks: ticks.collect(),
    }
}

/// Each value holds for its whole period.
pub fn steps(values: impl Iterator<Item = Option<f64>>) -> Vec<Point> {
    let step = |at: f64, value| [[at, value], [at + 1.0, value]];
    (values.enumerate())
        .flat_map(|(at, value)| value.map_or([GAP; 2], |it| step(at as f64, it)))
        .collect()
}

#[test]
fn each_period_with_a_reading_has_a_mark() {
    let marks = |means: [Option<[f64; 2]>; 3]| {
        let periods = means.map(|it| (Timestamp::UNIX_EPOCH, [None, None, it]));
        let svg = metered("a", &periods)[0].draw().to_string();
        svg.matches("<polyline").count()
    };
    let mean = Some([1.0, 0.0]);
    assert_eq!(marks([mean; 3]), marks([None, mean, None]) + 2);
}
