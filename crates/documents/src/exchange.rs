//! How two copies find what each lacks.
//!
//! One sends its [`Inventory`]. The other returns the documents that it lacks, which it keeps, and
//! those of its own that are spent, which it passes to [`Kept::follow`].

use std::collections::BTreeMap;
use std::io;

use ledger::Revision;
use serde::{Deserialize, Serialize};

use crate::holdings::Fact;
use crate::{Document, Holdings, Id, Kept};

/// The documents that a copy holds, without their bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// With whether each is accepted.
    pub held: BTreeMap<Id, bool>,
    pub has_begun: bool,
}

impl Inventory {
    pub fn holds(&self, id: &Id) -> bool {
        self.held.contains_key(id)
    }
}

impl Holdings {
    pub fn inventory(&self) -> Inventory {
        let ids = self.documents.keys();
        Inventory {
            held: ids.map(|id| (id.clone(), self.is_accepted(id))).collect(),
            has_begun: self.has_begun(),
        }
    }

    /// The documents that the other copy doesn't hold. It may have retired some.
    pub fn lacking_in(&self, theirs: &Inventory) -> Vec<Document> {
        let lacking = self.documents().filter(|it| !theirs.holds(&it.id));
        lacking.cloned().collect()
    }

    /// Those that the other copy holds and this one has retired, with whether each was accepted.
    pub fn spent_in(&self, theirs: &Inventory) -> Vec<(Id, bool)> {
        let spent = theirs.held.keys().filter(|id| self.is_retired(id));
        spent.map(|id| (id.clone(), self.is_accepted(id))).collect()
    }
}

impl Kept {
    /// Takes the other copy's verdicts. `theirs` must be no older than `spent`.
    ///
    /// What it has retired goes only once this copy has all that it holds. Otherwise a document
    /// could be dropped here while the one that replaced it is on a single disk.
    pub async fn follow(&self, theirs: &Inventory, spent: Vec<(Id, bool)>) -> io::Result<()> {
        let theirs = theirs.clone();
        self.change(move |writer, disk| {
            let verdicts = theirs.held.clone().into_iter().chain(spent.clone());
            writer.accept(disk, verdicts.filter(|it| it.1).map(|it| it.0).collect())?;
            let own = &writer.holdings;
            let has_all = theirs.held.keys().all(|id| own.knows(id));
            let begins = has_all && theirs.has_begun && !own.has_begun();
            let shared = (!own.is_shared()).then_some(Fact::Shared);
            // People copy the first files to both machines.
            let first = theirs
                .held
                .keys()
                .filter(|it| it.name.revision == Revision::FIRST);
            let moving = begins.then(|| Fact::Moving(first.cloned().collect()));
            writer.record(disk, shared.into_iter().chain(moving).collect())?;
            writer.finish_moving(disk)?;
            let spent = spent.into_iter().filter(|_| has_all);
            writer.retire(disk, spent.map(|it| it.0).collect())
        })
        .await
    }
}
