//! The optimiser, judged from outside: by hand, by another solver and by another power flow.

mod ac;
mod aftermath;
mod by_hand;
mod bypass;
mod cycles;
mod equipment;
mod extremes;
mod fleet;
mod haste;
mod head_start;
mod hopeless;
mod large;
mod margins;
mod misses;
mod monolithic;
mod plans;
mod ramps;
mod roles;
mod rough;
mod secure;
mod seeded;
mod sets;
mod solves;
mod spoilers;
mod stress;
mod surplus;
mod voltages;

use flexgate_optimiser::Ending;

/// Whether it balances, with no violation that may be avoidable.
fn is_proven(ending: Ending) -> bool {
    matches!(ending, Ending::Optimal | Ending::Stopped)
}
