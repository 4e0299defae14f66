//! Moves the devices themselves, where new input has left no blend that carries a period.
//!
//! It solves linear programs over power flows. No proof covers what it finds, so the caller judges that.

use grid::{Complex, Day, Period};
use linear::Rows;

use crate::Reserves;

/// The devices are moved in so many clusters of neighbours, each tried in turn. Stores have their own.
const CLUSTERS: [usize; 2] = [1, 12];
const MOST_STEPS: usize = 8;
/// The limits that a step looks at, from the worst kept on.
const MOST_LIMITS: usize = 200;
/// Each takes about as long as so many buses of a power flow.
const LIMIT_WORK: usize = 10;
/// How far inside them it aims, per unit.
const MARGIN: f64 = 1e-6;
/// How far the exchange may miss, in MVA.
const CLOSE: f64 = 1e-4;
/// The share of a move that is tried, to find what it does.
const PROBE: f64 = 1e-3;
/// Later periods count on the stores' energy, so moving their P costs this many times more.
const STORE_COST: f64 = 4.0;

pub struct Mender<'a> {
    pub day: &'a Day,
    pub figures: &'a Period,
    /// The interface's, at each of which the limits must hold. The first makes the target.
    pub voltages: &'a [f64],
    /// Each device's least and most P, within its energy limits.
    pub powers: &'a [[f64; 2]],
    /// In MVA.
    pub target: Complex,
    /// What to leave at each limit for a proof, and the multiple of that.
    pub room: Option<(&'a Reserves, f64)>,
    /// Hears the work of each step, about in buses solved, and may end the search.
    pub may_spend: &'a dyn Fn(usize) -> bool,
}

/// A solved power flow.
struct State {
    /// In MVA.
    made: Complex,
    voltages: Vec<Complex>,
    excesses: Vec<f64>,
}

/// Takes some devices as far as they can go one way.
struct Move {
    changes: Vec<(usize, Complex)>,
    cost: f64,
}

impl Move {
    fn apply(&self, outputs: &mut [Complex], share: f64) {
        for &(device, change) in &self.changes {
            outputs[device] += change * share;
        }
    }
}

impl Mender<'_> {
    /// Outputs near `start` that make the target, and keep the limits of the network and the devices.
    pub fn mend(&self, start: &[Complex]) -> Option<Vec<Complex>> {
        if self.powers.iter().any(|[least, most]| least > most) {
            return None;
        }
        let from_start = |count| self.descend(start.to_vec(), &self.clusters(count));
        CLUSTERS.into_iter().find_map(from_start)
    }

    fn descend(&self, mut outputs: Vec<Complex>, clusters: &[Vec<usize>]) -> Option<Vec<Complex>> {
        let mut voltages = self.day.flow.cold_start();
        for _ in 0..MOST_STEPS {
            (self.may_spend)(voltages.len()).then_some(())?;
            for (device, output) in outputs.iter_mut().enumerate() {
                *output = self.lawful(device, *output);
            }
            let state = self.solve(&outputs, voltages)?;
            if (state.made - self.target).norm() <= CLOSE
                && state.excesses.iter().all(|it| *it <= 0.0)
            {
                return Some(outputs);
            }
            let moves = self.moves(&outputs, clusters);
            let limits = state.excesses.len().min(MOST_LIMITS);
            (self.may_spend)(moves.len() * (state.voltages.len() + LIMIT_WORK * limits))
                .then_some(())?;
            for (one, share) in moves.iter().zip(self.shares(&outputs, &state, &moves)?) {
                one.apply(&mut outputs, share);
            }
            voltages = state.voltages;
        }
        None
    }

    fn clusters(&self, count: usize) -> Vec<Vec<usize>> {
        let devices = &self.day.devices;
        let mut order = Vec::from_iter(0..devices.len());
        order.sort_by_key(|&it| devices[it].bus);
        let (stores, others): (Vec<_>, _) =
            order.iter().partition(|&&it| devices[it].store.is_some());
        let split = |all: Vec<usize>| {
            let size = all.len().div_ceil(count).max(1);
            Vec::from_iter(all.chunks(size).map(<[_]>::to_vec))
        };
        [stores, others].map(split).concat()
    }

    /// Its P comes first, as far as its circle leaves it a lawful Q.
    fn lawful(&self, index: usize, output: Complex) -> Complex {
        let (device, [least, most]) = (&self.day.devices[index], self.powers[index]);
        let p = output.re.clamp(least, most);
        let room = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
        let [q_min, q_max] = device.q_range_at(p, self.figures.p_max[index]);
        Complex::new(p, output.im.clamp(-room, room).clamp(q_min, q_max))
    }

    /// Each cluster's P and Q, up and down.
    fn moves(&self, outputs: &[Complex], clusters: &[Vec<usize>]) -> Vec<Move> {
        let mut moves = Vec::new();
        for cluster in clusters {
            for way in [Complex::ONE, -Complex::ONE, Complex::I, -Complex::I] {
                let change = |&it: &usize| {
                    (
                        it,
                        self.lawful(it, outputs[it] + way * f64::MAX.sqrt()) - outputs[it],
                    )
                };
                let changes = Vec::from_iter(cluster.iter().map(change));
                let is_energy = way.im == 0.0 && self.day.devices[cluster[0]].store.is_some();
                let size: f64 = changes.iter().map(|it| it.1.norm()).sum();
                let cost = size * if is_energy { STORE_COST } else { 1.0 };
                moves.extend((size > 0.0).then_some(Move { changes, cost }));
            }
        }
        moves
    }

    /// The cheapest share of each move that would do, if their effects were linear.
    fn shares(&self, outputs: &[Complex], state: &State, moves: &[Move]) -> Option<Vec<f64>> {
        let mut limits = Vec::from_iter(0..state.excesses.len());
        limits.sort_by(|&a, &b| state.excesses[b].total_cmp(&state.excesses[a]));
        limits.truncate(MOST_LIMITS);
        // Each of these must come to zero or less.
        let breaches = |state: &State| {
            let miss = state.made - self.target;
            let misses = [miss.re, -miss.re, miss.im, -miss.im].map(|it| it - CLOSE / 2.0);
            let excesses = limits.iter().map(|&it| state.excesses[it] + MARGIN);
            Vec::from_iter(excesses.chain(misses))
        };
        let probe = |one: &Move| {
            let mut outputs = outputs.to_vec();
            one.apply(&mut outputs, PROBE);
            Some(breaches(&self.solve(&outputs, state.voltages.clone())?))
        };
        let probed: Vec<_> = moves.iter().map(probe).collect::<Option<_>>()?;
        let mut rows = Rows::default();
        for (row, now) in breaches(state).into_iter().enumerate() {
            let slopes = probed.iter().map(|it| (it[row] - now) / PROBE);
            // A limit that the moves can't reach would only slow the solver.
            if now + slopes.clone().map(|it| it.max(0.0)).sum::<f64>() > 0.0 {
                rows.push(slopes.enumerate(), -now);
            }
        }
        for column in 0..moves.len() {
            rows.push([(column, -1.0)], 0.0);
            rows.push([(column, 1.0)], 1.0);
        }
        let total = moves.iter().map(|it| it.cost).reduce(f64::max)?;
        let costs = Vec::from_iter(moves.iter().map(|it| it.cost / total));
        (rows.minimise(&costs, 1e-9)).filter(|shares| rows.breach(shares) <= MARGIN)
    }

    fn solve(&self, outputs: &[Complex], mut voltages: Vec<Complex>) -> Option<State> {
        let (day, injections) = (self.day, self.day.injections(self.figures, outputs));
        let (mut made, mut excesses) = (Complex::ZERO, Vec::new());
        let room = |limit| self.room.map_or(0.0, |(it, times)| times * it.at(limit));
        for &voltage in self.voltages.iter().rev() {
            for flow in day.flow.edges().iter().chain([&*day.flow]) {
                made = flow.solve_with(
                    (&injections, &self.figures.responses),
                    voltage,
                    &mut voltages,
                )?;
                excesses.extend(
                    day.network
                        .excesses(&voltages)
                        .map(|it| it.amount + room(it.limit)),
                );
            }
        }
        Some(State {
            made: made * day.network.base_mva,
            excesses,
            voltages,
        })
    }
}
