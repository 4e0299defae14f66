//! Whole summaries, judged from outside by a power flow that shares nothing with the checker.

mod checking;
mod classes;
mod coarse;
mod cycles;
mod end_charge;
mod facets;
mod feasible;
mod feeder;
mod forecast_error;
mod hard_cases;
mod interface;
mod judge;
mod machines;
mod outer;
mod pace;
mod play;
mod properties;
mod shared_exchange;
mod small_region;
mod split_busbars;
mod stated_limits;
mod steadiness;
mod tap_steps;
mod thin;
mod town;
mod updates;
