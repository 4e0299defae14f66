//! An area's own files: what it keeps, what it removes, and whose folders it may use.

mod uploader;

use super::*;

impl Rig {
    async fn prove(&self) -> Proof {
        let case = self.station.input(&setting(0)).await.study.unwrap().day;
        self.station.summarise(&case, None).await.unwrap()
    }

    fn packs(&self) -> Vec<PathBuf> {
        let files = self.station.solver.pages.read_dir().unwrap();
        files.map(|file| file.unwrap().path()).collect()
    }

    async fn reprove(&self, cycle: u64, proof: Proof) {
        self.station.archive(cycle, proof.private).await.unwrap();
        let file = format!("archive/cycle-{cycle}.proof");
        reprove(&self.folder.path().join(file)).unwrap();
    }
}

#[tokio::test]
async fn no_summary_rests_on_pages_that_are_lost_or_damaged() {
    let rig = Rig::with_readings();
    rig.prove().await;
    for pack in rig.packs() {
        let mut bytes = fs::read(&pack).unwrap();
        bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
        fs::write(pack, bytes).unwrap();
    }
    rig.reprove(1, rig.prove().await).await;
    fs::remove_dir_all(&rig.station.solver.pages).unwrap();
    rig.reprove(2, rig.prove().await).await;
}

#[tokio::test]
async fn pages_that_were_copied_at_the_gate_are_checked_and_moved_in_or_else_go_at_the_next() {
    use std::os::unix::fs::MetadataExt;
    let rig = Rig::with_readings();
    let files = |folder: &str| {
        let all = rig
            .folder
            .path()
            .join(folder)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        BTreeMap::from_iter(all.map(|it| (it.metadata().unwrap().ino(), it.path())))
    };
    let freeze = async |cycle, forecast_share| {
        rig.put("profiles.csv", &forecast([forecast_share; 20]));
        let (proof, store) = (
            rig.prove().await,
            store::Store::new(rig.station.around.disk.clone()),
        );
        let summary = Digest::of(&proof.summary);
        store
            .save_proof(cycle, summary, &proof.private)
            .await
            .unwrap();
        rig.station.copy_early((cycle, summary)).unwrap();
        (proof, files("archive/early"))
    };
    let (_, skipped) = freeze(1, 0.3).await;
    assert!(!skipped.is_empty() && files("archive/pages").is_empty());
    let (named, early) = freeze(2, 0.7).await;
    assert!(!early.is_empty() && skipped.values().all(|it| !it.exists()));

    early
        .values()
        .for_each(|it| fs::write(it, "rotten").unwrap());
    rig.reprove(2, named).await;
    assert!(files("archive/pages").keys().eq(early.keys()) && files("archive/early").is_empty());
}

#[tokio::test]
async fn damage_in_the_state_never_replaces_an_archived_page() {
    let rig = Rig::with_readings();
    rig.reprove(1, rig.prove().await).await;
    let pack = rig.packs().remove(0);
    // The next summary keeps one of the two periods, and the page of the other is then damaged.
    rig.put("profiles.csv", &forecast([0.5, 1.0, 1.0, 1.0]));
    let second = rig.prove().await;
    let index = archive::PrivateProof::decode("", &second.private)
        .unwrap()
        .evidence;
    let evidence = certificate::Evidence::from_bytes(&index, pack.parent()).unwrap();
    let mut bytes = vec![0; pack.metadata().unwrap().len() as usize + 1];
    for (_, at, page) in evidence.intact_pages().filter(|it| pack.ends_with(it.0)) {
        bytes[at as usize..][..page.len()].copy_from_slice(&page);
    }
    assert!(bytes.iter().any(|it| *it != 0));
    fs::write(&pack, bytes).unwrap();
    rig.reprove(2, second).await;
    reprove(&rig.folder.path().join("archive/cycle-1.proof")).unwrap();
}

#[tokio::test]
async fn pages_stay_only_while_a_saved_proof_or_the_process_needs_them() {
    let rig = Rig::with_readings();
    let saved = rig.prove().await;
    let users = rig.station.solver.pages.join("pages-of-mine.txt");
    fs::write(&users, "").unwrap();
    disk::replace(&*rig.station.around.disk, "proofs/1", &saved.private).unwrap();
    for tenths in 1..9 {
        rig.put("profiles.csv", &forecast([f64::from(tenths) / 10.0; 20]));
        rig.prove().await;
    }
    assert!(
        rig.packs().len() <= 4 && users.exists(),
        "{:?}",
        rig.packs()
    );
    rig.reprove(1, saved).await;
}

#[tokio::test]
async fn a_cycle_that_comes_again_replaces_no_proof() {
    let rig = Rig::with_readings();
    let first = rig.prove().await;
    let aside = format!("archive/cycle-1-{:.12}.proof", Digest::of(&first.private));
    rig.reprove(1, first).await;
    rig.put("profiles.csv", &forecast([0.5; 20]));
    rig.reprove(1, rig.prove().await).await;
    reprove(&rig.folder.path().join(aside)).unwrap();
}

#[test]
fn folders_that_must_differ_are_checked_at_the_start() {
    let rig = Rig::new();
    let cause = |area, change: fn(&mut Config)| {
        let mut config = rig.station.config.clone();
        change(&mut config);
        config.claim_folders(area).err().unwrap().to_string()
    };
    let in_folder = |it: &mut Config| it.outputs = Some(it.state.join(".."));
    assert!(cause("a", in_folder).contains("would replace its devices.csv"));
    let in_state = |it: &mut Config| it.archive = Some(it.state.clone());
    assert!(cause("a", in_state).contains("archive and state must differ"));
    let claim = rig.station.config.claim_folders("a").unwrap();
    assert!(cause("a", |_| ()).contains("another process is using"));
    drop(claim);
    assert!(cause("b", |_| ()).contains("belongs to area a"));
    assert!(cause("b", |it| it.state.push("b")).contains("kept belongs to area a"));
    let apart = |it: &mut Config| {
        [&mut it.state, &mut it.folder]
            .into_iter()
            .for_each(|it| it.push("c"))
    };
    assert!(cause("b", apart).contains("archive belongs to area a"));
}

/// How many of its two periods an area proves after a restart, if `change` came while it was down.
async fn proved_after_restart(change: impl FnOnce(&Rig)) -> u64 {
    let mut rig = Rig::with_readings();
    let saved = rig.prove().await;
    disk::replace(&*rig.station.around.disk, "proofs/1", &saved.private).unwrap();
    assert_eq!(rig.station.solver.periods_proved(), 2);
    change(&rig);
    rig.restart();
    rig.reprove(1, rig.prove().await).await;
    rig.station.solver.periods_proved()
}

fn flip_bit(file: &std::path::Path, at: impl Fn(usize) -> usize) {
    let mut bytes = fs::read(file).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a_restart_proves_only_the_periods_that_have_changed() {
    assert_eq!(proved_after_restart(|_| ()).await, 0);
    let cloud = |rig: &Rig| rig.put("profiles.csv", &forecast([1.0, 0.5, 1.0, 1.0]));
    assert_eq!(proved_after_restart(cloud).await, 1);
    let network = |rig: &Rig| rig.put("network.m", &NETWORK.replace("1.1 0.9", "1.09 0.9"));
    assert_eq!(proved_after_restart(network).await, 2);
}

#[tokio::test]
async fn a_restart_proves_again_whatever_is_damaged() {
    let page = |rig: &Rig| flip_bit(&rig.packs()[0], |_| 0);
    assert_eq!(proved_after_restart(page).await, 1);
    let notes = |rig: &Rig| flip_bit(&rig.folder.path().join("state/proved-periods"), |it| it / 2);
    assert_eq!(proved_after_restart(notes).await, 2);
    let pages = |rig: &Rig| fs::remove_dir_all(&rig.station.solver.pages).unwrap();
    assert_eq!(proved_after_restart(pages).await, 2);
}
