//! Gives a restored registry the files that it had after its backup, whoever delivered them.
//!
//! Their sender may be gone. So each scheduler keeps in its `state` the last of each that it knew in force.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use disk::{Disk, Format, RealDisk};
use documents::{Files, Revision, accept};
use jiff::Timestamp;
use ledger::InputFile;
use protocol::calls::FileChange;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::desk::{Desk, is_unordered};
use super::direct::Changes;
use super::{Deliveries, Shared, undated};
use crate::inputs::{CASE, FILES};

const FOLDER: &str = "in-registry";
const FORMAT: Format = Format {
    name: "an input that the registry had",
    version: 2,
};
/// How long it waits to hear which cluster serves it.
const CLUSTER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Kept {
    /// A rehearsal's files, or a trial's, must not pass to another cluster.
    cluster: String,
    file: InputFile,
    content: Option<Bytes>,
}

/// The digest, size, version, sender, date and earlier digests of a file that had no revision.
type Unnumbered = (Option<Digest>, u64, u64, String, Timestamp, Vec<u64>);

impl Kept {
    /// One that can't be read counts as none.
    fn load(disk: &dyn Disk, name: &str) -> Option<Self> {
        FORMAT.load(disk, name).unwrap_or_else(|_| {
            let first = Format {
                version: 1,
                ..FORMAT
            };
            let (cluster, file, content): (_, Unnumbered, _) = first.load(disk, name).ok()??;
            let (digest, bytes, version, by, dated, _) = file;
            let file = InputFile {
                digest,
                bytes,
                version,
                by,
                dated,
                ..InputFile::default()
            };
            Some(Self {
                cluster,
                file,
                content,
            })
        })
    }

    /// Only a restore lowers a revision. Where revisions show nothing, a file is lost if the registry
    /// has gone back in both its version and its date.
    fn is_lost(&self, cluster: &str, now: Option<&InputFile>) -> bool {
        let own = &self.file;
        let goes_by_date =
            |it: &InputFile| is_unordered(it, own.revision) || is_unordered(own, it.revision);
        let has_gone_back = |it: &InputFile| match goes_by_date(it) {
            true => it.version <= own.version && it.dated < own.dated,
            false => it.revision < own.revision,
        };
        self.cluster == cluster && now.is_none_or(has_gone_back)
    }
}

pub struct Lost {
    folder: PathBuf,
    cluster: watch::Sender<Option<String>>,
    known: Mutex<Known>,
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
            let kept = RealDisk::open(&folder)
                .ok()
                .and_then(|disk| Kept::load(&disk, name));
            (known.kept).extend(kept.map(|it| (name.into(), Arc::new(it))));
        }
        Self {
            folder,
            cluster: watch::Sender::default(),
            known: known.into(),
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

    pub fn cluster(&self) -> Option<String> {
        self.cluster.borrow().clone()
    }

    pub fn revisions(&self) -> BTreeMap<String, Revision> {
        let kept = &self.known().kept;
        kept.iter()
            .map(|it| (it.0.clone(), it.1.file.revision))
            .collect()
    }

    /// The registry's inputs as they were last kept, with no version of their own.
    pub fn last_known(&self) -> (ledger::Inputs, Files) {
        let (mut version, mut files) = (ledger::Inputs::default(), Files::new());
        for (name, kept) in &self.known().kept {
            version.files.insert(name.clone(), kept.file.clone());
            files.extend((kept.content.iter()).map(|it| (name.clone(), undated(&it[..].into()))));
        }
        (version, files)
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
                let revision = Some(kept.file.revision);
                let change = FileChange {
                    content: kept.content.clone(),
                    revision: revision.filter(|_| file.map(|it| it.revision) < revision),
                    dated: kept.file.dated,
                    is_late: false,
                };
                lost.insert(name.into(), change);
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
            }
        }
        lost
    }
}

impl Deliveries {
    /// Takes the identity of the cluster that serves it.
    pub fn hear_cluster(&self, cluster: &str) {
        let Desk { lost, changed, .. } = &*self.desk;
        if lost.cluster.borrow().as_deref() != Some(cluster) {
            lost.cluster.send_replace(Some(cluster.into()));
            changed.send_replace(());
        }
    }
}

impl Desk {
    /// What delivers again, with their own dates, the files that the `newest` version has lost.
    pub async fn returning(&self, newest: &Arc<Shared>) -> anyhow::Result<Changes> {
        let mut heard = self.lost.cluster.subscribe();
        if !self.lost.known().kept.is_empty() {
            _ = timeout(CLUSTER_PATIENCE, heard.wait_for(Option::is_some)).await;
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
            let (reader, newest) = (self.state().reader.clone(), newest.clone());
            let dated = lost.get(CASE).map(|it| it.dated);
            let grounds = self.grounds_at(&newest.version, dated).await;
            let judge = move || {
                let offer = grounds.offer(&newest.set, reader.start, dated.unwrap_or_default());
                accept(&reader, &files, &offer, &newest.set)
            };
            let set = spawn_blocking(judge).await?;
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

#[test]
fn a_feeds_number_decides_whatever_the_dates() {
    let file = |version, number, second| InputFile {
        version,
        revision: Revision::numbered(number),
        dated: Timestamp::from_second(second).unwrap(),
        ..InputFile::default()
    };
    let kept = Kept {
        cluster: "live".into(),
        file: file(5, 18, 50),
        content: None,
    };
    assert!(kept.is_lost("live", Some(&file(9, 17, 90))));
    assert!(!kept.is_lost("live", Some(&file(2, 19, 20))));
}
