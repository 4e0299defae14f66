//! Gives a restored registry the files that it had after its backup, whoever delivered them.
//!
//! Their sender may be gone. So each scheduler keeps in its `state` the last of each that it knew in force.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use disk::{Format, RealDisk};
use ledger::InputFile;
use protocol::calls::FileChange;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::direct::Changes;
use super::{Deliveries, Shared, TIME_PATIENCE, undated};
use crate::inputs::FILES;

const FOLDER: &str = "in-registry";
const FORMAT: Format = Format {
    name: "an input that the registry had",
    version: 1,
};

#[derive(Serialize, Deserialize)]
struct Kept {
    /// A rehearsal's files, or a trial's, must not pass to another cluster.
    cluster: String,
    file: InputFile,
    content: Option<Bytes>,
}

impl Kept {
    /// Only a restore changes a file without raising its version. Its date alone may be lost,
    /// and then another scheduler's older file would outrank it.
    fn is_lost(&self, cluster: &str, now: Option<&InputFile>) -> bool {
        let own = &self.file;
        self.cluster == cluster
            && now.is_none_or(|it| it.version <= own.version && it.dated < own.dated)
    }
}

pub struct Lost {
    folder: PathBuf,
    cluster: watch::Sender<Option<String>>,
    known: Mutex<Known>,
    /// Rung when there is more to save.
    pub has_more: Notify,
}

#[derive(Default)]
struct Known {
    kept: BTreeMap<String, Arc<Kept>>,
    unsaved: BTreeSet<String>,
    /// Why each that is lost doesn't fit the registry's other files.
    misfits: BTreeMap<String, String>,
}

impl Lost {
    pub fn load(state: &Path) -> Self {
        let (folder, mut known) = (state.join(FOLDER), Known::default());
        for name in FILES {
            let kept = RealDisk::open(&folder).and_then(|disk| FORMAT.load(&disk, name));
            (known.kept).extend(kept.ok().flatten().map(|it| (name.into(), Arc::new(it))));
        }
        Self {
            folder,
            cluster: watch::Sender::default(),
            known: known.into(),
            has_more: Notify::new(),
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    /// It blocks.
    pub fn save(&self) -> std::io::Result<()> {
        loop {
            let Some(name) = self.known().unsaved.pop_first() else {
                return Ok(());
            };
            let kept = self.known().kept[&name].clone();
            let saved =
                RealDisk::open(&self.folder).and_then(|disk| FORMAT.save(&disk, &name, &*kept));
            saved.inspect_err(|_| _ = self.known().unsaved.insert(name))?;
        }
    }

    pub fn refusals(&self) -> BTreeMap<String, String> {
        self.known().misfits.clone()
    }

    /// Keeps the `newest` files, but for those that stand in place of a lost one. Gives the lost.
    fn compare(&self, cluster: &str, newest: &Shared) -> Changes {
        let (mut known, mut lost) = (self.known(), Changes::new());
        for name in FILES {
            let (kept, file) = (known.kept.get(name), newest.version.files.get(name));
            if let Some(kept) = kept.filter(|it| it.is_lost(cluster, file)) {
                let (content, dated) = (kept.content.clone(), kept.file.dated);
                lost.insert(
                    name.into(),
                    FileChange {
                        content,
                        revision: None,
                        dated,
                    },
                );
            } else if let Some(file) = file
                && kept.is_none_or(|it| it.file != *file || it.cluster != cluster)
            {
                let own = newest.set.files.get(name);
                let kept = Kept {
                    cluster: cluster.into(),
                    file: file.clone(),
                    content: own.map(|it| Bytes::from_owner(it.bytes.clone())),
                };
                known.kept.insert(name.into(), kept.into());
                known.unsaved.insert(name.into());
                self.has_more.notify_one();
            }
        }
        lost
    }
}

impl Deliveries {
    /// Takes the identity of the cluster that serves it.
    pub fn hear_cluster(&self, cluster: &str) {
        if self.lost.cluster.borrow().as_deref() != Some(cluster) {
            self.lost.cluster.send_replace(Some(cluster.into()));
            self.desk().changed.send_replace(());
        }
    }

    /// What delivers again, with their own dates, the files that the `newest` version has lost.
    pub(super) async fn returning(&self, newest: &Arc<Shared>) -> anyhow::Result<Changes> {
        let mut heard = self.lost.cluster.subscribe();
        if !self.lost.known().kept.is_empty() {
            _ = timeout(TIME_PATIENCE, heard.wait_for(Option::is_some)).await;
        }
        let Some(cluster) = heard.borrow().clone() else {
            return Ok(Changes::new());
        };
        let (mut lost, mut misfits) = (self.lost.compare(&cluster, newest), BTreeMap::new());
        if !lost.is_empty() {
            let mut files = newest.set.files.clone();
            for (name, change) in &lost {
                match &change.content {
                    Some(bytes) => files.insert(name.clone(), undated(&bytes[..].into())),
                    None => files.remove(name),
                };
            }
            let (reader, newest) = (self.desk().state().reader.clone(), newest.clone());
            let set = spawn_blocking(move || inbox::accept(&reader, &files, &newest.set)).await?;
            for name in lost.keys() {
                if let Some(cause) = set.refused.get(name).or(set.value.as_ref().err()) {
                    let cause = format!(
                        "{name}: a restore has lost the last one, so deliver it again: {cause}"
                    );
                    misfits.insert(name.clone(), cause);
                }
            }
        }
        lost.retain(|name, _| !misfits.contains_key(name));
        self.lost.known().misfits = misfits;
        Ok(lost)
    }
}

#[test]
fn only_a_file_that_its_own_cluster_has_gone_back_on_is_lost() {
    let file = |version, second: u8| InputFile {
        digest: Some(summary::Digest::of(&[second])),
        version,
        dated: jiff::Timestamp::from_second(second.into()).unwrap(),
        ..InputFile::default()
    };
    let kept = Kept {
        cluster: "live".into(),
        file: file(5, 50),
        content: None,
    };
    assert!(kept.is_lost("live", None) && kept.is_lost("live", Some(&file(2, 20))));
    assert!(!kept.is_lost("rehearsal", None));
    let repeated = InputFile {
        digest: kept.file.digest,
        ..file(2, 20)
    };
    assert!(kept.is_lost("live", Some(&repeated)));
    assert!(!kept.is_lost("live", Some(&kept.file)));
    // One that has been given back, one since the restore, and one from a sender with a slow clock.
    for (version, second) in [(3, 50), (3, 60), (6, 40)] {
        assert!(!kept.is_lost("live", Some(&file(version, second))));
    }
}
