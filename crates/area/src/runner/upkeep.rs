//! Keeps a station's status, and its file.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use agent::{Site, watch_disk};
use station::Status;
use station::state::TICK;
use tokio::time::{sleep, timeout};

use super::StationRunner;
use crate::os::release_heap;

/// How long the status file may lag while a summary is being worked on.
const PASSING: Duration = Duration::from_millis(500);
/// An area that has made no summary for this long gives its free heap back, if that is over this much.
const IDLE: Duration = Duration::from_secs(30);
const SPARE_WHILE_IDLE: usize = 4 << 20;

impl StationRunner {
    pub(super) fn warn(&self, topic: &str, text: Option<String>) {
        self.status
            .send_if_modified(|status| status.warn(topic, text));
    }

    pub(super) async fn watch_certificate(self: &Arc<Self>) -> Infallible {
        loop {
            self.check_certificate().await;
            sleep(Duration::from_mins(1)).await;
        }
    }

    pub(super) async fn check_certificate(self: &Arc<Self>) {
        let read = self.blocking(|it| it.config.registry.identity.holder());
        if let Ok(holder) = read.await {
            let end = holder.expires;
            let now = protocol::clock::now();
            let is_near = holder.ends_soon(now) && holder.is_overdue(now);
            let text =
                format!("its certificate ends at {end}, and then it can't reach the registry");
            self.warn("certificate", is_near.then_some(text));
        }
    }

    pub(crate) async fn release_idle_heap(self: &Arc<Self>) -> Infallible {
        let mut securing = self.solver.securing.subscribe();
        loop {
            while timeout(IDLE, securing.changed()).await.is_ok() {}
            self.blocking(|it| it.solver.unless_at_work(|| release_heap(SPARE_WHILE_IDLE)))
                .await;
            securing.changed().await.ok();
        }
    }

    /// A waiting copy writes no outputs, and must not learn only at its takeover that it can't.
    pub(crate) async fn probe_outputs(self: &Arc<Self>) -> Infallible {
        const WHAT: &str = "folder for outputs";
        let mut status = self.status.subscribe();
        loop {
            let mut cause = None;
            if self.status.borrow().waiting.is_some() {
                let probe = self.on_disk(|station| probe(&station.outputs));
                cause = watch_disk(self, WHAT, probe).await.err();
            }
            let is_clear = cause.is_none();
            self.fault(
                WHAT,
                cause.map(|it| format!("the outputs can't be written: {it}")),
            );
            idling::rest(TICK).await;
            if is_clear {
                _ = status.wait_for(|it| it.waiting.is_some()).await;
            }
        }
    }

    pub(super) async fn write_status(self: &Arc<Self>) -> Infallible {
        let mut statuses = self.status.subscribe();
        let mut written = None;
        loop {
            let status = statuses.borrow_and_update().clone();
            if written.as_ref() != Some(&status) {
                let copy = status.clone();
                let write = self.on_disk(move |station| copy.write(&station.config.state));
                let cause = watch_disk(self, "status", write).await.err();
                let cause = cause.map(|it| format!("the status can't be written: {it}"));
                self.fault("status", cause.clone());
                if cause.is_some() {
                    sleep(TICK).await;
                    continue;
                }
                written = Some(status);
            }
            statuses.changed().await.ok();
            // A state of work seldom lasts, and replacing a file costs more than a call does.
            let is_settled = |it: &Status| {
                let [saved, reported] = [
                    it.saved.as_ref().map(|it| it.cycle),
                    it.result.map(|it| it.cycle),
                ];
                saved > reported || it.uncertified.is_some()
            };
            _ = timeout(PASSING, statuses.wait_for(is_settled)).await;
        }
    }
}

/// It writes nothing, since the plant may be watching that folder.
fn probe(folder: &Path) -> std::io::Result<()> {
    let nearest = folder
        .ancestors()
        .find(|it| it.exists())
        .unwrap_or(Path::new("."));
    Ok(rustix::fs::access(
        nearest.join("."),
        rustix::fs::Access::WRITE_OK,
    )?)
}
