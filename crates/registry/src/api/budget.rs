//! The memory that callers may hold at a replica, all together.
//!
//! No one has a fixed part of it. An operator may hold twice what it leaves free, and each of its
//! identities as much as it leaves its operator. So a busy one uses most of an idle replica, and
//! still leaves room for the next.
//!
//! That is fair only while shares come back. The first few operators with stalled links would keep
//! nearly all, so a caller that finds no room has theirs recalled.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use protocol::{Identity, Line};
use tokio::time::Instant;

/// A transfer may take this long before its share can be recalled.
const GRACE: Duration = Duration::from_secs(2);
/// Only an operator that holds this much more than the asker's gives way, so that equals don't cut each other off.
const MARGIN_BYTES: usize = 1 << 20;

/// Whom a call counts against.
#[derive(Clone)]
pub struct Account {
    /// An area's operator, or else the caller.
    pub party: Identity,
    pub caller: Identity,
    pub line: Line,
}

pub struct Budget {
    bytes: usize,
    held: Mutex<Held>,
    in_use: Gauge,
    pub refused: Counter,
    recalled: Counter,
}

#[derive(Default)]
struct Held {
    total: usize,
    parties: HashMap<Identity, usize>,
    callers: HashMap<Identity, usize>,
    /// The shares that wait for their callers' links, oldest first.
    transfers: BTreeMap<u64, Transfer>,
    transfers_begun: u64,
}

struct Transfer {
    account: Account,
    bytes: usize,
    since: Instant,
    is_recalled: bool,
}

/// One call's part, which goes back when this is dropped.
pub struct Share {
    budget: Arc<Budget>,
    account: Account,
    bytes: usize,
    transfer: Option<u64>,
}

impl Budget {
    pub fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            bytes,
            held: Mutex::default(),
            in_use: Gauge::default(),
            refused: Counter::default(),
            recalled: Counter::default(),
        })
    }

    pub fn take(self: &Arc<Self>, account: &Account, bytes: usize) -> Option<Share> {
        let mut share = Share {
            budget: self.clone(),
            account: account.clone(),
            bytes: 0,
            transfer: None,
        };
        share.resize(bytes).then_some(share)
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("bytes", "Memory that they hold", self.in_use.clone());
        registry.register("refused", "Those told to try later", self.refused.clone());
        let recalled = self.recalled.clone();
        registry.register("recalled", "Slow ones cut off to make room", recalled);
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("no holder panics")
    }
}

impl Held {
    /// What an account may add, if so much is free.
    fn room(&self, account: &Account, free: usize) -> usize {
        let of_party = (2 * free).saturating_sub(of(&self.parties, &account.party)) / 3;
        of_party.saturating_sub(of(&self.callers, &account.caller))
    }

    /// Hangs up on the operators that hold most, until the asker will have room for so many more `bytes`.
    /// Each loses its newest transfer, so that older ones can end. Returns how many there were.
    fn recall(&mut self, asker: &Account, bytes: usize, mut free: usize) -> u64 {
        if self.room(asker, free + self.total) < bytes {
            return 0;
        }
        let (mut parties, mut count) = (self.parties.clone(), 0);
        let give_back = |parties: &mut HashMap<_, usize>, free: &mut usize, it: &Transfer| {
            *parties.entry(it.account.party.clone()).or_default() -= it.bytes;
            *free += it.bytes;
        };
        for transfer in self.transfers.values().filter(|it| it.is_recalled) {
            give_back(&mut parties, &mut free, transfer);
        }
        while self.room(asker, free) < bytes {
            let (least, holds) = (
                of(&parties, &asker.party) + MARGIN_BYTES,
                |it: &Transfer| of(&parties, &it.account.party),
            );
            let slow = (self.transfers.values_mut())
                .take_while(|it| it.since.elapsed() >= GRACE)
                .filter(|it| !it.is_recalled && holds(it) > least);
            let Some(transfer) = slow.max_by_key(|it| holds(it)) else {
                break;
            };
            transfer.is_recalled = true;
            transfer.account.line.hang_up();
            give_back(&mut parties, &mut free, transfer);
            count += 1;
        }
        count
    }
}

fn of(all: &HashMap<Identity, usize>, who: &Identity) -> usize {
    all.get(who).copied().unwrap_or(0)
}

impl Share {
    /// Returns whether there was room. There always is for less. If there wasn't, there may be in a moment.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Account { party, caller, .. } = &self.account;
        let held = &mut *self.budget.held();
        let (more, free) = (
            bytes.saturating_sub(self.bytes),
            self.budget.bytes - held.total,
        );
        if more > held.room(&self.account, free) {
            (self.budget.recalled).inc_by(held.recall(&self.account, more, free));
            return false;
        }
        held.total = held.total + bytes - self.bytes;
        for (all, who) in [(&mut held.parties, party), (&mut held.callers, caller)] {
            let sum = all.entry(who.clone()).or_default();
            *sum = *sum + bytes - self.bytes;
            if *sum == 0 {
                all.remove(who);
            }
        }
        self.transfer.take().map(|it| held.transfers.remove(&it));
        self.budget.in_use.set(held.total as i64);
        self.bytes = bytes;
        true
    }

    /// From now on it waits for its caller's link, and may be recalled if that is slow.
    pub fn in_transfer(mut self) -> Self {
        let transfer = Transfer {
            account: self.account.clone(),
            bytes: self.bytes,
            since: Instant::now(),
            is_recalled: false,
        };
        let mut held = self.budget.held();
        held.transfers_begun += 1;
        let number = held.transfers_begun;
        held.transfers.insert(number, transfer);
        drop(held);
        self.transfer = Some(number);
        self
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use futures::FutureExt;
    use protocol::Role;

    use super::*;

    pub fn account(operator: usize, area: usize) -> Account {
        Account {
            party: Identity::new(Role::Operator, operator.to_string()),
            caller: Identity::new(Role::Area, format!("{operator}-{area}")),
            line: Line::default(),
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
        assert!(budget.held().callers.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_transfers_give_way_to_a_caller_that_holds_less() {
        const MB: usize = 1 << 20;
        let (budget, mut stalled) = (Budget::new(256 * MB), Vec::new());
        for who in (0..8).flat_map(|it| [account(it, 0), account(it, 1)]) {
            let shares = std::iter::from_fn(|| budget.take(&who, 3 * MB));
            stalled.extend(shares.map(Share::in_transfer));
        }
        let newcomer = account(9, 0);
        assert!(budget.take(&newcomer, 8 * MB).is_none());
        tokio::time::advance(GRACE).await;
        // The greediest gets nothing back, and nor does one that could never fit.
        assert!(budget.take(&account(0, 2), 8 * MB).is_none());
        assert!(budget.take(&newcomer, 200 * MB).is_none());
        assert_eq!(budget.recalled.get(), 0);

        assert!(budget.take(&newcomer, 8 * MB).is_none());
        let recalled = budget.recalled.get();
        assert!(budget.take(&newcomer, 8 * MB).is_none());
        assert_eq!(budget.recalled.get(), recalled, "it waits for those");
        let is_cut = |it: &Share| it.account.line.until_hung_up().now_or_never().is_some();
        let cut = Vec::from_iter(
            stalled
                .iter()
                .filter(|it| is_cut(it))
                .map(|it| it.account.caller.clone()),
        );
        assert_eq!(cut, [account(0, 1).caller]);
        stalled.retain(|it| it.account.caller != cut[0]);
        assert!(budget.take(&newcomer, 8 * MB).is_some());
        drop(stalled);
        assert!(budget.held().transfers.is_empty());
    }
}
