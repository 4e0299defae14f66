//! The pool as one machine, or a gateway, last heard of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use station::state::Homes;
use tokio::time::Instant;

use crate::{Copy, Duty, Order, Orders, Report, Standing};

/// Far longer than a machine that counts as up takes to report a folder that it has got.
const ON_ITS_WAY: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    /// It stays while the machine is down.
    pub report: Arc<Report>,
    /// `None` until it has been asked, and then why it doesn't answer.
    pub contact: Option<Result<(), String>>,
}

impl Sight {
    pub fn is_up(&self) -> bool {
        self.contact == Some(Ok(()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The machine whose view it is.
    pub own: String,
    pub machines: BTreeMap<String, Sight>,
    pub orders: Arc<Orders>,
    /// The areas that have just gone from some machine's report, and when.
    #[serde(skip)]
    pub departures: Arc<BTreeMap<String, Instant>>,
}

impl View {
    pub(crate) fn take_report(&mut self, machine: &str, report: Report) {
        let Some(sight) = self.machines.get_mut(machine) else {
            return;
        };
        if *self.orders != report.orders {
            let mut orders = Orders::clone(&self.orders);
            if orders.merge(&report.orders) {
                self.orders = orders.into();
            }
        }
        let before = std::mem::replace(&mut sight.report, report.into());
        for area in (before.copies.keys()).filter(|it| !sight.report.copies.contains_key(*it)) {
            let departures = Arc::make_mut(&mut self.departures);
            departures.retain(|_, since| since.elapsed() < ON_ITS_WAY);
            departures.insert(area.clone(), Instant::now());
        }
    }

    /// Whether one machine has let it go so recently that another's report may have yet to show it.
    pub(crate) fn may_be_on_its_way(&self, area: &str) -> bool {
        *self.orders.of_area(area) != Order::Retire
            && (self.departures.get(area)).is_some_and(|it| it.elapsed() < ON_ITS_WAY)
    }

    pub fn is_up(&self, machine: &str) -> bool {
        self.machines.get(machine).is_some_and(Sight::is_up)
    }

    /// Whether every machine has answered, or failed to.
    pub fn is_complete(&self) -> bool {
        !self.machines.is_empty() && self.machines.values().all(|it| it.contact.is_some())
    }

    /// Whether it takes copies from this machine. It may have yet to list this one.
    pub fn is_at_work(&self, machine: &str) -> bool {
        self.is_up(machine)
            && self.orders.of_machine(machine) == Duty::Work
            && (machine == self.own || self.machines[machine].report.hears.contains(&self.own))
    }

    pub fn at_work(&self) -> impl Iterator<Item = &str> {
        (self.machines.keys().map(|it| &**it)).filter(|it| self.is_at_work(it))
    }

    pub fn areas(&self) -> BTreeSet<&str> {
        let copies = self.machines.values().flat_map(|it| &it.report.copies);
        copies.map(|it| &**it.0).collect()
    }

    pub fn copy(&self, machine: &str, area: &str) -> Option<&Copy> {
        self.machines.get(machine)?.report.copies.get(area)
    }

    pub fn copies<'a>(&'a self, area: &str) -> impl Iterator<Item = (&'a str, &'a Copy)> {
        let copy = move |name: &'a String| Some((&**name, self.copy(name, area)?));
        self.machines.keys().filter_map(copy)
    }

    pub fn standings<'a>(&'a self, area: &str) -> impl Iterator<Item = (&'a str, &'a Standing)> {
        (self.copies(area)).filter_map(|(name, it)| Some((name, it.standing.as_ref()?)))
    }

    /// The copy with the highest incarnation. Its machine may be down.
    pub fn active(&self, area: &str) -> Option<(&str, &Standing)> {
        let active = self.standings(area).filter(|it| it.1.incarnation.is_some());
        // After a restore of the registry, the homes are higher though the incarnation isn't.
        active.max_by_key(|it| (it.1.homes.as_ref().map(|it| it.number), it.1.incarnation))
    }

    /// The same, unless that machine is down.
    pub fn running(&self, area: &str) -> Option<(&str, &Standing)> {
        self.active(area).filter(|it| self.is_up(it.0))
    }

    pub fn homes(&self, area: &str) -> Option<&Homes> {
        let all = self.standings(area).filter_map(|it| it.1.homes.as_ref());
        all.max()
    }

    /// Whether it runs, and has a standby that is up to date.
    pub fn has_standby(&self, area: &str) -> bool {
        let standby = self.homes(area).and_then(|it| it.standby.as_ref());
        standby.is_some_and(|it| self.is_up(it))
            && self.running(area).is_some_and(|it| it.1.is_in_step)
    }

    /// As [`Standing::is_refused`], of that machine's copy.
    pub fn is_refused(&self, machine: &str, area: &str) -> bool {
        let standing = self.copy(machine, area).and_then(|it| it.standing.as_ref());
        self.is_up(machine) && standing.is_some_and(|it| it.is_refused)
    }

    /// The machines that are up and may take a document, the best first.
    pub fn inlets(&self, area: &str) -> Vec<String> {
        let (active, homes) = (self.active(area).map(|it| it.0), self.homes(area));
        let mut all = Vec::from_iter(self.standings(area).map(|it| it.0));
        all.retain(|it| self.is_up(it));
        all.sort_by_key(|it| (active != Some(it), !homes.is_some_and(|own| own.has(it))));
        all.into_iter().map(Into::into).collect()
    }
}
