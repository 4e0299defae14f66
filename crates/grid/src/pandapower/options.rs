//! Saved options, which override `runpp`'s defaults. One that changes this network's result is refused.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::Reader;
use super::json::{Net, Row};
use crate::circuit::Link;
use crate::{Complex, Error, Result};

/// How far the phase shifts round a loop may be from cancelling, in radians.
const PHASE_TOLERANCE: f64 = 1e-9;
/// Before this version, phase shifts count only in a network with lines above [`ANGLES_KILOVOLTS`].
const ANGLES_VERSION: [u32; 2] = [2, 14];
const ANGLES_KILOVOLTS: f64 = 70.0;

pub(super) fn saved(net: &Net) -> Value {
    net.setting("user_pf_options").unwrap_or_default()
}

pub(super) fn is_on(options: &Value, name: &str) -> bool {
    options[name] == true || options[name] == 1
}

/// Whether the version that saved it leaves phase shifts out unless it is asked.
fn leaves_shifts_out(net: &Net, reader: &Reader) -> Result<bool> {
    let version = net
        .setting("format_version")
        .or_else(|| net.setting("version"))
        .unwrap_or_default();
    let numbers = version
        .as_str()
        .unwrap_or_default()
        .split('.')
        .map_while(|it| it.parse::<u32>().ok());
    if numbers.ge(ANGLES_VERSION) {
        return Ok(false);
    }
    // It looks only at buses where one line starts and another ends.
    let lines = net.table("line")?;
    let [starts, ends] = ["from_bus", "to_bus"].map(|it| {
        HashSet::<usize>::from_iter(lines.rows().filter_map(|row| reader.node(row, it).ok()))
    });
    Ok(starts
        .intersection(&ends)
        .all(|&it| reader.kilovolts[it] <= ANGLES_KILOVOLTS))
}

pub(super) fn check(net: &Net, reader: &Reader) -> Result<()> {
    let defaults = json!({
        "trafo_model": "t", "trafo_loading": "current", "trafo3w_losses": "hv", "switch_rx_ratio": 2,
        "consider_line_temperature": false, "tdpf": false, "neglect_open_switch_branches": false,
        "enforce_p_lims": false, "enforce_q_lims": false, "ac": true, "calculate_voltage_angles": true,
    });
    let options = saved(net);
    if reader.circuit.meaning.rare_branches
        && options["calculate_voltage_angles"].is_null()
        && leaves_shifts_out(net, reader)?
        && matters("calculate_voltage_angles", net, reader)?
    {
        let cause = "the phase shifts round a loop don't cancel, and this version of pandapower leaves them out: \
                     mend shift_degree, or set calculate_voltage_angles in user_pf_options if they are real";
        return Err(Error::new(net.file, "", cause));
    }
    for (name, value) in options.as_object().into_iter().flatten() {
        let differs = |default: &Value| {
            value != default && (value.as_f64().is_none() || value.as_f64() != default.as_f64())
        };
        if defaults.get(name).is_some_and(differs) && matters(name, net, reader)? {
            let cause = format!("{name} changes this network, and only its default is modelled");
            return Err(Error::new(net.file, "user_pf_options", cause));
        }
    }
    Ok(())
}

fn matters(option: &str, net: &Net, reader: &Reader) -> Result<bool> {
    let any = |tables: &[&'static str], test: &dyn Fn(Row) -> bool| {
        tables.iter().try_fold(false, |found, name| {
            let is_on = |row: &Row| row.flag("in_service") != Ok(false);
            Ok(found || net.table(name)?.rows().filter(is_on).any(test))
        })
    };
    let figure = |row: Row, column: &str| row.optional(column).ok().flatten();
    let is_clipped = |row: Row, name: &str| {
        let plan = figure(row, name).unwrap_or(0.0);
        let plans = [plan, plan * figure(row, "scaling").unwrap_or(1.0)];
        let [least, most] = ["min", "max"].map(|end| figure(row, &format!("{end}_{name}")));
        let is_outside =
            |plan| least.is_some_and(|it| plan < it) || most.is_some_and(|it| plan > it);
        plans.into_iter().any(is_outside)
    };
    let (links, devices) = (&reader.circuit.links, ["sgen", "load", "storage"]);
    match option {
        "trafo_model" => any(&["trafo", "trafo3w"], &|row| {
            ["pfe_kw", "i0_percent"].map(|it| figure(row, it)) != [Some(0.0); 2]
        }),
        "trafo_loading" => any(&["trafo", "trafo3w"], &|_| true),
        "trafo3w_losses" => any(&["trafo3w"], &|_| true),
        "switch_rx_ratio" => any(&["switch"], &|row| figure(row, "z_ohm") > Some(0.0)),
        "consider_line_temperature" => any(&["line"], &|row| {
            figure(row, "temperature_degree_celsius").is_some_and(|it| it != 20.0)
        }),
        "tdpf" => any(&["line"], &|row| row.is_set("tdpf") != Ok(false)),
        "neglect_open_switch_branches" => Ok(links.iter().any(|it| it.closed[0] != it.closed[1])),
        "enforce_p_lims" => any(&devices, &|row| is_clipped(row, "p_mw")),
        "enforce_q_lims" => any(&devices, &|row| {
            is_clipped(row, "q_mvar")
                || (reader.circuit.meaning.controls
                    && row.is_set("reactive_capability_curve") == Ok(true))
        }),
        "calculate_voltage_angles" => Ok(reader.circuit.meaning.stated_limits
            && !shifts_cancel(links, reader.circuit.nodes.len())),
        _ => Ok(true),
    }
}

/// Whether the phase shifts cancel round every closed loop, so that they move no power.
fn shifts_cancel(links: &[Link], nodes: usize) -> bool {
    let mut neighbours = vec![Vec::new(); nodes];
    for Link { branch, .. } in links.iter().filter(|link| link.closed == [true; 2]) {
        let turn = branch.tap.unscale(branch.tap.norm());
        neighbours[branch.from].push((branch.to, turn.conj()));
        neighbours[branch.to].push((branch.from, turn));
    }
    let mut phases = vec![None; nodes];
    for root in 0..nodes {
        let mut open = Vec::from_iter(phases[root].is_none().then_some((root, Complex::ONE)));
        while let Some((node, phase)) = open.pop() {
            match phases[node].replace(phase) {
                None => open.extend(
                    neighbours[node]
                        .iter()
                        .map(|&(to, turn)| (to, phase * turn)),
                ),
                Some(known) if (known - phase).norm() > PHASE_TOLERANCE => return false,
                Some(_) => {}
            }
        }
    }
    true
}
