//! Two copies may have begun with different plain files. No sender numbered those, so they are no
//! dispute: the ones that the registry's note cites stand, and otherwise the active copy's.
//!
//! The others go to `kept/replaced`, and raise an alarm until somebody has looked at them.

use documents::{Holdings, Id, Inventory, Revision};
use station::inputs::{CHARGE, METER};
use station::state::NoteCitations;

use super::messages::Stock;

pub fn is_first(id: &Id) -> bool {
    id.name.revision == Revision::FIRST
}

/// Those of the other copy's first files that this one has never had.
pub fn strangers(own: &Holdings, theirs: &Inventory) -> Vec<Id> {
    let is_strange = |it: &&Id| is_first(it) && !own.digests(&it.name).contains(&it.digest);
    let all = theirs.held.keys().filter(|_| own.has_begun());
    all.filter(is_strange).cloned().collect()
}

/// Those of this copy's first files that give way.
pub fn losers(own: &Holdings, theirs: &Stock, note: &NoteCitations) -> Vec<Id> {
    let loses = |id: &&Id| {
        let mut rivals = (theirs.inventory.held.keys()).filter(|it| it.name == id.name);
        own.get(id).is_some()
            && !note.vouches_for(id)
            && (theirs.is_active
                || note.was_removed(&id.name)
                || rivals.any(|it| note.vouches_for(it)))
    };
    theirs.strangers.iter().filter(loses).cloned().collect()
}

/// Whether this copy takes one of the other's first files, once its own [`losers`] have gone.
pub fn is_welcome(id: &Id, own: &Holdings, theirs: &Stock, note: &NoteCitations) -> bool {
    let known = own.digests(&id.name);
    match known.is_empty() {
        true => (theirs.is_active && !note.was_removed(&id.name)) || note.vouches_for(id),
        // Its own bytes have been damaged.
        false => known.contains(&id.digest),
    }
}

/// One of the files in `kept/replaced` that may have been a delivery, with no higher revision since.
/// Readings don't count, since the meter's log has their rows and the next ones replace them.
pub fn unsettled(own: &Holdings, replaced: Vec<Id>) -> Option<String> {
    let is_open = |it: &Id| ![METER, CHARGE].contains(&&*it.name.file) && !own.is_passed(&it.name);
    replaced.into_iter().find(is_open).map(|it| it.name.file)
}
