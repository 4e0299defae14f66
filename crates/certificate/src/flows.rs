//! Full AC power flows of device outputs, eight at a time.

use grid::lanes::{C64s, F64s};
use grid::{Complex, Day, Excess, Period};

pub const LANES: usize = C64s::LANES;
/// The last step of a flow moves no voltage by more than this.
const TOLERANCE: f64 = 1e-9;

/// Each lane starts from its last solution.
pub struct Flows<'a> {
    day: &'a Day,
    interface: F64s,
    injections: Vec<C64s>,
    voltages: Vec<C64s>,
    scratch: Vec<C64s>,
}

impl<'a> Flows<'a> {
    pub fn new(day: &'a Day, interface_voltage: f64) -> Self {
        Self {
            day,
            interface: F64s::splat(interface_voltage),
            injections: vec![C64s::ZERO; day.network.buses.len()],
            voltages: day.flow.cold_start_lanes(),
            scratch: Vec::new(),
        }
    }

    pub fn load(&mut self, lane: usize, period: &Period, outputs: &[Complex]) {
        for (lanes, injection) in self
            .injections
            .iter_mut()
            .zip(self.day.injections(period, outputs))
        {
            lanes.set_lane(lane, injection);
        }
    }

    /// Each lane's exchange in MVA, if its flow has a solution.
    pub fn solve(&mut self) -> [Option<Complex>; LANES] {
        let Self {
            day,
            injections,
            voltages,
            scratch,
            ..
        } = self;
        let exchanges =
            day.flow
                .solve_lanes(injections, self.interface, voltages, TOLERANCE, scratch);
        exchanges.map(|exchange| Some(exchange? * day.network.base_mva))
    }

    /// The limit that each solved lane keeps worst.
    pub fn worst_limits(&self) -> [Excess; LANES] {
        self.day.flow.worst_limits(&self.voltages)
    }
}
