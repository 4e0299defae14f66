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

#[tokio::test]
async fn pages_that_have_rotted_in_an_archive_are_mended_from_a_copy_that_goes() {
    let active = Rig::with_readings();
    let proof = prove(&active).await;
    (active.station.archive(1, proof.private.clone()).await).unwrap();
    let copies = Copies::new(active, Rig::new()).await;
    let is_sound = |rig: &Rig| proves(rig, "cycle-1.proof", &proof);
    copies.ship_until(is_sound).await;

    let (station, wanted) = (&copies.active.station, [Digest::of(&proof.private)].into());
    let pages = copies.active.folder.path().join("archive/pages");
    let packs = Vec::from_iter(fs::read_dir(pages).unwrap().map(|it| it.unwrap().path()));
    let damages: [fn(&std::path::Path); 2] = [
        |it| fs::write(it, vec![7; it.metadata().unwrap().len() as usize / 2]).unwrap(),
        |it| fs::remove_file(it).unwrap(),
    ];
    for (homes, damage) in (0..).zip(damages) {
        packs.iter().for_each(|it| damage(it));
        assert!(!is_sound(&copies.active));
        let mend = || station.mend_from(station.pair.as_ref().unwrap(), ("b", homes), &wanted);
        assert!(mend().await.is_err(), "it has yet to read them again");
        mend().await.unwrap();
        assert!(is_sound(&copies.active));
    }
}
