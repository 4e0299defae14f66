//! Fits guards to the AC power flow after their contingency.
//!
//! What a contingency adds to a flow, or asks of the generators, depends mostly on its *causes*: the
//! powers that trip. Each slope comes from one more power flow, in which a little less of one trips.

use std::collections::{BTreeMap, BTreeSet};

use grid::Complex;

use super::check::value;
use super::guard::{Fit, Key, Source, Subject, WHOLE};
use crate::lanes::along;
use crate::outage::{Point, Sweep, TRIALS, Trial};
use crate::{Haste, Hurry};

/// A cause is moved by this share of its size, and by at least these MVA.
pub const NUDGE: [f64; 2] = [0.1, 2.0];
/// A large group's smaller causes are taken as constant, since each joins all the others in the matrix.
const MOST_CAUSES: usize = 12;

pub fn causes(point: &Point, contingency: usize) -> Vec<Source> {
    let outage = &point.topology.outages[contingency];
    let mut ends: Vec<_> = point.opened(outage).collect();
    ends.dedup_by_key(|it| it.0);
    let stays = |row: &&usize| point.units[**row].is_some_and(|it| !outage.loses(it.bus));
    let mut all: Vec<_> = ends.iter().map(|it| Source::End(it.0, it.1)).collect();
    all.extend(
        outage
            .generators
            .iter()
            .filter(stays)
            .map(|row| Source::Generator(*row)),
    );
    all.extend(outage.dc_lines.iter().map(|row| Source::DcLine(*row)));
    all.sort_by(|a, b| b.at(point).norm().total_cmp(&a.at(point).norm()));
    all.truncate(MOST_CAUSES);
    all.sort_unstable();
    all
}

/// Makes a trial as if this much more of a cause had tripped.
pub fn add_to(trial: &mut Trial, point: &Point, cause: Source, more: Complex) {
    let grid = point.grid;
    let drawn = match cause {
        Source::End(place, end) => {
            let (branch, power) = (&grid.branches[place], cause.at(point));
            let (near, far) = (branch.buses[end], branch.buses[1 - end]);
            let current =
                ((power + more).norm_sqr() - power.norm_sqr()) / point.voltages[near].norm_sqr();
            let losses =
                current * grid.case().branches[branch.row].impedance / grid.case().base_mva;
            [Some((near, -more)), Some((far, more - losses))]
        }
        Source::Generator(row) => [point.units[row].map(|it| (it.bus, more)), None],
        Source::DcLine(row) => {
            let [from, to] = grid.case().dc_lines[row].buses.map(|bus| grid.numbers[bus]);
            [from.zip(Some(more)), to.zip(Some((-more.re).into()))]
        }
        Source::Reserve => [None; 2],
    };
    let drawn = drawn.into_iter().flatten();
    (trial.drawn).extend(drawn.filter(|it| point.keeps(trial.outage, it.0)));
}

/// One for each of these whose contingency has a power flow, while there is time.
pub fn fits(
    point: &Point,
    sweep: &mut Sweep,
    keys: &BTreeSet<Key>,
    haste: Hurry,
) -> BTreeMap<Key, Fit> {
    let keys = Vec::from_iter(keys.iter().copied());
    let (mut probes, mut trials) = (Vec::new(), Vec::new());
    for keys in keys.chunk_by(|a, b| a.0 == b.0) {
        let whole = point.trial(keys[0].0);
        probes.push((keys, None));
        trials.push(whole.clone());
        for cause in causes(point, keys[0].0) {
            let power = cause.at(point);
            for (axis, unit) in WHOLE.into_iter().enumerate() {
                let size = -(NUDGE[0] * power.norm())
                    .max(NUDGE[1])
                    .copysign(along(power, unit));
                let mut trial = whole.clone();
                add_to(&mut trial, point, cause, unit * size);
                probes.push((keys, Some((cause, axis, size))));
                trials.push(trial);
            }
        }
    }
    let mut found = BTreeMap::<_, (Complex, Fit)>::new();
    for (probes, trials) in probes.chunks(TRIALS).zip(trials.chunks(TRIALS)) {
        if haste() >= Haste::Overdue {
            break;
        }
        sweep.solve(trials);
        for (lane, &(keys, nudge)) in probes.iter().enumerate() {
            for (key, value) in keys
                .iter()
                .filter_map(|it| Some((*it, value(sweep, lane, it.1)?)))
            {
                let Some((cause, axis, size)) = nudge else {
                    found.insert(key, (value, Fit::default()));
                    continue;
                };
                if let Some((whole, Fit { terms, .. })) = found.get_mut(&key) {
                    let known = terms.pop_if(|it| it.0 == cause);
                    let mut shares = known.map(|it| it.1).unwrap_or_default();
                    shares[axis] = (value - *whole) / size;
                    terms.push((cause, shares));
                }
            }
        }
    }
    let finish = |(key, (whole, mut fit)): (Key, (Complex, Fit))| {
        if let Subject::Flow(place, end) = key.1 {
            fit.terms.push((Source::End(place, end), WHOLE));
        }
        fit.offset = whole - fit.at(point);
        (key, fit)
    };
    found.into_iter().map(finish).collect()
}
