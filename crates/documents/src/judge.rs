//! Accepting or refusing files, each of which must be valid together with all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::SystemTime;

#[derive(Clone, Debug)]
pub struct File {
    pub bytes: Arc<[u8]>,
    /// What its age counts from.
    pub delivered: SystemTime,
}

impl File {
    pub fn new(bytes: Arc<[u8]>, delivered: SystemTime) -> Self {
        Self { bytes, delivered }
    }
}

impl PartialEq for File {
    /// Files are compared often, and nearly always share their bytes.
    fn eq(&self, other: &Self) -> bool {
        self.delivered == other.delivered
            && (Arc::ptr_eq(&self.bytes, &other.bytes) || self.bytes == other.bytes)
    }
}

/// By plain name. A file that isn't there has no entry.
pub type Files = BTreeMap<String, File>;

/// What a role makes of its input files.
pub trait Reader {
    type Value;

    /// Whether nothing can go wrong without this file. A list isn't, since that says it is empty.
    fn is_optional(&self, _name: &str) -> bool {
        false
    }

    /// Validates a whole set of files. `previous` is the set in force, to save work.
    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Self::Value)>,
    ) -> Result<Self::Value, String>;

    /// Judges a file that has just arrived, in a set that parses, by what changes with time. A file
    /// that is in force is not judged again, even after a restart.
    fn admit(
        &self,
        _name: &str,
        _value: &Self::Value,
        _previous: Option<&Self::Value>,
    ) -> Result<(), String> {
        Ok(())
    }
}

/// The inputs in force.
pub struct Snapshot<T> {
    /// Until some set has been valid, whatever was offered.
    pub files: Files,
    /// An error until some set of files has been valid.
    pub value: Result<Arc<T>, String>,
    /// Each file that was offered and is not in force, with the cause.
    pub refused: BTreeMap<String, String>,
}

impl<T> Clone for Snapshot<T> {
    fn clone(&self) -> Self {
        Self {
            files: self.files.clone(),
            value: self.value.clone(),
            refused: self.refused.clone(),
        }
    }
}

impl<T> Snapshot<T> {
    pub fn of(files: Files, value: Result<Arc<T>, String>) -> Self {
        Self {
            files,
            value,
            refused: BTreeMap::new(),
        }
    }

    pub fn in_force(&self) -> Option<(&Files, &T)> {
        Some((&self.files, self.value.as_deref().ok()?))
    }
}

/// Parses a whole set. A reader that crashes on it has refused it.
pub fn parse<R: Reader>(
    reader: &R,
    files: &Files,
    previous: Option<(&Files, &R::Value)>,
) -> Result<R::Value, String> {
    refusing_crashes(|| reader.parse(files, previous))
}

fn refusing_crashes<T>(read: impl FnOnce() -> Result<T, String>) -> Result<T, String> {
    let read = catch_unwind(AssertUnwindSafe(read));
    read.unwrap_or_else(|_| Err("reading the inputs crashed: see the log".into()))
}

/// The one judgement that puts `files` in force after `old`.
pub fn judge<R: Reader>(
    reader: &R,
    files: &Files,
    old: &Snapshot<R::Value>,
) -> Result<R::Value, String> {
    let value = parse(reader, files, old.in_force())?;
    let (before, previous) = old.in_force().unzip();
    for (name, file) in files {
        if before.and_then(|it| it.get(name)) != Some(file) {
            reader.admit(name, &value, previous)?;
        }
    }
    Ok(value)
}

/// What is known of the offered files beyond their bytes.
pub trait Terms<T> {
    /// The lowest are the first to be left out.
    fn rank(&self, _name: &str) -> u8 {
        0
    }

    /// Refuses a set that has only a part of a lot.
    fn check_lots(&self, _files: &Files) -> Result<(), String> {
        Ok(())
    }

    /// Refuses a set in which a list would mean other elements than it was meant to.
    fn check_lists(&self, _files: &Files, _value: &T) -> Result<(), String> {
        Ok(())
    }
}

impl<T> Terms<T> for () {}

/// Accepts as many of the files as are valid together, so bad files don't block the rest. It tries
/// leaving out none of those that changed, then each, then each two, and so on.
pub fn accept<R: Reader>(
    reader: &R,
    offered: &Files,
    terms: &dyn Terms<R::Value>,
    old: &Snapshot<R::Value>,
) -> Snapshot<R::Value> {
    let none = Files::new();
    let before = old.in_force().map_or(&none, |(files, _)| files);
    // With no last good file to stand in, leaving one out would say that it lists nothing.
    let can_wait = |name: &str| old.value.is_ok() || reader.is_optional(name);
    let names = BTreeSet::from_iter(offered.keys().chain(before.keys()));
    let has_changed = |name: &&String| offered.get(*name) != before.get(*name);
    let mut changed = Vec::from_iter(names.into_iter().filter(has_changed));
    changed.retain(|name| can_wait(name));
    changed.sort_by_key(|name| terms.rank(name));
    let left_out = |mask: u32| (0..changed.len()).filter(move |bit| mask >> bit & 1 == 1);
    let mut masks = Vec::from_iter(0..1_u32 << changed.len());
    masks.sort_by_key(|mask| mask.count_ones());
    // With whether it only splits a lot.
    let mut causes = Vec::<(u32, bool, String)>::new();
    for mask in masks {
        let mut files = offered.clone();
        for name in left_out(mask).map(|bit| changed[bit]) {
            files.remove(name);
            files.extend(before.get(name).map(|file| (name.clone(), file.clone())));
        }
        let is_same = old.value.is_ok() && files == old.files;
        if !is_same && let Err(cause) = terms.check_lots(&files) {
            causes.push((mask, true, cause));
            continue;
        }
        let value = match &old.value {
            Ok(value) if is_same => Ok(value.clone()),
            _ => judge(reader, &files, old).and_then(|value| {
                refusing_crashes(|| terms.check_lists(&files, &value))?;
                Ok(value.into())
            }),
        };
        match value {
            Err(cause) => causes.push((mask, false, cause)),
            Ok(value) => {
                // The nearest try that had the file. So all of a lot get the cause of the one at fault.
                let refusal = |bit: usize| {
                    let tries = causes.iter().filter(|it| it.0 & !(mask ^ 1 << bit) == 0);
                    let nearest = tries.max_by_key(|it| (!it.1, it.0.count_ones()));
                    let cause = &nearest.expect("the first try had them all").2;
                    (changed[bit].clone(), cause.clone())
                };
                return Snapshot {
                    files,
                    value: Ok(value),
                    refused: left_out(mask).map(refusal).collect(),
                };
            }
        }
    }
    // The last try left out all that it could, so its cause is what stands in the way.
    let cause = causes.pop().map(|it| it.2).unwrap_or_default();
    Snapshot::of(offered.clone(), Err(cause))
}
