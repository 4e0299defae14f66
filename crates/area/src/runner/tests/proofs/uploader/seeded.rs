//! Seeded histories of an archive that is pruned while its store fails, lies, goes back and is replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Of its calls, this share fail, or else lose or garble their object.
struct Unwell(Arc<dyn Store>, Mutex<ChaCha8Rng>, f64);

impl Unwell {
    fn fault(&self) -> Option<u8> {
        let random = &mut *lock(&self.1);
        (random.random_bool(self.2)).then(|| random.random_range(0..3))
    }
}

impl Store for Unwell {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn put(&self, key: &str, bytes: Bytes) -> BoxFuture<'_, std::io::Result<()>> {
        match self.fault() {
            None => self.0.put(key, bytes),
            Some(0) => async { Err(std::io::ErrorKind::StorageFull.into()) }.boxed(),
            Some(1) => async { Ok(()) }.boxed(),
            Some(_) => {
                let key = key.to_owned();
                async move {
                    // A store replaces an object whole, so only a new one can be cut short.
                    let is_new = self.0.get(&key, None).await?.is_none();
                    self.0.put(&key, bytes.slice(usize::from(is_new)..)).await
                }
                .boxed()
            }
        }
    }

    fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> BoxFuture<'_, std::io::Result<Option<Bytes>>> {
        match self.fault() {
            None => self.0.get(key, part),
            Some(0) => async { Err(std::io::ErrorKind::TimedOut.into()) }.boxed(),
            Some(1) => async { Ok(None) }.boxed(),
            Some(_) => async { Ok(Some("garbled".into())) }.boxed(),
        }
    }
}

struct History {
    rig: Rig,
    random: ChaCha8Rng,
    uploader: ArchiveUploader,
    /// The last is in use. The manual says to keep the others.
    stores: Vec<objects::Config>,
    /// By name, every proof that was archived.
    proofs: BTreeMap<String, Vec<u8>>,
    /// What the store had after the last pruning. It answers for those, and may lose any other.
    entrusted: BTreeSet<PathBuf>,
}

impl History {
    fn path(&self, name: &str) -> PathBuf {
        self.rig.folder.path().join(name)
    }

    fn store(&self) -> &objects::Config {
        self.stores.last().unwrap()
    }

    fn objects(&self) -> BTreeSet<PathBuf> {
        BTreeSet::from_iter(files_in(self.store().folder.as_ref().unwrap()))
    }

    fn count_pruned(&self) -> usize {
        let is_pruned = |name: &&String| !self.path("archive").join(name).exists();
        self.proofs.keys().filter(is_pruned).count()
    }

    /// Gives what archives it. One of its periods is the last proof's, so they share pages.
    async fn prove(&mut self) -> impl Fn() + Send + Sync + use<> {
        let cycle = self.proofs.len() as u64 + 1;
        let loads = [0.5 + cycle as f64 / 100.0, 1.0, 1.0, 1.0];
        self.rig.put("profiles.csv", &forecast(loads));
        let (proof, pages) = (self.rig.prove().await.private, self.path("pages"));
        fs::create_dir_all(&pages).unwrap();
        for pack in self.rig.packs() {
            fs::copy(&pack, pages.join(pack.file_name().unwrap())).unwrap();
        }
        (self.proofs).insert(format!("cycle-{cycle}.proof"), proof.to_vec());
        let (archive, area) = (self.path("archive"), self.rig.station.area.clone());
        let once = std::sync::Once::new();
        move || once.call_once(|| archive::keep(&archive, &area, cycle, &proof, &pages).unwrap())
    }

    fn let_days_pass(&self) {
        for file in files_in(&self.path("archive")) {
            let file = fs::File::open(file).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
    }

    fn harm_store(&mut self) {
        match self.random.random_range(0..6) {
            0 => {
                let folder = self.path(&format!("store-{}", self.stores.len()));
                fs::create_dir(&folder).unwrap();
                self.stores.push(objects::Config {
                    folder: Some(folder),
                    ..Default::default()
                });
            }
            kind => {
                for object in self.objects().difference(&self.entrusted) {
                    match (kind, object.extension().is_none()) {
                        (1, _) | (2, true) => fs::remove_file(object).unwrap(),
                        (3, true) | (4, false) => fs::write(object, "rot").unwrap(),
                        _ => {}
                    }
                }
            }
        }
    }

    /// Returns whether it found no fault.
    fn look(&mut self, store: Arc<dyn Store>, prunes: bool) -> bool {
        self.uploader.use_store(store);
        self.uploader
            .keep_for(prunes.then_some(Duration::from_hours(48)));
        let outcome = self.uploader.tidy();
        if prunes {
            self.entrusted = self.objects();
        }
        outcome.is_ok()
    }

    async fn take_a_step(&mut self) {
        let archive = self.prove().await;
        archive();
        self.let_days_pass();
        if self.random.random() {
            self.look(self.store().open().unwrap(), false);
        }
        self.harm_store();
        let (mut store, mut unreadable) = (self.store().open().unwrap(), Vec::new());
        match self.random.random_range(0..4) {
            0 => {
                let random = ChaCha8Rng::seed_from_u64(self.random.random());
                store = Arc::new(Unwell(store, random.into(), 0.2));
            }
            1 => store = Arc::new(Meanwhile(store, self.prove().await)),
            2 => {
                for pack in files_in(&self.path("archive/pages")) {
                    let sound = fs::read(&pack).unwrap();
                    fs::write(&pack, vec![0; sound.len()]).unwrap();
                    unreadable.push((pack, sound));
                }
            }
            _ => {}
        }
        self.look(store, true);
        for (pack, sound) in unreadable.iter().filter(|it| it.0.exists()) {
            fs::write(pack, sound).unwrap();
        }
    }

    fn first_lost(&self) -> Option<&String> {
        let lost = self.proofs.iter().find(|(name, proof)| {
            let is_whole =
                |at: PathBuf| fs::read(&at).is_ok_and(|it| it == **proof) && reprove(&at).is_ok();
            let is_in = |store| {
                let out = tempfile::tempdir().unwrap();
                retrieve(store, "t", name, out.path()).is_ok_and(is_whole)
            };
            !(is_whole(self.path("archive").join(name)) || self.stores.iter().any(is_in))
        });
        lost.map(|it| it.0)
    }
}

#[tokio::test]
async fn no_history_of_faults_and_prunings_loses_a_proof() {
    for seed in 0..8 {
        let rig = Rig::with_readings();
        // As after an outage, `state` holds none of the archive's pages.
        let mut config = rig.uploader_config();
        config.state = rig.folder.path().join("emptied");
        let mut history = History {
            random: ChaCha8Rng::seed_from_u64(seed),
            uploader: ArchiveUploader::open("t", config.upload_settings())
                .unwrap()
                .unwrap(),
            stores: vec![rig.store()],
            proofs: BTreeMap::new(),
            entrusted: BTreeSet::new(),
            rig,
        };
        for step in 0..5 {
            history.take_a_step().await;
            assert_eq!(history.first_lost(), None, "seed {seed}, step {step}");
        }
        history.let_days_pass();
        assert!(
            history.look(history.store().open().unwrap(), true),
            "seed {seed}"
        );
        assert_eq!(history.count_pruned(), history.proofs.len(), "seed {seed}");
        assert_eq!(history.first_lost(), None, "seed {seed}");
    }
}
