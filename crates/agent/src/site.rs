//! Everything physical about an area, as its agent sees it. A simulation supplies its own.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use grid::PERIOD;
use jiff::{SignedDuration, Timestamp};
use ledger::{AreaView, Cycle, Fallback, Terms, Tie, Verdict, Verification};
use serde::{Deserialize, Serialize};
use summary::{Basis, Delivery, Digest, Quality};
use tokio::sync::{oneshot, watch};

use super::MeterLog;

/// What the registry decides about the network to be studied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    pub start: Timestamp,
    pub periods: usize,
    /// The feeding area of each of this area's ties.
    pub feeders: BTreeMap<String, String>,
    /// Names that state of the ties to the registry.
    pub ties_revision: u64,
    /// What the registry knows of them.
    pub ties: BTreeMap<String, Tie>,
    /// Why nobody knows who feeds one of them. If none is `disputed`, it only stops the outputs.
    pub dispute: Option<String>,
    /// When the open gate is due, if gates keep to the clock.
    pub gate: Option<Timestamp>,
    /// Whether the periods pass by the clock. A trial's pass in its forecast's time.
    pub is_live: bool,
    /// The last cycle with a result, and the earliest that its outputs can have been followed.
    pub reported: Option<(u64, Timestamp)>,
    /// The cycle and the digest of the last summary that was acknowledged.
    pub saved: Option<(u64, Digest)>,
    /// How many processes have started for this area.
    pub incarnation: u64,
}

/// A cycle that opens further than this from its first period is a trial's.
const LIVE_WITHIN: SignedDuration = SignedDuration::from_hours(24);

impl Setting {
    /// Whether a period that is dealt with at `time` is a live one.
    pub fn is_near(start: Timestamp, time: Timestamp) -> bool {
        start.duration_since(time).abs() < LIVE_WITHIN
    }

    pub fn take_newer_ties(&mut self, other: &Self) {
        if other.ties_revision >= self.ties_revision {
            (self.ties_revision, self.ties) = (other.ties_revision, other.ties.clone());
            (self.feeders, self.dispute) = (other.feeders.clone(), other.dispute.clone());
        }
    }

    /// For the present cycle.
    pub fn of(view: &AreaView) -> Self {
        let ties = view.ties.iter();
        Self {
            start: view.cycle.start,
            periods: view.cycle.periods as usize,
            feeders: ties.map(|(id, t)| (id.clone(), t.feeder.clone())).collect(),
            ties_revision: view.ties_revision,
            ties: view.ties.clone(),
            dispute: view.dispute(),
            gate: (view.last_ended.as_ref()).and_then(|it| next_gate(&it.cycle, view.cycle.start)),
            is_live: Self::is_near(view.cycle.start, view.cycle.opened_at),
            saved: (view.status.last_version.as_ref()).map(|it| (it.cycle, it.digest)),
            incarnation: view.status.incarnation,
            reported: view.status.last_report.as_ref().map(|report| {
                let from = match &view.last_ended {
                    _ if report.verification.verdict == Verdict::Unverifiable => Timestamp::MAX,
                    Some(ended) if ended.cycle.number == report.cycle => ended.cycle.start,
                    _ => Timestamp::MIN,
                };
                (report.cycle, from)
            }),
        }
    }
}

/// The cycle and the digest of the area's summary, while a closed gate awaits its schedule.
pub fn frozen_summary(view: &AreaView) -> Option<(u64, Digest)> {
    match view.status.basis {
        Basis::Summary { digest, .. } => view.cycle.closed_at.map(|_| (view.cycle.number, digest)),
        _ => None,
    }
}

/// A gate closes as long before its cycle's `start` as the `last` was due to. That holds only if the
/// last kept to the clock: a trial's gates come sooner, and an administrator's at any time.
pub fn next_gate(last: &Cycle, start: Timestamp) -> Option<Timestamp> {
    let delay = SignedDuration::from_secs(last.delay_s.into());
    let due = last.closed_at?.checked_sub(delay).ok()?;
    let lead = last.start.duration_since(due);
    let kept_time = lead.abs() <= PERIOD * 4 && due.duration_since(last.opened_at) > PERIOD / 2;
    start.checked_sub(lead).ok().filter(|_| kept_time)
}

/// What a tie's last feeder may still be telling its section, as in [`AreaView::unheeded`].
#[derive(Clone, Copy, Debug)]
pub struct Unheeded {
    /// The tie's.
    pub revision: u64,
    pub until: Option<Timestamp>,
}

impl Unheeded {
    /// For each tie.
    pub fn of(view: &AreaView) -> BTreeMap<String, Self> {
        let of_tie = |(id, tie): (&String, &Tie)| {
            let (revision, until) = (tie.revision, view.unheeded.get(id).copied());
            (id.clone(), Self { revision, until })
        };
        view.ties.iter().map(of_tie).collect()
    }
}

/// Names the files that were read, whether or not they changed anything.
#[derive(Clone, Debug, PartialEq)]
pub struct Files {
    pub model: Digest,
    /// By file, the highest that was accepted.
    pub revisions: BTreeMap<String, ledger::Revision>,
}

/// The site's input at one instant.
#[derive(Clone)]
pub struct Input<Day> {
    pub files: Files,
    /// The error says why nothing can be certified.
    pub study: Result<Study<Day>, String>,
}

#[derive(Clone)]
pub struct Study<Day> {
    /// Equal for inputs that give equal summaries.
    pub digest: Digest,
    pub terms: Terms,
    pub day: Day,
}

/// When the first period starts, and each period's exchange with every device on its plan.
pub type Plan = (Timestamp, Vec<[f32; 2]>);

pub struct Proof {
    /// The encoded summary.
    pub summary: Vec<u8>,
    /// What [`Site::verify`] will need.
    pub private: Vec<u8>,
}

const GAVE_UP: &str = "the search for outputs gave up";

/// Why a schedule didn't pass.
#[derive(Debug)]
pub struct Rejection {
    pub verification: Verification,
}

impl Rejection {
    pub fn new(verdict: Verdict, detail: impl ToString) -> Self {
        let verification = Verification {
            verdict,
            detail: detail.to_string(),
            nearest_safe: None,
        };
        Self { verification }
    }

    pub fn unverifiable(why: impl ToString) -> Self {
        Self::new(Verdict::Unverifiable, why)
    }

    /// The search found no outputs, but nothing shows that there are none.
    pub fn given_up(at: &str) -> Self {
        Self::unverifiable(format!("{GAVE_UP}: {at}"))
    }

    pub fn is_given_up(result: &Verification) -> bool {
        result.verdict == Verdict::Unverifiable && result.detail.starts_with(GAVE_UP)
    }
}

/// A schedule that the registry has a pass for.
pub enum Pass<Checked> {
    Checked(Checked),
    /// It passed before a restart, and doesn't now.
    Earlier(Box<Delivery>),
}

/// A summary that the registry has saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub version: u64,
    pub cycle: u64,
    pub quality: Quality,
    pub at: Timestamp,
}

/// How far the agent has got with an input.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    Working,
    Saved(Saved),
    Uncertified(String),
}

/// Dropping one of these futures abandons its work. They get the site as an `Arc`, to share it with threads.
pub trait Site: Send + Sync {
    type Day: super::Confine;
    /// What a pass leaves for [`Site::follow`].
    type Checked: Send;

    /// Changes whenever anything below might answer differently.
    fn changes(&self) -> watch::Receiver<()>;

    /// Whether it is one of two copies, and so waits its turn once it has been displaced.
    fn has_standby(&self) -> bool {
        false
    }

    /// The tokens to claim the area from incarnation `previous` with, given its own. An error says why it
    /// leaves the area to the other copy for now.
    fn confer(
        self: &Arc<Self>,
        _previous: u64,
        tokens: Vec<u64>,
    ) -> impl Future<Output = Result<Vec<u64>, &'static str>> + Send {
        async { Ok(tokens) }
    }

    /// The highest incarnation under which any copy is known to have run the area.
    fn last_writer(self: &Arc<Self>) -> impl Future<Output = u64> + Send {
        async { 0 }
    }

    /// In a pool, whether the last [`Site::hear_inputs`] lets this machine run the area.
    fn is_at_home(&self) -> Option<bool> {
        None
    }

    /// The summary that may stay current over a claim, since it answers this input too. A takeover is a claim with no token.
    fn keeps(self: &Arc<Self>, _is_takeover: bool) -> impl Future<Output = Option<Digest>> + Send {
        async { None }
    }

    /// The last summary that an earlier process saved for this cycle, with its [`Study::digest`].
    fn inherit(
        self: &Arc<Self>,
        _setting: &Setting,
    ) -> impl Future<Output = Option<(Digest, Proof)>> + Send {
        async { None }
    }

    /// What an active copy last had the registry note of its inputs.
    fn hear_inputs(&self, _noted: &[u8]) {}

    /// What the registry should note, once that differs from what it has, or a sender waits for it.
    fn next_inputs(self: &Arc<Self>, _noted: &[u8]) -> impl Future<Output = Vec<u8>> + Send {
        std::future::pending()
    }

    /// The registry has taken the last of those.
    fn inputs_noted(&self) {}

    /// Returns when [`Site::confer`] has new tokens.
    fn given_way(self: &Arc<Self>) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Each view as it comes. Calls that are under way may still name an older one.
    fn note_view(&self, _setting: &Setting) {}

    /// From each view too, and before it.
    fn note_unheeded(&self, _ties: BTreeMap<String, Unheeded>) {}

    /// Likewise, the schedules that may no longer be followed.
    fn note_voids(&self, _voids: &[ledger::Void]) {}

    /// Likewise, whether the present cycle's gate has closed.
    fn note_gate(&self, _is_closed: bool) {}

    /// Likewise, whether the registry waits for this area to confirm a tie.
    fn note_unconfirmed(&self, _is_awaited: bool) {}

    /// Whether the registry has a second copy waiting.
    fn note_twin(&self, _is_waiting: bool) {}

    /// What the registry finds wrong with the plant.
    fn note_findings(&self, _text: Option<String>) {}

    /// Another copy runs the area, and this one waits.
    fn stand_by(&self, _cause: String) {}

    /// This copy runs the area, from the start that had this token.
    fn take_over(
        self: &Arc<Self>,
        _incarnation: u64,
        _token: u64,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    fn input(self: &Arc<Self>, setting: &Setting) -> impl Future<Output = Input<Self::Day>> + Send;

    /// Gives the full summary. It sends a coarse one first, unless that would gain little.
    fn summarise(
        self: &Arc<Self>,
        day: &Self::Day,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> impl Future<Output = Result<Proof, String>> + Send;

    /// Changes as work on each summary begins, if the site can tell its plan that early.
    fn plans(&self) -> Option<watch::Receiver<Plan>> {
        None
    }

    fn progress(&self, files: Files, progress: Progress);

    /// Checks a schedule against the input as it is now. `private` is `None` on fallback.
    fn verify(
        self: &Arc<Self>,
        setting: &Setting,
        delivery: &Delivery,
        private: Option<Vec<u8>>,
    ) -> impl Future<Output = Result<Self::Checked, Rejection>> + Send;

    /// Whether [`Site::rehearse`] is of any use.
    fn takes_drafts(&self) -> bool {
        false
    }

    /// Does ahead of time what it can of verifying a part that will probably be published. It gives
    /// nothing back, so a draft can't be reported or followed.
    fn rehearse(
        self: &Arc<Self>,
        _setting: &Setting,
        _draft: Delivery,
        _private: Vec<u8>,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// The registry has this as the area's newest result.
    fn reported(&self, _cycle: u64, _verdict: Verdict) {}

    /// Follows as much of a pass as the input allows or, given `None`, holds the exchange.
    fn follow(
        self: &Arc<Self>,
        cycle: u64,
        setting: &Setting,
        pass: Option<Pass<Self::Checked>>,
    ) -> impl Future<Output = ()> + Send;

    /// As [`Site::follow`] with no pass, for a schedule that has failed. It gives outputs only where the
    /// plans would break a limit. If the search only `gave_up`, it gives them anyway.
    fn make_do(
        self: &Arc<Self>,
        setting: &Setting,
        schedule: Delivery,
        _gave_up: bool,
    ) -> impl Future<Output = ()> + Send {
        self.follow(schedule.header.cycle, setting, None)
    }

    /// Is told [`frozen_summary`] of each view. As a rule, that is the next to be archived.
    fn note_frozen(&self, _summary: Option<(u64, Digest)>) {}

    /// Whether it keeps the proof of each summary that a schedule named.
    fn has_archive(&self) -> bool {
        false
    }

    /// Keeps one for good. After an error it is asked again.
    fn archive(
        self: &Arc<Self>,
        _cycle: u64,
        _private: Vec<u8>,
    ) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// Whether it has kept one for that cycle.
    fn has_archived(self: &Arc<Self>, _cycle: u64) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Whatever only those proofs needed can go too.
    fn proofs_removed(&self) {}

    /// Says why something can't be saved, or that it can.
    fn fault(&self, _what: &'static str, _cause: Option<String>) {}

    /// Whether [`Site::follow`] has already dealt with the cycle that starts then.
    fn has_followed(self: &Arc<Self>, start: Timestamp) -> impl Future<Output = bool> + Send;

    /// Whether it has no orders for the period that starts then, which is live and has yet to end.
    fn lacks_orders(
        self: &Arc<Self>,
        _setting: &Setting,
        _start: Timestamp,
    ) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// What the control room should know, by topic, once that differs from what the registry has.
    fn next_alarms(
        self: &Arc<Self>,
        _saved: &BTreeMap<String, String>,
    ) -> impl Future<Output = BTreeMap<String, String>> + Send {
        std::future::pending()
    }

    /// Whether the plant has reported a switch that `setting` has yet to show.
    fn awaits_switch(self: &Arc<Self>, _setting: &Setting) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// The exchange as last metered, with whichever tie sections it held.
    fn fallback(
        self: &Arc<Self>,
        setting: &Setting,
    ) -> impl Future<Output = Option<Fallback>> + Send;

    /// Every reading, for the accounts.
    fn meter_log(&self) -> Option<&MeterLog> {
        None
    }

    /// How far its stated forecast errors can move the exchange on that day, if it knows.
    fn drift_mva(&self, _day: &Self::Day) -> Option<f64> {
        None
    }

    /// Says why the registry refused the last fallback, or that it didn't.
    fn fallback_refused(&self, _cause: Option<String>) {}
}

#[test]
fn only_a_gate_that_keeps_to_the_clock_is_foreseen() {
    let at = |time| format!("2027-06-01T{time}Z").parse::<Timestamp>().unwrap();
    let after = |opened, closed, delay_s| {
        let last = Cycle {
            number: 1,
            start: at("12:00:00"),
            periods: 96,
            opened_at: at(opened),
            closed_at: Some(at(closed)),
            delay_s,
            bytes_in: 0,
        };
        next_gate(&last, at("12:15:00"))
    };
    assert_eq!(after("11:40:02", "11:55:20", 20), Some(at("12:10:00")));
    assert_eq!(after("11:54:48", "11:55:00", 0), None);
    assert_eq!(after("03:00:00", "03:15:00", 0), None);
}
