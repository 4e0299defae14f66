//! What the prover knows about a day before it sees any witness.

use grid::lanes::{C32s, F32s};
use grid::{Branch, Complex, Day, Limit, Network, Period};
use num_complex::Complex32;

use super::Unproven;
use super::circuit::{Circuit, Terminal, terminals};
use super::disc::{Disc, abs};
use super::sweep::{Sweep, UNIT};
use super::tile::{LANES, blocks};

/// Covers the roundings in evaluating any one formula of the proof, relative to its terms.
pub const FORMULA_ROUNDING: f32 = 64.0 * UNIT as f32;
/// A current below this share of a limit is taken off the limit, which saves following it.
const NEGLIGIBLE: f64 = 1e-4;

/// A day's network, ready for proofs. Build it once and share it between threads.
///
/// The *quantities* that it watches are every bus's voltage, then every branch current that could
/// reach its limit on this day. Both parts are padded to whole blocks.
#[derive(Clone, Debug)]
pub struct Model<'a> {
    pub(super) day: &'a Day,
    pub(super) sweep: Sweep,
    /// Rounding in the sweep and in one formula, as a share of a current.
    pub(super) rounding: f32,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub(super) idle_current: Disc,
    /// For each quantity, its value in that state.
    pub(super) idle: Vec<C32s>,
    /// For each quantity, its greatest magnitude.
    pub(super) upper: Vec<F32s>,
    /// For each bus, its least voltage.
    pub(super) lower: Vec<F32s>,
    /// For each bus, the most that its loads and devices can inject or draw.
    pub(super) capacity: Vec<F32s>,
    /// For each bus, the power that rounding and its leak may add to its injection.
    pub(super) noise: Vec<F32s>,
    /// For each bus, the size of its leak.
    pub(super) leak: Vec<F32s>,
    /// For each watched current, its branch.
    pub(super) branches: Vec<usize>,
}

/// A limit on one terminal's current, scaled to about 1.
#[derive(Clone, Copy)]
struct Gauge {
    branch: usize,
    terminal: Terminal,
    limit: f64,
}

impl<'a> Model<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        let network = &day.network;
        let circuit = Circuit::new(day);
        let no_load = &circuit.no_load;
        let per_bus = |value: &dyn Fn(usize) -> f64| -> Vec<f32> {
            (0..no_load.len()).map(|bus| value(bus) as f32).collect()
        };
        let lower = per_bus(&|bus| circuit.voltage_limits(day, bus)[0]);
        let upper = per_bus(&|bus| circuit.voltage_limits(day, bus)[1]);
        let leak = per_bus(&|bus| circuit.leaks[bus].most() * f64::from(bus > 0));
        let capacity = capacities(day);
        let mut terms = vec![8.0; no_load.len()];
        for device in &day.devices {
            terms[device.bus] += 1.0;
        }
        let leaked = |bus: usize| f64::from(leak[bus] * upper[bus] * upper[bus]);
        let noise = per_bus(&|bus| terms[bus] * UNIT * capacity[bus] + leaked(bus) + 1e-15);

        let currents = per_bus(&|bus| (capacity[bus] + leaked(bus)) / f64::from(lower[bus]));
        let gauges = reachable(&circuit, gauges(network, no_load), &currents, day.band[1])?;
        let sweep = sweep_for(&circuit, &gauges)?;

        let mut idle = vec![C32s::splat(Complex32::ONE); lower.len().div_ceil(LANES)];
        for chunk in gauges.chunks(LANES) {
            let mut block = C32s::ZERO;
            for (lane, gauge) in chunk.iter().enumerate() {
                block.set_lane(lane, super::narrow(gauge.terminal.idle.centre));
            }
            idle.push(block);
        }
        let limits: Vec<f32> = gauges.iter().map(|gauge| gauge.limit as f32).collect();
        Ok(Self {
            day,
            rounding: sweep.rounding as f32 + FORMULA_ROUNDING,
            sweep,
            idle_current: circuit.leaks[0],
            idle,
            upper: [blocks(&upper, 1.5), blocks(&limits, 1.0)].concat(),
            lower: blocks(&lower, 0.5),
            capacity: blocks(&per_bus(&|bus| capacity[bus]), 0.0),
            noise: blocks(&noise, 0.0),
            leak: blocks(&leak, 0.0),
            branches: gauges.iter().map(|gauge| gauge.branch).collect(),
        })
    }

    pub(super) fn bus_blocks(&self) -> usize {
        self.lower.len()
    }

    pub(super) fn quantity_blocks(&self) -> usize {
        self.upper.len()
    }

    /// The limits are each quantity's upper one, then each bus's lower one.
    pub(super) fn limit_blocks(&self) -> usize {
        self.quantity_blocks() + self.bus_blocks()
    }

    /// The limit at a position in those blocks. Padding stands for the entry before it.
    pub(super) fn limit(&self, position: usize) -> Limit {
        let last_bus = self.day.network.buses.len() - 1;
        let (currents, lows) = (self.bus_blocks() * LANES, self.quantity_blocks() * LANES);
        if position >= lows {
            Limit::LowVoltage((position - lows).min(last_bus))
        } else if position >= currents {
            Limit::Current(self.branches[(position - currents).min(self.branches.len() - 1)])
        } else {
            Limit::HighVoltage(position.min(last_bus))
        }
    }
}

/// For each bus, the largest injection of the day, forecast error included.
fn capacities(day: &Day) -> Vec<f64> {
    let mut fixed = vec![0.0_f64; day.network.buses.len()];
    let mut doubt = fixed.clone();
    let mut devices = vec![0.0_f64; day.devices.len()];
    for period in (0..day.periods).map(|period| day.period(period)) {
        for (most, power) in fixed.iter_mut().zip(&period.fixed) {
            *most = most.max(power.norm_sqr());
        }
        for (most, radius) in doubt.iter_mut().zip(&period.uncertainty) {
            *most = most.max(*radius);
        }
        for (index, most) in devices.iter_mut().enumerate() {
            *most = most.max(corner(day, &period, index).norm_sqr());
        }
    }
    let mut total: Vec<f64> = (fixed.iter().zip(doubt))
        .map(|(square, radius)| square.sqrt() + radius)
        .collect();
    for (device, square) in day.devices.iter().zip(devices) {
        total[device.bus] += square.sqrt().min(device.s_max);
    }
    // Outputs on a limit may round to just beyond it.
    total.iter().map(|power| power * 1.0001).collect()
}

/// The largest |P| and |Q| that a device may give in a period.
#[inline(always)]
pub fn corner(day: &Day, period: &Period, index: usize) -> Complex {
    let device = &day.devices[index];
    Complex::new(
        period.p_max[index].max(-period.p_min[index]),
        device.q_max.max(-device.q_min),
    )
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

/// Drops the limits that hold for any injected currents up to the given sizes.
fn reachable(
    circuit: &Circuit,
    gauges: Vec<Gauge>,
    currents: &[f32],
    interface_voltage: f64,
) -> Result<Vec<Gauge>, Unproven> {
    let sweep = sweep_for(circuit, &gauges)?;
    let bounds = sweep.bound_one(currents.iter().copied());
    let slack = 1.0001 + 2.0 * sweep.rounding;
    let paired = (gauges.into_iter()).zip(&bounds[sweep.first_terminal..]);
    let kept = paired.filter(|&(gauge, &bound)| {
        (gauge.terminal.idle.most() * interface_voltage + f64::from(bound)) * slack > gauge.limit
    });
    Ok(kept.map(|(gauge, _)| gauge).collect())
}

fn sweep_for(circuit: &Circuit, gauges: &[Gauge]) -> Result<Sweep, Unproven> {
    let terminals: Vec<Terminal> = gauges.iter().map(|gauge| gauge.terminal).collect();
    Sweep::new(&circuit.pivots, &terminals)
}
