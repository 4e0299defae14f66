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

#[test]
fn a_list_that_went_ahead_of_a_refused_case_is_stranded_until_either_is_mended() {
    use crate::inputs::tests::{TO_THREE, TO_TWO, files};
    const INTERFACES: &str = "interfaces.csv";
    let deliver = |ahead: &mut Ahead, old: &Arc<Shared>, name: &str, from: &documents::Files| {
        let (mut version, mut files) = (old.version.clone(), old.set.files.clone());
        version.version += 1;
        let file = version.files.entry(name.into()).or_default();
        (file.digest, file.version) = (
            Some(summary::Digest::of(&from[name].bytes)),
            version.version,
        );
        files.insert(name.into(), from[name].clone());
        let value = crate::Inputs::parse(&files, None).map(Arc::new);
        let set = documents::Snapshot::of(files, value);
        let new = Arc::new(Shared { version, set });
        ahead.follow(old, &new);
        new
    };
    let weak = |branch: &str, mva| branch.replace("0.1 0 90", &format!("0.3 0 {mva}"));
    let first = files(&[&weak(TO_TWO, 60), TO_THREE], "a,2", "");
    for (area, cure) in [("a,3", CASE), ("a,3", INTERFACES), ("a,1", CASE)] {
        let next = |mva| files(&[&weak(TO_THREE, mva), TO_TWO], area, "");
        let (mut ahead, version) = (Ahead::default(), ledger::Inputs::default());
        let set = documents::Snapshot::of(first.clone(), Err(String::new()));
        let mut now = Arc::new(Shared { version, set });
        for (name, from) in [(INTERFACES, &first), (CASE, &first), (INTERFACES, &next(0))] {
            now = deliver(&mut ahead, &now, name, from);
        }
        let stranded = ahead.meant_for(&next(0)[CASE].bytes, &now);
        ahead.stranded.extend(stranded);
        assert_eq!(ahead.alarms().count(), usize::from(area == "a,3"));
        let mended = if cure == CASE { &next(60) } else { &first };
        deliver(&mut ahead, &now, cure, mended);
        assert_eq!(ahead.alarms().count(), 0);
    }
}
