//! What a new model or list must keep of the one that it follows.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Area, Standing};
use inbox::Files;

use super::{Inputs, SWITCHING, is_same};

/// See [`Area::note_moves`]. A new network starts with none.
pub(super) fn former_buses(
    (files, area): (&Files, &Area),
    previous: Option<(&Files, &Inputs)>,
) -> Arc<BTreeMap<String, u64>> {
    let Some((_, before)) = previous.filter(|it| is_same(files, it.0, &it.1.network_file)) else {
        return Arc::default();
    };
    let mut buses = before.former_buses.clone();
    if !Arc::ptr_eq(&area.devices, &before.area.devices) {
        area.note_moves(&before.area, Arc::make_mut(&mut buses));
    }
    buses
}

/// A model that an earlier release misread stays in force, but no other may enter.
pub(super) fn admit_model(
    name: &str,
    inputs: &Inputs,
    previous: Option<&Inputs>,
) -> Result<(), String> {
    let misread = |it: &Inputs| it.area.misread.as_ref().map(ToString::to_string);
    admit_misread(misread(inputs), previous.and_then(misread))?;
    let Some(previous) = previous else {
        return Ok(());
    };
    let (new, old) = (&inputs.area, &previous.area);
    if name == previous.network_file
        && let Some(cause) = new.lost_limits(old)
    {
        return Err(format!(
            "{name}: {cause}. If that is meant, give the file another name, in area.toml too"
        ));
    }
    let standing = [previous, inputs].map(|it| Standing {
        switched: it.switched.iter().cloned().collect(),
        outages: it.outages.clone(),
        former_buses: BTreeMap::clone(&it.former_buses),
    });
    (new.check_references(old, standing.each_ref())).map_err(|cause| format!("{name}: {cause}"))
}

pub(super) fn admit_list(
    name: &str,
    inputs: &Inputs,
    previous: Option<&Inputs>,
) -> Result<(), String> {
    let misread = |it: &Inputs| it.misread_switching.clone().filter(|_| name == SWITCHING);
    admit_misread(misread(inputs), previous.and_then(misread))
}

fn admit_misread(now: Option<String>, before: Option<String>) -> Result<(), String> {
    now.filter(|it| Some(it) != before.as_ref())
        .map_or(Ok(()), Err)
}
