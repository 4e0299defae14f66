//! The configured stores as one: all take each write, any may serve a read, and they mend each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use objects::Store;
use planted::Bug;
use summary::Digest;
use tokio::time::{Instant, timeout};

use crate::store::lock;

/// How long one store has to answer a read before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(300);
/// A store that takes longer than this over a few bytes is in trouble.
const SLOW: Duration = Duration::from_secs(5);
/// How long damage is reported after it was mended.
const REMEMBERED: Duration = Duration::from_hours(24);
/// The audit finds any others.
const MOST_SUSPECTS: usize = 256;
/// The key of the names of the stores that the last leader had, one a line.
const LISTED: &str = "whole/listed";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Object {
    Bundle(Digest),
    Manifest(Digest),
    Node(Digest),
}

impl Object {
    pub(super) fn digest(self) -> Digest {
        let (Self::Bundle(digest) | Self::Manifest(digest) | Self::Node(digest)) = self;
        digest
    }

    pub fn key(self) -> String {
        match self {
            Self::Bundle(digest) => format!("bundles/{digest:.2}/{digest}"),
            Self::Manifest(digest) => format!("manifests/{digest:.2}/{digest}"),
            Self::Node(digest) => format!("index/{digest:.2}/{digest}"),
        }
    }
}

/// It holds its own key. The one for no moves shows that a new store works, long before it is needed.
fn marker(last_move: Option<Digest>) -> String {
    last_move.map_or("whole/none".into(), |it| format!("whole/{it}"))
}

fn naming(store: &dyn Store) -> String {
    format!("store {}", store.name())
}

async fn listed_in(store: &dyn Store) -> Result<String> {
    let listed = store
        .get(LISTED, None)
        .await
        .with_context(|| naming(store))?;
    Ok(String::from_utf8_lossy(&listed.unwrap_or_default()).into())
}

/// A name with no `..`, by which each replica may reach one folder from its own.
fn plain(name: &str) -> String {
    let mut parts = Vec::new();
    for part in name.split('/') {
        match part {
            ".." => _ = parts.pop(),
            _ => parts.push(part),
        }
    }
    parts.join("/")
}

/// Every store answered, and none has a sound copy. Any other error says nothing of the object.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Lost(String);

/// What the stores have of one object.
pub struct Copies {
    object: Object,
    pub sound: Option<Bytes>,
    lacking: Vec<Arc<dyn Store>>,
}

impl Copies {
    pub fn are_all_sound(&self) -> bool {
        self.sound.is_some() && self.lacking.is_empty()
    }

    /// With a copy from elsewhere, if that is sound.
    pub fn or(mut self, spare: Option<Bytes>) -> Self {
        let is_sound = |it: &Bytes| Digest::of(it) == self.object.digest();
        self.sound = self.sound.or_else(|| spare.filter(is_sound));
        self
    }
}

#[derive(Default)]
pub struct Stores {
    all: Vec<Arc<dyn Store>>,
    /// The one that last served a read.
    preferred: AtomicUsize,
    /// Objects that a store failed to give.
    suspects: Mutex<BTreeSet<Object>>,
    /// The suspects of which no store had a sound copy.
    lost: Mutex<BTreeSet<Object>>,
    /// By store, how many objects it had lost or damaged, and when the last was found.
    damage: Mutex<BTreeMap<String, (u64, Instant)>>,
}

impl Stores {
    pub fn new(all: Vec<Arc<dyn Store>>) -> Self {
        Self {
            all,
            ..Self::default()
        }
    }

    pub async fn read(&self, object: Object) -> Result<Bytes> {
        let check = |bytes: Bytes| (Digest::of(&bytes) == object.digest()).then_some(bytes);
        self.read_part(object, None, check).await
    }

    /// What `open` makes of the first answer that it finds sound.
    pub(super) async fn read_part(
        &self,
        object: Object,
        part: Option<Range<u64>>,
        open: impl Fn(Bytes) -> Option<Bytes>,
    ) -> Result<Bytes> {
        ensure!(!self.all.is_empty(), "this replica's config lists none");
        let (count, first, key) = (self.all.len(), self.preferred.load(Relaxed), object.key());
        let (mut unasked, mut calls) = (first..first + count, FuturesUnordered::new());
        let (mut causes, mut have_all_answered) = (Vec::new(), true);
        loop {
            if let Some(at) = unasked.next().map(|it| it % count) {
                calls.push(self.all[at].get(&key, part.clone()).map(move |it| (at, it)));
            }
            // With none left to ask it sleeps, so that its caller can be seen to wait.
            let next = match unasked.is_empty() {
                true => Ok(calls.next().await),
                false => timeout(PATIENCE, calls.next()).await,
            };
            let (at, cause) = match next {
                Ok(Some((at, Ok(Some(bytes))))) => match open(bytes) {
                    Some(bytes) => {
                        self.preferred.store(at, Relaxed);
                        return Ok(bytes);
                    }
                    None => (at, format!("{key} is damaged")),
                },
                Ok(Some((at, Ok(None)))) => (at, format!("{key} is missing")),
                Ok(Some((at, Err(error)))) => {
                    have_all_answered = false;
                    (at, error.to_string())
                }
                Ok(None) if have_all_answered => bail!(Lost(causes.join("; "))),
                Ok(None) => bail!(causes.join("; ")),
                Err(_) => continue,
            };
            causes.push(format!("{}: {cause}", naming(&*self.all[at])));
            let mut suspects = lock(&self.suspects);
            if suspects.len() < MOST_SUSPECTS {
                suspects.insert(object);
            }
        }
    }

    /// Returns once every store has given the object back whole.
    pub(super) async fn write(&self, kind: fn(Digest) -> Object, bytes: Vec<u8>) -> Result<Digest> {
        let digest = Digest::of(&bytes);
        self.put(&kind(digest).key(), &bytes.into()).await?;
        Ok(digest)
    }

    /// Notes in each store that it has given back this move, and all before it.
    pub async fn mark_whole(&self, last_move: Option<Digest>) -> Result<()> {
        self.put(&marker(last_move), &marker(last_move).into())
            .await
    }

    /// Whether the last leader may have gone without one of these. Its markers could have been copied.
    pub async fn is_any_new(&self) -> Result<bool> {
        for store in &self.all {
            let listed = listed_in(&**store).await?;
            if !self.names().is_subset(&listed.lines().collect()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it has yet to be filled for the first time. One that was emptied is on the others' lists,
    /// perhaps by another replica's name for it.
    async fn is_new(&self, store: &dyn Store) -> Result<bool> {
        let mut lists = Vec::new();
        for it in &self.all {
            lists.extend(listed_in(&**it).await?.lines().map(plain));
        }
        let own = Vec::from_iter(self.all.iter().map(|it| plain(it.name())));
        Ok(!lists.is_empty()
            && lists.iter().all(|it| own.contains(it))
            && !lists.contains(&plain(store.name()))
            && listed_in(store).await?.is_empty())
    }

    pub async fn note_listed(&self) -> Result<()> {
        let names = Vec::from_iter(self.names()).join("\n");
        self.put(LISTED, &names.into()).await
    }

    fn names(&self) -> BTreeSet<&str> {
        self.all.iter().map(|it| it.name()).collect()
    }

    /// A sound copy is never written over, since the write may go wrong.
    async fn put(&self, key: &str, bytes: &Bytes) -> Result<()> {
        let puts = self.all.iter().map(|store| {
            let put = async move {
                match store.get(key, None).await? {
                    Some(there) if there == bytes => Ok(()),
                    _ if Bug::MoveNotReadBack.is_planted() => store.put(key, bytes.clone()).await,
                    _ => store.put_checked(key, bytes.clone()).await,
                }
            };
            put.map(|it| it.with_context(|| naming(&**store)))
        });
        try_join_all(puts).await.map(drop)
    }

    /// Reads an object from every store. It fails if one is down.
    pub async fn examine(&self, object: Object) -> Result<Copies> {
        let key = &object.key();
        let reads = self.all.iter().map(|store| async move {
            if let Ok(copy) = store.get(key, None).await {
                return Ok(Ok(copy));
            }
            // A read may fail for this object alone, as at a bad sector.
            let name = || naming(&**store);
            store.get(&marker(None), None).await.with_context(name)?;
            anyhow::Ok(store.get(key, None).await.with_context(name))
        });
        let (mut sound, mut lacking, mut unread) = (None, Vec::new(), None);
        for (store, copy) in self.all.iter().zip(try_join_all(reads).await?) {
            match copy {
                Ok(Some(bytes)) if Digest::of(&bytes) == object.digest() => sound = Some(bytes),
                other => {
                    lacking.push(store.clone());
                    unread = unread.or(other.err());
                }
            }
        }
        match unread {
            Some(error) if sound.is_none() => Err(error),
            _ => Ok(Copies {
                object,
                sound,
                lacking,
            }),
        }
    }

    /// Gives the sound copy to each store that lacks it.
    pub async fn mend(&self, copies: &Copies) -> Result<()> {
        let sound = copies.sound.as_ref().context("no copy is sound")?;
        let (key, mut outcome) = (copies.object.key(), Ok(()));
        for store in &copies.lacking {
            let mended = store.put_checked(&key, sound.clone()).await;
            if mended.is_ok() && !self.is_new(&**store).await.unwrap_or(false) {
                tracing::warn!(store = store.name(), key, "mended an object");
                let mut damage = lock(&self.damage);
                let count = damage.get(store.name()).map_or(0, |it| it.0);
                damage.insert(store.name().into(), (count + 1, Instant::now()));
            }
            outcome = outcome.and(mended.with_context(|| naming(&**store)));
        }
        outcome
    }

    /// What reads have found wrong.
    pub fn suspects(&self) -> BTreeSet<Object> {
        lock(&self.suspects).clone()
    }

    pub fn acquit(&self, object: Object) {
        lock(&self.suspects).remove(&object);
    }

    /// Returns whether that is news.
    pub fn note_lost(&self, object: Object) -> bool {
        lock(&self.lost).insert(object)
    }

    pub fn note_found(&self, object: Object) {
        lock(&self.lost).remove(&object);
    }

    pub fn first_lost(&self) -> Option<Object> {
        lock(&self.lost).first().copied()
    }

    /// How many objects have been mended lately, by store.
    pub fn mended(&self) -> BTreeMap<String, u64> {
        let mut damage = lock(&self.damage);
        damage.retain(|_, (_, at)| at.elapsed() < REMEMBERED);
        (damage.iter().map(|(name, it)| (name.clone(), it.0))).collect()
    }

    /// The names of the stores that are not known to hold this move and all before it.
    pub async fn behind(&self, last_move: Option<Digest>) -> Result<Vec<String>> {
        let key = marker(last_move);
        let answers = join_all(self.all.iter().map(|it| timeout(SLOW, it.get(&key, None)))).await;
        let (mut behind, mut causes) = (Vec::new(), Vec::new());
        for (store, answer) in self.all.iter().map(|it| naming(&**it)).zip(answers) {
            match answer {
                Ok(Ok(Some(found))) if found == key => {}
                Ok(Ok(_)) => behind.push(store),
                Ok(Err(error)) => causes.push(format!("{store}: {error}")),
                Err(_) => causes.push(format!("{store}: it took over {SLOW:?} to answer")),
            }
        }
        ensure!(causes.is_empty(), causes.join("; "));
        Ok(behind)
    }

    /// Fails unless every store answers, and none is [`Self::behind`].
    pub async fn witness(&self, last_move: Option<Digest>) -> Result<()> {
        ensure!(
            !self.all.is_empty(),
            "its config lists no stores of history"
        );
        let behind = self.behind(last_move).await?.join(" and ");
        ensure!(
            behind.is_empty(),
            "what the leader wrote is not all in {behind}"
        );
        Ok(())
    }
}
