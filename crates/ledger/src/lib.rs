//! The registry's rules, as a pure state machine.
//!
//! [`Ledger::apply`] is the only way in. It has no I/O and no clock, so log order decides
//! everything, the gate included. The state holds only what a later rule needs. What happened is
//! handed out as [`Record`]s for the registry to archive, so a snapshot doesn't grow with history.

mod accounts;
mod area;
mod bounds;
mod checks;
mod command;
mod enrolment;
mod fallback;
mod frozen;
mod gate;
mod horizon;
mod inputs;
mod leap;
mod lineage;
mod lull;
mod old_inputs;
mod old_rules;
mod orders;
mod outcome;
mod owed;
mod presence;
mod published;
mod record;
mod redate;
mod renewal;
mod repeats;
mod revision;
mod revocation;
mod snapshot;
mod submit;
mod terms;
mod tie;
mod ties;
mod unconfirmed;
mod view;
mod void;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use accounts::{
    AddReadings, Booked, Booking, Course, Line, MAX_READINGS, Mean, MeterReading, Metered,
    MeteredV6, Metering, Moved, Rank, Target, mark_whole_periods, period_of, samples_under,
    statement,
};
pub use bounds::check_summary;
pub use checks::{MAX_ALARMS, MAX_NOTE_BYTES, MAX_SUCCEEDED, MAX_TEXT_BYTES, check_name};
pub use command::*;
pub use frozen::{Frozen, FrozenArea, check_setpoints};
pub use gate::{Cycle, Ended, MAX_REFREEZES, check_first_start};
pub use horizon::{Audit, Extent, Horizon, Mark, Move};
pub use inputs::{
    BY_ADMIN, Deliver, Delivered, InputFile, Inputs, LateFile, MAX_INPUT_FILES, MAX_LATE,
};
pub use leap::Leap;
pub use lineage::{Certify, Descendant};
pub use lull::{LONGEST_LULL, Refreeze};
pub use old_inputs::{DeliverV7, InputsV7};
pub use outcome::{Outcome, Refusal, Reply, Rule};
pub use presence::{Attendance, Claim, NoteInputs, Presence, Pulse};
pub use published::Published;
pub use record::{Event, EventKind, Record, Shelf};
pub use redate::{ConfirmLeap, Opening, Redate};
pub use renewal::Renewed;
pub use revision::{BadRevision, Revision};
pub use revocation::{
    RANDOM_SERIAL_BITS, RevokeAll, Sweep, describe_certificate, serials_aware_of,
};
pub use submit::MAX_BYTES_PER_CYCLE;
pub use terms::{ForecastError, Limits, MAX_PRICE, Terms};
pub use tie::{Sighting, Spell, Tie};
pub use unconfirmed::may_have_lost_switches;
pub use view::{AreaStatus, AreaView, Overview};
pub use void::Void;

use area::Area;
use fallback::Reading;
use record::Step;

/// Everything that the replicas agree on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    settings: Settings,
    /// `None` until [`Command::Begin`].
    cycle: Option<Cycle>,
    /// `Some` exactly while the gate is closed.
    frozen: Option<Frozen>,
    last_ended: Option<Ended>,
    areas: BTreeMap<String, Area>,
    ties: BTreeMap<String, Tie>,
    /// Revoked certificates by serial number, each kept until it would have expired.
    revoked: BTreeMap<String, Revoke>,
    /// Counts events. An entry that changes nothing records none, and so wakes no watcher.
    revision: u64,
    /// The revision at which the cycle last opened or closed, which concerns every area.
    cycle_revision: u64,
    /// The revision of the last order about each `area ID` and `tie ID`.
    ordered: BTreeMap<String, u64>,
    /// The areas that an administrator's orders have touched since the cycle was last frozen, and
    /// whether more than their standings.
    overruled: BTreeMap<String, bool>,
    /// By area.
    readings: BTreeMap<String, Reading>,
    /// By identity.
    revoked_identities: BTreeMap<String, Vec<RevokeAll>>,
    /// By serial number, the digest and end of each renewal, the newest first.
    renewals: BTreeMap<String, Vec<(summary::Digest, jiff::Timestamp)>>,
    /// Those that had switched, until one of the same name is added.
    removed_ties: BTreeMap<String, Tie>,
    inputs: Inputs,
    inputs_needed: inputs::Needed,
    horizon: Horizon,
    /// By area, for its present incarnation.
    presences: BTreeMap<String, Presence>,
    accounts: accounts::Accounts,
    /// By area.
    noted_inputs: BTreeMap<String, NoteInputs>,
    meters: accounts::Meters,
    /// How many of the present cycle's refreezes count towards [`MAX_REFREEZES`].
    minor_refreezes: u32,
    lineages: lineage::Lineages,
    calendar: redate::Calendar,
    /// [`Sweep::unaware_before`], by identity and by the order's time.
    revocation_reaches: BTreeMap<String, BTreeMap<jiff::Timestamp, jiff::Timestamp>>,
    unconfirmed_ties: BTreeMap<String, unconfirmed::Unconfirmed>,
    /// By area, the highest among its present operator's meter rows.
    meter_revisions: BTreeMap<String, Revision>,
    /// The cycles in which the clocks were put right, by an administrator's word.
    confirmed_leaps: BTreeSet<u64>,
    /// By unconfirmed tie, the last switch that a neighbour has repeated.
    repeated_switches: BTreeMap<String, repeats::Repeated>,
    lulls: lull::Lulls,
    /// By confirmed leap, its [`Void::from`].
    clocks_put_right: BTreeMap<u64, jiff::Timestamp>,
    /// When each tie of a live exchange was added.
    ties_added: BTreeMap<String, jiff::Timestamp>,
    /// The areas whose certificates were all revoked after they were retired. Any newer one is a buyer's.
    keyless: BTreeSet<String>,
    gate_sections: accounts::GateSections,
    /// By area, its reading as first declared, if that has come again with other sections' loads.
    first_declared: BTreeMap<String, Fallback>,
}

impl Ledger {
    /// Applies one log entry, and appends to `records` whatever should be archived.
    pub fn apply(&mut self, entry: Entry, records: &mut Vec<Record>) -> Outcome {
        if let Some(certificate) = &entry.certificate {
            self.check_certificate(certificate)?;
        }
        if self.puts_off(&entry.command, entry.at) {
            return Ok(Reply::PutOff);
        }
        let mut step = Step {
            at: entry.at,
            cycle: self.cycle.as_ref().map_or(0, |cycle| cycle.number),
            revision: self.revision,
            records,
        };
        let overrules = self.frozen.is_some() && entry.command.is_order();
        let amends = !matches!(
            entry.command,
            Command::SetStanding(..) | Command::SetStandingV5(..)
        );
        let outcome = self.dispatch(entry.command, &mut step);
        if overrules {
            let touched = (self.areas.iter()).filter(|(_, area)| area.revision > self.revision);
            for (id, _) in touched {
                *self.overruled.entry(id.clone()).or_default() |= amends;
            }
        }
        self.revision = step.revision;
        outcome
    }

    fn dispatch(&mut self, command: Command, step: &mut Step) -> Outcome {
        command.check_size()?;
        match command {
            Command::Begin(begin) => self.begin(begin, step),
            Command::Enrol(enrol, seen) => self.order_enrolment(enrol, seen, step),
            Command::AddTie(add, seen) => self.order_tie(add, seen, step),
            Command::AddTieV8(add, seen) => self.order(add, seen, step),
            Command::RemoveTie(remove, seen) => self.order(remove, seen, step),
            Command::SetStanding(change, seen) => self.change_standing(change, seen, step),
            Command::Revoke(revoke) => self.revoke(revoke, step),
            Command::RevokeAll(order) => self.revoke_all(order, step),
            Command::Sweep(sweep) => self.sweep(sweep, step),
            Command::SweepV8(sweep) => self.sweep_v8(sweep, step),
            Command::Certify(certify) => self.certify(certify, step),
            Command::Renew(renewed) => self.renew(renewed, step),
            Command::Note(note) => {
                step.announce(EventKind::Upkeep, note);
                Ok(Reply::Done)
            }
            Command::Start(start) => self.start(start, false, step),
            Command::Claim(claim, is_unheard) => self.claim(claim, is_unheard, step),
            Command::CallRoll(found) => self.call_roll(found, step),
            Command::Declare(declare, is_whole, metering) => self
                .keeping_read_loads(declare.stamp.area.clone(), |ledger| {
                    ledger.declare_metered(declare, is_whole, metering, step)
                }),
            Command::DeclareV8(declare, is_whole, metering) => {
                self.declare_metered(declare, is_whole, metering, step)
            }
            Command::AddReadings(add) => self.add_readings(add, step),
            Command::Withdraw(withdraw) => self.withdraw(withdraw, step),
            Command::Submit(submit, checked) => {
                self.submit(submit, checked, Terms::check_supply, step)
            }
            Command::Reject(stamp, cause) => self.reject(stamp, cause, step),
            Command::Switch(by, switch) => self.switch(by, switch, step),
            Command::ReportSwitch(area, switch, came) => {
                self.booking_moves(switch.tie.clone(), step, |ledger, step| {
                    ledger.report_switch(area, switch, came, step)
                })
            }
            Command::SetFeeder(switch) => {
                self.booking_moves(switch.tie.clone(), step, |ledger, step| {
                    ledger.switch(None, switch, step)
                })
            }
            Command::SwitchThatCameV8(area, switch, came) => {
                self.switch_that_came(area, switch, came, step)
            }
            Command::ConfirmLeap(order, put_right) => self.confirm_leap(order, put_right, step),
            Command::DoubtTies => self.doubt_ties(step),
            Command::NoteInputs(note) => {
                let last = self.noted_inputs.get(&note.stamp.area);
                let is_news = last.is_none_or(|it| it.inputs != note.inputs);
                self.note_inputs(note, is_news, step)
            }
            Command::SetAlarms(set) => self.set_alarms(set, step),
            Command::Report(report) => self.report(report, step),
            Command::Delay(delay) => self.delay(delay, step),
            Command::Close(close, delay_s) => self
                .close_with_drifts((close, delay_s), Self::possible_drift_mva, step)
                .inspect(|_| self.keep_gate_sections()),
            Command::Refreeze(order) => self.refreeze_for_lull(order, step),
            Command::Deliver(deliver) => self.deliver(deliver, step),
            Command::Publish(publish, mut particulars, pieces) => {
                self.waive_late_inputs(&mut particulars, step.at);
                self.publish((publish, pieces), particulars, Self::refreeze, step)
            }
            Command::Skip(skip) => {
                self.check_advance(&skip, step)?;
                self.skip(skip, step)
            }
            Command::CatchUp(skip) => self.catch_up(skip, step),
            Command::Redate(order) => self.redate(order, step),
            Command::Seal(shelves, before) => Self::seal(shelves, before, step),
            Command::Move(made) => self.take_move(made, step),
            Command::NoteAudit(audit) => self.note_audit(audit),
            Command::DoubtStores => self.doubt_stores(),
            Command::OldEnrol(enrol) => self.old_enrol(enrol, step),
            Command::OldDeclare(declare) => self.old_declare(declare, step),
            Command::OldSubmit(stamp, version) => self.old_submit(stamp, version, step),
            Command::OldSwitch(switch) => self.old_switch(switch, step),
            Command::EnrolV4(enrol) => self.enrol(enrol, step),
            Command::AddTieV4(tie) => self.join(tie, step),
            Command::SetStandingV4(change) => self.set_standing(change, step),
            Command::DeclareV4(declare) => self.declare_v4(declare, step),
            Command::DeclareV5(declare, is_whole) => self.declare(declare, is_whole, step),
            Command::SwitchV4(by, switch) => self.switch_v4(by, switch, step),
            Command::ReportV4(report) => self.take_report(report, true, step),
            Command::SubmitV4(submit) => self.submit(submit, None, Terms::check_supply_v5, step),
            Command::SubmitV5(submit, checked) => {
                self.submit(submit, checked, Terms::check_supply_v5, step)
            }
            Command::SkipV4(skip) => self.take_skip(skip, step),
            Command::CloseV4(close) => self.close(close, u32::MAX, step),
            Command::PublishV4(publish) => self.take_schedule(
                (publish, Vec::new()),
                Particulars::default(),
                Self::refreeze_v4,
                step,
            ),
            Command::PublishV5(publish, deadline) => self.publish(
                (publish, Vec::new()),
                Particulars::by(deadline),
                Self::refreeze_v6,
                step,
            ),
            Command::SetStandingV5(change, seen) => self.order(change, seen, step),
            Command::EnrolV6(enrol, seen) => self.order(enrol, seen, step),
            Command::DeclareV6(declare, is_whole, metering) => {
                self.declare_v6(declare, is_whole, metering, step)
            }
            Command::PublishV6(publish, particulars) => {
                self.publish((publish, Vec::new()), particulars, Self::refreeze_v6, step)
            }
            Command::SkipV6(skip) => self.skip(skip, step),
            Command::CloseV7(close, delay_s) => self.close(close, delay_s, step),
            Command::PublishV7(publish, mut particulars) => {
                self.waive_late_inputs(&mut particulars, step.at);
                self.publish((publish, Vec::new()), particulars, Self::refreeze, step)
            }
            Command::DeliverV7(deliver) => self.deliver_v7(deliver, step),
            Command::NoteInputsV7(note) => self.note_inputs(note, true, step),
            Command::ConfirmLeapV8(order) => self.reopen_leap(order, false, step),
            Command::EnrolV8(enrol, seen) => self.order_enrolment_v8(enrol, seen, step),
            Command::CloseV8(close, delay_s) => {
                self.close_with_drifts((close, delay_s), Self::declared_drift_mva_v8, step)
            }
        }
    }
}
