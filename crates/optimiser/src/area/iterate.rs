//! The interior-point iterates of a group of areas, over all of their periods.
//!
//! Each area has its own aim and length of step. One with no aim sits a step out.

use super::facet_iterate::FacetIterate;
use super::group::Group;
use super::system::System;
use super::table::Table;
use super::triangle::{add_exchange, add_multiple, copy, exchange, place, sized};
use super::{Point, Tariff};
use crate::barrier::Aim;
use crate::lanes::*;
use crate::limit::{Hard, Soft};

/// Leaving the plan needs some price, to have multipliers.
const LEAST_PRICE: f64 = 1e-6;

#[derive(Clone)]
pub struct GroupIterate<'a> {
    pub(super) group: &'a Group<'a>,
    pub(super) areas: Vec<FacetIterate<'a>>,
    /// Each period's columns. The facets keep a copy of the joined ones.
    pub(super) point: Table,
    /// For each period, the costs of P and of Q away from the plan.
    pub(super) deviations: Vec<[Soft; 2]>,
    /// For each period, the lone columns' bounds.
    pub(super) sides: Table<Hard>,
    pub(super) links: Vec<Hard>,
    pub system: System<'a>,
    /// The facets' push for each unit of an aim's target, and of its correction.
    pub(super) pushes: [Table; 2],
    /// The part of the pull that no aim changes.
    pub(super) steady_pulls: Table,
    pub(super) aims: Vec<Option<Aim>>,
    /// For each period, what the areas pay for P and Q.
    pub prices: Vec<C64s>,
    pub(super) tariffs: Vec<Tariff>,
}

/// Where one area starts.
pub struct Start<'p> {
    /// Strictly inside the relaxed set.
    pub point: &'p Point,
    pub relaxation: f64,
    pub barrier: f64,
    pub tariff: Tariff,
}

/// Each area's [bends](FacetIterate::bends). They are needed only from a step to the next factoring.
pub type Bends = [Table; LANES];

impl<'a> GroupIterate<'a> {
    pub fn new(group: &'a Group<'a>, starts: &[Start]) -> Self {
        let (layout, joined) = (group.layout, group.layout.columns.joined);
        let barriers = by_lane(|lane| starts.get(lane).map_or(1.0, |start| start.barrier));
        let point = Table::of_areas(&starts.iter().map(|it| it.point).collect::<Vec<_>>());
        let mut links = vec![F64s::splat(1.0); layout.pattern.size()];
        let mut sides = vec![F64s::splat(1.0); group.side_signs.cells.len()];
        let mut areas = Vec::new();
        for (lane, (shape, start)) in group.shapes.iter().zip(starts).enumerate() {
            let slacks = shape.link_slacks(start.point).0.into_iter();
            let slacks = slacks.chain(shape.side_slacks(start.point).cells);
            for (all, slack) in links.iter_mut().chain(&mut sides).zip(slacks) {
                all.0[lane] = slack + start.relaxation;
            }
            let point = Table::of_periods(start.point, joined);
            areas.push(FacetIterate::new(
                &shape.facets,
                point,
                start.relaxation,
                start.barrier,
            ));
        }
        let prices = [0, 1].map(|axis| of_each(starts, |it| it.tariff.off_plan[axis]));
        let prices = prices.map(|prices| F64s(prices.0.map(|price| price.max(LEAST_PRICE))));
        let deviations = |(period, plan): (usize, &C64s)| {
            [(0, plan.re), (1, plan.im)].map(|(axis, plan)| {
                let away = by_lane(|lane| point[period][axis].0[lane] - plan.0[lane]);
                Soft::absolute(away, prices[axis], barriers)
            })
        };
        let count = layout.columns.sides.len();
        let side = |t: usize, side: usize| Hard::centred(sides[t * count + side], barriers);
        Self {
            group,
            areas,
            deviations: group.plans.iter().enumerate().map(deviations).collect(),
            sides: Table::from_fn(layout.periods, count, side),
            links: links
                .iter()
                .map(|it| Hard::centred(*it, barriers))
                .collect(),
            system: System::new(group),
            pushes: [0, 1].map(|_| Table::zero(layout.periods, joined)),
            steady_pulls: Table::zero(layout.periods, layout.columns.width),
            aims: Vec::new(),
            prices: vec![C64s::ZERO; layout.periods],
            tariffs: starts.iter().map(|start| start.tariff).collect(),
            point,
        }
    }

    pub fn bends(&self) -> Bends {
        std::array::from_fn(|lane| {
            self.areas
                .get(lane)
                .map(FacetIterate::bends)
                .unwrap_or_default()
        })
    }

    pub fn count(&self) -> usize {
        self.areas.len()
    }

    /// Each area's [payment](super::AreaSet::payment), as of the last factoring.
    pub fn payments(&self) -> F64s {
        of_each(&(0..self.count()).collect::<Vec<_>>(), |&lane| {
            let (tariff, last) = (self.tariffs[lane], &self.point[self.group.periods() - 1]);
            let away = |axis: usize| {
                self.deviations
                    .iter()
                    .map(move |it| it[axis].value.0[lane].abs())
            };
            let stored = self
                .group
                .layout
                .columns
                .stored
                .iter()
                .map(|&at| last[at].0[lane]);
            tariff.off_plan[0] * away(0).sum::<f64>() + tariff.off_plan[1] * away(1).sum::<f64>()
                - tariff.stored * stored.sum::<f64>()
        })
    }

    pub fn point(&self, lane: usize) -> Point {
        self.point.lane(lane)
    }

    pub fn exchange(&self, period: usize) -> C64s {
        let (re, im) = (self.point[period][0], self.point[period][1]);
        C64s { re, im }
    }

    /// `damping` is extra curvature in P and Q, which shortens steps but doesn't move the optimum.
    pub fn factor(&mut self, bends: &Bends, damping: f64) {
        let (group, columns) = (self.group, &self.group.layout.columns);
        let (system, triangle) = (&mut self.system, place(columns.joined, 0));
        system.curvatures.read_areas(bends, 0..triangle);
        self.pushes[0].read_areas(bends, triangle..triangle + columns.joined);
        system.matrix.entries.fill(F64s::ZERO);
        let duals: Vec<_> = self.links.iter().map(|link| link.dual).collect();
        let (joined, slots) = (columns.joined, &group.layout.slots);
        let most = (0..group.periods()).map(|period| slots[period].len()).max();
        let mut scratch = vec![F64s::ZERO; joined * (most.unwrap_or(0) + 1)];
        sized!(joined, simd => {
            for (entry, link) in system.matrix.entries.iter_mut().zip(&self.links) {
                entry.store(link.slack.load(simd) / link.dual.load(simd));
            }
            for (period, deviations) in self.deviations.iter_mut().enumerate() {
                let away = exchange(simd, &self.point[period]) - group.plans[period].load(simd);
                for (axis, (deviation, away)) in deviations.iter_mut().zip([away.re, away.im]).enumerate() {
                    deviation.value.store(away);
                    let more = deviation.compliance(simd).recip() + damping;
                    system.curvatures[period][place(axis, axis)].accumulate(more);
                }
                system.curvatures[period][triangle..].fill(F64s::ZERO);
                let sides = self.sides[period].iter().zip(&group.side_signs[period]);
                for ((side, sign), &(column, _)) in sides.zip(&columns.sides) {
                    let at = triangle + column - joined;
                    system.curvatures[period][at].accumulate(side.weight(simd) * sign.load(simd).abs());
                }
                system.eliminate(simd, (period, joined), &mut scratch);

                let pull = &mut self.steady_pulls[period];
                pull.fill(F64s::ZERO);
                let slopes = C64::new(deviations[0].signed_dual(simd), deviations[1].signed_dual(simd));
                add_exchange(-self.prices[period].load(simd) - slopes, pull);
                group.subtract(simd, (period, joined), &duals, pull);
            }
            let worth = of_each(&self.tariffs, |tariff| tariff.stored).load(simd);
            for &column in &columns.stored {
                self.steady_pulls[group.periods() - 1][column].accumulate(worth);
            }
            system.matrix.factor(simd, &group.layout.pattern);
        });
    }

    /// Sets up a direction: minus the gradient that the Lagrangian would have if the point stayed.
    pub fn take_aim(&mut self, aims: Vec<Option<Aim>>) {
        self.aims = aims;
        let (group, columns) = (self.group, &self.group.layout.columns);
        let (aim, relaxation) = (self.aim(), self.relaxation());
        let tightening = (relaxation != F64s::ZERO).then(|| {
            let pushes: Vec<_> = self.areas.iter().map(FacetIterate::tightening).collect();
            let mut periods = Table::zero(group.periods(), columns.joined);
            periods.read_areas(&pushes, 0..columns.joined);
            periods
        });
        let (system, joined) = (&mut self.system, columns.joined);
        sized!(joined, simd => {
            let (target, correction) = (aim.target.load(simd), aim.correction.load(simd));
            let relaxation = relaxation.load(simd);
            for (strain, link) in system.strains.iter_mut().zip(&self.links) {
                strain.store(link.strain(simd, aim) + relaxation);
            }
            for (period, deviations) in self.deviations.iter().enumerate() {
                let pull = &mut system.pulls[period];
                copy(simd, &self.steady_pulls[period], pull);
                let pushes = self.pushes[0][period][..joined].iter().zip(&self.pushes[1][period]);
                for (pull, (first, second)) in pull.iter_mut().zip(pushes) {
                    pull.accumulate(-first.load(simd).mul_add(target, second.load(simd) * correction));
                }
                if let Some(pushes) = &tightening {
                    add_multiple(F64::splat(simd, -1.0), &pushes[period], pull);
                }
                for (pull, deviation) in pull.iter_mut().zip(deviations) {
                    pull.accumulate(-deviation.shift(simd, Some(aim)));
                }
                let sides = self.sides[period].iter().zip(&group.side_signs[period]);
                for ((side, sign), &(column, _)) in sides.zip(&columns.sides) {
                    pull[column].accumulate(-side.force_after(relaxation, aim) * sign.load(simd));
                }
                system.take_pull(simd, (period, joined));
            }
        });
    }

    pub(super) fn aim(&self) -> Aim<F64s> {
        Aim {
            target: of_each(&self.aims, |aim| aim.unwrap_or_default().target),
            correction: of_each(&self.aims, |aim| aim.unwrap_or_default().correction),
        }
    }

    pub(super) fn relaxation(&self) -> F64s {
        of_each(&self.areas, |area| area.relaxation)
    }
}
