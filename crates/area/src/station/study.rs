//! From the inputs in force to the day that is certified or verified.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use grid::{Area, Conditions, Day, Kind};
use inbox::Snapshot;
use jiff::Timestamp;
use summary::Digest;

use super::charge::{Live, Stores};
use super::inputs::{CHARGE, FORECAST, Inputs, METER};
use super::{Station, lock};
use crate::agent::{Files, Input, Setting, Study};

/// A store within a watt-hour of where it was expected has not changed.
pub const SAME_MWH: f64 = 1e-6;
/// How many stores a warning names.
const MOST_NAMED: usize = 5;

/// A day, with what it was made from.
#[derive(Clone)]
pub struct Case {
    pub snapshot: Arc<Snapshot<Inputs>>,
    pub area: Arc<Area>,
    pub conditions: Arc<Conditions>,
    pub day: Arc<Day>,
    /// The batteries that are on, but left out of the day because their charge is unknown.
    pub idle: Vec<String>,
    /// The stores that have a state, but are not in the day.
    off: Arc<BTreeSet<String>>,
    pub digest: Digest,
}

impl Case {
    /// Whether the same outputs suit both.
    pub fn is_same(&self, other: &Self) -> bool {
        let (own, others) = (&self.conditions.stores, &other.conditions.stores);
        // A state past a store's range is not in the digest.
        let is_near = |(own, other): (&f64, &f64)| (own - other).abs() <= SAME_MWH;
        (self.digest, &self.idle) == (other.digest, &other.idle)
            && own.values().zip(others.values()).all(is_near)
            && self.conditions.spreads == other.conditions.spreads
    }

    /// Whether it has the periods, the switching and the outages of `other`.
    pub fn has_network_of(&self, other: &Conditions) -> bool {
        let own = &*self.conditions;
        (own.start, own.periods) == (other.start, other.periods)
            && (&own.branches, &own.out_of_service) == (&other.branches, &other.out_of_service)
    }

    /// Whether it has this model, the periods and network of `other`, and these stores. Those that
    /// are off, behind a tie that a neighbour feeds, may hold anything.
    fn is_like(&self, area: &Arc<Area>, other: &Conditions, stores: &Stores) -> bool {
        let own = &*self.conditions;
        let is_same = |((id, own), (other_id, other)): ((&String, &f64), &(&String, f64))| {
            id == *other_id && ((own - other).abs() <= SAME_MWH || self.off.contains(id))
        };
        Arc::ptr_eq(&self.area, area)
            && self.has_network_of(other)
            && own.spreads == stores.spreads
            && own.stores.len() == stores.states.len()
            && own.stores.iter().zip(&stores.states).all(is_same)
    }
}

impl Station {
    /// The input to certify from. It blocks.
    pub(super) fn study(&self, setting: &Setting) -> Input<Case> {
        self.note_cycle(setting);
        let snapshot = self.inbox.snapshot();
        let study = || {
            let inputs = self.trusted(&snapshot, setting)?;
            for name in [METER, CHARGE] {
                self.check_age(&snapshot, name)?;
            }
            if inputs.meter.is_empty() {
                return Err(format!("{METER} has no reading"));
            }
            let case = self.case(&snapshot, setting)?;
            if let (Some(id), None) = (case.idle.first(), snapshot.files.get(CHARGE)) {
                return Err(format!("{CHARGE} has no reading for battery {id}"));
            }
            self.warn(CHARGE, self.remarks(&snapshot, &inputs, &case, setting));
            let case = self.solver.covering(&case).unwrap_or(case);
            let terms = crate::terms(&case.area);
            let digest = Digest::of(format!("{} {terms:?}", case.digest).as_bytes());
            Ok(Study {
                digest,
                terms,
                day: case,
            })
        };
        let files = Files {
            model: (snapshot.value.as_ref()).map_or(Digest::of(&[]), |inputs| inputs.files),
            readings: snapshot.files.get(CHARGE).map(|it| Digest::of(&it.bytes)),
        };
        Input {
            files,
            study: study(),
        }
    }

    /// The inputs, if their picture of the network and its forecast can be relied on.
    pub(super) fn trusted(
        &self,
        snapshot: &Snapshot<Inputs>,
        setting: &Setting,
    ) -> Result<Arc<Inputs>, String> {
        // After a bad forecast or reading, the last good one is still roughly true until it ages.
        // After a bad description of the network, nothing says that the old one still is.
        let mut refused = snapshot.refused.iter();
        let lasts = |name: &str| [FORECAST, METER, CHARGE].contains(&name);
        if let Some((_, cause)) = refused.find(|(name, _)| !lasts(name)) {
            return Err(cause.clone());
        }
        let inputs = snapshot.value.clone()?;
        lock(&self.switches).check(&inputs, setting)?;
        self.check_age(snapshot, FORECAST)?;
        Ok(inputs)
    }

    /// The day of the open cycle. It blocks, unless nothing has changed since the last call.
    pub fn case(
        &self,
        snapshot: &Arc<Snapshot<Inputs>>,
        setting: &Setting,
    ) -> Result<Case, String> {
        let area = snapshot.value.clone()?.area.clone();
        let mut last = lock(&self.last_case);
        let case = self.case_of(area, snapshot, setting, last.as_ref())?;
        Ok(last.insert(case).clone())
    }

    /// Gives `like` again if nothing has changed.
    pub(super) fn case_of(
        &self,
        area: Arc<Area>,
        snapshot: &Arc<Snapshot<Inputs>>,
        setting: &Setting,
        like: Option<&Case>,
    ) -> Result<Case, String> {
        let inputs = snapshot.value.clone()?;
        let stores = self.stores(snapshot, &inputs, setting);
        let mut conditions = self.network(&inputs, setting)?;
        conditions
            .out_of_service
            .extend(stores.unknown.keys().map(|&id| id.clone()));
        let same_outages = |case: &Case| {
            (case.snapshot.value.as_ref()).is_ok_and(|it| it.outages == inputs.outages)
        };
        if let Some(case) =
            like.filter(|it| it.is_like(&area, &conditions, &stores) && same_outages(it))
        {
            return Ok(case.clone());
        }
        let day = |conditions: &Conditions| area.day(conditions).map_err(|it| it.to_string());
        let mut idle = Vec::new();
        if !stores.unknown.is_empty() {
            let first = Conditions {
                periods: 1,
                ..self.network(&inputs, setting)?
            };
            let batteries = day(&first)?.devices.into_iter();
            let ids = batteries
                .filter(|it| it.kind == Kind::Battery)
                .map(|it| it.id);
            idle.extend(ids.filter(|id| stores.unknown.contains_key(id)));
        }
        let states = stores.states.iter();
        conditions.stores = states.map(|&(id, state)| (id.clone(), state)).collect();
        conditions.spreads = stores.spreads;
        let day = day(&conditions)?;
        let on = HashSet::<_>::from_iter(day.stores.iter().map(|it| &day.devices[it.device].id));
        let off = conditions.stores.keys().filter(|id| !on.contains(id));
        Ok(Case {
            snapshot: snapshot.clone(),
            area,
            off: Arc::new(off.cloned().collect()),
            conditions: conditions.into(),
            idle,
            digest: Digest(day.digest()),
            day: day.into(),
        })
    }

    fn stores<'a>(
        &self,
        snapshot: &Snapshot<Inputs>,
        inputs: &'a Inputs,
        setting: &Setting,
    ) -> Stores<'a> {
        let is_too_old = self.check_age(snapshot, CHARGE).is_err();
        let switched = setting.is_live.then(|| self.switched(inputs, setting));
        let gauges = &*lock(&inputs.gauges);
        let live = switched.map(|switched| Live { gauges, switched });
        (inputs.charges).at(&lock(&self.followed), setting.start, is_too_old, live)
    }

    /// When each device behind a tie that has switched last changed its feeder.
    fn switched(&self, inputs: &Inputs, setting: &Setting) -> HashMap<String, Timestamp> {
        let present = self.network(inputs, setting).map(|it| it.branches);
        let present = present.unwrap_or_default();
        let mut apart = present.clone();
        apart.extend(self.config.ties.iter().map(|it| (it.branch, false)));
        let mut switched = HashMap::new();
        for tie in &self.config.ties {
            let Some(time) = self.last_switch(&tie.tie, setting) else {
                continue;
            };
            // The section may have been switched within, or lie behind or beside another tie.
            for states in [&BTreeMap::new(), &present, &apart] {
                let behind = inputs.area.devices_behind_with(tie.branch, states);
                for id in behind.unwrap_or_default() {
                    let last = switched.entry(id).or_insert(time);
                    *last = time.max(*last);
                }
            }
        }
        switched
    }

    /// An administrator's order dates only the spell that it begins, and not always that.
    fn last_switch(&self, id: &str, setting: &Setting) -> Option<Timestamp> {
        let tie = setting.ties.get(id)?;
        let is_undated = matches!(&tie.spells[..], [_, .., last] if last.since.is_none());
        let noticed = || lock(&self.noticed).get(id).map_or(self.now(), |it| it.1);
        let dates = tie.spells.iter().filter_map(|it| it.since);
        let dates = dates
            .chain([tie.switched_at])
            .chain(is_undated.then(noticed));
        dates.max().filter(|it| *it > Timestamp::UNIX_EPOCH)
    }

    /// What is amiss with the stores' readings.
    fn remarks(
        &self,
        snapshot: &Snapshot<Inputs>,
        inputs: &Inputs,
        case: &Case,
        setting: &Setting,
    ) -> Option<String> {
        let mut remarks = Vec::new();
        let Stores {
            unknown, unread, ..
        } = self.stores(snapshot, inputs, setting);
        let idle = BTreeSet::from_iter(&case.idle);
        let causes = unknown.iter().filter(|(id, _)| idle.contains(**id));
        remarks.extend(causes.map(|(id, cause)| format!("battery {id} stays idle: {cause}")));
        let unread = unread.iter().filter(|(id, _)| !case.off.contains(*id));
        remarks.extend(unread.map(|(id, remark)| format!("charger {id} {remark}")));
        remarks.extend_from_slice(&inputs.charges.remarks);
        if remarks.len() > MOST_NAMED {
            let more = remarks.drain(MOST_NAMED..).len();
            remarks.push(format!("and {more} more"));
        }
        (!remarks.is_empty()).then(|| remarks.join("; "))
    }

    /// The switching and the outages, with every store as its file says.
    pub(super) fn network(&self, inputs: &Inputs, setting: &Setting) -> Result<Conditions, String> {
        let ties = &self.config.ties;
        let configured = |id: &&String| ties.iter().any(|tie| tie.tie == **id);
        if let Some(id) = setting.feeders.keys().find(|id| !configured(id)) {
            return Err(format!("the config file gives no branch for tie {id}"));
        }
        let mut branches = inputs.branches.clone();
        for tie in ties {
            let feeder = setting.feeders.get(&tie.tie);
            let feeder = feeder.ok_or_else(|| format!("tie {} is not enrolled", tie.tie))?;
            branches.insert(tie.branch, *feeder == inputs.area.settings.id);
        }
        Ok(Conditions {
            branches,
            out_of_service: inputs.outages.clone(),
            ..Conditions::new(setting.start, setting.periods)
        })
    }

    /// A file that isn't there has no age.
    pub(super) fn check_age(&self, snapshot: &Snapshot<Inputs>, name: &str) -> Result<(), String> {
        let limit_s = match name {
            FORECAST => self.config.max_age.forecast_s,
            METER => self.config.max_age.meter_s,
            _ => self.config.max_age.charge_s,
        };
        let age = |file| self.inbox.reader().age(name, file);
        match snapshot.files.get(name).map(age) {
            Some(age) if age.as_secs_f64() > limit_s as f64 => {
                Err(format!("{name} is older than its limit of {limit_s} s"))
            }
            _ => Ok(()),
        }
    }
}
