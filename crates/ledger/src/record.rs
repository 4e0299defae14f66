//! History, which the ledger hands out and never reads again.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::accounts::FiledRows;
use crate::{
    Booked, Ended, Frozen, Inputs, InputsV7, Metered, MeteredV6, Moved, Published, Report, Version,
};

/// One row of the archive. Add new kinds at the end: the archive stores the position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Version {
        area: String,
        version: Version,
    },
    Ended(Ended),
    /// The same as [`Self::Frozen`], where no area has a drift. So an older log leaves the records that it first did.
    FrozenV7(Frozen),
    Report(Report),
    Event(Event),
    InputsV7 {
        cycle: u64,
        inputs: InputsV7,
    },
    /// Never stored. It has the archive make a page of the shelf's records before this cycle.
    Seal(Shelf, u64),
    Booked(Booked),
    MeteredV6(MeteredV6),
    Metered(Metered),
    Rows(FiledRows),
    /// A version of the schedulers' inputs, and the cycle in which it was delivered.
    Inputs {
        cycle: u64,
        inputs: Inputs,
    },
    /// The state that a published schedule was judged against, and each area's drift.
    Frozen(Frozen, Vec<Option<f64>>),
    Moved(Moved),
}

/// Each kind of record is archived apart, so that a query reads only its own kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shelf {
    Versions,
    Ended,
    Frozen,
    Reports,
    Events,
    Inputs,
    Booked,
    Metered,
    Rows,
}

impl From<Frozen> for Record {
    fn from(frozen: Frozen) -> Self {
        let drifts = frozen.drifts();
        match drifts.iter().any(Option::is_some) {
            true => Self::Frozen(frozen, drifts),
            false => Self::FrozenV7(frozen),
        }
    }
}

impl Record {
    pub fn shelf(&self) -> Shelf {
        match self {
            Self::Version { .. } => Shelf::Versions,
            Self::Ended(_) => Shelf::Ended,
            Self::Frozen(..) | Self::FrozenV7(_) => Shelf::Frozen,
            Self::Report(_) => Shelf::Reports,
            Self::Event(_) => Shelf::Events,
            Self::Inputs { .. } | Self::InputsV7 { .. } => Shelf::Inputs,
            Self::Seal(shelf, _) => *shelf,
            Self::Booked(_) => Shelf::Booked,
            Self::MeteredV6(_) | Self::Metered(_) | Self::Moved(_) => Shelf::Metered,
            Self::Rows(_) => Shelf::Rows,
        }
    }

    /// The cycle that the record is about.
    pub fn cycle(&self) -> u64 {
        match self {
            Self::Version { version, .. } => version.cycle,
            Self::Ended(ended) => ended.cycle.number,
            Self::Frozen(frozen, _) | Self::FrozenV7(frozen) => frozen.cycle.number,
            Self::Report(report) => report.cycle,
            Self::Event(event) => event.cycle,
            Self::Inputs { cycle, .. } | Self::InputsV7 { cycle, .. } | Self::Seal(_, cycle) => {
                *cycle
            }
            Self::Booked(booked) => booked.cycle,
            Self::MeteredV6(metered) => metered.cycle,
            Self::Metered(metered) => metered.cycle,
            Self::Rows(rows) => rows.cycle,
            Self::Moved(moved) => moved.cycle,
        }
    }

    /// The payloads that must be kept for as long as this record is.
    pub fn payloads(&self) -> Vec<Digest> {
        match self {
            Self::Version { version, .. } => vec![version.digest],
            Self::Ended(ended) => ended
                .schedule
                .iter()
                .flat_map(Published::payloads)
                .collect(),
            _ => self.inputs().map_or(Vec::new(), |it| it.new_digests()),
        }
    }

    pub fn into_frozen(self) -> Option<Frozen> {
        match self {
            Self::Frozen(frozen, drifts) => Some(frozen.with_drifts(drifts)),
            Self::FrozenV7(frozen) => Some(frozen),
            _ => None,
        }
    }

    /// The version of the schedulers' inputs that it holds, whichever release made it.
    pub fn inputs(&self) -> Option<Inputs> {
        match self {
            Self::Inputs { inputs, .. } => Some(inputs.clone()),
            Self::InputsV7 { inputs, .. } => Some(inputs.clone().into()),
            _ => None,
        }
    }
}

/// One line of a timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Orders all events, whatever the replicas' clocks say.
    pub revision: u64,
    pub at: Timestamp,
    /// The cycle that was under way.
    pub cycle: u64,
    /// `None` for an event of the whole exchange.
    pub area: Option<String>,
    pub kind: EventKind,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Enrolled,
    Standing,
    Started,
    Declared,
    Withdrew,
    Submitted,
    /// A summary or a fallback was refused.
    Refused,
    Switched,
    /// The gate put the area on fallback.
    FellBack,
    Reported,
    Opened,
    Delayed,
    Closed,
    Refrozen,
    Published,
    Skipped,
    Revoked,
    Upkeep,
    /// An alarm about the area or the schedule was raised, or cleared.
    Alarm,
}

/// Collects what one entry leaves behind.
pub(crate) struct Step<'a> {
    pub at: Timestamp,
    pub cycle: u64,
    pub revision: u64,
    pub records: &'a mut Vec<Record>,
}

impl Step<'_> {
    /// Adds to an area's timeline, and returns the new revision.
    pub fn tell(&mut self, area: &str, kind: EventKind, detail: String) -> u64 {
        self.event(Some(area.to_owned()), kind, detail)
    }

    /// Adds to the exchange's timeline, and returns the new revision.
    pub fn announce(&mut self, kind: EventKind, detail: String) -> u64 {
        self.event(None, kind, detail)
    }

    fn event(&mut self, area: Option<String>, kind: EventKind, detail: String) -> u64 {
        self.revision += 1;
        self.records.push(Record::Event(Event {
            revision: self.revision,
            at: self.at,
            cycle: self.cycle,
            area,
            kind,
            // Callers' text ends up on terminals.
            detail: detail.replace(char::is_control, " "),
        }));
        self.revision
    }
}
