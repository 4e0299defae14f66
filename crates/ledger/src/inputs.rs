//! The schedulers' input files. They are versioned here, so that whichever scheduler is active has
//! every delivery. The ledger never reads them.

use std::collections::BTreeMap;

use jiff::Timestamp;
use planted::Bug;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::outcome::require;
use crate::record::Step;
use crate::{
    EventKind, Ledger, MAX_REFREEZES, Outcome, Particulars, Record, Refusal, Reply, Revision,
};

/// Removed ones count too, since they are remembered.
pub const MAX_INPUT_FILES: usize = 32;
/// How [`InputFile::by`] begins if no scheduler has judged the file.
pub const BY_ADMIN: &str = "admin:";
/// Three weeks of a file that comes every cycle.
const FORMER_KEPT: usize = 2048;
/// Above the periods of a cycle, each of which may have its row from another forecast.
pub const MAX_LATE: usize = 128;

/// One version of the whole set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inputs {
    /// From 1. It is 0 until the first delivery.
    pub version: u64,
    pub files: BTreeMap<String, InputFile>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputFile {
    /// `None` if it has been removed.
    pub digest: Option<Digest>,
    pub bytes: u64,
    /// The version of the set that last changed it.
    pub version: u64,
    pub by: String,
    pub revision: Revision,
    /// When it reached its sender, as that one says. It orders nothing.
    pub dated: Timestamp,
    /// The first eight bytes of its earlier digests, oldest first. History leaves them out.
    pub former: Vec<u64>,
    /// Lower revisions that came while it stood, lowest first. With the file's history, they are the
    /// set from which a forecast's dropped rows come.
    pub late: Vec<LateFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LateFile {
    pub revision: Revision,
    pub digest: Digest,
    /// The version of the set that added it.
    pub version: u64,
}

/// Makes the version after `previous`. A majority holds each new file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deliver {
    pub previous: u64,
    pub by: String,
    pub changes: BTreeMap<String, Delivered>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivered {
    /// `None` removes the file.
    pub digest: Option<Digest>,
    pub bytes: u64,
    /// `None` takes the next amendment of the one that stands.
    pub revision: Option<Revision>,
    pub dated: Timestamp,
    /// Whether it joins [`InputFile::late`], and leaves the file standing.
    pub is_late: bool,
}

/// The oldest inputs that the closed cycle's schedule may rest on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Needed {
    version: u64,
    /// How often that has risen since the gate.
    rises: u32,
}

fn prefix(digest: Digest) -> u64 {
    u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl InputFile {
    /// Whether this revision can join the late ones. The highest are kept.
    pub fn has_room_for_late(&self, revision: Revision) -> bool {
        revision < self.revision
            && self.late.iter().all(|it| it.revision != revision)
            && (self.late.len() < MAX_LATE || self.late[0].revision < revision)
    }

    pub fn has_late(&self, revision: Revision, digest: Digest) -> bool {
        (self.late.iter()).any(|it| (it.revision, it.digest) == (revision, digest))
    }

    fn add_late(&mut self, late: LateFile) {
        let place = self.late.partition_point(|it| it.revision < late.revision);
        self.late.insert(place, late);
        self.late.drain(..self.late.len().saturating_sub(MAX_LATE));
    }
}

impl Delivered {
    fn is(&self, file: &InputFile) -> bool {
        match self.is_late {
            true => {
                (self.as_late()).is_some_and(|(revision, digest)| file.has_late(revision, digest))
            }
            false => (self.revision, self.digest) == (Some(file.revision), file.digest),
        }
    }

    fn as_late(&self) -> Option<(Revision, Digest)> {
        self.revision.filter(|_| self.is_late).zip(self.digest)
    }

    fn check_late(&self, name: &str, by: &str, file: Option<&InputFile>) -> Result<(), Refusal> {
        // Nothing would judge an administrator's.
        let late = self.as_late().filter(|_| !by.starts_with(BY_ADMIN));
        require!(
            late.is_some(),
            Malformed,
            "a late file needs content and a revision, and only a scheduler delivers one"
        );
        let fits =
            |(file, (revision, _))| self.is(file) || InputFile::has_room_for_late(file, revision);
        require!(
            file.zip(late).is_some_and(fits),
            Revision,
            "a late {name} needs a free revision among the {MAX_LATE} highest below the one that stands"
        );
        Ok(())
    }

    fn check_after(&self, name: &str, file: &InputFile) -> Result<(), Refusal> {
        let Some(revision) = self.revision.filter(|_| !self.is(file)) else {
            return Ok(());
        };
        let standing = file.revision;
        require!(
            revision != standing,
            Revision,
            "revision {revision} of {name} has other bytes: send this file under a higher one"
        );
        require!(
            revision > standing,
            Revision,
            "{name} is at revision {standing}, which is above {revision}"
        );
        Ok(())
    }
}

impl Inputs {
    /// Whether the file has had this content, and then another. A folder that holds it may be an old one.
    pub fn had(&self, name: &str, digest: Digest) -> bool {
        (self.files.get(name)).is_some_and(|file| file.former.contains(&prefix(digest)))
    }

    pub fn digests(&self) -> impl Iterator<Item = (&String, Digest)> {
        (self.files.iter()).filter_map(|(name, file)| Some((name, file.digest?)))
    }

    /// The files that came with this version.
    pub fn new_digests(&self) -> Vec<Digest> {
        let standing = (self.files.values()).filter_map(|it| Some((it.version, it.digest?)));
        let late = self.files.values().flat_map(|it| &it.late);
        let all = standing.chain(late.map(|it| (it.version, it.digest)));
        all.filter(|it| it.0 == self.version)
            .map(|it| it.1)
            .collect()
    }

    /// Gives [`Reply::Repeat`] for a delivery that has been made, and whose files still stand.
    pub fn admit(&self, deliver: &Deliver) -> Outcome {
        for (name, change) in deliver.changes.iter().filter(|it| it.1.is_late) {
            change.check_late(name, &deliver.by, self.files.get(name))?;
        }
        let is_made = |(name, change): (&String, &Delivered)| {
            self.files
                .get(name)
                .is_some_and(|file| match change.revision {
                    Some(_) => change.is(file),
                    None => {
                        (file.version - 1, &file.by, file.digest, file.dated)
                            == (deliver.previous, &deliver.by, change.digest, change.dated)
                    }
                })
        };
        require!(
            !deliver.changes.is_empty(),
            Malformed,
            "a delivery needs a file"
        );
        if deliver.changes.iter().all(is_made) {
            return Ok(Reply::Repeat);
        }
        for (name, change) in deliver.changes.iter().filter(|it| !it.1.is_late) {
            (self.files.get(name)).map_or(Ok(()), |file| change.check_after(name, file))?;
        }
        require!(
            deliver.previous == self.version,
            Overtaken,
            "the inputs are at version {}, not {}: read them, and deliver again",
            self.version,
            deliver.previous
        );
        let new = (deliver.changes.keys()).filter(|&name| !self.files.contains_key(name));
        require!(
            self.files.len() + new.count() <= MAX_INPUT_FILES,
            Malformed,
            "the inputs may have {MAX_INPUT_FILES} names at most"
        );
        Ok(Reply::Done)
    }

    /// Refuses to number a file that has had its last amendment. Only this version can take the delivery,
    /// so the log needn't check that again.
    pub fn check_amendments(&self, deliver: &Deliver) -> Result<(), Refusal> {
        for (name, _) in deliver.changes.iter().filter(|it| it.1.revision.is_none()) {
            let standing = self
                .files
                .get(name)
                .map_or(Revision::FIRST, |it| it.revision);
            require!(
                standing.amended() > standing,
                Revision,
                "{name} is at revision {standing}, which is its last amendment: give it a higher number"
            );
        }
        Ok(())
    }

    fn without_former(&self) -> Self {
        let mut inputs = self.clone();
        (inputs.files.values_mut()).for_each(|file| file.former = Vec::new());
        inputs
    }
}

impl Needed {
    fn is_overtaken(&self, used: u64, newest: u64) -> bool {
        (self.version..newest).contains(&used)
    }
}

impl Ledger {
    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    pub(crate) fn deliver(&mut self, deliver: Deliver, step: &mut Step) -> Outcome {
        self.take_delivery(
            deliver,
            |cycle, inputs| Record::Inputs { cycle, inputs },
            step,
        )
    }

    pub(crate) fn take_delivery(
        &mut self,
        mut deliver: Deliver,
        record: fn(u64, Inputs) -> Record,
        step: &mut Step,
    ) -> Outcome {
        if self.inputs.admit(&deliver)? == Reply::Repeat {
            return Ok(Reply::Repeat);
        }
        let version = deliver.previous + 1;
        let files = &self.inputs.files;
        (deliver.changes).retain(|name, change| !files.get(name).is_some_and(|it| change.is(it)));
        for (name, change) in deliver.changes {
            let file = self.inputs.files.entry(name).or_default();
            if let Some((revision, digest)) = change.as_late() {
                file.add_late(LateFile {
                    revision,
                    digest,
                    version,
                });
                continue;
            }
            // History passes over a delivery that was undone, so that must not take the late ones with it.
            let late = match change.revision.is_none() || deliver.by.starts_with(BY_ADMIN) {
                true => std::mem::take(&mut file.late),
                false => Vec::new(),
            };
            let mut former = std::mem::take(&mut file.former);
            former.extend(file.digest.map(prefix));
            former.retain(|&it| Some(it) != change.digest.map(prefix));
            former.drain(..former.len().saturating_sub(FORMER_KEPT));
            *file = InputFile {
                digest: change.digest,
                bytes: change.bytes,
                version,
                by: deliver.by.clone(),
                revision: change.revision.unwrap_or(file.revision.amended()),
                dated: change.dated,
                former,
                late,
            };
        }
        self.inputs.version = version;
        // Every area can read the timeline, so it names no file.
        let detail = format!("{} delivered version {version} of the inputs", deliver.by);
        step.announce(EventKind::Upkeep, detail);
        step.records
            .push(record(step.cycle, self.inputs.without_former()));
        Ok(Reply::Done)
    }

    pub(crate) fn freeze_inputs(&mut self) {
        let version = self.inputs.version;
        self.inputs_needed = Needed { version, rises: 0 };
    }

    /// With a third of its time left, a schedule that was refused might get no successor. So it stands.
    /// Any that stands admits what it lacks.
    pub(crate) fn waive_late_inputs(&mut self, particulars: &mut Particulars, now: Timestamp) {
        let closed_at = self.frozen.as_ref().and_then(|it| it.cycle.closed_at);
        let is_late = (closed_at.zip(particulars.deadline)).is_some_and(|(from, until)| {
            until.duration_since(now) < until.duration_since(from) / 3
        });
        let (newest, needed) = (self.inputs.version, &mut self.inputs_needed);
        if (particulars.inputs).is_some_and(|it| needed.is_overtaken(it, newest)) {
            if is_late {
                needed.rises = MAX_REFREEZES;
            }
            let alarm = format!("lacks version {newest} of the inputs, which came after its gate");
            particulars.alarms.push(alarm);
        }
    }

    /// A delivery after the gate counts too, but only so often, or a busy feed would starve publishing.
    pub(crate) fn check_inputs(&mut self, used: u64, step: &mut Step) -> Result<(), Refusal> {
        let (newest, needed) = (self.inputs.version, &mut self.inputs_needed);
        if needed.is_overtaken(used, newest) && needed.rises < MAX_REFREEZES {
            (needed.version, needed.rises) = (newest, needed.rises + 1);
            let detail =
                format!("the schedule must be made again, for version {newest} of the inputs");
            step.announce(EventKind::Upkeep, detail);
        }
        require!(
            (needed.version..=newest).contains(&used) || Bug::OldInputsUsed.is_planted(),
            Inputs,
            "the schedule was made from version {used} of the inputs, which are at {newest}"
        );
        Ok(())
    }
}

#[test]
fn only_the_highest_late_files_are_kept() {
    let mut file = InputFile {
        revision: Revision::numbered(1000),
        ..InputFile::default()
    };
    for revision in (1..200).map(|it| Revision::numbered(it * 7 % 200)) {
        if file.has_room_for_late(revision) {
            let digest = Digest::of(&[]);
            file.add_late(LateFile {
                revision,
                digest,
                version: 1,
            });
        }
    }
    let kept = file.late.iter().map(|it| it.revision.number);
    assert!(kept.eq(200 - MAX_LATE as u64..200));
}
