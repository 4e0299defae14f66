//! What a new model or list must keep of the one that it follows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use agent::Tie;
use documents::Files;
use grid::{Area, Conditions, Elements, Reference, Standing};

use super::model::is_same;
use super::{Inputs, SWITCHING};
use crate::telecontrol::{PointId, PointKind};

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
    if let Some(spare) = inputs.spare.get(name) {
        let in_force = previous.and_then(|it| it.spare.get(name));
        spare.check_after(in_force).map_err(|it| it.to_string())?;
    }
    let misread = |it: &Inputs| it.misread_switching.clone().filter(|_| name == SWITCHING);
    let known = previous.and_then(misread);
    misread(inputs)
        .filter(|it| Some(it) != known.as_ref())
        .map_or(Ok(()), Err)
}

/// Refuses a model that would make the area hold, since a tie or a point would mean another element.
pub(super) fn admit_outer_references(
    ties: &[Tie],
    points: &[PointId],
    inputs: &Inputs,
    previous: &Inputs,
) -> Result<(), String> {
    let (new, old) = (&inputs.area, &previous.area);
    if Arc::ptr_eq(&new.devices, &old.devices) {
        return Ok(());
    }
    let follow = new.follower(old);
    let check = |[then, now]: [&Elements; 2], reference: &Reference| {
        let Ok(mut meant) = then.row(reference).map(|it| then.identity(it)) else {
            return Ok(());
        };
        follow.iter().for_each(|it| it(&mut meant));
        now.check(reference, &meant).map(drop)
    };
    let branches = [old, new].map(|it| it.branches());
    let devices = [old, new].map(|it| it.numbered_devices());
    let ties = ties
        .iter()
        .map(|it| (format!("tie {}", it.tie), check(branches, &it.branch)));
    let points = points.iter().map(|it| {
        let verdict = match it.kind {
            PointKind::Breaker => check(branches, &branches[0].reference_of(&it.name)),
            PointKind::Outage if it.name.contains(':') => {
                check(devices.each_ref(), &(*it.name).into())
            }
            _ => Ok(()),
        };
        (it.to_string(), verdict)
    });
    ties.chain(points).try_for_each(|(user, verdict)| {
        verdict.map_err(|cause| {
            format!(
                "for {user}, {cause}. First give it a name that fits both files, or else put this one in the \
                 folder, and the area holds until that is mended"
            )
        })
    })
}
