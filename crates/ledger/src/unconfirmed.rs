//! Ties whose last switch the log may have lost, as in a restore.
//!
//! Only the neighbour that reported a switch has it on file. An area reports its switches again before
//! it offers a summary or a result, so with either it confirms its ties. It then waits for the other.
//! Saved summaries stay current, since no area follows a new schedule without a result. An old one has
//! its result already, so a finding tells each area of the doubt from the start.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::record::Step;
use crate::{AreaView, EventKind, Ledger, Outcome, Reply, Standing};

const UNCONFIRMED: &str = "the registry may have lost a switch of tie";
const TO_CONFIRM: &str = "since the registry went back, it has yet to confirm tie";
/// More switches than a lost history can have had, so that no area meets a revision twice.
const REVISIONS_SKIPPED: u64 = 1 << 20;
/// No tie has this name. It stands for those whose adding was lost too.
const LOST_TIES: &str = "";
/// For this long after a loss, a tie that is added may be one of those.
const REPEATING: SignedDuration = SignedDuration::from_hours(24);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    since: Timestamp,
    awaited: BTreeSet<String>,
    /// Whether the neighbour that waits sees the tie as disputed.
    is_shown: bool,
}

impl Unconfirmed {
    fn new(since: Timestamp, awaited: BTreeSet<String>) -> Self {
        Self {
            since,
            awaited,
            is_shown: false,
        }
    }
}

/// Whether the log may have gone back between two views, by their [`AreaView::ties_revision`].
pub fn may_have_lost_switches(before: u64, after: u64) -> bool {
    (after.checked_sub(before)).is_none_or(|rise| rise > REVISIONS_SKIPPED / 2)
}

impl Ledger {
    pub(crate) fn doubt_ties(&mut self, step: &mut Step) -> Outcome {
        let doubt = Unconfirmed::new(step.at, BTreeSet::new());
        self.unconfirmed_ties.insert(LOST_TIES.into(), doubt);
        for id in Vec::from_iter(self.ties.keys().cloned()) {
            self.doubt_tie(&id, step.at);
        }
        for area in Vec::from_iter(self.areas.keys().cloned()) {
            self.warn_neighbours(&area, step);
        }
        Ok(Reply::Done)
    }

    /// Whether the log may have lost a report that an area, which has yet to confirm the tie, had by then.
    pub(crate) fn may_have_lost_report(&self, id: &str, area: &str, came: Timestamp) -> bool {
        (self.unconfirmed_ties.get(id))
            .is_some_and(|it| came < it.since && it.awaited.contains(area))
    }

    /// It does nothing unless the log may have gone back lately.
    pub(crate) fn doubt_tie(&mut self, id: &str, now: Timestamp) {
        let (doubts, tie) = (&mut self.unconfirmed_ties, &self.ties[id]);
        let since = doubts.get(LOST_TIES).map(|it| it.since);
        if let Some(since) = since.filter(|it| now.duration_since(*it) < REPEATING) {
            let awaited = [tie.feeder.clone(), tie.neighbour.clone()].into();
            doubts.insert(id.into(), Unconfirmed::new(since, awaited));
        }
    }

    /// An area that runs repeats a lost switch at once, so a neighbour that runs needn't hold. A silent one can't.
    pub(crate) fn warn_neighbours(&mut self, area: &str, step: &mut Step) {
        if self.presence(area).silent_since.is_some() {
            self.warn_neighbours_that(area, "is silent", step);
        }
    }

    pub(crate) fn warn_neighbours_that(&mut self, area: &str, what: &str, step: &mut Step) {
        let ties = (self.ties_of(area)).map(|(id, tie)| (id.clone(), tie.other(area).to_owned()));
        let waiting = ties.filter(|(id, other)| self.unconfirmed_by_neighbour(other, id).is_some());
        for (id, other) in Vec::from_iter(waiting) {
            let detail = format!("{area} {what}, and has yet to confirm tie {id}");
            let entry = self.areas.get_mut(&other).expect("it is enrolled");
            entry.ties_revision += REVISIONS_SKIPPED;
            entry.revise_ties(&other, step, detail);
        }
    }

    /// A result is given once, so an area that offers one isn't yet shown a dispute, and can try again.
    pub(crate) fn confirm_ties(&mut self, area: &str, is_summary: bool, step: &mut Step) {
        self.unconfirmed_ties.retain(|id, doubt| {
            let Some(tie) = self.ties.get(id).filter(|it| it.joins(area)) else {
                return true;
            };
            let (is_news, was_shown) = (doubt.awaited.remove(area), doubt.is_shown);
            (doubt.awaited).retain(|it| self.areas[it].standing != Standing::Retired);
            let waits = !doubt.awaited.is_empty();
            doubt.is_shown = waits && (was_shown || is_summary);
            let (other, detail) = (tie.other(area), format!("{area} has confirmed tie {id}"));
            for name in [area, other] {
                let entry = self.areas.get_mut(name).expect("it is enrolled");
                if doubt.is_shown && !was_shown {
                    // A neighbour that runs then offers a summary at once, and not after the next gate.
                    entry.ties_revision += REVISIONS_SKIPPED;
                    entry.revise_ties(name, step, detail.clone());
                } else if was_shown && !waits && name == other {
                    entry.revise_ties(name, step, detail.clone());
                } else if is_news {
                    entry.tell(name, step, EventKind::Upkeep, detail.clone());
                }
            }
            waits
        });
    }

    pub(crate) fn shows_as_disputed(&self, area: &str, id: &str) -> bool {
        self.wait_for_neighbour(area, id).is_some() && self.unconfirmed_ties[id].is_shown
    }

    /// A switch from after the loss makes the lost ones void. `None` stands for the present.
    pub(crate) fn settle_tie(&mut self, id: &str, at: Option<Timestamp>) {
        (self.unconfirmed_ties).retain(|tie, it| tie != id || at.is_some_and(|at| at < it.since));
    }

    /// Why an area that has told all it knows of a tie still can't rely on its feeder.
    pub(crate) fn wait_for_neighbour(&self, area: &str, id: &str) -> Option<String> {
        let awaited = &self.unconfirmed_ties.get(id)?.awaited;
        (self.unconfirmed_by_neighbour(area, id)).filter(|_| !awaited.contains(area))
    }

    /// The same, whether or not it has told.
    fn unconfirmed_by_neighbour(&self, area: &str, id: &str) -> Option<String> {
        let awaited = &self.unconfirmed_ties.get(id)?.awaited;
        let other = awaited.iter().find(|it| *it != area)?;
        (self.areas[other].standing != Standing::Retired).then(|| {
            format!(
                "{UNCONFIRMED} {id}: a summary from {other}, a new switch or an administrator settles that"
            )
        })
    }

    /// Why the feeder is unknown, for each such tie of an area.
    pub(crate) fn tie_doubts(&self, area: &str) -> impl Iterator<Item = String> {
        self.ties_of(area).filter_map(move |(id, tie)| {
            (tie.disputed.then(|| tie.dispute(id))).or_else(|| self.wait_for_neighbour(area, id))
        })
    }

    /// Those, each tie that it has yet to confirm, and the doubts that it will then have.
    pub(crate) fn tie_findings(&self, area: &str) -> impl Iterator<Item = String> {
        self.ties_of(area).flat_map(move |(id, tie)| {
            let dispute = tie.disputed.then(|| tie.dispute(id));
            let doubt = dispute.or_else(|| self.unconfirmed_by_neighbour(area, id));
            let own = (self.unconfirmed_ties.get(id)).filter(|it| it.awaited.contains(area));
            doubt
                .into_iter()
                .chain(own.map(|_| format!("{TO_CONFIRM} {id}")))
        })
    }
}

impl AreaView {
    /// Why nobody knows who feeds one of its ties. Until it has confirmed that tie, it isn't shown as disputed.
    pub fn dispute(&self) -> Option<String> {
        let disputed = self.ties.iter().find(|it| it.1.disputed);
        (self.wait_for_neighbour().cloned()).or(disputed.map(|(id, tie)| tie.dispute(id)))
    }

    pub fn has_tie_to_confirm(&self) -> bool {
        (self.status.findings.iter()).any(|it| it.starts_with(TO_CONFIRM))
    }

    /// The finding that a neighbour has yet to confirm a tie.
    pub fn wait_for_neighbour(&self) -> Option<&String> {
        (self.status.findings.iter()).find(|it| it.starts_with(UNCONFIRMED))
    }
}
