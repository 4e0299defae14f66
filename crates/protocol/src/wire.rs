//! Converts between the ledger's types and their protobuf messages.
//!
//! Fields have the same names on both sides, so each type is one line that lists them, and the
//! compiler rejects a list that misses a field of either side.

use std::collections::BTreeMap;

use bytes::Bytes;
use jiff::Timestamp;
use ledger::*;
use summary::{Basis, Digest, FallbackReason, Quality};

use crate::calls::{Message, *};
use crate::{Error, pb};

/// A type that travels as `W`.
trait Wire<W>: Sized {
    fn pack(self) -> W;
    fn unpack(wire: W) -> Result<Self, String>;
}

macro_rules! as_is {
    ($($type:ty),*) => {$(
        impl Wire<$type> for $type {
            fn pack(self) -> Self { self }
            fn unpack(wire: Self) -> Result<Self, String> { Ok(wire) }
        }
    )*};
}
as_is!(bool, u32, u64, f64, String, Bytes);

impl Wire<Bytes> for Vec<u8> {
    fn pack(self) -> Bytes {
        self.into()
    }
    fn unpack(wire: Bytes) -> Result<Self, String> {
        Ok(wire.into())
    }
}

impl Wire<Vec<f32>> for Vec<[f32; 2]> {
    fn pack(self) -> Vec<f32> {
        self.into_flattened()
    }
    fn unpack(wire: Vec<f32>) -> Result<Self, String> {
        match wire.as_chunks() {
            (pairs, []) => Ok(pairs.into()),
            _ => Err("each period needs two numbers".into()),
        }
    }
}

macro_rules! as_text {
    ($($type:ty),*) => {$(
        impl Wire<String> for $type {
            fn pack(self) -> String { self.to_string() }
            fn unpack(wire: String) -> Result<Self, String> {
                wire.parse::<$type>().map_err(|error| error.to_string())
            }
        }
    )*};
}
as_text!(Timestamp, Digest);

/// A list has no other way to leave one out.
impl Wire<String> for Option<Digest> {
    fn pack(self) -> String {
        self.map_or(String::new(), Digest::pack)
    }
    fn unpack(wire: String) -> Result<Self, String> {
        (!wire.is_empty()).then(|| Digest::unpack(wire)).transpose()
    }
}

impl Wire<String> for Revision {
    fn pack(self) -> String {
        self.to_string()
    }
    /// Protobuf can't tell an empty text from an absent one.
    fn unpack(wire: String) -> Result<Self, String> {
        match wire.as_str() {
            "" => Ok(Self::FIRST),
            text => text.parse().map_err(|error: BadRevision| error.to_string()),
        }
    }
}

impl<W, T: Wire<W>> Wire<Option<W>> for Option<T> {
    fn pack(self) -> Option<W> {
        self.map(T::pack)
    }
    fn unpack(wire: Option<W>) -> Result<Self, String> {
        wire.map(T::unpack).transpose()
    }
}

impl<W, T: Wire<W>> Wire<Vec<W>> for Vec<T> {
    fn pack(self) -> Vec<W> {
        self.into_iter().map(T::pack).collect()
    }
    fn unpack(wire: Vec<W>) -> Result<Self, String> {
        wire.into_iter().map(T::unpack).collect()
    }
}

impl<W, T: Wire<W>> Wire<BTreeMap<String, W>> for BTreeMap<String, T> {
    fn pack(self) -> BTreeMap<String, W> {
        self.into_iter().map(|(k, v)| (k, v.pack())).collect()
    }
    fn unpack(wire: BTreeMap<String, W>) -> Result<Self, String> {
        let entries = wire.into_iter();
        entries.map(|(k, v)| Ok((k, T::unpack(v)?))).collect()
    }
}

/// Protobuf lets any message field be absent. This lets a type stand in one that must not be.
macro_rules! required {
    ($type:ty, $wire:ty) => {
        impl Wire<Option<$wire>> for $type {
            fn pack(self) -> Option<$wire> {
                Some(self.pack())
            }
            fn unpack(wire: Option<$wire>) -> Result<Self, String> {
                Self::unpack(wire.ok_or("it is missing")?)
            }
        }
    };
}

macro_rules! pairs {
    ($($wire:ident { $a:ident, $b:ident })*) => {$(
        impl Wire<pb::$wire> for [f64; 2] {
            fn pack(self) -> pb::$wire { pb::$wire { $a: self[0], $b: self[1] } }
            fn unpack(wire: pb::$wire) -> Result<Self, String> { Ok([wire.$a, wire.$b]) }
        }
        required!([f64; 2], pb::$wire);
    )*};
}
pairs! {
    Exchange { p_mw, q_mvar }
    Range { low, high }
}

macro_rules! enums {
    ($($type:ident { $($variant:ident),* })*) => {$(
        impl Wire<i32> for $type {
            fn pack(self) -> i32 {
                match self { $(Self::$variant => pb::$type::$variant.into()),* }
            }
            fn unpack(wire: i32) -> Result<Self, String> {
                match pb::$type::try_from(wire).unwrap_or_default() {
                    $(pb::$type::$variant => Ok(Self::$variant),)*
                    pb::$type::Unspecified => Err(format!("{wire} is not one of its values")),
                }
            }
        }
    )*};
}
enums! {
    Quality { Coarse, Full }
    Verdict { Passed, Failed, Unverifiable }
    Course { Passed, Failed, Unverifiable, Unreported, Fallback, Skipped }
    Standing { Active, Held, Revoked, Retired }
    FallbackReason {
        Missing, OtherCycle, Withdrawn, Uncertified, Restarted, TieSwitched, Manual, Revoked,
        Unusable, Silent, Retired, Unlisted
    }
    EventKind {
        Enrolled, Standing, Started, Declared, Withdrew, Submitted, Refused, Switched, FellBack,
        Reported, Opened, Delayed, Closed, Refrozen, Published, Skipped, Revoked, Upkeep, Alarm
    }
    Rule {
        Malformed, NotEnrolled, Revoked, Incarnation, Overtaken, Version, Cycle, GateClosed,
        GateOpen, Ties, Refrozen, Schedule, Limits, Inputs, Active, Revision
    }
}

/// Lets a type be a whole request or reply.
macro_rules! message {
    ($type:ty, $wire:ty) => {
        impl Message for $type {
            fn encode(self) -> Bytes {
                prost::Message::encode_to_vec(&Wire::<$wire>::pack(self)).into()
            }
            fn decode(bytes: Bytes) -> Result<Self, Error> {
                let wire: $wire = prost::Message::decode(bytes).map_err(Error::invalid)?;
                Self::unpack(wire).map_err(Error::Invalid)
            }
        }
    };
}

/// Unpacks a field, and names it in any error.
macro_rules! field {
    ($field:ident) => {
        Wire::unpack($field).map_err(|cause| format!("{}: {cause}", stringify!($field)))?
    };
}

/// A field after `-` doesn't travel, and is unpacked as its default.
macro_rules! structs {
    ($($type:ident = $wire:ident { $($field:ident),* } $(- $left:ident)?)*) => {$(
        impl Wire<pb::$wire> for $type {
            fn pack(self) -> pb::$wire {
                pb::$wire { $($field: self.$field.pack()),* }
            }
            fn unpack(pb::$wire { $($field),* }: pb::$wire) -> Result<Self, String> {
                Ok(Self { $($field: field!($field),)* $($left: Default::default())? })
            }
        }
        required!($type, pb::$wire);
        message!($type, pb::$wire);
    )*};
}
structs! {
    Settings = Settings { periods, live, max_delay_s }
    Terms = Terms {
        price_per_mwh, price_per_mvarh, supply_voltage_pu, interface_voltage_pu, forecast_error,
        limits
    }
    Limits = Limits { p_mw, q_mvar }
    ForecastError = ForecastError { load, solar }
    Fallback = Fallback { base, sections, metered_at }
    Metering = Metering { earlier, drift_mva }
    Line = Line {
        operator, area, start, cycle, course, plan, setpoint, metered, price_per_mwh,
        price_per_mvarh, payment, payment_q
    }
    Tie = Tie { feeder, neighbour, revision, token, switched_at, disputed, reports, spells }
    Spell = Spell { feeder, since, reporter, dated }
    Sighting = Sighting { feeder, at }
    Version = Version {
        number, cycle, ties, terms, digest, bytes, quality, start, periods, error_mva
    }
    Report = AreaReport { area, incarnation, cycle, schedule_id, ties_revision, verification }
    Verification = Verification { verdict, detail, nearest_safe }
    Cycle = Cycle { number, start, periods, opened_at, closed_at, delay_s, bytes_in }
    Ended = Ended { cycle, at, schedule }
    // Every area's view has one, so the pieces are left out. The head names them.
    Published = Published { id, payload, scheduler, areas, on_fallback, inputs, alarms } - pieces
    Inputs = Inputs { version, files }
    InputFile = InputFile { digest, bytes, version, by, revision, dated, former, late }
    LateFile = LateFile { revision, digest, version }
    Frozen = Frozen { cycle, refreezes, areas }
    FrozenArea = FrozenArea { basis, fallback, ties, terms, drift_mva }
    AreaView = AreaView {
        revision, cycle, last_ended, status, ties, ties_revision, owed, inputs, unheeded,
        meter_revision, voids
    }
    Void = Void { before_cycle, from, is_confirmed }
    AreaStatus = AreaStatus {
        area, operator, standing, incarnation, terms, basis, last_version, fallback, metered_at,
        results_owed, last_report, changed_at, waiting_since, alarms, findings, silent_since,
        has_standby, drift_mva
    }
    Overview = Overview { revision, settings, cycle, last_ended, areas }
    Event = Event { revision, at, cycle, area, kind, detail }
    Refusal = Refusal { rule, detail }

    Stamp = Stamp { area, incarnation, counter }
    Start = StartRequest { area, previous, token }
    Claim = ClaimRequest { start, succeeds, keeps }
    AddReadings = AddReadingsRequest { area, stamp, readings }
    NoteInputs = NoteInputsRequest { stamp, inputs }
    Heartbeat = HeartbeatRequest { area, incarnation }
    Withdraw = WithdrawRequest { stamp, uncertified, cause }
    Plan = Plan { stamp, cycle, replaces, periods }
    WatchPlans = WatchPlansRequest { after, wait_ms }
    Plans = Plans { plans, last }
    SetAlarms = SetAlarmsRequest { stamp, alarms }
    Submission = Submission { version, cycle, ties, terms, payload }
    DeliverInputs = DeliverInputsRequest { previous, changes }
    FileChange = FileChange { content, revision, dated, is_late }
    Delay = DelayRequest { cycle, seconds, cause }
    Skip = SkipRequest { cycle, advance, cause }
    Redate = RedateRequest { cycle, start, cause }
    Refreeze = RefreezeRequest { cycle, lull_ms }
    ConfirmLeap = ConfirmLeapRequest { cycle, note }
    Begin = BeginRequest { start, settings }
    Revoke = RevokeRequest { serial, expires, note, notice }

    Done = Done {}
    Health = Health {
        id, serving, leader, term, last_log_index, committed_index, payloads_missing, members,
        schedulers, now, certificates_ending, payloads_lost, voters, stamps_ahead_s,
        time_is_doubtful, era, members_since, scheduler_alarms, horizon, store_alarms, cluster,
        release, ping_gap_ms
    }
    ListReleases = ListReleasesRequest {}
    Releases = Releases { callers }
    Running = Running { identity, release }
    Revocations = Revocations { notices, health }
    Renew = RenewRequest { request }
    Certified = Certified { certificates }
    Watch = WatchRequest { area, after, wait_ms }
    WatchFleet = WatchFleetRequest { after, wait_ms, gate_only, changed_only }
    ReadFrozen = ReadFrozenRequest { cycle }
    ReadInputs = ReadInputsRequest { version, after, wait_ms }
    Payloads = Payloads { payloads, bases }
    Receive = ReceiveRequest { area, cycle, wait_ms }
    StorePiece = StorePieceRequest { refreezes, payload, is_draft }
    AwaitDraft = AwaitDraftRequest { area, cycle, wait_ms }
    Draft = Draft { payload }
    Encoded = Encoded { schedule_id, payload }
    ReadSetpoints = ReadSetpointsRequest { area, cycle }
    Setpoints = Setpoints { schedule_id, start, basis, periods }
    ReadStatement = ReadStatementRequest { since, until, area }
    Statement = Statement { since, until, lines, more }
    Span = Span { first_cycle, last_cycle, limit, before }
    ListCycles = ListCyclesRequest { span, schedule_id }
    ListVersions = ListVersionsRequest { span, area }
    ListReports = ListReportsRequest { span, area }
    ListEvents = ListEventsRequest { span, area }
    Cycles = Cycles { items, more }
    Versions = Versions { items, more }
    Reports = Reports { items, more }
    Events = Events { items, more }
    Member = Member { id, address }
    Form = FormRequest { members }
    ForceJoin = ForceJoinRequest { note }
}

/// Requests with optional fields that their type lacks. Alone, the type leaves those out.
macro_rules! extended {
    ($($type:ident = $wire:ident { $($field:ident),* } + $($more:ident),+: $kind:ty;)*) => {$(
        #[allow(unused_parens, clippy::double_parens)]
        impl Wire<pb::$wire> for With<$type, $kind> {
            fn pack(self) -> pb::$wire {
                let With($type { $($field),* }, ($($more),+)) = self;
                pb::$wire { $($field: $field.pack(),)* $($more: $more.pack()),+ }
            }
            fn unpack(pb::$wire { $($field,)* $($more),+ }: pb::$wire) -> Result<Self, String> {
                Ok(With($type { $($field: field!($field)),* }, ($(field!($more)),+)))
            }
        }
        message!(With<$type, $kind>, pb::$wire);

        impl Message for $type {
            fn encode(self) -> Bytes {
                With(self, <$kind>::default()).encode()
            }
            fn decode(bytes: Bytes) -> Result<Self, Error> {
                With::<Self, $kind>::decode(bytes).map(|with| with.0)
            }
        }
    )*};
}
extended! {
    Upload = SubmitRequest { stamp, submission } + base: Option<Digest>;
    Declare = DeclareRequest { stamp, ties_revision, fallback }
        + whole, metering: (bool, Option<Metering>);
    Switch = SwitchRequest { tie, feeder, at, revision, token } + came: Option<Timestamp>;
    Offer = PublishRequest { refreezes, payload, inputs } + deadline: Option<Timestamp>;
    Enrol = EnrolRequest { area, operator, terms, fallback } + seen: Option<u64>;
    SetStanding = SetStandingRequest { area, standing, note } + seen: Option<u64>;
    AddTie = AddTieRequest { tie, feeder, neighbour } + seen: Option<u64>;
    RemoveTie = RemoveTieRequest { tie, note } + seen: Option<u64>;
    ListRevocations = ListRevocationsRequest {} + renews: bool;
    RevokeAll = RevokeAllRequest { identity, issued_before, keep, keep_issued, note, notice }
        + unaware_before: Option<Timestamp>;
    ReadSchedule = ReadScheduleRequest { cycle } + takes_head: bool;
    Fetch = FetchRequest { digests } + takes_patches: bool;
    Close = CloseRequest { cycle } + delay_s: Option<u32>;
    AddReplica = AddReplicaRequest { id, address } + seen: Option<u64>;
    RemoveReplica = RemoveReplicaRequest { id } + seen: Option<u64>;
}

impl Wire<pb::MeterReading> for MeterReading {
    fn pack(self) -> pb::MeterReading {
        pb::MeterReading {
            at: self.at.pack(),
            exchange: self.exchange.pack(),
            accepted: self.rank.time().pack(),
            revision: self.rank.revision().pack(),
        }
    }

    fn unpack(wire: pb::MeterReading) -> Result<Self, String> {
        let pb::MeterReading {
            at,
            exchange,
            accepted,
            revision,
        } = wire;
        let rank = match (field!(revision), field!(accepted)) {
            (Some(revision), _) => Rank::Numbered(revision),
            (None, Some(accepted)) => Rank::Timed(accepted),
            (None, None) => Rank::Unranked,
        };
        Ok(Self {
            at: field!(at),
            exchange: field!(exchange),
            rank,
        })
    }
}

impl Wire<pb::Basis> for Basis {
    fn pack(self) -> pb::Basis {
        let kind = match self.as_delivered() {
            Self::Summary {
                version,
                digest,
                quality,
            } => pb::basis::Kind::Summary(pb::NamedVersion {
                version,
                digest: digest.pack(),
                quality: quality.pack(),
            }),
            Self::Fallback(reason) => pb::basis::Kind::Fallback(reason.pack()),
        };
        pb::Basis {
            kind: Some(kind),
            reason: self.reason().map_or(0, Wire::pack),
        }
    }

    fn unpack(wire: pb::Basis) -> Result<Self, String> {
        Ok(match wire.kind.ok_or("it is empty")? {
            pb::basis::Kind::Summary(named) => Self::Summary {
                version: named.version,
                digest: Wire::unpack(named.digest)?,
                quality: Wire::unpack(named.quality)?,
            },
            pb::basis::Kind::Fallback(reason) => {
                Self::Fallback(Wire::unpack(wire.reason).or_else(|_| Wire::unpack(reason))?)
            }
        })
    }
}
required!(Basis, pb::Basis);

macro_rules! failures {
    ($($variant:ident),*) => {
        impl Wire<pb::Failure> for Error {
            fn pack(self) -> pb::Failure {
                let kind = match self {
                    $(Self::$variant(cause) => pb::failure::Kind::$variant(cause.pack())),*
                };
                pb::Failure { kind: Some(kind) }
            }
            fn unpack(wire: pb::Failure) -> Result<Self, String> {
                match wire.kind.ok_or("it is empty")? {
                    $(pb::failure::Kind::$variant(cause) => Wire::unpack(cause).map(Self::$variant)),*
                }
            }
        }
    };
}
failures!(Refused, Denied, Invalid, NotFound, Unavailable, Unknown);
message!(Error, pb::Failure);

/// A heartbeat is a ping with a list of alarms.
impl Wire<pb::PingRequest> for With<Ping, Option<Vec<String>>> {
    fn pack(self) -> pb::PingRequest {
        pb::PingRequest {
            is_heartbeat: self.1.is_some(),
            alarms: self.1.unwrap_or_default(),
        }
    }
    fn unpack(wire: pb::PingRequest) -> Result<Self, String> {
        Ok(With(Ping {}, wire.is_heartbeat.then_some(wire.alarms)))
    }
}
message!(With<Ping, Option<Vec<String>>>, pb::PingRequest);

impl Message for Ping {
    fn encode(self) -> Bytes {
        With(self, None).encode()
    }
    fn decode(bytes: Bytes) -> Result<Self, Error> {
        With::<Self, _>::decode(bytes).map(|with| with.0)
    }
}
