//! Reading the ledger.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{Basis, FallbackReason};

use crate::presence::SILENT;
use crate::{
    Cycle, Ended, Ledger, Limits, Report, Revision, Revoke, Settings, Standing, Terms, Tie,
    Version, Void,
};

/// How many owed cycles one view lists. The rest appear as those are reported.
const OWED_LISTED: usize = 100;

/// What one area needs to know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AreaView {
    /// Rises whenever this area's records change, and when a gate opens or closes.
    pub revision: u64,
    pub cycle: Cycle,
    pub last_ended: Option<Ended>,
    pub status: AreaStatus,
    pub ties: BTreeMap<String, Tie>,
    /// Rises whenever one of its ties is added, switched or removed.
    pub ties_revision: u64,
    /// The cycles whose schedules it owes a result for, newest first.
    pub owed: Vec<u64>,
    /// As in its last [`crate::NoteInputs`].
    #[serde(skip)]
    pub inputs: Vec<u8>,
    /// Each tie that it feeds, if the last feeder may not have heard of that: when its outputs end.
    #[serde(skip)]
    pub unheeded: BTreeMap<String, Timestamp>,
    /// The highest among its meter rows. A correction must be numbered above the row that it corrects.
    #[serde(skip)]
    pub meter_revision: Revision,
    /// No schedule that one of these covers may be followed.
    #[serde(skip)]
    pub voids: Vec<Void>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AreaStatus {
    pub area: String,
    pub operator: String,
    pub standing: Standing,
    pub incarnation: u64,
    pub terms: Terms,
    /// What the gate would freeze now: its current version, or why it would be on fallback.
    pub basis: Basis,
    /// Its highest acknowledged version, current or not.
    pub last_version: Option<Version>,
    /// Its last reading, plus the tie sections gained since, less those lost.
    pub fallback: [f64; 2],
    pub metered_at: Timestamp,
    pub results_owed: u64,
    /// Its result for the latest cycle that has one.
    pub last_report: Option<Report>,
    pub changed_at: Timestamp,
    /// Since when it has had no current full summary.
    pub waiting_since: Option<Timestamp>,
    /// What the area itself says is wrong, by topic.
    pub alarms: BTreeMap<String, String>,
    /// What the registry finds wrong with it.
    pub findings: Vec<String>,
    /// When the registry found that no replica had heard it for a minute.
    pub silent_since: Option<Timestamp>,
    /// A second copy is waiting to take over.
    pub has_standby: bool,
    /// What the gate would freeze as [`crate::FrozenArea::drift_mva`].
    #[serde(skip)]
    pub drift_mva: Option<f64>,
}

impl AreaStatus {
    /// Whether it has no current summary, and a gate that waited might get one.
    pub fn is_awaited(&self) -> bool {
        use FallbackReason::*;
        (self.basis.reason())
            .is_some_and(|it| !matches!(it, Manual | Revoked | Uncertified | Silent))
    }

    /// The alarm of an area whose files leave a limit open. It stands for as long as those do.
    pub const GENEROUS: &str = "generous";

    pub(crate) const MISSED: &str = "its meter has missed its setpoint";
    const CUT_DOWN: &str = "its fallback is cut down: with its tie sections it is";

    /// The findings about its plant, which the area can't make for itself.
    pub fn plant_findings(&self) -> impl Iterator<Item = &str> {
        let is_of_plant =
            |it: &&str| it.starts_with(Self::MISSED) || it.starts_with(Self::CUT_DOWN);
        self.findings.iter().map(String::as_str).filter(is_of_plant)
    }

    /// Its own alarms, and then the registry's findings.
    pub fn troubles(&self) -> impl Iterator<Item = &String> {
        let all = self.alarms.values().chain(&self.findings);
        all.filter(|_| self.standing != Standing::Retired)
    }

    pub fn may_be_generous(&self) -> bool {
        self.standing != Standing::Retired && self.alarms.contains_key(Self::GENEROUS)
    }

    /// Whether it has any other trouble than that, which would keep an alert on for good.
    pub fn is_in_alarm(&self) -> bool {
        self.troubles().count() > usize::from(self.may_be_generous())
    }
}

/// The whole exchange at one instant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// Rises with every change.
    pub revision: u64,
    pub settings: Settings,
    pub cycle: Cycle,
    pub last_ended: Option<Ended>,
    /// In order of ID.
    pub areas: Vec<AreaStatus>,
}

impl Ledger {
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The revision at which a gate last closed or a cycle last opened.
    pub fn cycle_revision(&self) -> u64 {
        self.cycle_revision
    }

    /// `None` until the exchange has begun.
    pub fn cycle(&self) -> Option<&Cycle> {
        self.cycle.as_ref()
    }

    pub fn last_ended(&self) -> Option<&Ended> {
        self.last_ended.as_ref()
    }

    /// The [`AreaView::revision`] of an area, without building the view.
    pub fn area_revision(&self, id: &str) -> u64 {
        let own = self.areas.get(id).map_or(0, |area| area.revision);
        own.max(self.cycle_revision)
    }

    /// In order.
    pub fn area_ids(&self) -> impl ExactSizeIterator<Item = &String> {
        self.areas.keys()
    }

    /// An enrolled area's operator and standing.
    pub fn enrolment(&self, id: &str) -> Option<(&str, Standing)> {
        let area = self.areas.get(id)?;
        Some((&area.operator, area.standing))
    }

    /// Whether any area is enrolled under this operator.
    pub fn has_operator(&self, operator: &str) -> bool {
        self.areas.values().any(|area| area.operator == operator)
    }

    pub fn tie(&self, id: &str) -> Option<&Tie> {
        self.ties.get(id)
    }

    pub fn is_revoked(&self, serial: &str) -> bool {
        self.revoked.contains_key(serial)
    }

    pub fn revocations(&self) -> impl Iterator<Item = &Revoke> {
        self.revoked.values()
    }

    /// `None` unless the area is enrolled.
    pub fn view(&self, id: &str) -> Option<AreaView> {
        let area = self.areas.get(id)?;
        let ties = self.ties_of(id).map(|(name, tie)| {
            let mut tie = tie.clone();
            tie.disputed |= self.shows_as_disputed(id, name);
            (name.clone(), tie)
        });
        Some(AreaView {
            meter_revision: self.meter_revisions.get(id).copied().unwrap_or_default(),
            revision: self.area_revision(id),
            cycle: self.cycle.clone()?,
            last_ended: self.last_ended.clone(),
            status: self.status(id),
            ties: ties.collect(),
            ties_revision: area.ties_revision,
            owed: area.owed.newest_first().take(OWED_LISTED).collect(),
            inputs: (self.noted_inputs.get(id)).map_or(Vec::new(), |it| it.inputs.clone()),
            voids: self.recent_voids(),
            unheeded: self.unheeded(id),
        })
    }

    /// Lists the areas that `shown` accepts. `None` until the exchange has begun.
    pub fn overview(&self, shown: impl Fn(&str) -> bool) -> Option<Overview> {
        let ids = self.areas.keys().filter(|id| shown(id));
        Some(Overview {
            revision: self.revision,
            settings: self.settings.clone(),
            cycle: self.cycle.clone()?,
            last_ended: self.last_ended.clone(),
            areas: ids.map(|id| self.status(id)).collect(),
        })
    }

    fn status(&self, id: &str) -> AreaStatus {
        let area = &self.areas[id];
        let refusals = area.refused_summary.iter().chain(&area.refused_fallback);
        let disputes = self.tie_findings(id);
        let unstated = (self.settings.live && area.enrolled().limits.is_none()).then(|| {
            let limits = Limits::UNSTATED;
            format!("its enrolment states no limits, so it is held to {limits}: enrol it again")
        });
        let is_vague =
            |last: &Version| self.settings.live && last.terms.supply_voltage_pu.is_none();
        let vague = (area.last_version.as_ref().is_some_and(is_vague)).then(|| {
            "it states no supply_voltage_pu, so a schedule may set a voltage for which it has no proof".into()
        });
        let (exchange, limits) = (self.true_exchange(id), area.terms.limits);
        let clamped = limits.and_then(|it| it.require(AreaStatus::CUT_DOWN, exchange).err());
        let presence = self.presence(id);
        let silence = (presence.silent_since).map(|since| format!("{SILENT}, as of {since:.0}"));
        let findings = silence.into_iter().chain(refusals.cloned());
        let findings = findings.chain(self.missed_setpoints(id));
        let findings = findings.chain(disputes).chain(unstated).chain(vague);
        AreaStatus {
            area: id.to_owned(),
            operator: area.operator.clone(),
            standing: area.standing,
            incarnation: area.incarnation,
            terms: area.terms.clone(),
            basis: self.basis(id),
            last_version: area.last_version.clone(),
            fallback: self.fallback_exchange(id),
            metered_at: area.fallback.metered_at,
            results_owed: area.owed.count(),
            last_report: area.last_report.clone(),
            changed_at: area.changed_at,
            waiting_since: area.waiting_since,
            alarms: area.alarms.clone(),
            findings: findings.chain(clamped.map(|it| it.detail)).collect(),
            silent_since: presence.silent_since,
            has_standby: presence.has_standby,
            drift_mva: self.possible_drift_mva(id),
        }
    }
}
