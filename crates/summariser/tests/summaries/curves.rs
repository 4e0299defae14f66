//! Plants that set their own reactive power, judged by curves that are worked out here.

use std::convert::identity;

use certificate::{Dispatch, Judge};
use dispatcher::{complete, verify};
use grid::testing::{newton, random_area};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::feeder;
use crate::judge::{assert_safe, extremes, full, on_the_edge, slice};
use crate::stored::check_both;

/// Adds rows to `devices.csv`, each with a curve.
fn with_curves(mut files: AreaFiles, rows: &[String], settings: &str) -> AreaFiles {
    let old = String::from_utf8(files.devices.take().unwrap()).unwrap();
    let old = old.replace('\n', ",\n").replacen(",\n", ",q_of_p\n", 1);
    files.devices = Some(format!("{old}{}\n", rows.join("\n")).into());
    files.settings.extend(settings.bytes());
    files
}

fn day_of(files: &AreaFiles, periods: usize) -> Day {
    let area = Area::parse(files).unwrap();
    let start = area.forecast.start + grid::PERIOD * 5;
    area.day(&Conditions::new(start, periods)).unwrap()
}

#[test]
fn every_dispatch_is_on_its_curve_and_outer_holds_the_whole_curve() {
    let mut proved = 0;
    for seed in 0..24 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let knee: f64 = random.random_range(0.1..1.5);
        let [first, bent, last] = [0.1, 0.4, 0.9].map(|it| random.random_range(-it..it));
        let mvar = |mw: f64| match mw < knee {
            true => first + (bent - first) * mw / knee,
            false => bent + (last - bent) * (mw - knee) / (2.0 - knee),
        };
        let rows = [
            format!("bent,3,solar,2,,1.9,,,,sun,,0:{first} {knee}:{bent} 2:{last}"),
            "straight,2,wind,1,,,,,,sun,,0.8 absorbing".to_owned(),
        ];
        let error = ["", "forecast_error = { load = 0.02, solar = 0.1 }"][seed as usize % 2];
        let day = day_of(&with_curves(random_area(seed), &rows, error), 2);
        let Ok(certified) = full(&day) else { continue };
        proved += 1;
        assert_safe(&day, &certified, 3);
        let (base, summary) = (day.network.base_mva, certified.summary());
        for (.., outputs) in extremes(&day, &certified, day.band[0]) {
            let [bent, straight] = outputs.last_chunk().unwrap().map(|it| it * base);
            assert!((bent.im - mvar(bent.re)).abs() < 1e-9, "seed {seed}");
            assert!(bent.norm() < 1.9 + 1e-9, "seed {seed}");
            assert!(
                (straight.im + 0.75 * straight.re).abs() < 1e-9,
                "seed {seed}"
            );
        }
        // The set leaves out what is below a knee, but the area could carry that.
        for (period, _, mut outputs) in extremes(&day, &certified, day.band[0]) {
            let place = outputs.len() - 2;
            let p = outputs[place].re * [0.0, random.random()][period];
            outputs[place] = Complex::new(p, mvar(p * base) / base);
            let injections = day.injections(&day.period(period), &outputs);
            let flow = newton(&day.network, &injections, day.band[0]);
            if let Some(flow) =
                flow.filter(|it| day.band[0] == day.band[1] && it.is_within_limits(&day.network))
            {
                for (normal, bound) in summary.periods[period].outer.iter() {
                    let made = flow.exchange * base;
                    assert!(
                        normal[0] * made.re + normal[1] * made.im <= bound,
                        "seed {seed}"
                    );
                }
            }
        }
        let stored = day.stored().day().unwrap();
        check_both(&stored, summary.clone(), certified.evidence().clone()).unwrap();
    }
    assert!(proved >= 20, "{proved}");
}

#[test]
fn fixed_power_factors_cost_the_set_next_to_nothing() {
    let rows = [
        "roofs,4,solar,3,,,,,,sun,,0.9 absorbing",
        "mill,3,wind,2,,,,,,sun,,0.95 giving",
    ];
    let files = with_curves(
        feeder::files(&["barn,2,solar,0.5,0.3,,,,,sun,"]),
        &rows.map(String::from),
        "",
    );
    for period in &full(&day_of(&files, 4)).unwrap().summary().periods {
        let share = slice(period, &[0.0]).area() / period.outer.slice(&[], 0.0).area();
        assert!(share > 0.9, "{share}");
    }
}

/// The plant holds the voltage down only at full power, so a cloud raises it.
#[test]
fn limits_hold_while_a_cloud_moves_a_plant_along_its_curve() {
    let mvar = |mw: f64| -1.5 * (mw - 1.6).max(0.0);
    let fixed = "roofs,4,load,-2,,,,,,,,-2:0.6 -1.6:0";
    for row in [fixed, "roofs,4,solar,2,,,,,,,,1.6:0 2:-0.6"] {
        let survives = |solar: f64, shape: fn(AreaFiles) -> AreaFiles| {
            let error = format!("forecast_error = {{ load = 0, solar = {solar} }}");
            let files = shape(feeder::files(&["shed,3,battery,0.1,4,,5000,0.5,0.95,,"]));
            let day = day_of(&with_curves(files, &[row.into()], &error), 1);
            let certified = full(&day).unwrap();
            check_both(
                &day,
                certified.summary().clone(),
                certified.evidence().clone(),
            )
            .unwrap();
            let far_end = day.network.buses.len() - 1;
            extremes(&day, &certified, day.band[1])
                .iter()
                .all(|(.., outputs)| {
                    let asked = outputs.get(1).map_or(2.0, |it| it.re * 10.0);
                    let given = asked.min(1.6);
                    let mut injections = day.injections(&day.period(0), outputs);
                    injections[far_end] +=
                        Complex::new(given - asked, mvar(given) - mvar(asked)) / 10.0;
                    newton(&day.network, &injections, day.band[1])
                        .is_some_and(|it| it.is_within_limits(&day.network))
                })
        };
        let looped = feeder::with_loop;
        assert!(!survives(0.0, looped) && survives(0.2, looped), "{row}");
        assert!(survives(0.2, identity), "{row}");
    }
}

/// The same plant with twice the slope. A cloud relieves its cable.
#[test]
fn a_steep_curve_that_is_safe_under_any_cloud_is_not_refused() {
    let files = feeder::files(&["shed,3,battery,0.1,4,,5000,0.5,0.95,,"]);
    let row = "roofs,4,load,-2,,,,,,,,-2:1.2 -1.6:0";
    let error = "forecast_error = { load = 0, solar = 0.2 }";
    let day = day_of(&with_curves(files, &[row.into()], error), 1);
    for lacked in [0.0, 0.1, 0.2, 0.3, 0.4] {
        let mut injections = day.injections(&day.period(0), &[Complex::ZERO]);
        injections[3] += Complex::new(-lacked, 3.0 * lacked) / 10.0;
        for voltage in day.band {
            let flow = newton(&day.network, &injections, voltage).unwrap();
            assert!(flow.is_within_limits(&day.network));
        }
    }
    let (summary, evidence) = full(&day).unwrap().into_parts();
    check_both(&day, summary, evidence).unwrap();
}

/// Each plant's Q could overload its cable if it moved along the flow. The battery can take the cable or a voltage to its limit.
/// Judges each set by Newton's method. Counts those, and the areas that are refused though some dispatch is safe under any cloud.
fn judge_steep_curves() -> (usize, usize) {
    let (mut proved, mut refused) = (0, 0);
    for seed in 0..24 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mvar = random.random_range(1.0..1.4) * [-1.0, 1.0][seed as usize % 2];
        let (row, mw) = match seed % 3 {
            0 => (format!("roofs,4,solar,2,,,,,,,,1.6:0 2:{mvar}"), 1.0),
            _ => (format!("roofs,4,load,-2,,,,,,,,-2:{} -1.6:0", -mvar), 0.1),
        };
        let files = feeder::files(&[&format!("shed,3,battery,{mw},6,,5000,0.5,0.95,,")]);
        let load = random.random_range(0.0..0.02);
        let error = format!("forecast_error = {{ load = {load}, solar = 0.2 }}");
        let day = day_of(&with_curves(files, &[row], &error), 1);
        let power = |mw: f64| Complex::new(mw, mvar * (mw - 1.6).clamp(0.0, 0.4) / 0.4);
        let is_safe = |outputs: &[Complex], voltage| {
            let cap = outputs.get(1).map(|it| it.re * 10.0);
            [1.6, 1.8, 2.0, 2.4].into_iter().all(|sun| {
                let mut injections = day.injections(&day.period(0), outputs);
                let given = cap.map_or(sun, |it| it.min(sun));
                injections[3] += (power(given) - power(cap.unwrap_or(2.0))) / 10.0;
                newton(&day.network, &injections, voltage)
                    .is_some_and(|it| it.is_within_limits(&day.network))
            })
        };
        let Ok(certified) = full(&day) else {
            let mut outputs = day.period(0).plan;
            refused += usize::from((-20..=20).any(|q| {
                outputs[0].im = f64::from(q) / 100.0;
                day.band.iter().all(|&it| is_safe(&outputs, it))
            }));
            continue;
        };
        proved += 1;
        for voltage in day.band {
            for (.., outputs) in extremes(&day, &certified, voltage) {
                assert!(is_safe(&outputs, voltage), "seed {seed}");
            }
        }
        let (summary, evidence) = certified.into_parts();
        check_both(&day, summary, evidence).unwrap();
    }
    (proved, refused)
}

#[test]
fn limits_hold_under_any_cloud_whichever_way_a_steep_curve_goes() {
    assert!(judge_steep_curves().0 > 12, "most must have a set to judge");
}

#[test]
fn no_steep_curve_is_refused_beside_a_large_battery() {
    assert_eq!(judge_steep_curves().1, 0, "steep-curve-refused-under-error");
}

fn bent_at_1_mw(mw: f64) -> Day {
    shaped_and_bent(identity, mw)
}

fn shaped_and_bent(shape: fn(AreaFiles) -> AreaFiles, mw: f64) -> Day {
    let row = format!("roofs,4,solar,{mw},,,,,,,,1:0 2:-0.6");
    let error = "forecast_error = { load = 0, solar = 0.2 }";
    day_of(
        &with_curves(shape(feeder::files(&[feeder::BATTERY])), &[row], error),
        2,
    )
}

#[test]
fn a_new_forecast_may_take_a_plant_across_its_knee() {
    for (proved, now) in [(1.1, 0.9), (0.9, 1.5), (1.5, 1.3)] {
        let certified = full(&bent_at_1_mw(proved)).unwrap();
        let wishes = certified
            .summary()
            .periods
            .iter()
            .map(|it| [it.plan[0] - 5.0, it.plan[1]]);
        let setpoints = complete(certified.summary(), &Vec::from_iter(wishes)).unwrap();
        for outputs in verify(&bent_at_1_mw(now), certified.evidence(), &setpoints).unwrap() {
            let roofs = outputs[1] * 10.0;
            assert!(
                (roofs.re - proved.min(now)).abs() < 0.02,
                "{roofs} of {now}"
            );
            assert!(
                (roofs.im + 0.6 * (roofs.re - 1.0).max(0.0)).abs() < 1e-9,
                "{roofs}"
            );
        }
    }
}

#[test]
fn a_running_area_refuses_outputs_that_leave_a_curve_anywhere_in_the_band() {
    let day = shaped_and_bent(feeder::with_loop, 1.5);
    let giving = |mw: f64, mvar: f64| vec![Complex::ZERO, Complex::new(mw, mvar) / 10.0];
    let keeps = |middle, ends| {
        Judge::new(&day)
            .keeps(&Dispatch { middle, ends })
            .map_err(|it| it.limit)
    };
    keeps(
        giving(1.2, -0.12),
        Some([giving(1.0, 0.0), giving(1.4, -0.24)]),
    )
    .unwrap();
    keeps(giving(0.5, 0.0), None).unwrap();
    let across = Some([giving(0.6, 0.0), giving(1.4, -0.24)]);
    for refusal in [
        keeps(giving(1.2, -0.1), None),
        keeps(giving(1.0, 0.0), across.clone()),
    ] {
        assert_eq!(refusal.unwrap_err(), "the curve of roofs");
    }
    // On a tree, the proof has the plant follow its curve on the way.
    let (tree, middle) = (bent_at_1_mw(1.5), giving(1.0, 0.0));
    Judge::new(&tree)
        .keeps(&Dispatch {
            middle,
            ends: across,
        })
        .unwrap();
    assert!(Judge::new(&tree).keeps(&giving(1.2, -0.1).into()).is_err());
}

/// The cable takes under 3 MW of it, and its knee is at 4.
#[test]
fn a_plant_is_turned_down_past_its_knee_where_the_limits_need_that() {
    let rows = [
        "big,4,solar,8,,,,,,sun,,4:0 8:-2.6",
        "near,2,solar,1,,,,,,sun,,0.5:0 1:-0.3",
    ]
    .map(String::from);
    for error in ["", "forecast_error = { load = 0.02, solar = 0.1 }"] {
        let day = day_of(
            &with_curves(
                feeder::files(&["shed,2,battery,1,0.6,1.1,2,0.5,0.93,,"]),
                &rows,
                error,
            ),
            2,
        );
        let certified = full(&day).unwrap();
        assert_safe(&day, &certified, 3);
        let most = |device: usize| {
            let all = extremes(&day, &certified, day.band[0]).into_iter();
            all.fold(0.0, |most, it| {
                (it.2[device].re * day.network.base_mva).max(most)
            })
        };
        assert!(most(1) > 2.0 && most(2) > 0.55, "{} {}", most(1), most(2));
        let (summary, evidence) = certified.into_parts();
        check_both(&day.stored().day().unwrap(), summary, evidence).unwrap();
        flexgate_summariser::hold(&day, [-2.0, 0.5]).unwrap();
    }
}

#[test]
fn outputs_stay_on_their_curve_when_a_forecast_sets_or_lifts_a_cap() {
    follow_a_new_forecast(feeder::with_loop, true);
}

#[test]
fn so_they_do_on_a_tree_which_needs_no_cap() {
    follow_a_new_forecast(identity, false);
}

fn follow_a_new_forecast(shape: fn(AreaFiles) -> AreaFiles, has_cap: bool) {
    let day_with = |mw: f64| {
        let files = shape(feeder::files(&["shed,2,battery,2,1.5,2.2,20,0.5,0.93,,"]));
        day_of(
            &with_curves(
                files,
                &[format!("big,4,solar,{mw},,,,,,sun,,4:0 8:-2.6")],
                "",
            ),
            2,
        )
    };
    let days = [3.0, 4.0, 8.0].map(day_with);
    assert!(days[1].caps(0).is_empty() && days[2].caps(0).is_empty() != has_cap);
    for [then, now] in [[0, 2], [1, 2], [2, 1], [2, 0]].map(|it| it.map(|it| &days[it])) {
        let (certified, base) = (full(then).unwrap(), now.network.base_mva);
        for seed in 0..8 {
            let setpoints = on_the_edge(certified.summary(), &mut ChaCha8Rng::seed_from_u64(seed));
            let outputs = verify(now, certified.evidence(), &setpoints);
            let has_less_sun = now.period(0).p_max[1] < then.period(0).p_max[1];
            assert!(outputs.is_ok() || has_less_sun);
            for (period, outputs) in outputs.iter().flatten().enumerate() {
                let (figures, plant) = (now.period(period), outputs[1] * base);
                assert!((plant.im + 0.65 * (plant.re - 4.0).max(0.0)).abs() < 1e-9);
                assert!(outputs[1].re <= figures.p_max[1] + 1e-9);
                let injections = now.injections(&figures, outputs);
                let flow = newton(&now.network, &injections, now.middle_voltage()).unwrap();
                let aim = Complex::new(setpoints[period][0], setpoints[period][1]);
                assert!(flow.is_within_limits(&now.network));
                assert!((flow.exchange * base - aim).norm() < 1e-3);
            }
        }
    }
}
