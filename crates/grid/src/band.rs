//! A day across its band. Split busbars, which nothing joins in a regulated substation, each have a
//! voltage of their own within it.

use std::array::from_fn;

use crate::circuit::Travel;
use crate::{Complex, Day, Flexible, Period, PowerFlow, Response};

/// Half of the 1 kVA by which any exchange may pass a limit.
const FREE_CURVE_MVA: f64 = 5e-4;
/// Losses can't take an exchange to this many times the sum of all loads, devices and shunts.
const FAR: f64 = 4.0;
/// A curve moves the losses too.
const WITH_LOSSES: f64 = 1.1;
/// A flow that only says which knees are in reach stops at this step in voltage, and is then well within this of the truth.
const ROUGH_STEP: f64 = 5e-6;
const ROUGH_ERROR: f64 = 2e-5;
/// The taps are judged to within the drop that those 1 kVA cause.
const FREE_TRADE_MVA: f64 = 1e-3;
/// The taps are judged in this many directions of forecast error, which leave out 0.5% of it.
const ERROR_DIRECTIONS: u8 = 32;

/// How far below and above the first of some flows the others take P, and then Q. Each flow has what is
/// drawn [by busbar](Day::by_busbar), and each split busbar may stand at its own worst.
pub fn swing(drawn: &[Vec<Complex>]) -> [[f64; 2]; 2] {
    let mut swing = [[0.0_f64; 2]; 2];
    for (busbar, middle) in drawn[0].iter().enumerate() {
        for (axis, ways) in swing.iter_mut().enumerate() {
            let moves = drawn.iter().map(|it| it[busbar] - middle);
            let moves = moves.map(|it| [it.re, it.im][axis]);
            ways[0] -= moves.clone().fold(0.0, f64::min);
            ways[1] += moves.fold(0.0, f64::max);
        }
    }
    swing
}

impl Day {
    /// For each device, the place of its busbar among the split ones. Any other counts as the first's.
    pub fn busbars_of_devices(&self) -> Vec<usize> {
        let places = self.busbars_of_buses();
        self.devices.iter().map(|it| places[it.bus]).collect()
    }

    fn busbars_of_buses(&self) -> Vec<usize> {
        let network = &self.network;
        let mut neighbours = vec![Vec::new(); network.buses.len()];
        for branch in network.branches.iter().filter(|it| it.from != 0) {
            neighbours[branch.from].push(branch.to);
            neighbours[branch.to].push(branch.from);
        }
        let mut places = vec![0; network.buses.len()];
        for (place, &head) in self.split_busbars.iter().enumerate().skip(1) {
            let mut due = vec![network.branches[head].to];
            while let Some(bus) = due.pop() {
                places[bus] = place;
                due.extend(std::mem::take(&mut neighbours[bus]));
            }
        }
        places
    }

    /// The same day for power flows alone. With the interface at the first of `voltages`, each split
    /// busbar has its own.
    pub fn with_busbars_at(&self, voltages: &[f64]) -> Option<Self> {
        let mut day = self.clone();
        for (&head, voltage) in self.split_busbars.iter().zip(voltages) {
            day.network.branches[head].tap = (voltages[0] / voltage).into();
        }
        day.flow = PowerFlow::new(&day.network).ok()?.into();
        Some(day)
    }

    /// A solved power flow's exchange in MVA: what each split busbar draws, or else the whole.
    pub fn by_busbar(&self, (exchange, voltages): &(Complex, Vec<Complex>)) -> Vec<Complex> {
        let mut drawn = vec![*exchange];
        for &head in self.split_busbars.iter().skip(1) {
            let head = &self.network.branches[head];
            let [current, _] = head.two_port().currents(voltages[0], voltages[head.to]);
            let own = voltages[0] * current.conj();
            drawn[0] -= own;
            drawn.push(own);
        }
        drawn.iter().map(|it| it * self.network.base_mva).collect()
    }

    /// What a busbar's transformers carry, in MVA, given what is `drawn` [by busbar](Self::by_busbar).
    pub fn behind(
        &self,
        figures: &Period,
        outputs: &[Complex],
        drawn: &[Complex],
        busbar: usize,
    ) -> Complex {
        match busbar {
            // The first's figure includes the devices on the high side.
            0 => drawn[0] + self.injections(figures, outputs)[0] * self.network.base_mva,
            _ => drawn[busbar],
        }
    }

    /// Whether a step of some busbar's taps could jump over the band.
    pub fn has_tap_steps(&self) -> bool {
        self.travels.iter().any(Travel::has_steps)
    }

    /// Whether such a busbar shares the exchange, so that no setpoint fixes its own power.
    pub fn may_trade_across_steps(&self) -> bool {
        self.travels.iter().any(|it| it.has_steps() && it.is_shared)
    }

    /// Names a busbar's taps, if at some supply no position of them keeps the band. Each of the `ends`
    /// has the outputs with the busbar at that end of the band, and what is then drawn [by busbar](Self::by_busbar).
    /// If it `may_err`, they must keep it within the stated errors too.
    pub fn jumping_taps(
        &self,
        (period, figures): (usize, &Period),
        may_err: bool,
        busbar: usize,
        ends: [(&[Complex], &[Complex]); 2],
    ) -> Option<&str> {
        let (travel, base) = (self.travels.get(busbar)?, self.network.base_mva);
        let drawn =
            ends.map(|(outputs, drawn)| self.behind(figures, outputs, drawn, busbar) / base);
        let mut errors = vec![Complex::ZERO];
        if may_err && travel.has_steps() {
            errors.extend(self.errors_at(period, figures, busbar, ends.map(|it| it.0)));
        }
        let keeps =
            |error| travel.keeps(self.band, drawn.map(|it| it + error), FREE_TRADE_MVA / base);
        (!errors.into_iter().all(keeps)).then_some(&travel.name)
    }

    /// Points round all that forecast error can add to what a busbar draws, but for the losses.
    fn errors_at(
        &self,
        period: usize,
        figures: &Period,
        busbar: usize,
        outputs: [&[Complex]; 2],
    ) -> Vec<Complex> {
        if self.forecast_error == Default::default() && figures.uncertainty.is_empty() {
            return Vec::new();
        }
        let places = self.busbars_of_buses();
        // Bus 0 is the high side.
        let behind = |by_bus: &[f64]| -> f64 {
            let buses = by_bus.iter().zip(&places).skip(1);
            buses.filter(|it| *it.1 == busbar).map(|it| it.0).sum()
        };
        let asked = |device: usize| outputs[0][device].re.max(outputs[1][device].re);
        let radius = behind(&figures.uncertainty);
        let lack = behind(&self.shortfall_within(period, asked));
        let surplus = behind(&figures.surplus);
        let turns = (0..ERROR_DIRECTIONS).map(|it| f64::from(it) / f64::from(ERROR_DIRECTIONS));
        let round = turns.map(|it| Complex::from_polar(radius, std::f64::consts::TAU * it));
        round.flat_map(|it| [it - surplus, it + lack]).collect()
    }

    /// About how far inside each limit on the exchange a setpoint must lie, in MVA, for a running area
    /// to keep that limit across the band. Its outputs follow a straight line in the voltage, which
    /// can't undo a curve, and they don't know another busbar's voltage. No safety rests on this.
    pub fn band_room(&self, period: usize) -> [[f64; 2]; 2] {
        let mut room = [[0.0_f64; 2]; 2];
        if self.band[0] == self.band[1] || !self.may_near_exchange_limit(period) {
            return room;
        }
        for drawn in self.across_band(period) {
            let [Some(low), Some(middle), Some(high)] = drawn else {
                continue;
            };
            for (axis, ways) in room.iter_mut().enumerate() {
                let part = |it: Complex| [it.re, it.im][axis];
                for (way, sign) in ways.iter_mut().zip([-1.0, 1.0]) {
                    let needed = (0..low.len()).map(|it| {
                        let curve = sign * part(low[it] + high[it] - 2.0 * middle[it]);
                        let swing = part(high[it] - low[it]).abs();
                        curve.max(0.0) + if low.len() > 1 { swing } else { 0.0 }
                    });
                    *way = way.max(needed.sum::<f64>() - FREE_CURVE_MVA);
                }
            }
        }
        room
    }

    /// About how far the knees of curves may take P and Q off the setpoint within the band, in MVA. Outputs
    /// follow a straight line in the voltage, and can't undo that. `None` on a day with no such curve.
    pub fn band_bend(&self, figures: &Period) -> Option<[f64; 2]> {
        let [low, high] = self.band;
        (low < high && figures.has_ramps()).then_some(())?;
        let [least, most] = [(0, &figures.p_min), (1, &figures.p_max)].map(|(end, powers)| {
            let devices = self.devices.iter().zip(powers);
            let output = |(it, &p): (&Flexible, _)| Complex::new(p, [it.q_min, it.q_max][end]);
            Vec::from_iter(devices.map(output))
        });
        let cases = [(&least[..], low), (&most[..], high)];
        let (exchanges, voltages) = self.solve_cases(figures, &cases, ROUGH_STEP);
        let bend = |response: &Response| {
            let bus = &self.network.buses[response.bus];
            let at = |end: usize| {
                exchanges[end].map(|_| voltages[response.bus].lane(end).norm_sqr().sqrt())
            };
            let from = at(0).map_or(0.0, |it| it - ROUGH_ERROR).max(bus.v_min);
            let to = at(1).map_or(f64::MAX, |it| it + ROUGH_ERROR).min(bus.v_max);
            let [flattest, steepest] = response.slopes([from.min(to), to.max(from)]);
            // It is worst with the knee in the middle.
            (steepest - flattest) * (high - low) / 4.0
        };
        let sum = figures.responses.iter().map(bend).sum::<Complex>();
        Some([sum.re, sum.im].map(|it| WITH_LOSSES * it * self.network.base_mva))
    }

    /// What each busbar draws at the band's ends and its middle, with the plants off and at their most.
    /// A proof is kept while the plan changes, so this mustn't depend on the plan.
    fn across_band(&self, period: usize) -> [[Option<Vec<Complex>>; 3]; 2] {
        let figures = self.period(period);
        let of_plants = self.devices.iter().zip(&figures.p_max);
        let most =
            Vec::from_iter(of_plants.map(|(it, &p)| Complex::from(it.store.map_or(p, |_| 0.0))));
        let (off, along) = (
            vec![Complex::ZERO; most.len()],
            [self.band[0], self.middle_voltage(), self.band[1]],
        );
        let cases = [&off, &most].map(|outputs| along.map(|voltage| (&outputs[..], voltage)));
        let flows = self.solve_each(&figures, cases.as_flattened());
        from_fn(|case| from_fn(|it| Some(self.by_busbar(&flows[3 * case + it].as_ref()?.0))))
    }

    /// False where every limit on the exchange is far beyond all that the area has, as the 9,999 MW
    /// of many files is. It only spares estimates of the room to leave there.
    pub fn may_near_exchange_limit(&self, period: usize) -> bool {
        self.may_near_exchange_limit_at(&self.profiles[period])
    }

    /// The same for any period, in the time of one.
    pub fn may_ever_near_exchange_limit(&self) -> bool {
        self.periods > 0 && self.may_near_exchange_limit_at(&self.peaks())
    }

    /// No exchange that keeps the voltage limits is larger, in any period. The interface's current is at
    /// most the sum of all others, so losses add no more than the ratio of the voltages does.
    pub fn most_exchange_mva(&self) -> f64 {
        let lowest = self.network.buses.iter().map(|it| it.v_min);
        let ratio = self.band[1] / lowest.fold(self.band[0], f64::min);
        let error = self.forecast_error.load.max(self.forecast_error.solar);
        ratio * (1.0 + error) * self.gross_mva(&self.peaks(), |it| it.norm())
    }

    fn peaks(&self) -> Vec<f64> {
        let mut peaks = vec![0.0; self.profiles.first().map_or(0, Vec::len)];
        for (column, own) in self.profiles.iter().flat_map(|row| row.iter().enumerate()) {
            peaks[column] = own.abs().max(peaks[column]);
        }
        peaks
    }

    fn may_near_exchange_limit_at(&self, profiles: &[f64]) -> bool {
        let Some(nearest) = self.exchange.sides().map(|it| it.1).reduce(f64::min) else {
            return false;
        };
        nearest < FAR * self.gross_mva(profiles, |it| it.l1_norm())
    }

    /// The sum of the `size` of all loads, devices and shunts.
    fn gross_mva(&self, profiles: &[f64], size: fn(Complex) -> f64) -> f64 {
        let network = &self.network;
        let loads = self.loads.iter().map(|it| it.injection(profiles));
        let devices = self.devices.iter().map(|it| {
            let (least, most) = it.range(profiles);
            Complex::new(most.max(-least), it.q_max.max(-it.q_min))
        });
        let shunts = (network.buses.iter().map(|it| it.shunt))
            .chain(network.branches.iter().flat_map(|it| it.shunts));
        let responses = self.responses_at(profiles);
        let loads = loads.chain(
            responses
                .iter()
                .flat_map(|it| it.span(crate::limits::VOLTAGE)),
        );
        let gross: f64 = loads.chain(devices).chain(shunts).map(size).sum();
        gross * network.base_mva
    }
}

#[test]
fn a_rough_flow_is_within_its_error() {
    let mut solved = 0;
    for seed in 0..200 {
        let area = crate::Area::parse(&crate::testing::curved_area(seed)).unwrap();
        let day = area
            .day(&crate::Conditions::new(area.forecast.start, 1))
            .unwrap();
        let figures = day.period(0);
        let most = Vec::from_iter(figures.p_max.iter().map(|&it| Complex::from(it)));
        let cases = [(&figures.plan[..], day.band[0]), (&most[..], day.band[1])];
        let (_, rough) = day.solve_cases(&figures, &cases, ROUGH_STEP);
        for (lane, (outputs, voltage)) in cases.into_iter().enumerate() {
            let Some((_, exact)) = day.solve(&figures, outputs, voltage) else {
                continue;
            };
            solved += 1;
            for response in &figures.responses {
                let own = rough[response.bus].lane(lane).norm();
                assert!(
                    (own - exact[response.bus].norm()).abs() < ROUGH_ERROR,
                    "seed {seed}"
                );
            }
        }
    }
    assert!(solved > 300, "{solved}");
}
