//! What a document was written for, its lot and its conflict outlast any restart, and reach the other copy.

use std::sync::Arc;

use disk::{Disk, Format, Log, RealDisk, SimulatedDisk};
use flexgate_documents::{Id, Kept, deliver};
use serde::Serialize;

use crate::exchange::{pair, tell};
use crate::rig::{RULES, Rig, document, held, wait};
use crate::sending::files;
use crate::store::reopen;

/// For each basis, the bytes of its networks.
fn written_for(kept: &Kept, name: &str) -> Vec<String> {
    let holdings = kept.holdings();
    let own = holdings
        .documents()
        .find(|it| it.id.name.to_string() == name);
    let text = |id| String::from_utf8_lossy(&holdings.basis(id).unwrap().bytes).into_owned();
    let bases = own.unwrap().context.bases.iter();
    Vec::from_iter(bases.map(|it| Vec::from_iter(it.of("net.m").map(text)).join(" or ")))
}

/// Accepts it, and retires the networks below it.
async fn take(kept: &Kept, name: &str, text: &str) {
    let new = document(name, text);
    kept.keep(vec![new.clone()]).await.unwrap();
    kept.accept(vec![new.id]).await.unwrap();
    let holdings = kept.holdings();
    let old = holdings
        .of("net.m")
        .filter(|it| holdings.is_passed(&it.id.name));
    kept.retire(old.map(|it| it.id.clone()).collect())
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_list_is_for_the_model_in_its_request_or_else_for_those_before_its_look() {
    let rig = Rig::new().await;
    take(&rig.kept, "net@1.m", "one").await;
    rig.drop_in("outages@1.csv", "x");
    rig.drop_in("net@2.m", "bad");
    wait(1.0).await;
    rig.send("outages@2.csv", "x").await;
    let lot = files(&[("outages@3.csv", "x"), ("net@3.m", "three")]);
    rig.inlet.send(lot).await;
    rig.send("outages@1.csv", "x").await;
    let found = [1, 2, 3].map(|it| written_for(&rig.kept, &format!("outages@{it}.csv")).concat());
    assert_eq!(found, ["one", "bad or one", "three"]);
}

#[tokio::test(start_paused = true)]
async fn a_late_forecast_is_for_the_model_of_the_revision_below() {
    let (_, kept) = reopen(&SimulatedDisk::new(1)).await;
    for (name, text) in [
        ("net@1.m", "old"),
        ("profiles@1.csv", "a"),
        ("net@2.m", "new"),
    ] {
        take(&kept, name, text).await;
    }
    for number in [3, 5, 2] {
        take(&kept, &format!("profiles@{number}.csv"), "b").await;
    }
    kept.retire(vec![document("profiles@3.csv", "b").id])
        .await
        .unwrap();
    take(&kept, "profiles@4.csv", "c").await;
    assert_eq!(written_for(&kept, "profiles@2.csv"), ["old"]);
    assert_eq!(written_for(&kept, "profiles@4.csv"), ["new"]);
}

#[tokio::test(start_paused = true)]
async fn a_basis_stays_through_a_power_cut_at_any_call_and_goes_with_its_list() {
    for calls in 0..40 {
        let (disk, kept) = reopen(&SimulatedDisk::new(calls.into())).await;
        take(&kept, "net@1.m", "one").await;
        take(&kept, "outages@1.csv", "x").await;
        let next = document("net@2.m", "two");
        disk.fail_after(calls);
        _ = kept.keep(vec![next.clone()]).await;
        _ = kept.accept(vec![next.id]).await;
        _ = kept.retire(vec![document("net@1.m", "one").id]).await;
        let (disk, kept) = reopen(&disk).await;
        kept.mend().await.unwrap();
        take(&kept, "net@3.m", "three").await;
        assert_eq!(
            written_for(&reopen(&disk).await.1, "outages@1.csv"),
            ["one"]
        );
        kept.retire(vec![document("outages@1.csv", "x").id])
            .await
            .unwrap();
        assert_eq!(disk.list("kept/bases").unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_power_cut_leaves_half_a_lot() {
    let mut counts = std::collections::BTreeSet::new();
    for calls in 0..80 {
        let disk = Arc::new(SimulatedDisk::new(calls.into()));
        let rig = Rig::on(disk.clone()).await;
        wait(0.05).await;
        disk.fail_after(calls);
        rig.inlet
            .send(files(&[("net@1.m", "a"), ("outages@1.csv", "b")]))
            .await;
        drop(rig);
        let (disk, kept) = reopen(&disk).await;
        kept.mend().await.unwrap();
        counts.insert(held(&reopen(&disk).await.1).len());
    }
    assert_eq!(counts, [0, 2].into());
}

#[tokio::test]
async fn files_that_are_left_for_a_stopped_process_are_one_lot() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    deliver(
        &*disk,
        &files(&[("net@1.m", "new"), ("outages@1.csv", "b")]),
    )
    .unwrap();
    disk.rename("net@1.m.ready", ".aside").unwrap();
    let rig = Rig::on(disk.clone()).await;
    rig.inlet.look().await;
    assert_eq!(held(&rig.kept), [""; 0]);
    disk.rename(".aside", "net@1.m.ready").unwrap();
    rig.inlet.look().await;
    assert_eq!(written_for(&rig.kept, "outages@1.csv"), ["new"]);
    assert!(
        rig.kept
            .holdings()
            .documents()
            .all(|it| it.context.lot.len() == 2)
    );
}

#[tokio::test(start_paused = true)]
async fn copies_merge_their_bases_and_pass_on_retired_models() {
    let [active, standby] = pair().await;
    take(&standby, "net@1.m", "one").await;
    take(&standby, "outages@1.csv", "x").await;
    take(&standby, "net@2.m", "two").await;
    take(&active, "net@2.m", "two").await;
    take(&active, "outages@1.csv", "x").await;
    tell(&standby, &active, false).await;
    tell(&active, &standby, false).await;
    for (own, other) in [(&active, &standby), (&standby, &active)] {
        assert_eq!(written_for(own, "outages@1.csv"), ["one", "two"]);
        assert!(!other.holdings().inventory().lacks_facts_of(&own.holdings()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_outlasts_restarts_retries_and_moves_until_a_higher_revision() {
    let disk = Arc::new(SimulatedDisk::new(1));
    let rig = Rig::on(disk.clone()).await;
    for (name, text, code) in [
        ("1", "a", 200),
        ("5", "a", 200),
        ("1", "b", 409),
        ("5", "a", 200),
    ] {
        assert_eq!(
            rig.send(&format!("outages@{name}.csv"), text).await.code(),
            code
        );
    }
    let restarted = Rig::on(Arc::new(disk.after_power_cut())).await;
    let moved = Rig::on(Arc::new(SimulatedDisk::new(2))).await;
    tell(&restarted.kept, &moved.kept, false).await;
    for rig in [restarted, moved] {
        for (name, alarms) in [
            ("outages@5.csv", 1),
            ("outages@4.csv", 1),
            ("outages@6.csv", 0),
        ] {
            rig.send(name, "a").await;
            assert_eq!(rig.inlet.troubles().borrow().alarms.len(), alarms, "{name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_learns_the_names_that_were_retired_before_it() {
    let [old, new] = pair().await;
    old.begin(vec![document("net@0.m", "first")]).await.unwrap();
    for number in 1..5 {
        take(&old, &format!("net@{number}.m"), "x").await;
    }
    tell(&old, &new, false).await;
    tell(&old, &new, false).await;
    assert!(new.holdings().is_accepted(&document("net@2.m", "x").id));
    assert_eq!(
        old.holdings()
            .unknown_in(&new.holdings().inventory(), |_| true),
        []
    );
}

#[tokio::test(start_paused = true)]
async fn an_index_of_version_1_opens_and_its_lists_are_for_the_model_in_force() {
    #[derive(Serialize)]
    #[expect(dead_code)]
    enum Fact {
        Moving,
        Begun,
        Shared,
        Accepted(Id),
    }
    let (disk, kept) = reopen(&SimulatedDisk::new(1)).await;
    let all = [
        ("net@1.m", "one"),
        ("outages@1.csv", "x"),
        ("net@2.m", "refused"),
    ];
    let all = all.map(|it| document(it.0, it.1));
    kept.keep(all.to_vec()).await.unwrap();
    let [network, list, _] = all.map(|it| Fact::Accepted(it.id));
    let (name, version) = ("document index", 1);
    let facts = [Fact::Begun, network, list];
    Log::create(&*disk, "kept/index", Format { name, version }, &facts, 0).unwrap();
    let kept = Kept::open(disk.clone(), RULES).await.unwrap();
    take(&kept, "net@3.m", "three").await;
    assert_eq!(
        written_for(&reopen(&disk).await.1, "outages@1.csv"),
        ["one"]
    );
}
