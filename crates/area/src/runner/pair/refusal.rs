//! A copy in a pool whose key the registry refuses, while another runs the area with a newer one.
//!
//! The link between copies is closed to it too. It calls them through its machine instead, and they call back
//! that way only to fetch what it holds.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use agent::Site;
use pool::Detour;

use super::Pair;
use super::messages::{Origin, Remote, Request, Role};
use crate::runner::{StationRunner, lock};

#[derive(Default)]
pub struct Refusals {
    detour: OnceLock<Arc<Detour>>,
    pub own: AtomicBool,
    /// The machines whose copies last called as refused ones.
    others: Mutex<BTreeSet<String>>,
}

impl Pair {
    pub fn is_refused(&self) -> bool {
        self.refusals.own.load(Relaxed)
    }

    pub(super) fn note_caller(&self, origin: &Origin) {
        let others = &mut *lock(&self.refusals.others);
        match &origin.machine {
            Some(machine) if origin.is_refused => _ = others.insert(machine.clone()),
            Some(machine) => _ = others.remove(machine),
            None => {}
        }
    }

    /// The way that this request takes to that address.
    pub(super) fn way_to(&self, address: &str, request: &Request) -> Remote {
        let is_fetch = matches!(
            request,
            Request::Compare(_) | Request::Describe(_) | Request::Read(..) | Request::Pages(..)
        );
        let is_closed =
            self.is_refused() || is_fetch && lock(&self.refusals.others).contains(address);
        let mut way = self.other.at(address);
        if let Some(detour) = self.refusals.detour.get().filter(|_| is_closed) {
            way.link = detour.clone();
        }
        way
    }
}

impl StationRunner {
    pub(crate) fn set_detour(&self, detour: Option<Detour>) {
        if let Some((pair, detour)) = self.pair.as_ref().zip(detour) {
            _ = pair.refusals.detour.set(detour.into());
        }
    }

    /// Says whether it has a reason to stay, though the registry refuses it for that cause.
    pub(crate) async fn outlast_refusal(self: &Arc<Self>, cause: &str) -> bool {
        let Ok((pair, place)) = self.pooled() else {
            return false;
        };
        let Some(detour) = pair.refusals.detour.get() else {
            return false;
        };
        let Some(homes) = detour.homes_elsewhere().await else {
            return false;
        };
        let cause = format!(
            "{cause}, so this copy waits while {} runs the area",
            homes.active
        );
        if !pair.refusals.own.swap(true, Relaxed) {
            tracing::warn!("{cause}");
        }
        let behind = pair.freshness().0;
        pair.role.send_replace(Role::Waiting { behind });
        place.stand_by();
        place.hear(Some(homes));
        self.stand_by(cause);
        true
    }
}
