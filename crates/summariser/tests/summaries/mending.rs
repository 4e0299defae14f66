//! Schedules that no blend carries after a new forecast, though other outputs do.

use dispatcher::{Carried, complete, verify_while};
use grid::Day;
use grid::testing::newton;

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
