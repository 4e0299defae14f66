//! Puts a summary's `miss` to power flows, at every witness and at the edges of the stated errors.
//!
//! That refuses no true figure, whichever release or prover found it. It is for those that the fast prover hasn't proved again.

use std::f64::consts::TAU;

use grid::{Complex, Day, Period};
use summary::Miss;
use verifier::Cells;

use super::record::{Record, Sheet};
use crate::{ALLOWED_MISS, Flows, LANES};

pub const TOO_SMALL: &str = "its `miss` is less than the stated errors move its exchange by";

/// Whether no error that is tried moves a witness's exchange by more than its period says.
pub fn hold(record: &Record, period: usize, sheet: &Sheet, cells: &Cells) -> bool {
    let (day, figures) = (record.day(), &sheet.figures);
    let may_err = day.forecast_error != Default::default();
    let Some(miss) = record.summary.periods[period].miss.filter(|_| may_err) else {
        return true;
    };
    (0..2).all(|end| {
        let mut flows = Flows::new(day, day.band[end]);
        sheet.draft.used().all(|slot| {
            let outputs = &cells.witnesses[slot].outputs[end][..];
            let Some(planned) = flows.solve(&[(figures, outputs)])[0] else {
                return false;
            };
            let lacks = day.shortfall_within(period, |it| outputs[it].re);
            let lacks = (lacks.iter().zip(&figures.shortfall)).map(|(own, most)| -own.min(*most));
            [&Vec::from_iter(lacks), &figures.surplus]
                .iter()
                .all(|weather| {
                    let erring = erring(day, figures, weather);
                    let made = flows.solve(&erring.each_ref().map(|it| (it, outputs)));
                    (made.iter())
                        .all(|it| it.is_some_and(|it| excess(miss, it - planned) <= ALLOWED_MISS))
                })
        })
    })
}

/// With what the `weather` adds at each bus, and all loads off in one of eight directions.
fn erring(day: &Day, figures: &Period, weather: &[f64]) -> [Period; LANES] {
    std::array::from_fn(|lane| {
        let way = Complex::cis(TAU * lane as f64 / LANES as f64) * day.forecast_error.load;
        let fixed = figures.fixed.iter().enumerate();
        let fixed = fixed
            .map(|(bus, it)| it + way * it.norm_sqr().sqrt() + weather.get(bus).unwrap_or(&0.0));
        Period {
            fixed: fixed.collect(),
            responses: figures.responses.clone(),
            ..Period::default()
        }
    })
}

/// How far a move is outside the loads' disc round the box of the rest, which is what the grid keeps room for.
fn excess(miss: Miss, moved: Complex) -> f64 {
    let beyond = |own: f64, ways: [f64; 2]| {
        let rest = (ways[usize::from(own > 0.0)] - miss.of_loads_mva).max(0.0);
        (own.abs() - rest).max(0.0)
    };
    beyond(moved.re, miss.p_mw).hypot(beyond(moved.im, miss.q_mvar)) - miss.of_loads_mva
}
