//! Finds the periods in which plants must be turned down past a bend in their Q(P) curves.
//!
//! A set uses one straight stretch of each curve, usually the top one. Any other is as sound, so no safety rests on this.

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
                let mut broken = self.broken(&open, false).into_iter();
                open.retain(|&period| {
                    broken
                        .next()
                        .flatten()
                        .is_some_and(|it| self.lower(period, it))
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
        let mut knees = self.devices[device].curve.as_ref()?.knees();
        let (least, most) = (
            self.range(period, device).0,
            self.most_on_offer(period, device),
        );
        knees.rfind(|&it| least < it && (it as f32) < most as f32)
    }

    /// For each of some periods, a limit that export breaks with the stores idle and each plant at the bottom of its stretch,
    /// whether or not the devices absorb all the Q that they can.
    fn broken(&self, periods: &[usize], absorbs: bool) -> Vec<Option<Limit>> {
        let least = |period, index: usize| {
            let p = self.least_on_offer(period, index).max(0.0);
            let [low, high] = self.devices[index].q_range_at(p, self.range(period, index).1);
            Complex::new(
                p,
                if absorbs {
                    low
                } else {
                    0.0_f64.clamp(low, high)
                },
            )
        };
        let flows = self.rough_flows(periods, (&self.flow, self.band[1]), least);
        let found = Vec::from_iter(flows.iter().map(|it| self.worst_of_export(it)));
        if absorbs || found.iter().all(Option::is_none) {
            return found;
        }
        let again = self.broken(periods, true);
        found
            .into_iter()
            .zip(again)
            .map(|(own, again)| again.and(own))
            .collect()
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
        if bent.is_empty() {
            return false;
        }
        self.caps.resize(self.periods, Caps::new());
        self.caps[period].retain(|old| bent.iter().all(|it| it.0 != old.0));
        self.caps[period].extend(bent);
        true
    }
}
