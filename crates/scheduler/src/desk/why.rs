//! Says why a schedule moved an area off its plan.

use std::fmt::Write;
use std::sync::Arc;

use grid::{PERIOD, PERIOD_HOURS};
use optimiser::{AreaSet, GridState, ORDER_TOLERANCE_MW, Outlook, Rules, WhatIf};
use protocol::{Client, Span};
use summary::{Basis, Schedule, Summary};

use super::{AreaDay, AreaPeriod, Bottleneck, Report};
use crate::{Earlier, Inputs, listings};

/// A move counts from so many MW, and this share of the area's largest plan.
const LEAST_MOVE: (f64, f64) = (0.01, 0.005);
const MOVES_SHOWN: usize = 8;
/// Only the dearest of a period's ratings are looked at, and only a few of those are named.
const RATINGS_TRIED: usize = 40;
const RATINGS_NAMED: usize = 2;
/// A rating is named if relieving it is worth this share of the spread of the day's prices at the bus, or of the price then.
const LEAST_WORTH: f64 = 0.1;

/// Empty if the cycle has no schedule that used the area's summary. It says only what the client may read.
pub async fn why_moved(client: &Client, area: &str, cycle: u64) -> anyhow::Result<String> {
    let ended = client.cycles(Span::cycles(cycle, cycle)).await?.pop();
    let Some((published, span)) = ended.and_then(|it| Some((it.schedule?, it.cycle))) else {
        return Ok(String::new());
    };
    let schedule = client.schedule(cycle).await?;
    let Some(Basis::Summary { digest, .. }) = schedule.part(area).map(|it| it.basis) else {
        return Ok(String::new());
    };
    let summary = Summary::decode(&client.fetch(&[digest]).await?[0])?;
    let mut inputs = None;
    if let Some(version) = published.inputs.filter(|_| schedule.grid().is_some()) {
        let version = client.inputs_at(version).await?;
        let used = Arc::new(Inputs::of(client.fetch_inputs(&version).await?)?);
        inputs = Some(used.for_cycle(client, &version, &span).await?);
    }
    Ok(describe(&schedule, &summary, inputs.as_deref()))
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Order,
    OwnLimits,
    Prices,
}

/// Periods in a row that are moved the same way, for the same kind of cause.
struct Move {
    periods: std::ops::Range<usize>,
    cause: Cause,
    mwh: f64,
    /// The period that is moved most.
    peak: usize,
}

/// Takes the summary and the inputs that the schedule used.
pub(super) fn describe(schedule: &Schedule, summary: &Summary, inputs: Option<&Inputs>) -> String {
    let (header, area) = (schedule.header(), &summary.area);
    let Some(part) = schedule.part(area) else {
        return String::new();
    };
    let grid = inputs.and_then(|it| Grid::new(schedule, it));
    let reported = grid
        .iter()
        .flat_map(|it| &it.report.areas)
        .find(|it| it.area == *area);
    let day = reported
        .cloned()
        .unwrap_or_else(|| AreaDay::of_summary(part, Some(summary)));
    let mut moves = moves(&day.periods, summary);
    let of_q = moved_q(schedule, &part.setpoints, summary);
    if moves.is_empty() && of_q.is_none() {
        return format!("Cycle {} left {area} on its plan.\n", header.cycle);
    }
    let mut text = format!("Why cycle {} moved {area} off its plan:\n", header.cycle);
    moves.sort_by(|a, b| b.mwh.abs().total_cmp(&a.mwh.abs()));
    let rest = moves.split_off(moves.len().min(MOVES_SHOWN));
    moves.sort_by_key(|it| it.peak);
    let time = |period: usize| header.start + PERIOD * period as i32;
    for it in &moves {
        let (peak, way) = (
            day.periods[it.peak],
            if it.mwh > 0.0 { "more" } else { "less" },
        );
        let _ = writeln!(
            text,
            "  {} to {} UTC: {:.2} MWh {way} import, and most at {}, with {:.2} MW",
            time(it.periods.start).strftime("%F %R"),
            time(it.periods.end).strftime(if it.periods.len() < 96 { "%R" } else { "%F %R" }),
            it.mwh.abs(),
            time(it.peak).strftime("%R"),
            moved_mw(&peak).abs(),
        );
        let lines = match (it.cause, &grid) {
            (Cause::Order, _) => {
                let side = usize::from(it.mwh < 0.0);
                let (word, mw) = (
                    ["least", "most"][side],
                    peak.order_mw[side].unwrap_or_default(),
                );
                vec![format!("An order is for at {word} {mw} MW.")]
            }
            (Cause::OwnLimits, _) => vec!["Its plan is outside its own set.".into()],
            (Cause::Prices, Some(grid)) => grid.reasons(&day, it),
            (Cause::Prices, None) => continue,
        };
        text.extend(lines.iter().map(|it| format!("    {it}\n")));
    }
    if !rest.is_empty() {
        let mwh: f64 = rest.iter().map(|it| it.mwh.abs()).sum();
        let _ = writeln!(
            text,
            "  And {} smaller moves, of {mwh:.2} MWh in all.",
            rest.len()
        );
    }
    text.extend(of_q);
    if grid.is_none() {
        text += "  The other causes are in the grid's own schedule, which only the transmission operator may read.\n";
    }
    text
}

/// The largest move of its Q, if that counts.
fn moved_q(schedule: &Schedule, setpoints: &[Vec<f64>], summary: &Summary) -> Option<String> {
    let plans = summary.periods.iter().map(|it| it.plan);
    let size = plans.clone().map(|[p, q]| p.hypot(q)).fold(0.0, f64::max);
    let moves = (0..).zip(
        setpoints
            .iter()
            .zip(plans)
            .map(|(it, plan)| it[1] - plan[1]),
    );
    let (period, mvar) = moves.max_by(|a, b| a.1.abs().total_cmp(&b.1.abs()))?;
    (mvar.abs() >= LEAST_MOVE.0.max(LEAST_MOVE.1 * size)).then(|| {
        format!(
            "  Its Q is moved most at {} UTC, to {:.2} Mvar {} import. Q is moved for the grid's voltages, ratings and losses, or where the area's own set needs it.\n",
            (schedule.header().start + PERIOD * period).strftime("%F %R"),
            mvar.abs(),
            if mvar > 0.0 { "more" } else { "less" },
        )
    })
}

fn moved_mw(period: &AreaPeriod) -> f64 {
    period.plan_mw.map_or(0.0, |plan| period.setpoint_mw - plan)
}

fn moves(periods: &[AreaPeriod], summary: &Summary) -> Vec<Move> {
    let set = AreaSet::prepare(std::slice::from_ref(summary)).remove(0);
    let nearest = Vec::from_iter(set.iter().flat_map(AreaSet::exchanges_on_plan));
    let size = periods
        .iter()
        .flat_map(|it| it.plan_mw)
        .fold(0.0, |most, it| it.abs().max(most));
    let mut all = Vec::<Move>::new();
    for (at, period) in periods.iter().enumerate() {
        let (mw, setpoint) = (moved_mw(period), period.setpoint_mw);
        if mw.abs() < LEAST_MOVE.0.max(LEAST_MOVE.1 * size) {
            continue;
        }
        let bound = period.order_mw[usize::from(mw < 0.0)];
        let cause =
            if bound.is_some_and(|it| (setpoint - it) * mw.signum() <= 2.0 * ORDER_TOLERANCE_MW) {
                Cause::Order
            } else if nearest
                .get(at)
                .is_some_and(|it| (setpoint - it.re).abs() < 0.5 * mw.abs())
            {
                Cause::OwnLimits
            } else {
                Cause::Prices
            };
        match all.last_mut() {
            Some(last) if last.periods.end == at && last.cause == cause && last.mwh * mw > 0.0 => {
                last.periods.end += 1;
                last.mwh += PERIOD_HOURS * mw;
                if mw.abs() > moved_mw(&periods[last.peak]).abs() {
                    last.peak = at;
                }
            }
            _ => all.push(Move {
                periods: at..at + 1,
                cause,
                mwh: PERIOD_HOURS * mw,
                peak: at,
            }),
        }
    }
    all
}

struct Grid<'a> {
    inputs: &'a Inputs,
    report: Report,
    rules: Rules,
    outlooks: Vec<Outlook>,
    states: Vec<GridState>,
}

impl<'a> Grid<'a> {
    fn new(schedule: &Schedule, inputs: &'a Inputs) -> Option<Self> {
        let (listed, start) = (
            listings::decode(schedule.grid()?).ok()?,
            schedule.header().start,
        );
        let states = listed.states(inputs.grid.case())?;
        Some(Self {
            inputs,
            report: Report::in_listed(&listed, schedule.parts())?,
            rules: inputs.rules(start, &Earlier::default()),
            outlooks: inputs.outlooks(start, states.len()).ok()?,
            states,
        })
    }

    fn reasons(&self, day: &AreaDay, it: &Move) -> Vec<String> {
        let mut prices = Vec::from_iter(day.periods.iter().flat_map(|it| it.price_per_mwh));
        prices.sort_by(f64::total_cmp);
        let (Some(price), [least, .., most] | [least @ most]) =
            (day.periods[it.peak].price_per_mwh, &prices[..])
        else {
            return Vec::new();
        };
        let least_worth = LEAST_WORTH * price.abs().max(most - least);
        let mut reliefs = self.reliefs(&day.area, it);
        reliefs.retain(|(limit, mva)| mva * limit.shadow_price > least_worth);
        let relief = |&(limit, mva): &(&Bottleneck, f64)| {
            let (branch, worth) = (limit.branch, mva * limit.shadow_price);
            let after = limit.contingency.as_ref().map(|it| format!(" after {it}"));
            format!(
                "It relieves branch {}, from bus {} to {}, which binds{}. Each MW takes {mva:.2} MVA off that, which is worth {worth:.2} a MWh.",
                branch.row,
                branch.from_bus,
                branch.to_bus,
                after.unwrap_or_default()
            )
        };
        let mut lines = Vec::from_iter(reliefs.iter().take(RATINGS_NAMED).map(relief));
        let has_orders = day.periods.iter().any(|it| it.order_mw != [None; 2]);
        if lines.is_empty() {
            lines.push(format!(
                "No rating calls for it then. It follows the price, or shifts stored energy for other periods{}.",
                if has_orders { " and their orders" } else { "" }
            ));
        }
        lines.push(format!(
            "A MWh at its bus costs {price:.2} then, and from {least:.2} to {most:.2} over the day."
        ));
        lines
    }

    /// Each rating that binds at the move's peak, with the MVA that each MW of the move takes off it. The most valuable comes first.
    fn reliefs(&self, area: &str, it: &Move) -> Vec<(&Bottleneck, f64)> {
        let what_if = WhatIf {
            grid: &self.inputs.grid,
            responses: &self.rules.responses,
            outlook: &self.outlooks[it.peak],
            state: &self.states[it.peak],
        };
        let binding = self.report.congestion.iter();
        let mut binding = Vec::from_iter(binding.filter(|limit| limit.period as usize == it.peak));
        binding.sort_by(|a, b| b.shadow_price.total_cmp(&a.shadow_price));
        let each = binding.into_iter().take(RATINGS_TRIED).filter_map(|limit| {
            let named = |it: &&optimiser::Contingency| Some(&it.name) == limit.contingency.as_ref();
            let after = self.rules.contingencies.iter().find(named);
            let share =
                what_if.share(self.inputs.bus(area)?, limit.branch.row as usize - 1, after)?;
            Some((limit, -share * it.mwh.signum()))
        });
        let mut all = Vec::from_iter(each);
        all.sort_by(|a, b| (b.1 * b.0.shadow_price).total_cmp(&(a.1 * a.0.shadow_price)));
        all
    }
}
