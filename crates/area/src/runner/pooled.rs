//! A station as its machine's pool sees it.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pool::{Outputs, Standing};
use station::state::State;
use station::status::STANDBY;
use station::{Status, outputs};
use tokio::sync::watch;

use super::pair::{LACKS, Pair, Place, Whereabouts};
use super::{StationRunner, lock};

fn without_standby(status: &Status) -> Status {
    let mut status = status.clone();
    let lack = status.warnings.get(STANDBY);
    if status.waiting.is_some() || lack.is_some_and(|it| it.contains(LACKS)) {
        status.warnings.remove(STANDBY);
    }
    status
}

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
        Standing {
            incarnation: claimed.or(status.incarnation),
            is_in_charge: own.proposed.is_some() && own.is_settled(),
            is_in_step: self.pair.iter().any(|it| it.is_in_step()),
            has_summary: status.saved.is_some(),
            // The pool sees for itself which areas lack a standby, and that one lost machine is the cause.
            trouble: without_standby(&status).trouble(),
            cost_s: lock(&self.solver.cost).map(|it| it.as_secs_f64()),
            has_left: own.has_left,
            homes: own.homes,
        }
    }

    /// What a plant would find in the files. It waits while they are being replaced.
    pub(crate) async fn outputs(self: &Arc<Self>, is_vouched: bool) -> Outputs {
        self.blocking(move |station| {
            let has_lost_running = station.step(State::has_lost_running);
            let (_writing, folder) = (lock(&station.is_stopped), &station.outputs);
            let is_written = station.instructed.borrow().is_none();
            let now = || std::fs::read_to_string(folder.join(outputs::NOW)).ok();
            let running = outputs::read_running(folder).filter(|_| !has_lost_running);
            Outputs {
                incarnation: outputs::read_writer(folder),
                now: is_written.then(now).flatten().unwrap_or_default(),
                running: running.unwrap_or_default(),
                is_vouched,
            }
        })
        .await
    }

    pub(crate) fn watch_outputs(&self) -> watch::Receiver<()> {
        self.written.subscribe()
    }
}
