//! Which of two copies has the newer input, and whether this one has missed any.
//!
//! Each copy dates the last change of each file, a removal too, once and in the registry's time. The active
//! one has the registry witness those dates. So a copy knows that it is behind, whatever its disk says and
//! though the other is dead.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use inbox::{Absence, FINISHING, File, Files};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use super::State;
use crate::station::clock::TOLERANCE;
use crate::station::inputs::{FORECAST, Inputs, absence};
use crate::station::record::{Entry, Mark, Marks, Recall, Record};

/// How much later a change is at least than the one that it replaces, whatever the clocks have done.
const INSTANT: Duration = Duration::from_micros(1);
const MISSED: &str = "the other copy has had a newer one: start that copy, or deliver it again";

/// By file: when it last changed, and its [`tag`].
pub type Witnessed = BTreeMap<String, (Timestamp, Digest)>;

pub struct Dating {
    marks: Marks,
    /// The files that those are of, which saves hashing them again.
    marked: Files,
    /// Each that was dated before the replicas had told the time, with the date that it had until then.
    guessed: BTreeMap<String, Option<Timestamp>>,
    pub witnessed: Witnessed,
    /// Each file that is older than the one that the registry has witnessed, with what to say of it.
    pub missed: BTreeMap<String, String>,
    /// Until the first files are dated: when this process began, and whether on its own journal.
    start: Option<(SystemTime, bool)>,
    /// While a shipment is put in force, files come and go that nobody has delivered.
    pub is_merging: bool,
    pub is_due: bool,
}

impl Dating {
    pub fn new(record: &Record, is_behind: bool, began: SystemTime) -> Self {
        Self {
            marks: record.marks.clone(),
            marked: Files::new(),
            guessed: BTreeMap::new(),
            witnessed: Witnessed::new(),
            missed: BTreeMap::new(),
            start: Some((began, !is_behind && record.writer > 0)),
            is_merging: false,
            is_due: true,
        }
    }

    /// Whether a file has changed since a copy refused one in place of that which `stood`.
    pub fn outdates(&self, name: &str, stood: Option<Digest>) -> bool {
        let is_other = |mark: &Mark| mark.file.map(|it| it.0) != stood;
        self.missed.contains_key(name) || self.marks.get(name).is_some_and(is_other)
    }

    /// The replicas have told the time, and moved it by `shift`. A date that is too late would outrank newer files.
    pub fn take_time(&mut self, shift: SignedDuration) {
        let is_set_back = shift < -TOLERANCE;
        for (name, before) in std::mem::take(&mut self.guessed) {
            if let Some(mark) = self.marks.get_mut(&name).filter(|_| is_set_back) {
                mark.at = mark
                    .at
                    .map(|it| it + shift)
                    .max(before.map(|it| it + INSTANT));
            }
        }
        self.is_due |= is_set_back;
    }

    /// Views may come out of order.
    pub fn hear(&mut self, witnessed: Witnessed) {
        for (name, change) in witnessed {
            if self.witnessed.get(&name).is_none_or(|it| it.0 <= change.0) {
                self.witnessed.insert(name, change);
            }
        }
        self.is_due = true;
    }

    /// A file that was shipped with no date gets none here, or it would pass for a new delivery.
    pub fn end_merge(&mut self, taken: Vec<(Option<File>, String, Option<Timestamp>)>) {
        for (file, name, at) in taken {
            let mark = self.marks.entry(name.clone()).or_default();
            // Each shipment dates the same change a little differently.
            if file.as_ref() != self.marked.get(&name) || mark.at < at.map(|it| it - FINISHING) {
                mark.file = file.map(|it| (Digest::of(&it.bytes), it.delivered));
                (mark.at, mark.placed) = (at, None);
                self.marked.remove(&name);
            }
        }
        (self.is_merging, self.is_due) = (false, true);
    }
}

/// Readings carry their own times, and the registry has the switches of ties.
pub fn is_witnessed(name: &str) -> bool {
    matches!(absence(name), Absence::Meaningful | Absence::Mistaken)
}

/// It is salted with the network, since the registry could guess a short list from its plain digest.
fn tag(inputs: &Inputs, marks: &Marks, name: &str) -> Digest {
    let digests = [&*inputs.network_file, name].map(|it| Some(marks.get(it)?.file?.0));
    Digest::of(&postcard::to_stdvec(&(name, digests)).expect("it is plain data"))
}

impl State {
    /// `None` until it has dated its files.
    pub fn marks(&self) -> Option<Marks> {
        let mut marks = self.dating.marks.clone();
        for (name, mark) in &mut marks {
            mark.at.take_if(|_| self.dating.missed.contains_key(name));
        }
        self.dating.start.is_none().then_some(marks)
    }

    pub fn has_dated_as_active(&self) -> bool {
        self.role.is_confirmed && !self.dating.is_due
    }

    pub fn has_missed_input(&self) -> bool {
        !self.dating.missed.is_empty()
    }

    pub(super) fn date_inputs(&mut self) {
        let (own, clock) = (&self.dating, self.horizon.clock);
        if !(self.role.is_paired && own.is_due && !own.is_merging && clock.is_set()) {
            return;
        }
        self.dating.is_due = false;
        self.redate_future();
        let before = (!clock.is_told()).then(|| self.dating.marks.clone());
        self.mark_changes();
        if let Some(before) = before {
            for (name, mark) in &self.dating.marks {
                let at = before.get(name).and_then(|it| it.at);
                if at != mark.at {
                    self.dating.guessed.entry(name.clone()).or_insert(at);
                }
            }
        }
        if let Ok(inputs) = self.revision.value.clone() {
            self.find_missed(&inputs);
            // The next forecast may have dropped rows that the missed one changed.
            if self.dating.missed.contains_key(FORECAST) && !self.is_waiting() {
                self.note(Recall::forget(Some(&inputs)));
            }
            if self.role.is_confirmed && self.dating.missed.is_empty() {
                self.vouch(&inputs);
            }
        }
        if self.dating.marks != self.record.marks {
            self.note(Entry::Marks(self.dating.marks.clone()));
        }
    }

    /// An earlier process, or the other copy, may have gone by a clock that was ahead.
    fn redate_future(&mut self) {
        let (time, own) = (self.time(), &mut self.dating);
        for (name, mark) in &mut own.marks {
            let latest = own.witnessed.get(name).map_or(time, |it| time.max(it.0));
            if mark.at > Some(latest + TOLERANCE) {
                let stamped = mark.file.map(|it| self.horizon.clock.date(it.1, self.now));
                mark.at = stamped.or(Some(time - FINISHING));
            }
        }
    }

    fn mark_changes(&mut self) {
        let (time, clock, now) = (self.time(), self.horizon.clock, self.now);
        let (own, files) = (&mut self.dating, &self.revision.files);
        let (start, before) = (own.start.take(), std::mem::take(&mut own.marks));
        // Files may be dated by their copying, unless one shows that they have kept their dates.
        let has_kept_date = |(name, file): (&String, &File)| {
            (before.get(name).and_then(|it| it.file)).is_some_and(|it| it.1 == file.delivered)
        };
        let copied = start.filter(|it| !it.1 && !files.iter().any(has_kept_date));
        for (name, file) in files {
            let (old, stamp) = (
                before.get(name).copied().unwrap_or_default(),
                file.delivered,
            );
            let digest = match (own.marked.get(name), old.file) {
                (Some(same), Some((digest, _))) if same == file => digest,
                _ => Digest::of(&file.bytes),
            };
            let date = |it| Some(clock.date(it, now));
            let missed = (own.witnessed.get(name)).filter(|_| own.missed.contains_key(name));
            let replaced = old.at.max(missed.map(|it| it.0));
            let later = |it| date(it).max(replaced.map(|it| it + INSTANT));
            let is_other = old.file.is_none_or(|it| it.0 != digest);
            let is_early = Some(stamp) < old.placed;
            let at = match old.file {
                Some(same) if same == (digest, stamp) => old.at,
                _ if copied.is_some_and(|it| stamp < it.0) => old.at.filter(|_| !is_other),
                // The folder has gone back.
                Some((_, last)) if start.is_some() && (stamp < last || is_early) => date(stamp),
                // It came after the last change, so its stamp is that of its making.
                _ if start.is_none() && is_other && (is_early || date(stamp) < replaced) => {
                    // A link or a folder that is swapped in leaves its files untouched.
                    let was_moved = Some(file.placed) >= old.placed;
                    later(if was_moved { file.placed } else { now.files })
                }
                _ => later(stamp),
            };
            let placed = old.placed.filter(|_| old.file == Some((digest, stamp)));
            let (file, placed) = (Some((digest, stamp)), placed.or(Some(file.placed)));
            own.marks.insert(name.clone(), Mark { file, at, placed });
        }
        for (name, old) in before.into_iter().filter(|it| !files.contains_key(&it.0)) {
            let at = match absence(&name) {
                _ if old.file.is_none() => old.at,
                // The area itself took it away, which outdates no other.
                Absence::Usual => old.at,
                Absence::Meaningful if start.is_none() => {
                    Some(time - FINISHING).max(old.at.map(|it| it + INSTANT))
                }
                // It was lost, which says nothing of the other copy's.
                _ => continue,
            };
            let (file, placed) = (None, old.file.map(|_| now.files).or(old.placed));
            own.marks.insert(name, Mark { file, at, placed });
        }
        own.marked = files.clone();
    }

    fn find_missed(&mut self, inputs: &Inputs) {
        let (own, mut missed) = (&mut self.dating, BTreeMap::new());
        for (name, &(at, witnessed)) in &own.witnessed {
            if tag(inputs, &own.marks, name) == witnessed {
                let mark = own.marks.entry(name.clone()).or_default();
                mark.at = mark.at.max(Some(at));
            } else if inputs.reads(name) && own.marks.get(name).and_then(|it| it.at) < Some(at) {
                missed.insert(name.clone(), format!("{name}: {MISSED}"));
            }
        }
        if std::mem::replace(&mut own.missed, missed) != own.missed {
            self.change();
        }
    }

    /// The active copy's files are now the newest that anyone knows of.
    fn vouch(&mut self, inputs: &Inputs) {
        let (time, own) = (self.time(), &mut self.dating);
        own.witnessed.retain(|name, _| inputs.reads(name));
        for (name, mark) in own.marks.clone() {
            let stamped = mark.file.map(|it| self.horizon.clock.date(it.1, self.now));
            let mut at = mark.at.or(stamped).unwrap_or(time);
            let (tag, last) = (tag(inputs, &own.marks, &name), own.witnessed.get(&name));
            if is_witnessed(&name) && last.is_none_or(|it| it.1 != tag) {
                at = last.map_or(at, |it| at.max(it.0 + INSTANT));
                own.witnessed.insert(name.clone(), (at, tag));
            }
            let at = Some(at);
            own.marks.insert(name, Mark { at, ..mark });
        }
    }
}
