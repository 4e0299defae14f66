//! One period's dispatch on one island as a contingency finds it, and what one changes.

use grid::Complex;

use super::jacobian::{Equations, Powers};
use super::{Doubt, Outage, TRIALS, Topology, newton};
use crate::{GridState, Outlook, Role, Transmission};

/// Stands in for a limit that is infinite.
const MOST_OUTPUT: f64 = 1e6;
/// The most that a DC line's power may change by. That isn't studied at its other end.
const SLIGHT_MW: f64 = 1.0;
const HALVINGS: usize = 6;

pub struct Point<'a> {
    pub grid: &'a Transmission,
    pub topology: &'a Topology,
    pub state: &'a GridState,
    /// By row, those that run on this island.
    pub units: Vec<Option<Unit>>,
    pub voltages: Vec<Complex>,
    pub(super) equations: Equations,
    pub(super) powers: Powers,
    /// How many generators hold each bus's voltage, and how many have a weight.
    holders: Vec<usize>,
    responders: usize,
    /// If none has, the DC lines' ends. The first that is left takes up a slight imbalance.
    converters: Vec<Converter>,
}

struct Converter {
    row: usize,
    bus: usize,
    /// How far its Q may fall and rise, in Mvar.
    room: [f64; 2],
}

impl Converter {
    fn holds(&self, bus: usize) -> bool {
        self.bus == bus && self.room[0] < self.room[1]
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Unit {
    pub bus: usize,
    pub output: Complex,
    /// The least and the most MW.
    pub range: [f64; 2],
    /// Its share of the response, and its share once every generator with one of those is lost.
    pub weights: [f64; 2],
    pub holds_voltage: bool,
}

/// One power flow to solve.
#[derive(Clone)]
pub struct Trial<'a> {
    pub outage: &'a Outage,
    /// What is drawn at these buses besides.
    pub drawn: Vec<(usize, Complex)>,
    /// The buses that no longer keep their voltage.
    pub released: Vec<usize>,
    /// Which of each unit's weights counts.
    pub weighting: usize,
    /// The weight that these buses lose.
    pub(super) unweighted: Vec<(usize, f64)>,
}

impl<'a> Point<'a> {
    /// `responses` has the generators' stated weights.
    pub fn new(
        (grid, topology): (&'a Transmission, &'a Topology),
        outlook: &Outlook,
        responses: &[f64],
        state: &'a GridState,
    ) -> Self {
        let (case, size) = (grid.case(), grid.pattern.size());
        let unit = |(row, unit): (usize, &grid::matpower::Generator)| {
            let runs = unit.in_service && !outlook.generators_out.contains(&row);
            let bus = grid.numbers[unit.bus].filter(|bus| runs && topology.is_live[*bus])?;
            let range = outlook.output_range(case, row);
            let range = range.map(|mw| mw.clamp(-MOST_OUTPUT, MOST_OUTPUT));
            let role = Role::of(case, row, outlook);
            Some(Unit {
                bus,
                output: state.generation[row],
                range,
                weights: role.weights(*responses.get(row).unwrap_or(&0.0), range),
                holds_voltage: role.holds_voltage(unit),
            })
        };
        let mut units: Vec<_> = case.generators.iter().enumerate().map(unit).collect();
        let sums = [0, 1].map(|kind| units.iter().flatten().map(|it| it.weights[kind]).sum());
        let [stated, ranges]: [f64; 2] = sums;
        let (mut weights, mut holders) = (vec![0.0; size], vec![0; size]);
        for unit in units.iter_mut().flatten() {
            let by_range = unit.weights[1] / ranges.max(f64::MIN_POSITIVE);
            unit.weights = match stated > 0.0 {
                true => [unit.weights[0] / stated, by_range],
                false => [by_range; 2],
            };
            weights[unit.bus] += unit.weights[0];
            holders[unit.bus] += usize::from(unit.holds_voltage);
        }
        let has_responder = weights.iter().any(|it| *it > 0.0);
        let ends = (case.dc_lines.iter().enumerate())
            .filter(|(row, it)| {
                !has_responder && it.in_service && !outlook.dc_lines_out.contains(row)
            })
            .flat_map(|(row, it)| {
                [0, 1].map(|end| {
                    let bus = grid.numbers[it.buses[end]].filter(|bus| topology.is_live[*bus])?;
                    let room = it.q_ranges[end].map(|mvar| mvar + state.dc_flows[row][end].im);
                    Some(Converter { row, bus, room })
                })
            });
        let converters = Vec::from_iter(ends.flatten());
        for it in &converters {
            weights[converters[0].bus] = 1.0;
            holders[it.bus] += usize::from(it.holds(it.bus));
        }
        let mut voltages = vec![Complex::ONE; size];
        for (bus, voltage) in grid.numbers.iter().zip(&state.voltages) {
            if let Some(bus) = bus.filter(|bus| topology.is_live[*bus]) {
                voltages[bus] = *voltage;
            }
        }
        let equations = Equations {
            is_live: topology.is_live.clone(),
            is_closed: topology.is_closed.clone(),
            is_held: holders.iter().map(|count| *count > 0).collect(),
            weights,
            fading: Default::default(),
        };
        Self {
            grid,
            topology,
            state,
            responders: units
                .iter()
                .flatten()
                .filter(|it| it.weights[0] > 0.0)
                .count(),
            units,
            powers: Powers::at(grid, &equations, &voltages),
            voltages,
            equations,
            holders,
            converters,
        }
    }

    /// Only Newton's method knows what they can do.
    pub(super) fn rests_on_converters(&self) -> bool {
        !self.converters.is_empty()
    }

    fn converters_after(&self, outage: &Outage) -> impl Iterator<Item = &Converter> + Clone {
        let is_left = |it: &&Converter| !outage.dc_lines.contains(&it.row) && !outage.loses(it.bus);
        self.converters.iter().filter(is_left)
    }

    /// The bus of the converter that takes up the imbalance, on an island that rests on DC lines.
    pub(super) fn balancing_converter(&self, outage: &Outage) -> Option<usize> {
        self.converters_after(outage).next().map(|it| it.bus)
    }

    /// Whether anything on the island can give this response.
    pub(super) fn can_give(&self, trial: &Trial, mw: f64) -> bool {
        self.converters.is_empty()
            || self.balancing_converter(trial.outage).is_some() && mw.abs() <= SLIGHT_MW
    }

    /// Whether an island that rests on converters has no bus left that keeps its voltage.
    pub(super) fn is_unheld(&self, trial: &Trial) -> bool {
        let is_held = |bus: usize| {
            self.holders[bus] > 0 && !trial.outage.loses(bus) && !trial.released.contains(&bus)
        };
        self.rests_on_converters() && !(0..self.holders.len()).any(is_held)
    }

    /// A bus that only converters hold, though they can't give the `rise` in its Q, and what they can give.
    pub(super) fn spent_converters(
        &self,
        trial: &Trial,
        rise: impl Fn(usize) -> f64,
    ) -> Option<(usize, f64)> {
        let left = self.converters_after(trial.outage);
        left.clone().find_map(|&Converter { bus, .. }| {
            let has_help = self.running().any(|(row, it)| {
                it.bus == bus && it.holds_voltage && !trial.outage.generators.contains(&row)
            });
            let room = |side: usize| {
                left.clone()
                    .filter(|it| it.bus == bus)
                    .map(|it| it.room[side])
                    .sum::<f64>()
            };
            let given = rise(bus).max(room(0)).min(room(1));
            let is_spent = (given - rise(bus)).abs() > SLIGHT_MW && !trial.released.contains(&bus);
            (is_spent && !has_help).then_some((bus, given))
        })
    }

    /// The largest share of every bus's power at which a contingency that leaves no power flow would leave one.
    pub fn share_that_outlasts(&self, contingency: usize) -> f64 {
        let (mut share, mut step) = (0.0, 1.0);
        for _ in 0..HALVINGS {
            step /= 2.0;
            if self.outlasts(contingency, share + step) {
                share += step;
            }
        }
        share
    }

    /// Whether a contingency leaves a power flow with every bus's power at this multiple.
    pub fn outlasts(&self, contingency: usize, multiple: f64) -> bool {
        let mut trial = self.trial(contingency);
        let buses = (0..self.voltages.len()).filter(|it| self.keeps(trial.outage, *it));
        let less = buses.map(|bus| (bus, (1.0 - multiple) * self.powers.drawn[bus]));
        trial.drawn.extend(less);
        newton::solve(self, &trial, |_| Complex::ZERO, 0.0).is_some()
    }

    /// With their rows.
    pub fn running(&self) -> impl Iterator<Item = (usize, &Unit)> {
        let units = self.units.iter().enumerate();
        units.filter_map(|(row, unit)| Some((row, unit.as_ref()?)))
    }

    /// The power that enters each end of a branch.
    pub fn flow(&self, place: usize) -> [Complex; 2] {
        self.powers.ends[place].map(|end| end.power)
    }

    /// Whether a bus is still live after this outage.
    pub fn keeps(&self, outage: &Outage, bus: usize) -> bool {
        self.topology.is_live[bus] && !outage.loses(bus)
    }

    /// The branch ends that this outage takes from the buses that stay live: place, end and bus.
    pub fn opened(&self, outage: &Outage) -> impl Iterator<Item = (usize, usize, usize)> {
        let places = outage.branches.iter();
        let ends =
            places.flat_map(|&at| [0, 1].map(|end| (at, end, self.grid.branches[at].buses[end])));
        ends.filter(|it| !outage.loses(it.2))
    }

    pub fn trial(&self, contingency: usize) -> Trial<'a> {
        self.trial_of(&self.topology.outages[contingency])
    }

    /// Some contingencies and their trials, as many at a time as a sweep solves.
    pub fn in_batches(
        &self,
        contingencies: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = (Vec<usize>, Vec<Trial<'a>>)> {
        let mut all = Vec::from_iter(contingencies.map(|it| (it, self.trial(it))));
        all.sort_by_cached_key(|it| self.likeness(&it.1));
        let mut all = all.into_iter();
        std::iter::from_fn(move || (all.len() > 0).then(|| all.by_ref().take(TRIALS).unzip()))
    }

    /// Sixteen take as many steps as their hardest, and share more of their work if they are near each
    /// other. So they are in order of about how much they move, and then of where.
    pub fn likeness(&self, trial: &Trial) -> (u32, usize) {
        let opened = self.opened(trial.outage);
        let opened = opened.map(|(place, end, bus)| (bus, self.flow(place)[end]));
        let moved = opened.chain(trial.drawn.iter().copied());
        let (bus, mva) = moved.fold((0, 0.0), |sum, it| (it.0, sum.1 + it.1.l1_norm()));
        ((mva as u64).max(1).ilog2(), bus)
    }

    /// What else may trip, given how far each branch's flow may be out, in MVA, and each generator's P and Q.
    pub fn doubts(
        &self,
        trial: &Trial,
        of_branch: impl Fn(usize) -> f64,
        of_unit: impl Fn(usize) -> Complex,
    ) -> Vec<Doubt> {
        let outage = trial.outage;
        let branches = outage.branches.iter().map(|&place| {
            let ends = self.grid.branches[place].buses.into_iter().zip([-1.0, 1.0]);
            Doubt {
                drawn: ends.filter(|it| !outage.loses(it.0)).collect(),
                size: Complex::new(1.0, 1.0) * of_branch(place),
            }
        });
        let units = outage.generators.iter().filter_map(|&row| {
            let unit = self.units[row].filter(|it| !outage.loses(it.bus))?;
            Some(Doubt {
                drawn: vec![(unit.bus, 1.0)],
                size: of_unit(row),
            })
        });
        branches.chain(units).collect()
    }

    pub fn trial_of<'o>(&self, outage: &'o Outage) -> Trial<'o> {
        let lost = || outage.generators.iter().filter_map(|row| self.units[*row]);
        let responders = lost().filter(|it| it.weights[0] > 0.0).count();
        let mut trial = Trial {
            outage,
            drawn: Vec::new(),
            released: Vec::new(),
            weighting: usize::from(responders == self.responders && self.converters.is_empty()),
            unweighted: Vec::new(),
        };
        for unit in lost().filter(|it| !outage.loses(it.bus)) {
            trial.drawn.push((unit.bus, unit.output));
            if unit.weights[0] > 0.0 {
                trial.unweighted.push((unit.bus, unit.weights[0]));
            }
        }
        let tripped = self
            .converters
            .iter()
            .filter(|it| outage.dc_lines.contains(&it.row) && it.holds(it.bus));
        let units = lost().filter(|it| it.holds_voltage).map(|it| it.bus);
        let unheld = units.chain(tripped.map(|it| it.bus));
        for bus in unheld.clone().filter(|it| !outage.loses(*it)) {
            let is_last = unheld.clone().filter(|it| *it == bus).count() == self.holders[bus];
            if is_last && !trial.released.contains(&bus) {
                trial.released.push(bus);
            }
        }
        for &row in &outage.dc_lines {
            let buses = self.grid.case().dc_lines[row].buses.into_iter();
            for (bus, power) in buses.zip(self.state.dc_flows[row]) {
                let bus = self.grid.numbers[bus].filter(|bus| self.keeps(outage, *bus));
                trial.drawn.extend(bus.map(|bus| (bus, -power)));
            }
        }
        trial
    }
}
