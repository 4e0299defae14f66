//! Saving and reading the schedulers' input files.

use futures::future::try_join_all;
use ledger::{Command, Deliver, Delivered, Inputs, Record, Reply, Shelf};
use protocol::calls::{DeliverInputs, Done, FileChange, ReadInputs};
use protocol::{Error, Role, Span};
use summary::Digest;

use super::Visit;
use crate::consensus::Topic;
use crate::payloads::Purpose;

impl Visit<'_> {
    pub async fn deliver_inputs(self, call: DeliverInputs) -> Result<Done, Error> {
        let (changes, sender) = (call.changes.iter(), &self.caller.identity);
        let deliver = Deliver {
            previous: call.previous,
            by: match sender.role {
                Role::Admin => format!("{}{}", ledger::BY_ADMIN, sender.name),
                _ => sender.name.clone(),
            },
            changes: (changes.map(|(name, it)| (name.clone(), describe(it)))).collect(),
        };
        let command = Command::Deliver(deliver.clone());
        command.check_size()?;
        // The same file may come again in any cycle, so none is ever removed. Store none in vain.
        let admit = |inputs: &Inputs| match inputs.admit(&deliver)? {
            Reply::Done => inputs.check_amendments(&deliver).map(|()| Reply::Done),
            repeat => Ok(repeat),
        };
        if self.read(|it| Ok(admit(it.inputs())?)).await? == Reply::Repeat {
            return Ok(Done {});
        }
        let files = call.changes.into_values().filter_map(|it| it.content);
        // No schedule is right without them, so they may use the disks' reserve as one does.
        let stored = files.map(|file| self.replica.store_payload(file, Purpose::Schedule, None));
        let stored = try_join_all(Vec::from_iter(stored)).await?;
        self.propose(command, stored).await.map(|_| Done {})
    }

    pub async fn read_inputs(self, call: ReadInputs) -> Result<Inputs, Error> {
        let wait_ms = call.version.map_or(call.wait_ms, |_| 0);
        (self.wait(|_| Ok(()), Topic::Inputs, call.after, wait_ms)).await?;
        let newest = self.peek(|ledger| Ok(ledger.inputs().clone()))?;
        let Some(version) = call.version.filter(|&it| it != newest.version) else {
            return Ok(newest);
        };
        let none = || Error::NotFound(format!("the inputs have no version {version}"));
        if !(1..newest.version).contains(&version) {
            return Err(none());
        }
        let machine = &self.replica.node.machine;
        if let Some(inputs) = machine.applied().state.archive.lookback.inputs(version) {
            return Ok(inputs.clone());
        }
        let span = Span {
            before: Some(version + 1),
            ..Span::newest(1)
        };
        let span = self.narrow(Shelf::Inputs, None, span, version_of);
        let found = self.list(Shelf::Inputs, None, span.await?, |record| {
            (version_of(record) == Some(&version)).then_some(record)
        });
        found
            .await?
            .last()
            .and_then(Record::inputs)
            .ok_or_else(none)
    }
}

fn version_of(record: &Record) -> Option<&u64> {
    match record {
        Record::Inputs { inputs, .. } => Some(&inputs.version),
        Record::InputsV7 { inputs, .. } => Some(&inputs.version),
        _ => None,
    }
}

fn describe(change: &FileChange) -> Delivered {
    Delivered {
        digest: change.content.as_deref().map(Digest::of),
        bytes: change.content.as_ref().map_or(0, |it| it.len() as u64),
        revision: change.revision,
        dated: change.dated,
        is_late: change.is_late,
    }
}
