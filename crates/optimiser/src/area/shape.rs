//! A summary's facets and links, rearranged for the Newton step.

use std::sync::Arc;

use grid::Complex;
use summary::{Miss, Summary};

use super::facets::Facets;
use super::layout::{Columns, Layout};
use super::scaling::well_scaled;
use super::table::{Lists, Table};
use super::{MARGIN, Point, Unusable};

/// The lower bound holds over this distance in a column that has no bounds of its own.
const MOST_EXTENT: f64 = 1e3;
/// A generous share of the terms' sizes for the rounding in a sum.
const ROUNDING: f64 = 1e-14;
/// A column whose name ends like this holds stored energy.
pub(super) const STORED: &str = "stored_mwh";

pub struct Shape {
    pub(crate) layout: Arc<Layout>,
    /// How many columns each period has.
    pub(super) widths: Vec<usize>,
    pub(super) plans: Vec<Complex>,
    /// How far the area may miss each period's setpoint.
    pub(crate) tolerances_mva: Vec<f64>,
    /// How far forecast error may move it besides. It is empty if the summary doesn't say.
    pub(crate) misses: Vec<Miss>,
    /// The first period, with the links that join it to no other.
    pub(super) first: Summary,
    pub(crate) facets: Facets,
    /// For each of the layout's slots, the link's coefficients in the joined columns.
    pub(super) slots: Table<f64>,
    /// One coefficient for each of the layout's terms.
    pub(super) terms: Table<f64>,
    link_bounds: Vec<f64>,
    /// The terms that a link repeats. They are merged here, but the registry adds them one by one.
    repeated: Vec<summary::Term>,
    /// For each period and each of the layout's sides, `a · x ≤ b`. One that it lacks is `0 ≤ 1`.
    pub(super) side_signs: Table<f64>,
    side_bounds: Table<f64>,
    /// How far apart any two values of each column can be.
    pub(super) extents: Point,
    /// The largest planned exchange, or 1 MVA if that is more.
    pub(crate) size: f64,
}

/// For each period and column, the most that it can be negative and positive by facets of its own.
type Reaches = Table<[f64; 2]>;

impl Shape {
    /// Takes a summary that passes [`Summary::validate`].
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let first = first_period(summary);
        let summary = &*well_scaled(summary);
        let periods = &summary.periods;
        let widths: Vec<_> = periods.iter().map(|p| p.columns.len()).collect();
        let (columns, reaches) = survey(periods, widths.iter().copied().fold(2, usize::max));
        let (joined, width) = (columns.joined, columns.width);
        let side = |period: usize, side: usize| {
            let (column, sign) = columns.sides[side];
            let reach = reaches[period][column][usize::from(sign > 0.0)];
            if reach.is_finite() {
                [sign, reach]
            } else {
                [0.0, 1.0]
            }
        };
        let [side_signs, side_bounds] = [0, 1].map(|part| {
            Table::from_fn(periods.len(), columns.sides.len(), |t, at| {
                side(t, at)[part]
            })
        });
        let extent =
            |t: usize, column: usize| reaches[t][column].iter().sum::<f64>().min(MOST_EXTENT);

        let mut links: Vec<_> = summary.links.iter().collect();
        links.retain(|link| link.max < 0.0 || link.terms.iter().any(|term| term.2 != 0.0));
        links.sort_by_cached_key(|it| (it.terms.iter().map(|term| term.0).max(), it.terms.len()));
        let (slots, terms) = by_period(&links, periods.len(), joined);
        let layout = Layout::shared(
            columns,
            (periods.len(), links.len()),
            Lists::new(slots.iter().map(|slots| slots.links.iter().copied())),
            Lists::new(terms.iter().map(|terms| terms.iter().map(|term| term.0))),
        )?;
        let mut dense = Table::zero(layout.slots.items.len(), joined);
        dense.cells = slots
            .into_iter()
            .flat_map(|slots| slots.coefficients)
            .collect();
        let terms = terms.concat();
        let plans: Vec<_> = periods
            .iter()
            .map(|p| Complex::new(p.plan[0], p.plan[1]))
            .collect();
        Ok(Self {
            size: plans.iter().map(|plan| plan.norm()).fold(1.0, f64::max),
            extents: Table::from_fn(periods.len(), width, extent),
            facets: Facets::new(periods, joined),
            tolerances_mva: Vec::from_iter(
                periods.iter().map(|it| it.tolerance_mva.unwrap_or(0.0)),
            ),
            misses: periods.iter().filter_map(|it| it.miss).collect(),
            first,
            slots: dense,
            terms: Table::from_fn(1, terms.len(), |_, term| terms[term].1),
            link_bounds: links.iter().map(|link| link.max + MARGIN).collect(),
            repeated: links.iter().flat_map(|link| repeated_terms(link)).collect(),
            layout,
            widths,
            plans,
            side_signs,
            side_bounds,
        })
    }

    pub(super) fn largest_miss(&self) -> f64 {
        let misses = self.misses.iter();
        let figures = misses.flat_map(|it| {
            it.p_mw
                .into_iter()
                .chain(it.q_mvar)
                .chain([it.of_loads_mva])
        });
        figures
            .chain(self.tolerances_mva.iter().copied())
            .fold(0.0, f64::max)
    }

    /// About how many products of a slack and a multiplier it has.
    pub(super) fn limits(&self) -> usize {
        let deviations = 4 * self.layout.periods;
        self.facets.count() + self.link_bounds.len() + self.side_bounds.cells.len() + deviations
    }

    /// Whether the registry will find the point inside, in whatever order it adds up the terms.
    pub(crate) fn contains(&self, point: &Point) -> bool {
        let (excess, sizes) = self.measure(point);
        excess + ROUNDING * sizes <= MARGIN
    }

    /// How far the point is outside the worst facet or link, which are moved out by the margin, and
    /// how large their terms are. The first is infinite for a broken point.
    pub(super) fn measure(&self, point: &Point) -> (f64, f64) {
        let in_lanes = Table::of_periods(point, self.facets.joined);
        let (mut excess, facet_sizes) = self.facets.measure(&in_lanes);
        let (slacks, link_sizes) = self.link_slacks(point);
        for slack in slacks.into_iter().chain(self.side_slacks(point).cells) {
            excess = excess.max(-slack);
        }
        if !point.cells.iter().all(|x| x.is_finite()) {
            excess = f64::INFINITY;
        }
        let repeated = self
            .repeated
            .iter()
            .map(|&(t, c, a)| (a * point[t][c]).abs());
        (excess, facet_sizes + link_sizes + repeated.sum::<f64>())
    }

    /// Each link's `b − a · point`, and the sum of all terms' sizes.
    pub(super) fn link_slacks(&self, point: &Point) -> (Vec<f64>, f64) {
        let (layout, mut slacks, mut sizes) = (&self.layout, self.link_bounds.clone(), 0.0);
        for period in 0..layout.periods {
            let x = &point[period];
            for (slot, &link) in layout.slots.range(period).zip(&layout.slots[period]) {
                let terms = self.slots[slot].iter().zip(x).map(|(a, x)| a * x);
                let (sum, size) =
                    terms.fold((0.0, 0.0), |it, term| (it.0 + term, it.1 + term.abs()));
                slacks[link as usize] -= sum;
                sizes += size;
            }
            for (term, &[column, link]) in layout.terms.range(period).zip(&layout.terms[period]) {
                let term = self.terms.cells[term] * x[column as usize];
                slacks[link as usize] -= term;
                sizes += term.abs();
            }
        }
        (slacks, sizes)
    }

    pub(super) fn side_slacks(&self, point: &Point) -> Table<f64> {
        let sides = &self.layout.columns.sides;
        Table::from_fn(point.rows(), sides.len(), |t, side| {
            self.side_bounds[t][side] - self.side_signs[t][side] * point[t][sides[side].0]
        })
    }

    /// The energy that the stores hold after the last period, in MWh from some level of their own.
    pub(super) fn stored_mwh(&self, point: &Point) -> f64 {
        let last = &point[self.layout.periods - 1];
        self.layout
            .columns
            .stored
            .iter()
            .map(|&column| last[column])
            .sum()
    }
}

fn first_period(summary: &Summary) -> Summary {
    let links = summary.links.iter();
    Summary {
        area: summary.area.clone(),
        periods: summary.periods[..1].to_vec(),
        links: Vec::from_iter(
            links
                .filter(|it| it.terms.iter().all(|term| term.0 == 0))
                .cloned(),
        ),
        ..*summary
    }
}

fn survey(periods: &[summary::Period], width: usize) -> (Columns, Reaches) {
    let mut reaches = Table::from_fn(periods.len(), width, |_, _| [f64::INFINITY; 2]);
    let mut joined = 2;
    for (index, period) in periods.iter().enumerate() {
        for (normal, bound) in period.facets.iter() {
            let Some(last) = normal.iter().rposition(|a| *a != 0.0) else {
                continue;
            };
            let a = normal[last];
            // A bound is divided by its coefficient, which must not magnify the margin's rounding.
            if normal[..last].iter().all(|a| *a == 0.0) && (1e-3..=1e3).contains(&a.abs()) {
                let reach = &mut reaches[index][last][usize::from(a > 0.0)];
                *reach = reach.min((bound + MARGIN) / a.abs());
            } else {
                joined = joined.max(last + 1);
            }
        }
    }
    let is_bounded = |&(column, sign): &(usize, f64)| {
        (0..periods.len()).any(|t| reaches[t][column][usize::from(sign > 0.0)].is_finite())
    };
    let sides = (joined..width).flat_map(|column| [(column, -1.0), (column, 1.0)]);
    let names = periods.last().map_or(&[][..], |last| &last.columns);
    let columns = Columns {
        joined,
        width,
        sides: sides.filter(is_bounded).collect(),
        stored: (0..names.len())
            .filter(|&at| names[at].ends_with(STORED))
            .collect(),
    };
    (columns, reaches)
}

fn repeated_terms(link: &summary::Link) -> Vec<summary::Term> {
    let mut terms = link.terms.clone();
    terms.sort_by_key(|term| (term.0, term.1));
    let alike = terms.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    alike.filter(|it| it.len() > 1).flatten().copied().collect()
}

/// One period's links over the joined columns, with a row of coefficients for each.
#[derive(Clone, Default)]
struct Slots {
    links: Vec<u32>,
    coefficients: Vec<f64>,
}

/// A lone column and a link, with their coefficient.
type Term = ([u32; 2], f64);

fn by_period(
    links: &[&summary::Link],
    periods: usize,
    joined: usize,
) -> (Vec<Slots>, Vec<Vec<Term>>) {
    let mut slots = vec![Slots::default(); periods];
    let mut terms = vec![Vec::<Term>::new(); periods];
    for (index, link) in (0..).zip(links) {
        for &(period, column, a) in &link.terms {
            let Slots {
                links,
                coefficients,
            } = &mut slots[period];
            if column >= joined {
                terms[period].push(([column as u32, index], a));
                continue;
            }
            if links.last() != Some(&index) {
                links.push(index);
                coefficients.resize(links.len() * joined, 0.0);
            }
            coefficients[(links.len() - 1) * joined + column] += a;
        }
    }
    for terms in &mut terms {
        terms.sort_by_key(|term| term.0);
        terms.dedup_by(|later, first| {
            first.1 += if later.0 == first.0 { later.1 } else { 0.0 };
            later.0 == first.0
        });
    }
    (slots, terms)
}
