//! What a station does of its own accord: noticing changes, guarding its outputs, and keeping its
//! status.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jiff::SignedDuration;
use protocol::Client;
use tokio::time::{sleep, timeout};

use super::inputs::{CHARGE, FORECAST, METER};
use super::{Station, lock};
use crate::Status;
use crate::agent::Site;

/// How often ages are checked, and a failed write or call is tried again.
pub const TICK: Duration = Duration::from_secs(1);
/// How long the status file may lag while a summary is being worked on.
const PASSING: Duration = Duration::from_millis(500);
/// Time enough to ask an administrator for a new certificate.
const CERTIFICATE_NOTICE: SignedDuration = SignedDuration::from_hours(30 * 24);

impl Station {
    pub async fn keep_up(self: &Arc<Self>, client: &Client) -> Infallible {
        tokio::select! {
            never = self.notice_changes() => never,
            never = self.switch_ties(client) => never,
            never = self.guard_outputs(client) => never,
            never = self.watch_certificate() => never,
            never = self.write_status() => never,
            never = self.report_unsaved_inputs() => never,
        }
    }

    async fn report_unsaved_inputs(self: &Arc<Self>) -> Infallible {
        let mut unsaved = self.inbox.unsaved();
        loop {
            self.fault("inputs", unsaved.borrow_and_update().clone());
            unsaved.changed().await.ok();
        }
    }

    pub(super) fn input_changed(&self) {
        self.changes.send_replace(());
        self.stir.notify_one();
    }

    /// Sets or clears something that an operator should look into, though the area carries on.
    pub(super) fn warn(&self, topic: &str, text: Option<String>) {
        self.status.send_if_modified(|status| {
            let before = status.warnings.remove(topic);
            if let Some(text) = text.as_ref().filter(|_| text != before) {
                tracing::warn!("{text}");
            }
            status
                .warnings
                .extend(text.clone().map(|it| (topic.into(), it)));
            text != before
        });
    }

    /// Sets or clears why a file that could be read is still not acted on.
    pub(super) fn refuse(&self, file: &'static str, cause: Option<String>) {
        let mut unused = lock(&self.unused);
        if unused.insert(file, cause.clone()).flatten() != cause {
            if let Some(cause) = cause {
                tracing::warn!(file, cause, "an input was refused");
            }
            drop(unused);
            self.list_refusals();
        }
    }

    fn list_refusals(&self) {
        self.status.send_modify(|status| {
            status.refused.clear();
            for (file, cause) in &*lock(&self.unused) {
                status
                    .refused
                    .extend(cause.clone().map(|it| ((*file).into(), it)));
            }
            status.refused.extend(self.inbox.snapshot().refused.clone());
        });
    }

    async fn notice_changes(&self) -> Infallible {
        let mut inputs = self.inbox.subscribe();
        loop {
            let snapshot = inputs.borrow_and_update().clone();
            let ages = || [FORECAST, METER, CHARGE].map(|it| self.check_age(&snapshot, it).is_ok());
            let before = ages();
            self.list_refusals();
            self.input_changed();
            while timeout(TICK, inputs.changed()).await.is_err() && ages() == before {}
        }
    }

    pub(super) async fn watch_certificate(&self) -> Infallible {
        loop {
            if let Ok(holder) = self.config.registry.identity.holder() {
                let end = holder.expires;
                let is_near = end.duration_since(protocol::clock::now()) < CERTIFICATE_NOTICE;
                let text =
                    format!("its certificate ends at {end}, and then it can't reach the registry");
                self.warn("certificate", is_near.then_some(text));
            }
            sleep(Duration::from_mins(1)).await;
        }
    }

    async fn write_status(self: &Arc<Self>) -> Infallible {
        let mut statuses = self.status.subscribe();
        let mut written = None;
        loop {
            let status = statuses.borrow_and_update().clone();
            if written.as_ref() != Some(&status) {
                let copy = status.clone();
                let write = self.blocking(move |station| copy.write(&station.config.state));
                let cause = write.await.err();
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
            let is_settled = |it: &Status| it.saved.is_some() || it.uncertified.is_some();
            _ = timeout(PASSING, statuses.wait_for(is_settled)).await;
        }
    }
}
