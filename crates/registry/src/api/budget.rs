//! The memory that callers may hold at a replica, all together.
//!
//! No one has a fixed part of it. An operator may hold twice what it leaves free, and each of its
//! identities as much as it leaves its operator. So a busy one uses most of an idle replica, and
//! still leaves room for the next.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use protocol::Identity;

/// Whom a call counts against.
#[derive(Clone)]
pub struct Account {
    /// An area's operator, or else the caller.
    pub party: Identity,
    pub caller: Identity,
}

pub struct Budget {
    bytes: usize,
    held: Mutex<Held>,
    in_use: Gauge,
    pub refused: Counter,
}

#[derive(Default)]
struct Held {
    total: usize,
    parties: HashMap<Identity, usize>,
    callers: HashMap<Identity, usize>,
}

/// One call's part, which goes back when this is dropped.
pub struct Share {
    budget: Arc<Budget>,
    account: Account,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            bytes,
            held: Mutex::default(),
            in_use: Gauge::default(),
            refused: Counter::default(),
        })
    }

    pub fn take(self: &Arc<Self>, account: &Account, bytes: usize) -> Option<Share> {
        let mut share = Share {
            budget: self.clone(),
            account: account.clone(),
            bytes: 0,
        };
        share.resize(bytes).then_some(share)
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("bytes", "Memory that they hold", self.in_use.clone());
        registry.register("refused", "Those told to try later", self.refused.clone());
    }
}

impl Share {
    /// Returns whether there was room. There always is for less.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Account { party, caller } = &self.account;
        let held = &mut *self.budget.held.lock().expect("no holder panics");
        if bytes > self.bytes {
            let of = |all: &HashMap<_, usize>, who| all.get(who).copied().unwrap_or(0);
            let free = self.budget.bytes - held.total;
            let room = (2 * free).saturating_sub(of(&held.parties, party)) / 3;
            if of(&held.callers, caller) + bytes - self.bytes > room {
                return false;
            }
        }
        held.total = held.total + bytes - self.bytes;
        for (all, who) in [(&mut held.parties, party), (&mut held.callers, caller)] {
            let sum = all.entry(who.clone()).or_default();
            *sum = *sum + bytes - self.bytes;
            if *sum == 0 {
                all.remove(who);
            }
        }
        self.budget.in_use.set(held.total as i64);
        self.bytes = bytes;
        true
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use protocol::Role;

    use super::*;

    pub fn account(operator: usize, area: usize) -> Account {
        Account {
            party: Identity::new(Role::Operator, operator.to_string()),
            caller: Identity::new(Role::Area, format!("{operator}-{area}")),
        }
    }

    fn hoard(budget: &Arc<Budget>, account: Account) -> Vec<Share> {
        std::iter::from_fn(|| budget.take(&account, 10)).collect()
    }

    #[test]
    fn a_hoarder_leaves_room_for_its_operator_and_an_operator_for_the_others() {
        let budget = Budget::new(3000);
        let mut held = hoard(&budget, account(0, 0));
        assert_eq!(budget.in_use.get(), 1000);
        held.extend((1..500).flat_map(|area| hoard(&budget, account(0, area))));
        assert_eq!(budget.in_use.get(), 2000);
        assert!(budget.take(&account(1, 0), 600).is_some());
        held.extend((1..500).flat_map(|operator| hoard(&budget, account(operator, 0))));
        assert!(budget.in_use.get() <= 3000);
        drop(held);
        assert_eq!(budget.in_use.get(), 0);
        assert!(budget.held.lock().unwrap().callers.is_empty());
    }
}
