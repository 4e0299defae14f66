//! What the prover knows about a network, whatever the period.

use grid::{Branch, Complex, Day, Network};

use super::Unproven;
use super::circuit::{Circuit, Terminal, terminals};
use super::disc::{Disc, abs};
use super::sweep::{Sweep, UNIT};
use super::tile::LANES;

/// Covers the roundings in evaluating any one formula of the proof, relative to its terms.
pub const FORMULA_ROUNDING: f32 = 64.0 * UNIT as f32;
/// A current below this share of a limit is taken off the limit, which saves following it.
const NEGLIGIBLE: f64 = 1e-4;

/// A day's network, ready for proofs. Build it once and share it between threads.
#[derive(Clone, Debug)]
pub struct Model<'a> {
    pub(super) day: &'a Day,
    pub(super) gauges: Vec<Gauge>,
    /// Its terminals are the gauges'.
    pub(super) sweep: Sweep,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub(super) idle_current: Disc,
    /// For each bus, its least and greatest voltage, and the size of its leak. They are padded to
    /// whole blocks with buses that stay at the interface's voltage.
    pub(super) lower: Vec<f32>,
    pub(super) upper: Vec<f32>,
    pub(super) leak: Vec<f32>,
}

/// A limit on one terminal's current, scaled to about 1.
#[derive(Clone, Copy, Debug)]
pub(super) struct Gauge {
    pub branch: usize,
    pub terminal: Terminal,
    pub limit: f64,
}

impl<'a> Model<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        let (circuit, buses) = (Circuit::new(day), day.network.buses.len());
        let per_bus = |value: &dyn Fn(usize) -> f64| -> Vec<f32> {
            let padded =
                (0..buses.next_multiple_of(LANES)).map(|bus| if bus < buses { bus } else { 0 });
            padded.map(|bus| value(bus) as f32).collect()
        };
        let gauges = gauges(&day.network, &circuit.no_load);
        let terminals: Vec<Terminal> = gauges.iter().map(|gauge| gauge.terminal).collect();
        Ok(Self {
            day,
            gauges,
            sweep: Sweep::new(&circuit.pivots, &terminals)?,
            idle_current: circuit.leaks[0],
            lower: per_bus(&|bus| circuit.voltage_limits(day, bus)[0]),
            upper: per_bus(&|bus| circuit.voltage_limits(day, bus)[1]),
            leak: per_bus(&|bus| circuit.leaks[bus].most() * f64::from(bus > 0)),
        })
    }
}

/// The tests that together keep every branch within its limits.
fn gauges(network: &Network, no_load: &[Complex]) -> Vec<Gauge> {
    let mut gauges = Vec::new();
    for (index, branch) in network.branches.iter().enumerate() {
        let ends = terminals(branch, no_load);
        for (mut terminal, limit) in ends.into_iter().zip(end_limits(network, branch)) {
            if limit.is_finite() {
                let scale = Disc::exact(limit.recip().into());
                terminal.through = terminal.through * scale;
                terminal.idle = terminal.idle * scale;
                let mut doubt = terminal.idle.radius + 4.0 * UNIT * terminal.idle.most();
                if terminal.idle.most() < NEGLIGIBLE {
                    doubt = std::mem::take(&mut terminal.idle).most();
                }
                let voltage = network.buses[terminal.near].v_max / abs(no_load[terminal.near]);
                gauges.push(Gauge {
                    branch: index,
                    terminal,
                    limit: 1.0 - voltage * doubt,
                });
            }
        }
    }
    gauges
}

/// The two ends' currents differ only by the tap and by what the branch's shunts take. Where that
/// is next to nothing, a limit at the from end alone implies both.
fn end_limits(network: &Network, branch: &Branch) -> [f64; 2] {
    let [from, to] = branch.limits;
    let tap = abs(branch.tap);
    let taken = abs(branch.shunts[0]) * network.buses[branch.from].v_max / tap
        + abs(branch.shunts[1]) * network.buses[branch.to].v_max;
    if taken <= NEGLIGIBLE * to {
        [from.min((to - taken) / tap), f64::INFINITY]
    } else {
        branch.limits
    }
}
