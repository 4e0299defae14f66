//! Confirms that a summary is safe, plainly and whichever prover made it.
//!
//! `docs/internals/verifier.md` has the proof, in the same symbols. Read the modules in this order:
//!
//! | module | what it confirms |
//! | --- | --- |
//! | `numbers` | Nothing is lost to rounding |
//! | `quadratic` | A quadratic in a cell's weights is positive for every blend |
//! | `links`, `energy`, `devices` | No series of blends takes a device or a store past its limits |
//! | `network`, `physics` | Every blend keeps the network's limits, and its exchange is near a quadratic |
//! | `comparison` | Or, on a tree with curves, the same by boxes of states |
//! | `facets` | Some blend makes every point within the facets |
//!
//! It makes no choice that a prover could make otherwise, so evidence need hold only the claim. It may gain
//! ways to confirm a claim, but must never lose one: archives depend on that.

mod appeal;
mod budget;
mod claim;
mod comparison;
mod devices;
mod energy;
mod facets;
mod links;
mod network;
mod numbers;
mod physics;
mod quadratic;
mod refused;
mod retries;
mod skeleton;

use std::sync::OnceLock;

use grid::{Complex, Period};
use summary::columns::Layout;

pub use appeal::Appeal;
pub use budget::Budget;
pub use claim::{Cells, Claim, Comparison, Lines, Patch, Witness};
use comparison::{Boxes, Tree};
use energy::{Energy, Role};
use facets::Facet;
use network::Network;
use numbers::{Interval, abs, most, up};
use physics::{Blends, Effort, Exchanges, Tube};
pub use quadratic::is_positive;
use refused::Setback;
pub use refused::{Cause, Refused};
use skeleton::Skeleton;

/// A nudge up to this size fits within the 1 kVA by which any exchange may miss.
const FREE_NUDGE_MVA: f64 = 8e-4;
/// How far rounding may take a nudge past its tolerance, or a set past a limit on the exchange.
const ROUNDING_MVA: f64 = 2e-6;
/// Each one doubles the faces of a cell.
const MOST_POLES: usize = 12;

/// What a claim's periods share. The claim holds once every one of them is confirmed, in any order
/// and on any thread.
pub struct Verifier<'a> {
    claim: &'a Claim<'a>,
    layout: Layout,
    network: Network,
    tree: OnceLock<Result<Tree, Cause>>,
    energy: Energy<'a>,
    budget: Budget,
}

impl<'a> Verifier<'a> {
    pub fn new(claim: &'a Claim<'a>) -> Result<Self, Refused> {
        let Claim { day, summary, .. } = *claim;
        summary.validate().map_err(Refused::malformed)?;
        let starts = summary.periods.iter().map(|it| it.start);
        if (&summary.area, summary.interface_voltage_pu) != (&day.area, day.band)
            || starts.ne((0..day.periods).map(|it| day.time(it)))
        {
            return Err(Refused::malformed("its area, band or times differ"));
        }
        let foreign = || Refused::malformed("its links or columns are not flexgate's");
        let layout = Layout::of(&summary.periods[0].columns);
        let layout = layout
            .filter(|it| it.poles <= MOST_POLES)
            .ok_or_else(foreign)?;
        Ok(Self {
            energy: Energy::new(claim, links::read(summary, layout).ok_or_else(foreign)?)?,
            network: Network::new(day)?,
            tree: OnceLock::new(),
            claim,
            layout,
            budget: Budget::default(),
        })
    }

    /// It then gives up once its periods have spent that.
    pub fn within(self, budget: Budget) -> Self {
        Self { budget, ..self }
    }

    /// Confirms one period of the day. Gives the most that dead bands move its exchange by, in MVA.
    pub fn period(&self, period: usize, cells: &Cells) -> Result<f64, Refused> {
        (self.confirm(period, cells)).map_err(|cause| Refused::Period { period, cause })
    }

    /// The same, for a period that is proved by comparison networks.
    pub fn compared_period(
        &self,
        period: usize,
        cells: &Cells,
        comparison: &Comparison,
    ) -> Result<f64, Refused> {
        (self.compare(period, cells, comparison)).map_err(|cause| Refused::Period { period, cause })
    }

    fn compare(&self, index: usize, cells: &Cells, comparison: &Comparison) -> Result<f64, Cause> {
        let (day, skeleton) = (self.claim.day, Skeleton::new(cells)?);
        let tree = self.tree.get_or_init(|| Tree::new(day));
        let (tree, period) = (
            tree.as_ref().map_err(Cause::clone)?,
            (index, &day.period(index)),
        );
        let witnesses = self.fit(period, cells, &skeleton)?;
        let boxes = Boxes::new((day, tree), period, (cells, &witnesses), comparison)?;
        boxes.charge(&self.budget)?;
        let moves = boxes.confirm()?;
        self.check_tolerance(index, (cells, &skeleton), moves.play_mva)?;
        let facets = facets::read(&self.claim.summary.periods[index], self.layout);
        facets::confirm_boxes(&facets, cells, &boxes).map_err(|it| it.cause)?;
        let mut rooms = self.rooms(index, &facets);
        let drift = |axis| moves.drift(axis) * f64::from(self.claim.covers_drift);
        match rooms.find(|&(axis, room)| !is_kept(drift(axis).into(), room)) {
            Some((axis, _)) => Err(Cause::Limit(day.exchange.describe(axis))),
            None => Ok(moves.play_mva),
        }
    }

    fn confirm(&self, index: usize, cells: &Cells) -> Result<f64, Cause> {
        let (day, mut skeleton) = (self.claim.day, Skeleton::new(cells)?);
        skeleton.budget = self.budget.clone();
        let period = (index, &day.period(index));
        let mut witnesses = self.fit(period, cells, &skeleton)?;
        let used =
            (witnesses.iter_mut().enumerate()).filter(|it| skeleton.vertices.contains_key(&it.0));
        let mut outputs = Vec::from_iter(used.flat_map(|it| &mut it.1.outputs));
        devices::fit_curves(day, period.1, &mut outputs)?;
        let needs_drift = self.claim.covers_drift && day.exchange.sides().next().is_some();
        let attempt = |skeleton: &Skeleton, parts: u32, effort: Effort, tube: &mut Tube| {
            let each =
                retries::shares(parts).map(|shares| {
                    Blends::new((day, &self.network), period, skeleton, &witnesses, shares)?
                        .confirm(needs_drift, effort, tube)
                });
            let exchange = Exchanges(each.collect::<Result<_, _>>()?);
            self.set(index, (cells, skeleton), &exchange)?;
            Ok(exchange.play_mva())
        };
        retries::persist(&skeleton, period.1.has_ramps(), &attempt)
    }

    /// The witnesses, once they keep their devices' limits exactly.
    fn fit(
        &self,
        period: (usize, &Period),
        cells: &Cells,
        skeleton: &Skeleton,
    ) -> Result<Vec<Witness>, Cause> {
        if cells.poles.len() != self.layout.poles {
            return Err(Cause::Malformed("it has other poles than its summary"));
        }
        let (day, mut witnesses) = (self.claim.day, cells.witnesses.clone());
        for &k in skeleton.vertices.keys() {
            let role = match (
                cells.poles.iter().position(|&it| it == k),
                witnesses[k].energy_use,
            ) {
                (Some(pole), _) => Role::Pole(pole),
                (None, z @ 0.0..=1.0) => Role::Level(z),
                _ => {
                    return Err(Cause::Malformed(
                        "a witness's energy use is not from 0 to 1",
                    ));
                }
            };
            devices::fit((day, &self.energy), period, role, &mut witnesses[k].outputs)?;
        }
        Ok(witnesses)
    }

    /// Confirms that the blends make the whole set, and that it is within the limits on the exchange.
    fn set(
        &self,
        index: usize,
        (cells, skeleton): (&Cells, &Skeleton),
        exchange: &Exchanges,
    ) -> Result<(), Setback> {
        let day = self.claim.day;
        self.check_tolerance(index, (cells, skeleton), exchange.play_mva())?;
        let facets = facets::read(&self.claim.summary.periods[index], self.layout);
        facets::confirm(&facets, (cells, skeleton), exchange)?;
        for (axis, room) in self.rooms(index, &facets) {
            if !is_kept(exchange.drift(axis).into(), room) {
                // The drift takes its gains over whole stars, which shorter edges shrink. With knees, the band is halved instead.
                let may_help = is_kept(Interval::ZERO, room) && !day.period(index).has_ramps();
                let edges = may_help.then(|| exchange.drifting(axis, skeleton, room));
                return Err(Cause::Limit(day.exchange.describe(axis)).at(edges.unwrap_or_default()));
            }
        }
        Ok(())
    }

    fn check_tolerance(
        &self,
        index: usize,
        (cells, skeleton): (&Cells, &Skeleton),
        play_mva: f64,
    ) -> Result<(), Cause> {
        let given = (skeleton.vertices.keys()).filter_map(|&k| cells.witnesses.get(k));
        let nudge = up(most(given.map(|it| abs(it.nudge_mva))));
        match is_kept(
            Interval::of(nudge) + play_mva - self.tolerance(index),
            FREE_NUDGE_MVA,
        ) {
            true => Ok(()),
            false => Err(Cause::Facets(
                "its witnesses miss by more than its tolerance",
            )),
        }
    }

    /// The axis of each limit on the exchange, and the least room that the set and its tolerance leave there.
    fn rooms(&self, index: usize, facets: &[Facet]) -> impl Iterator<Item = (Complex, f64)> {
        self.claim.day.exchange.sides().map(move |(axis, limit)| {
            let room = Interval::of(limit) - facets::reach(facets, axis) - self.tolerance(index);
            (axis, room.low)
        })
    }

    fn tolerance(&self, index: usize) -> f64 {
        self.claim.summary.periods[index]
            .tolerance_mva
            .unwrap_or(0.0)
    }
}

fn is_kept(value: Interval, limit: f64) -> bool {
    (value - limit).high <= ROUNDING_MVA
}
