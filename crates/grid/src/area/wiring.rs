//! All of a day that only switching and outages change, which a new forecast therefore reuses.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use super::shares::Role;
use super::{Area, Conditions, DEVICES};
use crate::circuit::{Drive, Stride, Travel};
use crate::day::{Load, has_curves, wiring_digest};
use crate::error::{Problems, quoted};
use crate::response::{self, Responder};
use crate::{
    Complex, Curve, Device, Error, ExchangeLimits, Flexible, Kind, Network, OuterLimits, PowerFlow,
    Profile, Result, Shared,
};

/// An area tries out its switching file alone, and then works with its ties too.
const KEPT: usize = 2;

#[derive(Debug)]
pub(super) struct Wiring {
    branches: BTreeMap<usize, bool>,
    out_of_service: BTreeSet<String>,
    pub network: Shared<Network>,
    pub split_busbars: Vec<usize>,
    pub travels: Arc<[Travel]>,
    pub strides: Vec<Stride>,
    /// The tap changers that are taken to stand still, and to keep the band, though nothing says so.
    pub presumed_taps: [Vec<String>; 2],
    /// The names of the branches that keep the ends and the steps of the taps.
    pub tap_ranges: Vec<String>,
    pub flow: Shared<PowerFlow>,
    pub exchange: ExchangeLimits,
    pub outer_limits: Shared<OuterLimits>,
    pub has_curves: bool,
    pub is_compared: bool,
    pub loads: Shared<Vec<Load>>,
    pub responders: Shared<Vec<Responder>>,
    pub devices: Shared<Vec<Flexible>>,
    /// For each store, its place among `devices` and among the area's own.
    pub stores: Vec<(usize, usize)>,
    /// What each column of a day's profiles holds. Leaving out the rest of the forecast keeps it
    /// out of the day's digest.
    pub columns: Vec<(Profile, Role)>,
    pub digest: [u8; 32],
}

/// The wirings that were used last, the newest first.
pub(super) type Wirings = Arc<Mutex<Vec<Arc<Wiring>>>>;

impl Area {
    pub(super) fn wiring(&self, conditions: &Conditions) -> Result<Arc<Wiring>> {
        let mut kept = self.wirings.lock().unwrap_or_else(|it| it.into_inner());
        let fits = |it: &Arc<Wiring>| {
            it.branches == conditions.branches && it.out_of_service == conditions.out_of_service
        };
        let (place, wiring) = match kept.iter().position(fits) {
            Some(at) => (at, kept.remove(at)),
            None => (kept.len().min(1), Arc::new(self.wire(conditions)?)),
        };
        // A single period only tries something out, and must not push out the wiring in service.
        kept.insert(
            if conditions.periods == 1 { place } else { 0 },
            wiring.clone(),
        );
        kept.truncate(KEPT);
        Ok(wiring)
    }

    fn wire(&self, conditions: &Conditions) -> Result<Wiring> {
        self.check_outages(&conditions.out_of_service)?;
        let energised = self.energise(&conditions.branches)?;
        let (mut network, exchange) = (
            energised.network,
            self.exchange_limits(&energised.substation)?,
        );
        let (mut ruled, mut stated) = (Vec::new(), Vec::new());
        let (mut loads, mut devices, mut stores) = (Vec::new(), Vec::new(), Vec::new());
        let (mut columns, base) = (Columns::default(), network.base_mva);
        let has_ranges = self.circuit.meaning.device_ranges;
        for (index, device) in self.devices.iter().enumerate() {
            let is_on = |_: &usize| !conditions.out_of_service.contains(&device.id);
            let Some(bus) = energised.positions[device.node].filter(is_on) else {
                continue;
            };
            if device.rule.is_some() {
                let place = if device.kind == Kind::Load {
                    loads.len()
                } else {
                    devices.len()
                };
                ruled.push((device, bus, place));
            }
            if device.kind == Kind::Load {
                let reactive = device.q_profile.as_ref().unwrap_or(&device.profile);
                loads.push(Load {
                    bus,
                    power: device.power / base,
                    profiles: [&device.profile, reactive].map(|it| columns.of(it, Role::Load)),
                    may_fall_short: has_ranges && !device.is_firm,
                    curve: curve(device, base),
                });
                continue;
            }
            let mut flexible = per_unit(device, bus, base, has_ranges, &mut columns);
            if device.kind.is_store() {
                flexible.store = Some(stores.len());
                stores.push((devices.len(), index));
            }
            devices.push(flexible);
            stated.push(device);
        }
        let band = energised.substation.infeeds.is_empty().then(|| self.band());
        let mut responders = response::place(
            &ruled,
            (&mut network, &mut devices),
            band,
            self.circuit.meaning,
        )?;
        if self.circuit.meaning.least_outputs {
            let mut problems = Problems::default();
            for (it, stated) in devices.iter().zip(stated) {
                problems.keep(keep_least(it, stated, base));
            }
            problems.or(())?;
        }
        let flow = PowerFlow::new(&network).map_err(|bus| {
            let cause = "the admittances that meet here cancel, so there is no power flow";
            Error::new(&self.circuit.file, &network.buses[bus].name, cause)
        })?;
        response::measure_feedback(&mut responders, (&network, &flow), self.band()[0])?;
        let is_split = !energised.split_busbars.is_empty();
        let is_compared = self.circuit.meaning.comparison
            && crate::comparison::choose((&network, is_split), &responders, &mut devices);
        if is_compared {
            response::split_droops(&mut responders);
        }
        let presumed = |links: &[usize]| {
            let links = links.iter().map(|&at| &self.circuit.links[at]);
            let links = links.filter(|it| it.changes_taps(0) && it.drive == Drive::Presumed);
            Vec::from_iter(links.map(|it| it.branch.name.clone()))
        };
        let infeeds = Vec::from_iter(energised.substation.infeeds.iter().map(|it| it.links[0]));
        Ok(Wiring {
            presumed_taps: match self.settings.regulated_substation {
                None => [presumed(&energised.fixed), presumed(&infeeds)],
                Some(_) => Default::default(),
            },
            branches: conditions.branches.clone(),
            out_of_service: conditions.out_of_service.clone(),
            digest: wiring_digest(&(&network, &exchange, &loads, &devices), &responders),
            responders: responders.into(),
            outer_limits: OuterLimits {
                currents: energised.outer_limits,
                exchange: ExchangeLimits::new(self.outer_exchange(&energised.substation), ""),
            }
            .into(),
            has_curves: has_curves(&loads, &devices),
            is_compared,
            network: network.into(),
            split_busbars: energised.split_busbars,
            strides: energised.strides,
            travels: energised.substation.travels.into(),
            tap_ranges: energised.substation.tap_ranges,
            flow: flow.into(),
            exchange,
            loads: loads.into(),
            devices: devices.into(),
            stores,
            columns: columns.listed,
        })
    }

    fn check_outages(&self, ids: &BTreeSet<String>) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let known: HashSet<&String> = self.devices.iter().map(|device| &device.id).collect();
        let cause = "it is said to be out of service, but there is no such device";
        match ids.iter().find(|id| !known.contains(id)) {
            Some(id) => Err(Error::new(DEVICES, format!("device {}", quoted(id)), cause)),
            None => Ok(()),
        }
    }
}

/// Refuses a plant whose least output was lowered to make room for its reactive power.
fn keep_least(own: &Flexible, stated: &Device, base: f64) -> Result<()> {
    let least = stated.p_min.min(stated.s_max);
    if least > 0.0 && own.p_min * base < least * (1.0 - 1e-6) {
        let cause = format!(
            "beside the reactive power that it must give, its apparent power leaves room for {:.4} MW, which is below its least output of {least}",
            own.p_min * base
        );
        return Err(Error::new(
            DEVICES,
            format!("device {}", quoted(&stated.id)),
            cause,
        ));
    }
    Ok(())
}

fn curve(device: &Device, base: f64) -> Option<Box<Curve>> {
    Some(device.curve.as_ref()?.scaled([base.recip(); 2]).into())
}

/// A flexible device with its ranges narrowed to what its apparent power allows.
fn per_unit<'a>(
    device: &'a Device,
    bus: usize,
    base: f64,
    has_ranges: bool,
    columns: &mut Columns<'a>,
) -> Flexible {
    let within = |value: f64, most: f64| value.clamp(-most, most) / base;
    let least_reactive = device.q_min.max(-device.q_max).max(0.0);
    let active = (device.s_max.powi(2) - least_reactive.powi(2))
        .max(0.0)
        .sqrt();
    let [plan, limit] = Role::of(device.kind);
    let mut flexible = Flexible {
        id: device.id.clone(),
        kind: device.kind,
        bus,
        q_min: within(device.q_min, device.s_max),
        q_max: within(device.q_max, device.s_max),
        stops: false,
        s_max: device.s_max / base,
        store: None,
        power: Complex::new(device.power.re / base, device.power.im / base),
        profile: columns.of(&device.profile, plan),
        limit_profile: columns.of(&device.limit_profile, limit),
        p_min: within(device.p_min, active),
        p_max: within(device.p_max, active),
        q_profile: device
            .q_profile
            .as_ref()
            .map(|it| columns.of(it, Role::Load)),
        keeps_its_limit: has_ranges && device.kind == Kind::Chp,
        curve: curve(device, base),
        whole_range: None,
        crosses_knees: false,
    };
    if let Some(curve) = &flexible.curve {
        // A share of what is available is at most 1.
        let most = match device.kind.is_weather() {
            true => device.p_max.min(device.power.re.max(0.0)),
            false => device.p_max,
        };
        let [least, most] =
            [device.p_min, most].map(|it| curve.within_rating(it / base, flexible.s_max));
        // One that has less than its least gives just that.
        let lowest = least.min(flexible.power.re).min(0.0);
        [flexible.q_min, flexible.q_max] = curve.span([lowest, most.max(0.0)], 0.0);
        (flexible.p_min, flexible.p_max, flexible.s_max) = (least, most, f64::INFINITY);
    }
    if has_ranges {
        let most = flexible.most_active();
        (flexible.p_min, flexible.p_max) = (
            flexible.p_min.clamp(-most, most),
            flexible.p_max.clamp(-most, most),
        );
    }
    flexible
}

#[derive(Default)]
struct Columns<'a> {
    listed: Vec<(Profile, Role)>,
    places: HashMap<(&'a Profile, Role), usize>,
}

impl<'a> Columns<'a> {
    fn of(&mut self, profile: &'a Profile, role: Role) -> usize {
        *self.places.entry((profile, role)).or_insert_with(|| {
            self.listed.push((profile.clone(), role));
            self.listed.len() - 1
        })
    }
}
