//! A live area plays a whole day. Its devices do what the files say, wherever the voltage stands in the band
//! and however the forecast errs. The power flow here shares nothing with the area's.

use std::f64::consts::TAU;

use grid::Complex;
use summary::Summary;

use super::plant::{CAPACITY, Plant, at};
use super::*;

const DAY: i32 = 96;
const HORIZON: usize = 8;
/// Per unit of 1 MVA: to the town, and on to the park.
const LINES: [Complex; 2] = [Complex::new(0.0025, 0.005), Complex::new(0.037, 0.074)];
const PARK_LINE_MVA: f64 = 2.0;
/// What the rounding of a set and of a file may add to a miss, in MVA.
const ALLOWED: f64 = 1.1e-3;

#[derive(Clone, Copy, Debug)]
struct World {
    band: [f64; 2],
    /// Of the load and of the sun.
    errors: [f64; 2],
    /// The voltages between which a compensator in the town goes from drawing nothing to 0.4 Mvar.
    ramp: Option<[f64; 2]>,
}

/// The town's load, and each plant's share of its rating.
fn forecast(period: i32) -> [f64; 3] {
    let t = f64::from(period);
    let sun = (TAU * (t - 20.0) / 110.0).sin().max(0.0);
    let shares = [0.8 + 0.1 * t.sin(), 0.58 + 0.1 * (t / 1.7).sin()].map(|it| it * sun);
    [0.8 + 0.3 * (t / 9.0).sin(), shares[0], shares[1]].map(|it| (it * 1e4).round() / 1e4)
}

fn live(devices: &str, rows: impl Fn(i32) -> String) -> Plant {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let rows =
        String::from_iter((-1..DAY + 12).map(|it| format!("\n{},{}", at(it, 0.0), rows(it))));
    plant
        .rig
        .put("profiles.csv", &format!("time,mill,sun,west{rows}"));
    let head = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile,q_of_u";
    plant.rig.put("devices.csv", &format!("{head}\n{devices}"));
    plant.registry.periods = HORIZON;
    plant
}

fn meter(plant: &Plant, read: Complex) {
    let row = format!("time,p_mw,q_mvar\n{},{},{}", plant.now(), read.re, read.im);
    plant.rig.put("meter.csv", &row);
}

/// Plays one gate, with the setpoint nearest to its plan plus `moved`. Gives the first period, and that setpoint.
async fn pass_gate(plant: &mut Plant, moved: Complex) -> (summary::Period, Complex) {
    plant.read();
    let proof = plant
        .rig
        .station
        .summarise(&plant.study(), None)
        .await
        .unwrap();
    let mut summary = Summary::decode(&proof.summary).unwrap();
    let mut wanted = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
    wanted[0] = [wanted[0][0] + moved.re, wanted[0][1] + moved.im];
    let setpoints = dispatcher::complete(&summary, &wanted).unwrap();
    let setpoint = Complex::new(setpoints[0][0], setpoints[0][1]);
    let schedule = plant.close_on(proof, setpoints);
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    (summary.periods.swap_remove(0), setpoint)
}

impl World {
    fn plant(&self) -> Plant {
        let curve = (self.ramp).map_or(String::new(), |[low, high]| {
            format!("\ncoil,2,load,0,,,,,,{low}:0 {high}:0.4")
        });
        let devices = format!(
            "mill,2,load,1,0.3,,,,mill,\npark,3,solar,4,1.3,,,,sun,\nroofs,2,solar,3.8,0.5,,,,west,
            a,2,battery,0.4,0.8,{CAPACITY},0.5,0.9,,\nb,2,battery,0.2,0.3,{CAPACITY},0.5,0.9,,{curve}"
        );
        let plant = live(&devices, |it| {
            forecast(it).map(|it| it.to_string()).join(",")
        });
        let ([load, solar], [near, far]) = (self.errors, LINES);
        let settings = format!(
            "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\ninterface_voltage_pu = {:?}
            forecast_error = {{ load = {load}, solar = {solar} }}",
            self.band
        );
        let network = format!(
            "mpc.version = '2'; mpc.baseMVA = 1; mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
            mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 20 1 1.05 0.95; 3 1 0 0 0 0 1 1 0 20 1 1.05 0.95];
            mpc.branch = [1 2 {} {} 0 20 0 0 0 0 1 -360 360; 2 3 {} {} 0 {PARK_LINE_MVA} 0 0 0 0 1 -360 360];",
            near.re, near.im, far.re, far.im
        );
        plant.rig.put("area.toml", &settings);
        plant.rig.put("network.m", &network);
        plant
    }

    /// The exchange, if the plant follows its rows this `share` of the way up the band. No limit may break.
    fn exchange(
        &self,
        plant: &Plant,
        period: i32,
        share: f64,
        (off, sun): (Complex, f64),
    ) -> Complex {
        let [mill, park, roofs] = forecast(period);
        let load = Complex::new(1.0, 0.3) * mill;
        let mut drawn = [load + off * load.norm(), Complex::ZERO];
        for (id, row) in plant.orders(period) {
            let cell = |part: &str, unit: &str| {
                let end = |end| row.get(&format!("{part}_{end}_{unit}"));
                let ends = end("low").zip(end("high"));
                ends.map_or(row[&format!("{part}_{unit}")], |it| {
                    it.0 + share * (it.1 - it.0)
                })
            };
            let most = match &*id {
                "park" => 4.0 * park * sun,
                "roofs" => 3.8 * roofs * sun,
                _ => f64::MAX,
            };
            drawn[usize::from(id == "park")] -=
                Complex::new(cell("p", "mw").min(most), cell("q", "mvar"));
        }
        let busbar = Complex::from(self.band[0] + share * (self.band[1] - self.band[0]));
        let (mut voltages, mut currents) = ([busbar; 2], [Complex::ZERO; 2]);
        for _ in 0..100 {
            let ramp =
                |[low, high]: [f64; 2]| ((voltages[0].norm() - low) / (high - low)).clamp(0.0, 1.0);
            let coil = Complex::new(0.0, 0.4 * self.ramp.map_or(0.0, ramp));
            currents[1] = (drawn[1] / voltages[1]).conj();
            currents[0] = ((drawn[0] + coil) / voltages[0]).conj() + currents[1];
            voltages[0] = busbar - LINES[0] * currents[0];
            voltages[1] = voltages[0] - LINES[1] * currents[1];
        }
        let is_lawful = |it: &Complex| (it.norm() - 1.0).abs() <= 0.05 + 1e-6;
        assert!(
            voltages.iter().all(is_lawful) && currents[1].norm() <= PARK_LINE_MVA + 1e-6,
            "{self:?}, period {period}: {voltages:?} {currents:?}"
        );
        busbar * currents[0].conj()
    }

    /// The most by which any period's exchange passes what its summary claimed, and how many periods had ends.
    async fn play(&self) -> ((f64, i32), usize) {
        let (mut plant, mut worst, mut with_ends) = (self.plant(), (0.0, 0), 0);
        let turns = (0..8).map(|it| Complex::cis(TAU * f64::from(it) / 8.0) * self.errors[0]);
        let corners = Vec::from_iter(turns.flat_map(|it| [(it, 1.0), (it, 1.0 - self.errors[1])]));
        meter(&plant, self.exchange(&plant, -1, 0.5, corners[0]));
        for period in 0..DAY {
            let moves = [
                (0.0, 0.0),
                (-9.0, 0.0),
                (0.3, 0.2),
                (-9.0, 0.0),
                (0.0, -9.0),
                (2.0, 0.0),
                (-0.2, 9.0),
            ];
            let (p, q) = moves[period as usize % moves.len()];
            let (claimed, setpoint) = pass_gate(&mut plant, Complex::new(p, q)).await;
            assert!(plant.is_scheduled(period), "{self:?}, period {period}");
            with_ends += usize::from(plant.orders(period)["a"].contains_key("p_low_mw"));
            let miss = claimed.miss.unwrap_or_default();
            for (step, &corner) in (0..=8).flat_map(|step| corners.iter().map(move |it| (step, it)))
            {
                let off = self.exchange(&plant, period, f64::from(step) / 8.0, corner) - setpoint;
                let beyond = |off: f64, [down, up]: [f64; 2]| (-off - down).max(off - up).max(0.0);
                let beyond = beyond(off.re, miss.p_mw).hypot(beyond(off.im, miss.q_mvar));
                let beyond = beyond - claimed.tolerance_mva.unwrap_or(0.0);
                if beyond > worst.0 {
                    worst = (beyond, period);
                }
            }
            let share = f64::from(period / 3 % 2);
            plant.voltage = Some(share);
            plant.go_to(period, 9.0);
            let read = self.exchange(
                &plant,
                period,
                share,
                corners[period as usize % corners.len()],
            );
            meter(&plant, read);
        }
        assert!(plant.overrun < 1e-6, "{self:?}: {}", plant.overrun);
        (worst, with_ends)
    }
}

async fn assert_claims(band: [f64; 2], errors: [f64; 2], ramp: Option<[f64; 2]>) -> usize {
    let ((beyond, period), with_ends) = World { band, errors, ramp }.play().await;
    assert!(
        beyond <= ALLOWED,
        "period {period} passes its claim by {beyond} MVA"
    );
    with_ends
}

#[tokio::test]
async fn plants_stay_firm_where_the_summary_held_them_so() {
    assert_claims([1.0, 1.02], [0.03, 0.3], None).await;
}

#[tokio::test]
async fn the_losses_swing_stays_within_the_claim_of_an_area_that_states_no_error() {
    assert_claims([1.0, 1.02], [0.0; 2], None).await;
}

#[tokio::test]
async fn outputs_undo_a_curve_that_follows_the_band() {
    assert!(assert_claims([1.0, 1.02], [0.03, 0.1], Some([0.96, 1.045])).await > 0);
}

#[tokio::test]
async fn a_knee_within_the_band_is_claimed_since_no_ends_undo_it() {
    assert_claims([1.0, 1.02], [0.03, 0.1], Some([1.012, 1.04])).await;
}

/// Each plans 0.2 MW all day, and is asked in every cycle to stay idle.
#[tokio::test]
async fn energy_that_a_store_keeps_back_is_paid_once() {
    let battery = format!("a,2,battery,0.4,0.3,{CAPACITY},0.5,0.9,west,");
    let idle = format!("a,2,battery,0,0.3,{CAPACITY},0.5,0.9,,");
    for (devices, most_mwh) in [
        (battery, 0.9),
        (idle + "\nc,2,charger,0.4,,0.6,,,west,", 0.6),
    ] {
        let devices =
            format!("mill,2,load,1,0,,,,mill,\n{devices}\nb,3,battery,0,0,{CAPACITY},0.5,0.9,,");
        let (mut plant, mut paid_mwh) = (live(&devices, |_| "1,0,0.5".into()), 0.0);
        for period in 0..DAY / 2 {
            let planned = plant.study().day.plan_exchange(0).unwrap()[0];
            let (claimed, setpoint) = pass_gate(&mut plant, (1.001 - planned).into()).await;
            paid_mwh += (setpoint.re - claimed.plan[0]).abs() / 4.0;
            plant.go_to(period, 9.0);
            meter(&plant, setpoint);
            if period % 10 == 5 {
                plant.restart();
            }
        }
        assert!(
            (0.9..1.02).contains(&(paid_mwh / most_mwh)),
            "{devices}: {paid_mwh}"
        );
    }
}

#[tokio::test]
async fn a_charger_leaves_the_swing_to_the_grid_which_is_told_of_it() {
    let mut plant = live("mill,2,load,1,0,,,,mill,", |_| "1,0,0.5".into());
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,profile,const_z_p
mill,2,load,1,0,,mill,1\ncars,2,charger,0.4,,0.4,west,\nroof,2,solar,0.001,0.5,,sun,";
    plant.rig.put("devices.csv", devices);
    let summary = summariser::summarise(
        &plant.study().day,
        &Default::default(),
        &mut Default::default(),
        &(),
    );
    // The mill draws 2.01% more at the top of the band.
    let miss = summary.unwrap().summary().periods[0].miss.unwrap();
    assert!(
        miss.p_mw.iter().all(|it| (0.0201..0.03).contains(it)),
        "{miss:?}"
    );
    assert!(plant.rig.station.drift_mva(&plant.study()).unwrap() > 0.0201);
    plant.pass_fallback(1.2).await;
    pass_gate(&mut plant, Complex::ZERO).await;
    assert!(plant.study().conditions.spreads.is_empty());
}

/// The battery plans 0.2 MW, and is told to take as much instead, in two periods.
#[tokio::test]
async fn outputs_that_are_withdrawn_keep_back_only_what_the_plan_would_have_given() {
    for (file, text) in [
        ("switching.csv", "branch,closed\n1,maybe"),
        ("outages.csv", "id\na"),
    ] {
        let devices = format!(
            "mill,2,load,1,0,,,,mill,\na,2,battery,0.4,0.3,{CAPACITY},0.5,0.9,west,
            b,3,battery,0,0,{CAPACITY},0.5,0.9,,"
        );
        let mut plant = live(&devices, |_| "1,0,0.5".into());
        let held = |plant: &Plant| {
            let record = plant.rig.station.step(|it| it.record());
            record.held.at(at(2, 0.0))["a"]
        };
        for _ in 0..2 {
            pass_gate(&mut plant, 0.4.into()).await;
        }
        let (idle, charged) = (0.1 / 0.9, 0.1 * 0.9);
        assert!(
            (held(&plant) - idle - charged).abs() < 2e-3,
            "{}",
            held(&plant)
        );
        plant.rig.put(file, text);
        plant.wait(Duration::from_secs(5));
        assert_eq!(plant.told(0, "a"), 0.0);
        assert!(
            (held(&plant) - idle).abs() < 2e-3,
            "{file}: {}",
            held(&plant)
        );
    }
}
