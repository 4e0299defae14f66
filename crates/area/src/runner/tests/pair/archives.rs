//! Each archive of a pair gets every proof that either has.

use super::*;

async fn prove(rig: &Rig) -> Proof {
    let case = rig.station.input(&setting(0)).await.study.unwrap().day;
    rig.station.summarise(&case, None).await.unwrap()
}

fn proves(rig: &Rig, name: &str, proof: &Proof) -> bool {
    let found = reprove(&rig.folder.path().join("archive").join(name));
    found.is_ok_and(|it| it.2 == Digest::of(&proof.summary))
}

#[tokio::test]
async fn both_archives_get_every_proof_and_the_active_copys_keeps_a_shared_name() {
    let (active, standby) = (Rig::with_readings(), Rig::with_readings());
    let (standing, other) = (prove(&active).await, prove(&standby).await);
    for (rig, cycle, proof) in [
        (&active, 2, &standing),
        (&standby, 1, &other),
        (&standby, 2, &other),
    ] {
        rig.station
            .archive(cycle, proof.private.clone())
            .await
            .unwrap();
    }
    let copies = Copies::new(active, standby).await;
    let is_done = |standby: &Rig| {
        proves(standby, "cycle-2.proof", &standing)
            && proves(&copies.active, "cycle-1.proof", &other)
    };
    copies.ship_until(is_done).await;
}
