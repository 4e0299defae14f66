//! Accepting or refusing what has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::folder::Found;
use crate::{Files, Reader, Snapshot};

/// Parses a whole set. A reader that crashes on it has refused it.
pub fn parse<R: Reader>(
    reader: &R,
    files: &Files,
    previous: Option<(&Files, &R::Value)>,
) -> Result<R::Value, String> {
    let parsed = catch_unwind(AssertUnwindSafe(|| reader.parse(files, previous)));
    parsed.unwrap_or_else(|_| Err("reading the inputs crashed: see the log".into()))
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

/// Accepts as many of the files as are valid together, so bad files don't block the rest. It tries
/// leaving out none of those that changed, then each, then each two, and so on.
pub fn accept<R: Reader>(
    reader: &R,
    found: &Found,
    is_fresh: impl Fn(&str) -> bool,
    old: &Snapshot<R::Value>,
) -> Snapshot<R::Value> {
    let none = Files::new();
    let before = old.in_force().map_or(&none, |(files, _)| files);
    // With no last good file to stand in, leaving one out would say that it lists nothing.
    let can_wait = |name: &str| old.value.is_ok() || reader.absence(name).is_harmless();
    let invalid = |cause| Snapshot {
        files: found.files.clone(),
        value: Err(cause),
        refused: found.unreadable.clone(),
        arrivals: found.arrivals.clone(),
    };
    if let Some((_, cause)) = found.unreadable.iter().find(|(name, _)| !can_wait(name)) {
        return invalid(cause.clone());
    }
    let names = BTreeSet::from_iter(found.files.keys().chain(before.keys()));
    let has_changed = |name: &&String| found.files.get(*name) != before.get(*name);
    let mut changed = Vec::from_iter(names.into_iter().filter(has_changed));
    changed.retain(|name| can_wait(name));
    // Those that were refused before are the first to be left out again.
    changed.sort_by_key(|name| is_fresh(name));
    let left_out = |mask: u32| (0..changed.len()).filter(move |bit| mask >> bit & 1 == 1);
    let mut masks = Vec::from_iter(0..1_u32 << changed.len());
    masks.sort_by_key(|mask| mask.count_ones());
    let mut causes = BTreeMap::<u32, String>::new();
    for mask in masks {
        let (mut files, mut refused) = (found.files.clone(), Files::new());
        for name in left_out(mask).map(|bit| changed[bit]) {
            refused.extend(files.remove_entry(name));
            files.extend(before.get(name).map(|file| (name.clone(), file.clone())));
        }
        let value = match &old.value {
            Ok(value) if files == old.files => Ok(value.clone()),
            _ => judge(reader, &files, old).and_then(|value| {
                if let Ok(previous) = &old.value {
                    reader.admit_without(&refused, &value, previous)?;
                }
                Ok(value.into())
            }),
        };
        match value {
            Err(cause) => drop(causes.insert(mask, cause)),
            Ok(value) => {
                let refusal =
                    |bit: usize| (changed[bit].clone(), causes[&(mask ^ 1 << bit)].clone());
                let refusals = left_out(mask).map(refusal);
                return Snapshot {
                    files,
                    value: Ok(value),
                    refused: refusals.chain(found.unreadable.clone()).collect(),
                    arrivals: found.arrivals.clone(),
                };
            }
        }
    }
    // The last try left out all that it could, so its cause is what stands in the way.
    invalid(causes.into_values().next_back().unwrap_or_default())
}
