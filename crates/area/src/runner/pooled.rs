//! A station as its machine's pool sees it.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pool::Standing;
use protocol::Client;
use station::status::STANDBY;
use summary::Quality;
use tokio::sync::watch;

use super::pair::{Counting, Pair, Place, Role, Whereabouts};
use super::{StationRunner, lock};

/// How long something may be on its way to a standby that counts as up to date.
const IN_TRANSIT: Duration = Duration::from_secs(5);

impl StationRunner {
    pub(super) fn pool_place(&self) -> Option<&Place> {
        self.pair.as_ref()?.place.as_ref()
    }

    pub(super) fn pooled(&self) -> Result<(&Pair, &Place)> {
        (self.pair.as_deref().zip(self.pool_place()))
            .context("it is in no pool of several machines")
    }

    /// Outside a pool, it never changes.
    pub(crate) fn watch_whereabouts(&self) -> watch::Receiver<Whereabouts> {
        let none = || watch::channel(Whereabouts::default()).1;
        (self.pool_place()).map_or_else(none, |it| it.whereabouts.subscribe())
    }

    pub(super) async fn keep_homes_saved(&self) -> Infallible {
        match self.pool_place() {
            Some(place) => place.keep_saved(&self.around.disk).await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn is_pooled(&self) -> bool {
        self.pool_place().is_some()
    }

    /// The registry lets a key have two lines of renewals, and a copy that left would take one with it.
    pub(crate) async fn leave_renewal_to_active(&self, client: &Client) -> Infallible {
        let Ok((pair, _)) = self.pooled() else {
            return std::future::pending().await;
        };
        let mut roles = pair.role.subscribe();
        loop {
            client.defer_renewal(!matches!(*roles.borrow_and_update(), Role::Active { .. }));
            _ = roles.changed().await;
        }
    }

    /// Whether its machine may remove it.
    pub fn has_left(&self) -> bool {
        self.pool_place().is_some_and(|it| it.now().has_left)
    }

    /// Lets this copy make one claim though it isn't named, since the named machines are lost.
    pub(crate) fn recover(&self) -> Result<()> {
        let place = self.pooled()?.1;
        ensure!(!self.has_left(), "it is being removed");
        ensure!(self.has_inputs(), "its folder has no area.toml");
        let is_named = place.is_named();
        place.change(|it| it.is_recovering = !is_named);
        Ok(())
    }

    pub(crate) fn partner(&self) -> Option<String> {
        self.pair.as_ref()?.partner()
    }

    /// It reads nothing that the state machine may hold for long.
    pub fn standing(&self) -> Standing {
        let (status, own) = (self.status.borrow(), self.pool_place().map(Place::now));
        let own = own.unwrap_or_default();
        let claimed = self.claimed.borrow().filter(|_| status.waiting.is_none());
        let pair = self.pair.as_deref();
        let ships = pair.filter(|it| it.has_standby_to_keep());
        let lack = ships.and_then(|it| it.lack(Counting::AlsoLasting(IN_TRANSIT)));
        let mut shown = status.clone();
        shown.warnings.remove(STANDBY);
        let help = ships.and_then(Pair::alarm_in_pool);
        shown.warnings.extend(help.map(|it| (STANDBY.into(), it)));
        Standing {
            incarnation: claimed.or(status.incarnation),
            is_in_charge: own.proposed.is_some() && own.is_settled(),
            is_in_step: lack.is_none() && ships.is_some_and(|it| !it.is_filling()),
            lack: lack.or_else(|| lock(&pair?.stays_for).clone()),
            has_summary: status.saved.is_some(),
            is_summarising: claimed.is_some()
                && status.uncertified.is_none()
                && (status.saved.as_ref()).is_none_or(|it| it.quality != Quality::Full),
            trouble: shown.trouble(),
            cost_s: lock(&self.solver.cost).map(|it| it.as_secs_f64()),
            is_refused: pair.is_some_and(Pair::is_refused),
            has_left: own.has_left,
            homes: own.homes,
        }
    }
}
