//! Files in the folder that were meant as inputs, and can't be taken.
//!
//! Passing over one in silence could leave an outage unknown, so each counts as an invalid file for
//! as long as it lies there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, SystemTime};

use disk::{Disk, offload};
use summary::Digest;
use tokio::time::Instant;

use super::Inlet;
use super::folder::Folder;
use crate::holdings::Fact;
use crate::name::{loose_stem, most_bytes, split_revision};
use crate::{ACK, Document, Holdings, Id, MARKER, Name};

/// How long a document that has stopped growing may lack its marker.
const MARKER_PATIENCE: Duration = Duration::from_secs(10);
/// A plain file may be about to be renamed, or given to `flexgate deliver`.
const PLAIN_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq)]
pub struct Stray {
    /// The input that it was meant to be.
    pub file: String,
    pub cause: String,
    /// Whether a higher revision of that file has been accepted.
    pub is_passed: bool,
}

#[derive(Default)]
pub(super) struct Strays {
    seen: BTreeMap<String, Seen>,
    /// Why some were turned away, though they had markers.
    causes: BTreeMap<String, String>,
    /// Those of the `seen` that [`Holdings::is_litter`].
    litter: BTreeSet<String>,
}

/// A file's length and date only tell when to read it again.
#[derive(Clone)]
struct Seen {
    stamp: (u64, Option<SystemTime>),
    digest: Option<Digest>,
    first: Instant,
    changed: Instant,
    was_there_at_start: bool,
    /// Whether its answer is [`misanswered`].
    is_misanswered: bool,
}

impl Strays {
    pub fn is_empty(&self) -> bool {
        self.seen.keys().all(|it| self.litter.contains(it))
    }

    pub fn explain(&mut self, entry: &str, cause: &str) {
        self.causes.insert(entry.into(), cause.into());
    }
}

pub(super) fn plain_cause(file: &str) -> String {
    format!(
        "{file}: a plain name in the folder is not taken after the first start. If it is whole and up to \
         date, run `flexgate deliver FOLDER/{file}`. Otherwise remove it. A feed must number its files, or send them by PUT"
    )
}

pub(super) fn misanswered(entry: &str) -> String {
    format!(
        "{entry}: that revision has other bytes, and its sender may have read their answer while this process \
         was stopped. Send the true file with a higher revision or epoch, and remove this one"
    )
}

impl Inlet {
    pub(super) async fn find_strays(
        &self,
        folder: &mut Folder,
        entries: &[String],
        is_thorough: bool,
    ) -> io::Result<()> {
        let holdings = self.kept.holdings();
        let is_first = !self.troubles.borrow().has_plain_files;
        let is_thorough = is_thorough || is_first;
        let is_marked = |entry: &str| entries.binary_search(&format!("{entry}{MARKER}")).is_ok();
        let mut meant = BTreeMap::new();
        for entry in entries
            .iter()
            .filter(|it| !it.starts_with('.') && !it.ends_with(ACK))
        {
            if !is_marked(entry) && !folder.answering.contains(entry) {
                let file = self.meant_as(entry, &holdings);
                meant.extend(file.map(|it| (entry.clone(), it)));
            }
        }
        // A listing has no links, and nothing in other folders.
        let Strays {
            seen,
            causes,
            litter,
        } = &mut folder.strays;
        for file in (holdings.files()).filter(|it| is_thorough || seen.contains_key(*it)) {
            if holdings.has_begun() && self.role.reads(file) && !is_marked(file) {
                meant.insert(file.into(), file.into());
            }
        }
        causes.retain(|entry, _| entries.binary_search(entry).is_ok());
        let (names, before) = (Vec::from_iter(meant.keys().cloned()), seen.clone());
        let now = Instant::now();
        *seen = match names.is_empty() {
            true => BTreeMap::new(),
            false => {
                let look = move |disk: &dyn Disk| Ok(examine(disk, names, &before, now, is_first));
                offload(self.kept.disk(), look).await?
            }
        };
        let is_litter = |it: &(&String, &Seen)| {
            it.1.digest
                .is_some_and(|digest| holdings.is_litter(it.0, digest))
        };
        *litter = seen
            .iter()
            .filter(is_litter)
            .map(|it| it.0.clone())
            .collect();
        folder.has_early = false;
        let (mut strays, mut copies) = (Vec::new(), Vec::new());
        for (entry, seen) in seen.iter().filter(|it| !litter.contains(it.0)) {
            match judge(entry, &meant[entry], seen, causes.get(entry), &holdings) {
                Verdict::Stray(stray) => strays.push(stray),
                Verdict::Copy(digest) => copies.push((entry.clone(), digest)),
                Verdict::Harmless => {}
                Verdict::Early => folder.has_early = true,
            }
        }
        for (entry, cause) in &folder.unreadable {
            strays.extend(entry.parse().map(|name: Name| Stray {
                is_passed: holdings.is_passed(&name),
                file: name.file,
                cause: cause.clone(),
            }));
        }
        strays.extend(holdings.lost().map(lost));
        self.troubles.send_if_modified(|it| {
            let had_plain_files = std::mem::replace(&mut it.has_plain_files, holdings.has_begun());
            std::mem::replace(&mut it.strays, strays) != it.strays
                || had_plain_files != it.has_plain_files
        });
        for (entry, digest) in copies {
            // A link stays, so that the next change of its file is seen too.
            if entries.binary_search(&entry).is_err() {
                let settled = vec![Fact::Litter(entry, digest)];
                self.kept
                    .change(|it, disk| it.record(disk, settled))
                    .await?;
                continue;
            }
            let remove = move |disk: &dyn Disk| match disk.read(&entry)? {
                Some(bytes) if Digest::of(&bytes) == digest => disk.remove(&entry),
                _ => Ok(()),
            };
            offload(self.kept.disk(), remove).await?;
        }
        Ok(())
    }

    /// Whether a file lies in the folder that is neither kept nor yet known to be a stray.
    pub async fn has_undecided(&self) -> bool {
        self.look().await;
        self.folder.lock().await.has_early
    }

    /// If the folder would ignore a file of this name, what a sender of it alone would be told.
    pub fn as_litter(&self, entry: &str) -> Option<crate::Answer> {
        let (refusal, holdings) = (self.parse_name(entry).err()?, self.kept.holdings());
        let is_meant = entry.parse::<Name>().is_ok() || self.meant_as(entry, &holdings).is_some();
        // A folder ignores other folders, but one that was packed a level too high must not pass for empty.
        (holdings.has_begun() && !is_meant && !entry.contains('/'))
            .then_some(crate::Answer::Invalid(refusal))
    }

    /// The input that an entry with no marker was probably meant to be.
    fn meant_as(&self, entry: &str, holdings: &Holdings) -> Option<String> {
        let file = match split_revision(entry).filter(|_| !self.role.reads(entry)) {
            Some((file, _)) => file,
            None if holdings.has_begun() => entry.into(),
            None => return None,
        };
        let stem = loose_stem(&file);
        let alike = [
            format!("{stem}.csv"),
            format!("{stem}s.csv"),
            format!("{}ies.csv", stem.trim_end_matches('y')),
            file.to_lowercase(),
        ];
        let alike = alike.into_iter().filter(|_| file.contains('.'));
        [file.clone()]
            .into_iter()
            .chain(alike)
            .find(|it| self.role.reads(it))
    }
}

enum Verdict {
    Stray(Stray),
    /// It only repeats what is kept, so it can go.
    Copy(Digest),
    Harmless,
    /// It may be on its way.
    Early,
}

fn judge(entry: &str, file: &str, seen: &Seen, cause: Option<&String>, held: &Holdings) -> Verdict {
    let is_plain = entry == file || !entry.contains('@');
    let name = entry.parse::<Name>().ok().filter(|_| !is_plain);
    if let Some(name) = name.as_ref().filter(|_| seen.is_misanswered) {
        // Its feed may have lost count, so a higher revision that came before it makes up for nothing.
        let makes_up = |it: &Document| {
            it.id.name.revision > name.revision
                && held.is_accepted(&it.id)
                && Some(it.arrived) > seen.stamp.1
        };
        return Verdict::Stray(Stray {
            file: file.into(),
            cause: misanswered(entry),
            is_passed: held.of(file).any(makes_up),
        });
    }
    let is_due = match is_plain {
        true => seen.was_there_at_start || seen.first.elapsed() >= PLAIN_PATIENCE,
        false => cause.is_some() || seen.changed.elapsed() >= MARKER_PATIENCE,
    };
    // A file in another folder may be shared, so it stays behind whatever replaces it.
    if entry.contains('/') && held.ids(file).any(|it| Some(it.digest) == seen.digest) {
        return Verdict::Harmless;
    }
    let repeated = match is_plain {
        true => held.highest(file).map(|it| Name::new(file, it)),
        false => name.clone(),
    };
    if let Some((name, digest)) = repeated.zip(seen.digest)
        && (held.knows(&Id { name, digest }))
    {
        // Its writer may not have finished, or may be about to rename it.
        return match seen.changed.elapsed() >= MARKER_PATIENCE {
            true => Verdict::Copy(digest),
            false => Verdict::Harmless,
        };
    }
    let cause = match (cause, &name) {
        _ if !is_due => return Verdict::Early,
        (Some(cause), _) => cause.clone(),
        _ if entry == file => plain_cause(file),
        (_, Some(name)) if name.file == file => format!(
            "{entry}: it has no marker, so it may have been cut short. If it is whole, make an \
             empty {entry}{MARKER}. Otherwise send it again, or remove it"
        ),
        _ => format!(
            "{}: it seems to be meant as {file}. Give it that name and run `flexgate deliver`, or \
             remove it",
            entry.escape_debug()
        ),
    };
    let is_passed = name.is_some_and(|it| held.is_passed(&Name::new(file, it.revision)));
    Verdict::Stray(Stray {
        file: file.into(),
        cause,
        is_passed,
    })
}

fn lost(Id { name, .. }: &Id) -> Stray {
    Stray {
        file: name.file.clone(),
        cause: format!("{name}: its copy in `kept` is damaged or gone. Deliver that file again"),
        is_passed: false,
    }
}

/// Those of the `names` that exist. One that can't be read has no digest.
fn examine(
    disk: &dyn Disk,
    names: Vec<String>,
    before: &BTreeMap<String, Seen>,
    now: Instant,
    is_first: bool,
) -> BTreeMap<String, Seen> {
    let examine = |name: String| {
        let length = disk.length(&name).unwrap_or(Some(0))?;
        let (stamp, before) = (
            (length, disk.modified(&name).ok().flatten()),
            before.get(&name),
        );
        if let Some(same) = before.filter(|it| it.stamp == stamp) {
            return Some((name, same.clone()));
        }
        let fits = length <= most_bytes(&name) as u64;
        let bytes = fits.then(|| disk.read(&name).ok().flatten()).flatten();
        let answer = disk.read(&format!("{name}{ACK}")).ok().flatten();
        let is_it = |it: Vec<u8>| it.trim_ascii_end().ends_with(misanswered(&name).as_bytes());
        let seen = Seen {
            is_misanswered: answer.is_some_and(is_it),
            stamp,
            digest: bytes.map(|it| Digest::of(&it)),
            first: before.map_or(now, |it| it.first),
            changed: now,
            was_there_at_start: is_first || before.is_some_and(|it| it.was_there_at_start),
        };
        Some((name, seen))
    };
    names.into_iter().filter_map(examine).collect()
}
