//! Every call of `proto/registry.proto`, which describes them. Most requests are ledger commands.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use jiff::Timestamp;
use ledger::{
    AddReadings, AddTie, AreaView, Begin, Claim, Close, Declare, Delay, Ended, Enrol, Event,
    Frozen, Inputs, Line, NoteInputs, Overview, Redate, RemoveTie, Report, Revoke, RevokeAll,
    SetAlarms, SetStanding, Skip, Stamp, Start, Switch, Terms, Verification, Version, Withdraw,
};
use serde::Serialize;
use summary::{Basis, Digest, ScheduleId};

use crate::Error;

/// The most digests in one [`Fetch`].
pub const MAX_FETCH: usize = 12;
/// The most items in one list.
pub const MAX_LISTED: u32 = 10_000;
/// The most bytes in any request or reply.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// How often an area that has made a [`Claim`] says that it is still there.
pub const HEARTBEAT: Duration = Duration::from_secs(2);

/// A request or a reply.
pub trait Message: Sized + Send + 'static {
    fn encode(self) -> Bytes;
    fn decode(bytes: Bytes) -> Result<Self, Error>;
}

/// A request.
pub trait Call: Message {
    type Reply: Message;
    /// Its gRPC path.
    const METHOD: &'static str;
}

/// A request, and the optional field of its message that it has no place for.
#[derive(Clone, Debug, PartialEq)]
pub struct With<C, T>(pub C, pub T);

impl<C: Call, T> Call for With<C, T>
where
    Self: Message,
{
    type Reply = C::Reply;
    const METHOD: &'static str = C::METHOD;
}

macro_rules! calls {
    ($($name:ident($request:ty) -> $reply:ty;)*) => {
        $(impl Call for $request {
            type Reply = $reply;
            const METHOD: &'static str = concat!("/flexgate.v1.Registry/", stringify!($name));
        })*

        /// Names a call, so that a `match` can cover them all.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Method { $($name),* }

        impl Method {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub fn path(self) -> &'static str {
                match self { $(Self::$name => <$request>::METHOD),* }
            }
        }
    };
}

calls! {
    Start(Start) -> Done;
    Claim(Claim) -> Done;
    Heartbeat(Heartbeat) -> Health;
    Declare(Declare) -> Done;
    Withdraw(Withdraw) -> Done;
    SendPlan(Plan) -> Done;
    Submit(Upload) -> Done;
    Switch(Switch) -> Done;
    SetAlarms(SetAlarms) -> Done;
    NoteInputs(NoteInputs) -> Done;
    AddReadings(AddReadings) -> Done;
    Report(Report) -> Verification;
    DeliverInputs(DeliverInputs) -> Done;
    Delay(Delay) -> Done;
    Close(Close) -> Frozen;
    Refreeze(ledger::Refreeze) -> Frozen;
    StorePiece(StorePiece) -> Done;
    Publish(Offer) -> Done;
    Skip(Skip) -> Done;
    Redate(Redate) -> Done;
    ConfirmLeap(ledger::ConfirmLeap) -> Done;
    Ping(Ping) -> Health;
    ListReleases(ListReleases) -> Releases;
    WatchPlans(WatchPlans) -> Plans;
    AwaitDraft(AwaitDraft) -> Draft;
    ListRevocations(ListRevocations) -> Revocations;
    Renew(Renew) -> Certified;
    Watch(Watch) -> AreaView;
    WatchFleet(WatchFleet) -> Overview;
    ReadFrozen(ReadFrozen) -> Frozen;
    ReadInputs(ReadInputs) -> Inputs;
    Fetch(Fetch) -> Payloads;
    Receive(Receive) -> Encoded;
    ReadSchedule(ReadSchedule) -> Encoded;
    ReadSetpoints(ReadSetpoints) -> Setpoints;
    ReadStatement(ReadStatement) -> Statement;
    ListCycles(ListCycles) -> Cycles;
    ListVersions(ListVersions) -> Versions;
    ListReports(ListReports) -> Reports;
    ListEvents(ListEvents) -> Events;
    Form(Form) -> Done;
    Begin(Begin) -> Done;
    Enrol(Enrol) -> Done;
    AddTie(AddTie) -> Done;
    RemoveTie(RemoveTie) -> Done;
    SetStanding(SetStanding) -> Done;
    Revoke(Revoke) -> Done;
    RevokeAll(RevokeAll) -> Done;
    AddReplica(AddReplica) -> Done;
    RemoveReplica(RemoveReplica) -> Done;
    ForceJoin(ForceJoin) -> Done;
}

impl Method {
    pub fn from_path(path: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|m| m.path() == path)
    }
}

/// Declares structs of public fields.
macro_rules! plain {
    ($($(#[$doc:meta])* $name:ident { $($field:ident: $type:ty),* })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

plain! {
    Done {}
    Upload { stamp: Stamp, submission: Submission }
    /// A summary to save. `payload` is its binary form, and `ties` gives the feeding area of each
    /// tie in the network that was proved. A withdrawn version stays stale, so take a new one.
    Submission {
        version: u64, cycle: u64, ties: BTreeMap<String, String>, terms: Terms, payload: Bytes
    }
    /// What an area expects its next summary's [`summary::Period::plan`]s to be. Nothing proves it, and
    /// it is void once a version above `replaces` is saved.
    Plan { stamp: Stamp, cycle: u64, replaces: u64, periods: Vec<[f32; 2]> }
    WatchPlans { after: u64, wait_ms: u32 }
    Plans { plans: Vec<Plan>, last: u64 }
    StorePiece { refreezes: u32, payload: Bytes, is_draft: bool }
    AwaitDraft { area: String, cycle: u64, wait_ms: u32 }
    /// A share with one area's part.
    Draft { payload: Bytes }
    /// A schedule to publish, or the head of one whose pieces are stored.
    Offer { refreezes: u32, payload: Bytes, inputs: Option<u64> }
    Heartbeat { area: String, incarnation: u64 }
    DeliverInputs { previous: u64, changes: BTreeMap<String, FileChange> }
    /// No content removes the file. No revision takes the next amendment of the one that stands.
    /// `dated` is when the change reached its sender.
    FileChange { content: Option<Bytes>, revision: Option<ledger::Revision>, dated: Timestamp, is_late: bool }
    ReadInputs { version: Option<u64>, after: u64, wait_ms: u32 }
    Ping {}
    ListReleases {}
    Releases { callers: Vec<Running> }
    Running { identity: String, release: String }
    ListRevocations {}
    Revocations { notices: Vec<String>, health: Option<Health> }
    Renew { request: String }
    Certified { certificates: String }
    Watch { area: String, after: u64, wait_ms: u32 }
    WatchFleet { after: u64, wait_ms: u32, gate_only: bool, changed_only: bool }
    ReadFrozen { cycle: u64 }
    Fetch { digests: Vec<Digest> }
    /// One that has a base is a [`crate::patch`] against that.
    Payloads { payloads: Vec<Bytes>, bases: Vec<Option<Digest>> }
    Receive { area: String, cycle: u64, wait_ms: u32 }
    ReadSchedule { cycle: u64 }
    Encoded { schedule_id: ScheduleId, payload: Bytes }
    ReadSetpoints { area: String, cycle: u64 }
    Setpoints { schedule_id: ScheduleId, start: Timestamp, basis: Basis, periods: Vec<[f64; 2]> }
    ReadStatement { since: Timestamp, until: Timestamp, area: Option<String> }
    Statement { since: Timestamp, until: Timestamp, lines: Vec<Line>, more: bool }
    /// A list holds the newest `limit` matches in these cycles, oldest first.
    #[derive(Copy)]
    Span { first_cycle: u64, last_cycle: Option<u64>, limit: u32, before: Option<u64> }
    ListCycles { span: Span, schedule_id: Option<ScheduleId> }
    ListVersions { span: Span, area: String }
    ListReports { span: Span, area: Option<String> }
    ListEvents { span: Span, area: Option<String> }
    Cycles { items: Vec<Ended>, more: bool }
    Versions { items: Vec<Version>, more: bool }
    Reports { items: Vec<Report>, more: bool }
    Events { items: Vec<Event>, more: bool }
    #[derive(Serialize)]
    Member { id: u64, address: String }
    Form { members: Vec<Member> }
    AddReplica { id: u64, address: String }
    RemoveReplica { id: u64 }
    ForceJoin { note: String }
}

/// One replica's own account of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Health {
    pub id: u64,
    /// It has caught up, may vote, and is in touch with a leader.
    pub serving: bool,
    pub leader: Option<u64>,
    pub term: u64,
    pub last_log_index: u64,
    pub committed_index: u64,
    pub payloads_missing: u64,
    pub members: Vec<Member>,
    /// The schedulers that have just pinged it, the active one first.
    pub schedulers: Vec<String>,
    /// What they say is wrong, each after their names.
    pub scheduler_alarms: Vec<String>,
    /// Its own wall clock.
    pub now: Timestamp,
    /// By identity, the ends of the certificates in use that are near.
    pub certificates_ending: BTreeMap<String, Timestamp>,
    /// Those of the missing payloads that no replica has.
    pub payloads_lost: u64,
    /// The members that vote. The others are still being added.
    pub voters: Vec<u64>,
    /// How far ahead of `now` the time is with which it stamps entries.
    pub stamps_ahead_s: f64,
    /// There are other voters, and no other replica's clock bears that time out.
    pub time_is_doubtful: bool,
    /// That of its last applied entry. A restore or an override raises it.
    pub era: u64,
    /// The index of the entry that set the members. With `era`, it orders memberships.
    pub members_since: u64,
    /// The cycle before which history has moved to the object stores, or 0.
    pub horizon: u64,
    /// What it finds wrong with those stores.
    pub store_alarms: Vec<String>,
    /// The identity of the cluster that it has entered, or empty.
    pub cluster: String,
    /// Empty from 0.5.0 or earlier.
    pub release: String,
    /// How far apart the caller's pings must be, for the fleet's size. It is 0 unless that is very large.
    #[serde(skip)]
    pub ping_gap_ms: u32,
}

impl Plan {
    /// Whether its area sent it after the other.
    pub fn follows(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.cycle, it.stamp.incarnation, it.stamp.counter);
        place(self) > place(other)
    }
}

impl Span {
    /// As much as one call holds. With this limit, [`crate::Client`] goes on to fetch the rest.
    pub const ALL: Self = Self::newest(MAX_LISTED);

    pub const fn newest(limit: u32) -> Self {
        Self {
            first_cycle: 0,
            last_cycle: None,
            limit,
            before: None,
        }
    }

    /// Whether an event's revision or a version's number is low enough.
    pub fn admits(&self, number: u64) -> bool {
        self.before.is_none_or(|before| number < before)
    }

    pub const fn cycles(first: u64, last: u64) -> Self {
        Self {
            first_cycle: first,
            last_cycle: Some(last),
            ..Self::ALL
        }
    }
}
