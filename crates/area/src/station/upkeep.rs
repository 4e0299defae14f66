//! What a station does of its own accord: noticing changes, passing on tie switches, verifying
//! again, and keeping its status file.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use ledger::Rule;
use protocol::{Client, Error};

use super::inputs::TIE_SWITCHES;
use super::{Station, freshness};

/// How often ages are checked, and a failed write or call is tried again.
const TICK: Duration = Duration::from_secs(1);

impl Station {
    pub async fn keep_up(self: &Arc<Self>, client: &Client) -> Infallible {
        tokio::select! {
            never = self.notice_changes() => never,
            never = self.switch_ties(client) => never,
            never = self.verify_again() => never,
            never = self.write_status() => never,
        }
    }

    pub(super) fn check_ages(&self) -> Result<(), String> {
        let now = protocol::clock::now();
        freshness::check_ages(&self.inbox.snapshot(), self.config.max_age, now)
    }

    async fn notice_changes(&self) -> Infallible {
        let mut inputs = self.inbox.subscribe();
        let mut plant = self.plant.as_ref().map(|(_, it)| it.subscribe());
        loop {
            let refused = inputs.borrow_and_update().refused.clone();
            self.status.send_modify(|status| status.refused = refused);
            let ages = self.check_ages();
            self.changes.send_replace(());
            let readings = async {
                match &mut plant {
                    Some(plant) => drop(plant.changed().await),
                    None => {
                        while self.check_ages() == ages {
                            tokio::time::sleep(TICK).await;
                        }
                    }
                }
            };
            tokio::select! {
                _ = inputs.changed() => {}
                () = readings => {}
            }
        }
    }

    /// The file is removed once the registry has saved it. Left in place, it would undo the
    /// neighbour's next switch at every restart.
    async fn switch_ties(&self, client: &Client) -> Infallible {
        let mut inputs = self.inbox.subscribe();
        loop {
            let snapshot = inputs.borrow_and_update().clone();
            if let (Some(file), Ok(value)) = (snapshot.files.get(TIE_SWITCHES), &snapshot.value) {
                let switched = async {
                    for (tie, (at, feeder)) in &value.switches {
                        self.switch_tie(client, tie, feeder, *at).await?;
                    }
                    let path = self.config.folder.join(TIE_SWITCHES);
                    if std::fs::read(&path).is_ok_and(|bytes| bytes == *file.bytes) {
                        std::fs::remove_file(path)?;
                    }
                    anyhow::Ok(())
                };
                if let Err(error) = switched.await {
                    tracing::warn!(%error, "a tie could not be switched");
                    let cause = format!("{TIE_SWITCHES}: {error}");
                    self.status.send_modify(|status| {
                        drop(status.refused.insert(TIE_SWITCHES.into(), cause))
                    });
                    tokio::time::sleep(TICK).await;
                    continue;
                }
            }
            inputs.changed().await.ok();
        }
    }

    async fn switch_tie(
        &self,
        client: &Client,
        tie: &str,
        feeder: &str,
        at: Timestamp,
    ) -> Result<(), Error> {
        let ties = client.view(&self.area).await?.ties;
        if ties
            .get(tie)
            .is_some_and(|tie| tie.feeder == feeder && tie.switched_at >= at)
        {
            return Ok(());
        }
        match client.switch(&self.area, tie, feeder, Some(at)).await {
            Err(error) if error.rule() == Some(Rule::Ties) => {
                tracing::warn!(tie, "the neighbour's later switch stands");
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn verify_again(self: &Arc<Self>) -> Infallible {
        if self.outputs.is_none() {
            return pending().await;
        }
        let (mut changes, mut settings) = (self.changes.subscribe(), self.setting.subscribe());
        loop {
            tokio::select! {
                _ = changes.changed() => {}
                _ = settings.changed() => {}
            }
            let Some(setting) = settings.borrow_and_update().clone() else {
                continue;
            };
            let rechecked = self.blocking(move |station| station.recheck(&setting));
            if let Err(error) = rechecked.await {
                tracing::warn!(%error, "the schedule could not be verified again");
            }
        }
    }

    /// Not synced: it describes a running process, so it means nothing after a crash.
    async fn write_status(&self) -> Infallible {
        let path = crate::status_path(&self.config.state);
        let draft = path.with_extension("draft");
        let mut statuses = self.status.subscribe();
        let mut written = None;
        loop {
            let status = statuses.borrow_and_update().clone();
            if written.as_ref() != Some(&status) {
                let json = serde_json::to_vec_pretty(&status).expect("a status is plain data");
                let write = async {
                    tokio::fs::write(&draft, json).await?;
                    tokio::fs::rename(&draft, &path).await
                };
                if let Err(error) = write.await {
                    tracing::warn!(%error, "the status could not be written");
                    tokio::time::sleep(TICK).await;
                    continue;
                }
                written = Some(status);
            }
            statuses.changed().await.ok();
        }
    }
}
