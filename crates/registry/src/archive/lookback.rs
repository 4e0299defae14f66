//! What the next gate reads of the past: the last schedule, and the inputs that it was made from.
//!
//! They can be of any age, and no gate may depend on a store. So the state keeps their records, and
//! every replica their payloads.

use std::ops::RangeInclusive;

use ledger::{Ended, Inputs, InputsV7, Ledger, Published, Record};
use serde::{Deserialize, Serialize};
use summary::Digest;

/// Of one cycle's versions of the inputs. Its schedule rests on one of the last few.
const MOST_VERSIONS: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lookback {
    /// From the last that was published, as far back as a schedule can reach.
    ended: Vec<Ended>,
    /// Those of that schedule.
    scheduled: Option<Inputs>,
    /// Those that have been in force in the present cycle.
    present: Vec<Inputs>,
}

impl Lookback {
    /// For an archive from before there was one.
    pub fn assumed(ledger: &Ledger) -> Self {
        let mut inputs = ledger.inputs().clone();
        inputs.files.values_mut().for_each(|it| it.former.clear());
        let mut lookback = Self {
            present: vec![inputs],
            ..Self::default()
        };
        ledger.last_ended().inspect(|it| lookback.end(it));
        lookback
    }

    pub fn decode_v7(bytes: &[u8]) -> postcard::Result<Self> {
        let (ended, scheduled, present): (_, Option<InputsV7>, Vec<InputsV7>) =
            postcard::from_bytes(bytes)?;
        Ok(Self {
            ended,
            scheduled: scheduled.map(Inputs::from),
            present: present.into_iter().map(Inputs::from).collect(),
        })
    }

    pub fn add(&mut self, record: &Record) {
        if let Record::Ended(ended) = record {
            self.end(ended);
        } else if let Some(inputs) = record.inputs() {
            self.present.push(inputs);
            keep_last(&mut self.present, MOST_VERSIONS);
        }
    }

    fn end(&mut self, ended: &Ended) {
        if let Some(Published { inputs, .. }) = ended.schedule {
            self.scheduled = inputs.and_then(|it| self.inputs(it).cloned());
            self.ended.clear();
        }
        self.ended.push(ended.clone());
        keep_last(&mut self.ended, summary::MAX_PERIODS);
        keep_last(&mut self.present, 1);
    }

    pub fn inputs(&self, version: u64) -> Option<&Inputs> {
        self.all_inputs().find(|it| it.version == version)
    }

    /// Records among which are the ends of all these cycles, if it reaches that far back.
    pub fn ends_of(&self, cycles: &[RangeInclusive<u64>]) -> Option<Vec<Record>> {
        let first = self.ended.first()?.cycle.number;
        (cycles.iter().all(|it| *it.start() >= first))
            .then(|| self.ended.iter().cloned().map(Record::Ended).collect())
    }

    pub fn payloads(&self) -> impl Iterator<Item = Digest> {
        let schedules = self.ended.iter().flat_map(|it| &it.schedule);
        let files = self.all_inputs().flat_map(Inputs::digests);
        let late = self.all_inputs().flat_map(|it| it.files.values());
        let late = late.flat_map(|it| &it.late).map(|it| it.digest);
        (schedules
            .flat_map(Published::payloads)
            .chain(files.map(|it| it.1)))
        .chain(late)
    }

    fn all_inputs(&self) -> impl Iterator<Item = &Inputs> {
        self.scheduled.iter().chain(&self.present)
    }
}

fn keep_last<T>(all: &mut Vec<T>, count: usize) {
    all.drain(..all.len().saturating_sub(count));
}
