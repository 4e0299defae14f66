//! Which process runs an area, and whether it is still there.
//!
//! The ledger has no clock, so the leader measures silence and logs what it finds. A wrong finding
//! can put an area on fallback or hand it to another copy, but incarnations still fence every write.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{Basis, Digest, FallbackReason};

use crate::area::advance;
use crate::outcome::require;
use crate::record::Step;
use crate::{AreaStatus, EventKind, Ledger, Outcome, Refusal, Reply, Stamp, Start};

/// A start that displaces no running copy. Its incarnation then sends heartbeats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub start: Start,
    /// The tokens with which incarnation `previous` may have begun, if it ran on the claimant's
    /// own state folder. Only one process can hold that, so it has then ended.
    pub succeeds: Vec<u64>,
    /// If one of those is right, and this is the last summary, the start doesn't make it stale.
    pub keeps: Option<Digest>,
}

/// What an area's active copy wants its successors to know of its inputs. Only they can read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoteInputs {
    pub stamp: Stamp,
    pub inputs: Vec<u8>,
}

/// What the leader has found out about one incarnation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attendance {
    pub area: String,
    /// As the leader saw it. A summary or a start that has come since overrules the finding.
    pub pulse: Pulse,
    pub is_silent: bool,
    pub has_standby: bool,
}

/// Rises with each start, withdrawal and summary of an area.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pulse {
    pub incarnation: u64,
    pub counter: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    /// Its incarnation began with a [`Claim`].
    pub is_claimed: bool,
    /// When it was found silent.
    pub silent_since: Option<Timestamp>,
    /// Another copy is waiting to take over.
    pub has_standby: bool,
}

pub(crate) const SILENT: &str = "no replica has heard from it for over a minute";

impl AreaStatus {
    /// The alarm of an area whose standby is behind.
    pub const STANDBY: &str = "standby";
    /// That of one with a second copy which it has no link to.
    pub const TWIN: &str = "twin";

    /// Whether a second copy waits, and is up to date.
    pub fn has_ready_standby(&self) -> bool {
        self.has_standby
            && ![Self::STANDBY, Self::TWIN]
                .iter()
                .any(|it| self.alarms.contains_key(*it))
    }
}

impl Ledger {
    /// The areas that may call. One that has never started is at incarnation 0, and falls silent too.
    pub fn roll(&self) -> impl Iterator<Item = (&String, Pulse, Presence)> {
        let ids = self.areas.keys();
        ids.filter_map(|id| Some((id, self.pulse(id)?, self.presence(id))))
    }

    pub fn pulse(&self, id: &str) -> Option<Pulse> {
        let area = self.areas.get(id)?;
        area.standing.may_call().then_some(Pulse {
            incarnation: area.incarnation,
            counter: area.summary_counter,
        })
    }

    pub(crate) fn presence(&self, id: &str) -> Presence {
        let may_call = |_: &&Presence| self.areas[id].standing.may_call();
        let presence = self.presences.get(id).filter(may_call);
        presence.copied().unwrap_or_default()
    }

    /// What a gate would freeze now. Silence only covers a summary: an area that is heard again
    /// withdraws it if its input has changed, as it would at any time.
    pub(crate) fn basis(&self, id: &str) -> Basis {
        match (self.areas[id].basis(), self.presence(id).silent_since) {
            (basis @ Basis::Fallback(FallbackReason::Manual), _) | (basis, None) => basis,
            (_, Some(_)) => Basis::Fallback(FallbackReason::Silent),
        }
    }

    /// Refuses a claim that must wait until the active copy goes unheard.
    ///
    /// One that began with a plain start sends no heartbeats, so nothing could tell its calls from
    /// the claimant's. It is displaced at once.
    pub fn check_vacant(&self, claim: &Claim) -> Result<(), Refusal> {
        let (start, succeeds) = (&claim.start, &claim.succeeds);
        let is_held = self.areas.get(&start.area).is_some_and(|area| {
            start.previous == area.incarnation && !succeeds.contains(&area.start_token)
        });
        require!(
            !(is_held && self.presence(&start.area).is_claimed),
            Active,
            "another copy runs this area, as incarnation {}",
            start.previous
        );
        Ok(())
    }

    /// What a claim that names a summary and no token comes to, once the active copy has gone unheard. The
    /// replica that finds that lends it the token, so the log needs no rule of its own for a takeover.
    pub fn as_takeover(&self, claim: &Claim) -> Claim {
        let is_heir = claim.succeeds.is_empty() && claim.keeps.is_some();
        let area = self.areas.get(&claim.start.area).filter(|_| is_heir);
        let mut claim = claim.clone();
        claim.succeeds.extend(area.map(|it| it.start_token));
        claim
    }

    pub(crate) fn claim(&mut self, claim: Claim, is_unheard: bool, step: &mut Step) -> Outcome {
        if !is_unheard {
            self.check_vacant(&claim)?;
        }
        let id = claim.start.area.clone();
        let keeps = self.areas.get(&id).is_some_and(|area| {
            claim.succeeds.contains(&area.start_token)
                && claim.keeps == area.last_version.as_ref().map(|it| it.digest)
        });
        let reply = self.start(claim.start, keeps, step)?;
        if reply == Reply::Done {
            self.presences.entry(id).or_default().is_claimed = true;
        }
        Ok(reply)
    }

    /// One that is no news is fenced all the same, so it shows its sender that it still runs the area.
    pub(crate) fn note_inputs(
        &mut self,
        note: NoteInputs,
        is_news: bool,
        step: &mut Step,
    ) -> Outcome {
        let (stamp, last) = (&note.stamp, self.noted_inputs.get(&note.stamp.area));
        let last = last.filter(|it| it.stamp.incarnation == stamp.incarnation);
        let mut counter = last.map_or(0, |it| it.stamp.counter);
        let area = self.writer(stamp)?;
        if !advance(&mut counter, stamp)? {
            return Ok(Reply::Repeat);
        }
        if is_news {
            let detail = "noted new inputs for its other copy".into();
            area.tell(&stamp.area, step, EventKind::Upkeep, detail);
        }
        self.noted_inputs.insert(stamp.area.clone(), note);
        Ok(Reply::Done)
    }

    pub(crate) fn call_roll(&mut self, found: Vec<Attendance>, step: &mut Step) -> Outcome {
        let before = step.revision;
        for it in found {
            if self.pulse(&it.area) == Some(it.pulse) {
                self.set_silent(&it.area, it.is_silent, step)?;
                self.set_standby(&it.area, it.has_standby, step)?;
            }
        }
        Ok(match step.revision > before {
            true => Reply::Done,
            false => Reply::Repeat,
        })
    }

    pub(crate) fn set_silent(
        &mut self,
        id: &str,
        is_silent: bool,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        if self.presence(id).silent_since.is_some() != is_silent {
            self.presences.entry(id.into()).or_default().silent_since =
                is_silent.then_some(step.at);
            let detail = if is_silent {
                SILENT
            } else {
                "it is heard again"
            };
            (self.area_mut(id)?).tell(id, step, EventKind::Alarm, detail.into());
            self.warn_neighbours(id, step);
        }
        Ok(())
    }

    fn set_standby(&mut self, id: &str, has_standby: bool, step: &mut Step) -> Result<(), Refusal> {
        if self.presence(id).has_standby != has_standby {
            self.presences.entry(id.into()).or_default().has_standby = has_standby;
            let detail = match has_standby {
                true => "a second copy is waiting",
                false => "the second copy has gone",
            };
            (self.area_mut(id)?).tell(id, step, EventKind::Upkeep, detail.into());
        }
        Ok(())
    }
}
