//! Keeps each branch that switching or a tie refers to pinned to the element that it first meant.
//!
//! To deliver the same row again doesn't move its pin, since a feed that repeats itself knows nothing of
//! a new network. The pin goes with the row.

use super::State;
use crate::Tie;
use crate::station::inputs::{Inputs, SWITCHING};
use crate::station::record::{Entry, Pins};

/// Listed with the refused files while a new network has put another element in such a branch's place.
pub const MOVED: &str = "branches";

fn user_of(tie: &Tie) -> String {
    format!("the config file's tie {}", tie.tie)
}

impl State {
    /// Those that the config file gave otherwise to the last process. An earlier release noted none.
    pub(super) fn edited_ties(&self) -> Vec<String> {
        let keys = (self.config.ties.iter()).map(|it| (user_of(it), it.branch.to_string()));
        let edited =
            keys.filter(|it| self.record.until.is_some() && !self.record.pins.contains_key(it));
        edited.map(|it| it.0).collect()
    }

    pub(super) fn unpin(&mut self, users: &[String]) {
        let mut pins = self.record.pins.clone();
        pins.retain(|key, _| !users.contains(&key.0));
        self.note(Entry::Pins(pins));
    }

    pub(super) fn check_pins(&mut self, inputs: &Inputs) {
        let switched = inputs.switched.iter().map(|it| (SWITCHING.to_owned(), it));
        let ties = (self.config.ties.iter()).map(|it| (user_of(it), &it.branch));
        let (branches, mut pins) = (inputs.area.branches(), Pins::new());
        self.unused.remove(MOVED);
        for (user, branch) in switched.chain(ties) {
            let key = (user, branch.to_string());
            let mut pin = branches.identity(branches.row(branch).expect("the inputs are valid"));
            if let Some(meant) = self.record.pins.get(&key)
                && let Err(cause) = branches.check(branch, meant)
            {
                self.unused
                    .entry(MOVED)
                    .or_insert(format!("{}: {cause}", key.0));
                pin = meant.clone();
            }
            pins.insert(key, pin);
        }
        if pins != self.record.pins {
            self.note(Entry::Pins(pins));
        }
    }
}
