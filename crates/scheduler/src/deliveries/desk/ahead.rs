//! A list with new numbers is sent just ahead of its case. If that is refused, the list means other elements.
//!
//! It was acknowledged, and may be a real move, so it stays in force, with an alarm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Shared;
use crate::inputs::CASE;

#[derive(Clone, Default)]
pub struct Ahead {
    /// For each file that has changed since the case did, the inputs before that.
    before: BTreeMap<String, Arc<Shared>>,
    /// The lists whose case was refused.
    pub stranded: BTreeSet<&'static str>,
}

impl Ahead {
    pub fn follow(&mut self, old: &Arc<Shared>, new: &Shared) {
        let digest = |it: &Shared, name: &str| it.version.files.get(name)?.digest;
        if digest(old, CASE) != digest(new, CASE) {
            return *self = Self::default();
        }
        let files = new.version.files.iter();
        for (name, file) in files.filter(|it| old.version.files.get(it.0) != Some(it.1)) {
            self.stranded.remove(&**name);
            // One that is sent again, or put back, is meant for the case in force.
            let mut earlier = self.before.remove(name).into_iter().chain([old.clone()]);
            if earlier.all(|it| digest(&it, name) != file.digest) {
                self.before.insert(name.clone(), old.clone());
            }
        }
    }

    /// The lists in force `now` that have followed their buses or elements into another `case`.
    pub fn meant_for(&self, case: &[u8], now: &Shared) -> Vec<&'static str> {
        let list = |it: &Arc<Shared>| {
            now.set
                .in_force()?
                .1
                .list_meant_for(case, it.set.in_force()?.1)
        };
        let lists = self.before.values().filter_map(list);
        lists.filter(|it| self.before.contains_key(*it)).collect()
    }

    /// By list.
    pub fn alarms(&self) -> impl Iterator<Item = (String, String)> {
        self.stranded.iter().map(|name| {
            let cause = format!(
                "{name} is in force, but seems to have the numbers of a {CASE} that was refused. \
                 Deliver that case mended, or the list that fits the one in force"
            );
            (name.to_string(), cause)
        })
    }
}
