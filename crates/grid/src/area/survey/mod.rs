//! What was understood of an area, in figures that its operator can recognise as right or wrong.

mod interface;

use std::collections::BTreeMap;
use std::fmt;

use jiff::Timestamp;

use super::{Area, Conditions, DEVICES, PROFILES};
use crate::error::some_of;
use crate::{Complex, Day, Kind, Problem, Result};

/// An area over some periods, summed up. It prints as a report.
#[derive(Clone, Debug)]
pub struct Survey {
    /// Each line's label and text.
    pub findings: Vec<(String, String)>,
    /// What was accepted but may not be meant, above all where it makes the set more generous.
    pub warnings: Vec<Problem>,
}

/// The highest figure so far, with where and when it was seen.
#[derive(Default)]
struct Peak(Option<(f64, String, Timestamp)>);

impl Peak {
    fn offer<'a>(&mut self, figures: impl Iterator<Item = (f64, &'a String)>, time: Timestamp) {
        if let Some((figure, name)) = figures.max_by(|a, b| a.0.total_cmp(&b.0))
            && self.0.as_ref().is_none_or(|(peak, ..)| figure > *peak)
        {
            self.0 = Some((figure, name.clone(), time));
        }
    }
}

impl Area {
    pub fn survey(&self, conditions: &Conditions) -> Result<Survey> {
        let day = self.day(conditions)?;
        let on = self.circuit.reached(&conditions.branches)?;
        let mut survey = Survey {
            findings: Vec::new(),
            warnings: Vec::new(),
        };
        survey.gather(&self.warnings);
        survey.describe_network(
            self,
            &day,
            &on,
            self.circuit.count_closed(&conditions.branches, &on)?,
        );
        let substation = self.energise(&conditions.branches)?.substation;
        survey.describe_substation(self, &substation);
        survey.describe_regulators(&day.network);
        survey.describe_exchange(&day);
        survey.describe_devices(&day);
        survey.describe_plan(&day, &substation.tap_ranges);
        let doubts = self.doubts(conditions)?;
        survey.warnings.extend(doubts.into_iter().map(|it| it.1));
        let off = self.devices.iter().filter(|it| !on[it.node]);
        survey.warn_of(
            DEVICES,
            "devices that are off with their bus",
            off.map(|it| &it.id),
        );
        let unused = self.forecast.unused(self.uses.profiles().collect());
        survey.warn_of(PROFILES, "profiles that nothing uses", unused);
        Ok(survey)
    }
}

fn range(values: impl Iterator<Item = f64>) -> String {
    let (least, most) = values.fold(
        (f64::INFINITY, f64::NEG_INFINITY),
        |(least, most), value| (least.min(value), most.max(value)),
    );
    format!("{:.3} to {:.3}", least + 0.0, most + 0.0)
}

impl Survey {
    fn note(&mut self, label: &str, text: String) {
        self.findings.push((label.to_owned(), text));
    }

    /// Warns of the `items`, if there are any, by their number and the first few.
    fn warn_of<'a>(&mut self, file: &str, what: &str, items: impl Iterator<Item = &'a String>) {
        let items: Vec<&str> = items.map(String::as_str).collect();
        if !items.is_empty() {
            let cause = format!("{what}: {}", some_of(&items));
            self.warnings.push(Problem::new(file, "", cause));
        }
    }

    /// Takes the readers' warnings, with one line for all the places that share a cause.
    pub fn gather(&mut self, warnings: &[Problem]) {
        let mut places = BTreeMap::<_, Vec<&String>>::new();
        for warning in warnings {
            match warning.place.as_str() {
                "" => self.warnings.push(warning.clone()),
                _ => places
                    .entry((&warning.file, &warning.cause))
                    .or_default()
                    .push(&warning.place),
            }
        }
        for ((file, cause), places) in places {
            self.warn_of(file, cause, places.into_iter());
        }
    }

    fn describe_network(&mut self, area: &Area, day: &Day, on: &[bool], closed: usize) {
        let nodes = area
            .circuit
            .nodes
            .iter()
            .zip(on)
            .filter(|(node, _)| node.number.is_some());
        let (on, off): (Vec<_>, Vec<_>) = nodes.partition(|(_, on)| **on);
        let network = &day.network;
        self.note(
            "area",
            format!("{}, run by {}", area.settings.id, area.settings.operator),
        );
        self.note(
            "periods",
            format!(
                "{} from {}, of a forecast of {}",
                day.periods, day.start, area.forecast.periods
            ),
        );
        self.note(
            "interface",
            format!(
                "{}, at {} to {} pu",
                network.buses[0].name, day.band[0], day.band[1]
            ),
        );
        let [lowest, highest] = area.supply();
        self.note("supply", format!("{lowest} to {highest} pu"));
        self.note("buses", format!("{} on, {} off", on.len(), off.len()));
        self.note("branches", format!("{closed} closed"));
        self.note("loops", network.loops().to_string());
        self.warn_of(
            &area.circuit.file,
            "buses with no path to the interface",
            off.iter().map(|(node, _)| &node.bus.name),
        );
    }

    fn describe_regulators(&mut self, network: &crate::Network) {
        let each = network.regulators.iter().map(|it| {
            let [low, high] = it.band;
            format!(
                "{} ({low:.4} to {high:.4} pu)",
                network.branches[it.branch].name
            )
        });
        if !network.switched.is_empty() {
            let buses = network
                .switched
                .iter()
                .map(|it| &network.buses[it.bus].name[..]);
            self.note("switched shunts", some_of(&Vec::from_iter(buses)));
        }
        if !network.regulators.is_empty() {
            self.note("regulators", crate::some_of(&Vec::from_iter(each)));
        }
    }

    fn describe_devices(&mut self, day: &Day) {
        let curves = day.devices.iter().filter(|it| it.curve.is_some()).count();
        if day.has_curves {
            let fixed = day.loads.iter().filter(|it| it.curve.is_some()).count();
            self.note(
                "curves",
                format!("{fixed} fixed and {curves} flexible devices set their own Q"),
            );
        }
        if day.responds() {
            let loads = day
                .responders
                .iter()
                .filter(|it| it.rule.has_shares())
                .count();
            let curves = day.responders.len() - loads;
            self.note(
                "responses",
                format!("{loads} loads and {curves} curves follow the voltage"),
            );
        }
        let bent = day
            .devices
            .iter()
            .filter(|it| it.least_offered(it.p_min, it.p_max) > it.p_min + 0.01 * it.size());
        let cause = "plants that are offered only between two bends of their q_of_p at a time";
        self.warn_of(DEVICES, cause, bent.map(|it| &it.id));
        let of_regulators: Complex = day.network.regulated_powers().map(|it| it.1).sum();
        let base = day.network.base_mva;
        let total = |kind: Kind, values: &[f64]| {
            let of_kind = day
                .devices
                .iter()
                .zip(values)
                .filter(|(device, _)| device.kind == kind);
            of_kind.map(|(_, value)| value * base).sum::<f64>()
        };
        let (mut loads, mut extremes) = (Vec::new(), Vec::new());
        for period in (0..day.periods).map(|period| day.period(period)) {
            loads.push((of_regulators - period.fixed.iter().sum::<Complex>()) * base);
            extremes.extend(
                [period.p_min, period.p_max]
                    .map(|values| Kind::ALL.map(|kind| total(kind, &values))),
            );
        }
        let (active, reactive) = (
            range(loads.iter().map(|it| it.re)),
            range(loads.iter().map(|it| it.im)),
        );
        self.note("load", format!("{active} MW, {reactive} Mvar"));
        let (q_min, q_max): (Vec<f64>, Vec<f64>) =
            day.devices.iter().map(|it| (it.q_min, it.q_max)).unzip();
        for (at, kind) in Kind::ALL.into_iter().enumerate() {
            let count = day
                .devices
                .iter()
                .filter(|device| device.kind == kind)
                .count();
            let active = range(extremes.iter().map(|totals| totals[at]));
            let reactive = range([total(kind, &q_min), total(kind, &q_max)].into_iter());
            if count > 0 {
                self.note(
                    kind.name(),
                    format!("{count} on, giving {active} MW, {reactive} Mvar"),
                );
            }
        }
        if day.devices.is_empty() {
            self.warnings.push(Problem::new(
                DEVICES,
                "",
                "no device is flexible, so the set is a single point",
            ));
        }
    }

    fn describe_plan(&mut self, day: &Day, tap_ranges: &[String]) {
        let network = &day.network;
        let [mut lowest, mut highest, mut loading] = <[Peak; 3]>::default();
        let (mut exchanges, mut broken, mut unsolved) = (Vec::new(), Vec::new(), Vec::new());
        for period in 0..day.periods {
            let time = day.time(period);
            let Some((exchange, voltages)) = day.plan_flow(period) else {
                unsolved.push(time.to_string());
                continue;
            };
            exchanges.push(exchange * network.base_mva);
            let sizes = || {
                voltages
                    .iter()
                    .zip(&network.buses)
                    .skip(1)
                    .filter(|(_, bus)| !bus.is_in_regulator())
                    .map(|(v, bus)| (v.norm(), &bus.name))
            };
            lowest.offer(sizes().map(|(size, name)| (-size, name)), time);
            highest.offer(sizes(), time);
            let rated = network
                .branches
                .iter()
                .filter(|it| it.is_rated() && !tap_ranges.contains(&it.name));
            loading.offer(
                rated.map(|branch| (100.0 * branch.loading(&voltages), &branch.name)),
                time,
            );
            let worst = network.worst_limit(&voltages);
            let (beyond, side) = day.exchange.worst(exchange * network.base_mva);
            if worst.amount > 0.0 {
                broken.push((time, network.describe(worst.limit)));
            } else if beyond > 0.0 {
                broken.push((time, day.exchange.describe(side)));
            }
        }
        if let Some(first) = exchanges.first() {
            let all = range(exchanges.iter().map(|it| it.re));
            self.note(
                "plan's exchange",
                format!(
                    "{all} MW, at first {:.4} MW and {:.4} Mvar",
                    first.re, first.im
                ),
            );
        }
        let peaks = [
            ("lowest voltage", lowest, 4, " pu"),
            ("highest voltage", highest, 4, " pu"),
            ("highest loading", loading, 1, "%"),
        ];
        for (label, peak, digits, unit) in peaks {
            if let Some((figure, name, time)) = peak.0 {
                self.note(
                    label,
                    format!("{:.digits$}{unit} on plan, at {name}, {time}", figure.abs()),
                );
            }
        }
        if let Some((time, limit)) = broken.first() {
            self.note(
                "plan past a limit",
                format!("in {} periods, first {limit} at {time}", broken.len()),
            );
        }
        self.warn_of(
            PROFILES,
            "periods whose plan has no power flow solution, so check the units",
            unsolved.iter(),
        );
    }
}

impl fmt::Display for Survey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in &self.findings {
            writeln!(out, "{label:<18} {text}")?;
        }
        self.warnings
            .iter()
            .try_for_each(|warning| writeln!(out, "warning: {warning}"))
    }
}
