//! The interior-point iterates of a group of areas, over all of their periods.
//!
//! Each period has a small curvature matrix `D`. With the links' coefficients `A` and weights `W`,
//! the Newton step solves `(D + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A D⁻¹ Aᵀ`.
//! Each area has its own aim and length of step. One with no aim sits a step out.

use super::Point;
use super::columns::{Columns, Triangle, WIDTH};
use super::facet_iterate::{Bend, FacetIterate};
use super::group::{Group, by_period};
use super::response::Response;
use crate::barrier::{Aim, Reach, Step, Tally};
use crate::lanes::*;
use crate::limit::{Hard, Soft};
use crate::sparse::Matrix;

/// Leaving the plan needs some price, to have multipliers.
const LEAST_PRICE: f64 = 1e-6;

#[derive(Clone)]
pub struct GroupIterate<'a> {
    pub(super) group: &'a Group<'a>,
    pub(super) areas: Vec<FacetIterate<'a>>,
    periods: Vec<PeriodState>,
    /// For each period, the cost of P away from the plan, and then of Q if it has one.
    pub(super) deviations: Vec<Vec<Soft>>,
    pub(super) links: Vec<Hard>,
    matrix: Matrix<F64s>,
    /// What the links' own barriers add to their strains.
    link_pull: Vec<F64s>,
    pub(super) aims: Vec<Option<Aim>>,
    /// For each period, P and Q as of the last factoring, and what the areas pay for them.
    pub exchanges: Vec<C64s>,
    pub prices: Vec<C64s>,
}

#[derive(Clone, Default)]
struct PeriodState {
    /// `D`, factored.
    curvature: Triangle,
    /// The facets' push for each unit of an aim's target, and of its correction.
    pushes: [Columns; 2],
    pull: Columns,
}

/// Where one area starts.
pub struct Start {
    /// Strictly inside the relaxed set.
    pub point: Point,
    pub relaxation: f64,
    pub barrier: f64,
    /// For each MW, and each Mvar if Q has a cost, away from the plan.
    pub price: f64,
}

/// For each area and batch. They are needed only from one step to the next factoring.
pub type Bends = [Vec<Bend>; LANES];

impl<'a> GroupIterate<'a> {
    /// Leaving the plan has a cost in this many of P and Q.
    pub fn new(group: &'a Group<'a>, starts: Vec<Start>, priced_axes: usize) -> Self {
        let barriers = by_lane(|lane| starts.get(lane).map_or(1.0, |start| start.barrier));
        let prices = F64s(of_each(&starts, |s| s.price).0.map(|p| p.max(LEAST_PRICE)));
        let areas: Vec<_> = (group.shapes.iter().zip(starts))
            .map(|(shape, s)| FacetIterate::new(&shape.facets, s.point, s.relaxation, s.barrier))
            .collect();
        let mut link_slacks = vec![F64s::splat(1.0); group.layout.pattern.size()];
        for (lane, (shape, area)) in group.shapes.iter().zip(&areas).enumerate() {
            let (slacks, _) = shape.links.slacks(&area.place.point);
            for (all, slack) in link_slacks.iter_mut().zip(slacks) {
                all.0[lane] = slack + area.place.relaxation;
            }
        }
        let link = |slacks: F64s| Hard::centred(slacks, barriers);
        let deviations = |(period, plan): (usize, &C64s)| {
            let deviation = |axis: usize| {
                let x = of_each(&areas, |a| {
                    a.place.point[period / LANES].0[axis].0[period % LANES]
                });
                let away = by_lane(|lane| x.0[lane] - [plan.re, plan.im][axis].0[lane]);
                Soft::absolute(away, prices, barriers)
            };
            (0..priced_axes).map(deviation).collect()
        };
        let pattern = &group.layout.pattern;
        Self {
            group,
            periods: vec![PeriodState::default(); group.periods()],
            deviations: group.plans.iter().enumerate().map(deviations).collect(),
            links: link_slacks.into_iter().map(link).collect(),
            matrix: Matrix::zero(pattern),
            link_pull: vec![F64s::ZERO; pattern.size()],
            aims: Vec::new(),
            exchanges: vec![C64s::ZERO; group.periods()],
            prices: vec![C64s::ZERO; group.periods()],
            areas,
        }
    }

    pub fn bends(&self) -> Bends {
        std::array::from_fn(|lane| self.areas.get(lane).map_or(Vec::new(), FacetIterate::bends))
    }

    pub fn points(&self) -> impl Iterator<Item = &Point> {
        self.areas.iter().map(|area| &area.place.point)
    }

    /// `damping` is extra curvature in P and Q, which shortens steps but doesn't move the optimum.
    pub fn factor(&mut self, bends: &Bends, damping: f64) {
        let points: Vec<_> = self.areas.iter().map(|area| &area.place.point).collect();
        let mut exchanges = vec![[F64s::ZERO; 2]; self.periods.len()];
        let (periods, places) = (&mut self.periods[..], Triangle::places(self.group.joined));
        by_period(
            places,
            (bends, |b: &Bend| &b.curvature.0),
            (periods, |p| &mut p.curvature.0),
        );
        by_period(
            0..WIDTH,
            (bends, |b: &Bend| &b.push.0),
            (periods, |p| &mut p.pushes[0].0),
        );
        by_period(0..2, (&points, |x: &Columns| &x.0), (&mut exchanges, |x| x));
        dispatch!(simd => {
            for (period, (state, [re, im])) in periods.iter_mut().zip(exchanges).enumerate() {
                self.exchanges[period] = C64s { re, im };
                let away = self.exchanges[period].load(simd) - self.group.plans[period].load(simd);
                for (axis, away) in [away.re, away.im].into_iter().enumerate() {
                    let mut more = F64::splat(simd, damping);
                    if let Some(deviation) = self.deviations[period].get_mut(axis) {
                        deviation.value.store(away);
                        more += deviation.compliance(simd).recip();
                    }
                    state.curvature.at(axis, axis).accumulate(more);
                }
                state.curvature.factor(simd, self.group.joined);
            }
        });
        dispatch!(simd => self.factor_links(simd));
    }

    /// Call it after factoring.
    pub fn response(&self) -> Response<'a> {
        let curvatures = self.periods.iter().map(|state| &state.curvature);
        dispatch!(simd => Response::new(simd, self.group, &self.matrix, curvatures))
    }

    /// Sets up a direction: minus the gradient that the Lagrangian would have if the point stayed.
    pub fn take_aim(&mut self, aims: Vec<Option<Aim>>) {
        self.aims = aims;
        let (aim, relaxation) = (self.aim(), self.relaxation());
        let duals: Vec<_> = self.links.iter().map(|link| link.dual).collect();
        let mut tightening = Vec::new();
        if relaxation != F64s::ZERO {
            let pushes: Vec<_> = self.areas.iter().map(FacetIterate::tightening).collect();
            tightening = self.columns_by_period(&pushes);
        }
        dispatch!(simd => {
            let (target, correction) = (aim.target.load(simd), aim.correction.load(simd));
            for (period, state) in self.periods.iter_mut().enumerate() {
                let (first, second) = (state.pushes[0].load(simd), state.pushes[1].load(simd));
                for (column, pull) in state.pull.0.iter_mut().enumerate() {
                    pull.store(-first[column].mul_add(target, second[column] * correction));
                    if let Some(push) = tightening.get(period) {
                        pull.accumulate(-push.0[column].load(simd));
                    }
                }
                let price = self.prices[period].load(simd);
                state.pull.accumulate(&[-price.re, -price.im]);
                for (pull, deviation) in state.pull.0.iter_mut().zip(&self.deviations[period]) {
                    pull.accumulate(-deviation.signed_dual(simd) - deviation.shift(simd, Some(aim)));
                }
                self.group.subtract(simd, period, &duals, &mut state.pull);
            }
            for (pull, link) in self.link_pull.iter_mut().zip(&self.links) {
                let strain = (link.force(simd, aim) - link.dual.load(simd)) / link.weight(simd);
                pull.store(strain + relaxation.load(simd));
            }
        });
    }

    /// Sets `drifts` to the direction's change in each exchange if prices stay as they are.
    pub fn drift(&self, drifts: &mut [C64s]) {
        dispatch!(simd => {
            let link_rises = self.link_rises(simd);
            for (period, drift) in drifts.iter_mut().enumerate() {
                let [re, im, ..] = self.period_direction(simd, period, &link_rises).0;
                *drift = C64s { re, im };
            }
        });
    }

    /// Completes a direction that aims at zero, given how prices will change. It readies the
    /// next aim's correction, and returns each area's reach.
    pub fn predict(&mut self, rises: &[C64s]) -> Vec<Reach> {
        let (mut reaches, mut pushes) = (Vec::new(), Vec::new());
        let directions = self.directions(rises).into_iter().zip(&self.aims);
        for (area, ((direction, reach), aim)) in self.areas.iter_mut().zip(directions) {
            let (of_facets, push) = match aim {
                Some(_) => area.predict(direction),
                None => (reach, Vec::new()),
            };
            reaches.push(reach.and(of_facets));
            pushes.push(push);
        }
        let periods = &mut self.periods[..];
        by_period(
            0..WIDTH,
            (&pushes, |x: &Columns| &x.0),
            (periods, |p| &mut p.pushes[1].0),
        );
        reaches
    }

    /// Completes the direction, and goes up to `share` of the way to a boundary along it.
    /// Returns the reach of each area that has an aim. One whose numbers broke keeps its point.
    pub fn step(&mut self, rises: &[C64s], share: f64, bends: &mut Bends) -> Vec<Option<Reach>> {
        let directions = self.directions(rises);
        self.follow(directions, share, bends)
    }

    /// The second half of a step, after [`directions`](Self::directions).
    pub(super) fn follow(
        &mut self,
        directions: Vec<(Point, Reach)>,
        share: f64,
        bends: &mut Bends,
    ) -> Vec<Option<Reach>> {
        let (mut reaches, mut steps) = (vec![None; self.areas.len()], [Step::default(); LANES]);
        for (lane, (direction, reach)) in directions.into_iter().enumerate() {
            let (area, Some(aim)) = (&mut self.areas[lane], self.aims[lane]) else {
                continue;
            };
            let (of_facets, changes) = area.respond(&direction, aim);
            let reach = reach.and(of_facets).within(share);
            if reach.gap().after.is_finite() {
                steps[lane] = reach.step();
                area.advance(&direction, &changes, steps[lane]);
                // Its facets are still in the cache.
                bends[lane] = area.bends();
            }
            reaches[lane] = Some(reach);
        }
        let step = Step {
            primal: of_each(&steps, |step| step.primal),
            dual: of_each(&steps, |step| step.dual),
        };
        dispatch!(simd => {
            for deviation in self.deviations.iter_mut().flatten() {
                deviation.advance(simd, step);
            }
            for link in &mut self.links {
                link.advance(simd, step);
            }
        });
        reaches
    }

    /// Each area's direction, and how far its links and its costs let it follow that.
    pub(super) fn directions(&mut self, rises: &[C64s]) -> Vec<(Point, Reach)> {
        let aim = self.aim();
        let mut changes = vec![self.relaxation(); self.links.len()];
        let mut directions = Vec::with_capacity(self.periods.len());
        dispatch!(simd => {
            for (state, rise) in self.periods.iter_mut().zip(rises) {
                state.pull.accumulate(&[-rise.re.load(simd), -rise.im.load(simd)]);
            }
            let link_rises = self.link_rises(simd);
            let mut tally = Tally::new(simd);
            for period in 0..self.periods.len() {
                let direction = self.period_direction(simd, period, &link_rises);
                self.group.add_values(simd, period, &direction, &mut changes);
                for (deviation, change) in self.deviations[period].iter_mut().zip(&direction.0) {
                    deviation.respond(change.load(simd), aim, &mut tally);
                }
                directions.push(direction);
            }
            for ((link, change), rise) in self.links.iter_mut().zip(changes).zip(link_rises) {
                link.point_along(-change.load(simd), rise.load(simd), &mut tally);
            }
            let points = self.group.by_area(simd, &directions);
            points.into_iter().zip(tally.reach_of_each_lane()).collect()
        })
    }

    pub(super) fn columns_by_period(&self, points: &[impl AsRef<[Columns]>]) -> Vec<Columns> {
        let mut periods = vec![Columns::default(); self.periods.len()];
        by_period(
            0..WIDTH,
            (points, |x: &Columns| &x.0),
            (&mut periods, |x| &mut x.0),
        );
        periods
    }

    fn aim(&self) -> Aim<F64s> {
        Aim {
            target: of_each(&self.aims, |aim| aim.unwrap_or_default().target),
            correction: of_each(&self.aims, |aim| aim.unwrap_or_default().correction),
        }
    }

    fn relaxation(&self) -> F64s {
        of_each(&self.areas, |area| area.place.relaxation)
    }

    #[inline(always)]
    fn factor_links<S: Simd>(&mut self, simd: S) {
        let (group, layout, entries) = (self.group, self.group.layout, &mut self.matrix.entries);
        entries.fill(F64s::ZERO);
        for (entry, link) in entries.iter_mut().zip(&self.links) {
            entry.store(link.weight(simd).recip());
        }
        for (period, state) in self.periods.iter().enumerate() {
            let (slots, mut pairs) = (layout.slots_in(period), layout.pairs_in(period).iter());
            for (index, first) in slots.iter().enumerate() {
                let divided =
                    state
                        .curvature
                        .solve(simd, self.group.joined, &group.coefficients(first));
                for (second, &pair) in slots[index..].iter().zip(&mut pairs) {
                    entries[pair as usize].accumulate(group.dot(simd, second, &divided));
                }
            }
        }
        self.matrix.factor(simd, &layout.pattern);
    }

    /// The change in each link's multiplier.
    #[inline(always)]
    fn link_rises<S: Simd>(&self, simd: S) -> Vec<F64s> {
        let mut rises = self.link_pull.clone();
        for (period, state) in self.periods.iter().enumerate() {
            let free = state.curvature.solve(simd, self.group.joined, &state.pull);
            self.group.add_values(simd, period, &free, &mut rises);
        }
        self.matrix
            .solve(simd, &self.group.layout.pattern, &mut rises);
        rises
    }

    #[inline(always)]
    fn period_direction<S: Simd>(&self, simd: S, period: usize, link_rises: &[F64s]) -> Columns {
        let mut pull = self.periods[period].pull;
        self.group.subtract(simd, period, link_rises, &mut pull);
        self.periods[period]
            .curvature
            .solve(simd, self.group.joined, &pull)
    }
}
