//! A set with bounds on its P in some periods.
//!
//! The bounds become facets, so no solve knows of them. If they leave nothing, a search of the set
//! finds the least energy by which they must be missed, and they give way by that.

use std::sync::Arc;

use summary::{Facets, Link, Period, Summary};

use super::group::Group;
use super::{AreaSet, MARGIN, Shape, grouped, start};
use crate::crew::Crew;
use crate::lanes::*;

/// For each period, the least and the most MW. Either may be infinite.
pub type Bounds = Vec<[f64; 2]>;

/// A bound that is passed by no more than so many MW counts as kept.
pub const ORDER_TOLERANCE_MW: f64 = 1e-3;
/// The MW by which bounds are opened so that they leave an inside: first, and then if that fails.
const OPENINGS: [f64; 3] = [0.4 * ORDER_TOLERANCE_MW, 1e-2, 0.3];
/// No set reaches further from its plan than this multiple of its size.
const MOST_REACH: f64 = 300.0;
/// What the search pays for a MW that is missed in the last period, where one off the plan costs 0.5.
const MISS_PRICE: f64 = 50.0;
/// The first period's counts this share more, since a later one may yet be mended.
const URGENCY: f64 = 0.05;

impl AreaSet {
    /// Each set, as near to within its bounds as it can be. One for which that can't be found stays whole.
    /// A set remembers its last answer, so that a rehearsal's is also the gate's.
    pub fn within(sets: &[(&Arc<Self>, &Bounds)], threads: usize) -> Vec<Arc<Self>> {
        let known = |(set, bounds): &(&Arc<Self>, &Bounds)| {
            let last = set.ordered.lock().expect("no holder panics");
            Some(last.as_ref().filter(|it| it.0 == **bounds)?.1.clone())
        };
        let mut found = Vec::from_iter(sets.iter().map(known));
        let left =
            |found: &[Option<_>]| Vec::from_iter((0..sets.len()).filter(|at| found[*at].is_none()));
        let new = left(&found);
        Crew::with(threads.min(new.len()), |crew| {
            let mut wanted = Vec::from_iter(sets.iter().map(|it| it.0.shape.near(it.1)));
            for (round, opening) in [OPENINGS[0]].into_iter().chain(OPENINGS).enumerate() {
                let shapes = |make: &(dyn Fn(usize) -> Summary + Sync)| {
                    let each = crew.map(left(&found), |at| Some((at, Shape::new(&make(at)).ok()?)));
                    grouped(each.into_iter().flatten().collect(), |it| &it.1)
                };
                if round == 1 {
                    let groups = shapes(&|at| with_misses(sets[at].0, &wanted[at]));
                    for (at, nearest) in crew.map(groups, nearest_mw).into_iter().flatten() {
                        for ([least, most], mw) in wanted[at].iter_mut().zip(nearest) {
                            (*least, *most) = (least.min(mw), most.max(mw));
                        }
                    }
                }
                let groups = shapes(&|at| with_bounds(&sets[at].0.shape, &wanted[at], opening));
                for (at, set) in crew.map(groups, Self::of_group).into_iter().flatten() {
                    let unordered = Some(sets[at].0.nearest().clone());
                    found[at] = set.ok().map(|it| Arc::new(Self { unordered, ..it }));
                }
            }
        });
        for at in new {
            let last = found[at].clone().map(|it| (sets[at].1.clone(), it));
            *sets[at].0.ordered.lock().expect("no holder panics") = last;
        }
        let each = found.into_iter().zip(sets);
        Vec::from_iter(each.map(|(found, whole)| found.unwrap_or_else(|| whole.0.clone())))
    }
}

/// Each finite bound, as `sign · P ≤ most`.
fn sides([least, most]: [f64; 2]) -> impl Iterator<Item = (f64, f64)> {
    [(-1.0, -least), (1.0, most)]
        .into_iter()
        .filter(|it| it.1.is_finite())
}

fn row(width: usize, column: usize, coefficient: f64) -> Vec<f64> {
    Vec::from_iter((0..width).map(|at| f64::from(at == column) * coefficient))
}

fn with_bounds(shape: &Shape, bounds: &Bounds, opening: f64) -> Summary {
    let mut summary = shape.summary(0);
    for (period, bounds) in summary.periods.iter_mut().zip(bounds) {
        for (sign, most) in sides(*bounds) {
            period
                .facets
                .push(&row(period.columns.len(), 0, sign), most + opening);
        }
    }
    summary
}

/// It has two more columns. One is each period's miss. The other takes the place of stored energy,
/// which the search for the nearest point holds as high as it can, and is at most minus the misses' price.
fn with_misses(set: &AreaSet, bounds: &Bounds) -> Summary {
    // Both need a far end, or the search runs off and loses its digits. The least misses sum to no more than the plan's.
    let on_plan = set.exchanges_on_plan().zip(bounds);
    let on_plan = on_plan.map(|(it, [least, most])| (least - it.re).max(it.re - most).max(0.0));
    let (shape, far) = (&set.shape, 2.0 * on_plan.sum::<f64>() + set.shape.size);
    let (mut summary, miss) = (shape.summary(2), shape.layout.columns.width);
    let (last, width, gain) = (bounds.len() - 1, miss + 2, miss + 1);
    let mut price = vec![(last, gain, 1.0 / MISS_PRICE)];
    for (t, (period, bounds)) in summary.periods.iter_mut().zip(bounds).enumerate() {
        period.columns[2..].fill("other".into());
        period.facets.push(&row(width, miss, -1.0), 0.0);
        period.facets.push(&row(width, miss, 1.0), far);
        for (sign, max) in sides(*bounds) {
            let terms = vec![(t, 0, sign), (t, miss, -1.0)];
            summary.links.push(Link { terms, max });
        }
        price.push((
            t,
            miss,
            1.0 + URGENCY * (last - t) as f64 / (last + 1) as f64,
        ));
        // A column that nothing else holds needs two ends.
        let idle =
            (0..width).filter(|&at| at >= shape.widths[t] && at != miss && (t, at) != (last, gain));
        for (column, sign) in idle.flat_map(|at| [(at, -1.0), (at, 1.0)]) {
            period.facets.push(&row(width, column, sign), 1.0);
        }
    }
    (summary.periods[last].facets).push(&row(width, gain, -1.0), MISS_PRICE * far);
    summary.periods[last].columns[gain] = super::shape::STORED.into();
    summary.links.push(Link {
        terms: price,
        max: 0.0,
    });
    summary
}

fn nearest_mw(members: Vec<(usize, Shape)>) -> Vec<(usize, Vec<f64>)> {
    let found = start::points(&Group::new(members.iter().map(|it| &it.1).collect()));
    let each = members.iter().zip(found).filter_map(|((at, _), points)| {
        let point = points?.nearest;
        Some((*at, Vec::from_iter((0..point.rows()).map(|t| point[t][0]))))
    });
    each.collect()
}

impl Shape {
    /// The same bounds as far as the set can tell, in numbers of its own size.
    fn near(&self, bounds: &Bounds) -> Bounds {
        let reach = MOST_REACH * self.size;
        let each = bounds
            .iter()
            .zip(&self.plans)
            .map(|(&[least, most], plan)| {
                let [low, high] = [plan.re - reach, plan.re + reach];
                [
                    if least < low {
                        f64::NEG_INFINITY
                    } else {
                        least.min(high)
                    },
                    if most > high {
                        f64::INFINITY
                    } else {
                        most.max(low)
                    },
                ]
            });
        each.collect()
    }

    /// One with the same set. With `more` columns, every period has that many more than the widest.
    fn summary(&self, more: usize) -> Summary {
        let (layout, columns, first) = (&self.layout, &self.layout.columns, &self.first.periods[0]);
        let period = |t: usize| {
            let width = if more == 0 {
                self.widths[t]
            } else {
                columns.width + more
            };
            let name = |at: usize| match columns.stored.contains(&at) {
                true => super::shape::STORED.into(),
                false => first
                    .columns
                    .get(at)
                    .filter(|_| at <= summary::columns::USE)
                    .cloned()
                    .unwrap_or_default(),
            };
            Period {
                start: first.start + grid::PERIOD * t as i32,
                plan: [self.plans[t].re, self.plans[t].im],
                columns: (0..width).map(name).collect(),
                facets: Facets::new(width),
                outer: Facets::new(2),
                error_mva: 0.0,
                tolerance_mva: Some(self.tolerances_mva[t]),
                miss: self.misses.get(t).copied(),
            }
        };
        let mut periods = Vec::from_iter((0..layout.periods).map(period));
        self.add_facets(&mut periods);
        let origin = super::Point::zero(layout.periods, columns.width);
        let (sides, bounds) = (self.side_slacks(&origin), self.link_slacks(&origin).0);
        let link = |bound: f64| Link {
            terms: Vec::new(),
            max: bound - MARGIN,
        };
        let mut links = Vec::from_iter(bounds.into_iter().map(link));
        for (t, period) in periods.iter_mut().enumerate() {
            let width = period.columns.len();
            for (side, &(column, sign)) in columns.sides.iter().enumerate() {
                if self.side_signs[t][side] != 0.0 {
                    period
                        .facets
                        .push(&row(width, column, sign), sides[t][side] - MARGIN);
                }
            }
            for (slot, &link) in layout.slots.range(t).zip(&layout.slots[t]) {
                let terms = self.slots[slot].iter().enumerate().take(self.widths[t]);
                (links[link as usize].terms).extend(terms.map(|(column, a)| (t, column, *a)));
            }
            for (term, &[column, link]) in layout.terms.range(t).zip(&layout.terms[t]) {
                (links[link as usize].terms).push((t, column as usize, self.terms.cells[term]));
            }
        }
        Summary {
            area: self.first.area.clone(),
            periods,
            links,
            ..self.first
        }
    }

    fn add_facets(&self, periods: &mut [Period]) {
        let facets = &self.facets;
        let (origin, mut normals) = (
            vec![[F64s::ZERO]; facets.joined],
            vec![[[0.0; LANES]; super::facets::ROWS]; facets.joined],
        );
        let mut normal = Vec::new();
        dispatch!(simd => {
            for (batch, periods) in periods.chunks_mut(LANES).enumerate() {
                for block in facets.batches[batch].clone() {
                    let columns = normals.iter_mut().zip(&facets.units[batch]);
                    facets.each_column(simd, block, columns, |(rows, unit), a| {
                        *rows = a.map(|it| (it * unit.load(simd)).to_array());
                    });
                    for (row, value) in facets.products(simd, block, &origin)[0].into_iter().enumerate() {
                        for (lane, (period, value)) in periods.iter_mut().zip(value.to_array()).enumerate() {
                            normal.clear();
                            normal.extend(normals.iter().map(|it| it[row][lane]));
                            normal.resize(period.columns.len(), 0.0);
                            period.facets.push(&normal, -value - MARGIN);
                        }
                    }
                }
            }
        });
    }
}
