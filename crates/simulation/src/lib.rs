//! Runs the registry, the client and the areas on a simulated network, disk and clock.
//!
//! The code under test is the code that ships. Only an area's physics and the scheduler's optimiser
//! are stand-ins. Everything happens on one thread and follows from one seed, so a failure replays.
//! [`simulate`] plays random faults, heals them, demands progress and checks the promises.
//! In [`simulate_plant`], one area has its real physics too.

mod bad_input;
mod conductor;
mod deliveries;
mod faults;
mod grey;
mod network;
mod orders;
mod plant;
mod probes;
mod process;
mod scheduler;
mod site;
mod stores;
mod verdict;
mod world;

use std::time::Duration;

use rand::Rng;

pub use plant::{
    Withheld, simulate_documents, simulate_hung, simulate_lack, simulate_moves, simulate_pair,
    simulate_plant, simulate_rough, simulate_stale_return, simulate_stranded_document,
};
pub use verdict::Verdict;
pub use world::{Limp, Loss, World};

use bad_input::BadInput;
use deliveries::Deliveries;
use faults::Faults;
use orders::Orders;

const FAULTS_LAST: Duration = Duration::from_secs(20);

/// One whole run.
pub fn simulate(seed: u64) -> Verdict {
    run(seed, Extra::Nothing)
}

/// The same with bad input, which may harm only the areas that get it, and only while it lasts.
pub fn simulate_bad_input(seed: u64) -> Verdict {
    run(seed, Extra::BadInput)
}

/// The same with an area held and released over and over. The last acknowledged order must stand.
pub fn simulate_orders(seed: u64) -> Verdict {
    run(seed, Extra::Orders)
}

/// The same with deliveries of the schedulers' inputs.
pub fn simulate_deliveries(seed: u64) -> Verdict {
    run(seed, Extra::Deliveries)
}

/// The same as that, while all but the last two cycles move to stores that have faults of their own.
pub fn simulate_horizon(seed: u64) -> Verdict {
    run(seed, Extra::Horizon)
}

/// [`simulate`] or [`simulate_horizon`], with schedules in pieces, and further faults in the middle of
/// each publication.
pub fn simulate_pieces(seed: u64) -> Verdict {
    let extra = if seed % 4 < 3 {
        Extra::Nothing
    } else {
        Extra::Horizon
    };
    run_with(seed, extra, true)
}

/// The same with machines that limp and an area that is greedy. By themselves, those may delay no gate.
pub fn simulate_grey(seed: u64) -> Verdict {
    run(seed, Extra::Grey)
}

#[derive(PartialEq)]
enum Extra {
    Nothing,
    BadInput,
    Orders,
    Deliveries,
    Horizon,
    Grey,
}

fn run(seed: u64, extra: Extra) -> Verdict {
    run_with(seed, extra, false)
}

fn run_with(seed: u64, extra: Extra, is_in_pieces: bool) -> Verdict {
    let mut bad_input = (extra == Extra::BadInput).then(BadInput::default);
    let mut world = World::new(seed, if seed.is_multiple_of(2) { 5 } else { 3 });
    if seed >= 64 && seed % 8 >= 6 {
        world.keep_keys_apart();
    }
    if extra == Extra::Horizon {
        world.use_stores();
    }
    if is_in_pieces {
        world.publish_in_pieces();
    }
    if let Err(failure) = world.begin() {
        return Verdict::failed(failure);
    }
    let mut faults = Faults::new(&mut world);
    let end = world.now() + FAULTS_LAST;
    let orders = (extra == Extra::Orders).then(|| Orders::give(&mut world, FAULTS_LAST));
    let deliveries = matches!(extra, Extra::Deliveries | Extra::Horizon)
        .then(|| Deliveries::send(&mut world, FAULTS_LAST));
    while world.now() < end {
        faults.play(&mut world);
        if let Some(bad_input) = &mut bad_input {
            bad_input.play(&mut world);
        }
        if extra == Extra::Horizon {
            world.trouble_stores();
        }
        if extra == Extra::Grey {
            grey::play(&mut world);
        }
        let pause = Duration::from_millis(world.random.random_range(10..100));
        match is_in_pieces {
            true => faults.ambush(&mut world, pause),
            false => world.run_for(pause),
        }
    }
    if extra == Extra::Grey {
        grey::heal(&mut world);
    }
    faults.heal(&mut world);
    if extra == Extra::Grey {
        grey::demand_timely_gates(&mut world);
    }
    if let Some(bad_input) = bad_input {
        bad_input.heal(&mut world);
    }
    if extra == Extra::Horizon {
        world.leave_only_the_mended_store();
    }
    if let Some(deliveries) = deliveries {
        deliveries.check(&mut world);
    }
    match orders {
        Some(orders) => orders.finish(world),
        None => world.finish(),
    }
}
