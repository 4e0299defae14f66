//! An area over the periods of one cycle, per unit: all that the numerics see.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::cache::ahead;
use jiff::Timestamp;
use serde::Serialize;

use crate::circuit::Travel;
use crate::knees::Caps;
use crate::response::{Responder, Response};
use crate::{
    Complex, Curve, ExchangeLimits, ForecastError, Kind, Network, OuterLimits, PERIOD,
    PERIOD_HOURS, PowerFlow, Shared, Store,
};

/// Loads and limits are kept as ratings and profiles, which are small, and [`Day::period`]
/// multiplies them out.
#[derive(Clone, Debug)]
pub struct Day {
    pub area: String,
    /// Whether the limits on the exchange hold under forecast error. Before 0.3.0 they bound only the setpoint.
    pub covers_drift: bool,
    /// Whether generation that takes no orders may also exceed its forecast. Before 0.6.0 it could only fall short.
    pub covers_surplus: bool,
    pub start: Timestamp,
    pub periods: usize,
    /// The lowest and highest interface voltage. They are equal where the area states no band.
    pub band: [f64; 2],
    /// Unlike the rest, in MW and Mvar.
    pub exchange: ExchangeLimits,
    pub network: Shared<Network>,
    /// For each split busbar, the branch from the interface through which alone it is fed. That has
    /// no shunt and no limit. It is empty where all share one voltage.
    pub split_busbars: Vec<usize>,
    /// The taps of each regulated busbar, in the same order. No proof depends on them.
    pub(crate) travels: Arc<[Travel]>,
    pub outer_limits: Shared<OuterLimits>,
    pub flow: Shared<PowerFlow>,
    /// The devices that are on and can be controlled, in file order.
    pub devices: Shared<Vec<Flexible>>,
    /// The batteries and chargers among them, in the same order.
    pub stores: Vec<Store>,
    /// Zero where the area states none.
    pub forecast_error: ForecastError,
    /// Whether plants are held below their forecast by its error, so that only fixed devices can fall short.
    pub(crate) is_held_firm: bool,
    pub(crate) is_compared: bool,
    /// Whether any load or device has one. It only saves looking.
    pub(crate) has_curves: bool,
    pub(crate) loads: Shared<Vec<Load>>,
    /// In order of their buses.
    pub(crate) responders: Shared<Vec<Responder>>,
    /// By period. It is empty if no plant has one.
    pub(crate) caps: Vec<Caps>,
    /// One row a period.
    pub(crate) profiles: Vec<Vec<f64>>,
    /// A hash of the network, the exchange's limits, the loads and the devices.
    pub(crate) wiring: [u8; 32],
}

/// A device that can be controlled. Its plan and its range of active power are in [`Period`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Flexible {
    pub id: String,
    pub kind: Kind,
    /// It may be 0, the interface.
    pub bus: usize,
    /// While it runs. Both are finite, and may be equal.
    pub q_min: f64,
    pub q_max: f64,
    /// Whether it is a machine that stands still at some time in the day. It then gives nothing at all.
    pub stops: bool,
    /// Infinite where there is no such limit.
    pub s_max: f64,
    /// Its index among the day's stores.
    pub store: Option<usize>,
    pub(crate) power: Complex,
    pub(crate) profile: usize,
    pub(crate) limit_profile: usize,
    pub p_min: f64,
    pub p_max: f64,
    /// The column that scales its planned reactive power.
    pub(crate) q_profile: Option<usize>,
    /// Earlier editions let a CHP plant's least output override its limit, and took that as a share
    /// of what its apparent power allows.
    pub(crate) keeps_its_limit: bool,
    /// What sets its Q. Its limits on that then only enclose the curve, and its range of P keeps its rating.
    // Digests of days without one stay as they were.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub curve: Option<Box<Curve>>,
    /// Its own range of P, where `p_min` and `p_max` are cut to leave room for a Q(U) curve.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) whole_range: Option<[f64; 2]>,
    /// Whether a set may ask it for any P, though its curve bends. Only a [compared](Day::is_compared) day's may.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub crosses_knees: bool,
}

/// A fixed injection.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Load {
    pub bus: usize,
    pub power: Complex,
    /// The columns that scale its P and its Q.
    pub profiles: [usize; 2],
    /// Whether the solar error applies to what it gives. See [`Day::covers_surplus`] for the other way.
    pub may_fall_short: bool,
    /// What sets its Q, in place of its plan.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub curve: Option<Box<Curve>>,
}

impl Load {
    #[inline]
    pub fn injection(&self, profiles: &[f64]) -> Complex {
        let [active, reactive] = self.profiles.map(|column| profiles[column]);
        let p = self.power.re * active;
        Complex::new(
            p,
            self.curve
                .as_ref()
                .map_or(self.power.im * reactive, |it| it.at(p)),
        )
    }
}

/// One period's figures.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Period {
    /// For each bus, what its loads inject: negative when they draw.
    pub fixed: Vec<Complex>,
    /// What some buses inject besides, by their voltages. A power flow must be given these too.
    pub responses: Vec<Response>,
    /// For each bus, the radius of the disc within which its loads' error, and what curves make of any error, may move its injection.
    /// It has what regulators add too, and is empty if there is none of these.
    pub uncertainty: Vec<f64>,
    /// For each bus, the part of that radius by which curves can only raise its Q, or only lower it if this is negative.
    /// It may be empty, and a proof may ignore it.
    pub one_way_q: Vec<f64>,
    /// For each bus, the most by which its plants may give less than they are asked. Empty if none may.
    pub shortfall: Vec<f64>,
    /// For each bus, the most by which generation that takes no orders may give more than its forecast. Empty if none may.
    pub surplus: Vec<f64>,
    /// The part of the shortfall which is left if no device is asked for more than its `firm_cap`.
    pub firm_shortfall: Vec<f64>,
    /// For each flexible device: the power that forecast error can't take away, or its least if that
    /// is more. Both lists are empty if `shortfall` is.
    pub firm_cap: Vec<f64>,
    /// For each flexible device. The plan is within all of the device's limits.
    pub plan: Vec<Complex>,
    /// For each flexible device. Both are finite and within `s_max`, and they may be equal.
    /// A plant's most is its available power.
    pub p_min: Vec<f64>,
    pub p_max: Vec<f64>,
}

impl Flexible {
    /// About the most apparent power that it gives or takes.
    pub fn size(&self) -> f64 {
        let p = match self.kind.is_store() {
            true => self.p_max.max(-self.p_min),
            false => self.p_max.min(self.power.re.abs()),
        };
        let corner = Complex::new(p, self.q_max.max(-self.q_min));
        corner.norm_sqr().sqrt().min(self.s_max)
    }

    /// Its least and most reactive power in a period in which it can give at most `p_max`.
    #[inline]
    pub fn q_range(&self, p_max: f64) -> [f64; 2] {
        match self.stops && p_max <= 0.0 {
            true => [0.0; 2],
            false => [self.q_min, self.q_max],
        }
    }

    /// Its curve, unless it stands still in a period in which it can give at most `p_max`.
    #[inline]
    pub fn curve_during(&self, p_max: f64) -> Option<&Curve> {
        (self.curve.as_deref()).filter(|_| !(self.stops && p_max <= 0.0))
    }

    /// Whether [`Self::q_range_at`] can be other than `q_min` to `q_max`.
    pub fn has_varying_q(&self) -> bool {
        self.stops || self.curve.is_some()
    }

    /// [`Self::q_range`] while it gives `p`.
    #[inline]
    pub fn q_range_at(&self, p: f64, p_max: f64) -> [f64; 2] {
        match self.curve_during(p_max) {
            Some(curve) => [curve.at(p); 2],
            None => self.q_range(p_max),
        }
    }

    /// The least P that a set may ask of it, in a period in which it has this range. A blend of
    /// outputs stays on a curve only if no knee lies between them.
    #[inline]
    pub fn least_offered(&self, least: f64, most: f64) -> f64 {
        let curve = self.curve.as_ref().filter(|_| !self.crosses_knees);
        curve.map_or(least, |it| it.straight_from(most).max(least))
    }

    /// Whether it is a battery with a plan of its own, and so can have [held](Store::held) energy. A charger's
    /// state already counts from its plan.
    pub fn may_hold_back(&self) -> bool {
        self.kind == Kind::Battery && self.power.re != 0.0
    }

    /// The most active power that it draws in any period.
    pub fn most_draw(&self) -> f64 {
        -self.p_min
    }

    /// Equal for two devices whose plans, and whose limits, follow the same profiles.
    pub fn profiles(&self) -> [usize; 2] {
        [self.profile, self.limit_profile]
    }

    /// The most active power, either way, that its rating leaves beside the least reactive power
    /// that it can give.
    pub fn most_active(&self) -> f64 {
        let least = self.q_min.max(0.0) + self.q_max.min(0.0);
        (self.s_max.powi(2) - least.powi(2)).max(0.0).sqrt()
    }

    /// Its plan in a period in which it has this range. A store's active power is `stored`.
    #[inline(always)]
    pub(crate) fn planned(
        &self,
        (least, most): (f64, f64),
        profiles: &[f64],
        stored: impl Fn(usize) -> f64,
    ) -> Complex {
        let p = match (self.store, self.kind) {
            (Some(store), _) => stored(store),
            (_, Kind::Chp) => (self.power.re * profiles[self.profile]).clamp(least, most),
            _ => most,
        };
        Complex::new(p, self.planned_reactive([p, most], profiles))
    }

    /// Whether its planned reactive power is sure to be zero in every period.
    #[inline(always)]
    pub(crate) fn plans_no_reactive(&self) -> bool {
        self.power.im == 0.0 && self.curve.is_none() && (self.q_min..=self.q_max).contains(&0.0)
    }

    /// Its planned reactive power, less whatever its rating leaves no room for beside `p`.
    #[inline(always)]
    fn planned_reactive(&self, [p, p_max]: [f64; 2], profiles: &[f64]) -> f64 {
        let [q_min, q_max] = self.q_range_at(p, p_max);
        if self.power.im == 0.0 {
            return 0.0_f64.clamp(q_min, q_max);
        }
        let room = (self.s_max * self.s_max - p * p).max(0.0).sqrt();
        (self.power.im * self.q_profile.map_or(1.0, |it| profiles[it]))
            .clamp(-room, room)
            .clamp(q_min, q_max)
    }

    /// A store's least and greatest active power, when it may draw this share of its rating.
    #[inline]
    pub(crate) fn store_range(&self, share: f64) -> (f64, f64) {
        (self.p_min * share, self.p_max)
    }

    /// Its least and greatest active power, given one row of the profiles. [`Day::period_digests`]
    /// must know which columns this reads.
    #[inline(always)]
    pub(crate) fn range(&self, profiles: &[f64]) -> (f64, f64) {
        match self.kind {
            Kind::Solar | Kind::Wind => {
                let most = self.p_max.min(self.power.re * profiles[self.profile]);
                (self.p_min.min(most), most)
            }
            Kind::Chp if profiles[self.profile] <= 0.0 => (0.0, 0.0),
            Kind::Chp if self.keeps_its_limit => {
                let [plan, most] = [self.profile, self.limit_profile]
                    .map(|it| self.p_max.min(self.power.re * profiles[it]));
                match (most >= self.p_min, plan <= most) {
                    (true, _) => (self.p_min, most),
                    // It is starting or stopping by its own plan.
                    (false, true) => (plan, plan),
                    (false, false) => (0.0, 0.0),
                }
            }
            Kind::Chp => (
                self.p_min,
                self.p_min.max(self.p_max * profiles[self.limit_profile]),
            ),
            _ => self.store_range(profiles[self.limit_profile]),
        }
    }
}

impl Day {
    pub fn middle_voltage(&self) -> f64 {
        self.band[0].midpoint(self.band[1])
    }

    /// All that its loads and fixed plants carry, per unit, before any cancel at a bus.
    pub fn gross_load(&self, period: usize) -> f64 {
        let each = self
            .loads
            .iter()
            .map(|it| it.injection(&self.profiles[period]));
        each.map(|it| it.norm()).sum()
    }

    /// Whether its sets are proved by comparison networks, as those of a tree with curves are. Before 0.6.0 none were.
    #[inline]
    pub fn is_compared(&self) -> bool {
        self.is_compared
    }

    /// Whether the limits must leave room for injections that nobody knows: forecast errors, or switched shunts.
    pub fn has_doubts(&self) -> bool {
        self.forecast_error != ForecastError::default() || !self.network.switched.is_empty()
    }

    /// The same with only its first period.
    pub fn first_period(&self) -> Self {
        let mut day = self.clone();
        day.periods = 1;
        day.profiles.truncate(1);
        day.caps.truncate(1);
        for it in &mut day.stores {
            for series in [&mut it.energy_min, &mut it.energy_max, &mut it.plan] {
                series.truncate(1);
            }
        }
        day
    }

    /// When a period starts.
    pub fn time(&self, period: usize) -> Timestamp {
        self.start + PERIOD * period as i32
    }

    /// [`Self::period`] in half the time, as if the area stated no forecast error.
    pub fn period_on_forecast(&self, period: usize) -> Period {
        self.period_showing(period, |_, _| ())
    }

    /// The same, and it shows `visit` each load's injection.
    #[inline(always)]
    pub(crate) fn period_showing(
        &self,
        period: usize,
        mut visit: impl FnMut(&Load, Complex),
    ) -> Period {
        let profiles = &self.profiles[period][..];
        let mut fixed = vec![Complex::ZERO; self.network.buses.len()];
        for load in self.loads.iter().map(ahead) {
            let given = load.injection(profiles);
            fixed[load.bus] += given;
            visit(load, given);
        }
        for (bus, power, _) in self.network.regulated_powers() {
            fixed[bus] += power;
        }
        let count = self.devices.len();
        let (mut p_min, mut p_max) = (vec![0.0; count], vec![0.0; count]);
        // Each store's plan is far from the next in memory. With nothing between, the reads overlap.
        let planned: Vec<f64> = self
            .stores
            .iter()
            .map(ahead)
            .map(|it| it.plan[period])
            .collect();
        let ranges = p_min.iter_mut().zip(&mut p_max);
        let plan = (self.devices.iter().map(ahead).zip(ranges)).map(|(device, (least, most))| {
            (*least, *most) = self.firm_range(device, profiles);
            device.planned((*least, *most), profiles, |store| planned[store])
        });
        Period {
            plan: plan.collect(),
            responses: self.responses(period),
            fixed,
            p_min,
            p_max,
            ..Period::default()
        }
    }

    /// One device's `p_min` and `p_max`, without the rest of its period.
    #[inline(always)]
    pub fn range(&self, period: usize, device: usize) -> (f64, f64) {
        self.firm_range(&self.devices[device], &self.profiles[period])
    }

    /// The most active power that a device can give if the forecast comes true.
    #[inline(always)]
    pub fn available(&self, period: usize, device: usize) -> f64 {
        self.devices[device].range(&self.profiles[period]).1
    }

    /// The day as the first release proved it, with each plant held to the power that forecast error
    /// can't take away.
    pub fn held_firm(&self) -> Self {
        Self {
            is_held_firm: true,
            ..self.clone()
        }
    }

    /// The least that a solar or wind plant has under the stated error.
    #[inline(always)]
    pub fn firm_power(&self, period: usize, device: usize) -> f64 {
        self.firm_part(self.available(period, device))
    }

    #[inline(always)]
    pub(crate) fn firm_part(&self, available: f64) -> f64 {
        available.min(available * (1.0 - self.forecast_error.solar))
    }

    #[inline(always)]
    pub(crate) fn firm_range(&self, device: &Flexible, profiles: &[f64]) -> (f64, f64) {
        let (least, most) = device.range(profiles);
        if !(self.is_held_firm && device.kind.is_weather()) {
            return (least, most);
        }
        let firm = self.firm_part(most);
        (least.min(firm), firm)
    }

    /// The bus injections when the flexible devices give `outputs`.
    pub fn injections(&self, period: &Period, outputs: &[Complex]) -> Vec<Complex> {
        let mut injections = period.fixed.clone();
        for (device, output) in self.devices.iter().zip(outputs) {
            injections[device.bus] += output;
        }
        injections
    }

    /// The exchange in MW and Mvar with every device on its plan, at the middle of the band, or
    /// `None` if the power flow has no solution.
    pub fn plan_exchange(&self, period: usize) -> Option<[f64; 2]> {
        let (exchange, _) = self.plan_flow(period)?;
        Some([exchange.re, exchange.im].map(|part| part * self.network.base_mva))
    }

    /// The same exchange per unit, with the bus voltages.
    pub fn plan_flow(&self, period: usize) -> Option<(Complex, Vec<Complex>)> {
        let period = self.period(period);
        self.solve(&period, &period.plan, self.middle_voltage())
    }

    /// The exchange per unit and the bus voltages when the flexible devices give `outputs`, or
    /// `None` if the power flow has no solution.
    pub fn solve(
        &self,
        period: &Period,
        outputs: &[Complex],
        interface_voltage: f64,
    ) -> Option<(Complex, Vec<Complex>)> {
        let (injections, mut voltages) = (self.injections(period, outputs), self.flow.cold_start());
        let exchange = (self.flow).solve_with(
            (&injections, &period.responses),
            interface_voltage,
            &mut voltages,
        )?;
        Some((exchange, voltages))
    }

    /// The stores' states after they give `outputs` in the first period, in the form that
    /// [`Conditions::stores`](crate::Conditions::stores) takes for the next cycle.
    pub fn stores_after(&self, outputs: &[Complex]) -> BTreeMap<String, f64> {
        self.states_after(outputs, |store| store.energy)
    }

    /// What they gain by that. The same outputs gain exactly the same from any charge.
    pub fn stores_gains(&self, outputs: &[Complex]) -> BTreeMap<String, f64> {
        self.states_after(outputs, |_| 0.0)
    }

    fn states_after(
        &self,
        outputs: &[Complex],
        before: fn(&Store) -> f64,
    ) -> BTreeMap<String, f64> {
        let state = |store: &Store| {
            let device = &self.devices[store.device];
            let mut energy = before(store) - store.drain(outputs[store.device].re);
            if device.kind == Kind::Charger {
                // The vehicles still want what their limit clips off.
                let planned = device.power.re * self.profiles[0][device.profile].min(1.0);
                energy += PERIOD_HOURS * planned;
            }
            (device.id.clone(), energy * self.network.base_mva)
        };
        self.stores.iter().map(state).collect()
    }

    /// The same with no periods, and so with no forecast and no stores.
    pub fn lasting(&self) -> Self {
        Self {
            start: Timestamp::UNIX_EPOCH,
            periods: 0,
            stores: Vec::new(),
            profiles: Vec::new(),
            caps: Vec::new(),
            ..self.clone()
        }
    }

    /// A hash of all in [that](Self::lasting) which a proof may read, as it is now.
    pub fn lasting_digest(&self) -> [u8; 32] {
        let Self {
            covers_drift,
            covers_surplus,
            band,
            exchange,
            network,
            split_busbars,
            outer_limits,
            flow,
            devices,
            forecast_error,
            is_held_firm,
            is_compared,
            responders,
            loads,
            has_curves: _,
            area: _,
            start: _,
            periods: _,
            travels: _,
            stores: _,
            profiles: _,
            caps: _,
            wiring: _,
        } = self;
        let terms = (
            (covers_drift, covers_surplus, is_compared),
            band,
            exchange,
            outer_limits,
            forecast_error,
            is_held_firm,
            responders,
        );
        digest_of(&(
            terms,
            network.digest(),
            split_busbars,
            &flow.factor.no_load,
            devices.digest(),
            loads.digest(),
        ))
    }

    /// As [`Conditions::held`](crate::Conditions::held).
    pub fn held_mwh(&self) -> std::collections::BTreeMap<String, f64> {
        let stores = self.stores.iter().filter(|it| it.held != 0.0);
        let base = self.network.base_mva;
        (stores.map(|it| (self.devices[it.device].id.clone(), it.held * base))).collect()
    }

    /// Whether both have the same forecast for each of their periods.
    pub fn has_forecast_of(&self, other: &Self) -> bool {
        self.profiles == other.profiles
    }

    /// Whether both have the same loads and devices, with the same ratings and curves, whatever their forecasts.
    pub fn has_equipment_of(&self, other: &Self) -> bool {
        (&self.loads, &self.responders) == (&other.loads, &other.responders)
            && self.wired_devices().eq(other.wired_devices())
    }

    /// Its devices before they meet a forecast.
    fn wired_devices(&self) -> impl Iterator<Item = Flexible> {
        self.devices.iter().map(|it| Flexible {
            stops: false,
            ..it.clone()
        })
    }

    pub(crate) fn wiring_digest(&self) -> [u8; 32] {
        wiring_digest(
            &(
                &self.network,
                &self.exchange,
                &self.loads,
                Vec::from_iter(self.wired_devices()),
            ),
            &self.responders,
        )
    }

    /// A hash of the day as it was made. Input that changes nothing in these periods leaves it the same.
    pub fn digest(&self) -> [u8; 32] {
        let settings = (&self.area, self.band, self.forecast_error);
        let times = (self.start, self.periods);
        let digest = digest_of(&(self.wiring, settings, times, &self.stores, &self.profiles));
        // A day that means what it meant to 0.5.0 keeps its digest, and so its summary.
        match self.has_surplus() || self.is_compared {
            true => digest_of(&digest),
            false => digest,
        }
    }
}

pub(crate) fn has_curves(loads: &[Load], devices: &[Flexible]) -> bool {
    loads.iter().any(|it| it.curve.is_some()) || devices.iter().any(|it| it.curve.is_some())
}

/// The hash of a day's wiring. One in which nothing responds has what it had in 0.3.0.
pub(crate) fn wiring_digest(rest: &impl Serialize, responders: &[Responder]) -> [u8; 32] {
    match responders {
        [] => digest_of(rest),
        _ => digest_of(&(rest, responders)),
    }
}

pub(crate) fn digest_of(value: &impl Serialize) -> [u8; 32] {
    let bytes = postcard::to_extend(value, Vec::with_capacity(1 << 16));
    blake3::hash(&bytes.expect("a vector accepts any bytes")).into()
}
