//! The figures themselves. `setpoints` is a schedule's series for the summary, or empty.

use summary::Summary;
use svg::Document;
use svg::node::element::Group;

use crate::chart::{Chart, HEIGHT, Style, WIDTH};
use crate::shape::{self, Point};

const CERTIFIED: Style = Style::Area { fill: "#d6e8f8" };
const DASHES: [&str; 4] = ["none", "7 4", "2 3", "10 3 2 3"];
const COLOURS: [&str; 4] = ["#c2410c", "#1c2530", "#2a6fb0", "#15803d"];

fn line(index: usize) -> Style {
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
        chart.add(
            "At scheduled energy",
            Style::Area { fill: "#9cc6ec" },
            slice,
        );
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
    let names = summary.periods.iter().map(|period| &period.columns[2..]);
    let mut names: Vec<_> = names.flatten().collect();
    names.sort();
    names.dedup();
    for name in names {
        let values = summary
            .periods
            .iter()
            .zip(setpoints)
            .map(|(period, point)| {
                Some(point[period.columns.iter().position(|column| column == name)?])
            });
        let chart = &mut charts[usize::from(name.ends_with("_mwh"))];
        chart.add(name, line(chart.series.len()), steps(values));
    }
    charts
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
    let every = summary.periods.len().div_ceil(8);
    let periods = summary.periods.iter().enumerate().step_by(every);
    let ticks = periods.map(|(index, it)| (index as f64, it.start.strftime("%H:%M").to_string()));
    Chart {
        title: format!("{}: {subject}", summary.area),
        axes: ["Start of period (UTC)", axis],
        series: Vec::new(),
        ticks: ticks.collect(),
    }
}

/// Each value holds for its whole period.
fn steps(values: impl Iterator<Item = Option<f64>>) -> Vec<Point> {
    let known = values
        .enumerate()
        .filter_map(|(index, value)| Some((index as f64, value?)));
    known
        .flat_map(|(at, value)| [[at, value], [at + 1.0, value]])
        .collect()
}
