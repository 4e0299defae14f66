//! Hasty lanes, which mend their broken limits and pool small devices, against careful ones.

use flexgate_tracer::{LANES, Model, Ring, Task, Tracer, Witness};
use grid::testing::random_day;
use grid::{Area, Conditions, Day};
use synthetic::AreaSpec;

use crate::{assert_sound_to, compass, complex, congested, diameter, direction, support};

/// A mend's estimate of the exchange leaves out the change in losses.
const MENDED_ERROR: f64 = 1e-2;

/// Each period's witnesses, and the steps that they took.
fn walk(day: &Day, hasty: bool, change: impl Fn(usize, &mut [Task])) -> (Vec<Vec<Witness>>, usize) {
    let model = Model::new(day);
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    let trace = |period| {
        let mut tasks = compass(period);
        tasks.iter_mut().for_each(|task| task.hasty = hasty);
        change(period, &mut tasks);
        tracer.trace(&mut ring, &tasks)
    };
    ((0..day.periods).map(trace).collect(), tracer.steps())
}

#[track_caller]
fn assert_within_limits(day: &Day, periods: &[Vec<Witness>], excess: f64) {
    for (period, witnesses) in periods.iter().enumerate() {
        for witness in witnesses {
            assert_sound_to([MENDED_ERROR, excess], day, period, witness);
        }
    }
}

#[test]
fn mended_witnesses_keep_the_limits_and_reach_as_far_in_fewer_steps() {
    for meshed in [false, true] {
        let day = congested(7, 1_500, meshed);
        let [(careful, slow), (hasty, quick)] =
            [false, true].map(|hasty| walk(&day, hasty, |_, _| ()));
        assert!(10 * quick < 6 * slow, "{quick} steps for {slow}");
        assert_within_limits(&day, &hasty, 0.0);

        let mut shortfalls = Vec::new();
        for (careful, hasty) in careful.iter().zip(&hasty) {
            shortfalls.extend((0..LANES).map(|lane| {
                let lead = complex(careful[lane].exchange) - complex(hasty[lane].exchange);
                support(direction(lane), lead) / diameter(careful)
            }));
        }
        let mean = shortfalls.iter().sum::<f64>() / shortfalls.len() as f64;
        assert!(mean < 5e-4, "{mean} of the diameter short");
    }
}

#[test]
fn thrifty_lanes_take_fewer_steps_and_reach_nearly_as_far() {
    let day = congested(7, 1_500, false);
    let thrift = |_, tasks: &mut [Task]| tasks.iter_mut().for_each(|it| it.thrifty = true);
    let ((hasty, slow), (thrifty, quick)) = (walk(&day, true, |_, _| ()), walk(&day, true, thrift));
    assert!(10 * quick < 9 * slow, "{quick} steps for {slow}");

    let mut shortfalls = Vec::new();
    for (hasty, thrifty) in hasty.iter().zip(&thrifty) {
        shortfalls.extend((0..LANES).map(|lane| {
            let lead = complex(hasty[lane].exchange) - complex(thrifty[lane].exchange);
            support(direction(lane), lead) / diameter(hasty)
        }));
    }
    let mean = shortfalls.iter().sum::<f64>() / shortfalls.len() as f64;
    let most = shortfalls.into_iter().fold(0.0, f64::max);
    assert!(mean < 5e-4 && most < 0.04, "{mean} and {most} short");
}

#[test]
fn a_lane_that_jumps_to_the_opposite_side_still_keeps_the_limits() {
    let day = congested(7, 800, false);
    let jump =
        |period: usize, tasks: &mut [Task]| tasks[0].goal = tasks[period % 2 * LANES / 2].goal;
    let [(_, slow), (hasty, quick)] = [false, true].map(|hasty| walk(&day, hasty, jump));
    assert!(10 * quick < 9 * slow, "{quick} steps for {slow}");
    assert_within_limits(&day, &hasty, 0.0);
}

#[test]
fn a_mend_above_a_full_line_does_not_overload_it() {
    for seed in 0..6 {
        // Some small plants become batteries of many times their lines' ratings.
        let mut files = AreaSpec::new(seed, 600).files(96);
        let text = String::from_utf8(files.devices.unwrap()).unwrap();
        let header = Vec::from_iter(text.lines().next().unwrap().split(','));
        let plants = text.lines().filter(|it| it.contains(",solar,"));
        let battery = |plant: &str| {
            let cell = |(&column, own): (&&str, &str)| match column {
                "id" => format!("beside-{own}"),
                "bus" => own.into(),
                "kind" => "battery".into(),
                "p_mw" | "e_mwh" => "2".into(),
                "q_mvar" | "soc" => "0.5".into(),
                _ => String::new(),
            };
            Vec::from_iter(header.iter().zip(plant.split(',')).map(cell)).join(",") + "\n"
        };
        let batteries = String::from_iter(plants.step_by(20).map(battery));
        files.devices = Some((text.clone() + &batteries).into());
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        assert_within_limits(&day, &walk(&day, true, |_, _| ()).0, 5e-3);
    }
}

#[test]
fn mending_works_through_loops_taps_and_phase_shifts() {
    // One device here may be most of the area, so a mend's linear estimate is at its worst.
    for day in (0..300).map(|seed| random_day(seed, 8)) {
        assert_within_limits(&day, &walk(&day, true, |_, _| ()).0, 5e-3);
    }
}

#[test]
fn the_grids_take_few_steps_while_the_trunk_settles() {
    // Stepping both levels together takes about 320 and 250.
    for (meshed, most) in [(false, 260), (true, 210)] {
        let (_, steps) = walk(&congested(7, 1_500, meshed), true, |_, _| ());
        assert!(steps < most, "{steps} steps");
    }
}
