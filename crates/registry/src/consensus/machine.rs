//! The replicated state: the ledger, and the archive of what it has recorded.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use ledger::{Command, Ledger, Record};
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use protocol::Revoked;
use tokio::sync::watch;

use super::waiters::{Changes, Topic, Waiters};
use super::{Entry, LogId, LogStore, Snapshot, Types, position_of};
use crate::archive::{Archive, Held};
use crate::rule::ReplicaId;
use crate::store::Store;

const RETRY: Duration = Duration::from_secs(1);

/// What a snapshot holds. Its size depends on the fleet, and hardly on the length of the history.
#[derive(Clone, Default)]
pub struct State {
    pub ledger: Ledger,
    pub archive: Archive,
}

impl State {
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (ledger, rest) = Ledger::decode(bytes).map_err(io::Error::other)?;
        let archive = Archive::decode(rest, &ledger, Ledger::lacks_revisions(bytes));
        let archive = archive.map_err(io::Error::other)?;
        Ok(Self { ledger, archive })
    }

    pub fn held(&self) -> Held {
        Held::new(&self.archive, &self.ledger)
    }

    pub(super) fn encode(&self) -> io::Result<Vec<u8>> {
        postcard::to_extend(&self.archive, self.ledger.encode()).map_err(io::Error::other)
    }
}

#[derive(Clone)]
pub struct Machine {
    applied: Arc<RwLock<Applied>>,
    /// How many entries have been applied.
    progress: watch::Sender<u64>,
    pub waiters: Arc<Waiters>,
    revoked: Revoked,
    log: LogStore,
    store: Arc<Store>,
    page_bytes: usize,
}

#[derive(Default)]
pub struct Applied {
    meta: SnapshotMetaOf<Types>,
    pub state: State,
}

impl Applied {
    pub fn last_log_id(&self) -> Option<LogId> {
        self.meta.last_log_id
    }

    pub fn members_set_by(&self) -> Option<LogId> {
        *self.meta.last_membership.log_id()
    }

    pub fn members(&self) -> BTreeSet<ReplicaId> {
        (self.meta.last_membership.nodes().map(|(&id, _)| id)).collect()
    }

    fn snapshot(&self) -> io::Result<Snapshot> {
        Ok(Snapshot {
            meta: self.meta.clone(),
            state: self.state.encode()?.into(),
        })
    }
}

impl Machine {
    /// An empty machine. Raft installs the log's snapshot in it when it starts.
    pub fn new(log: LogStore, store: Arc<Store>, revoked: Revoked, page_bytes: usize) -> Self {
        Self {
            applied: Arc::default(),
            progress: watch::Sender::new(0),
            waiters: Arc::default(),
            revoked,
            log,
            store,
            page_bytes,
        }
    }

    pub fn applied(&self) -> RwLockReadGuard<'_, Applied> {
        self.applied.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn progress(&self) -> watch::Receiver<u64> {
        self.progress.subscribe()
    }

    /// Returns once the topic's revision is above `after`.
    pub async fn wait(&self, topic: Topic<'_>, after: u64) {
        let has_changed = || topic.revision(&self.applied().state.ledger) > after;
        self.waiters.wait(topic, has_changed).await;
    }

    fn applied_mut(&self) -> RwLockWriteGuard<'_, Applied> {
        self.applied.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds each event to `changed`.
    fn apply_entry(
        &self,
        entry: Entry,
        changed: &mut Changes,
    ) -> io::Result<Option<ledger::Outcome>> {
        let Applied { meta, state } = &mut *self.applied_mut();
        meta.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Blank => Ok(None),
            EntryPayload::Membership(membership) => {
                meta.last_membership =
                    StoredMembershipOf::<Types>::new(meta.last_log_id, membership);
                Ok(None)
            }
            EntryPayload::Normal(proposal) => {
                let mut records = Vec::new();
                let revokes = matches!(
                    proposal.0.command,
                    Command::Revoke(_)
                        | Command::RevokeAll(_)
                        | Command::SweepV8(_)
                        | Command::Sweep(_)
                        | Command::Enrol(..)
                );
                let outcome = state.ledger.apply(proposal.0, &mut records);
                if revokes {
                    self.revoked.learn(&state.ledger);
                }
                for record in records {
                    if let Record::Event(event) = &record {
                        changed.add(event, &state.ledger);
                    }
                    for page in state.archive.push(record, self.page_bytes)? {
                        self.store.keep_page(page);
                    }
                }
                Ok(Some(outcome))
            }
        }
    }

    fn announce(&self, changed: Changes) {
        let count = self.applied().meta.last_log_id.next_index();
        self.progress.send_replace(count);
        self.waiters.wake(changed);
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.applied().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut changed = Changes::default();
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcome = self.apply_entry(entry, &mut changed)?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        self.announce(changed);
        Ok(())
    }

    /// A snapshot would hide from the next leader that the ledger has yet to hear of a new era.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        let last = self.applied().last_log_id().map(position_of);
        let would_hide = last.is_some_and(|at| {
            self.log
                .look(|it| it.ends_before_era(at.index, at.written_under))
        });
        (force || !would_hide).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        bytes: Bytes,
    ) -> io::Result<()> {
        let (meta, state) = (meta.clone(), State::decode(&bytes)?);
        if meta.last_log_id != self.log.snapshot().and_then(|own| own.meta.last_log_id) {
            let meta = meta.clone();
            self.log
                .save_snapshot(Snapshot { meta, state: bytes })
                .await?;
        }
        self.revoked.learn(&state.ledger);
        *self.applied_mut() = Applied { meta, state };
        self.announce(Changes::everything());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Bytes>>> {
        Ok(self.log.snapshot().map(Into::into))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Bytes>> {
        let snapshot = self.applied().snapshot()?;
        // Until now the log could have produced these pages again.
        // An error here would stop Raft, and the log can do without a snapshot for a while.
        while let Err(error) = self.store.save_pages().await {
            tracing::warn!(%error, "a snapshot waits for pages of history to be saved");
            tokio::time::sleep(RETRY).await;
        }
        self.log.save_snapshot(snapshot.clone()).await?;
        Ok(snapshot.into())
    }
}
