//! The archive's object store: nothing is pruned that it hasn't given back whole.

mod seeded;

use std::ops::Range;
use std::path::Path;

use ::proofs::uploader::{ArchiveUploader, retrieve};
use bytes::Bytes;
use futures::future::BoxFuture;
use objects::Store;

use super::*;

impl Rig {
    fn store(&self) -> objects::Config {
        objects::Config {
            folder: Some(self.folder.path().join("store")),
            ..Default::default()
        }
    }

    fn uploader(&self) -> ArchiveUploader {
        ArchiveUploader::open("t", self.uploader_config().upload_settings())
            .unwrap()
            .unwrap()
    }

    fn uploader_config(&self) -> Config {
        fs::create_dir_all(self.folder.path().join("store")).unwrap();
        let mut config = self.station.config.clone();
        (config.archive_store, config.archive_days) = (Some(self.store()), Some(2.0));
        config
    }

    /// As after days in which the area was down, and its state dropped these pages.
    fn age_the_archive(&self) {
        for file in files_in(&self.folder.path().join("archive")) {
            let file = fs::File::open(file).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        fs::rename(
            &self.station.solver.pages,
            self.folder.path().join("dropped"),
        )
        .unwrap();
    }

    fn retrieve(&self, cycle: u64) -> anyhow::Result<()> {
        let out = tempfile::tempdir().unwrap();
        let proof = retrieve(
            &self.store(),
            "t",
            &format!("cycle-{cycle}.proof"),
            out.path(),
        )?;
        reprove(&proof).unwrap();
        Ok(())
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
    (paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] })).collect()
}

#[tokio::test]
async fn a_proof_with_a_page_that_cannot_be_read_is_a_fault_and_is_not_pruned() {
    let rig = Rig::with_readings();
    rig.reprove(1, rig.prove().await).await;
    let archive = rig.folder.path().join("archive");
    let pack = files_in(&archive.join("pages")).remove(0);
    let sound = fs::read(&pack).unwrap();
    fs::write(&pack, [&[!sound[0]], &sound[1..]].concat()).unwrap();
    rig.age_the_archive();
    let mut uploader = rig.uploader();
    let outcome = uploader.tidy();
    assert!(pack.exists() && archive.join("cycle-1.proof").exists());
    assert!(outcome.is_err() && rig.retrieve(1).is_err());

    fs::write(&pack, sound).unwrap();
    uploader.tidy().unwrap();
    assert!(!archive.join("cycle-1.proof").exists());
    rig.retrieve(1).unwrap();
}

/// Does something before each read.
struct Meanwhile<F>(Arc<dyn Store>, F);

impl<F: Fn() + Send + Sync + 'static> Store for Meanwhile<F> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn put(&self, key: &str, bytes: Bytes) -> BoxFuture<'_, std::io::Result<()>> {
        self.0.put(key, bytes)
    }

    fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> BoxFuture<'_, std::io::Result<Option<Bytes>>> {
        self.1();
        self.0.get(key, part)
    }
}

#[tokio::test]
async fn a_proof_that_is_archived_during_a_pruning_keeps_its_pages() {
    let rig = Rig::with_readings();
    rig.reprove(1, rig.prove().await).await;
    let (second, folder) = (rig.prove().await.private, rig.folder.path().to_owned());
    rig.age_the_archive();
    let (mut uploader, area) = (rig.uploader(), rig.station.area.clone());
    let archive = move || {
        archive::keep(
            &folder.join("archive"),
            &area,
            2,
            &second,
            &folder.join("dropped"),
        )
        .unwrap();
    };
    uploader.use_store(Arc::new(Meanwhile(rig.store().open().unwrap(), archive)));
    uploader.tidy().unwrap();
    assert!(!rig.folder.path().join("archive/cycle-1.proof").exists());
    reprove(&rig.folder.path().join("archive/cycle-2.proof")).unwrap();
}

#[tokio::test]
async fn whatever_a_store_loses_is_sent_again() {
    let rig = Rig::with_readings();
    let (mut uploader, store) = (rig.uploader(), rig.folder.path().join("store/t"));
    for cycle in 1..=3 {
        rig.reprove(cycle, rig.prove().await).await;
    }
    uploader.tidy().unwrap();
    fs::remove_file(store.join("cycle-2.proof")).unwrap();
    uploader.tidy().unwrap();
    rig.retrieve(2).unwrap();
    fs::write(&files_in(&store.join("pages"))[0], "rot").unwrap();
    (0..15).for_each(|_| uploader.tidy().unwrap());
    (1..=3).for_each(|cycle| rig.retrieve(cycle).unwrap());
}

#[tokio::test]
async fn a_new_proof_is_stored_whole_though_the_store_has_lost_the_pages_that_it_shares() {
    let rig = Rig::with_readings();
    let mut uploader = rig.uploader();
    rig.reprove(1, rig.prove().await).await;
    uploader.tidy().unwrap();
    fs::remove_dir_all(rig.folder.path().join("store/t/pages")).unwrap();
    rig.reprove(2, rig.prove().await).await;
    uploader.tidy().unwrap();
    rig.retrieve(2).unwrap();
}

#[tokio::test]
async fn a_new_proof_does_not_wait_for_a_backlog() {
    let rig = Rig::with_readings();
    rig.reprove(1, rig.prove().await).await;
    let folder = rig.folder.path().to_owned();
    let proof = move |at: &str, cycle| folder.join(format!("{at}/cycle-{cycle}.proof"));
    for cycle in 2..=4 {
        fs::copy(proof("archive", 1), proof("archive", cycle)).unwrap();
    }
    let archive = move || {
        if !proof("archive", 5).exists() {
            fs::copy(proof("archive", 1), proof("archive", 5)).unwrap();
        }
        assert!(proof("store/t", 5).exists() || !proof("store/t", 2).exists());
    };
    let mut uploader = rig.uploader();
    uploader.stint = Duration::ZERO;
    uploader.use_store(Arc::new(Meanwhile(rig.store().open().unwrap(), archive)));
    uploader.tidy().unwrap();
    (1..=5).for_each(|cycle| rig.retrieve(cycle).unwrap());
}

#[tokio::test]
async fn a_stored_proof_keeps_its_name_against_a_copy_that_is_unsure_and_regains_it_from_any() {
    let (live, other) = (Rig::with_readings(), Rig::with_readings());
    live.reprove(1, live.prove().await).await;
    other.put("profiles.csv", &forecast([0.5; 4]));
    other.reprove(1, other.prove().await).await;
    let stored = || fs::read(live.folder.path().join("store/t/cycle-1.proof")).unwrap();
    let (mut uploader, mut others) = (live.uploader(), other.uploader());
    uploader.tidy().unwrap();
    let right = stored();
    others.use_store(live.store().open().unwrap());
    for is_sure in [false, true] {
        others.may_take_names = Box::new(move || is_sure);
        others.tidy().unwrap();
        assert_eq!(stored() != right, is_sure);
    }
    (0..5).for_each(|_| uploader.tidy().unwrap());
    assert!(stored() == right);
}
