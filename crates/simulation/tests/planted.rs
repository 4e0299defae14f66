//! The checks can fail: for each promise, a planted bug is caught.

use std::ops::Range;
use std::time::Duration;

use flexgate_simulation::{
    Loss, Verdict, Withheld, World, simulate, simulate_deliveries, simulate_documents,
    simulate_lack, simulate_moves, simulate_pieces, simulate_stale_return,
    simulate_stranded_document,
};
use objects::Condition;
use planted::Bug;
use promises::Promise;
use protocol::{Error, Role, Submission};
use rayon::prelude::*;
use registry::{Holding, Packs};
use summary::Summary;

const REPLICAS: [&str; 3] = ["registry-1", "registry-2", "registry-3"];
const LIMIT: Duration = Duration::from_secs(15);
const SEEDS: Range<u64> = 0..20;

/// Tries seeds in turn until the checker names the promise.
fn assert_caught(bug: Bug, promise: Promise) {
    planted::plant(Some(bug));
    let breaks_it = |&seed: &u64| {
        // A bug may also trip one of Raft's own assertions, which isn't the checker's doing.
        let verdict = std::panic::catch_unwind(|| simulate(seed)).unwrap_or_default();
        verdict.violations.iter().any(|it| it.promise == promise)
    };
    let seed = (0..1000).find(breaks_it);
    planted::plant(None);
    println!(
        "{bug:?} is caught by seed {}",
        seed.expect("it is never caught")
    );
}

#[test]
fn a_payload_acknowledged_before_its_sync_is_caught() {
    assert_caught(Bug::PayloadAcknowledgedBeforeSync, Promise::Saved);
}

#[test]
fn unchecked_sets_are_caught() {
    assert_caught(Bug::SetsUnchecked, Promise::Named);
}

#[test]
fn an_ignored_withdrawal_is_caught() {
    assert_caught(Bug::WithdrawalIgnored, Promise::Fallback);
}

#[test]
fn a_changed_schedule_is_caught() {
    assert_caught(Bug::ScheduleChanged, Promise::Immutable);
}

#[test]
fn a_forgotten_result_is_caught() {
    assert_caught(Bug::ResultForgotten, Promise::Reported);
}

#[test]
fn a_vote_after_a_rollback_is_caught() {
    assert_caught(Bug::VoteAfterWipe, Promise::Recovery);
}

#[test]
fn a_vote_before_the_payloads_are_back_is_caught() {
    assert_caught(Bug::VoteBeforePayloads, Promise::Recovery);
}

#[test]
fn a_schedule_from_old_inputs_is_caught() {
    planted::plant(Some(Bug::OldInputsUsed));
    let mut violations = (0..100).flat_map(|seed| simulate_deliveries(seed).violations);
    assert!(violations.any(|it| it.promise == Promise::Inputs));
}

#[test]
fn each_breach_of_the_rules_for_pieces_is_caught() {
    let breaches = [
        (Bug::SetsUnchecked, Promise::Named),
        (Bug::PieceOnOneDisk, Promise::Saved),
        (Bug::PiecesUnnamed, Promise::Immutable),
    ];
    breaches.into_par_iter().for_each(|(bug, promise)| {
        planted::plant(Some(bug));
        let mut violations = (0..32).flat_map(|seed| simulate_pieces(seed).violations);
        assert!(violations.any(|it| it.promise == promise), "{bug:?}");
        planted::plant(None);
    });
}

#[test]
fn each_breach_of_the_rules_for_documents_is_caught() {
    let breaches = [
        (Bug::AnsweredOnOneDisk, "is not on disk"),
        (Bug::AnsweredBeforeNote, "is not noted"),
        (Bug::NoteFalls, "the note fell"),
        (Bug::NoteUnheeded, "works without"),
    ];
    breaches.into_par_iter().for_each(|(bug, sign)| {
        planted::plant(Some(bug));
        let mut failures = (0..32).flat_map(|seed| simulate_documents(seed).0.failures);
        assert!(failures.any(|it| it.contains(sign)), "{bug:?}");
        planted::plant(None);
    });
}

#[test]
fn each_breach_of_the_rules_for_moves_is_caught() {
    let bugs = [Bug::NamedBeforeFilled, Bug::LeavesUnasked];
    bugs.into_par_iter().for_each(|bug| {
        planted::plant(Some(bug));
        let mut failures = (0..8).flat_map(|seed| simulate_moves(seed).0.failures);
        assert!(failures.any(|it| it.contains(" got 20")), "{bug:?}");
        planted::plant(None);
    });
}

#[test]
fn each_unheeded_lack_is_caught_on_every_seed() {
    let bugs = [
        (Bug::ManifestUnread, Withheld::Stray, "a standby counts"),
        (Bug::ManifestUnread, Withheld::Config, "a standby counts"),
        (Bug::ManifestUnread, Withheld::Room, "a standby counts"),
        (
            Bug::UnnamedCopyClaims,
            Withheld::Folder,
            "a replaced machine",
        ),
    ];
    bugs.into_par_iter().for_each(|(bug, withheld, sign)| {
        planted::plant(Some(bug));
        let runs = [0, 1, 2].map(|seed| simulate_lack(seed, withheld).failures);
        planted::plant(None);
        for failures in runs {
            let is_caught = failures.iter().any(|it| it.contains(sign));
            assert!(is_caught, "{withheld:?}: {failures:?}");
        }
    });
}

/// Every seed must catch it, and none may fail without it.
#[test]
fn a_claim_by_a_replaced_standby_is_caught() {
    SEEDS.into_par_iter().for_each(|seed| {
        let verdict = simulate_stale_return(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        planted::plant(Some(Bug::UnnamedCopyClaims));
        let failures = simulate_stale_return(seed).failures;
        planted::plant(None);
        let is_caught = failures.iter().any(|it| it.contains(" got 200"));
        assert!(is_caught, "seed {seed} misses it: {failures:?}");
    });
}

/// Every seed must catch it, and none may fail without it.
#[test]
fn a_copy_that_leaves_with_a_document_of_its_own_is_caught() {
    SEEDS.into_par_iter().for_each(|seed| {
        let verdict = simulate_stranded_document(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        planted::plant(Some(Bug::LeavesUnasked));
        let failures = simulate_stranded_document(seed).failures;
        planted::plant(None);
        let is_lost = |it: &String| it.contains(" got 202, and is on 0 disks");
        assert!(failures.iter().any(is_lost), "seed {seed}: {failures:?}");
    });
}

fn play(scenario: fn(&mut World), bug: Option<Bug>, seed: u64) -> Verdict {
    planted::plant(bug);
    let mut world = World::new(seed, 3);
    world.begin().and_then(|()| world.run_cycle()).unwrap();
    world.run_for(Duration::from_secs(1));
    scenario(&mut world);
    world.finish()
}

fn assert_harmless(scenario: fn(&mut World)) {
    for seed in SEEDS {
        let verdict = play(scenario, None, seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    }
}

/// For a bug whose moment is too brief for random faults to find soon. Every seed must catch it.
fn assert_caught_in(scenario: fn(&mut World), bug: Bug, promise: Promise) {
    assert_harmless(scenario);
    let misses_it = |&seed: &u64| {
        let verdict = play(scenario, Some(bug), seed);
        !verdict.violations.iter().any(|it| it.promise == promise)
    };
    let missed = Vec::from_iter(SEEDS.filter(misses_it));
    assert!(missed.is_empty(), "these seeds miss it: {missed:?}");
}

fn cut_the_replicas_power(world: &mut World) {
    for name in REPLICAS {
        world.kill(name, Loss::Unsynced);
    }
    REPLICAS.iter().for_each(|name| world.start(name));
}

#[test]
fn a_power_cut_just_after_a_submit_to_slow_disks_loses_nothing() {
    assert_harmless(|world| {
        for name in REPLICAS {
            world.disk(name).set_max_latency(Duration::from_millis(300));
        }
        world.kill("a1", Loss::Unsynced);
        let area = world.client(Role::Area, "a1");
        world.call(LIMIT, async move {
            let submission = summary_again(&area).await?;
            area.start("a1").await?.submit(submission).await
        });
        cut_the_replicas_power(world);
        world.start("a1");
    });
}

#[test]
fn an_entry_acknowledged_before_its_sync_is_caught() {
    // A majority holds the payload before the log hears of it. No disk syncs anything after that.
    let power_cut_while_the_disks_hang = |world: &mut World| {
        world.kill("a1", Loss::Unsynced);
        let area = world.client(Role::Area, "a1");
        let ready = world.call(LIMIT, async move {
            Ok::<_, Error>((summary_again(&area).await?, area.start("a1").await?))
        });
        let (submission, session) = ready.unwrap().unwrap();
        // If its copy came last, the leader would begin to write the entry within the same tick.
        let leader = world.leader().unwrap();
        world.disk(&leader).set_max_latency(Duration::ZERO);
        let digest = summary::Digest::of(&submission.payload);
        let submit = world.spawn(async move { session.submit(submission).await });
        world.run_until(Duration::from_secs(1), |world| {
            let holds = REPLICAS.map(|it| {
                let disk = &world.disk(it).synced();
                Packs::read(disk).unwrap().holding(disk, digest) != Holding::Nothing
            });
            let most_hold = holds.iter().filter(|it| **it).count() >= 2;
            for (name, holds) in REPLICAS.into_iter().zip(holds) {
                world.disk(name).set_hung(holds || most_hold);
            }
            submit.is_finished().then_some(())
        });
        submit.abort();
        cut_the_replicas_power(world);
        world.start("a1");
    };
    assert_caught_in(
        power_cut_while_the_disks_hang,
        Bug::EntryAcknowledgedBeforeSync,
        Promise::Saved,
    );
}

#[test]
fn unchecked_ties_are_caught() {
    let submit_after_a_switch = |world: &mut World| {
        world.kill("a1", Loss::Unsynced);
        let (area, admin) = (world.client(Role::Area, "a1"), world.admin());
        world.call(LIMIT, async move {
            let (submission, session) = (summary_again(&area).await?, area.start("a1").await?);
            area.switch("a1", "t1", "a2", None).await?;
            _ = session.submit(submission).await;
            while admin.view("a2").await?.status.basis.version().is_none() {}
            admin.close(2).await?;
            while admin.overview().await?.cycle.number == 2 {}
            Ok::<_, Error>(())
        });
        world.start("a1");
    };
    assert_caught_in(submit_after_a_switch, Bug::TiesUnchecked, Promise::Ties);
}

/// The first area's last summary, under the next version, and with bytes that the area's own
/// process can't send again by chance.
async fn summary_again(area: &protocol::Client) -> Result<Submission, Error> {
    let last = area
        .view("a1")
        .await?
        .status
        .last_version
        .expect("it has saved one");
    let mut summary = Summary::decode(&area.fetch(&[last.digest]).await?[0]).unwrap();
    summary.periods[0].error_mva += 1.0;
    Ok(Submission {
        version: last.number + 1,
        cycle: last.cycle,
        ties: last.ties,
        terms: last.terms,
        payload: summary
            .encode_naming(summary::Digest::of(b"a stand-in"))
            .into(),
    })
}

fn is_bundle(key: &str) -> bool {
    key.starts_with("bundles/")
}

#[test]
fn a_move_that_is_not_read_back_is_caught() {
    let a_store_drops_bundles = |world: &mut World| {
        (0..12).for_each(|_| world.run_cycle().unwrap());
        world.use_stores();
        for name in REPLICAS {
            world.kill(name, Loss::Unsynced);
            world.start(name);
        }
        // A bundle is gone a tick after its write, which is before any read can come.
        let drop_bundles =
            |world: &World| world.store(0).objects().retain(|key, _| !is_bundle(key));
        let has_shipped = |world: &World| {
            drop_bundles(world);
            world
                .store(1)
                .objects()
                .keys()
                .any(|it| is_bundle(it))
                .then_some(())
        };
        world.run_until(LIMIT, has_shipped).unwrap();
        world.run_until(Duration::from_secs(2), |world| {
            drop_bundles(world);
            world.horizon().filter(|it| !it.moves.is_empty())
        });
        // Or else the audit could mend the store before the checker looks.
        world.store(0).set_condition(Condition::Forgetful);
        drop_bundles(world);
        world.run_for(Duration::from_millis(200));
        world.store(0).set_condition(Condition::Well);
        world.let_history_move().unwrap();
    };
    assert_caught_in(a_store_drops_bundles, Bug::MoveNotReadBack, Promise::Saved);
}
