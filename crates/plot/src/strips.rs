//! A few rows of bars over the same periods. Each row has its own scale, so that a large one hides no other.

use svg::{Document, Node};

use crate::chart::{CHOSEN, HEIGHT, RULE, page, rectangle, shape, text};

/// Where the bars begin and end, across and down.
const ACROSS: [f64; 2] = [124.0, 520.0];
const DOWN: [f64; 2] = [56.0, 334.0];
const TALLEST_ROW: f64 = 60.0;
/// Any bar can be seen, however small its value.
const SHORTEST_BAR: f64 = 1.5;
const LONGEST_NAME: usize = 14;
/// For the bars above and below the line, and for the pale ones behind them.
const COLOURS: [&str; 4] = ["#2a6fb0", "#c2410c", "#b5d3ef", "#f6c9b0"];

pub struct Strips {
    pub(crate) title: &'static str,
    /// What the bars above and below each row's line are, the heading of the notes, and what pale bars are.
    pub(crate) legend: [&'static str; 4],
    /// The share of a row that is above its line.
    pub(crate) upper: f64,
    pub(crate) periods: usize,
    pub(crate) ticks: Vec<(f64, String)>,
    pub(crate) rows: Vec<Strip>,
}

pub struct Strip {
    pub name: String,
    /// Each period's bars above and below the line, from 0 to 1, and then the pale ones behind them.
    pub bars: Vec<[f64; 4]>,
    pub note: String,
}

impl Strips {
    pub fn marking(&self, period: usize) -> Document {
        let x = |at: f64| ACROSS[0] + (ACROSS[1] - ACROSS[0]) * at / self.periods as f64;
        let span = |period: usize| [x(period as f64), x(period as f64 + 1.0)];
        let pitch = TALLEST_ROW.min((DOWN[1] - DOWN[0]) / self.rows.len() as f64);
        let bottom = DOWN[0] + pitch * self.rows.len() as f64;
        let mut svg = page(self.title, bottom + HEIGHT - DOWN[1])
            .add(text(self.legend[2], [636.0, DOWN[0] - 10.0], "end"))
            .add(text(
                "Start of period (UTC)",
                [322.0, bottom + 34.0],
                "middle",
            ));
        // The rows are narrower than a chart, so only every other time fits.
        for (at, label) in self.ticks.iter().step_by(2) {
            svg.append(RULE.draw(&[[x(*at), DOWN[0]], [x(*at), bottom]]));
            svg.append(text(label, [x(*at), bottom + 16.0], "middle"));
        }
        let reach = [-self.upper, 1.0 - self.upper].map(|share| share * (pitch - 6.0));
        for (index, row) in self.rows.iter().enumerate() {
            let top = DOWN[0] + pitch * index as f64;
            let (line, middle) = (top + 3.0 - reach[0], top + pitch / 2.0 + 5.0);
            svg.append(RULE.draw(&ACROSS.map(|x| [x, line])));
            svg.append(text(
                &shortened(&row.name),
                [ACROSS[0] - 6.0, middle],
                "end",
            ));
            svg.append(text(&row.note, [636.0, middle], "end"));
            for kind in (0..4).rev() {
                let side = kind % 2;
                let bar = |(at, shares): (usize, &[f64; 4])| {
                    let least = if shares[kind] > 0.0 {
                        SHORTEST_BAR
                    } else {
                        0.0
                    };
                    let length = (shares[kind] * reach[side].abs()).max(least);
                    span(at).map(|x| [x, line + length.copysign(reach[side])])
                };
                let tops = row.bars.iter().enumerate().flat_map(bar);
                let outline = Vec::from_iter(tops.chain([[ACROSS[1], line], [ACROSS[0], line]]));
                svg.append(shape("polygon", &outline, COLOURS[kind]));
            }
        }
        svg.append(CHOSEN.draw(&rectangle(span(period), [DOWN[0], bottom])));
        for (side, (left, arrow)) in [(60.0, '▲'), (340.0, '▼')].into_iter().enumerate() {
            let label = format!("{arrow} {}", self.legend[side]);
            svg.append(text(&label, [left, bottom + 58.0], "start").set("fill", COLOURS[side]));
        }
        svg.add(text(self.legend[3], [60.0, bottom + 78.0], "start"))
    }
}

/// Both ends are kept, since names often differ only in one.
fn shortened(name: &str) -> String {
    let all = Vec::from_iter(name.chars());
    if all.len() <= LONGEST_NAME {
        return name.into();
    }
    let kept = (LONGEST_NAME - 1) / 2;
    String::from_iter([&all[..kept], &['…'], &all[all.len() - kept..]].concat())
}
