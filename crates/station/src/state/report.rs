//! The state machine's part of the status.

use std::collections::BTreeMap;

use jiff::Timestamp;

use super::execution::Execution;
use super::{Command, Note, State};
use crate::inputs::TIE_SWITCHES;
use crate::record::Duty;
use crate::status::{CONTRADICTED, OUTPUTS, PointStates, STANDBY, UNSAFE_BAND};
use crate::{Alarm, Status};

#[derive(Clone, Default, PartialEq)]
pub struct Report {
    pub incarnation: Option<u64>,
    pub waiting: Option<String>,
    pub alarms: Vec<Alarm>,
    pub warnings: BTreeMap<&'static str, Option<String>>,
    pub refused: BTreeMap<String, String>,
    pub points: PointStates,
    /// What the registry should know of the inputs, while this copy is active.
    pub to_note: Option<Note>,
    /// Why the outputs or the journal can't be written.
    pub fault: Option<String>,
    /// The cycle and the start of a day whose files are missing for that cause.
    pub unwritten: Option<(u64, Timestamp)>,
    /// A cycle counts as followed once its files are whole, and a restart would find it.
    pub followed: Option<u64>,
    /// The last whose files were, and how many entries there had then been.
    written: Option<(u64, u64)>,
}

impl Report {
    pub fn enter(self, status: &mut Status) {
        if self.waiting.is_some() {
            (status.files, status.saved, status.uncertified) = (None, None, None);
        }
        (status.incarnation, status.waiting) = (self.incarnation, self.waiting);
        status.points = self.points;
        status.set_alarms(&self.alarms);
        for (topic, text) in self.warnings {
            status.warn(topic, text);
        }
        status.set_unsaved(OUTPUTS, self.fault);
        (status.refused, status.followed) = (self.refused, self.followed);
    }
}

impl State {
    pub(super) fn report(&mut self) {
        let (decisions, last) = (self.decisions().unwrap_or_default(), &self.report);
        let newest = decisions
            .last()
            .filter(|_| !self.steering.current().is_empty());
        let whole = newest.filter(|it| it.is_final() && self.output_writer.has_day(&it.output));
        let whole = whole.map(|it| (it.output.cycle, self.saving.noted));
        let written = whole
            .filter(|it| last.written.is_none_or(|last| last.0 != it.0))
            .or(last.written);

        let later = newest.and_then(|it| match &it.shortfall {
            _ if it.is_partial => Some((
                it.output.start + grid::PERIOD,
                "the rest have yet to be checked",
            )),
            Some(alarm) if alarm.period > it.output.start => Some((alarm.period, &*alarm.limit)),
            _ => None,
        });
        // A plant that reads only the plain columns must not break a limit unawares.
        let on_plain = |is_unsafe: bool| {
            decisions.iter().find_map(|it| {
                let plain = it.first.as_ref()?.plain.as_ref();
                let remark = plain
                    .filter(|it| it.breaks.is_some() == is_unsafe)?
                    .remark()?;
                Some(format!("for {}, {remark}", it.output.start))
            })
        };
        let is_held = |it: &&Execution| {
            it.orders.duty() == Some(Duty::Watch) && it.decision.iter().any(|it| it.first.is_some())
        };
        let held = self.steering.current().iter().find(is_held).map(|it| {
            format!("the schedule for {} failed, and the plans would break a limit, so unscheduled outputs stand", it.orders.start)
        });
        let beyond = decisions.iter().find_map(|it| {
            let first = it
                .first
                .as_ref()
                .filter(|it| it.excess_mva > certificate::ALLOWED_MISS)?;
            Some(format!(
                "for {}, the exchange may miss by {:.3} MVA more than the grid keeps room for",
                it.output.start, first.excess_mva
            ))
        });
        let warnings = [
            ("miss", beyond),
            ("unscheduled", held),
            (
                "schedule",
                later.map(|(time, cause)| format!("the outputs end at {time}: {cause}")),
            ),
            (UNSAFE_BAND, on_plain(true)),
            ("band", on_plain(false)),
            (CONTRADICTED, self.remark_on_meter()),
            ("clock", self.remark_on_clock()),
            ("ties", self.remark_on_ties()),
        ];
        // A second copy that has no link to the first was started by mistake.
        let waiting = self.role.standby.clone();
        let mistake = self
            .config
            .standby
            .is_none()
            .then(|| (STANDBY, waiting.clone()));
        let is_standby = waiting.is_some() && mistake.is_none();

        let unused = self
            .unused
            .iter()
            .map(|(file, cause)| (*file, cause.clone()));
        let of_ties = self.switching.refusal().or(self.wait_for_other_copy());
        let unused = unused.chain(of_ties.map(|it| (TIE_SWITCHES, it)));
        let inherited = self.record.refusals.iter();
        let unused = unused.chain(inherited.map(|(file, it)| (&**file, it.0.clone())));
        let missed = self.missed().iter();
        let unused = unused.chain(missed.map(|(file, cause)| (&**file, cause.clone())));
        let judged = (self.revision.refused.iter()).map(|it| (&**it.0, it.1.clone()));
        let mut refused = BTreeMap::new();
        for (file, cause) in unused.chain(judged) {
            refused.insert(file.to_owned(), cause);
        }
        for (file, cause) in &refused {
            // A standby may hear of a document just before it gets it. The active copy warns if that lasts.
            let is_told =
                |waiting: &Option<_>| waiting.is_none() || self.missed().get(file) != Some(cause);
            let was_told = last.refused.get(file) == Some(cause) && is_told(&last.waiting);
            if is_told(&waiting) && !was_told {
                tracing::warn!(file, cause, "an input was refused");
            }
        }

        let failure = self
            .output_writer
            .failures
            .iter()
            .chain([&self.saving.failure])
            .flatten()
            .next();
        let report = Report {
            points: self.points_in_force(),
            incarnation: self
                .output_writer
                .named
                .filter(|it| Some(*it) == self.writer()),
            waiting,
            alarms: if is_standby {
                Vec::new()
            } else {
                self.alarms()
            },
            warnings: warnings.into_iter().chain(mistake).collect(),
            refused,
            to_note: self.to_note(),
            fault: failure.map(|it| format!("the outputs or the state can't be written: {it}")),
            unwritten: self
                .output_writer
                .unwritten()
                .map(|it| (it.cycle, it.start)),
            followed: written
                .filter(|it| it.1 <= self.saving.saved)
                .map(|it| it.0)
                .or(last.followed),
            written,
        };
        if report != self.report {
            self.report = report.clone();
            self.commands.push(Command::Report(report.into()));
        }
    }
}
