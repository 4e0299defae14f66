//! The room that generators keep for their shares of each contingency's response.
//!
//! A guard for each generator and contingency would be too many. So each response is held under one
//! *reserve*, and each generator keeps room for its share of that. One that trips needs no room for
//! its own loss, so it alone has a guard for each other response. So has one on a smaller island.

use grid::Complex;

use super::guard::{ANY, Fit, Guard, Side, Source, Subject};
use crate::outage::{Point, Trial, Unit};

/// A generator that would pass a limit by fewer MW than this is within it.
const ROUNDING_MW: f64 = 0.05;
/// The reserve covers this share more than a response, or as much as gives some generator these MW.
const MARGIN: [f64; 2] = [5e-4, 0.02];
/// A generator is near its limit with this much room, besides thrice its share of a need.
const NEAR_MW: f64 = 1.0;
/// A need has this share of the generators' price, so that one that can't be met takes no room from the others.
pub const NEED_SHARE: f64 = 0.5;

fn limit(unit: &Unit, side: Side) -> f64 {
    side.sign() * unit.range[usize::from(side == Side::Up)]
}

pub struct Room<'a> {
    point: &'a Point<'a>,
    /// The least and the most response that takes no generator past a limit.
    range: [f64; 2],
    most_weight: f64,
}

impl<'a> Room<'a> {
    pub fn new(point: &'a Point<'a>) -> Self {
        let responders = || {
            point
                .units
                .iter()
                .flatten()
                .filter(|it| it.weights[0] > 0.0)
        };
        let most = |side: Side| {
            let room = |it: &Unit| limit(it, side) - side.sign() * it.output.re + ROUNDING_MW;
            let each = responders().map(|it| room(it) / it.weights[0]);
            side.sign() * each.fold(f64::INFINITY, f64::min)
        };
        Self {
            point,
            range: [Side::Down, Side::Up].map(most),
            most_weight: responders().map(|it| it.weights[0]).fold(1e-9, f64::max),
        }
    }

    /// The generator that this response takes furthest past a limit, if any, and by how many MW.
    pub fn excess(&self, trial: &Trial, mw: f64) -> Option<(usize, f64)> {
        if trial.weighting == 0 && (self.range[0]..=self.range[1]).contains(&mw) {
            return None;
        }
        let mut worst = (None, ROUNDING_MW);
        for (row, unit) in self.point.running() {
            let (weight, [least, most]) = (unit.weights[trial.weighting], unit.range);
            let output = unit.output.re + weight * mw;
            let excess = (output - most).max(least - output);
            if excess > worst.1 && weight > 0.0 && !trial.outage.generators.contains(&row) {
                worst = (Some(row), excess);
            }
        }
        Some((worst.0?, worst.1))
    }

    /// How far a response may be from its fit.
    pub fn margin(&self, mw: f64) -> f64 {
        (MARGIN[0] * mw.abs()).max(MARGIN[1] / self.most_weight)
    }

    /// `needs` are fitted to their contingencies' responses.
    pub fn guards(&self, side: Side, needs: &[&Guard]) -> Vec<Guard> {
        let (point, sign) = (self.point, side.sign());
        let trials: Vec<_> = needs.iter().map(|it| point.trial(it.key.0)).collect();
        let real = |share: f64| [share.into(), Complex::ZERO];
        let reserve = |share: f64| {
            let mut shares = real(share);
            shares.rotate_left(side as usize);
            (Source::Reserve, shares)
        };
        let plain = |subject, terms, most: f64| {
            let offset = (-most).into();
            Guard::new((ANY, subject), Fit { terms, offset }, None)
        };
        // This share of a need, with one more term, is at most so much.
        let of_need = |need: &Guard, share: f64, subject, term, most: f64| {
            let terms = need.fit.terms.iter();
            let terms = terms.map(|(source, shares)| (*source, shares.map(|it| it * sign * share)));
            let margin = self.margin(need.fit.at(point).re);
            Guard {
                key: (need.key.0, subject),
                fit: Fit {
                    terms: terms.chain([term]).collect(),
                    offset: share * (sign * need.fit.offset + margin) - most,
                },
                ..*need
            }
        };
        let ranges = point.running().filter(|it| it.1.weights[0] > 0.0);
        let ranges = ranges.map(|(_, it)| (it.range[1] - it.range[0]) / it.weights[0]);
        let ample = 2.0 * ranges.fold(1.0, f64::max);
        let mut guards = vec![
            plain(
                Subject::Reserve(side, Side::Down),
                vec![reserve(-1.0)],
                ample,
            ),
            plain(Subject::Reserve(side, Side::Up), vec![reserve(1.0)], ample),
        ];
        guards.retain(|_| point.topology.is_main);
        let mut is_reserve_used = false;
        for (row, unit) in point.running() {
            let (subject, most) = (Subject::Room(side, row), limit(unit, side));
            let output = (Source::Generator(row), real(sign));
            let trips = |trial: &Trial| trial.outage.generators.contains(&row);
            let is_apart = !point.topology.is_main || trials.iter().any(trips);
            if !is_apart && unit.weights[0] > 0.0 && !needs.is_empty() {
                guards.push(plain(subject, vec![output, reserve(unit.weights[0])], most));
                is_reserve_used = true;
            }
            for (need, trial) in needs.iter().zip(&trials) {
                let weight = unit.weights[trial.weighting];
                // One that comes first can't rely on the reserve, which the others press on.
                let is_first = need.comes_first()
                    && most - sign * unit.output.re
                        < NEAR_MW + 3.0 * weight * need.fit.at(point).re.abs();
                if (is_apart || is_first || trial.weighting > 0) && weight > 0.0 && !trips(trial) {
                    guards.push(of_need(need, weight, subject, output, most));
                }
            }
        }
        let shared = needs
            .iter()
            .zip(&trials)
            .filter(|it| is_reserve_used && it.1.weighting == 0);

        guards.extend(
            shared
                .map(|(need, _)| of_need(need, NEED_SHARE, need.key.1, reserve(-NEED_SHARE), 0.0)),
        );
        guards
    }
}
