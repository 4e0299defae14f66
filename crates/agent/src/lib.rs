//! An area's dealings with the registry. It reaches the world only through [`Client`], [`Disk`]
//! and [`Site`], so that a simulation can run it unchanged.

mod archiver;
mod claims;
mod confine;
mod enrolment;
mod meter_log;
mod metering;
mod plans;
mod publisher;
mod reporter;
mod site;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use disk::Disk;
use idling::Branch;
use ledger::{AreaView, Rule};
use proofs::store::Store;
use protocol::{Client, Error, Session};
use summary::Delivery;
use tokio::sync::{Mutex, watch};

pub use confine::Confine;
pub use enrolment::{Tie, first_fallback, limits, sections, terms};
pub use meter_log::{MeterHistory, MeterLog, MeterRows, RegistryProgress};
pub use site::{
    Files, Input, Pass, Plan, Progress, Proof, Rejection, Saved, Setting, Site, Study, Unheeded,
};
pub use site::{frozen_summary, next_gate};

/// The pause after a call or a write fails for a reason that time may cure.
const RETRY: Duration = Duration::from_millis(500);
/// A write that takes this long has failed.
pub const HUNG_AFTER: Duration = Duration::from_secs(30);

struct Agent<'a, S> {
    area: &'a str,
    client: &'a Client,
    session: Session,
    store: Store,
    site: &'a Arc<S>,
    coarse: bool,
    /// Whether its claim may have left the last summary current.
    may_have_kept: bool,
    views: watch::Sender<AreaView>,
    /// The latest cycle whose predecessor has been verified and followed. Only then is it known
    /// what the stores will hold when it starts.
    settled: watch::Sender<u64>,
    /// The last cycle whose gate it saw closed and, once that wait is over, any schedule that came.
    awaited: watch::Sender<(u64, Option<Option<Delivery>>)>,
    /// Locked while it sends any readings.
    declared: Mutex<metering::Declared>,
}

/// Runs an area until it must stop, because it may not call, or a twin has taken over and it is no standby.
pub async fn run<S: Site>(
    area: &str,
    client: &Client,
    disk: Arc<dyn Disk>,
    site: &Arc<S>,
    coarse: bool,
) -> Result<Infallible, Error> {
    loop {
        // It is so large that an unoptimised caller's copies of it would fill a stack.
        match Box::pin(run_session(area, client, disk.clone(), site, coarse)).await {
            Ok(()) => tracing::warn!(
                "the registry has gone back to an earlier state, so the area starts afresh"
            ),
            Err(error) if error.rule() == Some(Rule::Incarnation) && site.has_standby() => {
                site.stand_by("another copy has taken over, so this one waits".into());
            }
            Err(error) => return Err(error),
        }
    }
}

/// Returns if the registry goes back, since it may then lack what it has acknowledged, and use a
/// cycle's number again.
async fn run_session<S: Site>(
    area: &str,
    client: &Client,
    disk: Arc<dyn Disk>,
    site: &Arc<S>,
    coarse: bool,
) -> Result<(), Error> {
    let (session, may_have_kept) = tokio::select! {
        biased;
        claimed = claims::claim(area, client, &disk, site) => claimed?,
        never = metering::send_while_waiting(area, client, site.meter_log()) => match never {},
    };
    let view = persist(|| client.view(area)).await?;
    site.hear_inputs(&view.inputs);
    if let Some(log) = site.meter_log() {
        log.resume(RegistryProgress::of(&view));
    }
    let agent = Agent {
        area,
        client,
        session,
        store: Store::new(disk),
        site,
        coarse,
        may_have_kept,
        declared: Mutex::default(),
        views: watch::Sender::new(view),
        settled: watch::Sender::new(0),
        awaited: watch::Sender::new((0, None)),
    };
    tokio::select! {
        biased;
        stop = agent.watch_registry().if_woken() => stop,
        never = agent.session.keep_claim().if_woken() => match never {},
        never = agent.await_schedules().if_woken() => match never {},
        Err(stop) = agent.note_inputs().if_woken() => Err(stop),
        Err(stop) = agent.report_results().if_woken() => Err(stop),
        Err(stop) = agent.publish_summaries().if_woken() => Err(stop),
        Err(stop) = agent.declare_fallbacks().if_woken() => Err(stop),
        Err(stop) = agent.send_backlog().if_woken() => Err(stop),
        Err(stop) = agent.pass_on_alarms().if_woken() => Err(stop),
    }
}

impl<S: Site> Agent<'_, S> {
    fn view(&self) -> AreaView {
        self.views.borrow().clone()
    }

    async fn watch_registry(&self) -> Result<(), Error> {
        let mut sure_of = None;
        loop {
            let seen = self.view();
            if seen.status.incarnation != self.session.incarnation() {
                let cause = "another process has started for this area";
                return Err(Rule::Incarnation.refuse(cause).into());
            }
            self.site.note_unconfirmed(seen.has_tie_to_confirm());
            self.site.note_unheeded(Unheeded::of(&seen));
            self.site.note_voids(&seen.voids);
            self.site.note_gate(seen.cycle.closed_at.is_some());
            let mut setting = Setting::of(&seen);
            let ties = (seen.ties_revision, seen.ties.clone());
            // An override that leaves the ties as this area knows them costs it no outputs.
            (setting.dispute).take_if(|_| sure_of.as_ref() == Some(&ties));
            sure_of = setting.dispute.is_none().then_some(ties);
            self.site.note_view(&setting);
            self.site.note_frozen(frozen_summary(&seen));
            self.site.note_twin(seen.status.has_standby);
            let findings = Vec::from_iter(seen.status.plant_findings());
            (self.site).note_findings((!findings.is_empty()).then(|| findings.join("; ")));
            self.session.note_rival(seen.status.has_standby);
            let view = persist(|| self.next_view(&seen)).await?;
            // A twin that has taken over must not be displaced in turn.
            let is_own = view.status.incarnation == self.session.incarnation();
            if is_own && is_earlier(&view, &seen) {
                return Ok(());
            }
            self.views.send_replace(view);
        }
    }

    /// No watch ends when a neighbour hears of a switch, or when the stores are back that have the schedules
    /// of old results. So it asks while either is awaited.
    async fn next_view(&self, seen: &AreaView) -> Result<AreaView, Error> {
        let is_owed_hidden = seen.owed.is_empty() && seen.status.results_owed > 0;
        let heeded = async {
            loop {
                tokio::time::sleep(2 * RETRY).await;
                let view = self.client.view(self.area).await?;
                if view.unheeded != seen.unheeded || view.owed != seen.owed {
                    return Ok(view);
                }
            }
        };
        tokio::select! {
            biased;
            view = self.client.watch(self.area, seen.revision) => view,
            view = heeded, if !seen.unheeded.is_empty() || is_owed_hidden => view,
        }
    }

    async fn note_inputs(&self) -> Result<Infallible, Error> {
        let mut noted = self.view().inputs;
        loop {
            let next = self.site.next_inputs(&noted).await;
            match survive(persist(|| self.session.note_inputs(next.clone())).await)? {
                Some(()) => {
                    noted = next;
                    self.site.inputs_noted();
                }
                // A registry that is being upgraded may not take it yet.
                None => tokio::time::sleep(HUNG_AFTER).await,
            }
        }
    }

    /// An alarm outlasts a restart, until the outputs have been looked at again.
    async fn pass_on_alarms(&self) -> Result<Infallible, Error> {
        let mut settled = self.settled.subscribe();
        settled.wait_for(|cycle| *cycle > 0).await.ok();
        let mut saved = self.view().status.alarms;
        loop {
            saved = self.site.next_alarms(&saved).await;
            survive(persist(|| self.session.set_alarms(saved.clone())).await)?;
        }
    }
}

/// A write to a share that has hung never fails, so one that takes long shows as a fault.
pub async fn watch_disk<T>(
    site: &Arc<impl Site>,
    what: &'static str,
    write: impl Future<Output = T>,
) -> T {
    let mut write = std::pin::pin!(write);
    if let Ok(done) = tokio::time::timeout(HUNG_AFTER, &mut write).await {
        return done;
    }
    let cause = format!("writing the {what} has taken over {HUNG_AFTER:?}");
    site.fault(what, Some(cause));
    write.await
}

fn is_earlier(view: &AreaView, seen: &AreaView) -> bool {
    let version = |it: &AreaView| it.status.last_version.as_ref().map(|it| it.number);
    view.revision < seen.revision
        || view.cycle.number < seen.cycle.number
        || version(view) < version(seen)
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
