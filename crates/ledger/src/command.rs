//! What can be written to the log.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{Digest, Quality, ScheduleId};

pub use crate::accounts::MeteringV6;
use crate::{Limits, Terms};

/// A command, and when the registry took it. Times explain history; no promise rests on them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Timestamp,
    /// From [`crate::describe_certificate`], so that log order decides revocation too.
    pub certificate: Option<String>,
    pub command: Command,
}

impl Entry {
    /// An entry of the registry's own.
    pub fn new(at: Timestamp, command: Command) -> Self {
        Self {
            at,
            certificate: None,
            command,
        }
    }
}

/// A copy of a command may come at any later time, and does no harm. Add new ones at the end: the log stores the position.
///
/// An entry must always come to what it first did. So a rule that changes gets a new command, and
/// the `Old` one (of log version 3) or the `V4` to `V8` one is only ever read from a log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Begin(Begin),
    OldEnrol(Enrol),
    AddTieV4(AddTie),
    SetStandingV4(SetStanding),
    Revoke(Revoke),
    /// Puts an administrator's upkeep on the timeline.
    Note(String),
    Start(Start),
    OldDeclare(Declare),
    Withdraw(Withdraw),
    OldSubmit(Stamp, Version),
    OldSwitch(Switch),
    ReportV4(Report),
    Delay(Delay),
    CloseV4(Close),
    PublishV4(Publish),
    SkipV4(Skip),
    EnrolV4(Enrol),
    DeclareV4(Declare),
    SubmitV4(Submit),
    /// Takes the place of a submit that failed [`crate::Ledger::vet`], and says why.
    Reject(Stamp, String),
    SwitchV4(Option<String>, Switch),
    SetAlarms(SetAlarms),
    /// With the ledger's revision before it was first sent.
    EnrolV6(Enrol, u64),
    /// The same.
    SetStandingV5(SetStanding, u64),
    /// The same.
    AddTieV8(AddTie, u64),
    DeclareV5(Declare, bool),
    /// Of log version 8 or earlier: an administrator's with `None`, or a neighbour's with its name.
    Switch(Option<String>, Switch),
    Report(Report),
    /// With its deadline.
    PublishV5(Publish, Option<Timestamp>),
    RevokeAll(crate::RevokeAll),
    /// With the ledger's revision before it was first sent.
    RemoveTie(RemoveTie, u64),
    CloseV7(Close, u32),
    SkipV6(Skip),
    SubmitV5(Submit, Option<Limits>),
    /// With the limits that its summary was checked against.
    Submit(Submit, Option<Limits>),
    /// With the ledger's revision before it was first sent.
    SetStanding(SetStanding, u64),
    PublishV6(Publish, Particulars),
    DeliverV7(crate::DeliverV7),
    /// With whether the leader has found the active copy unheard.
    Claim(crate::Claim, bool),
    Renew(crate::Renewed),
    /// The leader's own.
    CallRoll(Vec<crate::Attendance>),
    /// The leader's own, as are the next two. It makes pages of these shelves' records before a cycle.
    Seal(Vec<crate::Shelf>, u64),
    Move(crate::Move),
    NoteAudit(crate::Audit),
    /// From any replica that has mended an object in a store.
    DoubtStores,
    DeclareV6(Declare, bool, MeteringV6),
    NoteInputsV7(crate::NoteInputs),
    DeclareV8(Declare, bool, crate::Metering),
    AddReadings(crate::AddReadings),
    EnrolV8(Enrol, u64),
    PublishV7(Publish, Particulars),
    Skip(Skip),
    Certify(crate::Certify),
    /// A scheduler's skip.
    CatchUp(Skip),
    Redate(crate::Redate),
    SweepV8(crate::Sweep),
    /// The leader's own, before the first write after a restore or an override.
    DoubtTies,
    Deliver(crate::Deliver),
    NoteInputs(crate::NoteInputs),
    CloseV8(Close, u32),
    ConfirmLeapV8(crate::ConfirmLeap),
    SwitchThatCameV8(String, Switch, Timestamp),
    /// With [`crate::Published::pieces`].
    Publish(Publish, Particulars, Vec<Digest>),
    /// With the ledger's revision before it was first sent.
    Enrol(Enrol, u64),
    /// With the gate's delay, as its sender saw it.
    Close(Close, u32),
    Refreeze(crate::Refreeze),
    /// With [`crate::Leap::void_from`], if the timeline shows a leap.
    ConfirmLeap(crate::ConfirmLeap, Option<Timestamp>),
    /// With the ledger's revision before it was first sent.
    AddTie(AddTie, u64),
    /// A neighbour's, with when it first had that news.
    ReportSwitch(String, Switch, Option<Timestamp>),
    Sweep(crate::Sweep),
    /// An administrator's.
    SetFeeder(Switch),
    /// With whether its base is the meter's own figure, sections and all.
    Declare(Declare, bool, crate::Metering),
}

/// Opens cycle 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Begin {
    /// When the first cycle's first period starts.
    pub start: Timestamp,
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// How many periods each cycle covers.
    pub periods: u32,
    /// A live exchange takes only areas that state their voltage band and forecast error.
    pub live: bool,
    /// How long one gate may be delayed, in all.
    pub max_delay_s: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            periods: 96,
            live: false,
            max_delay_s: 120,
        }
    }
}

/// Adds an area. Enrolling it again changes its operator and terms, and its fallback too unless
/// its own reading stands, and is within the new limits. Another operator ends the former one's keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrol {
    pub area: String,
    pub operator: String,
    pub terms: Terms,
    pub fallback: Fallback,
}

/// An area's metered exchange, split so that a section that moves is counted once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fallback {
    /// (P, Q) without any tie section, unless its declaration says that it is whole.
    pub base: [f64; 2],
    /// What each tie's section adds to (P, Q) when this area feeds it.
    pub sections: BTreeMap<String, [f64; 2]>,
    pub metered_at: Timestamp,
}

/// Adds a section that either of two enrolled areas can feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddTie {
    pub tie: String,
    pub feeder: String,
    pub neighbour: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemoveTie {
    pub tie: String,
    pub note: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetStanding {
    pub area: String,
    pub standing: Standing,
    pub note: String,
}

/// What an administrator has decided about an area.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    /// It works as usual, but every gate puts it on fallback.
    Held,
    /// It may not call. Its load is still there, so it stays in schedules, on fallback.
    Revoked,
    /// It may not call, and is left out of schedules.
    Retired,
}

impl Standing {
    pub fn may_call(self) -> bool {
        matches!(self, Self::Active | Self::Held)
    }
}

impl std::fmt::Display for Standing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Active => "active",
            Self::Held => "held on fallback",
            Self::Revoked => "revoked",
            Self::Retired => "retired",
        })
    }
}

/// Revokes one certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revoke {
    pub serial: String,
    pub expires: Timestamp,
    pub note: String,
    /// For a replica's certificate: the authority's signed word, which clients can check.
    pub notice: Option<String>,
}

/// Takes the incarnation after `previous`, which fences every earlier process of the area.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub area: String,
    pub previous: u64,
    /// Random. It tells a repeat from a twin's start.
    pub token: u64,
}

/// Orders an area's writes: one applies only if its incarnation is current and its counter higher.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub area: String,
    pub incarnation: u64,
    pub counter: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declare {
    pub stamp: Stamp,
    /// The [`crate::AreaView::ties_revision`] that the reading was split under.
    pub ties_revision: u64,
    pub fallback: Fallback,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdraw {
    pub stamp: Stamp,
    /// The area has tried its present input, and has no summary for it.
    pub uncertified: bool,
    /// For the timeline. Northmark can read it.
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submit {
    pub stamp: Stamp,
    pub version: Version,
    /// Whether the summary names its proof.
    pub names_proof: bool,
}

/// Replaces an area's alarms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAlarms {
    pub stamp: Stamp,
    /// What is wrong, by topic.
    pub alarms: BTreeMap<String, String>,
}

/// One summary of an area.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub number: u64,
    pub cycle: u64,
    /// The feeding area of each tie in the network that was proved.
    pub ties: BTreeMap<String, String>,
    pub terms: Terms,
    // The registry reads the rest from the payload.
    pub digest: Digest,
    pub bytes: u64,
    pub quality: Quality,
    pub start: Timestamp,
    pub periods: u32,
    /// The largest `error_mva` of any period.
    pub error_mva: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Switch {
    pub tie: String,
    pub feeder: String,
    /// When it switched, by the meters' clock. A live exchange needs it from an area.
    pub at: Option<Timestamp>,
    /// The tie's revision as the caller last saw it.
    pub revision: u64,
    /// Random. It tells a repeat from the neighbour's switch.
    pub token: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub area: String,
    pub incarnation: u64,
    pub cycle: u64,
    pub schedule_id: ScheduleId,
    /// The [`crate::AreaView::ties_revision`] that it was verified under.
    pub ties_revision: u64,
    pub verification: Verification,
}

/// What an area found when it checked its part of a schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verification {
    pub verdict: Verdict,
    /// Unless it passed: the period and the limit, or why it could not be checked.
    pub detail: String,
    /// Given when a fallback can't be held.
    pub nearest_safe: Option<[f64; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    Failed,
    Unverifiable,
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Passed => "passed",
            Self::Failed => "failed",
            Self::Unverifiable => "unverifiable",
        })
    }
}

/// Logs that an open gate will close late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delay {
    pub cycle: u64,
    /// The whole delay of this gate, counted from when it was due.
    pub seconds: u32,
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Close {
    pub cycle: u64,
}

/// A schedule that has passed [`crate::Frozen::check`] and [`crate::check_setpoints`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publish {
    pub cycle: u64,
    /// [`crate::Frozen::refreezes`] of the state that it was checked against.
    pub refreezes: u32,
    pub schedule_id: ScheduleId,
    pub payload: Digest,
    pub scheduler: String,
    /// Each area's version, or `None` for its fallback.
    pub versions: BTreeMap<String, Option<u64>>,
}

/// What a schedule comes with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Particulars {
    pub deadline: Option<Timestamp>,
    /// The [`crate::Inputs::version`] that it was made from, if its scheduler says.
    pub inputs: Option<u64>,
    /// What it admits to be wrong with it.
    pub alarms: Vec<String>,
    /// For each area, in order of ID.
    pub targets: Vec<crate::Target>,
}

impl Particulars {
    pub fn by(deadline: Option<Timestamp>) -> Self {
        Self {
            deadline,
            ..Self::default()
        }
    }
}

/// Ends a cycle with no schedule. Every area holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Skip {
    pub cycle: u64,
    /// How many periods later the next cycle starts: 1, or more to catch up after an outage.
    pub advance: u32,
    pub cause: String,
}
