//! The certificates that a process knows, or suspects, to be revoked.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use ledger::{Ledger, Sweep};
use summary::Digest;

use crate::{Caller, read_serial};

/// Clones share their knowledge. What is known only grows.
#[derive(Clone, Default)]
pub struct Revoked(Arc<RwLock<State>>);

#[derive(Default)]
struct State {
    known: List,
    /// From a log whose end may never be committed.
    suspected: List,
    /// The replica has caught up, so nothing is suspected any more.
    is_settled: bool,
    has_shunned_a_suspect: AtomicBool,
}

#[derive(Default)]
struct List {
    /// Each with the authority's notice, if it has one.
    serials: BTreeMap<String, Option<String>>,
    identities: BTreeMap<String, Vec<Sweep>>,
    /// The renewals that the log had by its last revocation.
    recorded: HashSet<Digest>,
}

impl Revoked {
    pub fn contains(&self, holder: &Caller) -> bool {
        self.read().known.contains(holder)
    }

    /// Whether to keep away from a replica. That starts before anything is known for certain.
    pub fn shuns(&self, holder: &Caller) -> bool {
        let state = self.read();
        let is_known = state.known.contains(holder);
        let is_suspect = !is_known && state.suspected.contains(holder);
        state.has_shunned_a_suspect.fetch_or(is_suspect, Relaxed);
        is_known || is_suspect
    }

    /// Whether a mere suspicion has kept a replica away, since this was last asked.
    pub fn has_shunned_a_suspect(&self) -> bool {
        self.read().has_shunned_a_suspect.swap(false, Relaxed)
    }

    pub fn insert(&self, serial: String, notice: Option<String>) {
        self.write().known.insert(serial, notice);
    }

    pub fn insert_all(&self, sweep: Sweep) {
        self.write().known.insert_all(sweep);
    }

    /// Takes in the revocations of a committed state.
    pub fn learn(&self, ledger: &Ledger) {
        self.write().known.learn(ledger);
    }

    /// Suspects those of a state that may not be committed, in place of any suspected before.
    pub fn suspect(&self, ledger: &Ledger) {
        let mut state = self.write();
        if !state.is_settled {
            state.suspected = List::default();
            state.suspected.learn(ledger);
        }
    }

    /// Call once everything that was committed has been learnt.
    pub fn settle(&self) {
        let mut state = self.write();
        (state.suspected, state.is_settled) = (List::default(), true);
    }

    /// Whether the replica has caught up since it started.
    pub fn is_settled(&self) -> bool {
        self.read().is_settled
    }

    pub fn notices(&self) -> Vec<String> {
        let known = &self.read().known;
        let orders = known.identities.values().flatten();
        let notices = known
            .serials
            .values()
            .chain(orders.map(|it| &it.order.notice));
        notices.flatten().cloned().collect()
    }

    fn read(&self) -> RwLockReadGuard<'_, State> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, State> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl List {
    fn contains(&self, holder: &Caller) -> bool {
        let named = || self.identities.get(&holder.identity.to_string());
        let orders = (!self.identities.is_empty()).then(named).flatten();
        self.serials.contains_key(&holder.serial)
            || (orders.into_iter().flatten()).any(|it| {
                it.order
                    .covers(&holder.serial, holder.issued, it.unaware_before)
            })
            || holder.renewal.as_ref().is_some_and(|it| {
                let is_recorded = |digest| self.recorded.contains(&digest);
                !is_recorded(it.digest) && !it.is_endorsed(is_recorded) && self.contains(&it.signer)
            })
    }

    fn insert(&mut self, serial: String, notice: Option<String>) {
        let known = self.serials.entry(serial).or_default();
        *known = notice.or(known.take());
    }

    fn insert_all(&mut self, sweep: Sweep) {
        let orders = self
            .identities
            .entry(sweep.order.identity.clone())
            .or_default();
        if !orders.contains(&sweep) {
            orders.push(sweep);
        }
    }

    fn learn(&mut self, ledger: &Ledger) {
        self.recorded.extend(ledger.renewals());
        for revoke in ledger.revocations() {
            // Logs before version 5 have it as it was sent.
            if let Ok(serial) = read_serial(&revoke.serial) {
                self.insert(serial, revoke.notice.clone());
            }
        }
        (ledger.identity_revocations()).for_each(|it| self.insert_all(it));
    }
}
