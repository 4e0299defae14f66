use std::sync::Arc;

use disk::{Disk, SimulatedDisk};
use flexgate_documents::{Document, Holdings, Kept, REMEMBERED, Revision, read_plain};

use crate::rig::{RULES, at, document, held, write};

pub async fn reopen(disk: &SimulatedDisk) -> (Arc<SimulatedDisk>, Arc<Kept>) {
    let disk = Arc::new(disk.after_power_cut());
    (disk.clone(), Kept::open(disk, RULES).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn what_has_shown_outlasts_a_power_cut_at_any_call() {
    for (calls, seed) in (0..60).flat_map(|calls| (0..4).map(move |seed| (calls, seed))) {
        let (disk, kept) = reopen(&SimulatedDisk::new(seed)).await;
        disk.fail_after(calls);
        let mut last = None;
        for number in 1..=4 {
            let next = document(&format!("meter@{number}.csv"), &number.to_string());
            _ = kept.keep(vec![next.clone()]).await;
            _ = kept.accept(vec![next.id.clone()]).await;
            _ = kept.retire(Vec::from_iter(last.replace(next.id))).await;
        }
        let (before, after) = (kept.holdings(), reopen(&disk).await.1.holdings());
        for id in before.ids("meter.csv") {
            assert!(after.knows(&id), "{calls} {id:?}");
            assert!(!before.is_accepted(&id) || after.is_accepted(&id));
            assert!(!before.is_retired(&id) || after.is_retired(&id));
        }
        assert_eq!(after.lost().count(), 0);
        assert!(calls < 59 || held(&kept) == ["meter@4.csv=4"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_start_that_is_cut_short_leaves_the_plain_files_or_moves_them_all() {
    let names = ["area.toml", "outages.csv", "models/net.m"].map(String::from);
    for calls in 0..30 {
        let (disk, kept) = reopen(&SimulatedDisk::new(calls.into())).await;
        names.iter().for_each(|it| write(&*disk, it, "old"));
        let begin = async |kept: &Kept| {
            let plain = read_plain(kept.disk(), names.to_vec(), at(5)).await?;
            kept.begin(plain).await
        };
        disk.fail_after(calls);
        _ = begin(&kept).await;
        let (disk, kept) = reopen(&disk).await;
        let mut settings = "area@0.toml=old";
        if !kept.holdings().has_begun() {
            settings = "area@0.toml=mended";
            write(&*disk, "area.toml", "mended");
            begin(&kept).await.unwrap();
        }
        let all = [settings, "models/net@0.m=old", "outages@0.csv=old"];
        assert_eq!(held(&reopen(&disk).await.1), all, "{calls}");
        assert_eq!(disk.list("").unwrap(), [""; 0]);
        assert!(disk.exists("models/net.m").unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn no_retry_freshens_a_document() {
    let (disk, kept) = reopen(&SimulatedDisk::new(1)).await;
    for second in [100, 200, 50, 300] {
        let arrived = at(second);
        let retry = Document {
            arrived,
            ..document("meter@1.csv", "a")
        };
        kept.keep(vec![retry]).await.unwrap();
    }
    let holdings = reopen(&disk).await.1.holdings();
    assert_eq!(
        Vec::from_iter(holdings.documents().map(|it| it.arrived)),
        [at(50)]
    );
}

#[tokio::test(start_paused = true)]
async fn the_store_stays_bounded_and_remembers_the_highest() {
    let (disk, kept) = reopen(&SimulatedDisk::new(1)).await;
    let overshot = document("meter@999999.csv", "x");
    kept.retire(vec![overshot.id]).await.unwrap();
    let mut most = 0;
    for day in 0..5 * REMEMBERED / 96 {
        let name = |it| document(&format!("meter@{}.csv", 1 + day * 96 + it), "row");
        let documents = Vec::from_iter((0..96).map(name));
        let ids = Vec::from_iter(documents.iter().map(|it| it.id.clone()));
        kept.keep(documents).await.unwrap();
        kept.accept(ids.clone()).await.unwrap();
        kept.retire(ids).await.unwrap();
        most = most.max(u64::MAX - disk.free_bytes().unwrap());
    }
    // Two records of under 70 bytes for each, and the index may double.
    assert!(most < (4 * 70 * REMEMBERED + (96 << 10)) as u64, "{most}");
    assert_eq!(disk.list("kept").unwrap(), ["index"]);
    let holdings = reopen(&disk).await.1.holdings();
    assert_eq!(holdings.ids("meter.csv").count(), REMEMBERED);
    assert_eq!(
        holdings.highest("meter.csv"),
        Some(Revision::numbered(999_999))
    );
}

#[tokio::test(start_paused = true)]
async fn a_damaged_document_is_lost_until_it_or_a_higher_one_comes() {
    for cure in ["outages@2.csv", "outages@3.csv"] {
        let (disk, kept) = reopen(&SimulatedDisk::new(1)).await;
        let list = document("outages@2.csv", "b1");
        kept.keep(vec![list.clone()]).await.unwrap();
        kept.accept(vec![list.id.clone()]).await.unwrap();
        disk.corrupt("kept/2_").unwrap();
        let (disk, kept) = reopen(&disk).await;
        kept.mend().await.unwrap();
        let holdings = Holdings::read(&*disk).unwrap();
        assert_eq!(Vec::from_iter(holdings.lost()), [&list.id]);
        assert_eq!(holdings.highest("outages.csv"), Some(Revision::numbered(2)));
        let cure = document(cure, "b1");
        kept.keep(vec![cure.clone()]).await.unwrap();
        kept.accept(vec![cure.id]).await.unwrap();
        assert_eq!(reopen(&disk).await.1.holdings().lost().count(), 0);
    }
}
