//! The areas' part of the lower bound: the least that each could pay at given prices.

use super::iterate::GroupIterate;
use super::{AreaSet, Point};
use crate::barrier::{Aim, BOUNDARY_SHARE, Reach};
use crate::lanes::*;

const MOST_CENTRING_STEPS: usize = 20;
/// Only after a step at least this long for the multipliers is the next likely to be a full one.
const PROMISING_STEP: f64 = 0.5;
/// A bound is tight once what is left of the gradient takes no more off it than this many barriers.
const DOUBT_IN_BARRIERS: f64 = 300.0;

/// The best bound so far for each area. Those that aren't tight yet have an aim.
struct Bounds {
    deviation_prices: F64s,
    best: Vec<f64>,
    aims: Vec<Option<Aim>>,
}

impl Bounds {
    fn is_loose(&self) -> bool {
        self.aims.iter().any(Option::is_some)
    }

    /// Centres each area until a full step would keep all of its multipliers in range, since such
    /// a step leaves no gradient.
    fn raise(&mut self, mut iterate: GroupIterate) {
        let (mut bends, mut last_steps) = (iterate.bends(), F64s::ZERO);
        for left in (0..MOST_CENTRING_STEPS).rev() {
            iterate.factor(&bends, 0.0);
            iterate.take_aim(self.aims.clone());
            let directions = iterate.directions(&[]);
            let is_worth_a_look = |&lane: &usize| {
                let is_promising = last_steps.0[lane] > PROMISING_STEP;
                let is_likely = is_promising && directions[lane].1.step().dual == 1.0;
                self.aims[lane].is_some() && (is_likely || left == 0)
            };
            let lanes: Vec<_> = (0..self.aims.len()).filter(is_worth_a_look).collect();
            if !lanes.is_empty() {
                let [values, doubts] =
                    iterate.lagrangians(&lanes, &directions, self.deviation_prices);
                for lane in lanes {
                    self.best[lane] = self.best[lane].max(values.0[lane] - doubts.0[lane]);
                    self.aims[lane].take_if(|aim| doubts.0[lane] <= DOUBT_IN_BARRIERS * aim.target);
                }
            }
            if !self.is_loose() {
                return;
            }
            iterate.aims.clone_from(&self.aims);
            let reaches = iterate.follow(directions, BOUNDARY_SHARE, &mut bends);
            last_steps = of_each(&reaches, |reach| reach.map_or(0.0, |r| r.step().dual));
        }
    }
}

impl GroupIterate<'_> {
    /// No points of the sets cost less, in payment for leaving the plan plus power at this
    /// iterate's prices. Each set comes with its price. The bound is as tight as `barrier` allows.
    pub fn least_cost(&self, areas: &[(&AreaSet, f64)], barrier: f64) -> f64 {
        let mut bounds = Bounds {
            deviation_prices: of_each(areas, |area| area.1),
            best: vec![f64::NEG_INFINITY; areas.len()],
            aims: vec![Some(Aim::centre(barrier)); areas.len()],
        };
        bounds.raise(self.clone());
        if bounds.is_loose() {
            // An area that is far from its best answer jams at so low a barrier, so it starts again.
            let mut fresh = Self::at_centres(self.group, areas, self.prices.clone(), 0.0);
            let wanted_gap = |(aim, (set, _)): (&Option<Aim>, &(&AreaSet, f64))| {
                aim.map(|_| 2.0 * barrier * set.shape.facets.count() as f64)
            };
            fresh.solve(bounds.aims.iter().zip(areas).map(wanted_gap).collect());
            bounds.raise(fresh);
        }
        bounds.best.iter().sum()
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

#[cfg(test)]
mod tests {
    use grid::Complex;

    use super::*;
    use crate::area::Group;

    #[test]
    fn the_bound_is_tight_even_from_an_iterate_for_other_prices() {
        let start = "2027-06-01T00:00:00Z".parse().unwrap();
        let summary = synthetic::summaries::stand_in("a", 20.0, start, 96, 1);
        let set = AreaSet::prepare(&[summary]).remove(0).unwrap();
        let (group, offer) = (Group::new(vec![&set.shape]), [(&set, 10.0)]);
        let price = |period: usize, sign: f64| {
            let wave = sign * (0.3 * period as f64).sin();
            Complex::new(40.0 + 35.0 * wave, 5.0 * wave)
        };
        let prices = |sign: f64| (0..96).map(|t| C64s::splat(price(t, sign))).collect();
        let solved = |sign: f64| {
            let mut iterate = GroupIterate::at_centres(&group, &offer, prices(sign), 0.0);
            iterate.solve(vec![Some(0.01)]);
            iterate
        };
        let best = solved(1.0).points().next().unwrap().clone();
        let paid = |t: usize| along(price(t, 1.0), best[t / LANES].exchange(t % LANES));
        let cost = (0..96).map(paid).sum::<f64>() + 10.0 * set.off_plan_mw(&best);

        let mut stale = solved(-1.0);
        stale.prices = prices(1.0);
        let bound = stale.least_cost(&offer, 1e-5);
        assert!(cost - 0.5 <= bound && bound <= cost, "{bound} for {cost}");
    }
}
