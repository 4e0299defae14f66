//! The schedulers' input files, as the registry keeps them.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use ledger::Inputs;
use serde_json::json;

use super::reads::WAIT_MS;
use crate::calls::{DeliverInputs, FileChange, ReadInputs};
use crate::{Client, Error};

impl Client {
    /// Makes the version after `previous`, once a majority holds the files. After
    /// [`ledger::Rule::Overtaken`], read the inputs: an earlier attempt may be among them.
    pub async fn deliver_inputs(
        &self,
        previous: u64,
        changes: BTreeMap<String, FileChange>,
    ) -> Result<(), Error> {
        let line = json!({"op": "deliver", "version": previous.saturating_add(1)});
        let deliver = DeliverInputs { previous, changes };
        self.write(line, deliver).await.map(drop)
    }

    /// The newest version.
    pub async fn inputs(&self) -> Result<Inputs, Error> {
        self.call(at_once(None)).await
    }

    pub async fn inputs_at(&self, version: u64) -> Result<Inputs, Error> {
        self.call(at_once(Some(version))).await
    }

    /// Waits until the newest version is another than `after`. It is a lower one only if the registry
    /// has been restored from a backup.
    pub async fn watch_inputs(&self, after: u64) -> Result<Inputs, Error> {
        loop {
            let watch = ReadInputs {
                version: None,
                after,
                wait_ms: WAIT_MS,
            };
            let inputs = self.call(watch).await?;
            if inputs.version != after {
                return Ok(inputs);
            }
        }
    }

    /// Every file that is not removed. Each has a call of its own, since one alone may fill a reply.
    pub async fn fetch_inputs(&self, inputs: &Inputs) -> Result<BTreeMap<String, Bytes>, Error> {
        let (names, digests): (Vec<_>, Vec<_>) = inputs.digests().unzip();
        let fetches = digests.chunks(1).map(|one| self.fetch(one));
        let files = try_join_all(fetches).await?.into_iter().flatten();
        Ok(names.into_iter().cloned().zip(files).collect())
    }
}

fn at_once(version: Option<u64>) -> ReadInputs {
    ReadInputs {
        version,
        after: 0,
        wait_ms: 0,
    }
}
