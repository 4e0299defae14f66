//! Keeps a schedule secure against the listed contingencies.
//!
//! The solve never holds their equations. A [`check`] finds by AC power flow what each would do to a
//! dispatch, and each period's [`Watch`] turns what comes near a limit into [`Guard`]s: soft limits
//! on the intact grid's own flows and outputs. Those are [`fit`]ted to the AC result, and fitted
//! again as the dispatch moves. The [`report`] rests only on a check of the schedule itself.

mod abandon;
mod afresh;
mod carry;
mod check;
mod collapses;
mod concede;
mod fit;
mod guard;
mod lesson;
mod mend;
mod misses;
mod rank;
mod reactive;
mod report;
mod reserve;
mod rounds;
mod transfer;
mod unguarded;
mod watch;

pub use abandon::Losses;
pub use afresh::{discount_limits, has_carried_limits, with_fresh_limits, worth_of_higher_limits};
pub use carry::{forget_concessions, reopened, unsecured_before};
pub use check::{AIMED, Checked};
pub use concede::concede;
pub use guard::{Guard, Key, Source, Subject};
pub use mend::{mend, mend_apart};
pub use rank::in_order_of_rank;
pub use reactive::{Harm, ReactiveBreach, reactive_study};
pub use report::{gravity, report};
pub use rounds::{check_all, dispatch_securely, dispatch_somehow, scout_plans, set_watches};
pub use unguarded::{optimise_unguarded, without_guards};
pub use watch::{Memory, News, Review, Watch};
