//! Tells which areas have a current, full summary of the last input that the drill gave them.
//!
//! The registry can't tell alone: it hears of new input, or of a restart, only once the area has
//! withdrawn. So each area's own status file must vouch for the version that the registry holds.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use documents::{Name, Revision};
use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle, Overview};
use summary::{Basis, FallbackReason, Quality};

use crate::events::Node;
use crate::host::Host;
use crate::plant::{CHARGE, Plant, Seen};

/// An area may tell the registry of new input, or of its sections' loads, before it withdraws.
const WITHDRAWS_WITHIN: SignedDuration = SignedDuration::from_secs(3);

#[derive(Clone, Debug, PartialEq)]
pub enum State {
    Working,
    /// It has saved this version.
    Ready(u64),
    /// It has tried its input, and this is why it has no summary.
    Uncertified(String),
}

pub struct Readiness {
    host: Arc<Host>,
    plant: Arc<Plant>,
    given: Vec<Mutex<Given>>,
}

/// What an area was last given.
#[derive(Default)]
struct Given {
    /// None if it still has the fleet's own files.
    at: Option<Timestamp>,
    /// The last version that the registry had at the first look since then.
    first_seen: Option<Option<u64>>,
    /// Of each file that an event has replaced.
    revisions: BTreeMap<String, Revision>,
}

impl Readiness {
    pub fn new(host: Arc<Host>, plant: Arc<Plant>) -> Self {
        let given = host.layout.fleet.areas.iter().map(|_| Mutex::default());
        Self {
            given: given.collect(),
            host,
            plant,
        }
    }

    /// Changes an area's files in one step with the note that they have changed.
    pub fn give(&self, area: usize, change: impl FnOnce() -> Result<Option<Name>>) -> Result<()> {
        let mut given = self.given[area].lock().expect("no holder panics");
        (given.at, given.first_seen) = (Some(Timestamp::now()), None);
        given
            .revisions
            .extend(change()?.map(|it| (it.file, it.revision)));
        Ok(())
    }

    /// Waits until every area on this machine says that it is done. That costs the registry nothing.
    pub async fn await_claims(&self, cycle: &Cycle, is_done: &impl Fn(usize, &State) -> bool) {
        let claims = |area, seen: &Seen| {
            is_done(
                area,
                &self.claim(area, seen, cycle).unwrap_or(State::Working),
            )
        };
        self.plant.await_all(claims).await;
    }

    /// In the order of the fleet's areas.
    pub async fn states(&self, overview: &Overview) -> Vec<State> {
        let mut states = vec![State::Working; self.given.len()];
        for saved in &overview.areas {
            let Some(area) = self.host.layout.fleet.area(&saved.area) else {
                continue;
            };
            let process = self.host.process(self.plant.followed(area));
            let pid = match process {
                Some(process) => process.lock().await.pid(),
                None => None,
            };
            let pid = pid.map(|pid| pid.as_raw_pid() as u32);
            let (given_at, is_later) = {
                let mut given = self.given[area].lock().expect("no holder panics");
                let last = saved.last_version.as_ref().map(|it| it.number);
                (given.at, last > *given.first_seen.get_or_insert(last))
            };
            // Another host chose the revisions that it gave, so only the registry can tell if they are in.
            let is_given_here = given_at.is_some() && process.is_some();
            let seen = self.plant.seen(area).filter(|_| {
                pid.is_some() || is_given_here || self.host.process(Node::Copy(area)).is_some()
            });
            let state = match seen.map(|seen| seen.borrow().clone()) {
                None => by_registry(saved, given_at, is_later),
                Some(seen) => {
                    let claim = self.claim(area, &seen, &overview.cycle);
                    let is_its_own = pid.is_none() || pid == seen.status.map(|it| it.pid);
                    claim.filter(|claim| is_its_own && bears_out(saved, claim))
                }
            };
            states[area] = state.unwrap_or(State::Working);
        }
        states
    }

    /// What an area's status says of its last input, if it has got as far as that.
    fn claim(&self, area: usize, seen: &Seen, cycle: &Cycle) -> Option<State> {
        let status = seen.status.as_ref()?;
        let has = |file: &str, given: Revision| {
            let judged = status.revisions.get(file).and_then(|it| it.parse().ok());
            judged >= Some(given)
        };
        let has_readings = seen.written_until >= cycle.start
            && seen.charges.is_some_and(|it| has(CHARGE, it.revision));
        let state = match (&status.uncertified, &status.saved) {
            (Some(cause), _) => State::Uncertified(cause.clone()),
            (_, Some(saved))
                if saved.quality == Quality::Full
                    && saved.cycle == cycle.number
                    && has_readings =>
            {
                State::Ready(saved.version)
            }
            _ => return None,
        };
        let given = self.given[area].lock().expect("no holder panics");
        let mut files = given.revisions.iter();
        files.all(|(file, it)| has(file, *it)).then_some(state)
    }
}

fn full_version(saved: &AreaStatus) -> Option<u64> {
    let full = matches!(saved.basis, Basis::Summary { quality, .. } if quality == Quality::Full);
    saved.basis.version().filter(|_| full)
}

fn bears_out(saved: &AreaStatus, claim: &State) -> bool {
    match claim {
        State::Ready(version) => full_version(saved) == Some(*version),
        _ => saved.basis.reason() == Some(FallbackReason::Uncertified),
    }
}

/// For an area that is down with no new input, or on another machine.
fn by_registry(saved: &AreaStatus, given_at: Option<Timestamp>, is_later: bool) -> Option<State> {
    let stands = Timestamp::now().duration_since(saved.changed_at) > WITHDRAWS_WITHIN;
    let since = given_at.is_none_or(|at| at < saved.changed_at && (is_later || stands));
    let refusal = saved
        .basis
        .reason()
        .filter(|it| *it == FallbackReason::Uncertified);
    let refusal = refusal.map(|it| State::Uncertified(it.to_string()));
    full_version(saved)
        .filter(|_| since)
        .map(State::Ready)
        .or(refusal)
}
