//! What an area declares to the registry besides its summary: its terms and its fallback.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Context;
use grid::{Area, Conditions, Kind, Reference};
use jiff::Timestamp;
use ledger::{Fallback, ForecastError, Limits, Terms};
use serde::{Deserialize, Serialize};

/// A feeder section that this area or a neighbour can feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tie {
    pub tie: String,
    /// The branch that the section stands behind, by name or by its row in the network file.
    pub branch: Reference,
}

impl Tie {
    /// The row of its branch in this area's network file, from 1.
    pub fn row(&self, area: &Area) -> grid::Result<usize> {
        let refuse =
            |cause| grid::Error::new("the config file", format!("tie {}", self.tie), cause);
        area.branches().row(&self.branch).map_err(refuse)
    }
}

pub fn terms(area: &Area) -> Terms {
    Terms {
        price_per_mwh: area.settings.price_per_mwh,
        price_per_mvarh: area.settings.price_per_mvarh,
        supply_voltage_pu: Some(area.supply()),
        interface_voltage_pu: area.settings.band,
        forecast_error: area.settings.forecast_error.map(|error| ForecastError {
            load: error.load,
            solar: error.solar,
        }),
        limits: None,
    }
}

/// Limits for an operator that states none: all its devices and shunts at once, with room for losses,
/// and for loads to grow with the season.
pub fn limits(area: &Area) -> anyhow::Result<Limits> {
    const LOSSES: f64 = 1.5;
    const GROWTH: f64 = 2.0;
    let network = area.day(&Conditions::new(area.forecast.start, 1))?.network;
    // Those that only shape a substation's limits cancel at their bus.
    let mut shunts: Vec<_> = network.buses.iter().map(|bus| bus.shunt).collect();
    for branch in &network.branches {
        shunts[branch.from] += branch.shunts[0];
        shunts[branch.to] += branch.shunts[1];
    }
    let mut mva = network.base_mva * shunts.iter().map(|shunt| shunt.norm()).sum::<f64>();
    let mut peaks = HashMap::new();
    for device in area.devices.iter() {
        let profile = &device.profile;
        let peak = *(peaks.entry(profile)).or_insert_with(|| area.forecast.peak(profile));
        let ends = [device.p_min, device.p_max, device.q_min, device.q_max];
        let ratings = ends.into_iter().map(|end| end.abs().min(device.s_max));
        let ratings = ratings.filter(|rating| rating.is_finite());
        let growth = if device.kind == Kind::Load {
            GROWTH
        } else {
            1.0
        };
        let mut planned = device.power * peak.max(1.0);
        if let Some(curve) = &device.curve {
            let [low, high] = curve.span([-planned.re.abs(), planned.re.abs()], 0.0);
            planned.im = high.max(-low);
        }
        mva += growth * ratings.fold(planned.norm(), f64::max);
    }
    Ok(Limits::either_way((LOSSES * mva).ceil().max(1.0)))
}

/// The fallback to enrol with: the plan in the period that begins at `start`. `fed` names the ties
/// that the area feeds.
pub fn first_fallback(
    area: &Area,
    start: Timestamp,
    ties: &[Tie],
    fed: &BTreeSet<String>,
) -> anyhow::Result<Fallback> {
    let mut conditions = Conditions::new(start, 1);
    for tie in ties {
        conditions
            .branches
            .insert(tie.row(area)?, fed.contains(&tie.tie));
    }
    let sections = sections(area, &conditions, ties)?;
    let loads = sections.iter().filter(|(tie, _)| fed.contains(*tie));
    let less = |[p, q]: [f64; 2], (_, load): (_, &[f64; 2])| [p - load[0], q - load[1]];
    Ok(Fallback {
        base: loads.fold(plan(area, &conditions)?, less),
        sections,
        metered_at: start,
    })
}

/// Each tie section's load, which is what closing the tie adds to the plan's exchange in the first
/// period of `conditions`. A section that stands behind another counts as its own, and only so.
pub fn sections(
    area: &Area,
    conditions: &Conditions,
    ties: &[Tie],
) -> anyhow::Result<BTreeMap<String, [f64; 2]>> {
    let behind = buses_behind(area, conditions, ties)?;
    let mut plans = BTreeMap::new();
    let mut sections = BTreeMap::new();
    for (tie, own) in ties.iter().zip(&behind) {
        let mut state = conditions.clone();
        for (other, theirs) in ties.iter().zip(&behind) {
            if own.is_subset(theirs) != theirs.is_subset(own) && !own.is_disjoint(theirs) {
                state
                    .branches
                    .insert(other.row(area)?, own.is_subset(theirs));
            }
        }
        let mut exchange = |closed| {
            state.branches.insert(tie.row(area)?, closed);
            anyhow::Ok(match plans.entry(state.branches.clone()) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(place) => *place.insert(plan(area, &state)?),
            })
        };
        let (with, without) = (exchange(true)?, exchange(false)?);
        sections.insert(tie.tie.clone(), [0, 1].map(|it| with[it] - without[it]));
    }
    Ok(sections)
}

/// The buses that each tie alone cuts off. One tie needs none, having no other to stand behind.
fn buses_behind(
    area: &Area,
    conditions: &Conditions,
    ties: &[Tie],
) -> anyhow::Result<Vec<BTreeSet<usize>>> {
    if ties.len() < 2 {
        return Ok(vec![BTreeSet::new(); ties.len()]);
    }
    let rows = ties
        .iter()
        .map(|it| it.row(area))
        .collect::<Result<Vec<_>, _>>()?;
    let mut closed = conditions.branches.clone();
    closed.extend(rows.iter().map(|&row| (row, true)));
    rows.iter()
        .map(|&row| Ok(area.nodes_behind(row, &closed)?))
        .collect()
}

fn plan(area: &Area, conditions: &Conditions) -> anyhow::Result<[f64; 2]> {
    let exchange = area.day(conditions)?.plan_exchange(0);
    exchange.with_context(|| format!("the plan has no power flow at {}", conditions.start))
}

#[test]
fn a_section_behind_another_counts_once_whichever_ties_are_closed() {
    let network = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 1 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 2 0 0 0 1 1 0 20 1 1.1 0.9;
  4 1 1 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360; 2 3 0.001 0.001 0 9 0 0 0 0 1 -360 360;
  1 4 0.001 0.001 0 9 0 0 0 0 1 -360 360];";
    let area = Area::parse(&grid::AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'".into(),
        network: network.into(),
        devices: None,
        profiles: "time\n2027-06-01T12:00:00Z\n".into(),
    });
    let area = area.unwrap();
    let ties = [("inner", 1), ("outer", 2)].map(|(tie, branch)| Tie {
        tie: tie.into(),
        branch: grid::Reference::Row(branch),
    });
    for fed in [&[][..], &["inner"], &["inner", "outer"]] {
        let fed = fed.iter().map(|it| it.to_string()).collect();
        let found = first_fallback(&area, area.forecast.start, &ties, &fed).unwrap();
        let loads = [found.base, found.sections["inner"], found.sections["outer"]];
        assert_eq!(
            loads.map(|[p, _]| (p * 100.0).round()),
            [100.0, 100.0, 200.0]
        );
    }
}

#[test]
fn an_area_on_a_transmission_bus_asks_for_its_band_as_its_supply() {
    let network = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 1 0 0 0 1 1 0 110 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360];";
    let settings = "id = 'a'\noperator = 'o'\nnetwork = 'network.m'";
    let area = Area::parse(&grid::AreaFiles {
        settings: format!("{settings}\ninterface_voltage_pu = [1.01, 1.04]").into(),
        network: network.into(),
        devices: None,
        profiles: "time\n2027-06-01T12:00:00Z\n".into(),
    });
    assert_eq!(terms(&area.unwrap()).supply_voltage_pu, Some([1.01, 1.04]));
}
