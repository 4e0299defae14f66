//! How `flexgate deliver` reaches a running process, which need not listen on any port.
//!
//! It leaves its files in the folder as one hidden request, which is judged as a `PUT` is. The
//! process takes it by renaming it, and its sender takes it back in the same way. So exactly one of
//! them has it, and a request is never served long after it was given up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Format, offload};

use super::Inlet;
use super::sending::Sender;
use crate::{ACK, Answer};

const PREFIX: &str = ".deliver-";
const TAKEN: &str = ".taken";
const REQUEST: Format = Format {
    name: "delivery",
    version: 1,
};
const ANSWERS: Format = Format {
    name: "delivery's answers",
    version: 1,
};
/// How long a request waits to be taken.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// One that is this old was left by a sender that was killed. A plain name in it is out of date.
const ABANDONED: Duration = Duration::from_secs(30);

type Files = Vec<(String, Arc<[u8]>)>;

pub(super) fn is_request(entry: &str) -> bool {
    entry
        .strip_prefix(PREFIX)
        .is_some_and(|it| !it.contains('.'))
}

/// The sender's end.
pub struct Request<'a> {
    disk: &'a dyn Disk,
    entry: String,
}

impl<'a> Request<'a> {
    pub fn leave(disk: &'a dyn Disk, files: &[(String, Arc<[u8]>)]) -> io::Result<Self> {
        let entry = format!("{PREFIX}{:016x}", rand::random::<u64>());
        REQUEST.save(disk, &entry, &files)?;
        Ok(Self { disk, entry })
    }

    /// Each file's name as it was kept, with its answer, once there are any. A request that couldn't be
    /// read has one answer, with no name.
    pub fn answers(&self) -> io::Result<Option<Vec<(String, Answer)>>> {
        let path = format!("{}{ACK}", self.entry);
        let answers = ANSWERS.load(self.disk, &path)?;
        if answers.is_some() {
            self.disk.remove(&path)?;
        }
        Ok(answers)
    }

    /// Takes it back, unless the process has taken it.
    pub fn withdraw(&self) -> io::Result<bool> {
        let taken = take(self.disk, &self.entry)?;
        taken.iter().try_for_each(|it| self.disk.remove(it))?;
        Ok(taken.is_some())
    }
}

/// Gives its new name, or `None` if the other end was first.
fn take(disk: &dyn Disk, entry: &str) -> io::Result<Option<String>> {
    let taken = format!("{entry}{TAKEN}");
    match disk.rename(entry, &taken) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        renamed => renamed.map(|()| Some(taken)),
    }
}

/// Its files, unless they have waited too long.
fn open(disk: &dyn Disk, taken: &str) -> io::Result<Files> {
    let (files, left) = (REQUEST.load(disk, taken), disk.modified(taken));
    disk.remove(taken)?;
    match left?.and_then(|it| it.elapsed().ok()) > Some(ABANDONED) {
        true => Err(io::Error::other("it waited too long")),
        false => files?.ok_or(io::ErrorKind::NotFound.into()),
    }
}

impl Inlet {
    pub(super) async fn serve(&self, entry: String) {
        if let Err(error) = self.try_to_serve(entry.clone()).await {
            tracing::warn!("a delivery can't be answered: {error}");
            tokio::time::sleep(PATIENCE).await;
        }
        self.folder.lock().await.answering.remove(&entry);
    }

    async fn try_to_serve(&self, entry: String) -> io::Result<()> {
        let (disk, own) = (self.kept.disk(), entry.clone());
        let Some(taken) = offload(disk, move |disk| take(disk, &own)).await? else {
            return Ok(());
        };
        let answers = match offload(disk, move |disk| open(disk, &taken)).await {
            Ok(files) => self.send_named(files, Sender::Hand).await,
            Err(error) => {
                let cause = format!("its process can't use the request, so send it again: {error}");
                vec![(String::new(), Answer::Unsaved(cause))]
            }
        };
        offload(disk, move |disk| {
            ANSWERS.save(disk, &format!("{entry}{ACK}"), &answers)
        })
        .await
    }
}
