//! Logs the rows of each meter file, with when they were sent, since the last that was sent stands.
//!
//! Where their arrival doesn't show that, they count as sent at the earliest, and so undo no correction.

use inbox::{File, Way};
use jiff::{SignedDuration, Timestamp};

use super::clock::{Clock, Now};
use super::inputs::{self, METER, Reader, Revision};
use super::lock;
use crate::agent::MeterRows;

impl Reader {
    /// They count even while the other files are bad.
    pub(super) fn log_readings(&self, revision: &Revision) {
        let Some(file) = revision.files.get(METER) else {
            return;
        };
        if lock(&self.logged).replace(file.clone()).as_ref() == Some(file) {
            return;
        }
        let rows = rows_of(revision);
        if is_sampled(file) {
            return self.meter_log.add_samples(&rows);
        }
        // Until files are numbered, each follows the last.
        self.meter_log
            .add_document(self.meter_log.highest().amended(), &rows);
    }

    /// For rows whose file never comes into force. It blocks.
    pub(super) fn log_backlog(&self, rows: MeterRows, _: SignedDuration) -> Result<(), String> {
        self.meter_log.add_samples(&rows);
        self.meter_log.save()
    }
}

/// Says how old things are, by the area's clock at some instant.
pub(super) struct Ages(pub Clock, pub Now);

impl Ages {
    /// The age of the meter file's last row, if the file was found among settings and a network that
    /// are all newer than that. A restore may then have dated it.
    pub(super) fn if_restored(&self, revision: &Revision) -> Option<SignedDuration> {
        let arrival = revision.arrivals.get(METER);
        arrival
            .is_none_or(|it| it.way == Way::Found)
            .then_some(())?;
        let settings = revision.files.get(grid::AreaFiles::SETTINGS)?;
        let network = grid::AreaFiles::network_file(&settings.bytes).ok()?;
        let (files, age) = (
            [settings, revision.files.get(&network)?],
            self.of_newest(&rows_of(revision)),
        );
        files.iter().all(|it| self.of(it) < age).then_some(age)
    }

    fn of(&self, file: &File) -> SignedDuration {
        self.since(self.0.date(file.delivered, self.1))
    }

    fn of_newest(&self, rows: &MeterRows) -> SignedDuration {
        let age = rows.keys().next_back().map(|it| self.since(*it));
        age.unwrap_or_default().max(SignedDuration::ZERO)
    }

    fn since(&self, time: Timestamp) -> SignedDuration {
        self.0.time(self.1).duration_since(time)
    }
}

fn rows_of(revision: &Revision) -> MeterRows {
    match &revision.value {
        Ok(inputs) => inputs.meter.clone(),
        Err(_) => inputs::meter(&revision.files).unwrap_or_default(),
    }
}

/// Marks a table of a gateway's samples, whose last column has no title. Any edit of its rows voids the mark.
pub(super) fn marked_as_sampled(table: &[u8]) -> Vec<u8> {
    let (header, rows) = split_header(table);
    [header, mark(rows).as_bytes(), rows].concat()
}

pub(super) fn is_sampled(file: &File) -> bool {
    let (header, rows) = split_header(&file.bytes);
    header.ends_with(mark(rows).as_bytes())
}

fn mark(rows: &[u8]) -> String {
    format!("from_gateway_{:.8}", summary::Digest::of(rows).to_string())
}

fn split_header(table: &[u8]) -> (&[u8], &[u8]) {
    let end = table.iter().position(|it| b"\r\n".contains(it));
    table.split_at(end.unwrap_or(table.len()))
}
