//! Turns summaries and the transmission grid into a schedule.
//!
//! [`optimise`] solves one AC optimal power flow over every period and every area's certified set,
//! by an interior-point method that follows the problem's shape: areas join periods, and periods
//! join areas. `docs/internals/optimiser.md` has the equations.
//!
//! From the top down: `attempts` lists the solves, of which a `head_start` makes most before the gate. `least` puts violation before cost, `search` decides when to stop, the `roster` puts the areas in teams,
//! `joint` takes a step of the whole `day`, and `area` and `network` are its two halves. `barrier` and `limit` hold the formulas that they share.
//! `straight` skips the plans on a large grid, and `ramp` joins the periods' generators. `secure` guards the day against contingencies, whose power flows `outage` solves.
//! `margin` keeps room for the areas' misses, and the `audit` finds what room a schedule lacks.

mod answer;
mod area;
mod attempts;
mod audit;
mod barrier;
mod conditions;
mod crew;
mod day;
mod dense;
mod direction;
mod distant;
mod edited;
mod flood;
mod head_start;
mod incumbent;
mod inherited;
mod joint;
mod lanes;
mod leads;
mod least;
mod limit;
mod log;
mod margin;
mod network;
mod outage;
mod problem;
mod ramp;
mod roster;
mod rough;
mod rules;
mod search;
mod secure;
mod sparse;
mod starts;
mod state;
mod straight;

mod transmission;
mod unordered;

pub use area::{AreaSet, Bounds, ORDER_TOLERANCE_MW, Room, Shape, TEAM, Unusable, grouped};
pub use edited::Edited;
pub use head_start::HeadStart;
pub use leads::Leads;
pub use least::{optimise, optimise_from, probe};
pub use outage::WhatIf;
pub use problem::{Area, Ending, Haste, Hurry, Offer, Outcome, Prices, Problem, each_violation};
pub use rough::schedule_roughly;
pub use rules::{Contingency, Ramp, Rules};
pub use secure::{Harm, ReactiveBreach, optimise_unguarded, reactive_study};
pub use state::{Bottleneck, Breach, GridState};
pub use summary::Violations;
pub use transmission::{Bid, Bus, Outlook, Role, Transmission};
