//! Takes files from this scheduler's folder to the registry, and the inputs in force from there.
//!
//! A schedule is made only from a version that the registry holds, so both schedulers have the same.

mod desk;
mod direct;
mod lost;
mod marking;
mod merged;
mod receipt;
mod stored;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use inbox::{Files, Inbox, Order, Snapshot};
use jiff::Timestamp;
use ledger::Rule;
use protocol::Client;
use protocol::calls::FileChange;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::Inputs;
use crate::alarms::{Alarm, Alarms};
use crate::gate::RETRY_PAUSE;
use crate::inputs::{CASE, InputReader, LISTS, OUTAGES};
use crate::time::Time;
pub use desk::{Desk, Shared, undated};
pub(crate) use direct::{is_direct, put_back_from};
use receipt::Receipt;
use stored::{RECEIPTS, save};

/// A disk that hangs must not hold up the schedule.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a scheduler with no usable files of its own asks the registry for some.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// How long files wait for the replicas' time, before this machine's dates them.
const TIME_PATIENCE: Duration = Duration::from_secs(1);
/// How long one that came out of touch waits for them to tell it afresh.
const READING_PATIENCE: Duration = Duration::from_secs(5);
/// How many of a file's last changes are searched for a delivery of this folder's.
const MOST_LOOKED_BACK: usize = 64;
/// Earlier versions may be in an object store, which must not hold up the schedule.
const HISTORY_PATIENCE: Duration = Duration::from_secs(5);
const CHECK_RECEIPTS_EVERY: Duration = Duration::from_secs(2);

pub struct Deliveries {
    pub inbox: Arc<Inbox<Desk>>,
    folder: PathBuf,
    state: PathBuf,
    client: Client,
    time: Time,
    /// Held while settling. It says whether the time has been waited for.
    turn: Mutex<bool>,
    direct: direct::Direct,
    lost: Arc<lost::Lost>,
}

impl Deliveries {
    /// Fails if neither the folder nor the registry has usable inputs.
    pub async fn open(
        folder: &Path,
        state: &Path,
        client: Client,
        time: Time,
    ) -> anyhow::Result<Self> {
        let receipts = stored::load(state);
        let inbox = Inbox::open(folder, state, Desk::new(receipts, time.clone()));
        let deliveries = Self {
            inbox,
            folder: folder.into(),
            state: state.into(),
            client,
            time,
            turn: Mutex::default(),
            direct: direct::Direct::default(),
            lost: lost::Lost::load(state).into(),
        };
        // Files that make no set by themselves can be judged only beside the registry's.
        let (own, now) = (deliveries.desk().state().clone(), deliveries.desk().now());
        if own.proposal(now).0.value.is_err() {
            _ = timeout(START_PATIENCE, deliveries.refresh()).await;
        }
        match &deliveries.inbox.snapshot().value {
            Err(cause) if deliveries.shared().inputs().is_err() => {
                Err(anyhow!("{cause}").context(format!("can't use {}", folder.display())))
            }
            _ => Ok(deliveries),
        }
    }

    fn desk(&self) -> &Desk {
        self.inbox.reader()
    }

    /// The registry's inputs, as last read.
    pub fn shared(&self) -> Arc<Shared> {
        self.desk().state().shared.clone()
    }

    /// Is marked when those change, or a file in the folder does.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.desk().changed.subscribe()
    }

    /// Takes what new files are judged by, besides the files in force.
    pub fn judge_by(&self, reader: InputReader) {
        if std::mem::replace(&mut self.desk().state().reader, reader.clone()) != reader {
            let inbox = self.inbox.clone();
            spawn_blocking(move || inbox.judge_again());
            let has_misfits = !self.desk().state().misfits.is_empty();
            self.desk().changed.send_if_modified(|()| has_misfits);
        }
    }

    /// The inputs in force, with any file that was dropped a moment ago. If other senders keep
    /// overtaking that file, it is offered only `until` then.
    pub async fn newest(&self, until: Instant) -> anyhow::Result<Arc<Shared>> {
        let inbox = self.inbox.clone();
        _ = timeout(DISK_PATIENCE, spawn_blocking(move || inbox.scan())).await;
        self.settle(until).await
    }

    pub async fn run(&self, alarms: &Alarms) -> Infallible {
        let carry = async {
            loop {
                let Err(error) = self.follow(alarms).await;
                alarms.fail(
                    "inputs",
                    format!("can't keep up with the inputs: {error:#}"),
                );
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            never = carry => never,
            never = self.keep_finding_undone() => never,
            never = self.keep_finding_merged() => never,
            never = self.keep_receipts(alarms) => never,
        }
    }

    async fn follow(&self, alarms: &Alarms) -> anyhow::Result<Infallible> {
        let mut changed = self.changes();
        loop {
            let version = self.settle(Instant::now()).await?.version.version;
            alarms.clear("inputs");
            tokio::select! {
                _ = changed.changed() => {}
                newer = self.client.watch_inputs(version) => drop(newer?),
            }
        }
    }

    /// Reads the registry's newest version.
    async fn refresh(&self) -> anyhow::Result<Arc<Shared>> {
        let (version, known) = (self.client.inputs().await?, self.shared());
        if known.version == version {
            return Ok(known);
        }
        let (shared, inbox) = (self.fetch(version, known).await?, self.inbox.clone());
        self.desk().learn(shared.clone());
        // A file that was refused may fit these.
        _ = timeout(DISK_PATIENCE, spawn_blocking(move || inbox.judge_again())).await;
        Ok(shared)
    }

    /// Returns once the registry has every file that was due and fits. It leaves those that come
    /// meanwhile to the next turn, since a busy feed always has another.
    async fn settle(&self, until: Instant) -> anyhow::Result<Arc<Shared>> {
        let mut has_waited = self.turn.lock().await;
        loop {
            let shared = self.refresh().await?;
            if !std::mem::replace(&mut *has_waited, true) {
                _ = timeout(TIME_PATIENCE, self.time.now()).await;
            }
            if self.desk().state().has_waited() {
                _ = timeout(READING_PATIENCE, self.time.next_reading()).await;
            }
            let mut changes = self.undoing(&shared).await;
            if changes.is_empty() {
                changes = self.returning(&shared).await?;
            }
            let is_sound = changes.is_empty();
            if is_sound {
                let search = timeout(HISTORY_PATIENCE, self.find_replaced(&shared.version));
                let has_history = matches!(search.await, Ok(Ok(())));
                self.desk().settle();
                changes = self.due(has_history).await?;
            }
            if changes.is_empty() {
                return Ok(shared);
            }
            // However this ends, there is more to settle.
            self.desk().changed.send_replace(());
            let (previous, files) = (
                shared.version.version,
                Vec::from_iter(changes.keys().cloned()),
            );
            match self.client.deliver_inputs(previous, changes).await {
                Ok(()) => {
                    tracing::info!(version = previous + 1, ?files, "saved new inputs");
                    if is_sound {
                        // A later version may be an administrator's, and not judged yet.
                        let newest = self.refresh().await?;
                        if newest.version.version == previous + 1 {
                            return Ok(newest);
                        }
                        return self.at(previous + 1).await;
                    }
                }
                Err(error) if error.rule() == Some(Rule::Overtaken) => {
                    if is_sound && until <= Instant::now() {
                        return Ok(shared);
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The registry may have had a file of this folder's, and now have one with an earlier date. Only its
    /// history tells a restore from a sender whose clock is slow.
    async fn find_replaced(&self, version: &ledger::Inputs) -> anyhow::Result<()> {
        let (state, now) = (self.desk().state().clone(), self.desk().now());
        for (name, receipt) in Vec::from_iter(state.having(Order::Later, now)) {
            let mut file = version.files.get(name).cloned();
            file.take_if(|it| !receipt.was_saved() || it.digest == receipt.digest);
            for _ in 0..MOST_LOOKED_BACK {
                let Some(later) = file.filter(|it| it.version > 1) else {
                    break;
                };
                file = (self.client.inputs_at(later.version - 1).await?)
                    .files
                    .remove(name);
                if file.iter().any(|it| receipt.is_in(it)) {
                    let mut state = self.desk().state();
                    let own = state.receipts.own.get_mut(name).filter(|it| *it == receipt);
                    own.into_iter().for_each(Receipt::note_replaced);
                    break;
                }
            }
        }
        Ok(())
    }

    async fn due(&self, has_history: bool) -> anyhow::Result<BTreeMap<String, FileChange>> {
        let (state, now) = (self.desk().state().clone(), self.desk().now());
        let receipts = state.receipts.own.clone();
        let (mut set, mut dates) = spawn_blocking(move || state.proposal(now)).await?;
        let waits = |name: &str| {
            format!("{name}: it can't be checked until the registry's history is in reach")
        };
        for name in dates
            .keys()
            .filter(|it| !has_history && receipts[*it].was_saved())
        {
            set.refused.insert(name.clone(), waits(name));
        }
        if let Err(cause) = &set.value {
            set.refused = (dates.keys().map(|name| (name.clone(), cause.clone()))).collect();
        }
        for (name, _) in LISTS {
            if let (Some(_), None, Ok(inputs)) = (dates.get(name), dates.get(CASE), &set.value) {
                let dated = receipts[name].date(now);
                let cause = match timeout(HISTORY_PATIENCE, self.with_earlier_case(dated)).await {
                    Ok(Ok(then)) => {
                        then.and_then(|it| inputs.check_meant_for(&it, name, &set.files).err())
                    }
                    _ => Some(waits(name)),
                };
                set.refused.extend(cause.map(|it| (name.into(), it)));
            }
        }
        dates.retain(|name, _| !set.refused.contains_key(name));
        self.desk().state().misfits = set.refused;
        let change = |(name, dated)| {
            let content = (set.files.get(&name)).map(|it| Bytes::from_owner(it.bytes.clone()));
            (
                name,
                FileChange {
                    content,
                    revision: None,
                    dated,
                },
            )
        };
        Ok(dates.into_iter().map(change).collect())
    }

    /// A list that came out of touch was written for the case of its own time. Gives the inputs that
    /// had that case, if it has been replaced.
    async fn with_earlier_case(&self, dated: Timestamp) -> anyhow::Result<Option<Arc<Inputs>>> {
        let shared = self.shared();
        let mut version = shared.version.clone();
        while let Some(case) = version
            .files
            .get(CASE)
            .filter(|it| it.dated > dated && it.version > 1)
        {
            version = self.client.inputs_at(case.version - 1).await?;
        }
        if version == shared.version {
            return Ok(None);
        }
        Ok(self.fetch(version, shared).await?.inputs().ok())
    }

    /// Any version of the registry's inputs.
    pub async fn at(&self, version: u64) -> anyhow::Result<Arc<Shared>> {
        self.fetch(self.client.inputs_at(version).await?, self.shared())
            .await
    }

    /// Fetches and reads only what differs from the `known`.
    async fn fetch(
        &self,
        version: ledger::Inputs,
        known: Arc<Shared>,
    ) -> anyhow::Result<Arc<Shared>> {
        let mut files = Files::new();
        for (name, digest) in Vec::from_iter(version.digests()) {
            let is_known = known.version.digests().any(|it| it == (name, digest));
            let file = match is_known {
                true => known.set.files[name].clone(),
                false => {
                    let fetched = self.client.fetch(&[digest]).await;
                    undated(&fetched.with_context(|| name.clone())?.concat().into())
                }
            };
            files.insert(name.clone(), file);
        }
        let read = move || {
            let value = match files == known.set.files {
                true => known.set.value.clone(),
                false => Inputs::parse(&files, known.set.in_force()).map(Arc::new),
            };
            let set = Snapshot::of(files, value);
            Shared { version, set }.into()
        };
        Ok(spawn_blocking(read).await?)
    }

    /// It also tries again after a failure, and notices a file that has been removed.
    async fn keep_receipts(&self, alarms: &Alarms) -> Infallible {
        let (mut changed, mut saved) = (self.changes(), None);
        let mut marking = marking::Marking::new(&self.folder);
        loop {
            let snapshot = self.inbox.snapshot();
            let (state, receipts) = (self.state.clone(), self.desk().state().receipts.clone());
            let is_saved = saved.take().as_ref() == Some(&receipts);
            let lost = self.lost.clone();
            let keep = move || {
                if !is_saved || !state.join(RECEIPTS).exists() {
                    save(&state, &receipts)?;
                }
                lost.save().map(|()| receipts)
            };
            match spawn_blocking(keep)
                .await
                .unwrap_or_else(|it| Err(it.into()))
            {
                Ok(receipts) => {
                    saved = Some(receipts);
                    alarms.clear(RECEIPTS);
                    let mut next = marking.clone();
                    let renew = move || {
                        next.follow(&snapshot);
                        next
                    };
                    if let Ok(Ok(next)) = timeout(DISK_PATIENCE, spawn_blocking(renew)).await {
                        marking = next;
                    }
                }
                Err(error) => alarms.fail(
                    RECEIPTS,
                    format!("the inputs' receipts can't be saved: {error}"),
                ),
            }
            tokio::select! {
                _ = timeout(CHECK_RECEIPTS_EVERY, changed.changed()) => {}
                () = self.lost.has_more.notified() => {}
            }
        }
    }

    pub fn doubts(&self) -> Vec<Alarm> {
        let (shared, reader) = (self.shared(), self.desk().state().reader.clone());
        match &shared.set.value {
            Ok(inputs) => reader.doubts(inputs),
            Err(_) if shared.version.version == 0 => Vec::new(),
            Err(cause) => vec![Alarm::fault("unusable inputs", cause.clone())],
        }
    }

    /// One for each file in the folder that is neither in force nor plainly superseded.
    pub fn refusals(&self) -> Vec<Alarm> {
        let snapshot = self.inbox.snapshot();
        let state = self.desk().state();
        let mut causes = self.direct.refusals(&state.shared.version);
        causes.extend(self.lost.refusals());
        causes.extend(state.ahead.alarms().chain(state.misfits.clone()));
        for (name, receipt) in state.having(Order::Conflict, self.desk().now()) {
            let saved = &state.shared.version.files[name];
            let what = match receipt.digest {
                Some(_) => "the one here may be an old copy",
                None => "the one that went from here may not have been the one in force",
            };
            let cause = format!(
                "{name}: {what}, so what {} was given at {:.0} stands. Deliver the right one with a \
                 new date. `flexgate inputs` fetches those in force",
                saved.by, saved.dated
            );
            causes.insert(name.clone(), cause);
        }
        if state.has_doubted_outages(self.desk().now()) {
            let cause = format!(
                "{OUTAGES}: a scheduler's may be an old copy, so its outages and those before it all \
                 count. Deliver the right one by itself, with a new date"
            );
            causes.insert(OUTAGES.into(), cause);
        }
        causes.extend(snapshot.refused.clone());
        if let Some(cause) = snapshot.value.as_ref().err().filter(|_| causes.is_empty()) {
            causes.insert("folder".into(), cause.clone());
        }
        (causes
            .into_iter()
            .map(|(name, cause)| Alarm::fault(name, cause)))
        .collect()
    }
}
