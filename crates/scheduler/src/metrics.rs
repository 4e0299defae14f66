//! What the scheduler tells Prometheus.

use std::sync::atomic::AtomicU64;

use ledger::Ended;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use summary::{Ending, Schedule};

type Real = Gauge<f64, AtomicU64>;

#[derive(Clone, Default)]
pub struct Metrics {
    pub active: Gauge,
    pub inputs_refused: Gauge,
    pub skipped: Counter,
    pub failed_solves: Counter,
    pub solving_ahead: Gauge,
    pub solved_ahead: Counter,
    pub rehearsals: Counter,
    pub resumed: Counter,
    pub drafts: Counter,
    pub published: Counter,
    cycle: Gauge,
    on_fallback: Gauge,
    seconds: Real,
    cost: Real,
    penalty: Real,
    cost_on_plan: Real,
    cost_lower_bound: Real,
    stored_energy_spent: Real,
    overload_mw: Real,
    voltage_excess_pu: Real,
    unserved_mw: Real,
    unserved_mvar: Real,
    unproven: Gauge,
    ramp_excess_mw: Real,
    contingencies: Gauge,
    unsecured: Gauge,
}

impl Metrics {
    pub fn registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("flexgate_scheduler");
        let all = self.clone();
        registry.register("active", "1 while this is the active scheduler", all.active);
        registry.register(
            "inputs_refused",
            "Input files that are not in force",
            all.inputs_refused,
        );
        registry.register("drafts", "Drafts that the registry has taken", all.drafts);
        registry.register("skipped", "Cycles that it skipped", all.skipped);
        registry.register(
            "failed_solves",
            "Solves too poor to publish",
            all.failed_solves,
        );
        registry.register(
            "solving_ahead",
            "1 while an open gate's solve has begun",
            all.solving_ahead,
        );
        registry.register(
            "solved_ahead",
            "Schedules whose solve began before the gate",
            all.solved_ahead,
        );
        registry.register(
            "rehearsals",
            "Solves of an open gate's day that ran to their end",
            all.rehearsals,
        );
        registry.register(
            "resumed",
            "Schedules whose solve went on from a rehearsal",
            all.resumed,
        );
        registry.register("published", "Schedules that it published", all.published);
        registry.register("cycle", "The cycle of the last schedule", all.cycle);
        registry.register(
            "on_fallback",
            "Areas on fallback in that schedule",
            all.on_fallback,
        );
        registry.register(
            "publish_seconds",
            "From that gate to publishing",
            all.seconds,
        );
        registry.register("cost", "That schedule's objective", all.cost);
        registry.register(
            "penalty",
            "The part of that which is for violations",
            all.penalty,
        );
        registry.register(
            "cost_on_plan",
            "The objective with areas on plan",
            all.cost_on_plan,
        );
        registry.register("cost_lower_bound", "The proven bound", all.cost_lower_bound);
        registry.register(
            "stored_energy_spent",
            "The worth of the stored energy that it uses up, which its cost includes",
            all.stored_energy_spent,
        );
        registry.register("overload_mw", "The worst overload left", all.overload_mw);
        registry.register(
            "voltage_excess_pu",
            "The worst voltage excess left",
            all.voltage_excess_pu,
        );
        registry.register(
            "unserved_mw",
            "The most active power out of balance",
            all.unserved_mw,
        );
        registry.register(
            "unserved_mvar",
            "The most reactive power out of balance",
            all.unserved_mvar,
        );
        registry.register(
            "unproven",
            "1 if that schedule's violation may be avoidable",
            all.unproven,
        );
        registry.register(
            "ramp_excess_mw",
            "The most that a ramp is passed by",
            all.ramp_excess_mw,
        );
        registry.register(
            "contingencies",
            "Contingencies that it studied",
            all.contingencies,
        );
        registry.register(
            "unsecured",
            "Those that it is not secure against",
            all.unsecured,
        );
        registry
    }

    pub fn record_time(&self, ended: &Ended) {
        if let (Some(closed), Some(_)) = (ended.cycle.closed_at, &ended.schedule) {
            (self.seconds).set(ended.at.duration_since(closed).as_secs_f64().max(0.0));
        }
    }

    /// Whichever scheduler published it.
    pub fn record(&self, schedule: &Schedule) {
        let (header, parts) = (schedule.header(), schedule.parts().iter());
        self.cycle.set(header.cycle as i64);
        self.on_fallback
            .set(parts.filter(|part| part.basis.version().is_none()).count() as i64);
        self.cost.set(header.costs.cost);
        self.cost_on_plan.set(header.costs.cost_on_plan);
        self.cost_lower_bound.set(header.costs.cost_lower_bound);
        self.overload_mw.set(header.costs.overload_mw);
        self.voltage_excess_pu.set(header.costs.voltage_excess_pu);
        if let Some(findings) = schedule.findings() {
            self.penalty.set(findings.penalty);
            self.stored_energy_spent.set(findings.stored_energy_spent);
            self.unserved_mw.set(findings.totals.unserved_mw);
            self.unserved_mvar.set(findings.totals.unserved_mvar);
            self.ramp_excess_mw.set(findings.totals.ramp_mw);
            self.contingencies
                .set(findings.security.contingencies.into());
            self.unsecured.set(findings.security.unsecured.into());
            self.unproven
                .set((findings.ending == Ending::Unproven).into());
        }
    }
}
