//! Keeps each branch that switching or a tie refers to pinned to the element that it first meant.
//!
//! To deliver the same row again doesn't move its pin, since a feed that repeats itself knows nothing of
//! a new network. The pin goes with the row.

use std::collections::BTreeSet;
use std::sync::Arc;

use agent::Tie;
use grid::Bindings;

use super::State;
use crate::inputs::{Current, Inputs, SWITCHING};
use crate::record::Entry;

/// Listed with the refused files while a new network has put another element in such a branch's place.
pub const MOVED: &str = "branches";

/// Likewise, while a list is in force that only an earlier release would have accepted.
const MISREAD: &str = "misread";
const TIE: &str = "the config file's tie ";

fn user_of(tie: &Tie) -> String {
    format!("{TIE}{}", tie.tie)
}

impl State {
    /// Those that the config file gave otherwise to the last process. An earlier release noted none.
    pub(super) fn edited_ties(&self) -> Vec<String> {
        let keys = (self.config.ties.iter()).map(|it| (user_of(it), it.branch.to_string()));
        let edited =
            keys.filter(|it| self.record.until.is_some() && !self.record.pins.contains_key(it));
        edited.map(|it| it.0).collect()
    }

    pub(super) fn note_added_ties(&mut self, edited: &[String]) {
        let is_fresh = self.record.writer == 0;
        let may_be_old = |tie| is_fresh || self.record.pins.keys().any(|it| it.0 == user_of(tie));
        let added = self.config.ties.iter().filter(|it| {
            self.record.added_ties.contains(&it.tie)
                || edited.contains(&user_of(it)) && !may_be_old(it)
        });
        let added = BTreeSet::from_iter(added.map(|it| it.tie.clone()));
        if added != self.record.added_ties {
            self.note(Entry::AddedTies(added));
        }
    }

    /// Uses the bindings, and notes what that changes. Each user must forget its own.
    pub(super) fn bind<T>(&mut self, work: impl FnOnce(&mut Bindings) -> T) -> T {
        let mut bindings = Bindings::from(self.record.pins.clone());
        let outcome = work(&mut bindings);
        let pins = bindings.into();
        if pins != self.record.pins {
            self.note(Entry::Pins(pins));
        }
        outcome
    }

    pub(super) fn unpin(&mut self, users: &[String]) {
        self.bind(|it| it.retain(|user, _| users.iter().all(|it| it != user)));
    }

    /// Takes pins and points along to the numbers that their buses have in the `next` files.
    pub(super) fn follow_buses(&mut self, next: &Current) {
        let (Ok(then), Ok(now), false) =
            (self.revision.value.clone(), &next.value, self.is_mirror())
        else {
            return;
        };
        // The judge has fitted the list to the new model, though it may have gone ahead of that.
        if !Arc::ptr_eq(&now.area.devices, &then.area.devices) && !self.unused.contains_key(MOVED) {
            self.unpin(&[SWITCHING.into()]);
        }
        let Some(follow) = now.area.follower(&then.area) else {
            return;
        };
        let (mut pins, mut points) = (self.record.pins.clone(), (*self.record.points).clone());
        let meant = points
            .states
            .values_mut()
            .filter_map(|it| it.meant.as_mut());
        meant.chain(pins.values_mut()).for_each(follow);
        self.note(Entry::Pins(pins));
        self.note(Entry::Points(points.into()));
        self.rewire(|it| now.area.follow_devices(&then.area, &mut it.ids));
    }

    pub(super) fn check_pins(&mut self, inputs: &Inputs) {
        self.take_device_ids(inputs);
        let switched = (inputs.switched.iter()).map(|it| (SWITCHING.to_owned(), it.clone()));
        let ties = (self.config.ties.iter()).map(|it| (user_of(it), it.branch.clone()));
        let standing = Vec::from_iter(switched.chain(ties));
        let keys = BTreeSet::from_iter(standing.iter().map(|it| (it.0.clone(), it.1.to_string())));
        let causes = self.bind(|bindings| {
            let is_own = |user: &str| user == SWITCHING || user.starts_with(TIE);
            bindings
                .retain(|user, text| !is_own(user) || keys.contains(&(user.into(), text.into())));
            let branches = inputs.area.branches();
            Vec::from_iter(
                (standing.iter()).filter_map(|it| bindings.resolve(&it.0, branches, &it.1).err()),
            )
        });
        self.unused.remove(MISREAD);
        let lists = inputs.spare.values().filter_map(|it| it.check().err());
        let misread = (lists.map(|it| it.to_string()))
            .chain(inputs.misread_switching.clone())
            .chain(self.revision.misread.values().cloned());
        let misread = misread.reduce(|all, it| all + "; " + &it);
        self.unused.extend(misread.map(|it| (MISREAD, it)));
        self.unused.remove(MOVED);
        self.unused
            .extend(causes.into_iter().next().map(|it| (MOVED, it)));
    }
}
