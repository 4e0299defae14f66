//! Puts device outputs through a power flow, on the network and the forecast that the drill gave.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use grid::{Area, Complex, Conditions, Curve, Day, Kind};

use crate::outputs::Outputs;

/// What rounding may add to a device's output, in MVA, or to a voltage or a loading, per unit.
const ROUNDING: f64 = 1e-6;
/// How far any exchange may miss its setpoint, in MVA.
const MISS: f64 = 1e-3;

/// The most that losses, reactive ones included, change for each MW that a plant loses.
const LOSSES: f64 = 0.5;

/// One period's setpoint, and how much more than [`MISS`] its summary lets it be missed by.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub exchange: Complex,
    pub tolerance_mva: f64,
}

/// Fails with the first thing that these consecutive periods' outputs break.
pub fn carry(
    area: &Area,
    branches: BTreeMap<usize, bool>,
    periods: &[Outputs],
    aims: &[Wanted],
) -> Result<()> {
    ensure!(
        periods.len() <= aims.len(),
        "cover more periods than the schedule"
    );
    let day = area.day(&Conditions {
        branches,
        ..Conditions::new(periods[0].time, periods.len())
    })?;
    for (period, (outputs, aim)) in periods.iter().zip(aims).enumerate() {
        carry_period(&day, period, outputs, *aim)
            .with_context(|| format!("at {}", outputs.time))?;
    }
    Ok(())
}

/// Fails if the outputs that are followed break a limit at an end of the band. Plain ones beside
/// them may break one only if the middle's would, and by no more.
pub fn keep_band(area: &Area, branches: BTreeMap<usize, bool>, outputs: &Outputs) -> Result<()> {
    let day = area.day(&Conditions {
        branches,
        ..Conditions::new(outputs.time, 1)
    })?;
    let worst = |own: &HashMap<String, Complex>, voltage| {
        let output = |id| own.get(id).or(outputs.by_id.get(id)).copied();
        let given = (day.devices.iter())
            .map(|it| output(&it.id).unwrap_or_default() / day.network.base_mva);
        let solved = day.solve(&day.period(0), &Vec::from_iter(given), voltage);
        anyhow::Ok((day.network).worst_limit(&solved.context("there is no power flow")?.1))
    };
    let keeps = |own, voltage, allowed: f64| {
        let worst = worst(own, voltage)?;
        let (time, limit) = (outputs.time, day.network.describe(worst.limit));
        ensure!(
            worst.amount <= allowed + ROUNDING,
            "at {time}: {limit} is passed at {voltage} pu"
        );
        Ok(())
    };
    for (end, voltage) in outputs.ends.iter().zip(day.band) {
        keeps(end, voltage, 0.0)?;
    }
    if !outputs.plain.is_empty() {
        let [low, high] = day.band.map(|it| worst(&outputs.by_id, it));
        let allowed = low?.amount.max(high?.amount).max(0.0);
        for voltage in day.band {
            keeps(&outputs.plain, voltage, allowed).context("by the plain columns")?;
        }
    }
    Ok(())
}

fn carry_period(day: &Day, index: usize, outputs: &Outputs, aim: Wanted) -> Result<()> {
    ensure!(outputs.time == day.time(index), "a period is left out");
    let (period, base) = (day.period(index), day.network.base_mva);
    let mut unused = outputs.by_id.clone();
    let (mut given, mut flat_out) = (Vec::new(), Vec::new());
    for (place, device) in day.devices.iter().enumerate() {
        let id = &device.id;
        let output = unused
            .remove(id)
            .with_context(|| format!("{id} has no output"))?
            / base;
        let [q_min, q_max] = device.q_range_at(output.re, period.p_max[place]);
        let excesses = [
            period.p_min[place] - output.re,
            output.re - day.available(index, place),
            q_min - output.im,
            output.im - q_max,
            output.norm() - device.s_max,
        ];
        let mva = excesses.into_iter().fold(0.0, f64::max) * base;
        ensure!(
            mva <= ROUNDING,
            "{id} is asked for {mva:.6} MVA more than it can give"
        );
        if matches!(device.kind, Kind::Solar | Kind::Wind) && excesses[1] * base >= -ROUNDING {
            flat_out.push((output.re, device.curve_during(period.p_max[place])));
        }
        given.push(output);
    }
    if let Some(id) = unused
        .iter()
        .filter(|(_, it)| it.norm() > ROUNDING)
        .map(|(id, _)| id)
        .min()
    {
        bail!("{id} has an output, but is not on");
    }
    let solved = day.solve(&period, &given, day.middle_voltage());
    let (exchange, voltages) = solved.context("there is no power flow")?;
    let worst = day.network.worst_limit(&voltages);
    let (limit, share) = (day.network.describe(worst.limit), 100.0 * worst.amount);
    ensure!(worst.amount <= ROUNDING, "{limit} is passed by {share:.4}%");
    let (beyond, side) = day.exchange.worst(exchange * base);
    ensure!(
        beyond <= MISS + aim.tolerance_mva,
        "{} is passed by {beyond:.4}",
        day.exchange.describe(side)
    );
    if outputs.is_unscheduled {
        return Ok(());
    }
    // Plants that give all they have may have lost the stated error since the proof. The exchange
    // may then rise by that, and move by the change in losses and in those plants' Q.
    let (error, miss) = (day.forecast_error.solar, exchange * base - aim.exchange);
    let share = error / (1.0 - error).max(ROUNDING);
    let most_mw: f64 = flat_out.iter().map(|it| it.0 * share * base).sum();
    let lost_mw = most_mw.min(miss.re).max(0.0);
    let [least, most] = q_lost(&flat_out, share, lost_mw / base).map(|it| it * base);
    let miss = (miss - Complex::new(lost_mw, miss.im.clamp(least, most))).norm();
    let allowed = MISS + aim.tolerance_mva + ROUNDING + LOSSES * lost_mw;
    ensure!(
        miss <= allowed,
        "the exchange is {miss:.4} MVA from its setpoint"
    );
    Ok(())
}

/// The least and the most Q that plants on these curves have lost along with that much P, if each
/// has lost no more than a `share` of what it still gives.
fn q_lost(plants: &[(f64, Option<&Curve>)], share: f64, lost: f64) -> [f64; 2] {
    [(0, -1.0), (1, 1.0)].map(|(side, sign)| {
        let (mut sum, mut steepest) = (0.0, 0.0_f64);
        for &(p, curve) in plants {
            let own = (p * share).min(lost);
            if let Some(curve) = curve.filter(|_| own > 0.0) {
                let moved = sign * (curve.span([p, p + own], 0.0)[side] - curve.at(p));
                (sum, steepest) = (sum + moved, steepest.max(moved / own));
            }
        }
        sign * (steepest * lost).min(sum)
    })
}

#[cfg(test)]
mod tests {
    use grid::AreaFiles;

    use super::*;

    /// A plant of 4 MW and a mill share a line of 2 MVA. It returns what is wrong.
    fn fault(mill_mw: f64, outputs: &[(&str, f64)], setpoint_mw: f64) -> String {
        fault_under("", mill_mw, outputs, setpoint_mw)
    }

    fn fault_under(
        settings: &str,
        mill_mw: f64,
        outputs: &[(&str, f64)],
        setpoint_mw: f64,
    ) -> String {
        let outputs = Vec::from_iter(outputs.iter().map(|it| (it.0, it.1.into())));
        fault_on("", settings, mill_mw, &outputs, setpoint_mw.into())
    }

    fn fault_on(
        curve: &str,
        settings: &str,
        mill_mw: f64,
        outputs: &[(&str, Complex)],
        setpoint: Complex,
    ) -> String {
        let network = "function mpc = t\nmpc.version = '2'; mpc.baseMVA = 10;\n\
            mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];\n\
            mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];\n\
            mpc.branch = [1 2 0.0001 0.0001 0 2 0 0 0 0 1 -360 360];";
        let devices =
            format!("id,bus,kind,p_mw,q_of_p\nroof,2,solar,4,{curve}\nmill,2,load,{mill_mw},\n");
        let area = Area::parse(&AreaFiles {
            settings: format!("id = 'a'\noperator = 'o'\nnetwork = 'n.m'\n{settings}").into(),
            network: network.into(),
            devices: Some(devices.into()),
            profiles: "time,spare\n2027-06-01T12:00:00Z,1\n".into(),
        });
        let area = area.unwrap();
        let outputs = Outputs {
            time: area.forecast.start,
            by_id: outputs.iter().map(|&(id, mva)| (id.into(), mva)).collect(),
            ..Outputs::default()
        };
        let aim = Wanted {
            exchange: setpoint,
            tolerance_mva: 0.0,
        };
        let carried = carry(&area, BTreeMap::new(), &[outputs], &[aim]);
        carried
            .err()
            .map(|error| error.root_cause().to_string())
            .unwrap_or_default()
    }

    #[test]
    fn the_exchange_may_rise_only_by_what_plants_may_have_lost() {
        let error = "forecast_error = { load = 0, solar = 0.05 }";
        assert_eq!(fault_under(error, 3.0, &[("roof", 4.0)], -1.2), "");
        for (roof_mw, setpoint_mw) in [(4.0, -1.4), (4.0, -0.9), (3.9, -1.0)] {
            let found = fault_under(error, 3.0, &[("roof", roof_mw)], setpoint_mw);
            assert!(found.contains("from its setpoint"), "{found}");
        }
    }

    #[test]
    fn q_may_move_only_as_the_curves_of_plants_that_have_lost_power_do() {
        let error = "forecast_error = { load = 0, solar = 0.05 }";
        for (curve, [lost_mw, off_mvar], is_right) in [
            ("2:0 4:-1.6 5:-2.4", [0.2, -0.16], true),
            ("2:0 4:-1.6 5:-2.4", [0.2, 0.16], false),
            ("2:0 4:-1.6 5:-2.4", [0.1, -0.16], false),
            ("2:0 4:-1.6", [0.2, -0.16], false),
        ] {
            let outputs = [("roof", Complex::new(4.0, -1.6))];
            let setpoint = Complex::new(-1.0 - lost_mw, 1.6 - off_mvar);
            let found = fault_on(curve, error, 3.0, &outputs, setpoint);
            assert!(
                if is_right {
                    found.is_empty()
                } else {
                    found.contains("from its setpoint")
                },
                "{curve}: {found}"
            );
        }
    }

    #[test]
    fn each_kind_of_wrong_output_is_named() {
        assert_eq!(fault(3.0, &[("roof", 4.0), ("gone", 0.0)], -1.0), "");
        assert!(fault(1.0, &[("roof", 4.0)], -3.0).contains("is passed by 49.9"));
        assert!(fault(2.9, &[("roof", 4.0)], -1.0).contains("0.1000 MVA from its setpoint"));
        assert!(fault(3.0, &[("roof", 4.1)], -1.1).contains("more than it can give"));
        assert_eq!(fault(1.0, &[], 1.0), "roof has no output");
        assert!(fault(3.0, &[("roof", 4.0), ("gone", 1.0)], -1.0).contains("is not on"));
    }
}
