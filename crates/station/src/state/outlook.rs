//! What a gateway is shown: the outputs that this process has put in the files, and so has booked.

use std::time::Duration;

use agent::Setting;
use grid::PERIOD;
use jiff::Timestamp;

use super::State;
use crate::outputs::Output;
use crate::telecontrol::{Period, Picture};

impl State {
    pub fn setting(&self) -> Option<Setting> {
        self.heard.clone()
    }

    /// The time when the boot clock said `came`, and all of the picture that the status lacks.
    pub fn picture(&self, came: Duration) -> (Timestamp, Picture) {
        let incarnation = self.writer();
        let is_named = incarnation.is_some() && self.output_writer.named == incarnation;
        let periods = (self.output_writer.standing())
            .filter(|it| is_named && (self.is_trial(it) || self.time() < it.start + PERIOD))
            .map(|it| self.period(it));
        let trial = self.heard.as_ref().filter(|it| !it.is_live);
        let picture = Picture {
            incarnation,
            is_changing_hands: self.output_writer.named != incarnation
                && (incarnation.is_some() || self.is_waiting()),
            trial_cycle: trial.map(|it| it.start),
            periods: periods.take(2).collect(),
            ..Picture::default()
        };
        (self.time_at(came), picture)
    }

    fn is_trial(&self, output: &Output) -> bool {
        let newest = self.record.orders.last();
        newest.is_some_and(|it| !it.is_live && output.start <= it.start)
    }

    fn period(&self, output: &Output) -> Period {
        let narrow = |pair: &[f64; 2]| pair.map(|it| it as f32);
        let first = output.outputs.first().into_iter().flatten();
        let ends = output.ends.as_ref().map(<[_; 2]>::each_ref);
        Period {
            cycle: output.cycle,
            start: output.start,
            is_trial: self.is_trial(output),
            setpoint: output.setpoints.first().map(narrow),
            devices: output.devices.clone(),
            outputs: first.map(|it| [it.re as f32, it.im as f32]).collect(),
            ends: ends.map(|it| it.map(|end| end.iter().map(narrow).collect())),
        }
    }
}
