//! One look at the folder: documents that have their markers are kept.
//!
//! A document stays in the folder until it is kept and answered, so a crash at any step only makes
//! it a retry.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, SystemTime};

use disk::{Disk, offload};
use tokio::time::Instant;

use super::acks::{self, Acks};
use super::strays::Strays;
use super::{Errand, Inlet, request};
use crate::{ACK, Answer, Document, MARKER, Name, Sent, check_size};

/// How often the store is compared with its disk.
const MEND_EVERY: Duration = Duration::from_secs(2);
/// How long a marker waits for its document. A tool that copies both may take them in any order.
const MARKER_PATIENCE: Duration = Duration::from_secs(10);
/// The most that one look reads before it keeps them.
const BATCH_BYTES: usize = 256 << 20;

/// What is remembered from one look to the next. None of it is needed after a restart.
#[derive(Default)]
pub(super) struct Folder {
    /// `None` before the first look.
    mended: Option<Instant>,
    /// When the last look that took every document began.
    looked: Option<SystemTime>,
    /// Entries that an errand has yet to answer.
    pub answering: BTreeSet<String>,
    /// Since when each marker has had no document.
    lone_markers: BTreeMap<String, Instant>,
    /// Entries that have markers, and couldn't be read at the last look.
    pub unreadable: BTreeSet<String>,
    pub acks: Acks,
    pub strays: Strays,
}

/// What was found under the name of a marker.
enum Marked {
    Ready(Document),
    Unfit(String),
    /// That may pass, so its marker stays.
    Unreadable(String),
    Missing,
}

impl Inlet {
    pub(super) async fn take_folder(&self, folder: &mut Folder) -> io::Result<()> {
        let (is_first, began) = (folder.mended.is_none(), self.role.now());
        let is_due = folder.mended.is_none_or(|it| it.elapsed() >= MEND_EVERY);
        let entries = offload(self.kept.disk(), |disk| {
            disk.free_bytes()?;
            disk.list("")
        })
        .await?;
        // A store that can't be mended must not keep documents from being read, nor strays unseen.
        let mended = match is_due {
            true => self.kept.mend().await,
            false => Ok(()),
        };
        let taken = self.take_marked(folder, &entries).await;
        if taken.is_ok() {
            folder.looked = Some(began);
        }
        for entry in entries.iter().filter(|it| request::is_request(it)) {
            if folder.answering.insert(entry.clone()) {
                self.start(Errand::Serve(entry.clone()));
            }
        }
        self.find_strays(folder, &entries, is_first, is_due).await?;
        if is_due {
            self.tend_acks(folder, &entries).await?;
            mended?;
            folder.mended = Some(Instant::now());
        }
        taken
    }

    async fn take_marked(&self, folder: &mut Folder, entries: &[String]) -> io::Result<()> {
        let marked = entries.iter().filter_map(|it| it.strip_suffix(MARKER));
        let marked = marked.filter(|it| !it.starts_with('.') && !folder.answering.contains(*it));
        let marked = Vec::from_iter(marked.map(String::from));
        folder.lone_markers.retain(|it, _| marked.contains(it));
        folder.unreadable.clear();
        let (mut ready, mut bytes) = (Vec::new(), 0);
        for entry in marked {
            let (span, own) = ((folder.looked, self.role.now()), entry.clone());
            let found = match self.parse_name(&entry) {
                Ok(Sent::Numbered(name)) => {
                    let read = move |disk: &dyn Disk| Ok(read(disk, &own, name, span));
                    offload(self.kept.disk(), read).await?
                }
                Ok(Sent::Plain(file)) => Marked::Unfit(super::strays::plain_cause(&file)),
                Err(cause) => Marked::Unfit(cause),
            };
            match found {
                Marked::Ready(document) => {
                    bytes += document.bytes.len();
                    ready.push((entry, document));
                }
                Marked::Unfit(cause) => self.turn_away(folder, entry, cause).await?,
                Marked::Unreadable(cause) => {
                    folder.strays.explain(&entry, &cause);
                    folder.unreadable.insert(entry.clone());
                    if !entries.contains(&format!("{entry}{ACK}")) {
                        let answer = Answer::Unsaved(cause);
                        let write = move |disk: &dyn Disk| acks::write(disk, &entry, &answer);
                        offload(self.kept.disk(), write).await?;
                    }
                }
                Marked::Missing => {
                    let since = folder.lone_markers.entry(entry.clone());
                    let is_late = since.or_insert_with(Instant::now).elapsed() >= MARKER_PATIENCE;
                    if is_late && entries.contains(&format!("{entry}{ACK}")) {
                        // A retry's document was cleared away with the first try's marker.
                        let remove =
                            move |disk: &dyn Disk| disk.remove(&format!("{entry}{MARKER}"));
                        offload(self.kept.disk(), remove).await?;
                    } else if is_late {
                        let cause = format!("{entry}: only its marker came. Send both again");
                        self.turn_away(folder, entry, cause).await?;
                    }
                }
            }
            if bytes >= BATCH_BYTES {
                bytes = 0;
                self.keep_ready(folder, std::mem::take(&mut ready)).await?;
            }
        }
        self.keep_ready(folder, ready).await
    }

    /// The file stays, as a stray, so that a list which can't be read isn't passed over in silence.
    async fn turn_away(&self, folder: &mut Folder, entry: String, cause: String) -> io::Result<()> {
        folder.strays.explain(&entry, &cause);
        offload(self.kept.disk(), move |disk| {
            acks::write(disk, &entry, &Answer::Invalid(cause))?;
            disk.remove(&format!("{entry}{MARKER}"))
        })
        .await
    }

    async fn keep_ready(
        &self,
        folder: &mut Folder,
        ready: Vec<(String, Document)>,
    ) -> io::Result<()> {
        if ready.is_empty() {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        let holdings = self.kept.settled().await;
        let mut taken = Vec::new();
        for (entry, document) in ready {
            match holdings.check_name(&document.id) {
                Ok(()) => taken.push((entry, document)),
                Err(answer) => {
                    self.note_answer(&document.id.name, &answer);
                    let close = move |disk: &dyn Disk| {
                        acks::write(disk, &entry, &answer)?;
                        acks::clear(disk, &entry, &document.id)
                    };
                    offload(self.kept.disk(), close).await?;
                }
            }
        }
        (self
            .kept
            .keep(taken.iter().map(|it| it.1.clone()).collect()))
        .await?;
        for (entry, Document { id, .. }) in taken {
            folder.answering.insert(entry.clone());
            self.start(Errand::Acknowledge { entry, id });
        }
        Ok(())
    }
}

/// It came between the last look and now. Its marker's date says when, which matters after a stop.
fn read(
    disk: &dyn Disk,
    entry: &str,
    name: Name,
    span: (Option<SystemTime>, SystemTime),
) -> Marked {
    let (looked, now) = span;
    let read = || {
        let Some(length) = disk.length(entry)? else {
            return Ok(Marked::Missing);
        };
        if let Err(cause) = check_size(&name.file, length) {
            return Ok(Marked::Unfit(cause));
        }
        let marked = disk.modified(&format!("{entry}{MARKER}"))?;
        let arrived = marked.map_or(now, |it| it.max(looked.unwrap_or(it)).min(now));
        let document = disk.read(entry)?.map(|it| Document::new(name, it, arrived));
        // The answer to an earlier try must not pass for this one's.
        _ = disk.remove(&format!("{entry}{ACK}"));
        io::Result::Ok(document.map_or(Marked::Missing, Marked::Ready))
    };
    read().unwrap_or_else(|error| Marked::Unreadable(format!("{entry}: it can't be read: {error}")))
}
