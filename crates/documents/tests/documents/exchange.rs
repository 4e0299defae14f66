use std::sync::Arc;

use disk::SimulatedDisk;
use flexgate_documents::{Kept, REMEMBERED};

use crate::rig::{RULES, document, held};

pub async fn pair() -> [Arc<Kept>; 2] {
    let open = |seed| Kept::open(Arc::new(SimulatedDisk::new(seed)), RULES);
    [open(1).await.unwrap(), open(2).await.unwrap()]
}

/// Gives the number of documents that were new to the receiver.
pub async fn tell(from: &Kept, to: &Kept, loses_documents: bool) -> usize {
    let (own, theirs) = (from.holdings(), to.holdings().inventory());
    let mut lacking = own.lacking_in(&theirs);
    lacking.retain(|it| !loses_documents && !to.holdings().knows(&it.id));
    let count = lacking.len();
    to.keep(lacking).await.unwrap();
    let spent = [own.unknown_in(&theirs, |_| true), own.spent_in(&theirs)];
    (to.follow(&own.inventory(), spent.concat()).await).unwrap();
    let wanted = to.holdings().bases_wanted_from(&own.inventory());
    to.keep_bases(own.batch(&wanted, 1 << 20)).await.unwrap();
    count
}

/// As a role does with a list: only the highest counts.
async fn judge(kept: &Kept) {
    let mut ids = Vec::from_iter(kept.holdings().documents().map(|it| it.id.clone()));
    kept.accept(Vec::from_iter(ids.pop())).await.unwrap();
    kept.retire(ids).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_standby_drops_a_document_only_once_it_has_the_one_that_replaced_it() {
    let [active, standby] = pair().await;
    for (name, loses_documents) in [("outages@1.csv", false), ("outages@2.csv", true)] {
        active.keep(vec![document(name, "x")]).await.unwrap();
        judge(&active).await;
        tell(&active, &standby, loses_documents).await;
        assert_eq!(held(&standby), ["outages@1.csv=x"]);
    }
    tell(&active, &standby, false).await;
    assert_eq!(
        standby.holdings().inventory(),
        active.holdings().inventory()
    );
    assert!(standby.holdings().is_shared());
}

#[tokio::test(start_paused = true)]
async fn copies_stop_trading_documents_that_one_has_forgotten() {
    let [active, standby] = pair().await;
    let lists = |numbers: std::ops::Range<usize>| {
        Vec::from_iter(numbers.map(|it| document(&format!("outages@{it}.csv"), "x")))
    };
    standby.keep(lists(1..50)).await.unwrap();
    active.keep(lists(1..REMEMBERED + 100)).await.unwrap();
    judge(&active).await;
    let mut traded = Vec::new();
    for _ in 0..3 {
        let up = tell(&standby, &active, false).await;
        judge(&active).await;
        traded.push([up, tell(&active, &standby, false).await]);
    }
    assert_eq!(traded, [[49, 1], [0, 0], [0, 0]]);
    assert_eq!(held(&standby), held(&active));
}

#[tokio::test(start_paused = true)]
async fn other_bytes_under_one_revision_are_a_dispute_at_both_copies() {
    let [one, other] = pair().await;
    one.keep(vec![document("outages@1.csv", "a")])
        .await
        .unwrap();
    other
        .keep(vec![document("outages@1.csv", "b")])
        .await
        .unwrap();
    tell(&one, &other, false).await;
    tell(&other, &one, false).await;
    let name = "outages@1.csv".parse().unwrap();
    assert!(one.holdings().is_disputed(&name) && other.holdings().is_disputed(&name));
}
