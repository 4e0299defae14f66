//! Generated areas, large enough for sections of many buses, walked along a day.

use flexgate_tracer::{Goal, LANES, Model, Ring, Seed, Status, Task, Tracer, Witness};
use grid::Complex;
use synthetic::AreaSpec;

use crate::{
    assert_sound, compass, complex, congested, diameter, direction, generated, support, trace_cold,
};

#[test]
fn a_ring_walks_the_day_in_a_few_steps_a_period() {
    for meshed in [false, true] {
        let day = congested(7, 800, meshed);
        let model = Model::new(&day);
        let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
        for period in 0..day.periods {
            for witness in tracer.trace(&mut ring, &compass(period)) {
                assert_sound(&day, period, &witness);
            }
        }
        let steps = tracer.steps() as f64 / (2 * day.periods) as f64;
        assert!(steps < 5.0, "{steps} steps for each period and end");
    }
}

#[test]
fn devices_that_could_collapse_the_network_still_give_witnesses() {
    for meshed in [false, true] {
        let mut day = congested(12, 300, meshed);
        for device in day.devices.iter_mut() {
            (device.q_min, device.q_max, device.s_max) =
                (30.0 * device.q_min, 30.0 * device.q_max, f64::INFINITY);
        }
        let model = Model::new(&day);
        let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
        for period in (0..day.periods).step_by(8) {
            for witness in tracer.trace(&mut ring, &compass(period)) {
                assert_sound(&day, period, &witness);
            }
        }
    }
}

#[test]
fn long_streets_of_small_devices_still_settle() {
    // Each street is so small a part of this area that one price would do for all of it.
    let day = generated(&AreaSpec::new(1, 12_000));
    let model = Model::new(&day);
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    for period in 0..4 {
        let witnesses = tracer.trace(&mut ring, &compass(period));
        assert!(
            witnesses.iter().all(|it| it.status == Status::Found),
            "period {period}"
        );
    }
}

#[test]
fn lanes_in_different_periods_find_what_each_would_alone() {
    let day = congested(13, 301, true);
    let task = |lane: usize| Task {
        one_dispatch: true,
        ..Task::new(6 * lane, Goal::Support(direction(lane)))
    };
    let together = trace_cold(&day, &(0..LANES).map(task).collect::<Vec<_>>());
    for (lane, witness) in together.iter().enumerate() {
        assert_sound(&day, 6 * lane, witness);
        let alone = &trace_cold(&day, &[task(lane)])[0];
        let lead = complex(alone.exchange) - complex(witness.exchange);
        assert!(
            support(direction(lane), lead).abs() < 1e-3 * diameter(&together),
            "lane {lane}"
        );
    }
}

#[test]
fn a_warm_lane_reaches_as_far_as_a_cold_one() {
    let day = congested(8, 500, true);
    let model = Model::new(&day);
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    for period in (0..day.periods).step_by(4) {
        // With two dispatches, the order of the ends would be part of the history.
        let tasks: Vec<Task> = compass(period)
            .into_iter()
            .map(|task| Task {
                one_dispatch: true,
                ..task
            })
            .collect();
        let (warm, cold) = (tracer.trace(&mut ring, &tasks), trace_cold(&day, &tasks));
        for (lane, (warm, one)) in warm.iter().zip(&cold).enumerate() {
            let lead = support(
                direction(lane),
                complex(one.exchange) - complex(warm.exchange),
            );
            assert!(
                lead < 2e-3 * diameter(&cold),
                "period {period}, lane {lane}"
            );
        }
    }
}

#[test]
fn seeds_carry_solutions_to_other_lanes_and_rings() {
    let day = congested(9, 400, false);
    let model = Model::new(&day);
    let (mut tracer, mut first, mut second) =
        (Tracer::new(&model), Ring::default(), Ring::default());
    let mut tasks = compass(48);
    tracer.trace(&mut first, &tasks);
    let cold = tracer.steps();
    for lane in 0..LANES {
        second.set(LANES - 1 - lane, &first.seed(lane));
        assert_eq!(second.seed(LANES - 1 - lane), first.seed(lane));
    }
    tasks.reverse();
    let witnesses = tracer.trace(&mut second, &tasks);
    assert!(
        witnesses
            .iter()
            .all(|witness| witness.status == Status::Found)
    );
    assert!(
        tracer.steps() - cold <= cold / 2 && cold > 8,
        "{cold} steps cold, {} seeded",
        tracer.steps() - cold
    );

    second.set(3, &Seed::default());
    assert_eq!(second.seed(3), Seed::default());
}

#[test]
fn a_ring_from_another_network_starts_cold() {
    let mut ring = Ring::default();
    Tracer::new(&Model::new(&congested(10, 300, false))).trace(&mut ring, &compass(48));
    let day = congested(11, 200, true);
    let witnesses = Tracer::new(&Model::new(&day)).trace(&mut ring, &compass(48));
    for (witness, cold) in witnesses.iter().zip(trace_cold(&day, &compass(48))) {
        assert_eq!(witness.exchange, cold.exchange);
    }
}

#[test]
fn both_ends_make_an_exchange_just_inside_the_boundary() {
    let day = congested(7, 800, false);
    for period in [16, 40, 64] {
        let supports = trace_cold(&day, &compass(period));
        let exchanges = || supports.iter().map(|witness| complex(witness.exchange));
        let middle = exchanges().sum::<Complex>() / LANES as f64;
        let targets: Vec<Complex> = exchanges().map(|far| far + (middle - far) * 0.01).collect();
        let nearest = |target: &Complex| Task::new(period, Goal::Nearest([target.re, target.im]));
        let tasks: Vec<Task> = targets.iter().map(nearest).collect();
        let misses = |(witness, target): &(Witness, Complex)| {
            let mut distances = witness
                .ends
                .iter()
                .map(|end| (complex(end.exchange) - target).norm());
            distances.any(|distance| distance > 2e-4 * diameter(&supports))
        };
        let found = trace_cold(&day, &tasks).into_iter().zip(targets);
        // Two lanes share the corner where the ends' boundaries cross, which only one end can reach.
        assert!(found.filter(misses).count() <= 2, "period {period}");
    }
}

#[test]
fn a_tracer_keeps_nothing_from_one_trace_that_changes_the_next() {
    let day = congested(14, 400, true);
    let model = Model::new(&day);
    let mut tracer = Tracer::new(&model);
    let held = vec![[0.0; 2]; day.stores.len()];
    // The same period twice with other bounds, then many periods at once, and the first again.
    for (stride, store_power, hasty) in [
        (0, &[][..], true),
        (0, &held, false),
        (3, &held, true),
        (0, &[], false),
    ] {
        let task = |lane: usize| Task {
            store_power,
            hasty,
            ..Task::new(16 + stride * lane, Goal::Support(direction(lane)))
        };
        let tasks: Vec<Task> = (0..LANES).map(task).collect();
        let used = tracer.trace(&mut Ring::default(), &tasks);
        for (used, fresh) in used.iter().zip(trace_cold(&day, &tasks)) {
            assert_eq!(used.exchange, fresh.exchange);
            assert_eq!(used.ends[1].outputs, fresh.ends[1].outputs);
        }
    }
}

#[test]
fn a_follower_that_finds_nothing_leads_instead() {
    // From period 37, the low end can't reach what the high end makes in the last two lanes.
    let mut spec = AreaSpec::new(1, 30_000);
    spec.meshed = false;
    let model = Model::new(&generated(&spec));
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    for period in 28..44 {
        let task = |lane: usize| {
            let (sine, cosine) = (std::f64::consts::PI * lane as f64 / LANES as f64).sin_cos();
            Task {
                hasty: true,
                ..Task::new(period, Goal::Support([cosine, sine]))
            }
        };
        let witnesses = tracer.trace(&mut ring, &(0..LANES).map(task).collect::<Vec<_>>());
        let is_found = |witness: &Witness| witness.status != Status::Infeasible;
        assert!(witnesses.iter().all(is_found), "period {period}");
    }
}
