//! The schedule that would be published now, and what is proved of it.
//!
//! Its costs are for an hour a period, at the ordinary penalties.

use grid::{Complex, PERIOD_HOURS};
use summary::Costs;

use crate::day::{Candidate, Day};
use crate::flood::{flooded, is_poor_trade};
use crate::incumbent::SAVINGS_LEFT;
use crate::log::timed;
use crate::margin::{Lack, Margins, Shortages, shortages, true_cost, worst_by_branch};
use crate::network::Model;
use crate::search::Found;
use crate::secure::{Losses, report, worth_of_higher_limits};
use crate::{Area, Ending, Hurry, Outcome, Violations};

pub struct Answer {
    found: Found,
    /// With no charge for margins.
    cost_on_plan: f64,
    /// Whether that is only a bound, since the plans' solve may have broken a limit to keep a margin.
    are_plans_unpriced: bool,
    /// The ordinary solve shows only that relief would cost more than its penalty.
    is_violation_proven: bool,
    pub is_search_put_off: bool,
    /// Whether a strict solve found it.
    is_strict: bool,
}

impl Answer {
    pub fn new(day: &Day, found: Found, plans: Option<&Candidate>) -> Self {
        let solved = plans.map(|it| true_cost(day, it));
        let bound = (found.bound.on_plan).map(|it| it - found.bound.rent_of_margins);
        let known = solved.flatten().into_iter().chain(bound);
        Self {
            cost_on_plan: match day.has_margins() {
                true => known.fold(f64::NEG_INFINITY, f64::max),
                false => found.cost_on_plan,
            },
            are_plans_unpriced: solved == Some(None),
            found,
            is_violation_proven: false,
            is_search_put_off: false,
            is_strict: false,
        }
    }

    pub fn schedule(&self) -> &Candidate {
        &self.found.best
    }

    pub fn schedule_mut(&mut self) -> &mut Candidate {
        &mut self.found.best
    }

    /// Call it once the schedule is checked, and before its guards are changed for another solve.
    pub fn learn_for_start(&mut self, day: &Day) {
        let Found {
            start, best, steps, ..
        } = &mut self.found;
        let own = start.take().filter(|_| !self.is_strict && best.is_balanced);
        *start = own.map(|it| it.ended(day, best, *steps));
    }

    /// Takes a strict solve's schedule if it has clearly less violation, and otherwise only its proof.
    pub fn consider(&mut self, strict: Found, model: &Model, day: &Day, is_afar: bool) {
        let (own, ordinary) = (&mut self.found, &day.model);
        own.steps += strict.steps;
        own.rounds += strict.rounds;

        let is_proven = matches!(strict.ending, Ending::Optimal | Ending::Stopped);
        let unproven = (strict.best.cost - strict.bound.cost) * model.money / ordinary.money;
        let best = strict.best.repriced(model, ordinary);
        // A distant dispatch can move a violation to where the published figures show more of it.
        let is_distant = is_afar && own.best.is_balanced;
        if !best.violates_less_than(&own.best)
            || is_poor_trade(day, &own.best, &best)
            || is_distant && best.shows_more_than(&own.best)
        {
            self.is_violation_proven |= is_proven && !is_distant;
            return;
        }
        // Each bound holds for a schedule with no more violation, unless it was for another valley.
        let mut bound = strict.bound;
        bound.floor = own.bound.floor;
        (bound.transfer_prices.iter_mut().flatten())
            .for_each(|it| it.1 *= model.money / ordinary.money);
        bound.cost = best.cost - unproven;
        if own.bound.cost < bound.cost || own.bound.cost > best.cost {
            own.bound = bound;
        }
        (own.best, own.ending) = (best, strict.ending);
        (self.is_strict, self.is_violation_proven) = (true, is_proven);
    }

    /// Whether it has no violation, or one that is proven.
    pub fn is_solved(&self) -> bool {
        self.found.best.is_lawful() || self.is_violation_proven
    }

    pub fn savings(&self) -> f64 {
        (self.cost_on_plan - self.found.best.cost).max(0.0)
    }

    pub fn is_strict(&self) -> bool {
        self.is_strict
    }

    /// A schedule that pays for dear relief is fairly compared with plans whose generators do too.
    pub fn compare_with(&mut self, day: &Day, strict_plans: &Candidate) {
        if let Some(cost) = true_cost(day, strict_plans) {
            self.cost_on_plan = self.cost_on_plan.max(cost);
        }
    }

    /// States its costs at the guards' ordinary penalty, if it was solved at this multiple of that.
    pub fn unweight_guards(&mut self, weight: f64) {
        let Found { best, bound, .. } = &mut self.found;
        for period in &mut best.periods {
            let more = period.insecurity * (weight.recip() - 1.0);
            period.charge_insecurity(more);
            period.for_margins[1] /= weight;
            best.cost += more;
            bound.cost += more.min(0.0);
        }
    }

    pub fn into_outcome(
        self,
        day: &Day,
        areas: &[Area],
        has_carried_limits: bool,
        haste: Hurry,
    ) -> Outcome {
        let is_solved = self.is_solved();
        let is_search_put_off = self.is_search_put_off && !self.found.best.is_lawful();
        let (found, to_money) = (self.found, PERIOD_HOURS * day.model.money);
        let best = found.best;
        // A strict solve measures its savings at its own penalties, which make them look larger.
        let savings = self.cost_on_plan - best.cost;
        let is_loose = savings > 0.0 && best.cost - found.bound.cost > SAVINGS_LEFT[0] * savings;
        let ending = match found.ending {
            Ending::Failed => Ending::Failed,
            _ if !is_solved => Ending::Unproven,
            Ending::Optimal if !(self.is_strict && is_loose) => Ending::Optimal,
            _ => Ending::Stopped,
        };
        let Shortages {
            all: shortages,
            worsened,
            unforeseen,
            is_any_foreseen,
            unchecked,
        } = timed("audit of branches", || shortages(day, areas, &best, haste));
        let security = timed("report", || report(day, &best, &unchecked, haste));
        let higher_limits = match has_carried_limits {
            true => worth_of_higher_limits(day, &best, &found.bound.transfer_prices, haste),
            false => 0.0,
        };
        let (losses, flooded) = (Losses::of(day, &best), flooded(day, &best));
        let guards = best.for_guards();
        let insecurity = security.unsecured().next().map_or(0.0, |_| guards);
        // An aid that is tighter than its limit may be broken while the limit is kept. That costs nothing.
        let aids = guards - insecurity + best.for_margins();
        let in_penalty: f64 = best
            .periods
            .iter()
            .map(|it| it.for_margins[0].min(it.penalty))
            .sum();
        let (cost, spent, penalty) = (
            best.cost - aids,
            best.spent,
            best.penalty() - in_penalty + insecurity,
        );
        // The plans' violations are charged at least what their relief costs. If no area can leave
        // its plan, a cheaper schedule is only a better solve of the plan.
        let cost_on_plan = if day.flexible.is_empty() {
            cost
        } else {
            (self.cost_on_plan - (guards - insecurity)).max(cost)
        };
        let setpoints = day.setpoints(areas, &best.moved);
        let voltage_needs = Vec::from_iter(best.periods.iter().map(|it| it.voltage_needs.clone()));
        let mut periods = Vec::from_iter(best.periods.into_iter().map(|it| it.state));
        for (period, (outlook, state)) in day.outlooks.iter().zip(&mut periods).enumerate() {
            let exchanges = areas.iter().zip(&setpoints).map(|(area, setpoints)| {
                let point = &setpoints[period];
                (area.bus, Complex::new(point[0], point[1]))
            });
            day.model.show_dead_buses(outlook, exchanges, state);
        }
        day.slopes.show(&mut periods);
        let violations = periods.iter().map(|state| state.violations);
        let violations = violations.fold(Violations::default(), Violations::worst);
        let costs = Costs {
            cost: cost * to_money,
            cost_on_plan: cost_on_plan * to_money,
            cost_lower_bound: (found.bound.cost - aids).min(cost) * to_money,
            ..Costs::default()
        };
        let mut stored_energy_prices = vec![0.0; areas.len()];
        for (index, worth) in found.worths {
            stored_energy_prices[index] = worth * to_money;
        }
        Outcome {
            ending,
            setpoints,
            periods,
            costs: costs.with(violations),
            cost_floor: found.bound.floor * to_money,
            worth_of_higher_limits: higher_limits * to_money,
            penalty: penalty * to_money,
            stored_energy_spent: spent * to_money,
            stored_energy_prices,
            bound_voltages: found.bound.voltages,
            violations,
            security,
            losses,
            flooded,
            shortages: worst_by_branch([shortages.clone(), worsened].concat()),
            every_shortage: shortages,
            has_foreseen_shortage: is_any_foreseen,
            lack: Lack {
                voltages_pu: 0.0,
                has_unforeseen: !unforeseen.is_empty(),
            },
            unforeseen,
            margins: Vec::from_iter(
                (day.outlooks.iter().map(|it| it.margins.clone())).filter(Margins::are_needed),
            ),
            voltage_shortages: Vec::new(),
            voltage_needs,
            doubtful_areas: found.doubtful_areas,
            is_search_put_off,
            unpriced_plans: (self.are_plans_unpriced && !day.flexible.is_empty())
                .then_some((guards - insecurity) * to_money),
            start: found.start,
            is_resumed: false,
            solves: 1,
            steps: found.steps,
            rounds: found.rounds,
        }
    }
}
