//! Works a gateway's readings into the live inputs, which are then delivered and judged like any others.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use grid::Reference;
use grid::table::{Cell, Writer};
use inbox::Inbox;
use jiff::Timestamp;

use super::{Readings, Receipt, TieBreaker};
use crate::agent::Setting;
use crate::station::inputs::{CHARGE, Inputs, METER, OUTAGES, SWITCHING, TIE_SWITCHES};
use crate::station::record::CLOCK_ERROR;
use crate::station::{Reader, Station};

struct Amendment<'a> {
    inbox: &'a Inbox<Reader>,
    inputs: &'a Inputs,
    passed_over: Vec<String>,
}

impl Station {
    /// It blocks.
    pub(super) fn take_readings(&self, inbox: &Arc<Inbox<Reader>>, readings: Readings) -> Receipt {
        inbox.scan();
        let (now, setting) = self.step(|state| (state.time(), state.setting()));
        let setting = setting.ok_or("this copy doesn't run the area")?;
        // A trial's time is its cycle's.
        let date = |time| if setting.is_live { time } else { setting.start };
        let revision = inbox.snapshot();
        // To build on the last good list would hide that somebody meant another.
        let check = |file| revision.refused.get(file).cloned().map_or(Ok(()), Err);
        let mut amendment = Amendment {
            inbox,
            inputs: revision.value.as_ref()?,
            passed_over: Vec::new(),
        };
        match readings {
            Readings::Meter(rows) => amendment.meter(
                rows.into_iter().map(|it| (date(it.0), it.1)).collect(),
                date(now),
            ),
            Readings::Charges(rows) => amendment.charges(&rows, date),
            Readings::Breakers(rows) => check(SWITCHING).and_then(|()| amendment.breakers(&rows)),
            Readings::Outages(rows) => check(OUTAGES).and_then(|()| amendment.outages(rows)),
            Readings::Ties(rows) => amendment.ties(&rows, &setting, date),
        }?;
        Ok(amendment.passed_over)
    }
}

impl Amendment<'_> {
    fn deliver<'c, const N: usize>(
        &self,
        file: &str,
        header: [&str; N],
        rows: impl IntoIterator<Item = [Cell<'c>; N]>,
    ) -> Result<(), String> {
        let write = || {
            let mut table = Writer::new(Vec::new(), &header)?;
            rows.into_iter().try_for_each(|row| table.row(row))?;
            table.finish()
        };
        self.inbox.deliver(file, &write().expect("it is in memory"))
    }

    fn meter(&self, rows: crate::agent::MeterRows, now: Timestamp) -> Result<(), String> {
        let time = *rows.keys().next_back().ok_or("there is no reading")?;
        // A second gateway may have overtaken this one.
        let mut standing = self.inputs.meter.keys();
        if standing.any(|it| time < *it && *it <= now + CLOCK_ERROR) {
            return Ok(());
        }
        let row =
            |(time, [p, q]): (_, [f64; 2])| [Cell::Time(time), Cell::Number(p), Cell::Number(q)];
        self.deliver(METER, ["time", "p_mw", "q_mvar"], rows.into_iter().map(row))
    }

    fn charges(
        &mut self,
        readings: &[(String, Timestamp, f64)],
        date: impl Fn(Timestamp) -> Timestamp,
    ) -> Result<(), String> {
        let mut stores = BTreeMap::from_iter(
            (self.inputs.charges.rows())
                .map(|(store, row)| (&store.id, row.and_then(|it| it.clone().ok()))),
        );
        for (id, time, mwh) in readings {
            match stores.get_mut(id) {
                Some(row) => *row = Some((date(*time), *mwh)),
                None => self.passed_over.push(format!("there is no store {id:?}")),
            }
        }
        let rows = stores.into_iter().filter_map(|(id, row)| {
            row.map(|(time, mwh)| [Cell::Time(time), Cell::Text(id), Cell::Number(mwh)])
        });
        self.deliver(CHARGE, ["time", "id", "mwh"], rows)
    }

    fn breakers(&mut self, readings: &[(String, bool)]) -> Result<(), String> {
        let (inputs, mut branches) = (self.inputs, BTreeMap::new());
        for (name, is_closed) in readings {
            match inputs.area.branches().row(&Reference::from(&**name)) {
                Ok(row) if inputs.ties.values().any(|it| *it == row) => {
                    self.passed_over.push(format!("branch {name:?} is a tie's"));
                }
                Ok(row) => branches.entry(row).or_insert((name.clone(), true)).1 &= is_closed,
                Err(cause) => self.passed_over.push(cause),
            }
        }
        if (branches.iter()).all(|(row, it)| inputs.branches.get(row) == Some(&it.1)) {
            return Ok(());
        }
        for ((row, is_closed), name) in inputs.branches.iter().zip(&inputs.switched) {
            (branches.entry(*row)).or_insert((name.to_string(), *is_closed));
        }
        let rows = (branches.values()).map(|it| [Cell::Text(&it.0), Cell::Number(it.1.into())]);
        self.deliver(SWITCHING, ["branch", "closed"], rows)
    }

    fn outages(&mut self, readings: Vec<(String, bool)>) -> Result<(), String> {
        let devices = HashSet::<_>::from_iter(self.inputs.area.devices.iter().map(|it| &it.id));
        let mut outages = self.inputs.outages.clone();
        for (id, is_out) in readings {
            if !devices.contains(&id) {
                self.passed_over.push(format!("there is no device {id:?}"));
            } else if is_out {
                outages.insert(id);
            } else {
                outages.remove(&id);
            }
        }
        if outages == self.inputs.outages {
            return Ok(());
        }
        self.deliver(OUTAGES, ["id"], outages.iter().map(|it| [Cell::Text(it)]))
    }

    fn ties(
        &mut self,
        breakers: &[TieBreaker],
        setting: &Setting,
        date: impl Fn(Timestamp) -> Timestamp,
    ) -> Result<(), String> {
        let (own, mut rows) = (&self.inputs.area.settings.id, Vec::new());
        for breaker in breakers {
            let id = &breaker.tie;
            let Some(tie) = setting.ties.get(id) else {
                self.passed_over.push(format!("there is no tie {id:?}"));
                continue;
            };
            let is_news = (tie.feeder == *own) != breaker.is_closed;
            let feeder = if is_news { &tie.neighbour } else { &tie.feeder };
            // A move back is reported too, since the registry may have yet to hear of the first.
            if is_news || breaker.has_moved {
                let time = Cell::Time(date(breaker.since));
                rows.push([time, Cell::Text(id), Cell::Text(feeder)]);
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
        self.deliver(TIE_SWITCHES, ["time", "tie", "feeder"], rows)
    }
}
