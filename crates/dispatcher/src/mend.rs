//! Moves the devices themselves, where new input has left no blend that carries a period.
//!
//! It solves linear programs over power flows. No proof covers what it finds, so the caller judges that.

use certificate::LANES;
use grid::lanes::{C64s, F64s};
use grid::{Complex, Day, Excess, Limit, Period, PowerFlow};
use linear::Rows;

use crate::Reserves;

/// The devices are moved in so many clusters of neighbours, each tried in turn. Stores have their own.
const CLUSTERS: [usize; 2] = [1, 12];
const MOST_STEPS: usize = 8;
/// The limits that a step looks at, from the worst kept on.
const MOST_LIMITS: usize = 200;
/// A linear program starts with so many of them. Neighbours' limits are nearly the same, so few more are needed.
const FIRST_LIMITS: usize = 8;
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

/// The power flow of each [case](Mender::cases).
struct State {
    /// In MVA, by the last.
    made: Complex,
    voltages: Vec<Vec<Complex>>,
    /// With their cases, and the room that is to be left.
    excesses: Vec<(usize, Excess)>,
}

/// Something that must come to zero or less, and what all of each move adds to it.
struct Breach {
    now: f64,
    slopes: Vec<f64>,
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
        let buses = self.day.network.buses.len();
        let mut voltages = Vec::from_iter(self.cases().map(|_| self.day.flow.cold_start()));
        for _ in 0..MOST_STEPS {
            (self.may_spend)(buses).then_some(())?;
            for (device, output) in outputs.iter_mut().enumerate() {
                *output = self.lawful(device, *output);
            }
            let state = self.solve(&outputs, voltages)?;
            if (state.made - self.target).norm() <= CLOSE
                && state.excesses.iter().all(|it| it.1.amount <= 0.0)
            {
                return Some(outputs);
            }
            let moves = self.moves(&outputs, clusters);
            let limits = state.excesses.len().min(MOST_LIMITS);
            (self.may_spend)(moves.len() * (buses + LIMIT_WORK * limits)).then_some(())?;
            for (one, share) in moves.iter().zip(cheapest_shares(
                &moves,
                self.breaches(&outputs, &state, &moves)?,
            )?) {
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

    /// Each flow and interface voltage at which the limits must hold. The last makes the target.
    fn cases(&self) -> impl Iterator<Item = (&PowerFlow, f64)> {
        let flows = || self.day.flow.edges().iter().chain([&*self.day.flow]);
        let voltages = self.voltages.iter().rev();
        voltages.flat_map(move |&voltage| flows().map(move |flow| (flow, voltage)))
    }

    /// The exchange's miss each way, and then the worst limits.
    fn breaches(&self, outputs: &[Complex], state: &State, moves: &[Move]) -> Option<Vec<Breach>> {
        let mut limits = state.excesses.clone();
        limits.sort_by(|a, b| b.1.amount.total_cmp(&a.1.amount));
        limits.truncate(MOST_LIMITS);
        let misses = |made: Complex| {
            let miss = made - self.target;
            [miss.re, -miss.re, miss.im, -miss.im].map(|it| it - CLOSE / 2.0)
        };
        let excesses = limits.iter().map(|it| it.1.amount + MARGIN);
        let all = misses(state.made).into_iter().chain(excesses);
        let mut breaches = Vec::from_iter(all.map(|now| Breach {
            now,
            slopes: Vec::with_capacity(moves.len()),
        }));
        let (of_exchange, of_limits) = breaches.split_at_mut(4);
        let (day, mut scratch) = (self.day, Vec::new());
        for moves in moves.chunks(LANES) {
            let injections = self.probes(outputs, moves);
            for (case, (flow, voltage)) in self.cases().enumerate() {
                let is_last = case + 1 == state.voltages.len();
                if !is_last && limits.iter().all(|it| it.0 != case) {
                    continue;
                }
                let start = state.voltages[case].iter();
                let mut lanes = Vec::from_iter(start.map(|&it| C64s::splat(it)));
                let made = flow.solve_lanes_with(
                    (&injections, [&self.figures.responses; LANES]),
                    F64s::splat(voltage),
                    &mut lanes,
                    PowerFlow::TOLERANCE,
                    &mut scratch,
                );
                for (lane, made) in made[..moves.len()].iter().enumerate() {
                    let misses = misses((*made)? * day.network.base_mva);
                    for (breach, miss) in of_exchange.iter_mut().zip(misses).filter(|_| is_last) {
                        breach.note_probe(miss);
                    }
                    let voltages = Vec::from_iter(lanes.iter().map(|it| it.lane(lane)));
                    let own = of_limits
                        .iter_mut()
                        .zip(&limits)
                        .filter(|it| it.1.0 == case);
                    for (breach, &(_, Excess { limit, .. })) in own {
                        let excess = day.network.excess(limit, &voltages);
                        breach.note_probe(excess + self.room_at(limit) + MARGIN);
                    }
                }
            }
        }
        Some(breaches)
    }

    /// The injections with a little of one move in each lane. Spare lanes repeat the last.
    fn probes(&self, outputs: &[Complex], moves: &[Move]) -> Vec<C64s> {
        let mut lanes = vec![C64s::ZERO; self.day.network.buses.len()];
        for lane in 0..LANES {
            let mut outputs = outputs.to_vec();
            moves[lane.min(moves.len() - 1)].apply(&mut outputs, PROBE);
            let own = self.day.injections(self.figures, &outputs);
            for (all, own) in lanes.iter_mut().zip(own) {
                all.set_lane(lane, own);
            }
        }
        lanes
    }

    fn room_at(&self, limit: Limit) -> f64 {
        self.room.map_or(0.0, |(it, times)| times * it.at(limit))
    }

    /// Each case starts from its own `voltages`.
    fn solve(&self, outputs: &[Complex], mut voltages: Vec<Vec<Complex>>) -> Option<State> {
        let (day, injections) = (self.day, self.day.injections(self.figures, outputs));
        let (mut made, mut excesses) = (Complex::ZERO, Vec::new());
        for (case, ((flow, voltage), own)) in self.cases().zip(&mut voltages).enumerate() {
            made = flow.solve_with((&injections, &self.figures.responses), voltage, own)?;
            excesses.extend(day.network.excesses(own).map(|it| {
                let amount = it.amount + self.room_at(it.limit);
                (case, Excess { amount, ..it })
            }));
        }
        Some(State {
            made: made * day.network.base_mva,
            excesses,
            voltages,
        })
    }
}

impl Breach {
    /// Takes what it comes to with a little of the next move.
    fn note_probe(&mut self, probed: f64) {
        self.slopes.push((probed - self.now) / PROBE);
    }

    fn after(&self, shares: &[f64]) -> f64 {
        let terms = self.slopes.iter().zip(shares);
        self.now + terms.map(|(slope, share)| slope * share).sum::<f64>()
    }
}

/// The cheapest share of each move that would end the `breaches`, if their effects were linear.
///
/// The solver's time grows with its rows, so it gets the first few, and then only those that its answer breaks.
fn cheapest_shares(moves: &[Move], mut breaches: Vec<Breach>) -> Option<Vec<f64>> {
    // One that the moves can't reach needs no row.
    breaches.retain(|it| it.now + it.slopes.iter().map(|it| it.max(0.0)).sum::<f64>() > 0.0);
    let mut rows = Rows::default();
    for column in 0..moves.len() {
        rows.push([(column, -1.0)], 0.0);
        rows.push([(column, 1.0)], 1.0);
    }
    let total = moves.iter().map(|it| it.cost).reduce(f64::max)?;
    let costs = Vec::from_iter(moves.iter().map(|it| it.cost / total));
    let (mut count, mut most) = (breaches.len(), 4 + FIRST_LIMITS);
    loop {
        for breach in breaches.drain(..count.min(most)) {
            rows.push(breach.slopes.into_iter().enumerate(), -breach.now);
        }
        let shares = (rows.minimise(&costs, 1e-9)).filter(|it| rows.breach(it) <= MARGIN)?;
        breaches.sort_by(|a, b| b.after(&shares).total_cmp(&a.after(&shares)));
        count = breaches.partition_point(|it| it.after(&shares) > MARGIN / 100.0);
        if count == 0 {
            return Some(shares);
        }
        most *= 2;
    }
}

#[test]
fn a_limit_that_only_the_first_answer_breaks_is_kept_too() {
    let moves = [1.0, 2.0].map(|cost| Move {
        changes: Vec::new(),
        cost,
    });
    let breach = |now: f64, slopes: [f64; 2]| Breach {
        now,
        slopes: slopes.into(),
    };
    // Together the moves must come to 0.8, and the last limit allows the cheap one 0.3.
    let mut breaches = Vec::from_iter((0..50).map(|_| breach(0.8, [-1.0, -1.0])));
    breaches.push(breach(-0.3, [1.0, 0.0]));
    let shares = cheapest_shares(&moves, breaches).unwrap();
    assert!((shares[0] - 0.3).abs() + (shares[1] - 0.5).abs() < 1e-6);
}
