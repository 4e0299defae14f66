//! The checks can fail: for each promise, a planted bug is caught.

use std::time::Duration;

use flexgate_simulation::{Loss, World, simulate, simulate_deliveries};
use objects::Condition;
use planted::Bug;
use promises::Promise;
use protocol::{Error, Role, Submission};
use summary::Summary;

const REPLICAS: [&str; 3] = ["registry-1", "registry-2", "registry-3"];
const LIMIT: Duration = Duration::from_secs(15);
const EVERY_SEED: usize = 20;
/// Where chance decides what a fault destroys, only about three seeds in five show the bug.
const SOME_SEEDS: usize = 5;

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

/// For a bug whose moment is too brief for random faults to find soon.
fn assert_caught_in(scenario: fn(&mut World), bug: Bug, promise: Promise, least: usize) {
    let play = |bug, seed| {
        planted::plant(bug);
        let mut world = World::new(seed, 3);
        world.begin().and_then(|()| world.run_cycle()).unwrap();
        world.run_for(Duration::from_secs(1));
        scenario(&mut world);
        world.finish()
    };
    let is_caught = |&seed: &u64| {
        let (planted, sound) = (play(Some(bug), seed), play(None, seed));
        assert!(sound.is_clean(), "seed {seed}: {sound}");
        planted.violations.iter().any(|it| it.promise == promise)
    };
    let caught = Vec::from_iter((0..EVERY_SEED as u64).filter(is_caught));
    assert!(
        caught.len() >= least,
        "only these seeds catch it: {caught:?}"
    );
}

#[test]
fn an_entry_acknowledged_before_its_sync_is_caught() {
    let power_cut_after_a_submit = |world: &mut World| {
        for name in REPLICAS {
            world.disk(name).set_max_latency(Duration::from_millis(300));
        }
        world.kill("a1", Loss::Unsynced);
        let area = world.client(Role::Area, "a1");
        world.call(LIMIT, async move {
            let submission = summary_again(&area).await?;
            area.start("a1").await?.submit(submission).await
        });
        REPLICAS
            .iter()
            .for_each(|name| world.kill(name, Loss::Unsynced));
        REPLICAS
            .iter()
            .chain(&["a1"])
            .for_each(|name| world.start(name));
    };
    assert_caught_in(
        power_cut_after_a_submit,
        Bug::EntryAcknowledgedBeforeSync,
        Promise::Saved,
        SOME_SEEDS,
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
    assert_caught_in(
        submit_after_a_switch,
        Bug::TiesUnchecked,
        Promise::Ties,
        EVERY_SEED,
    );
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

#[test]
fn a_move_that_is_not_read_back_is_caught() {
    let a_store_drops_one_bundle = |world: &mut World| {
        (0..12).for_each(|_| world.run_cycle().unwrap());
        world.use_stores();
        for name in REPLICAS {
            world.kill(name, Loss::Unsynced);
            world.start(name);
        }
        let has = |world: &World, prefix| {
            let objects = world.store(1).objects();
            objects.keys().find(|it| it.starts_with(prefix)).map(drop)
        };
        for (prefix, then) in [
            ("whole/none", Condition::Forgetful),
            ("bundles", Condition::Well),
        ] {
            world.run_until(LIMIT, |it| has(it, prefix)).unwrap();
            world.store(0).set_condition(then);
        }
        world.let_history_move().unwrap();
    };
    assert_caught_in(
        a_store_drops_one_bundle,
        Bug::MoveNotReadBack,
        Promise::Saved,
        SOME_SEEDS,
    );
}
