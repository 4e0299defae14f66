//! Two copies that are cut off from each other may each number a plain file. The successor's number is
//! the higher, whichever file was sent last, so a number replaces only what its giver had seen.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use crate::{Conflict, Document, Holdings, Id, Kept, Numbering, Revision};

/// Arrivals at two machines are compared by their ages, which a slow link blurs.
const CLEARLY: Duration = Duration::from_secs(5);

fn is_one_giver(one: Revision, other: Revision) -> bool {
    one.amendment / Numbering::AMENDMENTS == other.amendment / Numbering::AMENDMENTS
}

/// One that was inferred after an upgrade has the document itself among those that came before it.
fn has_own_basis(document: &Document) -> bool {
    (document.context.bases.iter()).any(|it| it.after < document.id.name.revision)
}

impl Holdings {
    /// The conflict between the highest that is held and one that is `brought` by the other copy.
    fn rivalry(&self, brought: &Document, other_had: impl Fn(&Id) -> bool) -> Option<Conflict> {
        let held = self.of(&brought.id.name.file).next_back()?;
        let [low, high] = match held.id < brought.id {
            true if other_had(&held.id) => return None,
            true => [held, brought],
            false => [brought, held],
        };
        let [lower, higher] = [low, high].map(|it| it.id.name.revision);
        let was_seen = high.context.bases.iter().any(|it| it.after == lower);
        let has_two_givers =
            Numbering::gave(lower) && Numbering::gave(higher) && !is_one_giver(lower, higher);
        let holds = low.arrived + CLEARLY >= high.arrived;
        // 0.6.0 noted nothing of what a giver had seen, so there only the arrivals can show a conflict.
        let is_shown = holds || has_own_basis(low) && has_own_basis(high);
        let differ = low.id.digest != high.id.digest;
        (has_two_givers && !was_seen && is_shown && differ).then(|| Conflict {
            above: high.id.name.clone(),
            holds,
            cause: format!(
                "{}: each copy was sent another while they were cut off, and no sender numbered \
                 them. Send the latest again",
                high.id.name.file
            ),
        })
    }
}

impl Kept {
    /// For documents of the other copy's that are about to be kept.
    pub async fn note_rivals<'a>(
        &self,
        brought: impl Iterator<Item = &'a Document>,
        other_had: impl Fn(&Id) -> bool,
    ) -> io::Result<()> {
        let own = self.holdings();
        let mut new = Vec::from_iter(brought.filter(|it| own.digests(&it.id.name).is_empty()));
        new.sort_by_key(|it| &it.id);
        let highest = BTreeMap::from_iter(new.into_iter().map(|it| (&it.id.name.file, it)));
        let conflicts = highest.values().flat_map(|it| own.rivalry(it, &other_had));
        let conflicts = Vec::from_iter(conflicts);
        if conflicts.is_empty() {
            return Ok(());
        }
        (self.change(|it, disk| it.add_conflicts(disk, conflicts))).await
    }
}
