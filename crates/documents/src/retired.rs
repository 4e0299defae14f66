//! The names of one file's documents whose bytes have been dropped.

use std::collections::{BTreeMap, VecDeque};

use ledger::Revision;
use summary::Digest;

/// How many retired documents of each file are remembered by name and digest.
///
/// One that is forgotten and comes again is judged and retired again, which makes it the last to be
/// forgotten. So no document is turned away unread, and copies still don't trade one for ever.
pub const REMEMBERED: usize = 4096;

pub(crate) type Version = (Revision, Digest);

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Retired {
    /// With whether each was accepted.
    pub verdicts: BTreeMap<Version, bool>,
    /// Of their retirement.
    order: VecDeque<Version>,
}

impl Retired {
    pub fn add(&mut self, version: Version, was_accepted: bool) {
        let verdict = self.verdicts.entry(version).or_insert_with(|| {
            self.order.push_back(version);
            false
        });
        *verdict |= was_accepted;
        if self.order.len() > REMEMBERED {
            // The highest stays, since plain names are numbered above it.
            let is_highest = self.verdicts.keys().next_back() == self.order.front();
            let oldest = self.order.remove(is_highest.into());
            oldest.map(|it| self.verdicts.remove(&it));
        }
    }

    pub fn remove(&mut self, version: Version) {
        self.verdicts.remove(&version);
        self.order.retain(|it| *it != version);
    }

    pub fn in_order(&self) -> impl Iterator<Item = (Version, bool)> {
        self.order.iter().map(|it| (*it, self.verdicts[it]))
    }
}
