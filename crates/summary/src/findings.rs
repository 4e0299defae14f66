//! What a scheduler says of its own schedule, and the alarms that follow.
//!
//! Areas read a header by position, so it can't grow. This can: it is stored as JSON, whose bytes the
//! schedule's ID covers, and a reader passes over fields that it doesn't know.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Element, Header, Kind, PERIOD, Studied, Violation, Violations};

/// A branch that is only full may pass its rating by this much.
const ROUNDING_MVA: f64 = 1e-3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub ending: Ending,
    /// The part of the cost that is for violations.
    pub penalty: f64,
    /// The part that is the worth of the stored energy which it uses up.
    #[serde(default)]
    pub stored_energy_spent: f64,
    pub totals: Violations,
    /// The largest of each kind. The grid's own schedule has them all.
    pub worst: Vec<Violation>,
    #[serde(default)]
    pub security: Studied,
    /// The ramps and voltages that are at a limit in most periods.
    #[serde(default)]
    pub binding: Vec<Binding>,
    /// The branches that lack most room for the areas' misses, from the worst.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shortages: Vec<Shortage>,
    /// The same for buses' voltages.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voltage_shortages: Vec<VoltageShortage>,
    /// Alarms for limits that the case states, and that no solve keeps, and for an edit that has no power flow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheeded: Vec<String>,
    /// One for each area whose setpoints are outside its orders, from the worst.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed_orders: Vec<MissedOrder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissedOrder {
    pub area: String,
    /// The worst period, its setpoint, and the bound that that passes.
    pub period: u32,
    pub setpoint_mw: f64,
    pub bound_mw: f64,
}

/// A branch that keeps its rating at the setpoints, but may not if areas miss them by what their terms allow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortage {
    /// Its row in the transmission case, from 1.
    pub branch: u32,
    /// The worst period, and the contingency if that is after one.
    pub period: u32,
    pub contingency: Option<String>,
    pub loading_mva: f64,
    pub rating_mva: f64,
}

/// A bus that keeps its range and its areas' supplies at the setpoints, but may not if areas miss them by their stated errors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoltageShortage {
    /// Its number in the transmission case.
    pub bus: u64,
    /// The worst period, and the voltage that it may reach then.
    pub period: u32,
    pub voltage_pu: f64,
    pub limit_pu: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    pub kind: Kind,
    pub element: Element,
    pub periods: u32,
}

impl std::fmt::Display for Binding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let limit = match self.kind {
            Kind::Ramp => "ramp",
            Kind::LowVoltage => "lowest voltage",
            Kind::HighVoltage => "highest voltage",
            _ => "limit",
        };
        write!(f, "{}'s {limit}", self.element)
    }
}

/// What is proved of a schedule. In every case its setpoints lie in their sets, its AC equations
/// hold, and its violations are true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// Any violation is the least nearby, and so is the cost.
    Optimal,
    /// Any violation is the least nearby. The costs show how much cheaper it might be.
    Stopped,
    /// It has a violation that may be avoidable.
    #[default]
    Unproven,
}

impl Findings {
    pub fn new(ending: Ending, penalty: f64, violations: &[Violation]) -> Self {
        let mut worst = BTreeMap::new();
        for violation in violations {
            let kept = worst.entry(violation.kind).or_insert(violation);
            if violation.excess.abs() > kept.excess.abs() {
                *kept = violation;
            }
        }
        Self {
            ending,
            penalty,
            stored_energy_spent: 0.0,
            totals: Violations::of(violations),
            worst: worst.into_values().cloned().collect(),
            security: Studied::default(),
            binding: Vec::new(),
            shortages: Vec::new(),
            voltage_shortages: Vec::new(),
            unheeded: Vec::new(),
            missed_orders: Vec::new(),
        }
    }
}

/// Each goes on from "The schedule".
pub fn alarms(header: &Header, findings: Option<&Findings>) -> Vec<String> {
    let totals = findings.map_or_else(|| totals_in(header), |it| it.totals);
    let time_of = |period: u32| {
        let after = PERIOD.checked_mul(period.try_into().ok()?)?;
        header.start.checked_add(after).ok()
    };
    let mut found = Vec::new();
    let mut note = |amount: f64, decimals: usize, what: &str, kinds: &[Kind]| {
        let worst = findings.iter().flat_map(|it| &it.worst);
        let worst = (worst.filter(|it| kinds.contains(&it.kind)))
            .max_by(|a, b| a.excess.abs().total_cmp(&b.excess.abs()));
        let place = worst.and_then(|it| {
            let time = time_of(it.period)?;
            Some(format!(", most at {} at {time}", it.element))
        });
        if amount > 0.0 {
            let scale = 10_f64.powi(decimals as i32);
            let (amount, place) = ((amount * scale).ceil() / scale, place.unwrap_or_default());
            let unit = worst.map_or(kinds[0], |it| it.kind).unit();
            found.push(format!("{what} by up to {amount:.decimals$} {unit}{place}"));
        }
    };
    let (unbalanced, outside) = ("fails to balance", "takes a voltage out of its range");
    let overloads = [Kind::Overload, Kind::Angle];
    let voltages = [Kind::LowVoltage, Kind::HighVoltage];
    note(totals.unserved_mw, 2, unbalanced, &[Kind::UnservedP]);
    note(totals.unserved_mvar, 2, unbalanced, &[Kind::UnservedQ]);
    note(totals.overload_mva, 2, "overloads the grid", &overloads);
    note(totals.voltage_pu, 4, outside, &voltages);
    note(totals.ramp_mw, 2, "passes a ramp limit", &[Kind::Ramp]);
    if let Some(studied) = findings
        .map(|it| &it.security)
        .filter(|it| it.unsecured > 0)
    {
        let worst = studied.worst.first().and_then(|it| {
            let time = time_of(it.period)?;
            Some(format!(": {} {} at {time}", it.contingency, it.trouble))
        });
        found.push(format!(
            "is not secure against {} of {} contingencies{}",
            studied.unsecured,
            studied.contingencies,
            worst.unwrap_or_default()
        ));
    }
    if let Some([worst, others @ ..]) = findings.map(|it| &it.shortages[..]) {
        let Shortage {
            branch,
            loading_mva,
            rating_mva,
            ..
        } = worst;
        let after = worst.contingency.as_ref().map(|it| format!(" after {it}"));
        let time = time_of(worst.period).map(|it| format!(" at {it}"));
        let others = also_short(others.iter().map(|it| format!("branch {}", it.branch)));
        found.push(format!(
            "lacks room for the areas' stated errors: branch {branch} may carry {loading_mva:.2} of its {rating_mva:.2} MVA{}",
            String::from_iter([after, time, others].into_iter().flatten())
        ));
    }
    if let Some([worst, others @ ..]) = findings.map(|it| &it.voltage_shortages[..]) {
        let time = time_of(worst.period).map(|it| format!(" at {it}"));
        let others = others.iter().map(|it| format!("bus {}", it.bus));
        found.push(format!(
            "lacks room for the areas' stated errors: bus {} may reach {:.4} pu, past its limit of {:.4}{}",
            worst.bus,
            worst.voltage_pu,
            worst.limit_pu,
            String::from_iter([time, also_short(others)].into_iter().flatten())
        ));
    }
    if let Some([worst, others @ ..]) = findings.map(|it| &it.missed_orders[..]) {
        let side = if worst.setpoint_mw > worst.bound_mw {
            "most"
        } else {
            "least"
        };
        let time = time_of(worst.period).map(|it| format!(" at {it}"));
        let others = Vec::from_iter(others.iter().map(|it| it.area.clone()));
        let others = (!others.is_empty())
            .then(|| format!(". It can't keep those of {} either", grid::some_of(&others)));
        found.push(format!(
            "can't keep an order: {} is to import at {side} {} MW, but gets {:.3}{}",
            worst.area,
            worst.bound_mw,
            worst.setpoint_mw,
            String::from_iter([time, others].into_iter().flatten())
        ));
    }
    found.extend(findings.iter().flat_map(|it| it.unheeded.clone()));
    if findings.is_some_and(|it| it.ending == Ending::Unproven) {
        found.push("is unproven: another schedule may break the limits less, or not at all".into());
    }
    found
}

fn also_short(others: impl Iterator<Item = String>) -> Option<String> {
    let others = Vec::from_iter(others);
    (!others.is_empty()).then(|| format!(". It lacks it on {} too", grid::some_of(&others)))
}

/// All that a schedule with no findings says. Its MW take in any Mvar.
fn totals_in(header: &Header) -> Violations {
    let costs = header.costs;
    // `overload_mw` is the larger of the two, and the worst branches are listed.
    let overload_mva = match costs.overload_mw > costs.unserved_mw {
        true => costs.overload_mw,
        false if costs.unserved_mw > 0.0 => (header.congested.iter())
            .map(|line| line.peak_mva - line.rating_mva)
            .filter(|excess| *excess > ROUNDING_MVA)
            .fold(0.0, f64::max),
        false => 0.0,
    };
    Violations {
        overload_mva,
        voltage_pu: costs.voltage_excess_pu,
        unserved_mw: costs.unserved_mw,
        ..Violations::default()
    }
}
