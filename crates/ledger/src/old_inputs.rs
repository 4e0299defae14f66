//! The schedulers' inputs as log versions 6 and 7 held them, with no revisions. Each file is read as revision 0.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::record::Step;
use crate::{Deliver, Delivered, InputFile, Inputs, Ledger, Outcome, Record, Reply, Revision};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputsV7 {
    pub version: u64,
    files: BTreeMap<String, FileV7>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct FileV7 {
    digest: Option<Digest>,
    bytes: u64,
    version: u64,
    by: String,
    dated: Timestamp,
    former: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliverV7 {
    previous: u64,
    by: String,
    changes: BTreeMap<String, (Option<Digest>, u64, Timestamp)>,
}

fn each<A, B>(files: BTreeMap<String, A>, convert: fn(A) -> B) -> BTreeMap<String, B> {
    (files.into_iter().map(|(name, it)| (name, convert(it)))).collect()
}

impl From<InputsV7> for Inputs {
    fn from(InputsV7 { version, files }: InputsV7) -> Self {
        let files = each(files, |it| InputFile {
            digest: it.digest,
            bytes: it.bytes,
            version: it.version,
            by: it.by,
            revision: Revision::FIRST,
            dated: it.dated,
            former: it.former,
            late: Vec::new(),
        });
        Self { version, files }
    }
}

fn record(cycle: u64, Inputs { version, files }: Inputs) -> Record {
    let files = each(files, |it| FileV7 {
        digest: it.digest,
        bytes: it.bytes,
        version: it.version,
        by: it.by,
        dated: it.dated,
        former: Vec::new(),
    });
    let inputs = InputsV7 { version, files };
    Record::InputsV7 { cycle, inputs }
}

impl Ledger {
    /// It leaves what a snapshot of that version would be read as.
    pub(crate) fn deliver_v7(&mut self, old: DeliverV7, step: &mut Step) -> Outcome {
        let deliver = Deliver {
            previous: old.previous,
            by: old.by,
            changes: each(old.changes, |(digest, bytes, dated)| Delivered {
                digest,
                bytes,
                revision: None,
                is_late: false,
                dated,
            }),
        };
        let reply = self.take_delivery(deliver, record, step)?;
        if reply == Reply::Done {
            (self.inputs.files.values_mut()).for_each(|it| it.revision = Revision::FIRST);
        }
        Ok(reply)
    }
}
