//! What a new model or list must keep of the one that it follows.

use std::sync::Arc;

use agent::Tie;
use grid::{Conditions, Elements, Reference};

use super::{Inputs, SWITCHING};
use crate::telecontrol::{PointId, PointKind};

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
    (new.check_device_ids(old)).map_err(|cause| format!("{name}: {cause}"))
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
