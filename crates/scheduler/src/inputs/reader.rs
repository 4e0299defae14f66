//! What a set of inputs must keep of the last one, and what is doubtful about one that is in force.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};

use documents::{Files, Reader};
use jiff::Timestamp;
use protocol::calls::MAX_MESSAGE_BYTES;

use super::profiles::LOAD;
use super::{CASE, INTERFACES, Inputs, LOADS, ORDERS, PROFILES, UNITS};
use crate::alarms::{Alarm, some_of};

/// The files that change together go to the registry in one message.
pub const MOST_NEW_BYTES: usize = MAX_MESSAGE_BYTES - (4 << 20);

/// What is known of the exchange.
#[derive(Clone, Default, PartialEq)]
pub struct InputReader {
    /// Those that gates don't leave out. `None` until they are known.
    pub areas: Option<Arc<BTreeSet<String>>>,
    /// The span of the present cycle.
    pub start: Timestamp,
    pub periods: usize,
}

impl InputReader {
    fn check_kept(&self, before: &Inputs, inputs: &Inputs) -> Result<(), String> {
        if let (None, Some(cause)) = (&before.unread_plans, &inputs.unread_plans) {
            return Err(cause.clone());
        }
        let is_lost = |area: &&String| {
            inputs.bus(area).is_none() && self.areas.as_ref().is_none_or(|it| it.contains(*area))
        };
        // A sender of one file at a time empties the list on the way to a case with other buses.
        if let Some(lost) = some_of(before.interfaces.keys().filter(is_lost))
            && !inputs.interfaces.is_empty()
        {
            return Err(format!(
                "{INTERFACES}: it has no row for {lost}. An area needs one until it is retired"
            ));
        }
        if Arc::ptr_eq(&before.grid, &inputs.grid) {
            return Ok(());
        }
        if let Some(lost) = inputs.grid.case().lost_limits(before.grid.case()) {
            return Err(format!(
                "{CASE}: {lost}. To lift a limit, widen it, and a rating by twenty times at most"
            ));
        }
        inputs.check_ramps_kept(before, self.start)
    }

    fn check_ordered(&self, inputs: &Inputs) -> Result<(), String> {
        let unlisted = Vec::from_iter(inputs.ordered_but_unlisted(self.start));
        some_of(unlisted.into_iter()).map_or(Ok(()), |names| {
            Err(format!(
                "{ORDERS}: it has orders for {names}, which {INTERFACES} doesn't list"
            ))
        })
    }

    /// Each way in which these inputs may give a schedule that looks better than it is, or none.
    pub fn doubts(&self, inputs: &Inputs) -> Vec<Alarm> {
        let misread = inputs.misread.causes().reduce(|all, it| all + "; " + &it);
        let mut alarms = Vec::from_iter(misread.map(|it| Alarm::notice("misread", it)));
        let lines = (inputs.grid.case().branches.iter()).filter(|it| it.in_service);
        let (all, unrated) = (
            lines.clone().count(),
            lines.filter(|it| it.rate_mva == 0.0).count(),
        );
        if 2 * unrated > all {
            let text = format!(
                "{CASE}: {unrated} of its {all} branches have no rating, so no overload of them shows"
            );
            alarms.push(Alarm::notice("unrated", text));
        }
        if let Err(text) = inputs.check_shares(self.start) {
            alarms.push(Alarm::notice("shares", text));
        }
        if let Err(text) = self.check_ordered(inputs) {
            alarms.push(Alarm::notice("orders", text));
        }
        let Some(areas) = &self.areas else {
            return alarms;
        };
        if let Some(names) = some_of(areas.iter().filter(|it| inputs.bus(it).is_none())) {
            let text = format!(
                "{INTERFACES}: it has no row for {names}, whose exchange counts as unserved"
            );
            alarms.push(Alarm::fault("unlisted", text));
        }
        if let Some(names) = some_of(inputs.interfaces.keys().filter(|it| !areas.contains(*it))) {
            let text =
                format!("{INTERFACES}: the flows leave out {names}, as retired or not enrolled");
            alarms.push(Alarm::notice("unenrolled", text));
        }
        if let Err(error) = inputs.series(LOAD, self.start, self.periods) {
            let unless = match inputs.forecast.iter().any(|it| it.start >= self.start) {
                true => ", unless the forecasts before it have the other rows",
                false => "",
            };
            let text = format!("{error}, so this cycle can't be scheduled yet{unless}");
            alarms.push(Alarm::notice("forecast", text));
        }
        alarms
    }
}

/// The last [doubts](InputReader::doubts) that were asked for. Each heartbeat carries them, and finding them takes a pass over the fleet.
#[derive(Default)]
pub struct Doubts(Mutex<(InputReader, Weak<Inputs>, Vec<Alarm>)>);

impl Doubts {
    pub fn of(&self, reader: InputReader, inputs: &Arc<Inputs>) -> Vec<Alarm> {
        self.kept_or(reader, inputs, |reader| reader.doubts(inputs))
    }

    pub(super) fn kept_or(
        &self,
        reader: InputReader,
        inputs: &Arc<Inputs>,
        find: impl FnOnce(&InputReader) -> Vec<Alarm>,
    ) -> Vec<Alarm> {
        let (mut last, inputs) = (
            self.0.lock().expect("no holder panics"),
            Arc::downgrade(inputs),
        );
        if last.0 != reader || !last.1.ptr_eq(&inputs) {
            last.2 = find(&reader);
        }
        // An equal list of areas takes the last one's place, so that the next comparison is of their addresses.
        (last.0, last.1) = (reader, inputs);
        last.2.clone()
    }
}

impl Reader for InputReader {
    type Value = Inputs;

    fn admit(&self, name: &str, inputs: &Inputs, before: Option<&Inputs>) -> Result<(), String> {
        let shares = |it: &Inputs| it.check_shares(self.start);
        inputs.misread.admit(name, before.map(|it| &it.misread))?;
        match name {
            PROFILES => shares(inputs),
            ORDERS => self.check_ordered(inputs),
            UNITS | LOADS if before.map(shares) != Some(shares(inputs)) => shares(inputs),
            _ => Ok(()),
        }?;
        match [PROFILES, LOADS].contains(&name) {
            true => inputs.check_tenfold(before, self.start),
            false => Ok(()),
        }
    }

    fn parse(&self, files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<Inputs, String> {
        let new = (files.iter())
            .filter(|(name, file)| previous.and_then(|it| it.0.get(*name)) != Some(file));
        if new.clone().map(|it| it.1.bytes.len()).sum::<usize>() > MOST_NEW_BYTES {
            let (names, most) = (
                some_of(new.map(|it| it.0)).unwrap_or_default(),
                MOST_NEW_BYTES >> 20,
            );
            return Err(format!(
                "{names}: at most {most} MB can be delivered at once"
            ));
        }
        let inputs = Inputs::parse(files, previous)?;
        previous.map_or(Ok(()), |it| self.check_kept(it.1, &inputs))?;
        Ok(inputs)
    }
}
