//! What the files' own limits are sure to imply.
//!
//! A day's limits are enough to keep the stated ones, and some ask more: those that stand in for
//! an angle limit, or for a regulated substation. A bound on all that an area could do needs the converse.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::ExchangeLimits;

/// No state that keeps the stated limits passes these.
#[derive(Clone, Debug, Serialize)]
pub struct OuterLimits {
    /// By branch, where they are above its own.
    pub currents: BTreeMap<usize, [f64; 2]>,
    pub exchange: ExchangeLimits,
}
