//! What this scheduler knows of its own folder and of the registry's inputs. It does no I/O.

mod ahead;
mod outages;

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use inbox::{Absence, Arrival, Arrivals, Content, Effect, File, Files, Order, Reader, Snapshot};
use jiff::Timestamp;
use ledger::InputFile;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::watch;
use tokio::time::Instant;

use super::receipt::{CLOCK_ERROR, Now, Receipt, Sighting};
use crate::Inputs;
use crate::inputs::{CASE, InputReader, OUTAGES};
use crate::time::Time;

/// How long a sender waits to hear that the registry has its file.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(5);

/// What outlasts a restart, by name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    /// This state has yet to take its first files.
    pub is_new: bool,
    pub own: BTreeMap<String, Receipt>,
    pub seen: BTreeMap<String, Sighting>,
    #[serde(skip)]
    pub notes: super::stored::Notes,
}

/// One version of the registry's inputs.
pub struct Shared {
    pub version: ledger::Inputs,
    pub set: Snapshot<Inputs>,
}

impl Shared {
    pub fn inputs(&self) -> anyhow::Result<Arc<Inputs>> {
        self.set.value.clone().map_err(anyhow::Error::msg)
    }
}

pub struct Desk {
    state: Mutex<State>,
    settled: Condvar,
    time: Time,
    /// Marked whenever a receipt changes, or the registry's inputs do.
    pub changed: watch::Sender<()>,
}

#[derive(Clone)]
pub struct State {
    /// The last good ones in the folder. `None` before the first look at it.
    files: Option<Files>,
    has_opened: bool,
    arrivals: Arrivals,
    /// When each came that was seen to, until the replicas have next told the time.
    unchecked: BTreeMap<String, Instant>,
    pub receipts: Receipts,
    pub shared: Arc<Shared>,
    pub reader: InputReader,
    /// Why files that are due don't fit those in the registry.
    pub misfits: BTreeMap<String, String>,
    pub ahead: ahead::Ahead,
    /// The date of the registry's outages, if any scheduler has made those of two lists.
    pub merged: Option<Timestamp>,
}

impl Desk {
    pub fn new(receipts: Receipts, time: Time) -> Self {
        let now = Now(protocol::clock::now(), SystemTime::now());
        let seen_at = |(name, it): (&String, &Receipt)| Some((name.clone(), it.seen_at(now)?));
        let set = Snapshot::of(Files::new(), Err("the registry has no inputs yet".into()));
        let version = ledger::Inputs::default();
        let state = State {
            files: None,
            has_opened: false,
            arrivals: BTreeMap::new(),
            unchecked: receipts.own.iter().filter_map(seen_at).collect(),
            receipts,
            shared: Shared { version, set }.into(),
            reader: InputReader::default(),
            misfits: BTreeMap::new(),
            ahead: ahead::Ahead::default(),
            merged: None,
        };
        Self {
            state: state.into(),
            settled: Condvar::new(),
            time,
            changed: watch::Sender::default(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn now(&self) -> Now {
        let agreed = self.time.known().unwrap_or_else(protocol::clock::now);
        Now(agreed, SystemTime::now())
    }

    fn is_clock_right(&self) -> bool {
        self.now()
            .0
            .duration_since(protocol::clock::now())
            .unsigned_abs()
            < CLOCK_ERROR
    }

    pub fn learn(&self, shared: Arc<Shared>) {
        let (mut state, at) = (self.state(), SystemTime::now());
        let seen = &mut state.receipts.seen;
        for (name, &InputFile { dated, .. }) in &shared.version.files {
            if seen.get(name).is_none_or(|it| it.dated != dated) {
                seen.insert(name.clone(), Sighting { dated, at });
            }
        }
        let old = std::mem::replace(&mut state.shared, shared.clone());
        state.ahead.follow(&old, &shared);
        self.changed.send_replace(());
    }

    /// Dates every receipt, and notes those that the registry has.
    pub fn settle(&self) {
        let (state, now) = (&mut *self.state(), self.now());
        let (before, is_clock_right) = (state.receipts.clone(), self.is_clock_right());
        Receipt::doubt_copies(&mut state.receipts.own, &state.shared.version);
        for (name, receipt) in &mut state.receipts.own {
            receipt.doubt_time(is_clock_right, now);
            if let Some(came) = state.unchecked.remove(name) {
                receipt.check_date(came.elapsed(), now);
            }
            receipt.fix_date(now);
            receipt.settle(name, &state.shared.version, now);
        }
        state.note_doubted_outages(now);
        self.changed.send_if_modified(|()| state.receipts != before);
        self.settled.notify_all();
    }
}

impl State {
    pub fn having(&self, order: Order, now: Now) -> impl Iterator<Item = (&String, &Receipt)> {
        let receipts = self.receipts.own.iter().filter(|_| self.files.is_some());
        let version = &self.shared.version;
        receipts.filter(move |(name, it)| it.order(name, version, now) == order)
    }

    /// Whether a delivery has waited for so long that the time may have been set meanwhile.
    pub fn has_waited(&self) -> bool {
        self.unchecked.values().any(|it| it.elapsed() > CLOCK_ERROR)
    }

    /// The registry's set with as many of the due files as fit, and the dates of all that are due.
    pub fn proposal(&self, now: Now) -> (Snapshot<Inputs>, BTreeMap<String, Timestamp>) {
        let (mut files, mut dates) = (self.shared.set.files.clone(), BTreeMap::new());
        for (name, receipt) in self.having(Order::Later, now) {
            match self.files.as_ref().and_then(|it| it.get(name)) {
                Some(file) => files.insert(name.clone(), undated(&file.bytes)),
                None => files.remove(name),
            };
            dates.insert(
                name.clone(),
                receipt.earliest(name, &self.shared.version, now),
            );
        }
        if let Some(both) = self.outages_of_both(now) {
            let dated = self.shared.version.files[OUTAGES].dated;
            dates.insert(OUTAGES.into(), super::merged::date_after(dated));
            files.insert(OUTAGES.into(), undated(&both));
        }
        (inbox::accept(&self.reader, &files, &self.shared.set), dates)
    }

    fn effect(&self, name: &str, sent: Option<Digest>, now: Now) -> Effect {
        let version = &self.shared.version;
        let receipt = self.receipts.own.get(name).filter(|it| it.digest == sent);
        if receipt.is_some_and(|it| it.order(name, version, now) == Order::Later) {
            Effect::Pending("accepted, but only this scheduler has it until the registry takes it")
        } else if receipt.is_some_and(Receipt::was_saved)
            || version.files.get(name).is_some_and(|it| it.digest == sent)
        {
            Effect::Full
        } else {
            Effect::Replaced("another file has taken its place. Send it again if it is still meant")
        }
    }

    fn note(&mut self, files: &Files, now: Now) {
        let arrival = |name: &String| *self.arrivals.get(name).unwrap_or(&Arrival::MISSING);
        let since = files.keys().map(|name| arrival(name).placed).min();
        let since = std::mem::take(&mut self.receipts.is_new)
            .then_some(since)
            .flatten();
        let (receipts, known) = (&mut self.receipts.own, &self.shared.version);
        let dates = (self.arrivals.iter())
            .filter(|it| matches!(it.1.content, Content::File(_)))
            .map(|(name, it)| (name, it.stamp));
        let mut copied_at = match self.files {
            None => Receipt::copies(receipts, files, dates.collect()),
            Some(_) => Vec::new(),
        };
        copied_at.retain(|at| {
            !self
                .arrivals
                .values()
                .any(|it| it.stamp == *at && it.follows_mark)
        });
        let before = self.files.replace(files.clone()).unwrap_or_default();
        for (name, file) in files.iter().filter(|it| before.get(it.0) != Some(it.1)) {
            let (last, seen) = (receipts.get(name), self.receipts.seen.get(name).copied());
            let mut arrival = arrival(name);
            // The saved one stands in for a file that is refused or missing.
            let digest = Digest::of(&file.bytes);
            if arrival.content != Content::File(digest)
                && arrival.stamp != file.delivered
                && before.is_empty()
            {
                if last.is_some_and(|it| it.digest == Some(digest)) {
                    continue;
                }
                arrival = Arrival::at(Content::File(digest), inbox::Way::Found, file.delivered);
            }
            let was_here = last.is_some_and(|it| it.contents().contains(&digest));
            let follows_mark = arrival.follows_mark;
            arrival.follows_mark &= (was_here || !known.had(name, digest))
                && (self.receipts.notes.unmarked.as_ref()).is_some_and(|it| !it.contains(&digest));
            let receipt = Receipt::of_file(file, arrival, last, seen, since);
            if last != Some(&receipt) {
                if name == OUTAGES {
                    self.receipts.notes.outages_follow_mark = follows_mark;
                }
                self.unchecked.remove(name);
                self.unchecked
                    .extend(receipt.seen_at(now).map(|it| (name.clone(), it)));
            }
            receipts.insert(name.clone(), receipt);
        }
        Receipt::doubt(receipts, &copied_at);
        (self.receipts.notes.unmarked)
            .get_or_insert_with(|| receipts.values().flat_map(Receipt::contents).collect());
        let is_gone =
            |name: &String, it: &mut Receipt| it.digest.is_some() && !files.contains_key(name);
        for (name, last) in Vec::from_iter(receipts.extract_if(.., is_gone)) {
            let removal = last.of_removal(
                &name,
                arrival(&name),
                self.receipts.seen.get(&name).copied(),
                known,
                now,
            );
            self.unchecked.remove(&name);
            let seen_at = removal.as_ref().and_then(|it| it.seen_at(now));
            self.unchecked.extend(seen_at.map(|it| (name.clone(), it)));
            receipts.extend(removal.map(|it| (name, it)));
        }
    }
}

/// In the registry's set, only the content tells two files apart.
pub fn undated(bytes: &Arc<[u8]>) -> File {
    File::new(bytes.clone(), SystemTime::UNIX_EPOCH)
}

/// The folder need not hold a whole set, or a new one, so its files are judged with the registry's.
impl Reader for Desk {
    type Value = Files;

    fn names(&self, files: &Files) -> Vec<String> {
        self.state().reader.names(files)
    }

    fn absence(&self, name: &str) -> Absence {
        self.state().reader.absence(name)
    }

    fn is_misnamed(&self, name: &str, other: &str, is_missing: bool) -> bool {
        self.state().reader.is_misnamed(name, other, is_missing)
    }

    fn subject(&self, name: &str) -> &'static [&'static str] {
        self.state().reader.subject(name)
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &Files)>) -> Result<Files, String> {
        Ok(files.clone())
    }

    fn admit(&self, name: &str, files: &Files, last: Option<&Files>) -> Result<(), String> {
        let (mut trial, now) = (self.state().clone(), self.now());
        // Until it has seen inputs in the registry, those in force are its own last good ones.
        if let Some(last) = last.filter(|_| trial.receipts.seen.is_empty())
            && let Ok(inputs) = Inputs::parse(last, None)
        {
            trial.reader.parse(files, Some((last, &inputs)))?;
        }
        let waiting = trial.receipts.own.get(name).cloned();
        trial.note(files, now);
        if let Some(waiting) = waiting.filter(|_| !trial.misfits.contains_key(name))
            && waiting.outranks(&trial.receipts.own[name], name, &trial.shared.version, now)
        {
            return Err(format!(
                "{name}: the one here may be an old copy, so the delivery before it stands"
            ));
        }
        let (mut set, _) = trial.proposal(now);
        set.value?;
        let Some(mut cause) = set.refused.remove(name) else {
            return Ok(());
        };
        if name == CASE {
            let stranded = trial.ahead.meant_for(&files[CASE].bytes, &trial.shared);
            let ahead = &mut self.state().ahead;
            ahead.stranded.extend(stranded);
            cause.extend(ahead.alarms().map(|it| format!(". {}", it.1)));
        }
        Err(cause)
    }

    fn arrived(&self, arrivals: &Arrivals) {
        self.state().arrivals = arrivals.clone();
    }

    fn replaced(&self, name: &str) -> Option<Arc<[u8]>> {
        let state = self.state();
        let is_due = (state.having(Order::Later, self.now())).any(|it| it.0 == name);
        let file = state.shared.set.files.get(name).filter(|_| !is_due);
        file.map(|it| it.bytes.clone())
    }

    fn confirm(&self, name: &str, sent: &[u8]) -> Effect {
        let sent = Some(Digest::of(sent));
        let effect = |state: &State| state.effect(name, sent, self.now());
        let waits = |state: &mut State| matches!(effect(state), Effect::Pending(_));
        let waited = (self.settled).wait_timeout_while(self.state(), CONFIRM_PATIENCE, waits);
        effect(&waited.expect("no holder panics").0)
    }

    fn take(&self, snapshot: &Arc<Snapshot<Files>>) {
        let (mut state, now) = (self.state(), self.now());
        // The first is the saved copy, which may be older than the receipts.
        if std::mem::replace(&mut state.has_opened, true) && snapshot.value.is_ok() {
            state.note(&snapshot.files, now);
            if self.time.is_known() {
                for receipt in state.receipts.own.values_mut() {
                    receipt.doubt_time(self.is_clock_right(), now);
                    receipt.fix_date(now);
                }
            }
            self.changed.send_replace(());
        }
    }
}

#[cfg(test)]
mod histories;
#[cfg(test)]
mod tests;
