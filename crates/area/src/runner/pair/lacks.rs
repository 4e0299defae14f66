//! What the standby lacks, as the active copy knows it. Each status and each decision asks [`Pair::lack`].

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use pool::{Holding, Lack, Remedy};
use station::state::TICK;
use tokio::time::{Instant, sleep};

use super::manifest::Gap;
use super::{Pair, Place, Role};
use crate::runner::lock;

/// Until each of these has reached a standby once, it counts as lacking.
const OWED: [Holding; 4] = [
    Holding::Record,
    Holding::Manifest,
    Holding::Proofs,
    Holding::Archive,
];

/// Of one standby.
pub struct Shortfall {
    began: Instant,
    /// Since when each has been on its way, and why the last try failed.
    underway: BTreeMap<Holding, (Instant, Option<String>)>,
    /// It has each as that was then.
    arrived: BTreeMap<Holding, Instant>,
    /// What it last answered to the manifest, and since when each has been in its answers.
    gaps: BTreeMap<Gap, Instant>,
}

impl Default for Shortfall {
    fn default() -> Self {
        Self {
            began: Instant::now(),
            underway: BTreeMap::new(),
            arrived: BTreeMap::new(),
            gaps: BTreeMap::new(),
        }
    }
}

/// What counts as lacking, since something is on its way at most moments.
#[derive(Clone, Copy)]
pub enum Counting {
    /// Whatever has lacked for this long.
    After(Duration),
    /// Also whatever it has never had, and whatever time won't bring.
    AlsoLasting(Duration),
    /// Whatever this copy had by then, and whatever time won't bring. A busy feed always has more on its way.
    AsOf(Instant),
}

impl Shortfall {
    pub fn has_arrived(&self, what: Holding) -> bool {
        self.arrived.contains_key(&what)
    }

    /// It has all that there was `then`, though more is on its way.
    pub fn note_round(&mut self, what: Holding, then: Instant) {
        self.arrived.insert(what, then);
        self.underway.insert(what, (Instant::now(), None));
    }

    pub fn has_failed(&self, what: Holding) -> bool {
        self.underway.get(&what).is_some_and(|it| it.1.is_some())
    }

    /// A long shipment has got further, so its last failure is over.
    pub fn note_progress(&mut self, what: Holding) {
        (self.underway.entry(what)).and_modify(|it| it.1 = None);
    }

    pub fn note_gaps(&mut self, gaps: &[Gap]) {
        let since = |gap: &Gap| self.gaps.get(gap).copied().unwrap_or_else(Instant::now);
        self.gaps = gaps.iter().map(|it| (it.clone(), since(it))).collect();
    }

    fn lacks(&self, counting: Counting) -> Vec<Lack> {
        let counts = |what, since: Instant, is_lasting| match counting {
            Counting::After(least) => since.elapsed() >= least,
            Counting::AlsoLasting(_) if what == Holding::Record && since.elapsed() > TICK => true,
            Counting::AlsoLasting(least) => is_lasting || since.elapsed() >= least,
            Counting::AsOf(then) => is_lasting || since <= then,
        };
        let unsent = OWED.iter().filter(|it| !self.has_arrived(**it));
        let mut shipments = BTreeMap::from_iter(unsent.map(|it| (*it, (self.began, None))));
        shipments.extend(self.underway.clone());
        let is_new = |it| OWED.contains(&it) && !self.has_arrived(it);
        shipments.retain(
            |what, (since, failure)| match (counting, self.arrived.get(what)) {
                (Counting::AsOf(then), last) => {
                    failure.is_some() || last.is_none_or(|it| *it < then)
                }
                _ => counts(*what, *since, is_new(*what)),
            },
        );
        let shipments = shipments.into_iter().map(|(of, (_, failure))| {
            // An archive of years takes its time, and another standby would begin it again.
            let remedy = match (of, &failure) {
                (Holding::Archive, None) => Remedy::Time,
                _ => Remedy::AnotherStandby,
            };
            let cause = failure
                .as_deref()
                .unwrap_or("it is slow, or doesn't answer");
            let text = format!("lacks its newest {of}: {cause}");
            Lack { of, remedy, text }
        });
        let gaps = self.gaps.iter();
        let gaps = gaps.filter(|(gap, since)| counts(gap.of(), **since, gap.is_lasting()));
        let mut all = Vec::from_iter(shipments.chain(gaps.map(|it| it.0.as_lack())));
        all.sort_by_key(|it| (it.remedy, it.of));
        all
    }
}

impl Pair {
    /// The gravest thing that the other copy lacks.
    pub fn lack(&self, counting: Counting) -> Option<Lack> {
        self.lacks(counting).next()
    }

    pub(super) fn lacks(&self, counting: Counting) -> impl Iterator<Item = Lack> + use<> {
        let (all, address) = (lock(&self.shortfall).lacks(counting), self.address());
        all.into_iter().map(move |it| Lack {
            text: format!("the copy at {address} {}", it.text),
            ..it
        })
    }

    pub fn has_standby_to_keep(&self) -> bool {
        matches!(*self.role.borrow(), Role::Active { .. })
            && !self.place.iter().any(|it| it.is_alone)
    }

    /// Whether it ships to a machine that is not named yet, in place of the one that is.
    pub fn is_filling(&self) -> bool {
        let is_filling = |it: &Place| it.now().joining.is_some_and(|it| it.1);
        self.place.iter().any(is_filling)
    }

    /// Whether an update has failed, or is slow.
    pub(super) fn lacks_update(&self) -> bool {
        (self.lacks(Counting::After(TICK))).any(|it| it.of == Holding::Record)
    }

    /// Makes one try at sending something. After a failure, it pauses.
    pub(super) async fn attempt<T>(
        &self,
        what: Holding,
        send: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let began = Instant::now();
        (lock(&self.shortfall).underway.entry(what)).or_insert((began, None));
        match send.await {
            Ok(done) => {
                let own = &mut *lock(&self.shortfall);
                own.underway.remove(&what);
                own.arrived
                    .entry(what)
                    .and_modify(|it| *it = began.max(*it))
                    .or_insert(began);
                return Some(done);
            }
            Err(cause) => {
                let underway = &mut lock(&self.shortfall).underway;
                underway.entry(what).or_insert((began, None)).1 = Some(format!("{cause:#}"));
            }
        }
        sleep(TICK).await;
        None
    }
}
