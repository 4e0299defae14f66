//! Delivers a gateway's measurements as files, which are then judged like any others.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::table::{Cell, Writer};
use inbox::Inbox;
use jiff::Timestamp;

use super::Receipt;
use crate::station::inputs::{self, CHARGE, METER, Reading};
use crate::station::meter_files::marked_as_sampled;
use crate::station::record::CLOCK_ERROR;
use crate::station::{Reader, Station};

impl Station {
    /// The time, and what date a reading gets. A trial's time is its cycle's.
    fn dates(&self) -> Result<(Timestamp, impl Fn(Timestamp) -> Timestamp), String> {
        let (now, setting) = self.step(|state| (state.time(), state.setting()));
        let setting = setting.ok_or("this copy doesn't run the area")?;
        let date = move |time| if setting.is_live { time } else { setting.start };
        Ok((date(now), date))
    }

    /// It blocks. An area with no valid model takes them too, since its fallback rests on them.
    pub(super) fn take_meter(&self, inbox: &Arc<Inbox<Reader>>, rows: Vec<Reading>) -> Receipt {
        inbox.scan();
        let (now, date) = self.dates()?;
        let rows = BTreeMap::from_iter(rows.into_iter().map(|it| (date(it.0), it.1)));
        let time = *rows.keys().next_back().ok_or("there is no reading")?;
        // A second gateway may have overtaken this one.
        let standing = inputs::meter(&inbox.snapshot().files).unwrap_or_default();
        if !(standing.keys()).any(|it| time < *it && *it <= now + CLOCK_ERROR) {
            // A trial's readings all have one date, so only their order of arrival tells them apart.
            let is_live = self.step(|it| it.setting()).is_some_and(|it| it.is_live);
            let header = ["time", "p_mw", "q_mvar", if is_live { "" } else { "trial" }];
            let row = |(time, [p, q]): Reading| {
                [
                    Cell::Time(time),
                    Cell::Number(p),
                    Cell::Number(q),
                    Cell::Text("yes"),
                ]
            };
            let file = table(header, rows.into_iter().map(row));
            let file = if is_live {
                marked_as_sampled(&file)
            } else {
                file
            };
            inbox.deliver(METER, &file)?;
        } else {
            inbox
                .reader()
                .log_backlog(rows, jiff::SignedDuration::ZERO)?;
        }
        Ok(Vec::new())
    }

    /// It blocks.
    pub(super) fn take_charges(
        &self,
        inbox: &Arc<Inbox<Reader>>,
        readings: &[(String, Timestamp, f64)],
    ) -> Receipt {
        inbox.scan();
        self.step(|state| state.check_device_points())?;
        let ((_, date), revision) = (self.dates()?, inbox.snapshot());
        let mut stores = BTreeMap::from_iter(
            (revision.value.as_ref()?.charges.rows())
                .map(|(store, row)| (&store.id, row.and_then(|it| it.clone().ok()))),
        );
        let mut passed_over = Vec::new();
        for (id, time, mwh) in readings {
            match stores.get_mut(id) {
                Some(row) => *row = Some((date(*time), *mwh)),
                None => passed_over.push(format!("there is no store {id:?}")),
            }
        }
        let rows = stores.into_iter().filter_map(|(id, row)| {
            row.map(|(time, mwh)| [Cell::Time(time), Cell::Text(id), Cell::Number(mwh)])
        });
        inbox.deliver(CHARGE, &table(["time", "id", "mwh"], rows))?;
        let taken = inbox.snapshot();
        let sent = (taken.value.as_ref()?.charges.rows())
            .filter(|(store, _)| readings.iter().any(|it| it.0 == store.id));
        passed_over.extend(sent.filter_map(|(_, row)| row?.clone().err()));
        Ok(passed_over)
    }
}

fn table<'c, const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [Cell<'c>; N]>,
) -> Vec<u8> {
    let write = || {
        let mut table = Writer::new(Vec::new(), &header)?;
        rows.into_iter().try_for_each(|row| table.row(row))?;
        table.finish()
    };
    write().expect("it is in memory")
}
