//! Finds the least violation first, and then the least cost.
//!
//! The first solve has ordinary penalties, which keep the equations well scaled, and nearly always
//! breaks no limit. If it does break one, relief may only have been dear. A strict solve follows, in which
//! no real price counts beside a violation, so its barrier settles the violation first and the cost
//! after. Whichever solve finds a schedule, its cost is stated at the ordinary penalties.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use grid::Complex;

use crate::answer::Answer;
use crate::attempts::Attempts;
use crate::crew::Crew;
use crate::day::{Candidate, Day, area_prices};
use crate::direction::hold_to_one_way;
use crate::flood::is_only_flooded;
use crate::incumbent::Incumbent;
use crate::log::{self, because, timed};
use crate::margin::Margins;
use crate::network::{CLEAR_SHARE, GridIterate, Saved, reference_prices, weighed};
use crate::ramp::Warm;
use crate::search::search;
use crate::secure::{
    Losses, check_all, concede, forget_concessions, has_carried_limits, in_order_of_rank, mend,
    set_watches, without_guards,
};
use crate::starts::Starts;
use crate::{straight, unordered};

use crate::conditions::Conditions;
use crate::{
    Area, Ending, GridState, Haste, HeadStart, Hurry, Leads, Outcome, Outlook, Problem, Rules,
    Transmission,
};

/// The strict penalties, as a multiple of the ordinary ones.
const STRICTNESS: f64 = 1e3;
/// They are at least this multiple of what the dearest area's price would make the ordinary ones.
const STRICTNESS_FOR_DEAREST: f64 = 30.0;
/// The most searches for a distant dispatch. One that finds none is the last.
const DISTANT_ROUNDS: usize = 3;

/// The most times that the day is solved again for one contingency not to cost another its security.
const MOST_CONCESSIONS: usize = 4;

/// Minimises the violations, and then the cost of generation, each area's prices for leaving its
/// plan, and the worth of the stored energy that is used up.
///
/// It uses up to `most_threads`, and the answer doesn't depend on how many.
pub fn optimise(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    haste: Hurry,
) -> Outcome {
    optimise_from(
        &Leads::default(),
        grid,
        &Rules::default(),
        outlooks,
        areas,
        most_threads,
        haste,
    )
}

/// The same within these rules. A period that breaks a limit also starts from where earlier solves' searches ended.
pub fn optimise_from(
    leads: &Leads,
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    haste: Hurry,
) -> Outcome {
    let problem = Problem {
        grid,
        rules,
        outlooks,
        areas,
        most_threads,
    };
    let start = leads.head_start.as_ref().and_then(|it| it.latest());
    let (leads, rehearsal) = (&leads.counting(), None);
    let attempts = Attempts {
        leads,
        problem,
        rehearsal,
    };
    let mut outcome = attempts.solve(start, haste);
    outcome.solves = leads.solves.load(Relaxed);
    outcome
        .counted_from_plans(grid, outlooks)
        .counted_from_no_orders(areas)
}

/// One solve at the ordinary penalties, with no contingencies and no margins. It shows quickly which limits are hard to keep.
pub fn probe(
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    haste: Hurry,
) -> Outcome {
    without_guards(grid, rules, |rules| {
        let problem = Problem {
            grid,
            rules,
            outlooks,
            areas,
            most_threads,
        };
        optimise_as_taught(
            &Leads::default(),
            (problem, &[]),
            None,
            Effort::Trial,
            haste,
        )
    })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// Only the ordinary solve, whatever limits that breaks.
    Trial,
    Full,
}

/// With no watches yet.
pub fn conditions<'a>(outlooks: &'a [Outlook], margins: &[Margins]) -> Vec<Conditions<'a>> {
    let mut all = Vec::from_iter(outlooks.iter().map(Conditions::from));
    for (outlook, margins) in all.iter_mut().zip(margins) {
        outlook.margins = margins.clone();
    }
    all
}

/// It trusts all that the rules carry from the last cycle.
pub fn optimise_as_taught(
    leads: &Leads,
    (problem, margins): (Problem, &[Margins]),
    rehearsal: Option<&HeadStart>,
    effort: Effort,
    haste: Hurry,
) -> Outcome {
    let Problem {
        grid,
        rules,
        outlooks,
        areas,
        ..
    } = problem;
    let has_carried_limits = has_carried_limits(grid, rules);
    Crew::with(problem.useful_threads(), |crew| {
        let unordered = timed("prices with no orders", || {
            unordered::prices(crew, (problem, margins), haste)
        });
        let mut outlooks = conditions(outlooks, margins);
        let last = timed("watches", || set_watches(crew, grid, rules, &mut outlooks));
        let weighted = |outlooks: &[Conditions], weight: f64, haste: Hurry| {
            let began = Instant::now();
            let mut day = Day::new(crew, grid, rules, outlooks, areas, 1.0);
            day.model.penalties.insecure_per_mva *= weight;
            day.listener = leads.listener.as_deref().map(|it| (it, areas));
            day.sentinel = leads.sentinel.as_deref();
            day.rehearsal = rehearsal.filter(|_| weight == 1.0);
            // A slow day that may have to be solved again for room goes on from there.
            let may_lack_room = weight == 1.0 && straight::suits(&day) && day.has_margins();
            day.leaves_start = day.rehearsal.is_some() || may_lack_room;
            day.set_restless(false);
            let (mut on_plan, mut saved) = (None, Vec::new());
            let straight = straight::solve(&day, unordered.as_deref(), haste);
            if straight.is_none() && straight::suits(&day) && haste() == Haste::Cancelled {
                return (Outcome::cancelled(areas), false);
            }
            let (first, prices) = straight.unwrap_or_else(|| {
                let (plans, warm) = day.on_plan(haste);
                if !plans.is_lawful() && !day.is_intricate() {
                    saved = crew.map(&warm.periods, GridIterate::save);
                }
                let own = on_plan.insert(plans.clone()).prices();
                let prices = unordered.clone().unwrap_or(own);
                (
                    search(&day, &prices, Incumbent::new(plans), warm, haste),
                    prices,
                )
            });
            let mut answer = Answer::new(&day, first, on_plan.as_ref());
            // No solve without margins will follow a trial that is only flooded.
            let is_last = effort == Effort::Full
                || day.has_margins() && is_only_flooded(&day, answer.schedule());
            if is_last && !answer.schedule().is_lawful() {
                lessen_violation(
                    &day,
                    areas,
                    (on_plan, saved, prices),
                    &mut answer,
                    leads,
                    haste,
                );
            }
            check_all(&day, answer.schedule_mut(), haste);
            mend(&day, answer.schedule_mut(), haste);

            answer.learn_for_start(&day);
            let has_conceded = concede(&day, answer.schedule());
            answer.unweight_guards(weight);
            let outcome = answer.into_outcome(&day, areas, has_carried_limits, haste);
            log::solved(leads, "nothing", began, &outcome);
            (outcome, has_conceded)
        };
        let once = |outlooks: &[Conditions]| weighted(outlooks, 1.0, haste);
        let solve = |outlooks: &[Conditions]| {
            let (mut best, mut has_conceded) = once(outlooks);
            if effort == Effort::Trial {
                return best;
            }
            // A large grid isn't solved again for security, unless the last cycle secured more.
            let is_new = |it: &summary::Verdict| !last.unsecured.contains(&it.contingency);
            let may_secure_more = !grid.is_large() || best.security.unsecured().any(is_new);
            let may_secure_more = may_secure_more && !best.is_only_flooded();
            has_conceded &= may_secure_more;
            for _ in 0..MOST_CONCESSIONS {
                if !has_conceded || haste() > Haste::None {
                    break;
                }
                let (next, more) = because("a contingency was conceded", || once(outlooks));
                let [before, after] = [&best, &next].map(|it| it.security.unsecured().count());
                has_conceded = more && (after < before || !grid.is_large());
                if is_more_secure(&next, &best) {
                    best = next;
                } else {
                    forget_concessions(grid, rules, &mut best.security.carried);
                }
            }
            for abandon in [Losses::abandon, Losses::abandon_short] {
                if !grid.is_large()
                    && haste() == Haste::None
                    && abandon(&best.losses, (grid, rules), outlooks, &best.periods)
                {
                    let (next, _) = because("a contingency was abandoned", || once(outlooks));
                    if is_more_secure(&next, &best) {
                        best = next;
                    }
                }
            }
            in_order_of_rank(rules, best, may_secure_more, haste, |weight, haste| {
                weighted(outlooks, weight, haste).0
            })
        };

        let either_way = solve(&outlooks);
        if !hold_to_one_way(grid, &mut outlooks, &either_way.periods) {
            return either_way;
        }
        // Its own bound says nothing of the ways that were closed.
        let mut outcome = because("a DC line ran both ways", || solve(&outlooks));
        let bound = &mut outcome.costs.cost_lower_bound;
        *bound = bound.min(either_way.costs.cost_lower_bound);
        outcome
    })
}

pub fn is_more_secure(own: &Outcome, other: &Outcome) -> bool {
    let periods = |it: &Outcome| {
        (
            it.security
                .unsecured()
                .map(|it| it.unsecured_periods)
                .sum::<u32>(),
            it.security.unsecured().count(),
        )
    };
    is_as_lawful(own, other) && periods(own) < periods(other)
}

/// Neither at its worst nor over the day may it have clearly more violation.
pub fn is_as_lawful(own: &Outcome, other: &Outcome) -> bool {
    let total = |it: &Outcome| {
        it.periods
            .iter()
            .map(GridState::total_violation)
            .sum::<f64>()
    };
    let (rise, mut periods) = (
        total(own) - total(other),
        own.periods.iter().zip(&other.periods),
    );
    own.ending != Ending::Failed
        && weighed(&own.violations) <= (1.0 + CLEAR_SHARE) * weighed(&other.violations)
        && !periods.any(|(own, other)| {
            other.clear_fall(own, CLEAR_SHARE)
                < rise.min(own.total_violation() - other.total_violation())
        })
}

fn lessen_violation(
    day: &Day,
    areas: &[Area],
    (on_plan, saved, mut site_prices): (Option<Candidate>, Vec<Saved>, Vec<Vec<Complex>>),
    answer: &mut Answer,
    leads: &Leads,
    haste: Hurry,
) {
    let (ordinary, can_publish) = (&day.model, answer.schedule().is_balanced);
    let haste: Hurry = &|| match haste() {
        Haste::Utmost if can_publish => Haste::Spent,
        other => other,
    };
    answer.is_search_put_off = true;
    if haste() >= Haste::Spent {
        return;
    }
    let prices = area_prices(areas);
    let spread = prices.dearest / reference_prices(ordinary.grid, day.outlooks, prices.median).1;
    let strictness = STRICTNESS.max(STRICTNESS_FOR_DEAREST * spread);
    let mut strict = Day::new(
        day.crew,
        ordinary.grid,
        ordinary.rules,
        day.outlooks,
        areas,
        strictness,
    );
    strict.sentinel = day.sentinel;
    strict.model.penalties.insecure_per_mva =
        ordinary.penalties.insecure_per_mva * (ordinary.money / strict.model.money);
    let raised = |it: &Candidate| it.clone().repriced(ordinary, &strict.model);
    let Some(mut starts) = Starts::new(day, &strict, raised(answer.schedule()), saved, haste)
    else {
        return;
    };
    let has_followed = starts.follow_leads(leads, haste);
    // On a large grid each further start takes as long as the day itself.
    // They could only find ways to lose more of a flood, so nobody waits for those.
    let is_needless = ordinary.grid.is_large() && is_only_flooded(day, answer.schedule());
    let is_put_off = is_needless || ordinary.grid.is_large() && !leads.is_at_leisure();
    let further: Hurry = &|| haste().max(if is_put_off { Haste::Some } else { Haste::None });
    starts.try_others(further);
    let (on_plan, unit) = (
        on_plan.as_ref().map(raised),
        ordinary.money / strict.model.money,
    );
    site_prices.iter_mut().flatten().for_each(|it| *it *= unit);
    let unplanned = || raised(answer.schedule()).cost + unit * answer.savings();
    let cost_on_plan = on_plan.as_ref().map_or_else(unplanned, |it| it.cost);
    for round in 0..=DISTANT_ROUNDS {
        for is_exact in [false, true] {
            let (held, warm) = starts.schedule(haste);
            let incumbent =
                Incumbent::strict(held, cost_on_plan, raised(answer.schedule()), strictness);
            let found = search(
                &strict,
                &site_prices,
                incumbent,
                Warm { is_exact, ..warm },
                haste,
            );
            answer.consider(found, &strict.model, day, round > 0);
            if round > 0 || answer.is_solved() || further() > Haste::None {
                break;
            }
        }
        if round == DISTANT_ROUNDS
            || !starts.look_afar(raised(answer.schedule()), leads.next_round(), further)
        {
            break;
        }
    }
    answer.is_search_put_off = further() > Haste::None && !is_needless;
    if has_followed {
        starts.leave_in(leads);
    }
    if let Some(on_plan) = on_plan.filter(|_| answer.is_strict())
        && let Some(plans) = strict.on_plan_again(on_plan, haste)
    {
        answer.compare_with(day, &plans.repriced(&strict.model, ordinary));
    }
}
