//! Judges the files that an administrator has delivered straight to the registry, which reads none.
//!
//! A schedule names the version that it was made from. So the last good file is delivered again, with its
//! own date, in place of one that `PUT` would have refused.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use documents::accept;
use ledger::{InputFile, Inputs as Version};
use protocol::Client;
use protocol::calls::FileChange;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Deliveries, HISTORY_PATIENCE, MOST_LOOKED_BACK, Shared};
use crate::gate::RETRY_PAUSE;
use crate::inputs::{CASE, FILES};

pub type Changes = BTreeMap<String, FileChange>;

#[derive(Default)]
pub struct Direct(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The last version that had nothing to undo.
    judged: Option<Arc<Shared>>,
    /// By file: the version that undid a delivery, and why, if this process judged that.
    undone: BTreeMap<String, (u64, Option<String>)>,
}

pub fn is_direct(file: &InputFile) -> bool {
    file.by.starts_with(ledger::BY_ADMIN)
}

impl Direct {
    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("no holder panics")
    }

    /// Each file that the registry has acknowledged, and that doesn't count.
    pub fn refusals(&self, version: &Version) -> BTreeMap<String, String> {
        let known = self.known();
        let refusal = |(name, file): (&String, &InputFile)| {
            let cause = match known.undone.get(name).filter(|it| it.0 == file.version) {
                Some((_, cause)) => format!(
                    "{}. So an administrator's delivery was undone, and the one before stands",
                    cause.clone().unwrap_or(format!("{name}: it was refused"))
                ),
                None if file.digest.is_none() || FILES.contains(&&**name) => return None,
                None => format!("{name}: the inputs are {}, so remove it", FILES.join(", ")),
            };
            Some((name.clone(), cause))
        };
        version.files.iter().filter_map(refusal).collect()
    }
}

impl Deliveries {
    /// What puts the last good files back, if the `newest` version has others.
    pub(super) async fn undoing(&self, newest: &Arc<Shared>) -> Changes {
        let changes = self.judge(newest).await;
        changes
            .inspect_err(
                |error| tracing::warn!(%error, "an administrator's inputs can't be judged yet"),
            )
            .unwrap_or_default()
    }

    async fn judge(&self, newest: &Arc<Shared>) -> anyhow::Result<Changes> {
        let reader = self.desk.state().reader.clone();
        // Until it knows the exchange, it would refuse what is sound.
        if reader.areas.is_none() && newest.set.value.is_ok() {
            return Ok(Changes::new());
        }
        let mut versions = timeout(HISTORY_PATIENCE, self.since_judged(&newest.version)).await??;
        let base = self
            .desk
            .fetch(versions.pop().expect("it has the newest"), newest.clone())
            .await?;
        let (mut good, mut dates) = (base.set.clone(), base.version.files.clone());
        let mut before = base.version.clone();
        for version in versions.into_iter().rev() {
            let (next, reader) = (
                self.desk.fetch(version.clone(), newest.clone()).await?,
                reader.clone(),
            );
            let case = (version.files.get(CASE)).filter(|it| it.version == version.version);
            let dated = case.map(|it| it.dated);
            let grounds = self.desk.grounds_at(&before, dated).await;
            let judge = move || {
                let offer = grounds.offer(&good, reader.start, dated.unwrap_or_default());
                accept(&reader, &next.set.files, &offer, &good)
            };
            good = spawn_blocking(judge).await?;
            before = version.clone();
            dates.extend(
                version
                    .files
                    .into_iter()
                    .filter(|it| !good.refused.contains_key(&it.0)),
            );
        }
        let (mut known, mut changes) = (self.direct.known(), Changes::new());
        for (name, cause) in good.refused {
            tracing::warn!(file = name, cause, "an administrator's input was refused");
            let content = (good.files.get(&name)).map(|it| Bytes::from_owner(it.bytes.clone()));
            let dated = dates.remove(&name).unwrap_or_default().dated;
            known
                .undone
                .insert(name.clone(), (newest.version.version + 1, Some(cause)));
            changes.insert(
                name,
                FileChange {
                    content,
                    revision: None,
                    dated,
                    is_late: false,
                },
            );
        }
        if changes.is_empty() {
            known.judged = Some(newest.clone());
        }
        Ok(changes)
    }

    /// The versions from the `newest` back to one that a scheduler has made or judged.
    async fn since_judged(&self, newest: &Version) -> anyhow::Result<Vec<Version>> {
        let judged = self.direct.known().judged.clone();
        let (judged, mut versions) = (judged.as_ref().map(|it| &it.version), vec![newest.clone()]);
        while let Some(last) = versions
            .last()
            .filter(|it| it.version > 1 && judged != Some(it))
            && versions.len() < MOST_LOOKED_BACK
            && last
                .files
                .values()
                .any(|it| it.version == last.version && is_direct(it))
        {
            versions.push(match judged.filter(|it| it.version + 1 == last.version) {
                Some(judged) => judged.clone(),
                None => self.desk.client.inputs_at(last.version - 1).await?,
            });
        }
        Ok(versions)
    }

    /// The registry's history shows what was undone, so the alarm outlasts the scheduler that did it.
    pub(super) async fn keep_finding_undone(&self) -> Infallible {
        let (mut changed, mut searched) = (self.changes(), BTreeMap::new());
        loop {
            let shared = self.shared();
            let mut files = shared.version.files.iter();
            let Some((name, file)) = files.find(|it| searched.get(it.0) != Some(&it.1.version))
            else {
                _ = changed.changed().await;
                continue;
            };
            let Ok(original) = put_back_from(&self.desk.client, name, file).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let was_put_back = original.is_some();
            searched.insert(name.clone(), file.version);
            let undone = &mut self.direct.known().undone;
            let own = undone
                .remove(name)
                .filter(|it| it.0 > file.version || it.0 == file.version && was_put_back);
            let found = own.or(was_put_back.then_some((file.version, None)));
            undone.extend(found.map(|it| (name.clone(), it)));
            self.desk.changed.send_if_modified(|()| was_put_back);
        }
    }
}

/// The version that first had this file, if a scheduler put it back. Those in between were refused.
pub async fn put_back_from(
    client: &Client,
    name: &str,
    file: &InputFile,
) -> anyhow::Result<Option<u64>> {
    let mut version = file.version;
    for step in 0..MOST_LOOKED_BACK {
        if version < 2 || is_direct(file) {
            break;
        }
        let earlier = client.inputs_at(version - 1).await?.files.remove(name);
        let earlier = earlier.unwrap_or_default();
        if (earlier.digest, earlier.dated) == (file.digest, file.dated) {
            return Ok((step > 0).then_some(earlier.version));
        }
        if !is_direct(&earlier) {
            break;
        }
        version = earlier.version;
    }
    Ok(None)
}
