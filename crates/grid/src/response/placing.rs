//! Finds each responder its place in the network, and refuses those that no proof could cover.

use std::collections::BTreeMap;

use super::Responder;
use crate::error::quoted;
use crate::rising::RISING;
use crate::{
    AreaFiles, Branch, Bus, Complex, Curve, Device, Error, Flexible, Kind, Meaning, Network,
    PowerFlow, Profile, Result,
};

/// How the name of a stub's branch starts.
pub(crate) const STUB_NAME: &str = "the devices at ";
/// What a stub drops when it carries all of its devices' power, per unit.
const STUB_DROP: f64 = 1e-7;
/// A load's profile may have any size, so its stub is made for at least this. 50 MVA then lose 0.25 kvar in it.
const LEAST_SCALED_MVA: f64 = 1.0;
/// A stub's bus has this much more room than its parent, so that it never binds.
const STUB_ROOM: f64 = 0.01;
/// How many times a change in voltage the curves may send back. Beyond that, power flows are too slow to settle.
const MOST_FEEDBACK: f64 = 5.0;
/// A change in voltage that is small enough to measure that by.
const PROBE: f64 = 1e-4;

/// Takes each device that has a rule, with its bus and its place among the `flexible` ones or the loads.
/// `band` is the interface's voltage, unless that is a regulated substation's high side.
pub(crate) fn place(
    ruled: &[(&Device, usize, usize)],
    (network, flexible): (&mut Network, &mut [Flexible]),
    band: Option<[f64; 2]>,
    meaning: Meaning,
) -> Result<Vec<Responder>> {
    if ruled.is_empty() {
        return Ok(Vec::new());
    }
    let (mut responders, mut sizes) = (Vec::new(), BTreeMap::new());
    let (base, regulators) = (network.base_mva, network.regulators_above());
    for &(device, bus, place) in ruled {
        let refusal = |cause: &str| {
            let place = format!("device {}", quoted(&device.id));
            Error::new(AreaFiles::DEVICES, place, cause)
        };
        let voltages = match bus {
            0 => band.ok_or_else(|| {
                refusal("it follows the voltage on a regulated substation's high side, which isn't modelled")
            })?,
            _ => [network.buses[bus].v_min, network.buses[bus].v_max],
        };
        let mut own = Responder {
            bus,
            place,
            is_flexible: device.kind != Kind::Load,
            voltages,
            feedback: 0.0,
            rule: (device.rule.as_ref().map(|it| it.per_unit(base))).unwrap_or_default(),
        };
        let [p, q] = [0, 1].map(|it| own.rule.current[it] + 2.0 * own.rule.impedance[it]);
        if regulators[bus].is_some() && device.power.re * p + device.power.im * q > 0.0 {
            return Err(refusal(RISING));
        }
        let [least, most] =
            (own.rule.q_of_u.as_ref()).map_or([0.0; 2], |it| it.span(voltages, 0.0));
        let reactive = most.max(-least);
        if own.is_flexible {
            hand_over(&mut own, &mut flexible[place], reactive).map_err(|it| refusal(&it))?;
        }
        if own.rule != Default::default() {
            let size: &mut f64 = sizes.entry(bus).or_default();
            *size += device.power.l1_norm() / base + reactive;
            let is_scaled = device.profile != Profile::Constant || device.q_profile.is_some();
            if meaning.whole_ranges && is_scaled && !own.is_flexible {
                *size = size.max(LEAST_SCALED_MVA / base);
            }
            responders.push(own);
        }
    }
    let (core, mut stubs) = (network.core, BTreeMap::new());
    for (&bus, &size) in sizes.range(..core) {
        stubs.insert(bus, add_stub(network, bus, size, band));
    }
    for it in &mut responders {
        it.bus = *stubs.get(&it.bus).unwrap_or(&it.bus);
    }
    responders.sort_by_key(|it| it.bus);
    Ok(responders)
}

/// Leaves a flexible device's Q to its curve, which gives up to `reactive`. Its P makes room for that.
fn hand_over(
    own: &mut Responder,
    device: &mut Flexible,
    reactive: f64,
) -> std::result::Result<(), String> {
    if own.rule.q_of_u.is_some() {
        if reactive > device.s_max {
            return Err("its curve passes its apparent power even at 0 MW".into());
        }
        let most = (device.s_max.powi(2) - reactive.powi(2)).sqrt();
        let whole = [device.p_min, device.p_max];
        [device.p_min, device.p_max] = whole.map(|it| it.clamp(-most, most));
        let is_never_reached = device.kind.is_weather() && device.power.re <= most;
        device.whole_range = (whole != [device.p_min, device.p_max] && !is_never_reached)
            .then_some([whole[0].min(device.p_min), whole[1].max(device.p_max)]);
    }
    let most = match device.kind.is_weather() {
        true => device.p_max.min(device.power.re),
        false => device.p_max,
    };
    let highest = own.voltages[1];
    match own.rule.p_of_u.take() {
        Some(curve) if curve.at(highest) < most * (1.0 - 1e-9) => Err(format!(
            "its P(U) curve turns it down within its bus's limit of {highest} pu, which is modelled only for \
             a fixed plant: make it one, or lower that limit to where the curve starts"
        )),
        _ => Ok(()),
    }
}

/// Where droops are split, in per unit.
pub(crate) const JUST_ABOVE: f64 = 1.0001;

/// A proof by comparison networks counts the whole drop of a ramp whose foot isn't above 1 pu, whatever the
/// voltage. So a droop through 1 pu becomes two ramps on the same line.
pub(crate) fn split_droops(responders: &mut [Responder]) {
    let curves = responders.iter_mut().flat_map(|it| &mut it.rule.q_of_u);
    curves.for_each(|it| it.split_at(JUST_ABOVE));
}

/// Hangs a new bus from another, so that no mesh need know of responses.
fn add_stub(network: &mut Network, from: usize, size: f64, band: Option<[f64; 2]>) -> usize {
    let (to, parent) = (network.buses.len(), &network.buses[from]);
    let [low, high] = (band.filter(|_| from == 0)).unwrap_or([parent.v_min, parent.v_max]);
    let name = parent.name.clone();
    network.branches.push(Branch {
        name: format!("{STUB_NAME}{name}"),
        from,
        to,
        impedance: Complex::new(0.0, STUB_DROP / size.max(STUB_DROP)),
        tap: Complex::ONE,
        shunts: [Complex::ZERO; 2],
        limits: [f64::INFINITY; 2],
    });
    network.buses.push(Bus {
        name,
        v_min: (low - STUB_ROOM).max(crate::limits::VOLTAGE[0]),
        v_max: (high + STUB_ROOM).min(crate::limits::VOLTAGE[1]),
        shunt: Complex::ZERO,
    });
    to
}

/// Finds [`Responder::feedback`], and refuses curves that are too steep for their network.
pub(crate) fn measure_feedback(
    responders: &mut [Responder],
    (network, flow): (&Network, &PowerFlow),
    voltage: f64,
) -> Result<()> {
    if responders.iter().all(|it| it.rule.has_shares()) {
        return Ok(());
    }
    let idle = vec![Complex::ZERO; network.buses.len()];
    let mut pushed = idle.clone();
    for it in &*responders {
        let steepest = |curve: &Option<Curve>| {
            let ramps = curve.iter().flat_map(|curve| curve.ramps(it.voltages));
            ramps.fold(0.0, |most, ramp| ramp.1.abs().max(most))
        };
        pushed[it.bus] +=
            PROBE * Complex::new(steepest(&it.rule.p_of_u), steepest(&it.rule.q_of_u));
    }
    let [Some(before), Some(after)] = [idle, pushed].map(|injections| {
        let mut voltages = flow.cold_start();
        (flow.solve(&injections, voltage, &mut voltages)).map(|_| voltages)
    }) else {
        return Ok(());
    };
    let feedback = |bus: usize| (after[bus].norm() - before[bus].norm()) / PROBE;
    let curved = responders.iter().filter(|it| !it.rule.has_shares());
    match (curved.map(|it| it.bus)).max_by(|&a, &b| feedback(a).total_cmp(&feedback(b))) {
        Some(bus) if feedback(bus) > MOST_FEEDBACK => {
            let cause = format!(
                "the Q(U) and P(U) curves at and near it send back {:.2} times any change in its voltage, \
                 and only up to {MOST_FEEDBACK} is modelled",
                feedback(bus)
            );
            Err(Error::new(
                AreaFiles::DEVICES,
                &network.buses[bus].name,
                cause,
            ))
        }
        worst => {
            let most = worst.map_or(0.0, feedback).max(0.0);
            responders.iter_mut().for_each(|it| it.feedback = most);
            Ok(())
        }
    }
}
