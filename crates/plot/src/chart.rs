//! A chart with two axes and a legend. Series differ by line or marker, never by colour alone.

use svg::Document;
use svg::Node;
use svg::node::element::{Element, Text, Title};

use crate::shape::Point;

pub const WIDTH: f64 = 640.0;
pub const HEIGHT: f64 = 420.0;
/// The corners of the plotting area, in pixels: where each axis is least, and where it is most.
const LEAST: Point = [60.0, 330.0];
const MOST: Point = [620.0, 36.0];
/// Stands for a point that isn't known. A line breaks there.
pub const GAP: Point = [f64::NAN; 2];
pub const INK: &str = "#1c2530";
pub const RULE: Style = Style::Line {
    colour: "#e3e7ec",
    dashes: "none",
};
pub const CHOSEN: Style = Style::Outline { dashes: "none" };

#[derive(Clone, Copy)]
pub enum Style {
    Area {
        fill: &'static str,
    },
    Outline {
        dashes: &'static str,
    },
    Line {
        colour: &'static str,
        dashes: &'static str,
    },
    Cross,
    Dot,
}

#[derive(Clone)]
pub struct Series {
    pub label: String,
    pub style: Style,
    pub points: Vec<Point>,
}

#[derive(Clone)]
pub struct Chart {
    pub title: String,
    pub axes: [&'static str; 2],
    pub series: Vec<Series>,
    /// Where to mark the horizontal axis, and with what. Empty leaves it to round numbers.
    pub ticks: Vec<(f64, String)>,
}

impl Chart {
    pub fn add(&mut self, label: impl Into<String>, style: Style, points: Vec<Point>) {
        if points.iter().any(|it| !it[0].is_nan()) {
            let label = label.into();
            self.series.push(Series {
                label,
                style,
                points,
            });
        }
    }

    /// Draws a chart over time, with one period marked.
    pub fn marking(&self, period: usize) -> Document {
        let at = period as f64;
        let band = rectangle([at, at + 1.0], self.extent(1)).into();
        let mut marked = self.clone();
        marked.add("Chosen period", CHOSEN, band);
        marked.draw()
    }

    pub fn draw(&self) -> Document {
        let ranges = [0, 1].map(|axis| self.range(axis));
        let pixel = |axis: usize, value: f64| {
            let [low, high] = ranges[axis];
            LEAST[axis] + (MOST[axis] - LEAST[axis]) * (value - low) / (high - low)
        };
        // The usual height has room for two rows of the legend.
        let height = HEIGHT + 18.0 * self.series.len().div_ceil(3).saturating_sub(2) as f64;
        let mut svg = page(&self.title, height)
            .add(text(self.axes[0], [WIDTH / 2.0, LEAST[1] + 34.0], "middle"))
            .add(
                text(self.axes[1], [-HEIGHT * 0.44, 16.0], "middle")
                    .set("transform", "rotate(-90)"),
            );
        let across = if self.ticks.is_empty() {
            round_ticks(ranges[0])
        } else {
            self.ticks.clone()
        };
        for (value, label) in across {
            let x = pixel(0, value);
            svg.append(RULE.draw(&[[x, LEAST[1]], [x, MOST[1]]]));
            svg.append(text(&label, [x, LEAST[1] + 16.0], "middle"));
        }
        for (value, label) in round_ticks(ranges[1]) {
            let y = pixel(1, value);
            svg.append(RULE.draw(&[[LEAST[0], y], [MOST[0], y]]));
            svg.append(text(&label, [LEAST[0] - 6.0, y + 4.0], "end"));
        }
        for (index, series) in self.series.iter().enumerate() {
            let points = series
                .points
                .iter()
                .map(|&[x, y]| [pixel(0, x), pixel(1, y)]);
            svg.append(series.style.draw(&points.collect::<Vec<_>>()));
            let corner = [
                LEAST[0] + 190.0 * (index % 3) as f64,
                386.0 + 18.0 * (index / 3) as f64,
            ];
            svg.append(series.style.draw(&series.style.sample(corner)));
            svg.append(text(
                &series.label,
                [corner[0] + 28.0, corner[1] + 4.0],
                "start",
            ));
        }
        svg
    }

    fn range(&self, axis: usize) -> [f64; 2] {
        let [low, high] = self.extent(axis);
        let margin = (0.04 * (high - low)).max(1e-3);
        [low - margin, high + margin]
    }

    fn extent(&self, axis: usize) -> [f64; 2] {
        let values = self
            .series
            .iter()
            .flat_map(|s| &s.points)
            .map(|point| point[axis]);
        let low = values.clone().reduce(f64::min).unwrap_or(0.0);
        [low, values.reduce(f64::max).unwrap_or(1.0)]
    }
}

impl Style {
    pub fn draw(self, pixels: &[Point]) -> Element {
        let (name, fill, stroke, dashes) = match self {
            Self::Area { fill } => ("polygon", fill, "#2a6fb0", "none"),
            Self::Outline { dashes } => ("polygon", "none", "#5b6673", dashes),
            Self::Line { colour, dashes } => ("polyline", "none", colour, dashes),
            Self::Cross => ("polyline", "none", INK, "none"),
            Self::Dot => ("polygon", "#c2410c", "#c2410c", "none"),
        };
        let offsets: &[Point] = match self {
            Self::Cross => &[
                [-6.0, -6.0],
                [6.0, 6.0],
                [0.0, 0.0],
                [-6.0, 6.0],
                [6.0, -6.0],
            ],
            Self::Dot => &[[0.0, -6.0], [6.0, 0.0], [0.0, 6.0], [-6.0, 0.0]],
            _ => &[],
        };
        let mut element = Element::new("g");
        if offsets.is_empty() {
            let runs = pixels
                .split(|it| it[0].is_nan())
                .filter(|it| !it.is_empty());
            match self {
                Self::Line { .. } => runs.for_each(|it| element.append(shape(name, it, fill))),
                _ => element.append(shape(name, &Vec::from_iter(runs).concat(), fill)),
            }
        } else {
            let size = if pixels.len() > 1 { 0.6 } else { 1.0 };
            for [x, y] in pixels {
                let marker = offsets
                    .iter()
                    .map(|[dx, dy]| [x + size * dx, y + size * dy]);
                element.append(shape(name, &Vec::from_iter(marker), fill));
            }
        }
        element.assign("stroke", stroke);
        element.assign("stroke-width", 1.5);
        element.assign("stroke-dasharray", dashes);
        element
    }

    /// The pixels of its sample in the legend.
    fn sample(self, [x, y]: Point) -> Vec<Point> {
        match self {
            Self::Cross | Self::Dot => vec![[x + 11.0, y]],
            Self::Line { .. } => vec![[x, y], [x + 22.0, y]],
            _ => vec![
                [x, y - 5.0],
                [x + 22.0, y - 5.0],
                [x + 22.0, y + 5.0],
                [x, y + 5.0],
            ],
        }
    }
}

/// Blank but for its title.
pub fn page(title: &str, height: f64) -> Document {
    let paper = rectangle([0.0, WIDTH], [0.0, height]);
    Document::new()
        .set("viewBox", (0, 0, WIDTH, height))
        .set("width", WIDTH)
        .set("height", height)
        .set("font-family", "system-ui, sans-serif")
        .set("font-size", 14)
        .add(Title::new(title))
        .add(shape("polygon", &paper, "#fff"))
        .add(text(title, [LEAST[0], 20.0], "start").set("font-weight", 600))
}

pub fn rectangle([left, right]: [f64; 2], [top, bottom]: [f64; 2]) -> [Point; 4] {
    [[left, top], [right, top], [right, bottom], [left, bottom]]
}

pub fn shape(name: &str, pixels: &[Point], fill: &str) -> Element {
    let points: Vec<_> = pixels
        .iter()
        .map(|[x, y]| format!("{x:.1},{y:.1}"))
        .collect();
    let mut element = Element::new(name);
    element.assign("points", points.join(" "));
    element.assign("fill", fill);
    element
}

pub fn text(content: &str, [x, y]: Point, anchor: &str) -> Text {
    Text::new(content)
        .set("x", x)
        .set("y", y)
        .set("text-anchor", anchor)
        .set("fill", INK)
}

/// Up to eight multiples of 1, 2 or 5 times a power of ten.
fn round_ticks([low, high]: [f64; 2]) -> Vec<(f64, String)> {
    let least = (high - low) / 8.0;
    let decade = 10_f64.powf(least.log10().floor());
    let step = [1.0, 2.0, 5.0]
        .map(|factor| factor * decade)
        .into_iter()
        .find(|step| *step >= least);
    let step = step.unwrap_or(10.0 * decade);
    let decimals = (-step.log10().floor()).max(0.0) as usize;
    let multiples = (low / step).ceil() as i64..=(high / step).floor() as i64;
    let values = multiples.map(|multiple| multiple as f64 * step);
    values
        .map(|value| (value, format!("{value:.decimals$}")))
        .collect()
}
