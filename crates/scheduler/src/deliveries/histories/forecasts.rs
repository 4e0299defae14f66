//! A period's row should be that of the highest revision which has one, in any order of arrival.

use std::ops::Range;

use grid::PERIOD;
use ledger::Cycle;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::world::{START, World};

/// Its load is its revision in tenths.
async fn send(world: &mut World, scheduler: usize, revision: u8, periods: Range<i32>) -> u16 {
    let rows = periods.map(|it| format!("{},0.{revision}\n", START + PERIOD * it));
    let text = format!("time,load\n{}", String::from_iter(rows));
    let name = format!("profiles@{revision}.csv");
    world.answer(scheduler, (&name, &text)).await
}

async fn first_load(world: &mut World) -> f64 {
    loads(world, 2).await.unwrap()[0]
}

async fn loads(world: &mut World, periods: u32) -> Option<Vec<f64>> {
    world.heal().await;
    let shared = world.deliveries(1).unwrap().shared();
    let cycle = Cycle {
        number: 1,
        start: START,
        periods,
        opened_at: START,
        closed_at: None,
        delay_s: 0,
        bytes_in: 0,
    };
    let (inputs, client) = (shared.inputs().unwrap(), world.registry.client(1, 0));
    let inputs = inputs.for_cycle(&client, &shared.version, &cycle).await;
    let outlooks = inputs.unwrap().outlooks(START, periods as usize).ok()?;
    Some(outlooks.iter().map(|it| it.load).collect())
}

/// The first scheduler is cut off with revision 2, and gets 3 too if it is `is_sent_all`.
async fn overtaken(third: Range<i32>, is_sent_all: bool) -> World {
    let mut world = World::new(0).await;
    assert_eq!(send(&mut world, 0, 1, 0..2).await, 200);
    world.registry.state().is_cut[0] = true;
    assert_eq!(send(&mut world, 0, 2, 0..2).await, 202);
    send(&mut world, usize::from(!is_sent_all), 3, third).await;
    world.heal().await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_backlog_at_one_scheduler_keeps_its_dropped_rows() {
    assert_eq!(first_load(&mut overtaken(1..3, true).await).await, 0.2);
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_forecast_gets_200_and_raises_no_alarm() {
    for third in [0..3, 1..3] {
        let mut world = overtaken(third, false).await;
        assert_eq!(world.deliveries(0).unwrap().refusals().len(), 0);
        assert_eq!(send(&mut world, 0, 2, 0..2).await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_whose_numbers_fall_is_told() {
    let mut world = World::new(0).await;
    assert_eq!(send(&mut world, 0, 9, 0..2).await, 200);
    assert_eq!(send(&mut world, 0, 1, 1..3).await, 409);
    world.heal().await;
    assert_eq!(world.deliveries(0).unwrap().refusals().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_forecast_that_comes_after_a_higher_one_adds_its_rows() {
    let load = first_load(&mut overtaken(1..3, false).await).await;
    assert_eq!(load, 0.2);
}

#[tokio::test(start_paused = true)]
async fn a_restored_registry_gets_back_the_rows_that_the_last_forecast_dropped() {
    let mut world = World::new(0).await;
    assert_eq!(send(&mut world, 0, 1, 0..2).await, 200);
    let backup = world.registry.state().stored.clone();
    assert_eq!(send(&mut world, 0, 2, 0..2).await, 200);
    assert_eq!(send(&mut world, 0, 3, 1..3).await, 200);
    assert_eq!(first_load(&mut world).await, 0.2);
    for scheduler in 0..2 {
        world.stop(scheduler).await;
    }
    world.registry.state().stored = backup;
    let load = first_load(&mut world).await;
    assert_eq!(load, 0.2);
}

#[tokio::test(start_paused = true)]
async fn each_row_is_the_highest_revisions_through_any_order_cut_stop_and_restore() {
    const PERIODS: i32 = 6;
    for seed in 0..std::env::var("HISTORIES").map_or(48, |it| it.parse().unwrap()) {
        let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(seed).await);
        let mut forecasts = vec![(1, 0..PERIODS)];
        for revision in 2..8 {
            let first = random.random_range(0..PERIODS);
            forecasts.push((revision, first..first + random.random_range(1..4)));
        }
        let highest = |period| forecasts.iter().rfind(|it| it.1.contains(&period));
        let expected = (0..PERIODS).map(|it| f64::from(highest(it).unwrap().0) / 10.0);
        let (expected, mut backup) = (
            Vec::from_iter(expected),
            world.registry.state().stored.clone(),
        );
        forecasts.shuffle(&mut random);
        for (revision, periods) in forecasts {
            let scheduler = random.random_range(0..2);
            world.start(scheduler, jiff::SignedDuration::ZERO).await;
            world.registry.state().is_rough = true;
            world.registry.state().is_cut[scheduler] = random.random_bool(0.3);
            let code = send(&mut world, scheduler, revision, periods).await;
            assert!([200, 202, 409].contains(&code), "seed {seed}: {code}");
            match random.random_range(0..8) {
                0 => backup = world.registry.state().stored.clone(),
                1 => world.stop(scheduler).await,
                2 | 3 => {
                    for scheduler in 0..2 {
                        world.stop(scheduler).await;
                    }
                    world.registry.state().stored = backup.clone();
                }
                _ => {}
            }
        }
        let found = loads(&mut world, PERIODS as u32).await;
        assert_eq!(found, Some(expected), "seed {seed}");
        for scheduler in 0..2 {
            world.stop(scheduler).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_row_follows_a_case_only_if_the_forecast_was_restated_with_that() {
    use crate::inputs::tests::GRID;
    // The case's load goes from 5 to 20 MW.
    for (is_case_first, next, expected) in [(true, 2, 0.2), (true, 7, 0.8), (false, 2, 0.2)] {
        let mut world = World::new(0).await;
        let case = ("transmission@1.m", &*GRID.replace("2 1 5 0", "2 1 20 0"));
        assert_eq!(send(&mut world, 0, 8, 0..3).await, 200);
        let rows = (1..4).map(|it| format!("{},0.{next}\n", START + PERIOD * it));
        let forecast = format!("time,load\n{}", String::from_iter(rows));
        let mut both = [case, ("profiles@9.csv", &forecast)];
        both.rotate_left(usize::from(!is_case_first));
        for document in both {
            assert_eq!(world.answer(0, document).await, 200);
            loads(&mut world, 2).await.unwrap();
        }
        assert_eq!(first_load(&mut world).await, expected);
    }
}
