//! Checks that each schedule kept the plants' limits and ramps and the areas' orders, and studied the contingencies, of the
//! inputs that it names.

use std::sync::Arc;

use anyhow::{Result, ensure};
use ledger::Cycle;
use protocol::{Client, Span};
use scheduler::{Earlier, Inputs};
use summary::Schedule;

const TOLERANCE_MW: f64 = 0.01;

/// Returns what is wrong. The client must be a scheduler's.
pub async fn check(client: &Client) -> Result<Vec<String>> {
    let (mut wrong, mut last) = (Vec::new(), None::<(Schedule, Arc<Inputs>)>);
    for ended in client.cycles(Span::ALL).await? {
        let (cycle, Some(version)) = (ended.cycle, ended.schedule.and_then(|it| it.inputs)) else {
            continue;
        };
        let version = client.inputs_at(version).await?;
        let inputs = Arc::new(Inputs::of(client.fetch_inputs(&version).await?)?);
        let inputs = inputs.for_cycle(client, &version, &cycle).await?;
        let schedule = client.schedule(cycle.number).await?;
        let earlier =
            last.and_then(|(last, then)| Earlier::new(&last, Some(&then), &inputs, &cycle));
        if let Err(fault) = judge(&schedule, &cycle, &inputs, &earlier.unwrap_or_default()) {
            wrong.push(format!("cycle {} {fault}", cycle.number));
        }
        last = Some((schedule, inputs));
    }
    Ok(wrong)
}

fn judge(schedule: &Schedule, cycle: &Cycle, inputs: &Inputs, earlier: &Earlier) -> Result<()> {
    let Some((outputs, findings)) = scheduler::outputs_mw(schedule).zip(schedule.findings()) else {
        return Ok(());
    };
    let (case, rules) = (inputs.grid.case(), inputs.rules(cycle.start, earlier));
    let (studied, listed) = (
        findings.security.contingencies as usize,
        rules.contingencies.len(),
    );
    ensure!(
        studied == listed,
        "studied {studied} of {listed} contingencies"
    );
    ensure!(
        outputs.len() == case.generators.len(),
        "is for another case"
    );
    for part in schedule.parts() {
        let bounds = inputs.orders(&part.area, cycle.start, part.setpoints.len());
        let each = bounds.iter().flatten().zip(&part.setpoints);
        let miss = each
            .map(|([least, most], it)| (least - it[0]).max(it[0] - most))
            .fold(0.0, f64::max);
        let stated = findings
            .missed_orders
            .iter()
            .find(|it| it.area == part.area);
        ensure!(
            miss <= stated.map_or(0.0, |it| (it.setpoint_mw - it.bound_mw).abs()) + TOLERANCE_MW,
            "misses an order of {} by {miss:.2} MW, and doesn't say so",
            part.area
        );
    }
    let mut levels = Vec::from_iter(rules.ramps.iter().map(|it| it.before_mw));
    for (period, outlook) in inputs
        .outlooks(cycle.start, cycle.periods as usize)?
        .iter()
        .enumerate()
    {
        for (row, series) in outputs.iter().enumerate() {
            let (mw, most) = (series[period], outlook.output_range(case, row)[1].max(0.0));
            ensure!(
                mw <= most + TOLERANCE_MW,
                "asks {mw} MW of generator {}, which has {most}",
                row + 1
            );
        }
        for (ramp, level) in rules.ramps.iter().zip(&mut levels) {
            let (row, unit) = (ramp.generator, &case.generators[ramp.generator]);
            let runs = unit.in_service && !outlook.generators_out.contains(&row);
            let is_in_transit = outlook.bid(row).is_some_and(|it| it.is_in_transit);
            let mw = if runs && !is_in_transit {
                outputs[row][period]
            } else {
                unit.p_min
            };
            let excess = (mw - level.replace(mw).unwrap_or(mw)).abs() - ramp.mw;
            ensure!(
                excess <= findings.totals.ramp_mw + TOLERANCE_MW,
                "passes generator {}'s ramp by {excess:.2} MW in period {period}, and doesn't say so",
                row + 1
            );
        }
    }
    Ok(())
}
