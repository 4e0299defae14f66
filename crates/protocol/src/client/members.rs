//! Adding and removing replicas.

use std::time::Duration;

use ledger::Rule;
use tokio::time::{Instant, sleep};

use crate::calls::{Call, Ping, With};
use crate::{Client, Error};

const RETRY: Duration = Duration::from_millis(50);

impl Client {
    /// Gives an `AddReplica` or a `RemoveReplica`, such that no copy of it can undo a later change.
    ///
    /// Its own first steps overtake a repeat too, so it is given afresh for as long as this runs.
    pub async fn change_members<C: Clone>(&self, change: C) -> Result<(), Error>
    where
        With<C, Option<u64>>: Call,
    {
        let began = Instant::now();
        loop {
            let seen = self.call(Ping {}).await?.committed_index;
            match self.order(change.clone(), seen).await {
                Err(error) if error.rule() == Some(Rule::Overtaken) => {
                    if began.elapsed() >= self.limit {
                        return Err(Error::Unknown(error.to_string()));
                    }
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }
}
