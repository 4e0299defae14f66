//! What can be judged of a write without the ledger.

use crate::outcome::require;
use crate::{Command, Fallback, Limits, MAX_INPUT_FILES, MAX_READINGS, Refusal};

const MAX_NAME_BYTES: usize = 255;
pub const MAX_TEXT_BYTES: usize = 1000;
pub const MAX_ALARMS: usize = 16;
/// The most tokens in [`crate::Claim::succeeds`].
pub const MAX_SUCCEEDED: usize = 16;
pub const MAX_NOTE_BYTES: usize = 65536;
pub(crate) const MAX_TIES_PER_AREA: usize = 256;
/// Far past any real exchange or price, and small enough that no sum overflows.
pub(crate) const MAX_MAGNITUDE: f64 = 1e9;

fn check_metering(earlier: usize, drift_mva: Option<f64>) -> Result<(), Refusal> {
    require!(
        earlier <= MAX_READINGS,
        Malformed,
        "a declaration may have {MAX_READINGS} earlier readings at most"
    );
    require!(
        drift_mva.is_none_or(|it| it >= 0.0),
        Malformed,
        "drift_mva must be 0 or more"
    );
    Ok(())
}

impl Command {
    /// Refuses a write that is too large, which must happen before it reaches the log.
    pub fn check_size(&self) -> Result<(), Refusal> {
        match self {
            Self::AddReadings(add) => {
                require!(
                    add.readings.len() <= MAX_READINGS,
                    Malformed,
                    "a call may add {MAX_READINGS} readings at most"
                );
                require!(
                    add.stamp.as_ref().is_none_or(|it| it.area == add.area),
                    Malformed,
                    "the stamp is another area's"
                );
                Ok(())
            }
            Self::Declare(declare, _, it) | Self::DeclareV8(declare, _, it) => {
                check_metering(it.earlier.len(), it.drift_mva).and(declare.fallback.check())
            }
            Self::DeclareV6(declare, _, it) => {
                check_metering(it.earlier.len(), it.drift_mva).and(declare.fallback.check())
            }
            Self::DeclareV5(declare, _) | Self::DeclareV4(declare) => declare.fallback.check(),
            Self::ConfirmLeap(order, _) | Self::ConfirmLeapV8(order) => check_text(&order.note),
            Self::Withdraw(withdraw) => check_text(&withdraw.cause),
            Self::Report(report) | Self::ReportV4(report) => {
                check_text(&report.verification.detail)
            }
            Self::Switch(_, switch)
            | Self::SwitchV4(_, switch)
            | Self::SwitchThatCameV8(_, switch, _)
            | Self::ReportSwitch(_, switch, _) => {
                check_name(&switch.tie).and(check_name(&switch.feeder))
            }
            Self::Submit(submit, _) | Self::SubmitV5(submit, _) | Self::SubmitV4(submit) => {
                let ties = &submit.version.ties;
                require!(
                    ties.len() <= MAX_TIES_PER_AREA,
                    Malformed,
                    "a summary may assume {MAX_TIES_PER_AREA} ties at most"
                );
                (ties.keys().chain(ties.values())).try_for_each(|name| check_name(name))
            }
            Self::SetAlarms(set) => {
                require!(
                    set.alarms.len() <= MAX_ALARMS,
                    Malformed,
                    "an area may have {MAX_ALARMS} alarms at most"
                );
                (set.alarms.iter())
                    .try_for_each(|(topic, text)| check_name(topic).and(check_text(text)))
            }
            Self::NoteInputs(note) => {
                require!(
                    note.inputs.len() <= MAX_NOTE_BYTES,
                    Malformed,
                    "a note of inputs may have {MAX_NOTE_BYTES} bytes at most"
                );
                Ok(())
            }
            Self::Claim(claim, _) => {
                require!(
                    claim.succeeds.len() <= MAX_SUCCEEDED,
                    Malformed,
                    "a claim may name {MAX_SUCCEEDED} tokens at most"
                );
                Ok(())
            }
            Self::Deliver(deliver) => {
                require!(
                    deliver.changes.len() <= MAX_INPUT_FILES,
                    Malformed,
                    "a delivery may have {MAX_INPUT_FILES} files at most"
                );
                deliver
                    .changes
                    .keys()
                    .try_for_each(|name| check_file_name(name))
            }
            _ => Ok(()),
        }
    }
}

/// The rule for the names of areas, operators, ties and identities.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
        Malformed,
        "a name needs 1 to {MAX_NAME_BYTES} bytes and no control characters, unlike {:?}",
        &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
    );
    Ok(())
}

/// Those who fetch a file may save it under its name.
fn check_file_name(name: &str) -> Result<(), Refusal> {
    check_name(name)?;
    require!(
        !name.starts_with('.') && !name.contains(['/', '\\']),
        Malformed,
        "{name:?} is not the plain name of a file"
    );
    Ok(())
}

pub(crate) fn check_text(text: &str) -> Result<(), Refusal> {
    require!(
        text.len() <= MAX_TEXT_BYTES,
        Malformed,
        "a text has {} bytes, and the limit is {MAX_TEXT_BYTES}",
        text.len()
    );
    Ok(())
}

pub(crate) fn check_exchange(exchange: [f64; 2]) -> Result<(), Refusal> {
    require!(
        exchange.iter().all(|x| x.abs() <= MAX_MAGNITUDE),
        Malformed,
        "{exchange:?} is not an exchange in MW and Mvar"
    );
    Ok(())
}

impl Fallback {
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        require!(
            self.sections.len() <= MAX_TIES_PER_AREA,
            Malformed,
            "a fallback may have {MAX_TIES_PER_AREA} tie sections at most"
        );
        for (tie, load) in &self.sections {
            check_name(tie)?;
            check_exchange(*load)?;
        }
        check_exchange(self.base)
    }

    /// The sections that an area feeds can change, so the sum is bounded only when it is used.
    pub(crate) fn check_within(&self, limits: &Limits) -> Result<(), Refusal> {
        let sections = || self.sections.values();
        let span = Limits::either_way(2.0 * limits.largest());
        sections().try_for_each(|load| span.require("a tie section has", *load))?;
        // The base alone may be outside limits that some of its sections bring it back within.
        let nearest = limits.nearest(self.base);
        let reached = [0, 1].map(|axis| {
            let sum = |part: fn(f64, f64) -> f64| sections().map(|it| part(it[axis], 0.0)).sum();
            let wanted = nearest[axis] - self.base[axis];
            self.base[axis] + wanted.clamp(sum(f64::min), sum(f64::max))
        });
        limits.require("the fallback is", reached)
    }
}
