//! Gives new inputs to one scheduler, and checks that no fault undid or bypassed them.

mod generation;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use documents::{Name, Revision};
use protocol::Span;
use summary::Digest;

use crate::control::Control;
use crate::events::Node;
use crate::host::Host;
use crate::layout::INPUT;

#[derive(Clone, Default)]
pub struct Deliveries {
    /// Each file's contents in order, from the fleet's own if it has one.
    given: BTreeMap<String, Vec<Option<Digest>>>,
    /// By cycle, the registry's version just before the gate closed.
    at_gates: BTreeMap<u64, u64>,
}

fn digest_of(inputs: &ledger::Inputs, name: &str) -> Option<Digest> {
    inputs.files.get(name)?.digest
}

impl Deliveries {
    /// `None` is both. A scheduler on another machine gets it from that one.
    pub fn give(
        &mut self,
        host: &Host,
        scheduler: Option<Node>,
        file: &Path,
        revision: Revision,
    ) -> Result<()> {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        let bytes = grid::read_file(file)?;
        let own = || grid::read_file(&host.layout.fleet.folder.join(&*name)).ok();
        let given = self.given.entry(name.to_string());
        let given = given.or_insert_with(|| vec![own().map(|it| Digest::of(&it))]);
        given.push(Some(Digest::of(&bytes)));
        for node in host.nodes().filter(|it| matches!(it, Node::Scheduler(_))) {
            if scheduler.is_none_or(|it| it == node) {
                let (input, name) = (
                    host.layout.folder(node).join(INPUT),
                    Name::new(&*name, revision),
                );
                crate::sender::send(&input, &name, &bytes, host.layout.is_durable)?;
            }
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    pub fn note_gate(&mut self, cycle: u64, version: u64) {
        self.at_gates.insert(cycle, version);
    }

    /// Waits until the last of each file is in force. Returns all that has gone wrong so far.
    pub async fn check(&self, control: &Control) -> Result<Vec<String>> {
        let (client, fleet) = (&control.client, &control.host.layout.fleet.folder);
        let has = |name: &&str| self.given.contains_key(*name) || fleet.join(name).exists();
        let has_rules = ["units.csv", "contingencies.csv", "orders.csv"]
            .iter()
            .any(has);
        if self.is_empty() && !has_rules {
            return Ok(Vec::new());
        }
        let mut newest = client.inputs().await?;
        while (self.given.iter()).any(|(name, it)| it.last() != Some(&digest_of(&newest, name))) {
            newest = client.watch_inputs(newest.version).await?;
        }
        let mut versions = Vec::new();
        for version in 1..=newest.version {
            versions.push(client.inputs_at(version).await?);
        }
        let ended = client.cycles(Span::ALL).await?.into_iter();
        let used = ended.filter_map(|it| Some((it.cycle.number, it.schedule?.inputs.unwrap_or(0))));
        let mut wrong = self.judge(&versions, used);
        if has_rules {
            wrong.extend(generation::check(&control.as_scheduler()?).await?);
        }
        Ok(wrong)
    }

    /// `used` has each schedule's cycle and version.
    fn judge(
        &self,
        versions: &[ledger::Inputs],
        used: impl Iterator<Item = (u64, u64)>,
    ) -> Vec<String> {
        let mut wrong = Vec::new();
        for (name, given) in &self.given {
            let mut left = &given[..];
            for inputs in versions {
                match left.iter().position(|it| *it == digest_of(inputs, name)) {
                    Some(at) => left = &left[at..],
                    None => wrong.push(format!(
                        "version {} undid a delivery of {name}",
                        inputs.version
                    )),
                }
            }
        }
        for (cycle, used) in used {
            if let Some(due) = self.at_gates.get(&cycle).filter(|due| used < **due) {
                wrong.push(format!(
                    "cycle {cycle} used version {used}, though {due} came before its gate"
                ));
            }
        }
        wrong
    }
}

#[test]
fn an_undone_delivery_and_a_schedule_on_old_inputs_are_found() {
    let digest = |content: u8| Some(Digest::of(&[content]));
    let deliveries = Deliveries {
        given: [("a".into(), [0, 1, 2].map(digest).into())].into(),
        at_gates: [(1, 2)].into(),
    };
    let found = |contents: [u8; 3], used| {
        let versions = contents.map(|content| {
            let mut inputs = ledger::Inputs::default();
            inputs.files.entry("a".into()).or_default().digest = digest(content);
            inputs
        });
        deliveries
            .judge(&versions, [(1, used)].into_iter())
            .concat()
    };
    assert_eq!(found([0, 2, 2], 2), "");
    assert!(found([0, 2, 1], 3).contains("undid a delivery of a"));
    assert!(found([0, 1, 2], 1).contains("used version 1"));
}
