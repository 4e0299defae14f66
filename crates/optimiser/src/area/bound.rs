//! The areas' part of the lower bound: the least that each could pay at given prices.

use super::iterate::GroupIterate;
use super::step::Direction;
use super::table::Table;
use super::triangle::{add_exchange, exchange};
use super::{AreaSet, Tariff};
use crate::barrier::{Aim, BOUNDARY_SHARE};
use crate::lanes::*;

const MOST_CENTRING_STEPS: usize = 20;
/// Only after a step at least this long for the multipliers is the next likely to be a full one.
const PROMISING_STEP: f64 = 0.5;
/// A bound is tight once what is left of the gradient takes no more off it than this many barriers.
const DOUBT_IN_BARRIERS: f64 = 300.0;

/// How hard to work at the areas' bounds.
#[derive(Clone, Copy)]
pub struct Care {
    pub barrier: f64,
    /// An area's bound is also tight if the gradient takes no more off it than this.
    pub harmless: f64,
}

/// Nothing in an area's set costs less.
#[derive(Clone, Copy)]
pub struct Least {
    pub cost: f64,
    pub is_tight: bool,
}

impl GroupIterate<'_> {
    /// Raises each bound that is wanted. It centres the area until a full
    /// step would keep all of its multipliers in range, since such a step leaves no gradient.
    fn raise_bounds(mut self, care: Care, wanted: &[bool], bounds: &mut [Least]) {
        let (aim, most_doubt) = (Aim::centre(care.barrier), DOUBT_IN_BARRIERS * care.barrier);
        let mut aims: Vec<_> = wanted.iter().map(|it| it.then_some(aim)).collect();
        let (mut bends, mut last_steps) = (self.bends(), F64s::ZERO);
        for left in (0..MOST_CENTRING_STEPS).rev() {
            self.factor(&bends, 0.0);
            self.take_aim(aims.clone());
            let direction = self.direction(&[]);
            let is_worth_a_look = |&lane: &usize| {
                let is_promising = last_steps.0[lane] > PROMISING_STEP;
                let is_likely = is_promising && direction.areas[lane].1.step().dual == 1.0;
                aims[lane].is_some() && (is_likely || left == 0)
            };
            let lanes: Vec<_> = (0..aims.len()).filter(is_worth_a_look).collect();
            if !lanes.is_empty() {
                let [values, doubts] = self.lagrangians(&lanes, &direction);
                for lane in lanes {
                    let (bound, doubt) = (&mut bounds[lane], doubts.0[lane]);
                    bound.cost = bound.cost.max(values.0[lane] - doubt);
                    let done = aims[lane].take_if(|_| doubt <= most_doubt.max(care.harmless));
                    bound.is_tight = done.is_some();
                }
            }
            if aims.iter().all(Option::is_none) {
                return;
            }
            self.aims.clone_from(&aims);
            let reaches = self.follow(direction, BOUNDARY_SHARE, &mut bends);
            last_steps = of_each(&reaches, |reach| reach.map_or(0.0, |r| r.step().dual));
        }
    }

    /// For the areas in these lanes: the Lagrangian with the multipliers that a full step would
    /// give, held to their ranges, and the most that its gradient could take off that. By weak
    /// duality, no point of the set costs less than their difference.
    fn lagrangians(&self, lanes: &[usize], direction: &Direction) -> [F64s; 2] {
        let (group, columns) = (self.group, &self.group.layout.columns);
        let (mut of_facets, mut of_areas) = (F64s::ZERO, vec![Table::default(); LANES]);
        for &lane in lanes {
            let (area, aim) = (&self.areas[lane], self.aims[lane].unwrap_or_default());
            (of_facets.0[lane], of_areas[lane]) = area.lagrangian(&direction.areas[lane].0, aim);
        }
        let mut gradients = Table::zero(group.periods(), columns.width);
        gradients.read_areas(&of_areas, 0..columns.joined);
        let extents: Vec<_> = group.shapes.iter().map(|shape| &shape.extents).collect();
        let most = [0, 1].map(|axis| of_each(&self.tariffs, |tariff| tariff.off_plan[axis]));
        let worth = of_each(&self.tariffs, |tariff| tariff.stored);
        dispatch!(simd => {
            let (mut value, mut doubt) = (of_facets.load(simd), zero(simd));
            let mut against = Vec::with_capacity(self.links.len());
            for link in &self.links {
                let dual = link.next_dual(simd).max(0.0);
                value -= dual * link.slack.load(simd);
                against.push(F64s::from(-dual));
            }
            for (period, deviations) in self.deviations.iter().enumerate() {
                let (gradient, mut slope) = (&mut gradients[period], widen_all(simd, &most));
                for (slope, deviation) in slope.iter_mut().zip(deviations) {
                    *slope = deviation.next_signed_dual(simd).max(-*slope).min(*slope);
                    value += *slope * deviation.value.load(simd);
                }
                let (slope, price) = (C64::new(slope[0], slope[1]), self.prices[period].load(simd));
                value += price.dot(exchange(simd, &self.point[period]));
                add_exchange(price + slope, gradient);
                group.subtract(simd, (period, columns.joined), &against, gradient);
                let sides = self.sides[period].iter().zip(&group.side_signs[period]);
                for ((side, sign), &(column, _)) in sides.zip(&columns.sides) {
                    let dual = side.next_dual(simd).max(0.0);
                    value -= dual * side.slack.load(simd);
                    gradient[column].accumulate(dual * sign.load(simd));
                }
            }
            for &column in &columns.stored {
                let last = group.periods() - 1;
                value -= worth.load(simd) * self.point[last][column].load(simd);
                gradients[last][column].accumulate(-worth.load(simd));
            }
            for (slope, extent) in gradients.cells.iter().zip(&Table::of_areas(&extents).cells) {
                doubt += slope.load(simd).abs() * extent.load(simd);
            }
            [value.into(), doubt.into()]
        })
    }

    /// Each area's bound at this iterate's prices. Only those that `may_restart` get a second try.
    pub fn least_costs(
        &self,
        sets: &[(&AreaSet, Tariff)],
        care: Care,
        may_restart: &[bool],
    ) -> Vec<Least> {
        let mut bounds = vec![
            Least {
                cost: f64::NEG_INFINITY,
                is_tight: false
            };
            sets.len()
        ];
        self.clone()
            .raise_bounds(care, &vec![true; sets.len()], &mut bounds);
        let loose = may_restart.iter().zip(&bounds);
        let loose: Vec<_> = loose.map(|(may, it)| *may && !it.is_tight).collect();
        if loose.contains(&true) {
            // An area that is far from its best answer jams at so low a barrier, so it starts again.
            let mut fresh = Self::at_centres(self.group, sets, self.prices.clone(), 0.0);
            let wanted_gap = |(is_loose, (set, _)): (&bool, &(&AreaSet, Tariff))| {
                is_loose.then(|| 2.0 * care.barrier * set.shape.facets.count() as f64)
            };
            fresh.solve(loose.iter().zip(sets).map(wanted_gap).collect());
            fresh.raise_bounds(care, &loose, &mut bounds);
        }
        bounds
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
        let tariff = Tariff {
            off_plan: [10.0, 1.0],
            stored: 160.0,
        };
        let (group, offer) = (Group::new(vec![&set.shape]), [(&set, tariff)]);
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
        let best = solved(1.0).point(0);
        let cost = set.bill(&best, tariff, |t| price(t, 1.0));

        let mut stale = solved(-1.0);
        stale.prices = prices(1.0);
        let care = Care {
            barrier: 1e-5,
            harmless: 0.0,
        };
        let bound = stale.least_costs(&offer, care, &[true])[0].cost;
        assert!(cost - 0.5 <= bound && bound <= cost, "{bound} for {cost}");

        // One that gets no second try still has a bound, or the whole day would have none.
        let bound = solved(1.0).least_costs(&offer, care, &[false])[0].cost;
        assert!(cost - 0.5 <= bound && bound <= cost, "{bound} for {cost}");
    }
}
