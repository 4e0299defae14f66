//! One replica's time of day is wrong.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use jiff::{SignedDuration, Timestamp};
use ledger::{Close, ConfirmLeap, Redate, Skip};
use protocol::calls::Ping;

use crate::damage::remove_replica;
use crate::{LONG, REPLICAS, restart, serves_within, world};

/// Ends a cycle through one replica, and checks the stamps that schedulers count from.
fn assert_true_stamps(world: &mut World, name: &'static str) {
    assert!(serves_within(world, name, LONG));
    let (admin, before) = (world.admin(), world.now());
    let ended = world.call(LONG, async move {
        let cycle = admin.overview().await?.cycle.number;
        admin.call_at(name, Close { cycle }).await?;
        let skip = Skip {
            cycle,
            advance: 1,
            cause: String::new(),
        };
        admin.call_at(name, skip).await?;
        admin.overview().await
    });
    let overview = ended.unwrap().unwrap();
    let slack = Duration::from_millis(50);
    let truth = Timestamp::UNIX_EPOCH + before - slack..Timestamp::UNIX_EPOCH + world.now() + slack;
    let closed_at = overview.last_ended.unwrap().cycle.closed_at.unwrap();
    for stamp in [closed_at, overview.cycle.opened_at] {
        assert!(truth.contains(&stamp), "{stamp} is outside {truth:?}");
    }
}

#[test]
fn one_wrong_clock_moves_no_gate() {
    for (replicas, hours) in [(3, 24), (3, -24), (5, 24), (5, -24)] {
        let mut world = world(30, replicas);
        for name in ["scheduler-1", "scheduler-2"] {
            world.kill(name, Loss::Unsynced);
        }
        let [wrong, right, dead, ..] = REPLICAS;
        world.set_skew(wrong, SignedDuration::from_hours(hours));
        assert_true_stamps(&mut world, wrong);

        restart(&mut world, &[wrong], Loss::Unsynced);
        assert_true_stamps(&mut world, wrong);

        world.kill(dead, Loss::Unsynced);
        world.run_for(Duration::from_secs(5));
        assert_true_stamps(&mut world, wrong);
        assert_true_stamps(&mut world, right);
    }
}

#[test]
fn clocks_that_are_all_set_are_followed() {
    for replicas in [1, 3] {
        let (mut world, day) = (world(31, replicas), SignedDuration::from_hours(24));
        REPLICAS[..replicas as usize]
            .iter()
            .for_each(|name| world.set_skew(name, day));
        world.run_for(Duration::from_secs(2));
        let admin = world.admin();
        let frozen = world.call(LONG, async move { admin.close(2).await });
        let closed_at = frozen.unwrap().unwrap().cycle.closed_at.unwrap();
        assert!(closed_at > Timestamp::UNIX_EPOCH + day, "{closed_at}");
    }
}

#[test]
fn the_only_voter_goes_by_its_own_clock_whoever_else_it_lists() {
    let (mut world, day) = (world(32, 3), SignedDuration::from_hours(24));
    for id in [3, 2] {
        remove_replica(&mut world, id).unwrap();
        world.kill(REPLICAS[id as usize - 1], Loss::Wipe);
    }
    restart(&mut world, &REPLICAS[..1], Loss::Unsynced);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    world.set_skew(REPLICAS[0], day);
    world.run_for(LONG);
    let admin = world.admin();
    let health = world.call(
        LONG,
        async move { admin.call_at(REPLICAS[0], Ping {}).await },
    );
    let health = health.unwrap().unwrap();
    assert!(!health.time_is_doubtful, "a new scheduler would wait");
    assert!(health.stamps_ahead_s.abs() < 1.0, "{health:?}");
}

#[test]
fn a_leap_is_confirmed_wherever_in_a_cycle_it_ended() {
    for (is_gate_closed, is_answer_late) in [(false, false), (true, false), (false, true)] {
        let mut world = world(33, 3);
        let set_clocks = |world: &mut World, minutes| {
            let skew = SignedDuration::from_mins(minutes);
            (REPLICAS[..3].iter()).for_each(|name| world.set_skew(name, skew));
            world.run_for(Duration::from_secs(2));
        };
        set_clocks(&mut world, 60);
        (0..4).for_each(|_| world.run_cycle().unwrap());
        let schedulers = ["scheduler-1", "scheduler-2"];
        if is_gate_closed {
            schedulers
                .iter()
                .for_each(|it| world.kill(it, Loss::Unsynced));
            let admin = world.admin();
            world
                .call(LONG, async move { admin.close(6).await })
                .unwrap()
                .unwrap();
        }
        set_clocks(&mut world, 0);
        schedulers.iter().for_each(|it| world.start(it));
        world.kill("a1", Loss::Process);
        world.start("a1");
        world.run_for(Duration::from_secs(5));
        if is_answer_late {
            set_clocks(&mut world, 70);
        }
        let admin = world.admin();
        let answered = world.call(LONG, async move {
            let (cycle, note) = (admin.overview().await?.cycle.number, String::new());
            admin.call(ConfirmLeap { cycle, note }).await?;
            if !is_answer_late {
                let (start, cause) = (Timestamp::UNIX_EPOCH + 2 * summary::PERIOD, String::new());
                admin
                    .call(Redate {
                        cycle,
                        start,
                        cause,
                    })
                    .await?;
            }
            admin.view("a1").await.map(|it| (cycle, it.voids))
        });
        let (cycle, voids) = answered.unwrap().unwrap();
        assert_eq!(cycle, 6 + u64::from(is_gate_closed));
        let confirmed = voids.iter().find(|it| it.is_confirmed).unwrap();
        assert!(confirmed.covers(2, Timestamp::UNIX_EPOCH + summary::PERIOD));
    }
}
