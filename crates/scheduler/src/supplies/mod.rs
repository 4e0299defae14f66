//! Which areas' supply voltages a solve is asked to keep.
//!
//! It isn't given one that can't be kept, since it would break other limits, and other areas' supplies, to get nearer.

mod beside;
mod clashes;

use std::collections::BTreeMap;

use grid::matpower::Bus;
use ledger::Frozen;
use optimiser::{GridState, Outcome};
use summary::{Element, Kind, Violation};

use crate::Inputs;

pub use beside::Supplied;
pub use clashes::{Probe, spare_later_periods};

pub const ROUNDING_PU: f64 = 1e-4;
/// A schedule rounds its voltages to this.
const WRITTEN_PU: f64 = 1e-6;

const UNKEPT: &str = "the grid can't keep the supply voltage that it is proved for";

#[derive(Clone)]
pub struct Supplies<'a> {
    buses: &'a [Bus],
    /// For each frozen area: its bus's row, its supply, and why that is given up, if it is.
    rows: Vec<Option<usize>>,
    ranges: Vec<Option<[f64; 2]>>,
    causes: Vec<Option<&'static str>>,
    /// Whether it has been taken back after a whole solve. That happens only once, so that the solves end.
    is_restored: Vec<bool>,
}

/// How far a voltage is under a range, and over it.
fn excesses([low, high]: [f64; 2], voltage: f64) -> [f64; 2] {
    [low - voltage, voltage - high]
}

fn suits(range: [f64; 2], voltage: f64) -> bool {
    excesses(range, voltage).iter().all(|it| *it <= ROUNDING_PU)
}

/// What keeping these areas' supplies is worth: first the summaries that hold, and then the areas.
fn worth(
    areas: impl Iterator<Item = usize>,
    is_flexible: impl Fn(usize) -> bool,
) -> (usize, usize) {
    areas.fold((0, 0), |sum, it| {
        (sum.0 + usize::from(is_flexible(it)), sum.1 + 1)
    })
}

impl<'a> Supplies<'a> {
    pub fn new(inputs: &'a Inputs, frozen: &Frozen) -> Self {
        let row = |id: &String| Some(inputs.grid.row(inputs.bus(id)?));
        Self {
            buses: &inputs.grid.case().buses,
            rows: frozen.areas.keys().map(row).collect(),
            ranges: Vec::from_iter(frozen.areas.values().map(|it| it.terms.supply_voltage_pu)),
            causes: vec![None; frozen.areas.len()],
            is_restored: vec![false; frozen.areas.len()],
        }
    }

    pub fn kept(&self, area: usize) -> Option<[f64; 2]> {
        self.ranges[area].filter(|_| self.causes[area].is_none())
    }

    /// Why its summary doesn't hold, if its supply is given up.
    pub fn cause(&self, area: usize) -> Option<&'static str> {
        self.causes[area]
    }

    /// Each one's area, its bus's row and its range.
    fn stated(&self) -> impl Iterator<Item = (usize, usize, [f64; 2])> {
        (0..self.rows.len()).filter_map(|area| Some((area, self.rows[area]?, self.ranges[area]?)))
    }

    /// The same for those that are kept.
    fn each(&self) -> impl Iterator<Item = (usize, usize, [f64; 2])> {
        self.stated().filter(|it| self.causes[it.0].is_none())
    }

    /// Those that a period misses, by being too low and too high.
    fn missed_in(&self, state: &GridState) -> [Vec<usize>; 2] {
        let voltage = |row: usize| state.voltages[row].norm();
        [0, 1].map(|side| {
            let live = self.each().filter(|it| voltage(it.1) > 0.0);
            let missed = live.filter(|it| excesses(it.2, voltage(it.1))[side] > ROUNDING_PU);
            Vec::from_iter(missed.map(|it| it.0))
        })
    }

    /// Keeps at each bus the supplies that share the voltage which suits the most areas.
    pub fn settle_each_bus(&mut self, is_flexible: impl Fn(usize) -> bool) {
        let (mut by_bus, mut lost) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (area, row, [low, high]) in self.each() {
            let range = [
                low.max(self.buses[row].v_min),
                high.min(self.buses[row].v_max),
            ];
            if suits(range, range[0]) {
                by_bus.entry(row).or_default().push((area, range));
            } else {
                lost.push((
                    area,
                    "the supply voltage that it is proved for is outside its bus's limits",
                ));
            }
        }
        for here in by_bus.values() {
            let suited = |voltage: f64| here.iter().filter(move |it| suits(it.1, voltage));
            let lows = here.iter().map(|it| it.1[0]);
            let best = lows.max_by_key(|it| worth(suited(*it).map(|it| it.0), &is_flexible));
            let others = here
                .iter()
                .filter(|it| best.is_some_and(|best| !suits(it.1, best)));
            let cause = "the supply voltage that it is proved for clashes with another area's";
            lost.extend(others.map(|it| (it.0, cause)));
        }
        lost.iter().for_each(|it| self.causes[it.0] = Some(it.1));
    }

    /// Goes by the first period. Later ones are scheduled again before anyone follows them, and may need these areas' help.
    /// Returns whether it gave any up.
    pub fn give_up_missed(
        &mut self,
        outcome: &Outcome,
        is_flexible: impl Fn(usize) -> bool,
    ) -> bool {
        if outcome.violations.is_none() {
            return false;
        }
        let mut sides = self.missed_in(&outcome.periods[0]);
        sides.sort_by_key(|it| worth(it.iter().copied(), &is_flexible));
        // Those that are too low and too high may only be pulling against each other, so one side goes first.
        let [mut missed, greater] = sides;
        if missed.is_empty() {
            missed.extend(greater.into_iter().filter(|it| is_flexible(*it)));
        }
        missed.iter().for_each(|it| self.causes[*it] = Some(UNKEPT));
        !missed.is_empty()
    }

    /// Takes back those of flexible areas that a whole solve's first period keeps after all. Returns whether there were any.
    pub fn restore_kept(&mut self, outcome: &Outcome, is_flexible: impl Fn(usize) -> bool) -> bool {
        let kept = self.stated().filter(|&(area, row, [low, high])| {
            let is_kept = (low - WRITTEN_PU..high + WRITTEN_PU)
                .contains(&outcome.periods[0].voltages[row].norm());
            is_kept && is_flexible(area) && self.causes[area].is_some() && !self.is_restored[area]
        });
        let kept = Vec::from_iter(kept.map(|it| it.0));
        for &area in &kept {
            (self.causes[area], self.is_restored[area]) = (None, true);
        }
        !kept.is_empty()
    }

    /// Takes which buses are live in the first period.
    pub fn on_dead_buses(&self, is_live: &[bool]) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|it| self.rows[*it].is_some_and(|row| !is_live[row]))
    }
}

/// How far each area is from its supply, where its bus's own violation doesn't say so.
pub fn missed(inputs: &Inputs, frozen: &Frozen, periods: &[GridState]) -> Vec<Violation> {
    let (supplies, ids) = (
        Supplies::new(inputs, frozen),
        Vec::from_iter(frozen.areas.keys()),
    );
    let mut all = Vec::new();
    for (area, row, range) in supplies.each() {
        let bus = Element::Bus(supplies.buses[row].id);
        for (period, state) in (0..).zip(periods) {
            let kinds = [Kind::LowVoltage, Kind::HighVoltage].into_iter();
            for (kind, excess) in kinds.zip(excesses(range, state.voltages[row].norm())) {
                let mut listed = state
                    .breaches
                    .iter()
                    .filter(|it| it.kind == kind && it.element == bus);
                if excess > ROUNDING_PU && listed.all(|it| excess > it.excess + ROUNDING_PU) {
                    let element = Element::Area(ids[area].clone());
                    all.push(Violation {
                        kind,
                        element,
                        period,
                        excess,
                    });
                }
            }
        }
    }
    all
}
