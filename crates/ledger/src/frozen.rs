//! What the gate froze, and whether a schedule fits it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use summary::{Basis, Digest, Part, Schedule, Summary};

use crate::outcome::require;
use crate::{Cycle, Refusal, Rule, Terms};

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
}

impl Frozen {
    /// Checks a whole schedule: every area once, each with its fallback, or with setpoints that
    /// meet every facet and link of its frozen version. `summaries` finds those by digest.
    pub fn check<'a>(
        &self,
        schedule: &Schedule,
        summaries: impl Fn(&Digest) -> Option<&'a Summary>,
    ) -> Result<(), Refusal> {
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
        for (part, area) in parts.iter().zip(self.areas.values()) {
            let named = |cause| format!("area {}: {cause}", part.area);
            area.check(part, self.cycle.periods, &summaries)
                .map_err(|cause| Rule::Schedule.refuse(named(cause)))?;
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
    fn check<'a>(
        &self,
        part: &Part,
        periods: u32,
        summaries: impl Fn(&Digest) -> Option<&'a Summary>,
    ) -> Result<(), String> {
        if part.ties != self.ties {
            return Err("its ties are not the frozen ones".into());
        }
        // A scheduler may drop a version that it can't use, but must then say so.
        let dropped = self.basis.version().is_some() && part.basis == UNUSABLE;
        if part.basis != self.basis && !dropped {
            return Err("its version, or its reason for fallback, is not the frozen one".into());
        }
        match &part.basis {
            Basis::Summary { digest, .. } => summaries(digest)
                .ok_or("its summary is not at hand")?
                .contains(&part.setpoints)
                .map_err(|outside| outside.to_string()),
            Basis::Fallback(_) if part.setpoints == vec![self.fallback; periods as usize] => Ok(()),
            Basis::Fallback(_) => Err("its setpoints are not its frozen fallback".into()),
        }
    }
}

const UNUSABLE: Basis = Basis::Fallback(summary::FallbackReason::Unusable);
