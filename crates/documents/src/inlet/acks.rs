//! The `.ack` files that answer documents in the folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, offload};
use summary::Digest;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::folder::Folder;
use super::{Errand, Inlet, request};
use crate::{ACK, Answer, Holdings, Id, MARKER, Name, REMEMBERED};

/// How long a sender has to read its answer, unless that is among the newest.
const ACK_LIFE: Duration = Duration::from_secs(600);
/// The answers to this many of each file's highest revisions stay for ever.
const NEWEST_ACKS: usize = 16;
const ASK_AGAIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Acks {
    /// Since when each has been seen.
    seen: BTreeMap<String, Instant>,
    /// Entries whose answer an errand may replace.
    followed: BTreeSet<String>,
}

/// Bounds the work that a backlog has under way, so that nothing else waits behind all of it.
#[derive(Default)]
pub(super) struct Lanes {
    /// For readings, and for other documents.
    first: [Lane; 2],
    /// For answers that may have changed.
    later: Lane,
    unanswered: std::sync::Mutex<BTreeSet<Id>>,
}

struct Lane {
    /// Most of these only wait for the other copy or the registry.
    asking: Semaphore,
    writing: Semaphore,
}

impl Default for Lane {
    fn default() -> Self {
        Self {
            asking: Semaphore::new(128),
            writing: Semaphore::new(1),
        }
    }
}

impl Lanes {
    pub fn unanswered(&self) -> std::sync::MutexGuard<'_, BTreeSet<Id>> {
        self.unanswered.lock().expect("no holder panics")
    }
}

/// It appears whole.
pub(super) fn write(disk: &dyn Disk, entry: &str, answer: &Answer) -> io::Result<()> {
    // Made beside it, it gets that folder's group, so its sender can read it.
    let beside = &entry[..entry.rfind('/').map_or(0, |it| it + 1)];
    let draft = format!("{beside}.{}.draft", Digest::of(entry.as_bytes()));
    disk.remove(&draft)?;
    disk.write(&draft, 0, format!("{answer}\n").as_bytes())?;
    disk.sync(&draft)?;
    disk.rename(&draft, &format!("{entry}{ACK}"))
}

/// Removes a document that has been answered, unless its sender is writing it again. The marker
/// goes first, or after a crash it would vouch for the next file of that name.
pub(super) fn clear(disk: &dyn Disk, entry: &str, id: &Id) -> io::Result<()> {
    if disk
        .read(entry)?
        .is_some_and(|it| Digest::of(&it) == id.digest)
    {
        disk.remove(&format!("{entry}{MARKER}"))?;
        disk.remove(entry)?;
    }
    Ok(())
}

impl Inlet {
    /// Documents that must not be retired yet, since they could be forgotten before they are answered.
    pub fn backlog(&self) -> BTreeSet<Id> {
        let unanswered = self.lanes.unanswered();
        match unanswered.len() > REMEMBERED / 4 {
            true => unanswered.clone(),
            false => BTreeSet::new(),
        }
    }

    /// Writes the first answer, and replaces it if it changes.
    pub(super) async fn acknowledge(&self, entry: String, id: Id) {
        let lane = &self.lanes.first[usize::from(self.kept.rules().is_reading(&id.name.file))];
        let asking = lane.asking.acquire().await;
        let mut answer = self.role.answer(&id).await;
        self.lanes.unanswered().remove(&id);
        drop(asking);
        let mut writing = lane.writing.acquire().await;
        while self.write_ack(&entry, &id, &answer, true).await.is_err() {
            drop(writing);
            sleep(ASK_AGAIN).await;
            writing = lane.writing.acquire().await;
        }
        let mut folder = self.folder.lock().await;
        folder.answering.remove(&entry);
        if !is_open(&answer) || !folder.acks.followed.insert(entry.clone()) {
            return;
        }
        drop((folder, writing));
        // One that has been forgotten keeps its last answer.
        while is_open(&answer) && self.kept.holdings().knows(&id) {
            // A refused document is accepted later if it only lacked another.
            let is_settled = |it: &Arc<Holdings>| it.is_accepted(&id) || it.get(&id).is_none();
            if matches!(answer, Answer::Invalid(_))
                && !(self.kept.watch().wait_for(is_settled).await)
                    .is_ok_and(|it| it.is_accepted(&id))
            {
                break;
            }
            sleep(ASK_AGAIN).await;
            let asking = self.lanes.later.asking.acquire().await;
            let next = self.role.answer(&id).await;
            drop(asking);
            if next != answer {
                let _writing = self.lanes.later.writing.acquire().await;
                if self.write_ack(&entry, &id, &next, false).await.is_ok() {
                    answer = next;
                }
            }
        }
        let _writing = self.lanes.later.writing.acquire().await;
        self.folder.lock().await.acks.followed.remove(&entry);
    }

    async fn write_ack(
        &self,
        entry: &str,
        id: &Id,
        answer: &Answer,
        clears: bool,
    ) -> io::Result<()> {
        self.note_answer(&id.name, answer);
        if matches!(answer, Answer::Conflict(_)) {
            self.save_conflicts().await?;
        }
        let (entry, id) = (entry.to_owned(), id.clone());
        // It is kept, so its sender has nothing to send again.
        let answer = match answer.clone() {
            Answer::Unsaved(cause) => Answer::Pending(cause),
            answer => answer,
        };
        // A look must not find the marker, and then miss its document.
        let _folder = self.folder.lock().await;
        let written = offload(self.kept.disk(), move |disk| {
            disk.free_bytes()?;
            write(disk, &entry, &answer)?;
            match clears {
                true => clear(disk, &entry, &id),
                false => Ok(()),
            }
        });
        (written.await).inspect_err(|error| tracing::warn!("a document can't be answered: {error}"))
    }

    /// Follows up the open answers of an earlier run, and removes old answers.
    pub(super) async fn tend_acks(
        &self,
        folder: &mut Folder,
        entries: &[String],
    ) -> io::Result<()> {
        let answered = BTreeSet::from_iter(entries.iter().filter_map(|it| it.strip_suffix(ACK)));
        let Acks { seen, followed } = &mut folder.acks;
        seen.retain(|entry, _| answered.contains(&**entry));
        let (mut new, mut old) = (Vec::new(), Vec::new());
        let mut names = Vec::from_iter(answered.iter().map(|it| (it.parse::<Name>().ok(), *it)));
        names.sort();
        for (at, (name, entry)) in names.iter().enumerate() {
            let is_own =
                entry.contains('@') || self.role.reads(entry) || request::is_request(entry);
            let is_busy = followed.contains(*entry) || folder.answering.contains(*entry);
            let later = names.get(at + NEWEST_ACKS).and_then(|it| it.0.as_ref());
            let is_newest =
                (name.as_ref()).is_some_and(|it| later.is_none_or(|l| l.file != it.file));
            match seen.get(*entry) {
                _ if !is_own || is_busy => {}
                None => new.push(((*entry).to_owned(), name.clone())),
                Some(since) if !is_newest && since.elapsed() >= ACK_LIFE => {
                    old.push(format!("{entry}{ACK}"));
                }
                Some(_) => {}
            }
        }
        if new.is_empty() && old.is_empty() {
            return Ok(());
        }
        let held = self.kept.holdings();
        let tend = move |disk: &dyn Disk| {
            old.iter().try_for_each(|it| disk.remove(it))?;
            let read = |(entry, name): (String, Option<Name>)| {
                let ack = disk.read(&format!("{entry}{ACK}")).ok().flatten();
                let is_held = name.as_ref().is_some_and(|it| {
                    let mut ids = held.digests(it).into_iter().map(|digest| Id {
                        name: it.clone(),
                        digest,
                    });
                    ids.any(|id| held.get(&id).is_some() && !held.is_accepted(&id))
                });
                let is_pending = ack
                    .is_some_and(|it| it.starts_with(b"202") || is_held && it.starts_with(b"422 "));
                (entry, name.filter(|_| is_pending))
            };
            Ok(Vec::from_iter(new.into_iter().map(read)))
        };
        let holdings = self.kept.holdings();
        for (entry, pending) in offload(self.kept.disk(), tend).await? {
            seen.insert(entry.clone(), Instant::now());
            if let Some(name) = pending
                && let Some(digest) = holdings.digests(&name).pop_first()
            {
                folder.answering.insert(entry.clone());
                let id = Id { name, digest };
                self.start(Errand::Acknowledge { entry, id });
            }
        }
        Ok(())
    }
}

/// Whether it may yet change.
fn is_open(answer: &Answer) -> bool {
    matches!(
        answer,
        Answer::Pending(_) | Answer::Unsaved(_) | Answer::Invalid(_)
    )
}
