//! Finds the periods in which plants must be turned down past a bend in their Q(P) curves.
//!
//! A set uses one straight stretch of each curve, usually the top one. Any other is as sound, so no safety rests on this.

use std::f64::consts::FRAC_PI_4;

use crate::batch::ROUGH;
use crate::lanes::F64s;
use crate::{Complex, Day, Excess, Limit, Period};

const LANES: usize = F64s::LANES;
/// Each lowers the plants round one limit by one stretch.
const MOST_ROUNDS: usize = 24;
/// About the room that a proof needs at a voltage limit and at a rating, beyond that for the loads' error.
const VOLTAGE_ROOM: f64 = 0.001;
const CURRENT_ROOM: f64 = 0.01;
/// About what the loads drop, per unit.
const USUAL_DROP: f64 = 0.05;
/// A plant is lowered if it bears on the limit by this share of the one that does most.
const LEAST_BEARING: f64 = 0.5;

/// Some plants, each with the knee above which it isn't offered.
pub(crate) type Caps = Vec<(usize, f64)>;

impl Day {
    /// The plants that a period's set holds below a knee, each with its most P.
    #[inline]
    pub fn caps(&self, period: usize) -> &[(usize, f64)] {
        self.caps.get(period).map_or(&[], Vec::as_slice)
    }

    /// [`Self::period`] under those caps. The plan stays as it is.
    pub fn offered(&self, period: usize) -> Period {
        let mut figures = self.period(period);
        for &(device, cap) in self.caps(period) {
            figures.p_max[device] = cap.min(figures.p_max[device]).max(figures.p_min[device]);
        }
        figures
    }

    pub(crate) fn with_caps(mut self) -> Self {
        if !self.has_curves {
            return self;
        }
        let bends = |&period: &usize| {
            (0..self.devices.len()).any(|it| self.next_knee(period, it).is_some())
        };
        let open = Vec::from_iter((0..self.periods).filter(bends));
        for open in open.chunks(LANES) {
            let mut open = open.to_vec();
            for _ in 0..MOST_ROUNDS {
                let mut broken = self.broken(&open).into_iter();
                open.retain(|&period| {
                    let (limit, side) = broken.next().expect("each period has a flow");
                    limit.is_some_and(|it| self.lower(period, it))
                        || side.into_iter().any(|it| self.lower_along(period, it))
                });
                if open.is_empty() {
                    break;
                }
            }
        }
        self
    }

    fn most_on_offer(&self, period: usize, device: usize) -> f64 {
        let cap = self.caps(period).iter().find(|it| it.0 == device);
        cap.map_or(self.range(period, device).1, |it| it.1)
    }

    fn least_on_offer(&self, period: usize, device: usize) -> f64 {
        self.devices[device].least_offered(
            self.range(period, device).0,
            self.most_on_offer(period, device),
        )
    }

    /// The knee at the bottom of a plant's stretch, if it can go further down.
    fn next_knee(&self, period: usize, device: usize) -> Option<f64> {
        let own = Some(&self.devices[device]).filter(|it| !it.crosses_knees)?;
        let mut knees = own.curve.as_ref()?.knees();
        let (least, most) = (
            self.range(period, device).0,
            self.most_on_offer(period, device),
        );
        knees.rfind(|&it| least < it && (it as f32) < most as f32)
    }

    /// A period whose plan has the stores idle and each plant at the bottom of its stretch.
    fn lowest(&self, period: usize, absorbs: bool) -> Period {
        let mut figures = self.period(period);
        for (index, device) in self.devices.iter().enumerate() {
            let p = self.least_on_offer(period, index).max(0.0);
            let [low, high] = device.q_range_at(p, figures.p_max[index]);
            let q = if absorbs {
                low
            } else {
                0.0_f64.clamp(low, high)
            };
            // The proof has a disc for what its curve makes of a shortfall.
            let swing = Complex::from_polar(self.curve_swing(period, index), FRAC_PI_4);
            figures.plan[index] = Complex::new(p, q) + swing;
        }
        for (fixed, surplus) in figures.fixed.iter_mut().zip(&figures.surplus) {
            *fixed += surplus;
        }
        figures
    }

    /// For each of some periods, what its [lowest](Self::lowest) plan breaks whatever Q the devices give: a limit of the
    /// network by its export, and the normals of limits on the exchange.
    fn broken(&self, periods: &[usize]) -> Vec<(Option<Limit>, Vec<Complex>)> {
        let solve = |absorbs| {
            let figures = Vec::from_iter(periods.iter().map(|&it| self.lowest(it, absorbs)));
            let flows = self.plan_flows(&figures, (&self.flow, self.band[1]), ROUGH);
            figures.into_iter().zip(flows)
        };
        let mut found = Vec::from_iter(periods.iter().zip(solve(false)).map(
            |(&period, (figures, flow))| {
                let sides = flow
                    .0
                    .map(|made| self.passed_sides((period, &figures), made));
                (self.worst_of_export(&flow.1), sides.unwrap_or_default())
            },
        ));
        if found.iter().any(|it| it.0.is_some()) {
            for ((own, _), (_, flow)) in found.iter_mut().zip(solve(true)) {
                *own = self.worst_of_export(&flow.1).and(*own);
            }
        }
        found
    }

    /// It needs no flow of its own, since wrong outputs stand until their new day is made.
    fn passed_sides(&self, (period, figures): (usize, &Period), made: Complex) -> Vec<Complex> {
        let room = figures.uncertainty.iter().sum::<f64>() + CURRENT_ROOM * made.norm();
        let is_passed = |&(side, mva): &(Complex, f64)| {
            let relief = (figures.plan.iter().enumerate()).map(|(index, own)| {
                let p = self.least_on_offer(period, index).max(0.0);
                self.furthest(period, index, p, side) - own
            });
            (side.conj() * (made - relief.sum::<Complex>())).re + room > mva / self.network.base_mva
        };
        self.exchange
            .sides()
            .filter(is_passed)
            .map(|it| it.0)
            .collect()
    }

    /// A device's output at `p` that reaches furthest along a normal.
    fn furthest(&self, period: usize, device: usize, p: f64, side: Complex) -> Complex {
        let range = self.devices[device].q_range_at(p, self.range(period, device).1);
        Complex::new(p, range[usize::from(side.im > 0.0)])
    }

    /// Caps the plants that can relieve a limit on the exchange at their next knees. Returns whether there were any.
    fn lower_along(&mut self, period: usize, side: Complex) -> bool {
        let bent = Vec::from_iter((0..self.devices.len()).filter_map(|index| {
            let knee = self.next_knee(period, index)?;
            let [low, high] =
                [self.range(period, index).0, knee].map(|p| self.furthest(period, index, p, side));
            ((side.conj() * (low - high)).re > 0.0).then_some((index, knee))
        }));
        self.cap(period, bent)
    }

    /// The upper voltage limit, or the rating of a branch that exports, that most lacks its room.
    fn worst_of_export(&self, voltages: &[Complex]) -> Option<Limit> {
        let (error, swing) = (self.forecast_error.load, self.band[1] / self.band[0] - 1.0);
        let lack = |&Excess { limit, amount }: &Excess| match limit {
            Limit::HighVoltage(1..) => amount + VOLTAGE_ROOM + error * USUAL_DROP,
            Limit::Current(branch) => {
                let it = &self.network.branches[branch];
                let [entering, _] = it.two_port().currents(voltages[it.from], voltages[it.to]);
                let goes_forwards = (voltages[it.from] * entering.conj()).re > 0.0;
                let exports =
                    it.from.max(it.to) < self.network.core || goes_forwards == (it.to < it.from);
                (amount + CURRENT_ROOM + swing + 0.5 * error) * f64::from(exports)
            }
            _ => 0.0,
        };
        let lacking = self
            .network
            .excesses(voltages)
            .filter(|it| it.amount > -0.5 && lack(it) > 0.0);
        Some(lacking.max_by(|a, b| lack(a).total_cmp(&lack(b)))?.limit)
    }

    /// Caps the plants that bear most on a limit at their next knees. Returns whether there were any.
    fn lower(&mut self, period: usize, limit: Limit) -> bool {
        // By reciprocity, a current at the limit raises each plant's voltage as much as the plant bears on it.
        let (factor, mut currents) = (
            &self.flow.factor,
            vec![Complex::ZERO; self.network.buses.len()],
        );
        let ends = match limit {
            Limit::Current(it) => [self.network.branches[it].from, self.network.branches[it].to],
            Limit::HighVoltage(bus) | Limit::LowVoltage(bus) => [bus, 0],
        };
        (currents[ends[0]], currents[ends[1]]) =
            (factor.no_load[ends[0]], -factor.no_load[ends[1]]);
        factor.solve(&mut currents, Complex::ZERO);
        let rise = |bus: usize| currents[bus] / factor.no_load[bus];
        let bearing = |device: usize| {
            rise(self.devices[device].bus).norm() / (rise(ends[0]) - rise(ends[1])).norm()
        };
        let mut bent = Vec::from_iter(
            (0..self.devices.len()).filter_map(|it| Some((it, self.next_knee(period, it)?))),
        );
        let most = bent
            .iter()
            .map(|it| bearing(it.0))
            .fold(LEAST_BEARING, f64::max);
        bent.retain(|it| bearing(it.0) >= LEAST_BEARING * most);
        self.cap(period, bent)
    }

    fn cap(&mut self, period: usize, bent: Caps) -> bool {
        if bent.is_empty() {
            return false;
        }
        self.caps.resize(self.periods, Caps::new());
        self.caps[period].retain(|old| bent.iter().all(|it| it.0 != old.0));
        self.caps[period].extend(bent);
        true
    }
}
