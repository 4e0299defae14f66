//! A period's row should be that of the highest revision which has one, in any order of arrival.

use std::ops::Range;

use grid::PERIOD;
use ledger::Cycle;

use super::world::{START, World};

/// Its load is its revision in tenths.
async fn send(world: &mut World, scheduler: usize, revision: u8, periods: Range<i32>) -> u16 {
    let rows = periods.map(|it| format!("{},0.{revision}\n", START + PERIOD * it));
    let text = format!("time,load\n{}", String::from_iter(rows));
    let name = format!("profiles@{revision}.csv");
    world.answer(scheduler, (&name, &text)).await
}

async fn first_load(world: &mut World) -> f64 {
    world.heal().await;
    let shared = world.deliveries(1).unwrap().shared();
    let cycle = Cycle {
        number: 1,
        start: START,
        periods: 2,
        opened_at: START,
        closed_at: None,
        delay_s: 0,
        bytes_in: 0,
    };
    let (inputs, client) = (shared.inputs().unwrap(), world.registry.client(1, 0));
    let inputs = inputs.for_cycle(&client, &shared.version, &cycle).await;
    inputs.unwrap().outlooks(START, 2).unwrap()[0].load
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
async fn an_overtaken_forecast_gets_200_only_if_none_of_its_rows_would_count() {
    for (third, code, alarms) in [(0..3, 200, 0), (1..3, 409, 1)] {
        let mut world = overtaken(third, false).await;
        assert_eq!(world.deliveries(0).unwrap().refusals().len(), alarms);
        assert_eq!(send(&mut world, 0, 2, 0..2).await, code);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "late-forecast-adds-no-rows"]
async fn a_forecast_that_comes_after_a_higher_one_adds_its_rows() {
    let load = first_load(&mut overtaken(1..3, false).await).await;
    assert_eq!(load, 0.2, "late-forecast-adds-no-rows");
}

#[tokio::test(start_paused = true)]
#[should_panic = "late-forecast-adds-no-rows"]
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
    assert_eq!(load, 0.2, "late-forecast-adds-no-rows");
}
