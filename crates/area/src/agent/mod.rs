//! An area's dealings with the registry. It reaches the world only through [`Client`], [`Disk`]
//! and [`Site`], so that a simulation can run it unchanged.

mod publisher;
mod reporter;
mod site;
mod store;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use disk::Disk;
use jiff::Timestamp;
use ledger::{AreaView, Rule};
use protocol::{Client, Error, Session};
use tokio::sync::{Mutex, watch};

pub use site::{Files, Input, Progress, Proof, Rejection, Setting, Site, Study};
use store::Store;

/// The pause after a call or a write fails for a reason that time may cure.
const RETRY: Duration = Duration::from_millis(500);

struct Agent<'a, S> {
    area: &'a str,
    client: &'a Client,
    session: Session,
    store: Store,
    site: &'a S,
    coarse: bool,
    views: watch::Sender<AreaView>,
    /// The latest cycle whose predecessor has been verified and followed. Only then is it known
    /// what the stores will hold when it starts.
    settled: watch::Sender<u64>,
    /// When the last reading that it declared was taken. Locked while it declares another.
    declared: Mutex<Timestamp>,
}

/// Runs an area until it must stop, because a twin has taken over or it may not call.
pub async fn run<S: Site>(
    area: &str,
    client: &Client,
    disk: Arc<dyn Disk>,
    site: &S,
    coarse: bool,
) -> Result<Infallible, Error> {
    let session = persist(|| client.start(area)).await?;
    let view = persist(|| client.view(area)).await?;
    let agent = Agent {
        area,
        client,
        session,
        store: Store(disk),
        site,
        coarse,
        declared: Mutex::new(view.status.metered_at),
        views: watch::Sender::new(view),
        settled: watch::Sender::new(0),
    };
    tokio::select! {
        biased;
        stop = agent.watch_registry() => stop,
        stop = agent.report_results() => stop,
        stop = agent.publish_summaries() => stop,
        stop = agent.declare_fallbacks() => stop,
    }
}

impl<S: Site> Agent<'_, S> {
    fn view(&self) -> AreaView {
        self.views.borrow().clone()
    }

    async fn watch_registry(&self) -> Result<Infallible, Error> {
        loop {
            let seen = self.view();
            if seen.status.incarnation != self.session.incarnation() {
                let cause = "another process has started for this area";
                return Err(Rule::Incarnation.refuse(cause).into());
            }
            let view = persist(|| self.client.watch(self.area, seen.revision)).await?;
            self.views.send_replace(view);
        }
    }

    async fn declare_fallbacks(&self) -> Result<Infallible, Error> {
        let mut changes = self.site.changes();
        loop {
            changes.mark_unchanged();
            self.declare_newest().await?;
            changes.changed().await.ok();
        }
    }

    /// Returns once the registry has the newest usable meter reading.
    async fn declare_newest(&self) -> Result<(), Error> {
        let mut declared = self.declared.lock().await;
        loop {
            let setting = Setting::of(&self.view());
            let Some(fallback) = self.site.fallback(&setting, *declared).await else {
                return Ok(());
            };
            let ties = setting.ties_revision;
            match persist(|| self.session.declare(ties, fallback.clone())).await {
                Err(error) if error.rule() == Some(Rule::Ties) => {
                    let mut views = self.views.subscribe();
                    views.wait_for(|view| view.ties_revision != ties).await.ok();
                }
                outcome => {
                    *declared = fallback.metered_at;
                    return survive(outcome).map(drop);
                }
            }
        }
    }
}

/// Repeats a call for as long as its failure may pass.
async fn persist<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match call().await {
            Err(error) if error.is_transient() => tracing::warn!(%error, "trying again"),
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Passes on an error that means this process must stop, and logs any other.
fn survive<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(error) if matches!(error.rule(), Some(Rule::Incarnation | Rule::NotEnrolled)) => {
            Err(error)
        }
        Err(error) => {
            tracing::warn!(%error, "a call failed");
            Ok(None)
        }
    }
}
