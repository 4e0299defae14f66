//! One tie, and what its neighbours have said of it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

/// How many reports of a tie's switches are kept.
const KEPT: usize = 32;
/// How far apart the neighbours' dates may be, for late news to pass for a known switch.
const SAME_SWITCH: SignedDuration = SignedDuration::from_mins(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tie {
    pub feeder: String,
    /// The area that could feed it instead.
    pub neighbour: String,
    /// Rises with each switch, and when it is added again.
    pub revision: u64,
    /// The token of the last switch.
    pub token: u64,
    /// A meter reading from after this was taken with the present feeder.
    pub switched_at: Timestamp,
    /// Its reports don't settle which area feeds it, so neither may save a summary.
    pub disputed: bool,
    /// Each neighbour's last report that had a time.
    pub reports: BTreeMap<String, Sighting>,
    /// Its last switches, in the order in which they are taken to have happened.
    pub spells: Vec<Spell>,
}

/// One neighbour's word that `feeder` has fed a tie since `at`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub feeder: String,
    pub at: Timestamp,
}

/// The time from one report of a switch to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    pub feeder: String,
    /// `None` if it covers every reading, whatever its date.
    pub since: Option<Timestamp>,
    /// The neighbour that reported it, and when it began by that one's clock.
    pub reporter: Option<String>,
    pub dated: Option<Timestamp>,
}

impl Spell {
    pub(crate) fn new(feeder: &str, since: Option<Timestamp>) -> Self {
        Self {
            feeder: feeder.to_owned(),
            since,
            reporter: None,
            dated: None,
        }
    }

    fn reported(area: &str, report: &Sighting, at: Timestamp) -> Self {
        Self {
            reporter: Some(area.to_owned()),
            dated: Some(report.at),
            ..Self::new(&report.feeder, Some(at))
        }
    }

    fn is_by(&self, area: &str) -> bool {
        self.reporter.as_deref() == Some(area)
    }

    /// Whether the two could be one switch, as each neighbour dates it.
    fn echoes(&self, other: &Self, within: SignedDuration) -> bool {
        let times = self.since.zip(other.since);
        let is_near = times.is_some_and(|(one, other)| one.duration_since(other).abs() <= within);
        self.feeder == other.feeder && self.reporter != other.reporter && is_near
    }
}

impl Tie {
    pub(crate) fn new(feeder: String, neighbour: String) -> Self {
        Self {
            feeder,
            neighbour,
            revision: 0,
            token: 0,
            switched_at: Timestamp::UNIX_EPOCH,
            disputed: false,
            reports: BTreeMap::new(),
            spells: Vec::new(),
        }
    }

    pub fn joins(&self, area: &str) -> bool {
        self.feeder == area || self.neighbour == area
    }

    /// A switch in an older log left a token or a time, but no spells.
    pub(crate) fn has_switched(&self) -> bool {
        !self.spells.is_empty() || self.token != 0 || self.switched_at != Timestamp::UNIX_EPOCH
    }

    pub(crate) fn other(&self, area: &str) -> &str {
        match self.feeder == area {
            true => &self.neighbour,
            false => &self.feeder,
        }
    }

    /// Whether this switch is known, so that reporting it does nothing.
    pub fn has_report(&self, area: &str, feeder: &str, at: Option<Timestamp>) -> bool {
        let Some(at) = at else {
            return false;
        };
        let last = self.reports.get(area);
        let is_last = last.is_some_and(|last| last.feeder == feeder && last.at == at);
        let names = |spell: &&Spell| {
            let is_comparable = spell.is_by(area) || spell.since == spell.dated;
            spell.feeder == feeder && spell.dated == Some(at) && is_comparable
        };
        // With coarse dates, a switch there, back and there again has one date throughout.
        let is_undone_at_once = |spell: &Spell| {
            self.spells.last().is_some_and(|last| {
                last.feeder != feeder && (&last.reporter, last.dated) == (&spell.reporter, Some(at))
            })
        };
        let is_kept = (self.spells.iter().rfind(names)).is_some_and(|it| !is_undone_at_once(it));
        let oldest = self.spells.first().and_then(|it| it.since);
        let is_forgotten = self.spells.len() == KEPT
            && oldest.is_some_and(|oldest| oldest.duration_since(at) > PERIOD);
        is_last || is_kept || is_forgotten
    }

    pub fn dispute(&self, id: &str) -> String {
        format!(
            "the reports of tie {id} disagree on whether {} or {} feeds it: a switch dated after \
             {:.0}, or an administrator, settles that",
            self.feeder, self.neighbour, self.switched_at
        )
    }

    /// A tie that no switch has given spells has one, or two if an older log switched it.
    fn known_spells(&self) -> Cow<'_, [Spell]> {
        if !self.spells.is_empty() {
            return Cow::Borrowed(&self.spells);
        }
        if self.switched_at == Timestamp::UNIX_EPOCH {
            return vec![Spell::new(&self.feeder, None)].into();
        }
        let last = Spell::new(&self.feeder, Some(self.switched_at));
        vec![Spell::new(&self.neighbour, None), last].into()
    }

    pub(crate) fn with_spells(self) -> Self {
        let spells = self.known_spells().into_owned();
        Self { spells, ..self }
    }

    /// Who fed it when `area` read its meter. That was `dated` by the area's own clock, which is
    /// right about its own reports however wrong it is, and no later than `at` by the registry's.
    pub(crate) fn feeder_when(&self, area: &str, dated: Timestamp, at: Timestamp) -> String {
        let spells = self.known_spells();
        let has_begun = |run: &&[Spell]| {
            if let Some(corrected) = corrected_start(run) {
                return at > corrected;
            }
            let mut own = run.iter().take(2).filter(|it| it.is_by(area));
            match own.find(|it| **it == run[0] || it.echoes(&run[0], PERIOD)) {
                Some(own) => Some(dated) > own.dated,
                None => Some(at) > run[0].since,
            }
        };
        let mut runs = spells.chunk_by(|one, next| one.feeder == next.feeder);
        runs.rfind(has_begun).unwrap_or(&spells)[0].feeder.clone()
    }

    /// Files an area's report. One that contradicts its date is late news, or comes from a slow
    /// clock. It is taken for late news if the known switches leave a place for it.
    pub(crate) fn file(&mut self, area: &str, report: &Sighting, at: Timestamp) {
        let spell = Spell::reported(area, report, at);
        let place = self.spells.iter().rposition(|it| it.since <= Some(at));
        let place = place.map_or(0, |before| before + 1);
        let around = self.spells.get(place.saturating_sub(1)..=place);
        let has_place = around.is_some_and(|around| {
            around.iter().all(|it| it.feeder != spell.feeder)
                || around.iter().any(|it| it.echoes(&spell, SAME_SWITCH))
        });
        match spell.feeder == self.feeder || self.disputed && has_place {
            true => self.spells.insert(place, spell),
            false => self.begin(Spell {
                since: spell.since.max(self.last_began()),
                ..spell
            }),
        }
    }

    pub(crate) fn last_began(&self) -> Option<Timestamp> {
        self.spells.last()?.since
    }

    pub(crate) fn begin(&mut self, spell: Spell) {
        if self.feeder != spell.feeder {
            std::mem::swap(&mut self.feeder, &mut self.neighbour);
        }
        self.spells.push(spell);
    }

    pub(crate) fn forget_old_spells(&mut self) {
        self.spells.drain(..self.spells.len().saturating_sub(KEPT));
    }
}

/// An administrator may date the last switch again: to any time if it was an administrator's too,
/// and otherwise earlier. A later time than a neighbour's may be that of a switch there and back.
fn corrected_start(run: &[Spell]) -> Option<Timestamp> {
    let (first, later) = run.split_first()?;
    let said = later.iter().rfind(|it| it.reporter.is_none())?.since?;
    (said < first.since? || first.reporter.is_none()).then_some(said)
}
