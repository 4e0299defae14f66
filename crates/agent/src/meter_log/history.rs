//! A whole log on its way to another machine. A registry that is restored may need its rows again.

use serde::{Deserialize, Serialize};

use super::book::Stored;
use super::{MeterLog, lock};

#[derive(Clone, Serialize, Deserialize)]
pub struct MeterHistory(Stored);

impl MeterHistory {
    /// Whether they differ at most in what has been sent.
    pub fn has_same_rows(&self, other: &Self) -> bool {
        let [own, other] =
            [self, other].map(|it| it.0.iter().map(|(at, it)| (at, it.exchange, it.rank)));
        own.eq(other)
    }
}

impl MeterLog {
    pub fn count(&self) -> usize {
        lock(&self.book).rows.len()
    }

    pub fn history(&self) -> MeterHistory {
        MeterHistory(lock(&self.book).standing())
    }

    /// Histories may come in any order, and any number of times.
    pub fn merge(&self, history: MeterHistory) {
        self.edit(|book| book.merge(history.0));
    }
}
