//! From what the gate froze to a schedule.

use ledger::{Frozen, FrozenArea};
use optimiser::{
    Area, AreaSet, Ending, Haste, Hurry, Leads, Offer, Outcome, Outlook, Prices, Rules,
    Transmission, Violations, optimise_from, optimise_unguarded, schedule_roughly,
};
use protocol::calls::MAX_MESSAGE_BYTES;
use summary::{Basis, Element, FallbackReason, Findings, Header, Kind, Part, Schedule, Violation};

use crate::congestion::{binding, congested};
use crate::punctual::Stopgap;
use crate::sets::Sets;
use crate::supplies::{self, Supplies};
use crate::{Earlier, Inputs, listings};

/// With more of the grid's own schedule than this, the areas' might not fit in a message.
const MOST_GRID_BYTES: usize = MAX_MESSAGE_BYTES / 2;

/// What is left of a solve that found no balanced schedule.
#[derive(Debug, thiserror::Error)]
#[error("the optimiser could not solve the grid's equations: {0:?} are left")]
pub struct Failed(Violations);

pub struct Plan {
    pub parts: Vec<Part>,
    pub outcome: Outcome,
    /// Each area whose summary could not be used, with the cause.
    pub unusable: Vec<String>,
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
/// solve, gets its fallback.
pub fn plan(
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    past: (&Earlier, &Leads),
    threads: usize,
    haste: Hurry,
) -> anyhow::Result<Plan> {
    plan_with(optimise_from, inputs, frozen, sets, past, threads, haste)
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
    plan_with(optimise, inputs, frozen, sets, past, threads, haste).ok()
}

type Optimise = fn(&Leads, &Transmission, &Rules, &[Outlook], &[Area], usize, Hurry) -> Outcome;

fn plan_with(
    optimise: Optimise,
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    (earlier, leads): (&Earlier, &Leads),
    threads: usize,
    haste: Hurry,
) -> anyhow::Result<Plan> {
    let outlooks = inputs.outlooks(frozen.cycle.start, frozen.cycle.periods as usize)?;
    let rules = inputs.rules(frozen.cycle.start, earlier);
    let solve = |areas: &[Area]| {
        optimise(
            leads,
            &inputs.grid,
            &rules,
            &outlooks,
            areas,
            threads,
            haste,
        )
    };
    plan_by(inputs, frozen, sets, &solve, haste)
}

fn plan_by(
    inputs: &Inputs,
    frozen: &Frozen,
    sets: &Sets,
    solve: &dyn Fn(&[Area]) -> Outcome,
    haste: Hurry,
) -> anyhow::Result<Plan> {
    let periods = frozen.cycle.periods as usize;
    let (mut parts, mut usable, mut unusable) = (Vec::new(), Vec::new(), Vec::new());
    let mut drop_summary = |part: &mut Part, cause: &str| {
        tracing::warn!(
            area = part.area,
            cause,
            "its summary can't be used, so it is on fallback"
        );
        unusable.push(format!("{} ({cause})", part.area));
        part.basis = Basis::Fallback(FallbackReason::Unusable);
    };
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
        let set = usable_set(part.basis, sets, periods);
        usable.push(
            set.inspect_err(|cause| drop_summary(&mut part, cause))
                .ok()
                .flatten(),
        );
        parts.push(part);
    }
    let frozen_areas: Vec<_> = frozen.areas.values().collect();
    let mut supplies = Supplies::new(inputs, frozen);
    let mut spoilers = supplies.settle_each_bus(|index| usable[index].is_some());
    let first = inputs.outlooks(frozen.cycle.start, 1)?;
    spoilers.extend(supplies.on_dead_buses(&inputs.grid.are_live(&first[0])));
    loop {
        for (index, cause) in spoilers {
            if usable[index].take().is_some() {
                drop_summary(&mut parts[index], cause);
            }
        }
        let (connected, areas) = connect(inputs, frozen, &parts, &usable, &supplies);
        let mut outcome = solve(&areas);
        let setpoints = std::mem::take(&mut outcome.setpoints);
        let found = || connected.iter().copied().zip(&setpoints);
        let flexible = || found().filter(|(index, _)| usable[*index].is_some());
        let false_set = |(index, setpoints): (usize, &Vec<_>)| {
            Some((index, fault(frozen_areas[index], setpoints)?))
        };
        spoilers = flexible().filter_map(false_set).collect();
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
        if spoilers.is_empty() {
            spoilers = supplies.give_up_missed(&outcome, |index| usable[index].is_some());
        }
        if spoilers.is_empty() {
            for (index, setpoints) in connected.into_iter().zip(setpoints) {
                parts[index].setpoints = setpoints;
            }
            return Ok(Plan {
                parts,
                outcome,
                unusable,
            });
        }
    }
}

/// The registry sees only a slice of each set, so some faults show only in the setpoints.
fn fault(area: &FrozenArea, setpoints: &[Vec<f64>]) -> Option<&'static str> {
    if !area.admits(setpoints) {
        return Some("it reaches past its connection's limits");
    }
    AreaSet::is_endless(setpoints).then_some("one of its columns has no end")
}

/// The schedule as the registry can take it, if it can't as it is. It keeps what the next cycle starts from.
pub fn lightened(schedule: &Schedule) -> Option<Schedule> {
    let whole = schedule.grid().filter(|it| it.len() > MOST_GRID_BYTES)?;
    Some(match listings::extract(whole, MOST_GRID_BYTES) {
        Some(extract) => schedule.abridging_grid(extract),
        None => schedule.withholding_grid(),
    })
}

pub fn schedule(inputs: &Inputs, frozen: &Frozen, parts: Vec<Part>, outcome: &Outcome) -> Schedule {
    let violations: Vec<_> = outcome
        .each_violation()
        .chain(unplaced(inputs, &parts))
        .chain(supplies::missed(inputs, frozen, outcome))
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
    );
    Schedule::with_grid(header, parts, grid, findings)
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
fn usable_set(basis: Basis, sets: &Sets, periods: usize) -> Result<Option<&AreaSet>, &str> {
    let Basis::Summary { digest, .. } = basis else {
        return Ok(None);
    };
    let set = sets.get(&digest).ok_or("it was not fetched")?.as_ref();
    let set = set.map_err(String::as_str)?;
    if set.periods() != periods {
        return Err("it doesn't cover the cycle's periods");
    }
    Ok(Some(set))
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
        let bus = inputs.bus(&part.area)?;
        let prices = Prices::new(area.terms.price_per_mwh, area.terms.price_per_mvarh);
        let offer = set.map_or(Offer::Fixed(&part.setpoints), |set| Offer::Flexible {
            set,
            prices,
        });
        let supply_pu = supplies.kept(index);
        Some((
            index,
            Area {
                bus,
                supply_pu,
                offer,
            },
        ))
    });
    connected.unzip()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledger::{Cycle, Terms};
    use summary::{Digest, Quality};

    use super::*;
    use crate::supplies::ROUNDING_PU;

    fn first_plan(
        inputs: &Inputs,
        frozen: &Frozen,
        sets: &Sets,
        haste: Haste,
    ) -> anyhow::Result<Plan> {
        plan(
            inputs,
            frozen,
            sets,
            (&Earlier::default(), &Leads::default()),
            1,
            &|| haste,
        )
    }

    /// A day on which one area must take this much less than its plan.
    fn congested_by(mw: f64) -> (Arc<Inputs>, Frozen, Sets) {
        with_outages(mw, "")
    }

    fn with_outages(mw: f64, rows: &str) -> (Arc<Inputs>, Frozen, Sets) {
        let start = "2027-06-01T18:00:00Z".parse().unwrap();
        let summary = synthetic::summaries::stand_in("a", 20.0, start, 1, 1);
        let (folder, rating) = (
            tempfile::tempdir().unwrap(),
            summary.periods[0].plan[0] - mw,
        );
        let case = format!(
            "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 220 1 1.05 0.95];
            mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
            mpc.branch = [1 2 0 0.01 0 {rating} 0 0 0 0 1];
            mpc.gencost = [2 0 0 2 20 0];"
        );
        std::fs::write(folder.path().join("transmission.m"), case).unwrap();
        let outages = format!("element,row,from,until\n{rows}");
        std::fs::write(folder.path().join("outages.csv"), outages).unwrap();
        std::fs::write(
            folder.path().join("interfaces.csv"),
            "area,bus\na,2\nb,1\nc,2\n",
        )
        .unwrap();
        let (inputs, digest) = (Inputs::read(folder.path()).unwrap(), Digest::of(b"a"));
        let set = AreaSet::prepare(&[summary]).remove(0).unwrap();
        let sets = Sets::from([(digest, Ok(Arc::new(set)))]);
        let area = FrozenArea {
            drift_mva: None,
            basis: Basis::Summary {
                version: 1,
                digest,
                quality: Quality::Full,
            },
            fallback: [0.0; 2],
            ties: Default::default(),
            terms: Terms::default(),
        };
        let cycle = Cycle {
            number: 1,
            start,
            periods: 1,
            opened_at: start,
            closed_at: Some(start),
            delay_s: 0,
            bytes_in: 0,
        };
        let frozen = Frozen {
            cycle,
            refreezes: 0,
            areas: [("a".into(), area)].into(),
        };
        (inputs, frozen, sets)
    }

    #[test]
    fn a_supply_range_is_kept_or_its_breach_is_named_and_never_costs_the_schedule() {
        // The bus itself may be from 0.95 to 1.05.
        for (ranges, is_kept) in [
            ([[1.02, 1.03], [0.9, 1.1]], true),
            ([[1.025, 1.025], [0.9, 1.1]], true),
            ([[1.08, 1.1], [0.9, 1.1]], false),
            ([[0.96, 0.98], [1.02, 1.04]], false),
        ] {
            let (inputs, mut frozen, sets) = congested_by(-100.0);
            frozen.areas.insert("c".into(), frozen.areas["a"].clone());
            for (area, range) in frozen.areas.values_mut().zip(ranges) {
                area.terms.supply_voltage_pu = Some(range);
            }
            let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
            let (voltage, [low, high]) = (plan.outcome.periods[0].voltages[1].norm(), ranges[0]);
            assert!(
                !is_kept || (low - 1e-6..high + 1e-6).contains(&voltage),
                "{voltage}"
            );
            for (part, [low, high]) in plan.parts.iter().zip(ranges) {
                let is_within = (low - ROUNDING_PU..high + ROUNDING_PU).contains(&voltage);
                assert_eq!(part.basis.version().is_some(), is_within, "{ranges:?}");
            }
            let alarms = schedule(&inputs, &frozen, plan.parts, &plan.outcome).alarms();
            assert_eq!(alarms.is_empty(), is_kept, "{ranges:?}: {alarms:?}");
        }
    }

    #[test]
    fn of_two_supplies_that_clash_on_a_bus_or_across_a_short_line_one_is_kept() {
        for other in ["c", "b"] {
            for is_other_flexible in [true, false] {
                let (inputs, mut frozen, sets) = congested_by(-100.0);
                let mut area = frozen.areas["a"].clone();
                if !is_other_flexible {
                    area.basis = Basis::Fallback(FallbackReason::Unusable);
                }
                frozen.areas.insert(other.into(), area);
                for (area, range) in frozen.areas.values_mut().zip([[0.96, 0.98], [1.02, 1.04]]) {
                    area.terms.supply_voltage_pu = Some(range);
                }
                let (plan, violations) = scheduled(&inputs, &frozen, &sets);
                let held = plan.parts.iter().filter(|it| it.basis.version().is_none());
                let held = Vec::from_iter(held.map(|it| Element::Area(it.area.clone())));
                assert_eq!(held.len(), 1, "{other}");
                assert_eq!(
                    Vec::from_iter(violations.into_iter().map(|it| it.element)),
                    held
                );
            }
        }
    }

    fn scheduled(inputs: &Inputs, frozen: &Frozen, sets: &Sets) -> (Plan, Vec<Violation>) {
        let plan = first_plan(inputs, frozen, sets, Haste::None).unwrap();
        let schedule = schedule(inputs, frozen, plan.parts.clone(), &plan.outcome);
        let listed = listings::decode(schedule.grid().unwrap()).unwrap();
        (plan, listed.violations.unwrap())
    }

    #[test]
    fn a_supply_outside_its_buss_limits_moves_no_voltage_and_is_its_own_areas_violation() {
        for (range, kind) in [
            ([1.09, 1.12], Kind::LowVoltage),
            ([0.88, 0.91], Kind::HighVoltage),
        ] {
            for is_flexible in [true, false] {
                let (inputs, mut frozen, sets) = congested_by(-100.0);
                let area = frozen.areas.get_mut("a").unwrap();
                let basis = area.basis;
                (area.basis, area.fallback) = (Basis::Fallback(FallbackReason::Unusable), [9.0; 2]);
                let (without, _) = scheduled(&inputs, &frozen, &sets);
                let area = frozen.areas.get_mut("a").unwrap();
                area.terms.supply_voltage_pu = Some(range);
                if is_flexible {
                    area.basis = basis;
                }
                let (plan, violations) = scheduled(&inputs, &frozen, &sets);
                let voltages = &plan.outcome.periods[0].voltages;
                assert_eq!(*voltages, without.outcome.periods[0].voltages);
                assert_eq!(plan.parts[0].basis, without.parts[0].basis);
                let [miss] = &violations[..] else {
                    panic!("{violations:?}")
                };
                assert_eq!(
                    (miss.kind, &miss.element),
                    (kind, &Element::Area("a".into()))
                );
                let [low, high] = range.map(|end| (end - voltages[1].norm()).abs());
                assert_eq!(miss.excess, low.min(high));
            }
        }
    }

    #[test]
    fn an_area_on_a_dead_bus_is_on_fallback_and_its_exchange_is_unserved() {
        for supply in [None, Some([0.92, 1.08])] {
            let (inputs, mut frozen, sets) = with_outages(-100.0, "branch,1,,\n");
            let area = frozen.areas.get_mut("a").unwrap();
            (area.terms.supply_voltage_pu, area.fallback) = (supply, [7.0, 2.0]);
            frozen.areas.insert("b".into(), frozen.areas["a"].clone());
            let (plan, _) = scheduled(&inputs, &frozen, &sets);
            let reasons = [0, 1].map(|at| plan.parts[at].basis.reason());
            assert_eq!(reasons, [Some(FallbackReason::Unusable), None]);
            assert_eq!(plan.unusable, ["a (no generator reaches its bus)"]);
            let left = plan.outcome.violations;
            assert_eq!([left.unserved_mw, left.unserved_mvar], [7.0, 2.0]);
        }
    }

    #[test]
    fn a_schedule_too_large_for_the_registry_leaves_its_outputs_and_guards_to_the_next() {
        let (inputs, frozen, sets) = congested_by(-5.0);
        let (mut plan, _) = scheduled(&inputs, &frozen, &sets);
        plan.outcome.security.names = vec!["x".repeat(MOST_GRID_BYTES)];
        plan.outcome.security.carried = vec![1, 2, 3];
        let whole = schedule(&inputs, &frozen, plan.parts, &plan.outcome);
        let bytes = lightened(&whole).unwrap().encode();
        let stored = Schedule::decode(&bytes).unwrap();
        assert!(bytes.len() < 10_000 && stored.id() == whole.id());
        let next = Cycle {
            start: frozen.cycle.start + grid::PERIOD,
            ..frozen.cycle
        };
        let left = |it: &Schedule| Earlier::new(it, None, &inputs, &next);
        assert!(left(&whole).unwrap().outputs_mw[0].is_some());
        assert_eq!(left(&stored), left(&whole));
        assert_eq!(left(&stored.for_parties()), None);
    }

    #[test]
    fn a_day_with_no_contingencies_has_a_stopgap_that_states_its_violation() {
        let (inputs, frozen, sets) = congested_by(2.0);
        let plan = stopgap(
            Stopgap::Rough,
            &inputs,
            &frozen,
            &sets,
            &Earlier::default(),
            1,
            &|| Haste::Overdue,
        )
        .unwrap();
        let schedule = schedule(&inputs, &frozen, plan.parts, &plan.outcome);
        assert_eq!(schedule.parts()[0].basis, frozen.areas["a"].basis);
        assert!(schedule.header().costs.overload_mw >= 2.0);
        assert!(schedule.alarms()[1].starts_with("is unproven"));
    }

    #[test]
    fn an_unlisted_area_counts_as_unserved() {
        let (inputs, mut frozen, sets) = congested_by(-5.0);
        let stray = FrozenArea {
            fallback: [40.0, -5.0],
            ..frozen.areas["a"].clone()
        };
        frozen.areas.insert("stray".into(), stray);
        let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
        let schedule = schedule(&inputs, &frozen, plan.parts, &plan.outcome);
        let reasons = [0, 1].map(|at| schedule.parts()[at].basis.reason());
        assert_eq!(reasons, [None, Some(FallbackReason::Unlisted)]);
        assert_eq!(schedule.header().costs.overload_mw, 40.0);
        let alarms = schedule.alarms();
        assert!(
            alarms[0].contains("40.00 MW, most at area stray"),
            "{alarms:?}"
        );
        assert!(alarms[1].contains("5.00 Mvar"), "{alarms:?}");
    }

    #[test]
    fn an_avoidable_overload_is_left_only_when_time_is_spent_and_is_marked_unproven() {
        for mw in [0.5, 2.0] {
            let (inputs, frozen, sets) = congested_by(mw);
            let spent = first_plan(&inputs, &frozen, &sets, Haste::Spent).unwrap();
            let schedule = schedule(&inputs, &frozen, spent.parts, &spent.outcome);
            assert_eq!(schedule.parts()[0].basis, frozen.areas["a"].basis);
            // So little as the first can be mended with no step at all.
            if mw > 1.0 || !schedule.alarms().is_empty() {
                let alarms = schedule.alarms();
                assert!(alarms[1].starts_with("is unproven"), "{alarms:?}");
            }
            for haste in [Haste::None, Haste::Some, Haste::Utmost] {
                let Plan { parts, outcome, .. } =
                    first_plan(&inputs, &frozen, &sets, haste).unwrap();
                assert!(outcome.violations.is_none(), "{haste:?}: {outcome}");
                assert_eq!(parts[0].basis, frozen.areas["a"].basis, "{haste:?}");
            }
        }
    }

    #[test]
    fn a_failed_solve_costs_the_doubtful_area_its_summary_and_only_then_the_rest() {
        let (inputs, mut frozen, sets) = congested_by(-5.0);
        frozen.areas.insert("b".into(), frozen.areas["a"].clone());
        let outlooks = inputs.outlooks(frozen.cycle.start, 1).unwrap();
        // The solve fails while the area `spoiler` is flexible, and blames those in `doubtful`.
        let on_fallback = |spoiler: usize, doubtful: &[usize], haste: Haste| {
            let solve = |areas: &[Area]| {
                let mut outcome =
                    optimiser::optimise(&inputs.grid, &outlooks, areas, 1, &|| Haste::None);
                let is_flexible = |at: &usize| matches!(areas[*at].offer, Offer::Flexible { .. });
                if is_flexible(&spoiler) {
                    outcome.ending = Ending::Failed;
                    outcome.doubtful_areas = doubtful.iter().copied().filter(is_flexible).collect();
                }
                outcome
            };
            let Plan { parts, .. } = plan_by(&inputs, &frozen, &sets, &solve, &|| haste).ok()?;
            let unusable = Basis::Fallback(FallbackReason::Unusable);
            Some([0, 1].map(|at| parts[at].basis == unusable))
        };
        assert_eq!(on_fallback(1, &[1], Haste::None), Some([false, true]));
        assert_eq!(on_fallback(1, &[0], Haste::None), Some([true, true]));
        assert_eq!(on_fallback(1, &[], Haste::None), Some([true, true]));
        assert_eq!(on_fallback(1, &[1], Haste::Utmost), Some([false, true]));
        assert_eq!(on_fallback(1, &[1], Haste::Cancelled), None);
    }
}
