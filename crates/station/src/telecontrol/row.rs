//! Whether an operator's row is later news than a point's last good state.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// What the files or the registry say of the thing that a point is about.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub is_on: Option<bool>,
    /// They began to say so between these times.
    after: Timestamp,
    by: Timestamp,
    /// Its file is from before the point, so a gateway of 0.4.0 may have written it.
    pub is_inherited: bool,
}

impl Row {
    pub const NONE: Self = Self::between(None, Timestamp::MIN, Timestamp::MIN);

    pub const fn between(is_on: Option<bool>, after: Timestamp, by: Timestamp) -> Self {
        Self {
            is_on,
            after,
            by,
            is_inherited: false,
        }
    }

    pub fn may_be_of(&mut self, now: Timestamp) {
        self.by = now;
    }

    /// `None` if the order isn't known.
    pub fn is_later_than(&self, confirmed: Timestamp) -> Option<bool> {
        match (confirmed >= self.by, confirmed <= self.after) {
            (true, _) => Some(false),
            (_, true) => Some(true),
            _ => None,
        }
    }

    /// Fixes an order that is known, so that no change of the clock reverses it.
    pub fn settle(&mut self, confirmed: Timestamp, now: Timestamp) {
        let latest = match self.is_later_than(confirmed) {
            Some(false) => Timestamp::MIN,
            _ => now,
        };
        (self.after, self.by) = (self.after.min(latest), self.by.min(latest));
    }
}
