//! Full AC power flows of device outputs, eight at a time.

use std::array::from_fn;

use grid::lanes::{C64, C64s, F64s, Simd, dispatch};
use grid::{Complex, Day, Excess, Period, PowerFlow, Response};

use crate::failure::{ALLOWED_MISS, ROUNDING};

pub const LANES: usize = C64s::LANES;
/// The last step of a flow moves no voltage by more than this.
const TOLERANCE: f64 = 1e-9;

/// A period, and every flexible device's output in it.
pub type Case<'a> = (&'a Period, &'a [Complex]);
type Exchanges = [Option<Complex>; LANES];

/// Why a power flow refuses some outputs.
pub enum Breach {
    /// A limit of the network, by name.
    Network(String),
    /// A limit on the exchange, and how far it is passed, in MVA.
    Exchange(String, f64),
    /// How far the exchange is from its setpoint, in MVA.
    Miss(f64),
}

/// Each lane starts from its last solution.
pub struct Flows<'a> {
    day: &'a Day,
    /// Each device's.
    buses: Vec<usize>,
    interface: F64s,
    injections: Vec<C64s>,
    voltages: Vec<C64s>,
    scratch: Vec<C64s>,
}

impl<'a> Flows<'a> {
    pub fn new(day: &'a Day, interface_voltage: f64) -> Self {
        Self {
            day,
            buses: day.devices.iter().map(|it| it.bus).collect(),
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
        self.settle(responses(&cases), tolerance)
    }

    /// The same with every device on its plan.
    pub fn solve_plans(&mut self, periods: [usize; LANES]) -> Exchanges {
        self.day.inject_plans(periods, &mut self.injections);
        let responses = periods.map(|it| self.day.responses(it));
        self.settle(responses.each_ref().map(Vec::as_slice), TOLERANCE)
    }

    fn settle(&mut self, responses: [&[Response]; LANES], tolerance: f64) -> Exchanges {
        let exchanges = self.day.flow.solve_lanes_with(
            (&self.injections, responses),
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
            injection.store(gather(simd, &fixed, bus));
        }
        let outputs = cases.map(|case| &case.1[..self.buses.len()]);
        for (device, &bus) in self.buses.iter().enumerate() {
            self.injections[bus].accumulate(gather(simd, &outputs, device));
        }
    }

    /// Whether each case keeps every limit of the network and the exchange, and makes its setpoint.
    /// Each of those comes with its declared tolerance, in MVA. It gives the exchange that was held to the setpoint.
    ///
    /// If the forecast has moved from what was `asked` within the stated errors, the exchange may move with it.
    pub fn judge(
        &mut self,
        given: &[Case],
        asked: Option<&[Case]>,
        setpoints: &[(Complex, f64)],
    ) -> Vec<Result<Complex, Breach>> {
        let (day, aimed) = (self.day, asked.map(|it| self.solve(it)));
        let (made, worst) = (self.solve(given), self.worst_limits());
        let at_edges = Vec::from_iter(day.flow.edges().iter().map(|it| self.solve_by(it, given)));
        let judge = |lane: usize| {
            let collapse = || Breach::Network("voltage collapse".into());
            let (made, aimed) = made[lane]
                .zip(aimed.unwrap_or(made)[lane])
                .ok_or_else(collapse)?;
            let (setpoint, tolerance) = setpoints[lane];
            let others = at_edges.iter().map(|it| (it.0[lane], it.1[lane]));
            for (made, worst) in [(Some(made), worst[lane])].into_iter().chain(others) {
                let (beyond, side) = day.exchange.worst(made.ok_or_else(collapse)?);
                if worst.amount > ROUNDING {
                    return Err(Breach::Network(day.network.describe(worst.limit)));
                } else if beyond > ALLOWED_MISS {
                    return Err(Breach::Exchange(day.exchange.describe(side), beyond));
                }
            }
            match (aimed - setpoint).norm().min((made - setpoint).norm()) {
                miss if miss > ALLOWED_MISS + tolerance => Err(Breach::Miss(miss)),
                _ => Ok(aimed),
            }
        };
        (0..given.len()).map(judge).collect()
    }

    /// The last cases again, by a flow that has the regulators elsewhere.
    fn solve_by(&mut self, flow: &PowerFlow, cases: &[Case]) -> (Exchanges, [Excess; LANES]) {
        let mut voltages = self.voltages.clone();
        let made = flow.solve_lanes_with(
            (&self.injections, responses(cases)),
            self.interface,
            &mut voltages,
            TOLERANCE,
            &mut self.scratch,
        );
        let base = self.day.network.base_mva;
        (
            made.map(|it| Some(it? * base)),
            flow.worst_limits(&voltages),
        )
    }

    /// Each bus's, in a solved lane.
    pub fn voltages(&self, lane: usize) -> Vec<Complex> {
        self.voltages.iter().map(|it| it.lane(lane)).collect()
    }

    /// The limit that each solved lane keeps worst.
    pub fn worst_limits(&self) -> [Excess; LANES] {
        self.day.flow.worst_limits(&self.voltages)
    }
}

fn responses<'a>(cases: &[Case<'a>]) -> [&'a [Response]; LANES] {
    from_fn(|lane| &cases[lane % cases.len()].0.responses[..])
}

/// One entry of each list, with a list in each lane.
#[inline(always)]
fn gather<S: Simd>(simd: S, lists: &[&[Complex]; LANES], index: usize) -> C64<S> {
    let mut entries = C64s::ZERO;
    for (lane, list) in lists.iter().enumerate() {
        (entries.re.0[lane], entries.im.0[lane]) = (list[index].re, list[index].im);
    }
    entries.load(simd)
}
