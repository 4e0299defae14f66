//! From an area and a cycle's conditions to a day. The sample's base is 10 MVA.

use flexgate_grid::{Complex, Conditions, Day, PERIOD, Store};

use crate::sample::{Sample, all_periods, assert_near, sample};

fn day_when(sample: &Sample, change: impl FnOnce(&mut Conditions)) -> flexgate_grid::Result<Day> {
    let area = sample.area();
    let mut conditions = all_periods(&area);
    change(&mut conditions);
    area.day(&conditions)
}

#[track_caller]
fn assert_mw(per_unit: &[f64], expected: &[f64]) {
    assert_near(
        &per_unit
            .iter()
            .map(|value| value * 10.0)
            .collect::<Vec<_>>(),
        expected,
        1e-12,
    );
}

fn battery(sample: Sample) -> Store {
    sample.day().stores.remove(0)
}

#[test]
fn a_period_multiplies_ratings_by_profiles() {
    let period = sample().day().period(2);
    assert_mw(
        &period
            .fixed
            .iter()
            .map(|power| power.re)
            .collect::<Vec<_>>(),
        &[0.0, -1.75, -0.5, -1.0],
    );
    assert_mw(
        &period.plan.iter().map(|power| power.re).collect::<Vec<_>>(),
        &[1.4, 0.5, -0.4],
    );
    assert_mw(&period.p_min, &[0.0, -1.0, -0.6]);
    assert_mw(&period.p_max, &[1.4, 1.0, 0.0]);
    assert!(period.uncertainty.is_empty());
}

#[test]
fn a_plant_never_plans_more_than_its_inverter_gives() {
    assert_mw(
        &[sample().with("0.5,2.1", "0.5,1.1").day().period(2).plan[0].re],
        &[1.1],
    );
}

#[test]
fn forecast_error_is_a_share_of_each_load_and_plant() {
    let day = sample()
        .setting("forecast_error = { load = 0.1, solar = 0.5 }")
        .day();
    let period = day.period(2);
    assert_mw(&period.uncertainty[2..3], &[0.1 * 0.5_f64.hypot(0.25)]);
    let plant = day.devices.iter().position(|device| device.store.is_none());
    let plant = plant.unwrap();
    assert_mw(
        &[
            day.available(2, plant),
            period.p_max[plant],
            period.plan[plant].re,
            period.shortfall[day.devices[plant].bus],
            day.held_firm().period(2).p_max[plant],
        ],
        &[1.4, 1.4, 1.4, 0.7, 0.7],
    );
}

#[test]
fn a_plan_that_overruns_a_battery_is_clipped() {
    // It holds 0.15 of 0.2 MWh. At 80% each way, 0.25 MW fills it and then 0.64 MW empties it.
    assert_mw(
        &battery(sample().with("2,0.5,0.8", "0.2,0.75,0.8")).plan,
        &[-0.25, 0.0, 0.5, 0.14],
    );
}

#[test]
fn the_reserve_and_the_end_charge_bound_a_battery() {
    // Charging at 1 MW stores 0.2 MWh a period, so 1.2 MWh at the end needs 1.0 and 0.8 before it.
    let store = battery(sample().setting("battery_reserve = 0.35\nbattery_end_charge = 0.6"));
    assert_mw(&store.energy_min, &[0.7, 0.8, 1.0, 1.2]);
    assert_mw(&store.plan, &[-0.5, 0.0, 0.32, -1.0]);
}

#[test]
fn a_reserve_or_end_charge_out_of_reach_asks_only_for_what_is_possible() {
    assert_mw(
        &battery(sample().setting("battery_reserve = 0.9")).energy_min,
        &[1.0; 4],
    );
    assert_mw(
        &battery(sample().setting("battery_end_charge = 1")).energy_min,
        &[1.2, 1.4, 1.6, 1.8],
    );
}

#[test]
fn a_chargers_bounds_follow_its_plan() {
    let store = &sample().day().stores[1];
    assert_mw(&store.energy_max, &[0.35, 0.4, 0.5, 0.6]);
    assert_mw(&store.energy_min, &[-0.25, -0.2, -0.1, 0.0]);
}

#[test]
fn what_a_limit_clips_from_a_chargers_plan_uses_up_its_leeway() {
    let store = &sample().with("0.5,0.75", "0.5,0").day().stores[1];
    assert_mw(&store.plan, &[-0.2, -0.2, 0.0, -0.4]);
    assert_mw(&store.energy_min[3..], &[0.0]);
    assert_mw(&store.energy_max[3..], &[0.5]);
}

#[test]
fn the_next_cycle_starts_from_what_the_first_period_left() {
    let outputs = [0.0, 0.08, -0.06].map(Complex::from);
    let states = sample().day().stores_after(&outputs);
    assert_near(&[states["store"], states["cars"]], &[0.75, 0.1], 1e-12);
    let next = day_when(&sample(), |next| {
        *next = Conditions {
            stores: states,
            ..Conditions::new(next.start + PERIOD, 3)
        }
    })
    .unwrap();
    assert_mw(
        &[
            next.stores[0].energy,
            next.stores[1].energy,
            next.period(0).p_max[0],
        ],
        &[0.75, 0.1, 1.2],
    );
}

#[test]
fn switching_and_outages_change_what_is_on() {
    let ids = |day: Day| {
        day.devices
            .iter()
            .map(|device| device.id.clone())
            .collect::<Vec<_>>()
    };
    assert_eq!(
        ids(day_when(&sample(), |it| it.branches.extend([(3, false)])).unwrap()),
        ["roof"]
    );
    let open = sample().then("mpc.branch(3, 11) = 0;");
    assert_eq!(
        day_when(&open, |it| it.branches.extend([(3, true)]))
            .unwrap()
            .digest(),
        sample().day().digest()
    );
    assert_eq!(
        open.area().devices_behind(3).unwrap(),
        ["bus:4", "store", "cars"]
    );
    assert_eq!(
        ids(day_when(&sample(), |it| it
            .out_of_service
            .extend(["store".to_owned()]))
        .unwrap()),
        ["roof", "cars"]
    );
}

#[test]
fn conditions_that_do_not_fit_are_refused() {
    let refusal =
        |change: fn(&mut Conditions)| day_when(&sample(), change).unwrap_err().to_string();
    assert!(refusal(|it| it.periods = 5).contains("too short"));
    assert!(refusal(|it| it.periods = 0).contains("1 to 672"));
    assert!(refusal(|it| it.start -= PERIOD).contains("no row has the time"));
    assert!(refusal(|it| it.start += PERIOD / 3).contains("no row has the time"));
    assert!(refusal(|it| it.branches.extend([(4, true)])).contains("branch 4"));
    assert!(refusal(|it| it.out_of_service.extend(["pump".to_owned()])).contains("pump"));
    assert!(refusal(|it| it.stores.extend([("store".to_owned(), f64::NAN)])).contains("store"));
}

#[test]
fn the_digest_changes_with_the_day_and_with_nothing_else() {
    let digest = |sample: Sample| day_when(&sample, |it| it.periods = 3).unwrap().digest();
    assert_eq!(
        digest(sample().with("1,0.4,1", "1,0.3,1").then("% a note")),
        digest(sample())
    );
    let changes = [
        ("0.9,0.6", "0.9,0.61"),
        ("0.04 0.02 0 5", "0.04 0.02 0 6"),
        ("2,0.5,0.8", "2,0.4,0.8"),
        ("load,0.25", "load,0.26"),
        ("2,0.5,0.8", "4,0.25,0.8"),
    ];
    for (old, new) in changes {
        assert_ne!(digest(sample().with(old, new)), digest(sample()), "{new}");
    }
    for setting in ["battery_reserve = 0.2", "battery_end_charge = 0.2"] {
        assert_ne!(
            digest(sample().setting(setting)),
            digest(sample()),
            "{setting}"
        );
    }
}

#[test]
fn new_profiles_are_checked_like_the_first() {
    let (area, changed) = (sample().area(), sample().with("0.9,0.6", "0.9,0.1"));
    let updated = area.with_profiles(changed.profiles.as_bytes()).unwrap();
    assert_eq!(
        updated.day(&all_periods(&area)).unwrap().digest(),
        changed.day().digest()
    );
    assert!(
        area.with_profiles(b"time,load\n2027-06-01T10:00:00Z,1\n")
            .unwrap_err()
            .to_string()
            .contains("sun")
    );
}
