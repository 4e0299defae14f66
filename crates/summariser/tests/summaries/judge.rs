//! Draws series from the edge of a summary's set, and replays their dispatches against every limit.

use certificate::Certified;
use certificate::polygon::Polygon;
use dispatcher::{complete, dispatch};
use flexgate_summariser::{Error, Settings, WarmStart, summarise};
use grid::testing::newton_at_rest;
use grid::{Complex, Day};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::columns::{Layout, USE};
use summary::{Period, Summary};

pub fn full(day: &Day) -> Result<Certified, Error> {
    summarise(day, &Settings::default(), &mut WarmStart::default(), &())
}

/// The exchanges that a period allows once its further columns are fixed.
pub fn slice(period: &Period, further: &[f64]) -> Polygon {
    period.facets.slice(further, 0.0)
}

/// Setpoints on the boundary of each period's slice, for further columns that nearly fill the links.
///
/// From the series nearest to the plan, each period in a random order moves as far towards a wish
/// as all links allow. The day's first half leans one way and its second half another.
pub fn on_the_edge(summary: &Summary, random: &mut ChaCha8Rng) -> Vec<Vec<f64>> {
    let layout = Layout::of(&summary.periods[0].columns).unwrap();
    let weights = USE..layout.balance(0, 0);
    let plans: Vec<_> = summary.periods.iter().map(|period| period.plan).collect();
    let mut setpoints = complete(summary, &plans).expect("the set is not empty");
    let favourites = [0; 2].map(|_| random.random_range(weights.clone()));
    let mut order: Vec<usize> = (0..plans.len()).collect();
    order.shuffle(random);
    for index in order {
        let mut wish = vec![0.0; layout.width()];
        let mut left = 1.0;
        let favourite = favourites[2 * index / plans.len()];
        for column in [favourite, random.random_range(weights.clone()), USE] {
            let share = if random.random_bool(0.6) {
                left * random.random::<f64>()
            } else {
                0.0
            };
            (wish[column], left) = (wish[column] + share, left - share);
        }
        let own = setpoints[index].clone();
        let corners = (0..30).map(|step| 0.8_f64.powi(step)).find_map(|share| {
            for column in weights.clone() {
                setpoints[index][column] = own[column] + share * (wish[column] - own[column]);
            }
            let corners = slice(&summary.periods[index], &setpoints[index][USE..weights.end]).0;
            (!corners.is_empty() && settle(summary, &mut setpoints)).then_some(corners)
        });
        let Some(corners) = corners else {
            setpoints[index] = own;
            continue;
        };
        let place = random.random_range(0..corners.len());
        let along = if random.random_bool(0.5) {
            random.random()
        } else {
            0.0
        };
        let exchange =
            corners[place] + (corners[(place + 1) % corners.len()] - corners[place]) * along;
        setpoints[index][..USE].copy_from_slice(&[exchange.re, exchange.im]);
    }
    settle(summary, &mut setpoints);
    summary.contains(&setpoints).unwrap();
    setpoints
}

/// Each period with its setpoint and its outputs, for the furthest series in each of eight directions.
pub fn extremes(
    day: &Day,
    certified: &Certified,
    voltage: f64,
) -> Vec<(usize, Complex, Vec<Complex>)> {
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let towards = |step: u8| {
        let way = Complex::cis(std::f64::consts::FRAC_PI_4 * f64::from(step));
        let furthest = |period: &Period| {
            let corners = slice(period, &[1.0]).0.into_iter();
            let corner = corners.max_by(|a, b| (a / way).re.total_cmp(&(b / way).re));
            corner.map(|it| [it.re, it.im]).unwrap()
        };
        let rows = complete(
            summary,
            &Vec::from_iter(summary.periods.iter().map(furthest)),
        )
        .unwrap();
        let exchanges = Vec::from_iter(rows.iter().map(|it| [it[0], it[1]]));
        let outputs = dispatch(day, summary, evidence, &exchanges, voltage).unwrap();
        let periods = exchanges.into_iter().zip(outputs).enumerate();
        periods.map(|(period, ([p, q], outputs))| (period, Complex::new(p, q), outputs))
    };
    (0..8).flat_map(towards).collect()
}

/// Sets each balance as high as its link allows, and says whether all links can then hold.
fn settle(summary: &Summary, setpoints: &mut [Vec<f64>]) -> bool {
    let mut holds = true;
    for (index, link) in summary.links.iter().enumerate() {
        let terms = link.terms.iter().skip(usize::from(index >= 2));
        let left = link.max
            - terms
                .map(|&(at, column, weight)| weight * setpoints[at][column])
                .sum::<f64>();
        holds &= left >= -1e-8;
        if let (2.., &(at, balance, _)) = (index, &link.terms[0]) {
            setpoints[at][balance] = left;
        }
    }
    holds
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
        let outputs = dispatcher::verify(day, evidence, &setpoints)
            .unwrap_or_else(|error| panic!("{place}: {error}"));
        replay(day, summary, &exchanges, &outputs, day.middle_voltage());
        // What a running area asks of its first period must not refuse what the summary proves.
        let first = certificate::Dispatch {
            middle: outputs[0].clone(),
            ends: dispatcher::verify_while(day, evidence, &setpoints).ends,
        };
        let kept = certificate::Judge::new(day).keeps(&first);
        kept.unwrap_or_else(|error| panic!("{place}: {error}"));
    }
}

pub fn replay(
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
        let flow = newton_at_rest(day, &figures, &day.injections(&figures, outputs), voltage)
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
            let [q_min, q_max] = device.q_range(figures.p_max[index]);
            assert!((q_min..=q_max).contains(&output.im), "{place}");
            assert!(output.norm() <= device.s_max + ROUNDING, "{place}");
        }
        for (store, energy) in day.stores.iter().zip(&mut energies) {
            *energy -= store.drain(outputs[store.device].re);
            let limits = store.energy_min[period] - ROUNDING..=store.energy_max[period] + ROUNDING;
            assert!(limits.contains(energy), "{place} overruns a store");
        }
    }
}
