//! Who the replicas are, and adding and removing them.

use std::time::Duration;

use ledger::Rule;
use tokio::time::{Instant, sleep};

use crate::calls::{Call, Ping, With};
use crate::{Client, Error};

const RETRY: Duration = Duration::from_millis(50);
const IN_TOUCH: Duration = Duration::from_secs(2);

impl Client {
    /// An address for each member, as far as they are known.
    pub fn members(&self) -> Vec<String> {
        self.replicas.members()
    }

    /// The config file's addresses.
    pub fn configured(&self) -> &[String] {
        &self.replicas.configured
    }

    /// The config file's addresses, and then those of any other members.
    pub fn addresses(&self) -> Vec<String> {
        self.replicas.addresses()
    }

    /// Waits until [`Self::addresses`] is no longer `known`.
    pub async fn until_addresses_change(&self, known: &[String]) {
        self.replicas.until_changed(known).await;
    }

    /// Runs for ever. A client hears of new members only through its calls, so one that may be idle
    /// for weeks needs this.
    pub async fn keep_in_touch(self) {
        loop {
            _ = self.call(Ping {}).await;
            sleep(IN_TOUCH).await;
        }
    }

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
