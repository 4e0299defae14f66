//! A section's declared load is what it adds to the plan of the summary that would be made now.

use super::plant::Plant;
use super::*;

fn assert_adds(plant: &mut Plant, p_mw: f64) {
    plant.rig.guard();
    let case = plant.study();
    let declared = plant.rig.station.metered(&plant.registry).unwrap();
    let load = declared.sections["k"][0];
    assert!((load - p_mw).abs() < 0.01, "{load} for {p_mw}");
    // The mill draws the rest.
    let is_fed = plant.registry.feeders["k"] == "a";
    let plan = case.day.plan_exchange(0).unwrap()[0];
    assert!((plan - 1.0 - if is_fed { load } else { 0.0 }).abs() < 0.01);
}

#[test]
fn it_follows_the_forecast_and_the_charges_with_no_new_reading_on_either_side() {
    for feeder in ["a", "b"] {
        let mut plant = Plant::new([1.0; 2], [0.02; 2]);
        plant.add_tie();
        plant.registry.feeders.insert("k".into(), feeder.into());
        plant.registry.ties.get_mut("k").unwrap().feeder = feeder.into();
        plant.edit_devices("farm,2,", "farm,3,");
        assert_adds(&mut plant, 0.0);
        plant.sun.insert(0, 0.8);
        plant.forecast(-1);
        assert_adds(&mut plant, -0.8);
        // Battery `b` plans to charge at 0.5 MW, if it can.
        let rows = plant.forecast_from(-1).replace('\n', ",-0.5\n");
        plant.rig.put(
            "profiles.csv",
            &rows.replacen("sun,-0.5", "sun,charging", 1),
        );
        plant.edit_devices(
            "battery,1,0.3,,2,0.5,0.9,",
            "battery,1,0.3,,2,0.5,0.9,charging",
        );
        assert_adds(&mut plant, -0.3);
        plant.wait(Duration::from_secs(1));
        plant.mwh[1] = super::plant::CAPACITY;
        plant.read();
        assert_adds(&mut plant, -0.8);
    }
}
