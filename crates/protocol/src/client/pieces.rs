//! Sends a large schedule in pieces, to all replicas at once, and reads one back.
//!
//! Each replica takes the next piece whenever it has room. So a silent one gets none, and a far or a
//! slow one gets fewer. If one alone then keeps the schedule waiting, the others are given its pieces too.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Frozen, Rule};
use summary::{Digest, Head, Part, Schedule, Share};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::reads::intact;
use crate::calls::{AwaitDraft, Call, Message, Ping, ReadSchedule, StorePiece, With};
use crate::{Client, Error};

/// A schedule with no more areas, and no larger a grid's part, goes whole. Pieces would cost it two
/// round trips more, to share a check of a few milliseconds.
const WHOLE_AREAS: usize = 32;
const WHOLE_GRID_BYTES: usize = 1 << 20;
/// Three or five replicas can take so many evenly.
const SHARES: usize = 15;
/// About 1 MB.
const MOST_IN_A_SHARE: usize = 256;
/// For each replica, so that one piece can arrive while another is checked, and a third is synced.
const AT_ONCE: usize = 3;
/// The last replica gets as long again as the others took, and at least this.
const STRAGGLES_AFTER: Duration = Duration::from_millis(150);
const PIECES_A_FETCH: usize = 4;
/// A little less than replicas trust a piece's copies for. After that, one replica would store them all again.
const DRAFT_STANDS: Duration = Duration::from_secs(6);
const DRAFT_WAIT_MS: u32 = 60_000;

/// When the last draft was offered, and its shares. It is locked while they are being stored.
pub(super) type Drafted = tokio::sync::Mutex<Option<(Instant, Vec<Digest>)>>;

/// How far the dealing of some pieces has come. Each goes by its place in the list.
#[derive(Default)]
struct Table {
    dealt: usize,
    /// Where each is that has yet to be stored.
    out: BTreeMap<usize, String>,
    /// The replicas that have stored one.
    helpful: BTreeSet<String>,
}

impl Table {
    /// The replica that has all that are left of so many, and the others that have stored some.
    fn straggler(&self, pieces: usize) -> Option<(String, Vec<String>)> {
        let last = self.out.values().next()?;
        let others = Vec::from_iter(self.helpful.iter().filter(|it| *it != last).cloned());
        let is_alone = self.dealt == pieces && self.out.values().all(|it| it == last);
        (is_alone && !others.is_empty()).then(|| (last.clone(), others))
    }
}

impl Client {
    /// A clone that publishes every schedule in pieces, with so many areas in a share.
    pub fn sharing_by(&self, areas: NonZeroUsize) -> Self {
        Self {
            share: Some(areas),
            ..self.clone()
        }
    }

    /// `None` if so small a schedule goes whole.
    fn areas_in_a_share(&self, areas: usize, grid_bytes: usize) -> Option<usize> {
        let is_large = areas > WHOLE_AREAS || grid_bytes > WHOLE_GRID_BYTES;
        let even = areas
            .div_ceil(SHARES)
            .clamp(WHOLE_AREAS / 2, MOST_IN_A_SHARE);
        self.share
            .map(NonZeroUsize::get)
            .or(is_large.then_some(even))
    }

    /// Has the replicas check and store these parts, and give each to its area as a draft. Publishing then
    /// sends only the shares that differ. It waits for this, so drop it if the parts are outdated.
    ///
    /// It takes every frozen area's part, in order of area.
    pub async fn offer_draft(&self, frozen: &Frozen, parts: &[Part]) -> Result<(), Error> {
        let (mut drafted, began) = (self.drafted.lock().await, Instant::now());
        let each = self.areas_in_a_share(parts.len(), 0).unwrap_or(WHOLE_AREAS);
        let shares = Share::encode_all((frozen.cycle.number, frozen.cycle.start), parts, each);
        let digests = shares.iter().map(|it| Digest::of(it)).collect();
        self.deal(frozen, shares.into_iter().map(Bytes::from).collect(), true)
            .await?;
        *drafted = Some((began, digests));
        Ok(())
    }

    /// One attempt. `None` if no draft comes, or this replica can't give it.
    pub async fn await_draft(&self, area: &str, cycle: u64) -> Option<Part> {
        let call = AwaitDraft {
            area: area.into(),
            cycle,
            wait_ms: DRAFT_WAIT_MS,
        };
        let draft = self.call_at(&self.replicas.home(), call).await.ok()?;
        let share = Share::decode(&draft.payload).ok()?;
        share.parts().iter().find(|it| it.area == area).cloned()
    }

    /// Gives what is left to publish: the head, or the whole of a small schedule.
    pub(super) async fn store_pieces(
        &self,
        frozen: &Frozen,
        schedule: &Schedule,
    ) -> Result<Bytes, Error> {
        let grid_bytes = schedule.grid().map_or(0, <[u8]>::len);
        let Some(each) = self.areas_in_a_share(schedule.parts().len(), grid_bytes) else {
            return Ok(schedule.encode().into());
        };
        let (head, pieces) = schedule.split(each);
        // Taken, so that a further attempt sends them all.
        let drafted = self.drafted.lock().await.take();
        let drafted = drafted
            .filter(|it| it.0.elapsed() < DRAFT_STANDS)
            .map_or(Vec::new(), |it| it.1);
        let new = head
            .pieces()
            .zip(pieces)
            .filter(|it| !drafted.contains(&it.0));
        let head = Bytes::from(head.encode());
        let new = new.map(|it| Bytes::from(it.1)).chain([head.clone()]);
        match self.deal(frozen, new.collect(), false).await {
            // The cycle may have ended with this very schedule, which only `Publish` can say.
            Err(error) if error.rule() != Some(Rule::Cycle) => Err(error),
            _ => Ok(head),
        }
    }

    /// Returns once every piece is stored, or one is refused.
    async fn deal(&self, frozen: &Frozen, pieces: Vec<Bytes>, is_draft: bool) -> Result<(), Error> {
        let piece = |payload| StorePiece {
            refreezes: frozen.refreezes,
            payload,
            is_draft,
        };
        let pieces = Vec::from_iter(pieces.into_iter().map(piece));
        let table = watch::Sender::new(Table::default());
        let next = |address: &str| {
            let mut next = None;
            table.send_modify(|it| {
                next = Some(it.dealt).filter(|place| *place < pieces.len());
                it.dealt += usize::from(next.is_some());
                it.out.extend(next.map(|place| (place, address.into())));
            });
            next
        };
        // With no address, it follows the client's own choice, so that some lane always goes on.
        let lane = async |address: Option<&str>| {
            let at = || address.map_or_else(|| self.replicas.home(), str::to_owned);
            while let Some(place) = next(&at()) {
                let tried = async { self.try_piece(address?, &pieces[place]).await }.await;
                let has_failed = address.is_some() && tried.is_none();
                match tried {
                    Some(reply) => drop(reply?),
                    None => _ = self.call(pieces[place].clone()).await?,
                }
                table.send_modify(|it| {
                    it.out.remove(&place);
                    it.helpful.extend((!has_failed).then(at));
                });
                if has_failed {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        let (lane, home, members) = (&lane, self.replicas.home(), self.replicas.members());
        let lanes_to = async |address: &String| {
            let health = self.replicas.call_at(address, Ping {}).await;
            let count = match health.is_ok_and(|it| it.serving) {
                true => AT_ONCE - usize::from(*address == home),
                false => 0,
            };
            try_join_all((0..count).map(|_| lane(Some(address)))).await
        };
        let (mut seen, others) = (
            table.subscribe(),
            try_join_all(members.iter().map(lanes_to)),
        );
        tokio::select! {
            biased;
            _ = seen.wait_for(|it| it.dealt == pieces.len() && it.out.is_empty()) => Ok(()),
            ended = async { futures::try_join!(lane(None), others) } => ended.map(drop),
            never = self.overtake_straggler(&table, &pieces) => match never {},
        }
    }

    /// `None` if another replica should be tried.
    async fn try_piece(&self, address: &str, piece: &StorePiece) -> Option<Result<Bytes, Error>> {
        let attempt = (self.replicas).try_at(address, StorePiece::METHOD, piece.clone().encode());
        timeout(self.limit, attempt).await.ok()?
    }

    /// A replica whose link has just thinned still serves, and keeps bytes crossing. If another stores
    /// its pieces first, `Publish` goes there too, since that needs every piece.
    async fn overtake_straggler(
        &self,
        table: &watch::Sender<Table>,
        pieces: &[StorePiece],
    ) -> Infallible {
        let (began, mut seen) = (Instant::now(), table.subscribe());
        let (slow, others) = loop {
            if let Some(found) = seen.borrow_and_update().straggler(pieces.len()) {
                break found;
            }
            _ = seen.changed().await;
        };
        sleep(began.elapsed().max(STRAGGLES_AFTER)).await;
        let repeat = async |(place, address): (usize, &String)| {
            let stored = self.try_piece(address, &pieces[place]).await;
            if stored.is_some_and(|it| it.is_ok())
                && table.send_if_modified(|it| it.out.remove(&place).is_some())
            {
                self.replicas.move_home(&slow, address);
            }
        };
        let late = Vec::from_iter(table.borrow().out.keys().copied());
        join_all(late.into_iter().zip(others.iter().cycle()).map(repeat)).await;
        std::future::pending().await
    }

    /// A cycle's whole schedule.
    pub async fn schedule(&self, cycle: u64) -> Result<Schedule, Error> {
        let reply = self.call(With(ReadSchedule { cycle }, true)).await?;
        let schedule = match Head::decode(&reply.payload).map_err(Error::invalid)? {
            Some(head) => {
                let (shares, slices) = futures::try_join!(
                    self.fetch_pieces(&head.shares),
                    self.fetch_pieces(&head.slices)
                )?;
                let shares = shares.iter().map(|it| Share::decode(it));
                (shares.collect::<Result<_, _>>())
                    .and_then(|it| head.assemble(it)?.with_slices(&slices))
            }
            None => Schedule::decode(&reply.payload),
        };
        let schedule = schedule.map_err(Error::invalid)?;
        let found = (schedule.id(), schedule.header().cycle);
        intact(found == (reply.schedule_id, cycle), schedule)
    }

    async fn fetch_pieces(&self, digests: &[Digest]) -> Result<Vec<Bytes>, Error> {
        let fetches = Vec::from_iter(digests.chunks(PIECES_A_FETCH).map(|it| self.fetch(it)));
        stream::iter(fetches).buffered(2).try_concat().await
    }
}
