//! Schedules that no blend carries after a new forecast, though other outputs do.

use dispatcher::{Carried, NO_PAUSE, Pause, complete, verify_while, verify_within};
use grid::Day;
use grid::testing::newton;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::false_passes::longer_day;
use crate::judge::full;

const LINES: [&str; 2] = ["1 2 0.001 0.002 0 2", "1 3 0.001 0.002 0 9"];

/// Follows the plan of one day, `less` some MW, on another, and judges what it gets with loads that are `times` as large.
fn follow(before: &Day, after: &Day, less: f64, times: f64) -> Carried {
    let (summary, evidence) = full(before).unwrap().into_parts();
    let plan = Vec::from_iter(
        summary
            .periods
            .iter()
            .map(|it| [it.plan[0] - less, it.plan[1]]),
    );
    let carried = verify_while(after, &evidence, &complete(&summary, &plan).unwrap());
    let mut energies = Vec::from_iter(after.stores.iter().map(|it| it.energy));
    for (period, outputs) in carried.outputs.iter().enumerate() {
        let mut figures = after.period(period);
        figures.fixed.iter_mut().for_each(|it| *it *= times);
        let flow = newton(&after.network, &after.injections(&figures, outputs), 1.0);
        assert!(flow.unwrap().is_within_limits(&after.network), "{period}");
        for (store, energy) in after.stores.iter().zip(&mut energies) {
            *energy -= store.drain(outputs[store.device].re);
            let lawful = store.energy_min[period] - 1e-8..=store.energy_max[period] + 1e-8;
            assert!(lawful.contains(energy), "{period}");
        }
    }
    carried
}

/// The works outgrow their line of 2 MVA for three periods, and the battery beside them is empty. It can gain
/// under 1 MW in each period before, so five are enough, and one is not.
#[test]
fn earlier_periods_charge_a_store_for_a_new_peak() {
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile\nworks,2,load,1,0,,,,rise
near,2,battery,1.5,0.1,2,0,0.95,\nfar,3,battery,2,0.3,20,0.5,0.95,";
    for (error, lead) in [(0.0, 5), (0.05, 5), (0.0, 1), (0.05, 1)] {
        let [before, after] = [1.0, 2.7].map(|peak| {
            let settings = format!("forecast_error = {{ load = {error}, solar = 0 }}");
            let rises = [vec![1.0; lead], vec![peak; 3], vec![1.0]].concat();
            longer_day(&settings, &LINES, devices, &rises)
        });
        let failure = follow(&before, &after, 0.0, 1.0 + error).failure;
        assert_eq!(failure.is_none(), lead == 5, "{error} {lead}: {failure:?}");
    }
}

/// The roofs lose 0.95 of the 1 MW that they may, and a battery elsewhere is found empty. The line has room
/// for the rest of that error, and not for all of it again.
#[test]
fn mended_outputs_need_no_room_for_sun_that_is_lost_already() {
    let [before, after] = [(1.0, 0.5), (0.81, 0.0)].map(|(sun, charge)| {
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\nworks,2,load,5.8,0,,,
roofs,2,solar,5,0,,,rise\none,3,battery,9,0.3,20,{charge},\nother,3,battery,3,0.3,20,0.5,"
        );
        let settings = "forecast_error = { load = 0, solar = 0.2 }";
        longer_day(settings, &LINES, &devices, &[1.0, sun])
    });
    assert_eq!(follow(&before, &after, 2.0, 1.0).failure, None);
}

/// With the compensator, the line has room for the works' error. Without, no outputs have.
#[test]
fn a_lost_curve_is_no_forecast() {
    let [before, after] = ["\ncoil,2,load,0,,,,,1.02:-1 1.06:0", ""].map(|coil| {
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,q_of_u\nworks,2,load,1,0.3333,,,rise,
near,2,battery,1.5,0,8,0.75,,\nfar,3,battery,4,4,400,0.5,,{coil}"
        );
        let settings = "forecast_error = { load = 0.1, solar = 0 }";
        longer_day(settings, &LINES, &devices, &[1.0, 3.0])
    });
    assert_eq!(follow(&before, &after, 0.0, 1.1).failure.unwrap().period, 1);
}

/// Nothing can make up for more load, but the summary has claimed a miss of 5% of it.
#[test]
fn a_load_that_rises_within_its_error_moves_the_exchange() {
    let devices = "id,bus,kind,p_mw,q_mvar,profile\nworks,2,load,1,0,rise\nroofs,2,solar,0.5,0.3,";
    let settings = "forecast_error = { load = 0.05, solar = 0.1 }";
    let [before, within, beyond] =
        [1.0, 1.04, 1.12].map(|it| longer_day(settings, &LINES, devices, &[it; 2]));
    assert_eq!(follow(&before, &within, 0.0, 1.0).failure, None);
    assert!(follow(&before, &beyond, 0.0, 1.0).failure.is_some());
}

/// Whatever `dispatch` carries after a new efficiency, a running area does too.
#[test]
fn a_running_area_has_the_last_resort_of_a_dispatch() {
    let day = |efficiency: [f64; 2]| {
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency\nworks,2,load,1,0.3,,,
a,2,battery,1,0.5,0.5,0.02,{}\nb,3,battery,0.6,0.2,0.2,0.02,{}",
            efficiency[0], efficiency[1]
        );
        longer_day(
            "",
            &["1 2 0.05 0.1 0 3", "2 3 0.1 0.1 0 3"],
            &devices,
            &[1.0; 6],
        )
    };
    let (summary, evidence) = full(&day([0.9; 2])).unwrap().into_parts();
    let (mut carried, mut missed) = (0, Vec::new());
    for seed in 0..40 {
        let far = |(period, it): (i32, &summary::Period)| {
            let turn = f64::from((seed * 7 + period).pow(2) % 101);
            [it.plan[0] + 9.0 * turn.cos(), it.plan[1] + 9.0 * turn.sin()]
        };
        let setpoints = complete(
            &summary,
            &Vec::from_iter((0..).zip(&summary.periods).map(far)),
        )
        .unwrap();
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        for after in [[0.97, 0.9], [0.9, 0.97]].map(day) {
            if dispatcher::dispatch(&after, &summary, &evidence, &exchanges, 1.0).is_ok() {
                carried += 1;
                missed.extend(
                    verify_while(&after, &evidence, &setpoints)
                        .failure
                        .map(|it| (seed, it)),
                );
            }
        }
    }
    assert!(carried > 10 && missed.is_empty(), "{carried} {missed:?}");
}

/// The period that is proved to have no outputs, and the one at which the search stops.
fn verdicts(before: &Day, after: &Day, less: f64, pause: Pause) -> [Option<usize>; 2] {
    let (summary, evidence) = full(before).unwrap().into_parts();
    let plan = summary
        .periods
        .iter()
        .map(|it| [it.plan[0] - less, it.plan[1]]);
    let setpoints = complete(&summary, &Vec::from_iter(plan)).unwrap();
    let found = verify_within(after, &evidence, &setpoints, pause).failure;
    let suspect = found.as_ref().map_or(0, |it| it.period);
    let proved = flexgate_summariser::refute((after, 1.0), &evidence, &setpoints, suspect);
    [proved, found].map(|it| it.map(|it| it.period))
}

#[test]
fn a_search_that_is_cut_short_proves_nothing_and_never_spares_the_blends() {
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\nworks,2,load,1,0,,,rise
near,2,battery,1.5,0.1,2,0,\nfar,3,battery,2,0.3,20,0.5,";
    let [before, after] = [1.0, 2.7]
        .map(|peak| longer_day("", &LINES, devices, &[vec![1.0; 5], vec![peak; 3]].concat()));
    let stop: Pause = &|| std::ops::ControlFlow::Break(());
    assert_eq!(verdicts(&before, &before, 0.0, stop), [None, None]);
    assert_eq!(verdicts(&before, &after, 0.0, NO_PAUSE), [None, None]);
    assert_eq!(verdicts(&before, &after, 0.0, stop), [None, Some(5)]);
}

#[test]
fn a_lack_of_power_of_energy_or_of_room_on_a_line_is_proved() {
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\nworks,2,load,1,0,,,rise
near,2,battery,0.5,0.1,1,0.5,\nfar,3,battery,4,0.3,1,0.5,";
    let day = |rises: [f64; 6]| longer_day("", &LINES, devices, &rises);
    for (rises, period) in [
        ([1.0, 1.0, 9.0, 1.0, 1.0, 1.0], 2),
        ([1.0, 2.7, 1.0, 1.0, 1.0, 1.0], 1),
        ([1.9; 6], 4),
    ] {
        let [proved, _] = verdicts(&day([1.0; 6]), &day(rises), 0.0, NO_PAUSE);
        assert_eq!(proved, Some(period), "{rises:?}");
    }
}

#[test]
fn no_series_that_outputs_carry_is_refuted() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut counts = [0; 2];
    for _ in 0..60 {
        let [soc, response] = [(); 2].map(|()| random.random_range(0.0..1.0));
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile,const_z_p
works,2,load,1,0.2,,,,rise,{response}\nroofs,3,solar,0.4,0.1,,,,,\ncars,3,charger,0.3,,0.2,,,,
near,2,battery,0.6,0.1,0.5,{soc},0.9,,\nfar,3,battery,1,0.3,1,0.4,0.95,,"
        );
        let error = [0.0, 0.05][random.random_range(0..2)];
        let settings = format!("forecast_error = {{ load = {error}, solar = {error} }}");
        let spread = [0.05, 0.5, 1.5][random.random_range(0..3)];
        let rises = [(); 6].map(|()| 0.8 + spread * random.random_range(-0.4..1.0));
        let [before, after] =
            [[0.8; 6], rises].map(|it| longer_day(&settings, &LINES, &devices, &it));
        let [proved, found] = verdicts(&before, &after, random.random_range(-0.3..0.5), NO_PAUSE);
        assert!(
            proved.is_none() || found.is_some() && found <= proved,
            "{devices} {rises:?}"
        );
        counts[usize::from(proved.is_some())] += 1;
    }
    assert!(counts.iter().all(|it| *it >= 5), "{counts:?}");
}

#[test]
fn a_move_within_the_errors_passes_with_no_time_for_mending() {
    let devices = "id,bus,kind,p_mw,q_mvar,profile\nworks,2,load,1,0,rise\nroofs,2,solar,0.5,0.3,";
    let settings = "forecast_error = { load = 0.05, solar = 0.1 }";
    let [before, after] = [1.0, 1.04].map(|it| longer_day(settings, &LINES, devices, &[it; 2]));
    let stop: Pause = &|| std::ops::ControlFlow::Break(());
    assert_eq!(verdicts(&before, &after, 0.0, stop), [None, None]);
}
