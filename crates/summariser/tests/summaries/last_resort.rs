//! Areas that only the sharper, slower bounds can certify.

use certificate::Judge;
use certificate::physics::{Budget, Model, Prover};
use dispatcher::{complete, verify};
use grid::testing::{newton, newton_at_rest};
use grid::{Area, Complex, Conditions, Day};
use synthetic::{AreaKind, AreaSpec};

use crate::feeder;
use crate::judge::{extremes, full};
use crate::stored::check_both;

/// The least voltage at the feeder's end and the greatest current into it, under any stated error.
fn worst(day: &Day, outputs: &[Complex]) -> [f64; 2] {
    let (figures, mut found) = (day.period(0), [f64::MAX, 0.0]);
    for step in 0..720 {
        let mut injections = day.injections(&figures, outputs);
        for (bus, own) in injections.iter_mut().enumerate() {
            let error =
                Complex::from_polar(figures.uncertainty[bus], f64::from(step / 2).to_radians());
            *own += error + [figures.surplus[bus], -figures.shortfall[bus]][step as usize % 2];
        }
        let flow = newton(&day.network, &injections, day.band[0]).unwrap();
        found = [
            found[0].min(flow.voltages[3].norm()),
            found[1].max(flow.currents[2][0]),
        ];
    }
    found
}

#[test]
fn a_limit_that_the_worst_error_just_keeps_gets_a_safe_set_and_one_that_it_breaks_gets_none() {
    let mut files = feeder::files(&[
        "roofs,4,load,-6,0,,,,,,",
        "homes,4,load,3,0.9,,,,,,",
        "shed,1,battery,1,0.6,1.1,20,0.5,0.93,,",
        "hut,4,solar,0.0001,0.0001,,,,,,",
    ]);
    files
        .settings
        .extend(b"forecast_error = { load = 0.08, solar = 0.2 }\n");
    let network = String::from_utf8(files.network).unwrap();
    files.network = network
        .replace("1.05 0.95", "1.15 0.9")
        .replace("0.04 0 3 0", "0.04 0 9 0")
        .into();
    files.profiles = "time,load\n2027-06-01T10:00:00Z,0.7\n2027-06-01T10:15:00Z,0.7\n".into();
    let area = Area::parse(&files).unwrap();
    let roomy = area.day(&Conditions::new(area.forecast.start, 2)).unwrap();
    let idle = [Complex::ZERO; 2];
    let [voltage, current] = worst(&roomy, &idle);
    for [low, share] in [[1e-3, 0.5], [-1e-4, 0.5], [0.03, 0.99], [0.03, 1.001]] {
        let mut day = roomy.clone();
        day.network.buses[3].v_min = voltage - low;
        day.network.branches[2].limits = [current / share; 2];
        let (certified, is_lawful) = (full(&day), low > 0.0 && share < 1.0);
        assert_eq!(
            certified.is_ok(),
            is_lawful,
            "{low}, {share}: {:?}",
            certified.err()
        );
        assert_eq!(Judge::new(&day).carries(&idle).is_ok(), is_lawful);
        let Ok(certified) = certified else { continue };
        for (.., outputs) in extremes(&day, &certified, day.band[0]) {
            let found = worst(&day, &outputs);
            assert!(found[0] >= voltage - low && found[1] <= current / share);
            Judge::new(&day).carries(&outputs).unwrap();
        }
        let (summary, evidence) = certified.into_parts();
        // After any change of the network, each period's outputs need a proof of their own.
        let mut changed = day.clone();
        changed.network.buses[1].v_min += 0.001;
        let plan = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
        verify(&changed, &evidence, &complete(&summary, &plan).unwrap()).unwrap();
        check_both(&day, summary, evidence).unwrap();
    }
}

#[test]
fn a_knee_near_an_end_of_the_band_leaves_a_set_that_is_made_at_every_voltage() {
    let mut files = feeder::files(&[]);
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u\n\
                   park,1,load,-1,0,,,1.024:0 1.08:4.4\nshed,1,battery,1,0.12,8,0.5,\n";
    files.devices = Some(devices.into());
    let day = feeder::day_of(&files).first_period();
    let (certified, figures) = (full(&day).unwrap(), day.period(0));
    for voltage in [1.015, 1.02, 1.024, 1.025] {
        for (_, aim, outputs) in extremes(&day, &certified, voltage) {
            let flow = newton_at_rest(&day, &figures, &day.injections(&figures, &outputs), voltage);
            assert!((flow.unwrap().exchange * day.network.base_mva - aim).norm() <= 1e-3);
        }
    }
    let (summary, evidence) = certified.into_parts();
    check_both(&day, summary, evidence).unwrap();
}

/// Its witnesses fill several batches, and are pulled far.
#[test]
fn an_appeal_for_a_bus_in_a_lateral_keeps_the_bends_of_the_exchange() {
    let area = Area::parse(&AreaSpec::of_kind(AreaKind::Radial, 1, 100).files(96)).unwrap();
    let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    day.forecast_error.load = 0.2;
    (day.network.buses.iter_mut()).for_each(|it| (it.v_min, it.v_max) = (0.7, 1.3));
    (day.network.branches.iter_mut()).for_each(|it| it.limits = [f64::INFINITY; 2]);
    let figures = day.period(0);
    let witness = |slot: usize| {
        Vec::from_iter(
            day.devices
                .iter()
                .map(|it| Complex::I * it.q_max * (slot as f64 / 40.0)),
        )
    };
    let witnesses = Vec::from_iter((0..=40).map(witness));
    let faces = Vec::from_iter((1..40).map(|it| [0, it, it + 1]));
    let prove = |model: &Model| {
        let mut outputs = |slot: usize, _, own: &mut [_]| {
            (own.iter_mut().zip(&witnesses[slot])).for_each(|(own, &it)| *own = grid::narrow(it));
        };
        Prover::new(model).prove_period((0, &figures), &mut outputs, (&faces, &[]))
    };
    let mut appeals = 0;
    for bus in 90..day.network.buses.len() {
        let (mut day, mut range) = (day.clone(), [0.7, 1.1]);
        for _ in 0..16 {
            day.network.buses[bus].v_min = 0.5 * (range[0] + range[1]);
            range[usize::from(prove(&Model::new(&day).unwrap()).is_err())] =
                day.network.buses[bus].v_min;
        }
        day.network.buses[bus].v_min = range[1];
        let Ok(proof) = prove(&Model::new(&day).unwrap().as_last_resort(Budget::default())) else {
            continue;
        };
        for budget in [Budget::new(1000, usize::MAX), Budget::new(1 << 40, 1000)] {
            prove(&Model::new(&day).unwrap().as_last_resort(budget)).unwrap_err();
        }
        let made = |slot: usize| {
            day.solve(&figures, &witnesses[slot], day.band[0])
                .unwrap()
                .0
                * day.network.base_mva
        };
        let (edge, kept) = (proof.edge(0, 40), 1.0 - proof.vertex(40).pull);
        let bend = (4.0 * made(20) - 2.0 * (made(0) + made(40))) * kept * kept;
        assert!(
            (bend - edge.bend).norm() <= edge.error_mva + 1e-6,
            "{bend}, {edge:?}"
        );
        appeals += 1;
    }
    assert!(appeals > 0);
}
