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
        let has_time = self.switched_at != Timestamp::UNIX_EPOCH;
        self.spells.len() > 1 || self.token != 0 || self.spells.is_empty() && has_time
    }

    /// Takes over from a removed tie of its name, whose last switches the plants still have on file.
    /// Those stay known, and other news from before `now` can only dispute this one.
    pub(crate) fn succeed(&mut self, removed: Self, now: Option<Timestamp>) {
        let reports = removed.reports.into_iter();
        self.reports = reports.filter(|(area, _)| self.joins(area)).collect();
        self.switched_at = removed.switched_at.max(now.unwrap_or_default());
        self.spells = vec![Spell::new(&self.feeder, None)];
    }

    pub(crate) fn other(&self, area: &str) -> &str {
        match self.feeder == area {
            true => &self.neighbour,
            false => &self.feeder,
        }
    }

    /// Whether `area` has nothing to add by reporting this switch.
    pub fn has_report(&self, area: &str, feeder: &str, at: Option<Timestamp>) -> bool {
        let Some((last, at)) = self.reports.get(area).zip(at) else {
            return false;
        };
        last.at == at && last.feeder == feeder || last.at >= at && self.knows(area, feeder, at)
    }

    /// Whether a switch of that date is older than `area`'s last report, and than every one that is kept.
    pub fn may_have_forgotten(&self, area: &str, at: Timestamp) -> bool {
        self.spells.len() >= KEPT
            && self.spells.iter().all(|it| it.since >= Some(at))
            && self.reports.get(area).is_some_and(|it| it.at > at)
    }

    /// Whether `area` has itself reported the switch to the present feeder.
    pub(crate) fn has_reported_last(&self, area: &str) -> bool {
        let run = self.spells.iter().rev();
        let mut run = run.take_while(|it| it.feeder == self.feeder);
        let report = self.reports.get(area).filter(|it| it.feeder == self.feeder);
        report.is_some_and(|report| run.any(|it| it.dated == Some(report.at)))
    }

    /// Whether it is a known switch, so that a report of it changes neither feeder nor dispute.
    pub(crate) fn knows(&self, area: &str, feeder: &str, at: Timestamp) -> bool {
        let is_open = match self.is_last_date(at) {
            true => self.feeder != feeder || self.disputed,
            // It may be another switch with the same date, which readings have seen.
            false => self.fills_gap(feeder, at),
        };
        let has_moved_on = self.reports.get(area).is_some_and(|last| last.at > at);
        self.has_spell(area, feeder, at) && (has_moved_on || !is_open)
    }

    fn has_spell(&self, area: &str, feeder: &str, at: Timestamp) -> bool {
        self.spells.iter().any(|spell| {
            let is_comparable = spell.is_by(area) || spell.since == spell.dated;
            spell.feeder == feeder && spell.dated == Some(at) && is_comparable
        })
    }

    fn is_last_date(&self, at: Timestamp) -> bool {
        (self.spells.last()).map_or(self.switched_at == at, |last| last.dated == Some(at))
    }

    /// Whether a report with the last switch's date leaves the feeder in doubt. `None` if it has no
    /// bearing on that.
    ///
    /// Coarse dates don't order such switches, but each neighbour reports its own in order. So the
    /// last of them is one neighbour's last word, and the feeder is known if both say the same. From
    /// one alone, a switch there, back and there again looks just like a disk that was rolled back.
    pub(crate) fn doubt(&self, area: &str, feeder: &str, at: Timestamp) -> Option<bool> {
        if !self.is_last_date(at) {
            return None;
        }
        match self.reports.get(self.other(area)).filter(|it| it.at == at) {
            Some(theirs) if theirs.feeder != feeder => Some(true),
            Some(_) => (at >= self.switched_at).then_some(false),
            None => self.has_spell(area, feeder, at).then_some(true),
        }
    }

    pub fn dispute(&self, id: &str) -> String {
        format!(
            "the reports of tie {id} disagree on whether {} or {} feeds it: a switch dated after \
             {:.0}, or an administrator, settles that",
            self.feeder, self.neighbour, self.switched_at
        )
    }

    /// A tie that no switch has given spells has one, or two if an older log switched it.
    pub(crate) fn known_spells(&self) -> Cow<'_, [Spell]> {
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
        let (place, around) = self.place(at);
        let is_echo = around.iter().any(|it| it.echoes(&spell, SAME_SWITCH));
        let has_place = is_echo || self.fills_gap(&spell.feeder, at);
        match spell.feeder == self.feeder || self.disputed && has_place {
            true => self.spells.insert(place, spell),
            false => self.begin(Spell {
                since: spell.since.max(self.last_began()),
                ..spell
            }),
        }
    }

    /// Files a report that is known to be of an earlier switch than the last.
    pub(crate) fn file_as_past(&mut self, area: &str, report: Sighting) {
        let (place, _) = self.place(report.at);
        self.spells
            .insert(place, Spell::reported(area, &report, report.at));
        self.reports.insert(area.to_owned(), report);
    }

    /// Where a spell that begins `at` belongs, and those on either side, unless it would be the last.
    fn place(&self, at: Timestamp) -> (usize, &[Spell]) {
        let place = self.spells.iter().rposition(|it| it.since <= Some(at));
        let place = place.map_or(0, |before| before + 1);
        let around = self.spells.get(place.saturating_sub(1)..=place);
        (place, around.unwrap_or_default())
    }

    /// Whether a switch of that date lies between two that both gave it to the other neighbour.
    pub fn fills_gap(&self, feeder: &str, at: Timestamp) -> bool {
        let (_, around) = self.place(at);
        !around.is_empty() && around.iter().all(|it| it.feeder != feeder)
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

    /// The last reports keep their dates, by which a repeat is known.
    pub(crate) fn date_no_later_than(&mut self, now: Timestamp) {
        self.switched_at = self.switched_at.min(now);
        for spell in &mut self.spells {
            (spell.since, spell.dated) = (spell.since.min(Some(now)), spell.dated.min(Some(now)));
        }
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
