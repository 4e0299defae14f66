//! What was understood of the interface.

use super::Survey;
use crate::area::SETTINGS;
use crate::circuit::{Infeed, Substation};
use crate::{Area, Complex, Day, ExchangeLimits};

/// The share of the power that an area moves which is allowed for its losses and its cables' charging.
const LOSS_ALLOWANCE: f64 = 0.15;

impl Survey {
    pub(super) fn describe_substation(&mut self, area: &Area, substation: &Substation) {
        let (circuit, infeeds) = (&area.circuit, &substation.infeeds);
        if area.regulation().is_none() {
            return;
        }
        let holds = |Infeed { stand_in, .. }: &Infeed| {
            let busbar = &area.circuit.nodes[stand_in.branch.to].bus.name;
            format!("{} holds {busbar}", stand_in.branch.name)
        };
        let holds: Vec<String> = infeeds.iter().map(holds).collect();
        let text = format!(
            "{} within that band, and the exchange is theirs",
            holds.join(" and ")
        );
        self.note("substation", text);
        let head = |&node: &usize| {
            substation.guards[node - circuit.nodes.len()]
                .branch
                .name
                .as_str()
        };
        let split = Vec::from_iter(substation.heads.iter().map(head));
        if !split.is_empty() {
            self.note(
                "split busbars",
                format!("each of {} may have its own voltage", split.join(", ")),
            );
        }
    }

    /// Names the limits that the devices can reach.
    pub(super) fn describe_exchange(&mut self, day: &Day) {
        for (normal, bound) in day.exchange.sides() {
            let along = |injection: Complex| -(normal.conj() * injection).re;
            let reaches = |period: &usize| {
                let period = day.period(*period);
                let devices = day
                    .devices
                    .iter()
                    .zip(period.p_min.iter().zip(&period.p_max));
                let flexible = devices.map(|(device, (&least, &most))| {
                    let ends = [(least, device.q_min), (most, device.q_max)];
                    let [low, high] = ends.map(|(p, q)| along(Complex::new(p, q)));
                    low.max(high)
                });
                let parts = flexible.chain(period.fixed.iter().map(|&it| along(it)));
                let reach: f64 = parts.map(|it| it + LOSS_ALLOWANCE * it.abs()).sum();
                let planned = day.solve(&period, &period.plan, day.middle_voltage());
                let lossless: Complex = period.fixed.iter().chain(&period.plan).sum();
                let lost = planned.map_or(0.0, |(exchange, _)| -along(exchange + lossless));
                (reach + lost) * day.network.base_mva > bound
            };
            let count = (0..day.periods).filter(reaches).count();
            if count > 0 {
                let key = ExchangeLimits::KEYS[usize::from(normal.im != 0.0)];
                let limit = day.exchange.describe(normal);
                let mut text = format!("the devices can reach {limit} in {count} periods");
                if !limit.contains(key) {
                    text += &format!(". If it is a placeholder, set {key} in {SETTINGS}");
                }
                self.note("exchange limit", text);
            }
        }
    }
}
