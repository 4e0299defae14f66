//! Widens the band of a regulator whose taps run out whatever the devices do.
//!
//! Taps that rest at their end, with a voltage inside the wider band, are one more state that the proof
//! covers. Any wider band is as sound, so no safety rests on this choice.

use crate::batch::ROUGH;
use crate::lanes::F64s;
use crate::{Complex, Day, Period, PowerFlow, limits};

/// About the room that a proof needs, per unit.
const ROOM: f64 = 0.001;
/// What each unit of the loads' error adds to that, beside a flow without it and beside one with it.
const ERROR_ROOM: [f64; 2] = [0.05, 0.02];
/// A band moves by a multiple of this, so that most new forecasts leave the network as it is.
const NOTCH: f64 = 0.0025;
/// It moves at most this much further than it must, since all of it joins the tolerance.
const MOST_SPARE: f64 = 0.02;
/// A wider band leaves the next regulator in a row less to work with.
const MOST_IN_A_ROW: usize = 3;

impl Day {
    /// Unless `is_erring`, its flows are on the forecast and have all Q, as those of 0.4.0 did.
    pub(crate) fn with_last_taps(mut self, is_erring: bool) -> Self {
        if self.network.regulators.is_empty() {
            return self;
        }
        let room = ROOM + ERROR_ROOM[usize::from(is_erring)] * self.forecast_error.load;
        for end in 0..2 {
            for _ in 0..MOST_IN_A_ROW {
                let mut has_moved = false;
                for (index, [short, excess]) in
                    self.tap_needs(end, is_erring).into_iter().enumerate()
                {
                    // The taps and the buses behind them share what room there is.
                    let wanted = short + (0.5 * (-excess - short)).min(MOST_SPARE);
                    if short + room > 0.0 && wanted > short.max(0.5 * NOTCH) {
                        self.widen_band(index, end, (wanted / NOTCH).round() * NOTCH);
                        has_moved = true;
                    }
                }
                match has_moved.then(|| PowerFlow::new(&self.network)) {
                    Some(flow) => self.flow = flow.expect("no admittance has changed").into(),
                    None => break,
                }
                self.wiring = self.wiring_digest();
            }
        }
        self
    }

    /// The buses whose limits stand for the ends of a regulator's taps are among these.
    fn probes(&self, index: usize) -> Vec<usize> {
        let (network, branches) = (&self.network, &self.network.branches);
        let first = branches[network.regulators[index].branch].from;
        let inwards = std::iter::successors(Some(first), |&bus| {
            Some(branches.iter().find(|it| it.to == bus)?.from)
        });
        inwards
            .take_while(|&bus| network.buses[bus].is_in_regulator())
            .collect()
    }

    /// A period whose plan has the plants and all Q help the voltage at one `end` of every band.
    fn helping(&self, period: usize, end: usize) -> Period {
        let mut figures = self.period(period);
        for (index, device) in self.devices.iter().enumerate() {
            let (least, most) = self.range(period, index);
            let p = device.store.map_or([most, least][end], |_| 0.0);
            figures.plan[index] = Complex::new(p, device.q_range_at(p, most)[1 - end]);
        }
        figures
    }

    /// The same with only the Q that the exchange may carry, and with forecast error working against it.
    fn hindered(&self, period: usize, end: usize) -> Period {
        let (mut figures, sign) = (self.helping(period, end), [1.0, -1.0][end]);
        let spare = Vec::from_iter(self.devices.iter().enumerate().map(|(index, device)| {
            let own = figures.plan[index];
            let [low, high] = device.q_range_at(own.re, figures.p_max[index]);
            own.im - [low, high][end]
        }));
        let given: f64 = figures
            .fixed
            .iter()
            .chain(&figures.plan)
            .map(|it| it.im)
            .sum();
        let beyond = sign * (given + self.exchange.ranges[1][end] / self.network.base_mva)
            + figures.uncertainty.iter().sum::<f64>();
        let share =
            (beyond / (sign * spare.iter().sum::<f64>()).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        for (own, spare) in figures.plan.iter_mut().zip(spare) {
            own.im -= share * spare;
        }
        let worst = Complex::from_polar(sign, std::f64::consts::FRAC_PI_4);
        for (fixed, radius) in figures.fixed.iter_mut().zip(&figures.uncertainty) {
            *fixed -= worst * radius;
        }
        let by_weather = [&figures.shortfall, &figures.surplus][end];
        for (fixed, miss) in figures.fixed.iter_mut().zip(by_weather) {
            *fixed -= miss * sign;
        }
        figures
    }

    /// For each regulator, at one `end` of every band and with the plants and all Q helping: how far its taps fall
    /// short in any period, and the greatest excess of a voltage behind it.
    fn tap_needs(&self, end: usize, is_erring: bool) -> Vec<[f64; 2]> {
        let (network, above) = (&self.network, self.network.regulators_above());
        let mut owners = Vec::from_iter(above.iter().zip(&network.buses).map(|(own, bus)| {
            let own = own.filter(|_| !bus.is_in_regulator())?;
            Some((
                network
                    .regulators
                    .partition_point(|it| it.branch < own.branch),
                1,
            ))
        }));
        for index in 0..network.regulators.len() {
            self.probes(index)
                .into_iter()
                .for_each(|bus| owners[bus] = Some((index, 0)));
        }
        let case = [Self::helping, Self::hindered][usize::from(is_erring)];
        let mut needs = vec![[f64::MIN; 2]; network.regulators.len()];
        for periods in Vec::from_iter(0..self.periods).chunks(F64s::LANES) {
            let figures = Vec::from_iter(periods.iter().map(|&it| case(self, it, end)));
            let flow = (&self.flow.edges()[end], self.band[end]);
            for (_, voltages) in self.plan_flows(&figures, flow, ROUGH) {
                for ((voltage, bus), owner) in voltages.iter().zip(&network.buses).zip(&owners) {
                    if let &Some((index, kind)) = owner {
                        let size = voltage.norm_sqr().sqrt();
                        needs[index][kind] =
                            [bus.v_min - size, size - bus.v_max][end].max(needs[index][kind]);
                    }
                }
            }
        }
        needs
    }

    pub(crate) fn widen_band(&mut self, index: usize, end: usize, by: f64) {
        let (probes, network) = (self.probes(index), &mut *self.network);
        let regulator = &mut network.regulators[index];
        let old = regulator.clone();
        regulator.band[end] += [-by, by][end];
        regulator.core *= regulator.square() / old.square();
        // The core's own voltage is under 2, so its square moves by less than 4 times as much.
        regulator.doubt += 4.0 * by * old.core.norm() / old.square();
        for bus in probes {
            let bus = &mut network.buses[bus];
            let limit = if end == 0 {
                &mut bus.v_min
            } else {
                &mut bus.v_max
            };
            if *limit != limits::VOLTAGE[end] {
                *limit *= regulator.band[end] / old.band[end];
            }
        }
    }
}
