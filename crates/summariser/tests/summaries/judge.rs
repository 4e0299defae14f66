//! Draws series from the edge of a summary's set, and replays their dispatches against every limit.

use certificate::polygon::Polygon;
use certificate::{Certified, dispatch};
use flexgate_summariser::{Error, Settings, WarmStart, summarise};
use grid::testing::newton;
use grid::{Complex, Day};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::{Period, Summary};

pub fn full(day: &Day) -> Result<Certified, Error> {
    summarise(day, &Settings::default(), &mut WarmStart::default(), &())
}

/// The exchanges that a period allows once its further columns are fixed.
pub fn slice(period: &Period, further: &[f64]) -> Polygon {
    period.facets.slice(further, 0.0)
}

/// Setpoints on the boundary of each period's slice, for further columns that nearly fill a link.
pub fn on_the_edge(summary: &Summary, random: &mut ChaCha8Rng) -> Vec<Vec<f64>> {
    let count = summary.periods.len();
    let mut draw = |chance: f64| {
        if random.random_bool(chance) {
            random.random::<f64>()
        } else {
            0.0
        }
    };
    let wishes: Vec<[f64; 5]> = (0..count)
        .map(|period| {
            let lateness = period as f64 / count as f64;
            [
                draw(0.3),
                draw(1.0 - lateness) / 2.0,
                draw(lateness) / 2.0,
                draw(1.0),
                draw(0.5),
            ]
        })
        .collect();
    let mut scales = (0..200).map(|step| 0.93_f64.powi(step));
    let attempt = |scale: f64| {
        let mut setpoints: Vec<Vec<f64>> = Vec::new();
        for (index, wish) in wishes.iter().enumerate() {
            setpoints.push(setpoint(summary, &setpoints, index, wish, scale)?);
        }
        summary.contains(&setpoints).ok().map(|()| setpoints)
    };
    scales.find_map(attempt).expect("the set is not empty")
}

/// One period's wish, scaled, releasing no more than is banked, and using the energy that it must.
fn setpoint(
    summary: &Summary,
    earlier: &[Vec<f64>],
    index: usize,
    wish: &[f64; 5],
    scale: f64,
) -> Option<Vec<f64>> {
    let period = &summary.periods[index];
    let mut row = vec![
        0.0,
        0.0,
        scale * wish[0],
        scale * wish[1],
        scale * wish[2],
        0.0,
        0.0,
    ];
    row.truncate(period.columns.len());
    let state = |row: &[f64], link: usize| {
        let summary::Link { terms, max } = &summary.links[2 + 2 * index + link];
        let value = |at: usize, column: usize| {
            if at == index {
                row[column]
            } else {
                earlier[at][column]
            }
        };
        terms[0].2
            * (max
                - terms[1..]
                    .iter()
                    .map(|&(at, column, weight)| weight * value(at, column))
                    .sum::<f64>())
    };
    if row.len() > 3 && state(&row, 0) < 0.0 {
        row[4] = 0.0;
    }
    let corners = (0..80).find_map(|_| {
        let corners = slice(period, &row[2..]).0;
        if corners.is_empty() {
            row[2] = 1.2 * row[2] + 1e-6;
        }
        Some(corners).filter(|corners| !corners.is_empty())
    })?;
    if row.len() > 3 {
        (row[5], row[6]) = (state(&row, 0), state(&row, 1));
    }
    let place = (wish[3] * corners.len() as f64) as usize;
    let exchange =
        corners[place] + (corners[(place + 1) % corners.len()] - corners[place]) * wish[4];
    (row[0], row[1]) = (exchange.re, exchange.im);
    Some(row)
}

/// Dispatches some series at both ends of the band and within it, and replays each.
pub fn assert_safe(day: &Day, certified: &Certified, series: u64) {
    let (summary, evidence) = (certified.summary(), certified.evidence());
    for seed in 0..series {
        let setpoints = on_the_edge(summary, &mut ChaCha8Rng::seed_from_u64(seed));
        let exchanges: Vec<[f64; 2]> = setpoints.iter().map(|row| [row[0], row[1]]).collect();
        let voltage =
            day.band[0] + (day.band[1] - day.band[0]) * [0.0, 1.0, 0.3][seed as usize % 3];
        let place = format!("{}, series {seed}", day.area);
        let outputs = dispatch(day, summary, evidence, &exchanges, voltage)
            .unwrap_or_else(|error| panic!("{place}: {error}"));
        replay(day, summary, &exchanges, &outputs, voltage);
        let outputs = certificate::verify(day, evidence, &setpoints)
            .unwrap_or_else(|error| panic!("{place}: {error}"));
        replay(day, summary, &exchanges, &outputs, day.middle_voltage());
    }
}

fn replay(
    day: &Day,
    summary: &Summary,
    exchanges: &[[f64; 2]],
    outputs: &[Vec<Complex>],
    voltage: f64,
) {
    const ROUNDING: f64 = 1e-7;
    let mut energies: Vec<f64> = day.stores.iter().map(|store| store.energy).collect();
    for (period, (outputs, [p, q])) in outputs.iter().zip(exchanges).enumerate() {
        let (figures, place) = (day.period(period), format!("{}, period {period}", day.area));
        let flow = newton(&day.network, &day.injections(&figures, outputs), voltage)
            .expect("there is a flow");
        assert!(
            flow.is_within_limits(&day.network),
            "{place} breaks a network limit"
        );
        let miss = (flow.exchange * day.network.base_mva - Complex::new(*p, *q)).norm();
        assert!(
            miss <= 1e-3 + summary.periods[period].tolerance_mva.unwrap_or(0.0),
            "{place} misses by {miss}"
        );
        for (index, (device, output)) in day.devices.iter().zip(outputs).enumerate() {
            assert!(
                (figures.p_min[index]..=figures.p_max[index]).contains(&output.re),
                "{place}: {} gives {}, outside {} to {}",
                device.id,
                output.re,
                figures.p_min[index],
                figures.p_max[index]
            );
            assert!(
                (device.q_min..=device.q_max).contains(&output.im),
                "{place}"
            );
            assert!(output.norm() <= device.s_max + ROUNDING, "{place}");
        }
        for (store, energy) in day.stores.iter().zip(&mut energies) {
            *energy -= store.drain(outputs[store.device].re);
            let limits = store.energy_min[period] - ROUNDING..=store.energy_max[period] + ROUNDING;
            assert!(limits.contains(energy), "{place} overruns a store");
        }
    }
}
