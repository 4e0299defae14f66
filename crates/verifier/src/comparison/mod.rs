//! The proof by comparison networks: the blend of some points' boxes holds their blend's power flow.
//!
//! `docs/internals/comparison.md` has the argument, in the same symbols. Each formula is evaluated in intervals, so its
//! result holds the exact one, which is all that the argument asks of a bound.

mod given;
mod hinges;
mod hull;
mod laws;
mod mesh;
mod power;
mod rounds;
#[cfg(test)]
mod tests;
mod tree;

use std::cell::OnceCell;
use std::collections::BTreeMap;

use grid::{Complex, Day, Period};

use crate::numbers::{Interval, min, up};
use crate::skeleton::{Weights, cut, middle};
use crate::{Budget, Cause, Cells, Comparison, Patch, Witness};
use hull::{Apart, Difference, Hull};
use laws::Laws;
use power::Power;
pub use tree::Tree;

/// Far more than gain anything. They bound what a damaged claim can cost.
const MOST_ROUNDS: usize = 64;
const MOST_SLICES: usize = 256;
/// Half of a lesser weight might not add up exactly.
const LEAST_WEIGHT: f64 = 1.0 / (1_u64 << 50) as f64;

/// One period's points, and what their boxes are made from.
pub struct Boxes<'a> {
    day: &'a Day,
    tree: &'a Tree,
    index: usize,
    period: &'a Period,
    laws: Laws,
    witnesses: &'a [Witness],
    cells: &'a Cells,
    comparison: &'a Comparison,
    /// Each point, as a blend of the witnesses.
    pub weights: Vec<Weights>,
    /// After the cuts.
    pub triangles: Vec<[usize; 3]>,
    /// For each patch and each of its points and poles: what reaches each busbar, at each end of each slice.
    arriving: Vec<BTreeMap<usize, OnceCell<Vec<Vec<Power>>>>>,
}

/// What the sectors show of the exchange.
pub struct Moves {
    base_mva: f64,
    drifts: Vec<Difference>,
    /// The most that the regulators' dead bands move it by.
    pub play_mva: f64,
}

impl<'a> Boxes<'a> {
    /// The `witnesses` are those of the `cells`, once they keep their devices' limits.
    pub fn new(
        (day, tree): (&'a Day, &'a Tree),
        (index, period): (usize, &'a Period),
        (cells, witnesses): (&'a Cells, &'a [Witness]),
        comparison: &'a Comparison,
    ) -> Result<Self, Cause> {
        let mut weights = Vec::from_iter((0..witnesses.len()).map(|k| Weights::from([(k, 1.0)])));
        let mut triangles = cells.triangles.clone();
        // A pole is no point, and nor is a witness whose devices' limits are unchecked.
        let mut is_point = vec![false; witnesses.len()];
        triangles.iter().flatten().for_each(|&k| is_point[k] = true);
        let are_points =
            |all: &[usize], is_point: &[bool]| all.iter().all(|&k| is_point.get(k) == Some(&true));
        for &edge in &comparison.cuts {
            let is_fine = |&k: &usize| weights[k].values().all(|&it| it >= LEAST_WEIGHT);
            if edge[0] == edge[1] || !are_points(&edge, &is_point) || !edge.iter().all(is_fine) {
                return Err(Cause::Malformed("its cuts don't fit its witnesses"));
            }
            cut(&mut triangles, (edge, weights.len()));
            weights.push(middle(&weights, edge));
            is_point.push(true);
        }
        for patch in comparison.sectors.iter().chain(&comparison.patches) {
            if !are_points(&patch.points, &is_point)
                || !(1..=MOST_ROUNDS).contains(&patch.rounds)
                || !(1..=MOST_SLICES).contains(&patch.slices.len())
            {
                return Err(Cause::Malformed("a patch doesn't fit its witnesses"));
            }
            (patch.slices.iter()).try_for_each(|it| laws::check((day, tree), period, it))?;
        }
        let unknown = |patch: &Patch| {
            let all = patch.points.iter().chain(&cells.poles);
            all.map(|&k| (k, OnceCell::new())).collect()
        };
        Ok(Self {
            arriving: comparison.patches.iter().map(unknown).collect(),
            laws: Laws::new(tree, period),
            day,
            tree,
            index,
            period,
            witnesses,
            cells,
            comparison,
            weights,
            triangles,
        })
    }

    /// Takes all the patches' work from the budget.
    pub fn charge(&self, budget: &Budget) -> Result<(), Cause> {
        let all = self
            .comparison
            .sectors
            .iter()
            .chain(&self.comparison.patches);
        let sweeps = all
            .map(|it| (it.points.len() + self.cells.poles.len()) * it.slices.len() * 2 * it.rounds);
        budget
            .afford(sweeps.sum::<usize>() * self.tree.effort())
            .map(drop)
    }

    /// Confirms that every blend has just one power flow within the voltage limits, and that it keeps every rating.
    pub fn confirm(&self) -> Result<Moves, Cause> {
        let sectors = &self.comparison.sectors;
        let covers = |sector: &Patch, corners: &[usize; 3]| {
            corners.iter().all(|k| sector.points.contains(k))
        };
        if !(self.cells.triangles.iter()).all(|it| sectors.iter().any(|sector| covers(sector, it)))
        {
            return Err(Cause::Malformed("a triangle is in no sector"));
        }
        let mut hull = Hull::new(self.tree.len());
        for sector in sectors {
            for &point in sector.points.iter().chain(&self.cells.poles) {
                for (place @ (slice, end), lines) in ends(sector) {
                    let given = self.doubted(point, place, lines);
                    let rounds::Narrowed { w, losses, .. } =
                        self.narrow(&given, lines, sector.rounds);
                    let flows = self.flows(&given, lines, (&w, &losses), false);
                    self.check_limits(&w, &flows)?;
                    hull.add(self, &flows, &w, self.errors(point, slice[end]));
                }
            }
        }
        let (base_mva, mut play) = (self.day.network.base_mva, 0.0);
        if self.day.network.regulated_powers().next().is_some() {
            let each = hull.spread(self, Apart::ByDeadBands)?.into_iter();
            play = each.fold(0.0, |sum, it| up(sum + it.power.size() + it.radius));
        }
        Ok(Moves {
            drifts: hull.spread(self, Apart::ByError)?,
            play_mva: up(play * base_mva),
            base_mva,
        })
    }

    fn check_limits(&self, w: &[Interval], flows: &[rounds::Flow]) -> Result<(), Cause> {
        let network = &self.day.network;
        // A copy has its original's W.
        for span in self
            .tree
            .all_spans()
            .filter(|it| it.bus < network.buses.len())
        {
            let (bus, [low, high]) = (span.bus, self.tree.limits[span.bus]);
            let is_within = w[bus].low > low.high && w[bus].high < high.low;
            if !is_within && span.held.is_none() {
                let name = &network.buses[bus].name;
                return Err(Cause::Limit(format!("a voltage limit of {name}")));
            }
        }
        for span in self.tree.all_spans() {
            let (flow, w) = (flows[span.bus], w[span.bus]);
            for rating in &span.ratings {
                let size = up((flow.whole + rating.offset * w).size() + flow.radius);
                let current = Interval::of(size) / Interval::of(w.low).sqrt();
                if !(..=rating.current).contains(&current.high) {
                    let name = &network.branches[rating.branch].name;
                    return Err(Cause::Limit(format!("the rating of {name}")));
                }
            }
        }
        Ok(())
    }

    /// Whether some patch has these points, and each of them and each pole is `beyond` at its least n · S, in MVA.
    pub fn clears(
        &self,
        corners: &[usize],
        normal: Complex,
        is_beyond: impl Fn(usize, Interval) -> bool,
    ) -> bool {
        let mut covering = (0..self.arriving.len())
            .filter(|&patch| corners.iter().all(|k| self.arriving[patch].contains_key(k)));
        covering.any(|patch| {
            let mut all = corners.iter().chain(&self.cells.poles);
            all.all(|&k| is_beyond(k, self.height(patch, k, normal)))
        })
    }

    /// Each busbar has its own voltage, so each takes its own least.
    fn height(&self, patch: usize, point: usize, normal: Complex) -> Interval {
        let own = &self.comparison.patches[patch];
        let arriving = self.arriving[patch][&point].get_or_init(|| {
            let narrowed =
                |(place, lines)| self.narrow(&self.given(point, place, lines), lines, own.rounds);
            ends(own).map(|it| narrowed(it).arriving).collect()
        });
        let least = |busbar: usize| {
            let each = arriving
                .iter()
                .map(|it| it[busbar].dot(Power::of(-normal)).low);
            Interval::of(each.fold(f64::MAX, min))
        };
        (0..self.tree.busbars.len()).map(least).sum::<Interval>() * self.day.network.base_mva
    }
}

impl Moves {
    /// The most that forecast error adds to n · S, for an axis that is ±1 or ±i.
    pub fn drift(&self, axis: Complex) -> f64 {
        let each = self
            .drifts
            .iter()
            .map(|it| it.power.dot(Power::of(-axis)) + it.radius);
        (each.sum::<Interval>() * self.base_mva).high
    }
}

/// Both ends of each of a patch's slices.
fn ends(patch: &Patch) -> impl Iterator<Item = (given::Place, &crate::Lines)> {
    let slices = patch.slices.iter().enumerate();
    slices.flat_map(|(slice, lines)| given::places(slice, patch.slices.len()).map(|it| (it, lines)))
}
