//! Keeps the last move of a point beside the area's key.
//!
//! A restore takes the registry's note back, and `state` is moved away. Nothing else would then
//! say that the operator's files aren't the whole truth.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use protocol::Memo;
use station::state::State;
use station::telecontrol::{LastMove, NotedMove};
use tokio::time::timeout;

use crate::runner::{StationRunner, lock};

const MEMO: &str = "points-2";
/// That of releases up to 0.6.0.
const FIRST_MEMO: &str = "points-1";
/// A waiting copy is told of no move.
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct LastMoveFile(Memo);

impl LastMoveFile {
    /// Tells the station what the last process knew. A rehearsal has none, since its points are others.
    pub fn open(station: &StationRunner) -> Option<Self> {
        let registry = Some(&station.config.registry).filter(|it| !it.rehearsal)?;
        let memo = Memo::new(&registry.identity, MEMO);
        let first = || Memo::new(&registry.identity, FIRST_MEMO).read::<Option<LastMove>>();
        let last = memo
            .read::<Option<NotedMove>>()
            .or_else(|| first().map(Into::into));
        lock(&station.state).0.recall_move(last);
        Some(Self(memo))
    }

    pub async fn keep(&self, station: &Arc<StationRunner>) -> Infallible {
        let (mut news, mut kept) = (station.to_note.subscribe(), None::<NotedMove>);
        loop {
            let is_active = news.borrow_and_update().is_some();
            let last = station.ask(State::noted_move).await;
            if last.is_some() && std::mem::replace(&mut kept, last.clone()) != last {
                let memo = self.0.clone();
                let save = move |_: &StationRunner| memo.update(|it| *it = last);
                station.blocking(save).await;
            }
            match is_active {
                true => _ = news.changed().await,
                false => _ = timeout(LOOK_EVERY, news.changed()).await,
            }
        }
    }
}
