//! The areas' part of the lower bound: the least that each could pay at given prices.

use super::Point;
use super::iterate::GroupIterate;
use crate::barrier::{Aim, BOUNDARY_SHARE, Reach};
use crate::lanes::*;

const MOST_STEPS: usize = 60;
/// Only after a step at least this long for the multipliers is the next likely to be a full one.
const PROMISING_STEP: f64 = 0.5;
/// A bound is tight once what is left of the gradient takes no more off it than this many barriers.
const DOUBT_IN_BARRIERS: f64 = 300.0;

impl GroupIterate<'_> {
    /// No points of the sets cost less, in payment for leaving the plan plus power at this
    /// iterate's prices. The bound is as tight as `barrier` allows.
    ///
    /// Each area centres itself until a full step would keep all of its multipliers in range,
    /// since such a step leaves no gradient.
    pub fn least_cost(&self, deviation_prices: F64s, barrier: f64) -> f64 {
        let (mut iterate, mut bends) = (self.clone(), self.bends());
        let mut aims = vec![Some(Aim::centre(barrier)); self.areas.len()];
        let mut bounds = vec![f64::NEG_INFINITY; aims.len()];
        let mut last_steps = F64s::ZERO;
        for left in (0..MOST_STEPS).rev() {
            iterate.factor(&bends, 0.0);
            iterate.take_aim(aims.clone());
            let directions = iterate.directions(&[]);
            let is_worth_a_look = |lane: usize| {
                let is_promising = last_steps.0[lane] > PROMISING_STEP;
                left == 0 || (is_promising && directions[lane].1.step().dual == 1.0)
            };
            let lanes =
                (0..aims.len()).filter(|&lane| aims[lane].is_some() && is_worth_a_look(lane));
            let lanes: Vec<_> = lanes.collect();
            if !lanes.is_empty() {
                let [values, doubts] = iterate.lagrangians(&lanes, &directions, deviation_prices);
                for lane in lanes {
                    bounds[lane] = bounds[lane].max(values.0[lane] - doubts.0[lane]);
                    aims[lane].take_if(|_| doubts.0[lane] <= DOUBT_IN_BARRIERS * barrier);
                }
            }
            if aims.iter().all(Option::is_none) {
                break;
            }
            iterate.aims.clone_from(&aims);
            let reaches = iterate.follow(directions, BOUNDARY_SHARE, &mut bends);
            last_steps = of_each(&reaches, |reach| reach.map_or(0.0, |r| r.step().dual));
        }
        bounds.iter().sum()
    }

    /// For the areas in these lanes: the Lagrangian with the multipliers that a full step would
    /// give, held to their ranges, and the most that its gradient could take off that. By weak
    /// duality, no point of the set costs less than their difference.
    fn lagrangians(
        &self,
        lanes: &[usize],
        directions: &[(Point, Reach)],
        deviation_prices: F64s,
    ) -> [F64s; 2] {
        let shapes = &self.group.shapes;
        let (mut of_facets, mut gradients) = (F64s::ZERO, vec![Point::new(); shapes.len()]);
        let mut link_slacks = vec![F64s::ZERO; self.links.len()];
        for &lane in lanes {
            let (area, aim) = (&self.areas[lane], self.aims[lane].unwrap_or_default());
            (of_facets.0[lane], gradients[lane]) = area.lagrangian(&directions[lane].0, aim);
            let (slacks, _) = shapes[lane].links.slacks(&area.place.point);
            for (all, slack) in link_slacks.iter_mut().zip(slacks) {
                all.0[lane] = slack;
            }
        }
        let mut gradients = self.columns_by_period(&gradients);
        let extents: Vec<_> = shapes.iter().map(|shape| &shape.extents).collect();
        let extents = self.columns_by_period(&extents);
        dispatch!(simd => {
            let (mut value, mut doubt) = (of_facets.load(simd), zero(simd));
            let mut against = Vec::with_capacity(self.links.len());
            for (link, slack) in self.links.iter().zip(&link_slacks) {
                let dual = link.next_dual(simd).max(0.0);
                value -= dual * slack.load(simd);
                against.push(F64s::from(-dual));
            }
            let most = deviation_prices.load(simd);
            for (period, (gradient, extents)) in gradients.iter_mut().zip(&extents).enumerate() {
                let (deviation, price) = (&self.deviations[period][0], self.prices[period].load(simd));
                let slope = deviation.next_signed_dual(simd).max(-most).min(most);
                value += price.dot(self.exchanges[period].load(simd));
                value += slope * deviation.value.load(simd);
                gradient.accumulate(&[price.re + slope, price.im]);
                self.group.subtract(simd, period, &against, gradient);
                for (slope, extent) in gradient.0.iter().zip(&extents.0) {
                    doubt += slope.load(simd).abs() * extent.load(simd);
                }
            }
            [value.into(), doubt.into()]
        })
    }
}
