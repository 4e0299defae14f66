//! Checks and stores the pieces of a schedule, each at whichever replica it was sent to.
//!
//! That replica then gives the others a receipt. The one that publishes needs a receipt for every
//! piece, and does the work itself for any that it lacks. So a lost receipt costs only time, and the
//! scheduler's word counts for nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::{Cycle, Target};
use planted::Bug;
use protocol::Error;
use serde::{Deserialize, Serialize};
use summary::{Digest, Piece};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Replica;
use crate::payloads::{Holders, Purpose, Stored};
use crate::peers::call;

/// A check depends only on a piece's bytes, which name each summary by its digest. This bounds memory.
const CHECK_STANDS: Duration = Duration::from_mins(5);
/// Nothing repairs a piece until an entry names it, so one that was stored earlier is stored again.
const COPIES_STAND: Duration = Duration::from_secs(8);
/// A receipt sets out as the scheduler's answer does, so it is seldom behind `Publish`.
const RECEIPT_PATIENCE: Duration = Duration::from_millis(30);

/// A piece's setpoints lie in their sets, and a majority has synced it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    digest: Digest,
    pub targets: Vec<Target>,
    holders: Holders,
    is_draft: bool,
}
call!(Receipt -> (), Control, 2);

#[derive(Default)]
pub struct Receipts(watch::Sender<HashMap<Digest, (Instant, Receipt)>>);

impl Receipt {
    pub fn stored(&self) -> Stored {
        Stored {
            digest: self.digest,
            holders: self.holders.clone(),
        }
    }
}

impl Replica {
    pub(crate) fn keep_receipt(&self, receipt: Receipt) {
        if receipt.is_draft {
            self.offer_draft(receipt.digest);
        }
        self.receipts.0.send_modify(|all| {
            all.retain(|_, it| it.0.elapsed() < CHECK_STANDS);
            all.insert(receipt.digest, (Instant::now(), receipt));
        });
    }

    /// Its parts must have been checked against the frozen state of this cycle.
    pub(crate) async fn take_piece(
        &self,
        (digest, bytes): (Digest, Bytes),
        piece: &Arc<Piece>,
        cycle: &Cycle,
        is_draft: bool,
    ) -> Result<Receipt, Error> {
        let known = self.receipts.0.borrow().get(&digest).cloned();
        let targets = match known {
            Some(known) if self.stands(&known) => return Ok(known.1),
            known => known.map(|it| it.1.targets),
        };
        let checked = async {
            match targets {
                Some(targets) => Ok(targets),
                None => self.containment.check(piece, Piece::parts).await,
            }
        };
        let stored = async {
            if Bug::PieceOnOneDisk.is_planted() {
                return self.pretend_to_store(bytes).await;
            }
            Ok(self
                .store_payload(bytes, Purpose::Schedule, Some(cycle))
                .await?)
        };
        let (targets, Stored { digest, holders }) = futures::try_join!(checked, stored)?;
        let receipt = Receipt {
            digest,
            targets,
            holders,
            is_draft,
        };
        for id in self.peers.others() {
            let (peers, receipt) = (self.peers.clone(), receipt.clone());
            tokio::spawn(async move { peers.call(id, receipt).await });
        }
        self.keep_receipt(receipt.clone());
        Ok(receipt)
    }

    /// For a piece of a schedule that has been checked against the frozen state of this cycle. Its
    /// bytes are awaited only if no replica has given one.
    pub(crate) async fn receipt_for(
        &self,
        digest: Digest,
        bytes: impl Future<Output = Result<Bytes, Error>>,
        cycle: &Cycle,
    ) -> Result<Receipt, Error> {
        let mut all = self.receipts.0.subscribe();
        let given = async {
            let all = all.wait_for(|all| all.get(&digest).is_some_and(|it| self.stands(it)));
            all.await.expect("the replica holds the sender")[&digest]
                .1
                .clone()
        };
        let made = async {
            sleep(RECEIPT_PATIENCE).await;
            let bytes = bytes.await?;
            let piece = self.schedules.piece(digest, &bytes).await?;
            self.take_piece((digest, bytes), &piece, cycle, false).await
        };
        tokio::select! {
            biased;
            given = given => Ok(given),
            made = made => made,
        }
    }

    /// The leader judges the holders again, as it appends the entry.
    fn stands(&self, (since, receipt): &(Instant, Receipt)) -> bool {
        since.elapsed() < COPIES_STAND && receipt.holders.are_majority(&self.voters(), &self.peers)
    }

    /// For [`Bug::PieceOnOneDisk`]: it saves the piece here, and gives the holders of other bytes.
    async fn pretend_to_store(&self, bytes: Bytes) -> Result<Stored, Error> {
        let digest = Digest::of(&bytes);
        let own = vec![crate::store::Payload::new(bytes)];
        _ = self.fetcher.store.put(own, Purpose::Schedule).await;
        let other = self.store_payload(Bytes::from_static(b"other"), Purpose::Schedule, None);
        Ok(Stored {
            digest,
            ..other.await?
        })
    }
}
