//! Full AC power flows of device outputs, eight at a time.

use std::array::from_fn;

use grid::lanes::{C64s, F64s, Simd, dispatch};
use grid::{Complex, Day, Excess, Period};

pub const LANES: usize = C64s::LANES;
/// The last step of a flow moves no voltage by more than this.
const TOLERANCE: f64 = 1e-9;

/// A period, and every flexible device's output in it.
pub type Case<'a> = (&'a Period, &'a [Complex]);
type Exchanges = [Option<Complex>; LANES];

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

    /// Each case's exchange in MVA, if its flow has a solution. It takes 1 to [`LANES`] cases.
    pub fn solve(&mut self, cases: &[Case]) -> Exchanges {
        self.solve_to(cases, TOLERANCE)
    }

    /// The same until no voltage moves by more than `tolerance`, for a caller that judges no limit by it.
    pub fn solve_to(&mut self, cases: &[Case], tolerance: f64) -> Exchanges {
        // Spare lanes repeat a case, so they take no extra rounds.
        let cases: [Case; LANES] = from_fn(|lane| cases[lane % cases.len()]);
        dispatch!(simd => self.inject(simd, cases));
        let exchanges = self.day.flow.solve_lanes(
            &self.injections,
            self.interface,
            &mut self.voltages,
            tolerance,
            &mut self.scratch,
        );
        exchanges.map(|exchange| Some(exchange? * self.day.network.base_mva))
    }

    #[inline(always)]
    fn inject<S: Simd>(&mut self, simd: S, cases: [Case; LANES]) {
        let fixed = cases.map(|case| &case.0.fixed[..self.injections.len()]);
        for (bus, injection) in self.injections.iter_mut().enumerate() {
            *injection = gather(&fixed, bus);
        }
        let outputs = cases.map(|case| &case.1[..self.day.devices.len()]);
        for (index, device) in self.day.devices.iter().enumerate() {
            self.injections[device.bus].accumulate(gather(&outputs, index).load(simd));
        }
    }

    /// The limit that each solved lane keeps worst.
    pub fn worst_limits(&self) -> [Excess; LANES] {
        self.day.flow.worst_limits(&self.voltages)
    }
}

#[inline(always)]
fn gather(lists: &[&[Complex]; LANES], index: usize) -> C64s {
    let mut lanes = C64s::ZERO;
    for (lane, list) in lists.iter().enumerate() {
        lanes.set_lane(lane, list[index]);
    }
    lanes
}
