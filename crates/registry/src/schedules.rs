//! The last few schedules, decoded once for the whole fleet that asks for them together.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use protocol::Error;
use summary::{DecodeError, Digest, Head, Piece, Schedule, Share};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::Replica;
use crate::recent::Recent;

/// Both schedulers', for 10,000 areas.
const MOST_SHARES: usize = 96;

#[derive(Default)]
pub struct Schedules {
    /// One that is stored in pieces has its grid's part withheld here.
    whole: Recent<Schedule, 4>,
    /// The shares of those that are being published.
    shares: Recent<Piece, MOST_SHARES>,
    /// Those that a replica has checked as drafts, the latest last.
    drafts: watch::Sender<Vec<Arc<Piece>>>,
}

impl Schedules {
    /// Decodes what another replica is about to publish, so that no area has to wait for that.
    pub fn foresee(self: Arc<Self>, bytes: Bytes) {
        tokio::spawn(async move {
            if Share::is_in(&bytes) {
                _ = self.piece(Digest::of(&bytes), &bytes).await;
            } else if !Piece::is_in(&bytes) {
                let (slot, load) = (self.whole.slot(Digest::of(&bytes)), || {
                    Schedule::decode(&bytes)
                });
                _ = slot
                    .get_or_try_init(|| async { at_length(load).map(Arc::new) })
                    .await;
            }
        });
    }

    /// The piece whose bytes have this digest. A share is kept until it is part of a schedule.
    pub async fn piece(&self, digest: Digest, bytes: &[u8]) -> Result<Arc<Piece>, Error> {
        let load = || async { at_length(|| Piece::decode(bytes)).map(Arc::new) };
        match Share::is_in(bytes) {
            true => self
                .shares
                .slot(digest)
                .get_or_try_init(load)
                .await
                .cloned(),
            false => load().await,
        }
    }

    /// Drops the shares of a cycle that has ended, and of those before it.
    pub fn end(&self, cycle: u64) {
        self.shares.forget(|_, it| it.cycle().0 <= cycle);
        self.drop_drafts(cycle);
    }

    fn drop_drafts(&self, cycle: u64) {
        self.drafts.send_if_modified(|all| {
            all.retain(|it| it.cycle().0 > cycle);
            false
        });
    }

    /// Waits for a draft of an area's part, and gives that as a share of its own.
    pub async fn draft_for(&self, area: &str, cycle: u64) -> Vec<u8> {
        let own = |piece: &Arc<Piece>| {
            let parts = if piece.cycle().0 == cycle {
                piece.parts()
            } else {
                &[]
            };
            let place = parts
                .binary_search_by(|it| it.area.as_str().cmp(area))
                .ok()?;
            Share::encode_all(piece.cycle(), &parts[place..=place], 1).pop()
        };
        let mut drafts = self.drafts.subscribe();
        loop {
            let all = drafts.borrow_and_update().clone();
            if let Some(found) = all.into_iter().rev().find_map(|it| own(&it)) {
                return found;
            }
            _ = drafts.changed().await;
        }
    }
}

impl Replica {
    /// The schedule that is stored under this digest, whole or as a head. Its bytes are awaited only
    /// if it isn't at hand.
    pub(crate) async fn schedule(
        &self,
        digest: Digest,
        bytes: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Arc<Schedule>, Error> {
        let load = || async {
            let bytes = bytes.await?;
            let schedule = match Head::decode(&bytes).map_err(Error::invalid)? {
                Some(head) => {
                    // They are of no further use, and a share that they held would have to be copied.
                    self.schedules.drop_drafts(head.rest.header().cycle);
                    let shares =
                        try_join_all(head.shares.iter().map(|&it| self.take_share(it))).await?;
                    at_length(|| head.assemble(shares))
                }
                None => at_length(|| Schedule::decode(&bytes)),
            };
            schedule.map(Arc::new)
        };
        self.schedules
            .whole
            .slot(digest)
            .get_or_try_init(load)
            .await
            .cloned()
    }

    /// Offers a share to its areas. It costs only time if that fails.
    pub(crate) fn offer_draft(&self, digest: Digest) {
        let own = self.clone();
        tokio::spawn(async move {
            if let Ok(share) = own.share(digest).await {
                own.schedules.drafts.send_modify(|all| {
                    all.push(share);
                    all.drain(..all.len().saturating_sub(MOST_SHARES));
                });
            }
        });
    }

    async fn share(&self, digest: Digest) -> Result<Arc<Piece>, Error> {
        let load = || async {
            let bytes = self.payload(digest).await?;
            at_length(|| Piece::decode(&bytes)).map(Arc::new)
        };
        self.schedules
            .shares
            .slot(digest)
            .get_or_try_init(load)
            .await
            .cloned()
    }

    async fn take_share(&self, digest: Digest) -> Result<Share, Error> {
        let piece = self.share(digest).await?;
        self.schedules.shares.forget(|id, _| id == digest);
        match Arc::unwrap_or_clone(piece) {
            Piece::Share(share) => Ok(share),
            _ => Err(Error::Invalid(format!("{digest} is no share"))),
        }
    }

    pub(crate) async fn slices(&self, head: &Head) -> Result<Vec<Bytes>, Error> {
        Ok(try_join_all(head.slices.iter().map(|&it| self.payload(it))).await?)
    }
}

/// Work on a national schedule takes so long that this thread's other tasks, heartbeats among them, must move on.
pub fn at_length<T>(work: impl FnOnce() -> Result<T, DecodeError>) -> Result<T, Error> {
    let done = match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => block_in_place(work),
        _ => work(),
    };
    done.map_err(Error::invalid)
}
