//! What the gate froze, and whether a schedule fits it.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use summary::{Basis, FallbackReason, Part, Schedule, StoredSummary};

use crate::outcome::require;
use crate::{Cycle, Refusal, Rule, Target, Terms};

/// All that a scheduler may build on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frozen {
    pub cycle: Cycle,
    /// How many times it has been frozen again.
    pub refreezes: u32,
    pub areas: BTreeMap<String, FrozenArea>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrozenArea {
    pub basis: Basis,
    /// The declared base, plus the tie sections that the area feeds.
    pub fallback: [f64; 2],
    /// The feeding area of each of its ties.
    pub ties: BTreeMap<String, String>,
    pub terms: Terms,
    /// The last [`crate::Metering::drift_mva`] that it had declared when the gate closed, cut to its connection.
    ///
    /// The binary form is older, and is in saved evidence too. So it leaves this out, and the
    /// ledger stores [`Frozen::drifts`] beside it.
    #[serde(
        default,
        serialize_with = "write_as_text",
        deserialize_with = "read_as_text"
    )]
    pub drift_mva: Option<f64>,
}

fn write_as_text<S: Serializer>(value: &Option<f64>, out: S) -> Result<S::Ok, S::Error> {
    match out.is_human_readable() {
        true => value.serialize(out),
        false => out.serialize_unit(),
    }
}

fn read_as_text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<f64>, D::Error> {
    match from.is_human_readable() {
        true => Deserialize::deserialize(from),
        false => Deserialize::deserialize(from).map(|()| None),
    }
}

impl Frozen {
    /// In order of ID.
    pub(crate) fn drifts(&self) -> Vec<Option<f64>> {
        self.areas.values().map(|it| it.drift_mva).collect()
    }

    pub(crate) fn with_drifts(mut self, drifts: Vec<Option<f64>>) -> Self {
        (self.areas.values_mut().zip(drifts)).for_each(|(area, it)| area.drift_mva = it);
        self
    }

    /// Checks that a schedule has every area once, each with its fallback or its frozen version.
    /// Setpoints under a version are left to [`check_setpoints`], which needs the summary.
    pub fn check(&self, schedule: &Schedule) -> Result<(), Refusal> {
        let header = schedule.header();
        require!(
            (header.cycle, header.start) == (self.cycle.number, self.cycle.start),
            Schedule,
            "the schedule is not for cycle {} from {}",
            self.cycle.number,
            self.cycle.start
        );
        let parts = schedule.parts();
        self.check_members(parts.iter().map(|part| &part.area))?;
        self.check_parts(parts)
    }

    /// The same for some areas' parts.
    pub fn check_parts(&self, parts: &[Part]) -> Result<(), Refusal> {
        for part in parts {
            let area =
                (self.areas.get(&part.area)).ok_or_else(|| misfit(part, "it is not frozen"))?;
            area.check(part, self.cycle.periods)
                .map_err(|cause| misfit(part, cause))?;
        }
        Ok(())
    }

    pub fn check_refreezes(&self, refreezes: u32) -> Result<(), Refusal> {
        require!(
            refreezes == self.refreezes,
            Refrozen,
            "the cycle has been frozen again since this schedule was made"
        );
        Ok(())
    }

    pub(crate) fn check_versions(
        &self,
        versions: &BTreeMap<String, Option<u64>>,
    ) -> Result<(), Refusal> {
        self.check_members(versions.keys())?;
        for ((id, version), area) in versions.iter().zip(self.areas.values()) {
            require!(
                version.is_none() || *version == area.basis.version(),
                Schedule,
                "area {id}: its version is not the frozen one"
            );
        }
        Ok(())
    }

    fn check_members<'a>(&self, ids: impl Iterator<Item = &'a String>) -> Result<(), Refusal> {
        require!(
            ids.eq(self.areas.keys()),
            Schedule,
            "the schedule must name each of the {} frozen areas once",
            self.areas.len()
        );
        Ok(())
    }
}

impl FrozenArea {
    /// Whether its connection allows these setpoints, whatever its summary says. Those that are no
    /// numbers are left to [`check_setpoints`].
    pub fn admits(&self, setpoints: &[Vec<f64>]) -> bool {
        let limits = self.terms.limits;
        limits.is_none_or(|limits| setpoints.iter().all(|setpoint| limits.admit(setpoint)))
    }

    fn check(&self, part: &Part, periods: u32) -> Result<(), &'static str> {
        // A scheduler may drop a version that it can't use, but must then say so.
        let dropped = self.basis.version().is_some()
            && matches!(
                part.basis,
                Basis::Fallback(FallbackReason::Unusable | FallbackReason::Unlisted)
            );
        let holds = || part.setpoints == vec![self.fallback; periods as usize];
        if part.ties != self.ties {
            Err("its ties are not the frozen ones")
        } else if part.basis != self.basis && !dropped {
            Err("its version, or its reason for fallback, is not the frozen one")
        } else if part.basis.version().is_none() && !holds() {
            Err("its setpoints are not its frozen fallback")
        } else if !self.admits(&part.setpoints) {
            Err("its setpoints are beyond its connection's limits")
        } else {
            Ok(())
        }
    }
}

/// Checks a part's setpoints against every facet and link of the summary that it names, which must be valid.
pub fn check_setpoints(part: &Part, payload: &[u8]) -> Result<Target, Refusal> {
    let summary = StoredSummary::open(payload).map_err(|cause| misfit(part, cause))?;
    let inside = summary.contains(&part.setpoints);
    inside.map_err(|cause| misfit(part, cause))?;
    Ok(Target::of(part, summary.first_plan()))
}

fn misfit(part: &Part, cause: impl Display) -> Refusal {
    Rule::Schedule.refuse(format_args!("area {}: {cause}", part.area))
}
