//! Networks small enough to solve by hand, on a base of 1 MVA.

use flexgate_tracer::{Goal, Margin, Model, Pull, Ring, Status, Task, Tracer};
use grid::matpower::{Branch, Bus, BusKind, Case, Generator};
use grid::{Area, AreaFiles, Complex, Conditions, Day, Limit};

use crate::{assert_sound, compass, complex, direction, outputs, trace_cold};

const EXPORT: Goal = Goal::Support([-1.0, 0.0]);
const NO_MARGIN: Margin = Margin {
    voltage: 0.0,
    current: 0.0,
};
/// A battery at bus 2 that can give or take 2 MW, and no reactive power.
const BATTERY: &str = "b,2,battery,2,,,100,0.5,,,";

fn line(from: usize, to: usize, [r, x]: [f64; 2], rate_mva: f64) -> Branch {
    Branch {
        from,
        to,
        impedance: Complex::new(r, x),
        rate_mva,
        in_service: true,
        ..Branch::default()
    }
}

/// Buses must stay within 0.95 and 1.05 pu.
fn day(band: [f64; 2], branches: &[Branch], devices: &[&str]) -> Day {
    let bus = |index: usize| Bus {
        id: index as u64 + 1,
        kind: if index == 0 {
            BusKind::Reference
        } else {
            BusKind::Load
        },
        v_min: 0.95,
        v_max: 1.05,
        ..Bus::default()
    };
    let case = Case {
        base_mva: 1.0,
        buses: (0..=branches.iter().map(|branch| branch.to).max().unwrap())
            .map(bus)
            .collect(),
        generators: vec![Generator {
            vg: 1.0,
            in_service: true,
            ..Generator::default()
        }],
        branches: branches.to_vec(),
        ..Case::default()
    };
    let header = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile";
    let files = AreaFiles {
        settings: format!(
            "id = 'a'\noperator = 'o'\nnetwork = 'n.m'\ninterface_voltage_pu = {band:?}\n"
        )
        .into(),
        network: case.to_text("n").into(),
        devices: Some(format!("{header}\n{}\n", devices.join("\n")).into()),
        profiles: "time,one\n2027-06-01T10:00:00Z,1\n".into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

/// The most export with no margin, in MW.
fn most_export(day: &Day) -> f64 {
    let witness = trace_cold(
        day,
        &[Task {
            margin: NO_MARGIN,
            ..Task::new(0, EXPORT)
        }],
    )
    .remove(0);
    assert_sound(day, 0, &witness);
    -witness.exchange[0]
}

/// The barriers and the aim keep a witness a little short of the optimum.
#[track_caller]
fn assert_just_below(found: f64, exact: f64) {
    assert!(
        found <= exact && found > 0.996 * exact,
        "{found} for {exact}"
    );
}

#[test]
fn a_rating_limits_the_export() {
    // With no reactance, the current that reaches the interface is all active.
    assert_just_below(
        most_export(&day(
            [1.0, 1.0],
            &[line(0, 1, [0.01, 0.0], 1.5)],
            &[BATTERY],
        )),
        1.5,
    );
}

#[test]
fn a_ceiling_limits_the_export() {
    let day = day([1.0, 1.0], &[line(0, 1, [0.05, 0.0], 0.0)], &[BATTERY]);
    assert_just_below(most_export(&day), (1.05 - 1.0) / 0.05);
}

#[test]
fn the_tighter_end_of_the_band_counts() {
    let by_voltage = day([0.99, 1.01], &[line(0, 1, [0.05, 0.0], 0.0)], &[BATTERY]);
    assert_just_below(most_export(&by_voltage), 1.01 * (1.05 - 1.01) / 0.05);
    let by_current = day([0.99, 1.01], &[line(0, 1, [0.01, 0.0], 1.5)], &[BATTERY]);
    assert_just_below(most_export(&by_current), 0.99 * 1.5);
}

#[test]
fn a_loop_shares_the_flow_by_impedance() {
    // The direct line takes two thirds of the current, so it is full when the whole is 1.5.
    let ring = [
        line(0, 1, [0.01, 0.0], 1.0),
        line(0, 2, [0.01, 0.0], 1.0),
        line(1, 2, [0.01, 0.0], 1.0),
    ];
    assert_just_below(most_export(&day([1.0, 1.0], &ring, &[BATTERY])), 1.5);
}

#[test]
fn parallel_lines_share_the_flow_by_impedance() {
    let pair = [line(0, 1, [0.01, 0.0], 1.0), line(0, 1, [0.04, 0.0], 1.0)];
    assert_just_below(most_export(&day([1.0, 1.0], &pair, &[BATTERY])), 1.25);
}

#[test]
fn an_apparent_power_limit_makes_a_disc() {
    let day = day(
        [1.0, 1.0],
        &[line(0, 1, [1e-5, 1e-5], 0.0)],
        &["b,2,battery,1,1,1,100,0.5,,,"],
    );
    for (lane, witness) in trace_cold(&day, &compass(0)).iter().enumerate() {
        assert_sound(&day, 0, witness);
        assert_just_below(
            crate::support(direction(lane), complex(witness.exchange)),
            1.0,
        );
    }
}

#[test]
fn the_multiplier_is_the_worth_of_the_limit() {
    let day = day([1.0, 1.0], &[line(0, 1, [0.05, 0.0], 0.0)], &[BATTERY]);
    let model = Model::new(&day);
    let mut tracer = Tracer::new(&model);
    tracer.trace(&mut Ring::default(), &[Task::new(0, EXPORT)]);
    let [multiplier] = tracer.prices(0).limits[..] else {
        panic!("one limit binds")
    };
    assert_eq!(multiplier.limit, Limit::HighVoltage(1));
    // The export is (v − 1) / r, so its derivative in v² is 1 / (2 v r).
    let exact = 1.0 / (2.0 * 1.05 * 0.05);
    assert!(
        (multiplier.price / exact - 1.0).abs() < 0.02,
        "{multiplier:?}"
    );
}

#[test]
fn each_lane_keeps_its_own_margin_and_store_bounds() {
    let day = day([1.0, 1.0], &[line(0, 1, [1e-4, 0.0], 1.5)], &[BATTERY]);
    let free = Task {
        margin: NO_MARGIN,
        ..Task::new(0, EXPORT)
    };
    let tasks = [
        Task {
            margin: Margin {
                voltage: 0.0,
                current: 0.05,
            },
            ..free
        },
        Task {
            store_power: &[[-0.2, 0.7]],
            ..free
        },
        Task {
            store_power: &[[-0.3, -0.3]],
            ..free
        },
    ];
    let exports: Vec<f64> = trace_cold(&day, &tasks)
        .iter()
        .map(|witness| -witness.exchange[0])
        .collect();
    assert_just_below(exports[0], 0.95 * 1.5);
    assert_just_below(exports[1], 0.7);
    assert!((exports[2] + 0.3).abs() < 1e-4);
}

#[test]
fn one_dispatch_keeps_the_limits_at_both_ends() {
    // The ceiling binds at the high end, where the battery gives 1.05 × 0.04 / 0.05.
    let day = day([0.99, 1.01], &[line(0, 1, [0.05, 0.0], 0.0)], &[BATTERY]);
    let task = Task {
        one_dispatch: true,
        margin: NO_MARGIN,
        ..Task::new(0, EXPORT)
    };
    let [end] = &trace_cold(&day, &[task])[0].ends[..] else {
        panic!("there is one dispatch")
    };
    assert!((0.82..0.84).contains(&end.outputs[0][0]), "{end:?}");
}

#[test]
fn a_reserve_leaves_room_at_its_own_limit() {
    let feeders = [line(0, 1, [0.05, 0.0], 0.0), line(0, 2, [0.01, 0.0], 1.0)];
    let day = day(
        [1.0, 1.0],
        &feeders,
        &[BATTERY, "c,3,battery,2,,,100,0.5,,,"],
    );
    let mut model = Model::new(&day);
    let rooms = [0.01, 0.1].map(grid::lanes::F32s::splat);
    model.reserve(&[0], 1.0, |it| {
        &rooms[usize::from(matches!(it, Limit::Current(_)))]
    });
    let task = Task {
        margin: NO_MARGIN,
        ..Task::new(0, EXPORT)
    };
    let witness = Tracer::new(&model)
        .trace(&mut Ring::default(), &[task])
        .remove(0);
    assert_just_below(-witness.exchange[0], (1.04 - 1.0) / 0.05 + 0.9);
}

#[test]
fn a_pulled_store_moves_only_as_far_as_the_limit_needs() {
    let day = day(
        [1.0, 1.0],
        &[line(0, 1, [1e-4, 0.0], 1.5)],
        &[BATTERY, "l,2,load,2,0,,,,,,"],
    );
    let store_pull = Some(Pull {
        outputs: &[0.0],
        weight: 1.0,
    });
    let task = Task {
        store_pull,
        margin: NO_MARGIN,
        ..Task::new(0, Goal::Support([0.0; 2]))
    };
    let [p, _] = trace_cold(&day, &[task])[0].ends[0].outputs[0];
    assert!((0.5..0.51).contains(&p), "{p}");
}

#[test]
fn a_tether_holds_a_lane_on_a_flat_side() {
    let day = day(
        [1.0, 1.0],
        &[line(0, 1, [1e-5, 1e-5], 0.0)],
        &["b,2,battery,1,1,,100,0.5,,,"],
    );
    let goal = Goal::Tethered {
        direction: [1.0, 0.0],
        point: [1.0, 0.4],
        stiffness: 1.0,
    };
    let exchange = complex(trace_cold(&day, &[Task::new(0, goal)])[0].exchange);
    assert!(
        (exchange - Complex::new(1.0, 0.4)).norm() < 0.01,
        "{exchange}"
    );
}

#[test]
fn the_nearest_exchange_is_the_target_or_on_the_boundary() {
    let day = day(
        [0.99, 1.01],
        &[line(0, 1, [0.01, 0.0], 1.0)],
        &["b,2,battery,2,2,,100,0.5,,,"],
    );
    let nearest = |target| Task {
        margin: NO_MARGIN,
        ..Task::new(0, Goal::Nearest(target))
    };
    let witnesses = trace_cold(&day, &[nearest([0.3, -0.4]), nearest([3.0, -4.0])]);
    for (witness, (exact, within)) in witnesses
        .iter()
        .zip([([0.3, -0.4], 1e-4), ([0.594, -0.792], 0.01)])
    {
        assert_sound(&day, 0, witness);
        for end in &witness.ends {
            assert!(
                (complex(end.exchange) - complex(exact)).norm() < within,
                "{:?}",
                end.exchange
            );
        }
    }
}

#[test]
fn a_centre_has_room_or_says_how_much_it_lacks() {
    let feeders = [line(0, 1, [1e-4, 0.0], 1.0), line(0, 2, [1e-4, 0.0], 1.0)];
    let day = day(
        [1.0, 1.0],
        &feeders,
        &[
            BATTERY,
            "c,3,battery,2,,,100,0.5,,,",
            "l,2,load,1.1,0,,,,,,",
        ],
    );
    let model = Model::new(&day);
    let mut tracer = Tracer::new(&model);
    let free = Task::new(0, Goal::Centre);
    let witnesses = tracer.trace(
        &mut Ring::default(),
        &[
            Task {
                store_power: &[[0.0; 2]; 2],
                ..free
            },
            free,
        ],
    );
    assert_eq!(witnesses[0].status, Status::Infeasible);
    assert!((witnesses[0].slack - (1.0 - 1.1 * 1.1)).abs() < 1e-3);
    assert_sound(&day, 0, &witnesses[1]);
    assert!(witnesses[1].slack > 0.45);
}

#[test]
fn an_empty_region_is_found_quickly_and_names_its_limit() {
    let feeder = [line(0, 1, [1e-3, 1e-3], 9.0), line(1, 2, [1e-3, 1e-3], 1.0)];
    let day = day([1.0, 1.0], &feeder, &[BATTERY, "l,3,load,1.1,0,,,,,,"]);
    let model = Model::new(&day);
    let mut tracer = Tracer::new(&model);
    let witnesses = tracer.trace(&mut Ring::default(), &compass(0));
    assert!(
        witnesses
            .iter()
            .all(|witness| witness.status == Status::Infeasible)
    );
    assert_eq!(tracer.tightest(0), Some(Limit::Current(1)));
    assert!(tracer.steps() <= 15, "{} steps", tracer.steps());
}

#[test]
fn an_area_with_no_flexible_device_has_one_exchange() {
    let day = day(
        [1.0, 1.0],
        &[line(0, 1, [0.04, 0.0], 0.0)],
        &["l,2,load,0.96,0,,,,,,"],
    );
    for witness in trace_cold(&day, &compass(0)) {
        assert_eq!(witness.status, Status::Found);
        assert!(
            (complex(witness.exchange) - 1.0).norm() < 1e-4,
            "{:?}",
            witness.exchange
        );
    }
}

#[test]
fn loads_along_an_idle_street_count_where_they_are() {
    // The buses between have no flexible device, so they are folded into their neighbours.
    let street: Vec<Branch> = (0..6)
        .map(|bus| line(bus, bus + 1, [0.01, 0.002 * bus as f64], 0.0))
        .collect();
    let devices = [
        "b,7,battery,2,,,100,0.5,,,",
        "near,2,load,0.02,0.01,,,,,one,",
        "far,5,load,0.04,0.02,,,,,one,",
    ];
    let day = day([1.0, 1.0], &street, &devices);
    let task = Task {
        margin: NO_MARGIN,
        ..Task::new(0, EXPORT)
    };
    let witness = trace_cold(&day, &[task]).remove(0);
    let injections = day.injections(&day.period(0), &outputs(&witness.ends[0]));
    let mut voltages = day.flow.cold_start();
    let exchange = day.flow.solve(&injections, 1.0, &mut voltages).unwrap();
    let room = -day.network.worst_limit(&voltages).amount;
    assert!((0.0..2e-4).contains(&room), "{room} pu from the ceiling");
    assert!((exchange - complex(witness.exchange)).norm() < 2e-4);
}
