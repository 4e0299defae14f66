//! The day that is certified, verified or followed, with what it was made from.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};

use grid::{Area, Conditions, Day, Device, Kind};
use ledger::Terms;
use summary::Digest;

use crate::inputs::Current;
use crate::record::Model;
use crate::record::gain::SAME_MWH;

#[derive(Clone)]
pub struct Case {
    pub revision: Current,
    pub area: Arc<Area>,
    /// As in [`Model::restated`].
    pub restated: Option<Arc<Area>>,
    pub conditions: Arc<Conditions>,
    pub day: Arc<Day>,
    /// The batteries that are on, but give no active power because their charge is unknown.
    pub idle: Vec<String>,
    /// The stores that have a state, but are not in the day.
    pub off: Arc<BTreeSet<String>>,
    pub digest: Digest,
    /// Shared by the cases of one `area`.
    terms: Arc<OnceLock<Terms>>,
}

fn acts_at_rest(battery: &Device) -> bool {
    battery.rule.is_some()
        || battery.curve.is_some()
        || !(battery.q_min..=battery.q_max).contains(&0.0)
}

/// The batteries whose charge is `unknown` are left out, unless they act on the network even while they rest.
pub(crate) fn rest_batteries(area: &Area, unknown: &BTreeSet<String>, conditions: &mut Conditions) {
    for battery in area.devices.iter().filter(|it| unknown.contains(&it.id)) {
        let id = battery.id.clone();
        match acts_at_rest(battery) {
            true => _ = conditions.stores.insert(id, Conditions::UNKNOWN),
            false => _ = conditions.out_of_service.insert(id),
        }
    }
}

impl Case {
    /// The batteries whose charge is `unknown` rest. It gives `like` again if nothing has changed.
    pub fn new(
        revision: &Current,
        Model { area, restated }: Model,
        mut conditions: Conditions,
        unknown: BTreeSet<String>,
        like: Option<&Self>,
    ) -> Result<Self, String> {
        let with_unknown = (!unknown.is_empty()).then(|| Conditions {
            periods: 1,
            ..conditions.clone()
        });
        rest_batteries(&area, &unknown, &mut conditions);
        // A late forecast changes a dropped row, and none of the files in force.
        let has_rows =
            |it: &&Self| Arc::ptr_eq(&it.area, &area) || it.area.forecast == area.forecast;
        if let Some(case) = like.filter(|it| it.is_like(revision, &conditions) && has_rows(it)) {
            return Ok(case.clone());
        }
        let day = |conditions: &Conditions| area.day(conditions).map_err(|it| it.to_string());
        let mut idle = Vec::new();
        if let Some(conditions) = with_unknown {
            let devices = day(&conditions)?.devices;
            let batteries = devices.iter().filter(|it| it.kind == Kind::Battery);
            idle.extend(batteries.filter_map(|it| unknown.get(&it.id).cloned()));
        }
        let day = day(&conditions)?;
        let on = HashSet::<_>::from_iter(day.stores.iter().map(|it| &day.devices[it.device].id));
        let off = conditions.stores.keys().filter(|id| !on.contains(id));
        let same_area = like.filter(|it| Arc::ptr_eq(&it.area, &area));
        Ok(Self {
            terms: same_area.map(|it| it.terms.clone()).unwrap_or_default(),
            revision: revision.clone(),
            area,
            restated,
            off: Arc::new(off.cloned().collect()),
            conditions: conditions.into(),
            idle,
            digest: Digest(day.digest()),
            day: day.into(),
        })
    }

    pub fn terms(&self) -> &Terms {
        self.terms.get_or_init(|| agent::terms(&self.area))
    }

    /// As [`agent::Study::digest`].
    pub fn study(&self) -> Digest {
        Digest::of(format!("{} {:?}", self.digest, self.terms()).as_bytes())
    }

    /// Whether the same outputs suit both.
    pub fn is_same(&self, other: &Self) -> bool {
        let (own, others) = (&self.conditions.stores, &other.conditions.stores);
        // A state past a store's range is not in the digest.
        let is_near = |(own, other): (&f64, &f64)| (own - other).abs() <= SAME_MWH;
        let is_plain = self.restated.is_none() && other.restated.is_none();
        (self.digest, &self.idle) == (other.digest, &other.idle)
            && (is_plain || Arc::ptr_eq(&self.revision, &other.revision))
            && own.values().zip(others.values()).all(is_near)
            && self.has_spreads_of(&other.conditions)
    }

    fn has_spreads_of(&self, other: &Conditions) -> bool {
        let (own, other) = (&self.conditions.spreads, &other.spreads);
        let mut pairs = own.values().flatten().zip(other.values().flatten());
        own.keys().eq(other.keys()) && pairs.all(|(own, other)| (own - other).abs() <= SAME_MWH)
    }

    /// Whether it has the periods, the switching and the outages of `other`.
    pub fn has_network_of(&self, other: &Conditions) -> bool {
        let own = &*self.conditions;
        (own.start, own.periods) == (other.start, other.periods)
            && (&own.branches, &own.out_of_service) == (&other.branches, &other.out_of_service)
    }

    /// Stores that are off, behind a tie that a neighbour feeds, may hold anything.
    fn is_like(&self, revision: &Current, other: &Conditions) -> bool {
        let own = &self.conditions.stores;
        let is_same = |((id, own), (other_id, other)): ((&String, &f64), (&String, &f64))| {
            id == other_id && ((own - other).abs() <= SAME_MWH || self.off.contains(id))
        };
        matches!((&self.revision.value, &revision.value), (Ok(a), Ok(b)) if (a.files, &a.outages) == (b.files, &b.outages))
            && self.has_network_of(other)
            && self.has_spreads_of(other)
            && self.conditions.held == other.held
            && own.len() == other.stores.len()
            && own.iter().zip(&other.stores).all(is_same)
    }
}
