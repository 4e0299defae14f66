//! From what the gate froze to a schedule.

use std::sync::Arc;

use ledger::{Frozen, FrozenArea};
use optimiser::{
    Area, AreaSet, Ending, Haste, Hurry, Leads, Offer, Outcome, Outlook, Prices, Rules,
    Transmission, Violations, optimise_from, optimise_unguarded, probe, schedule_roughly,
};
use protocol::calls::MAX_MESSAGE_BYTES;
use summary::{Basis, Element, FallbackReason, Findings, Header, Kind, Part, Schedule, Violation};

use crate::congestion::{binding, congested};
use crate::drafts::{Listener, Outline};
use crate::enrolment::{fault, flaw, watching};
use crate::ordered::within_orders;
use crate::punctual::Stopgap;
use crate::sets::Sets;
use crate::supplies::{self, Probe, Supplied, Supplies, spare_later_periods};
use crate::{Earlier, Inputs, desk, listings, misses, unheeded};

/// Every replica keeps every schedule, so no more than this of the grid's own is published.
const MOST_GRID_BYTES: usize = MAX_MESSAGE_BYTES / 2;

const UNUSABLE: Basis = Basis::Fallback(FallbackReason::Unusable);
pub const SHORTAGES_LISTED: usize = 100;

/// What is left of a solve that found no balanced schedule.
#[derive(Debug, thiserror::Error)]
#[error("the optimiser could not solve the grid's equations: {0:?} are left")]
pub struct Failed(Violations);

pub struct Plan {
    pub parts: Vec<Part>,
    pub outcome: Outcome,
    /// Each area whose summary could not be used, with the cause.
    pub unusable: Vec<String>,
    pub desk: desk::Stored,
    /// For each part, the set that it had, if any.
    pub sets: Vec<Option<Arc<AreaSet>>>,
}

impl Plan {
    /// Takes the same day's plan with a whole search for less violation.
    pub fn or_searched(self, searched: anyhow::Result<Self>) -> Self {
        let searched = searched.ok();
        searched
            .filter(|it| self.outcome.gives_way_to(&it.outcome))
            .unwrap_or(self)
    }
}

/// Optimises over the frozen summaries. An area whose summary can't be used, or spoils the
/// solve, gets its fallback. The `listener` hears of the setpoints before the contingencies are checked.
pub fn plan(
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    past: (&Earlier, &Leads),
    threads: usize,
    haste: Hurry,
    listener: Option<&Listener>,
) -> anyhow::Result<Plan> {
    plan_with(
        (optimise_from, true, listener),
        inputs,
        frozen,
        sets,
        past,
        threads,
        haste,
    )
}

/// The same with less work, and every contingency left unchecked.
pub fn stopgap(
    kind: Stopgap,
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    earlier: &Earlier,
    threads: usize,
    haste: Hurry,
) -> Option<Plan> {
    let optimise: Optimise = match kind {
        Stopgap::Rough => schedule_roughly,
        Stopgap::Unguarded if inputs.has_contingencies() => optimise_unguarded,
        Stopgap::Unguarded => return None,
    };
    let past = (earlier, &Leads::default());
    plan_with(
        (optimise, kind != Stopgap::Rough, None),
        inputs,
        frozen,
        sets,
        past,
        threads,
        haste,
    )
    .ok()
}

type Solve<'a> = &'a dyn Fn(&[Outlook], &[Area], Outline, Hurry) -> Outcome;
type Optimise = fn(&Leads, &Transmission, &Rules, &[Outlook], &[Area], usize, Hurry) -> Outcome;

fn plan_with(
    (optimise, may_probe, listener): (Optimise, bool, Option<&Listener>),
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    (earlier, leads): (&Earlier, &Leads),
    threads: usize,
    haste: Hurry,
) -> anyhow::Result<Plan> {
    let rules = inputs.rules(frozen.cycle.start, earlier);
    let solve = |outlooks: &[Outlook], areas: &[Area], outline: Outline, haste: Hurry| {
        let placed = frozen.areas.values().zip(&outline).filter(|it| it.1.1);
        let placed = Vec::from_iter(placed.map(|it| it.0));
        let telling =
            (listener.cloned()).map(|tell| leads.telling(Arc::new(move |it| tell(&outline, it))));
        let leads = telling.as_ref().unwrap_or(leads);
        watching(placed.into_iter(), (leads, haste), |leads, haste| {
            optimise(leads, &inputs.grid, &rules, outlooks, areas, threads, haste)
        })
    };
    let probe: Probe = &|outlooks, areas, most, haste| {
        probe(
            &inputs.grid,
            &rules,
            outlooks,
            areas,
            threads.min(most),
            haste,
        )
    };
    plan_by(
        inputs,
        frozen,
        sets,
        (&solve, may_probe.then_some(probe)),
        (threads, haste),
    )
}

fn plan_by(
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    (solve, probe): (Solve, Option<Probe>),
    (threads, haste): (usize, Hurry),
) -> anyhow::Result<Plan> {
    let periods = frozen.cycle.periods as usize;
    let outlooks = inputs.outlooks(frozen.cycle.start, periods)?;
    // For each area, its set unless it is on fallback, or why that can't be used.
    let (mut parts, mut usable) = (Vec::new(), Vec::new());
    for (id, area) in &frozen.areas {
        let mut part = Part {
            area: id.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints: vec![area.fallback.to_vec(); periods],
        };
        if inputs.bus(id).is_none() && area.basis.version().is_some() {
            part.basis = Basis::Fallback(FallbackReason::Unlisted);
        }
        usable.push(usable_set(area, part.basis, sets, periods));
        parts.push(part);
    }
    let frozen_areas: Vec<_> = frozen.areas.values().collect();
    let mut supplies = Supplies::new(inputs, frozen);
    for index in supplies.on_dead_buses(&inputs.grid.are_live(&outlooks[0])) {
        if let Ok(Some(_)) = usable[index] {
            usable[index] = Err("no generator reaches its bus");
        }
    }
    let whole = Vec::from_iter(usable.iter().map(|it| it.ok().flatten()));
    let members =
        (frozen.areas.keys().zip(&whole)).map(|(id, set)| Some((&**id, (*set)?, &[][..])));
    let ordered = within_orders(inputs, &frozen.cycle, members, threads);
    let sets_of = |usable: &[Result<_, _>]| {
        let each = ordered.iter().zip(usable);
        Vec::from_iter(each.map(|(set, usable)| set.as_deref().filter(|_| usable.is_ok())))
    };
    let sets = sets_of(&usable);
    supplies.settle_each_bus(|index| sets[index].is_some());
    let solve = |sets: &[Option<&AreaSet>], usable: &[_], day: &Supplied, haste: Hurry| {
        let (connected, areas) = connect(inputs, frozen, &parts, sets, &day.supplies);
        let mut outline = Outline::from_iter(parts.iter().enumerate().map(|(index, part)| {
            match cause_to_drop(&usable[index], day.supplies.cause(index)) {
                Some(_) => (UNUSABLE, false),
                None => (part.basis, false),
            }
        }));
        connected.iter().for_each(|&index| outline[index].1 = true);
        (connected, solve(&day.outlooks, &areas, outline, haste))
    };
    let (mut day, mut solved) = (Supplied { supplies, outlooks }, None);
    if let Some(probe) = probe.filter(|_| day.supplies.may_clash()) {
        let settle = |day: &mut Supplied, probe: Probe| {
            let Supplied { supplies, outlooks } = day;
            let mut prepared = AreaSet::first_periods(sets.iter().flatten().copied()).into_iter();
            let firsts =
                Vec::from_iter(sets.iter().map(|it| it.and_then(|_| prepared.next()?.ok())));
            let firsts = Vec::from_iter(firsts.iter().map(Option::as_ref));
            let solve = |it: &Supplies, threads: usize| {
                let areas = connect(inputs, frozen, &parts, &firsts, it).1;
                probe(&outlooks[..1], &areas, threads, haste)
            };
            if supplies.settle_first_period(solve, |index| sets[index].is_some(), haste)
                && periods > 1
            {
                let areas = connect(inputs, frozen, &parts, &sets, supplies).1;
                spare_later_periods(outlooks, &areas, &inputs.grid, probe, haste);
            }
        };
        match inputs.is_slow_to_solve() {
            true => {
                solved = day.settle_beside((settle, probe), haste, |day, haste| {
                    solve(&sets, &usable, day, haste)
                })
            }
            false => settle(&mut day, probe),
        }
    }
    // A poor plan, while the day is solved without the areas that may have spoilt it.
    let mut poor: Option<Plan> = None;
    loop {
        let sets = sets_of(&usable);
        let is_flexible = |index: usize| sets[index].is_some();
        let (connected, mut outcome) = solved
            .take()
            .unwrap_or_else(|| solve(&sets, &usable, &day, haste));
        let Supplied { supplies, outlooks } = &mut day;
        if let Some(poor) = poor.take_if(|it| !outcome.mends(&it.outcome)) {
            return Ok(poor);
        }
        let setpoints = std::mem::take(&mut outcome.setpoints);
        let found = || connected.iter().copied().zip(&setpoints);
        let flexible = || found().filter(|it| is_flexible(it.0) && supplies.cause(it.0).is_none());
        let false_set = |(index, setpoints): (usize, &Vec<_>)| {
            Some((index, fault(frozen_areas[index], setpoints)?))
        };
        let mut spoilers = Vec::from_iter(flexible().filter_map(false_set));
        if spoilers.is_empty() && outcome.ending == Ending::Failed {
            let doubtful = outcome.doubtful_areas.iter();
            spoilers.extend(doubtful.map(|&at| (connected[at], "the solve failed on its set")));
            if spoilers.is_empty() {
                spoilers
                    .extend(flexible().map(|it| (it.0, "the solve failed for the whole fleet")));
            }
            // A solve that was cancelled says nothing against any set.
            anyhow::ensure!(
                !spoilers.is_empty() && haste() < Haste::Cancelled,
                Failed(outcome.violations)
            );
        }
        spoilers.iter().for_each(|it| usable[it.0] = Err(it.1));
        if spoilers.is_empty()
            && !supplies.give_up_missed(&outcome, is_flexible)
            && !(haste() < Haste::Utmost && supplies.restore_kept(&outcome, is_flexible))
        {
            let mut parts = parts.clone();
            for (&index, setpoints) in connected.iter().zip(setpoints) {
                parts[index].setpoints = setpoints;
            }
            let causes = (usable.iter().enumerate())
                .map(|(index, set)| cause_to_drop(set, supplies.cause(index)));
            let dropped = parts.iter_mut().zip(causes);
            let unusable = dropped
                .filter_map(|(part, cause)| Some(drop_summary(part, cause?)))
                .collect();
            let areas = parts
                .iter()
                .zip(&whole)
                .map(|(part, set)| (part, part.basis.version().and(*set).map(Arc::as_ref)));
            let day = (inputs, frozen.cycle.start);
            let plan = Plan {
                desk: desk::gather(day, outlooks, &Vec::from_iter(areas), &outcome),
                sets: whole.iter().map(|it| it.cloned()).collect(),
                parts,
                outcome,
                unusable,
            };
            if poor.is_some() || !plan.outcome.may_be_spoilt() || haste() > Haste::None {
                return Ok(plan);
            }
            for &at in &plan.outcome.doubtful_areas {
                usable[connected[at]] = Err("the solve stalled on its set");
            }
            poor = Some(plan);
        }
    }
}

fn cause_to_drop<'a>(
    set: &Result<Option<&Arc<AreaSet>>, &'a str>,
    of_supply: Option<&'a str>,
) -> Option<&'a str> {
    match set {
        Ok(set) => set.and(of_supply),
        Err(cause) => Some(cause),
    }
}

/// Returns what the alarm says of it.
fn drop_summary(part: &mut Part, cause: &str) -> String {
    tracing::warn!(
        area = part.area,
        cause,
        "its summary can't be used, so it is on fallback"
    );
    part.basis = UNUSABLE;
    format!("{} ({cause})", part.area)
}

/// The schedule as the registry can take it, if it can't as it is. It keeps what the next cycle starts from.
pub fn lightened(schedule: &Schedule) -> Option<Schedule> {
    let whole = schedule.grid().filter(|it| it.len() > MOST_GRID_BYTES)?;
    Some(match listings::extract(whole, MOST_GRID_BYTES) {
        Some(extract) => schedule.abridging_grid(extract),
        None => schedule.withholding_grid(),
    })
}

pub fn schedule(inputs: &Inputs, frozen: &Frozen, plan: &Plan) -> Schedule {
    let Plan { parts, outcome, .. } = plan;
    let violations: Vec<_> = outcome
        .each_violation()
        .chain(unplaced(inputs, parts))
        .chain(supplies::missed(inputs, frozen, &outcome.periods))
        .collect();
    let ending = match outcome.ending {
        _ if outcome.is_search_put_off => summary::Ending::Unproven,
        Ending::Optimal => summary::Ending::Optimal,
        Ending::Stopped => summary::Ending::Stopped,
        Ending::Unproven | Ending::Failed => summary::Ending::Unproven,
    };
    let ramps = inputs.rules(frozen.cycle.start, &Earlier::default()).ramps;
    let findings = Findings {
        binding: binding(inputs.grid.case(), &ramps, &outcome.periods),
        security: outcome.security.studied(),
        shortages: Vec::from_iter(outcome.shortages.iter().take(SHORTAGES_LISTED).cloned()),
        voltage_shortages: Vec::from_iter(
            outcome
                .voltage_shortages
                .iter()
                .take(SHORTAGES_LISTED)
                .cloned(),
        ),
        unheeded: unheeded::passed(inputs.grid.case(), &outcome.periods),
        missed_orders: inputs.missed_orders(frozen.cycle.start, parts),
        stored_energy_spent: outcome.stored_energy_spent,
        ..Findings::new(ending, outcome.penalty, &violations)
    };
    let header = Header {
        cycle: frozen.cycle.number,
        start: frozen.cycle.start,
        costs: outcome.costs.with(findings.totals),
        congested: congested(inputs.grid.case(), &outcome.periods),
    };
    let grid = listings::encode(
        inputs.grid.case(),
        &outcome.periods,
        &violations,
        &outcome.security,
        &plan.desk,
    );
    Schedule::with_grid(header, parts.clone(), grid, findings)
}

/// No generator covers an area that has no bus, and no flow carries it.
fn unplaced(inputs: &Inputs, parts: &[Part]) -> Vec<Violation> {
    let mut all = Vec::new();
    for part in parts.iter().filter(|it| inputs.bus(&it.area).is_none()) {
        for (period, setpoint) in (0..).zip(&part.setpoints) {
            let kinds = [Kind::UnservedP, Kind::UnservedQ].into_iter().zip(setpoint);
            all.extend(
                kinds
                    .filter(|it| *it.1 != 0.0)
                    .map(|(kind, &excess)| Violation {
                        kind,
                        element: Element::Area(part.area.clone()),
                        period,
                        excess,
                    }),
            );
        }
    }
    all
}

/// `None` for an area that is on fallback.
pub fn usable_set<'a>(
    area: &FrozenArea,
    basis: Basis,
    sets: &'a Sets,
    periods: usize,
) -> Result<Option<&'a Arc<AreaSet>>, &'a str> {
    let Basis::Summary { digest, .. } = basis else {
        return Ok(None);
    };
    let set = sets.get(&digest).ok_or("it was not fetched")?.as_ref();
    let set = set.map_err(String::as_str)?;
    if set.periods() != periods {
        return Err("it doesn't cover the cycle's periods");
    }
    flaw(area, set).map_or(Ok(Some(set)), Err)
}

/// The areas that have a place on the grid, and their positions among the parts.
fn connect<'a>(
    inputs: &Inputs,
    frozen: &Frozen,
    parts: &'a [Part],
    sets: &[Option<&'a AreaSet>],
    supplies: &Supplies,
) -> (Vec<usize>, Vec<Area<'a>>) {
    let members = parts
        .iter()
        .zip(frozen.areas.values())
        .zip(sets)
        .enumerate();
    let connected = members.filter_map(|(index, ((part, area), set))| {
        let set = set.filter(|_| supplies.cause(index).is_none());
        let offer = set.map_or(Offer::Fixed(&part.setpoints), |set| flexible(area, set));
        Some((
            index,
            place(inputs, (&part.area, area), supplies.kept(index), offer)?,
        ))
    });
    connected.unzip()
}

pub fn flexible<'a>(area: &FrozenArea, set: &'a AreaSet) -> Offer<'a> {
    let prices = Prices::new(area.terms.price_per_mwh, area.terms.price_per_mvarh);
    Offer::Flexible { set, prices }
}

/// `None` if it has no bus.
pub fn place<'a>(
    inputs: &Inputs,
    (id, area): (&str, &FrozenArea),
    supply_pu: Option<[f64; 2]>,
    offer: Offer<'a>,
) -> Option<Area<'a>> {
    Some(Area {
        bus: inputs.bus(id)?,
        supply_pu,
        offer,
        miss: misses::unstated(area),
    })
}

#[cfg(test)]
pub(crate) mod tests;
