//! What a new model or list must keep of the one that it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grid::{Area, Conditions, Reference, Standing};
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

/// See [`Standing::former_switched`].
pub(super) fn former_switched(
    (files, switched): (&Files, &[Reference]),
    previous: Option<(&Files, &Inputs)>,
) -> BTreeSet<Reference> {
    match previous.filter(|it| is_same(files, it.0, &it.1.network_file)) {
        Some((_, before)) if before.switched == switched => before.former_switched.clone(),
        Some((_, before)) => before.switched.iter().cloned().collect(),
        None => BTreeSet::new(),
    }
}

/// One period that can't be modelled would leave the area without a summary for all the others.
pub(super) fn admit_periods(inputs: &Inputs) -> Result<(), String> {
    let mut conditions = Conditions::new(inputs.area.forecast.start, 1);
    conditions.branches = inputs.branches.clone();
    conditions.out_of_service = inputs.outages.clone();
    (inputs.area.check_forecast(conditions)).map_err(|it| it.to_string())
}

/// The faults that an earlier release passed over may stay, but no other may enter.
pub(super) fn admit_model(
    name: &str,
    inputs: &Inputs,
    previous: Option<&Inputs>,
) -> Result<(), String> {
    let known = previous.and_then(|it| it.area.misread.as_ref());
    if let Some(new) = inputs.area.misread.as_ref().and_then(|it| it.beyond(known)) {
        return Err(new.to_string());
    }
    admit_periods(inputs)?;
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
        former_switched: it.former_switched.clone(),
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
    let known = previous.and_then(misread);
    misread(inputs)
        .filter(|it| Some(it) != known.as_ref())
        .map_or(Ok(()), Err)
}
