//! What goes into the state machine, and what comes out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use agent::{MeterRows, Setting, Unheeded};
use jiff::Timestamp;

use super::{Note, Report};
use crate::clock::Answers;
use crate::inputs::charge::Rows;
use crate::inputs::{Current, Horizon, Switch};
use crate::outputs::{Draft, Output, Writing, Written};
use crate::record::{Entry, Orders, Proved, Record};
use crate::search::{Checked, Decision, Search};
use crate::telecontrol::{Masters, Points, Switchgear};
use crate::{Alarm, Urgency};

pub enum Event {
    /// Every state comes, however briefly it was in force.
    Inputs(Current),
    /// From a gateway.
    MeterSamples(Arc<MeterRows>),
    ChargeSamples(Arc<Rows>),
    /// The agent is at work on this cycle. The state may lack the proof of the last summary that it saved.
    Heard {
        setting: Box<Setting>,
        lacks_proof: bool,
    },
    /// This cycle is open, though an earlier one may have yet to be verified, with its own forecast.
    Opened(Box<Setting>),
    /// The registry's newest word, whatever the agent is at work on.
    Viewed(Box<Setting>),
    Unheeded(BTreeMap<String, Unheeded>),
    Voids(Vec<ledger::Void>),
    /// Whether the registry waits for this area to confirm a tie.
    Unconfirmed(bool),
    /// The other copy has no document of switches that this one lacks.
    NoOtherSwitches,
    /// Its pool has no other machine, so no other copy will ever say that.
    Alone,
    /// Those that it was given under 0.5.0, which kept them in its journal.
    OthersSwitches(Vec<Switch>),
    /// Another copy is active, for this cause.
    StandBy(String),
    /// That copy has made these entries.
    Mirrored(Vec<Entry>),
    /// What the registry knows of the inputs.
    Noted(Note),
    Proved(Arc<Proved>),
    /// The wait is over. These are the record's orders, with their evidence.
    TookOver(Vec<Arc<Orders>>),
    /// The registry's incarnation of the area, and when it was asked, by the boot clock.
    Active(u64, Duration),
    Time(Answers),
    /// A verification failed, and its result is about to be sent.
    Failed(Box<Checked>, ledger::Verdict),
    /// That result stands for this cycle, so a successor will take it to have had no outputs.
    Unverifiable(u64),
    /// The registry has a pass for these, or else they are a hold.
    Decided(Box<Checked>),
    /// Why the proof's outputs won't do, which a search knows long before its answer.
    Cause(u64, Alarm),
    Found(u64, Box<Decision>),
    /// With when that was, by the boot clock.
    Written(Written, Duration),
    Drafted(Result<Box<[Draft; 2]>, String>),
    Saved(Result<(), String>),
    /// With the revision of the ties that has the switch.
    Switched(Result<u64, protocol::Error>),
    /// Why a file that could be read is not acted on.
    Unused(&'static str, Option<String>),
    Quota(Timestamp, u64),
    Points(Arc<Switchgear>),
    /// The standby's, since it has had later states.
    OthersPoints(Arc<Points>),
    Masters(Masters),
}

pub enum Command {
    /// Step again by then, on the boot clock.
    Wake(Duration),
    /// The agent's questions may have other answers.
    Changed,
    /// Judge files by this from now on, and those that were refused again.
    Horizon(Horizon),
    Report(Box<Report>),
    Do(Job),
}

/// Work that takes time. Only searches overlap with others of their kind.
pub enum Job {
    /// Ends in [`Event::Found`], with this number.
    Search(u64, Urgency, Box<Search>),
    /// Ends in [`Event::Written`].
    Write(Writing),
    /// A whole day may be megabytes, so it is drafted apart. Ends in [`Event::Drafted`].
    Draft(Urgency, Arc<Output>),
    /// The entries, and the record that they lead to. Ends in [`Event::Saved`].
    Save(Vec<Entry>, Box<Record>),
    /// Ends in [`Event::Switched`].
    Switch(super::Sending),
    AskTime,
    JudgeAgain,
}
