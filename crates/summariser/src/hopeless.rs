//! A first period in which no dispatch keeps every limit: how bad it is, and what does least harm.

use certificate::Judge;
use grid::{Complex, Day};
use tracer::{Goal, Model, Ring, Task, Tracer, Witness};

use crate::across::HOPELESS_SLACK;
use crate::hold::{lawful, store_powers};
use crate::reserves::Reserves;

fn centre(day: &Day) -> Witness {
    let (model, powers) = (Model::new(&day.first_period()), store_powers(day));
    let task = Task {
        store_power: &powers,
        ..Task::new(0, Goal::Centre)
    };
    Tracer::new(&model)
        .trace(&mut Ring::default(), &[task])
        .remove(0)
}

/// Whether it is so far from its limits that no other way of searching is worth the time.
pub(crate) fn is_hopeless(day: &Day) -> bool {
    centre(day).slack < HOPELESS_SLACK
}

/// About the least by which any dispatch takes a branch past its rating, in MVA.
pub fn least_overload(day: &Day) -> f64 {
    let figures = day.period(0);
    let outputs = lawful(day, &figures, &store_powers(day), &centre(day)).middle;
    let Some((_, voltages)) = day.solve(&figures, &outputs, day.middle_voltage()) else {
        return 0.0;
    };
    let rated = day.network.branches.iter().filter(|it| it.is_rated());
    let overloads = rated.map(|it| (it.loading(&voltages) - 1.0) * it.limits[0].min(it.limits[1]));
    overloads.fold(0.0, f64::max) * day.network.base_mva
}

/// Single dispatches for the whole band that break the limits about as little as any. The first
/// stays near `exchange`, and the second pays it no heed.
pub fn least_breaking(day: &Day, judge: &Judge, exchange: [f64; 2]) -> Vec<Vec<Complex>> {
    let (mut model, powers) = (Model::new(&day.first_period()), store_powers(day));
    if let Some(proof) = judge.model() {
        let reserves = Reserves::of_first_period(day, proof);
        model.reserve(&[0], 1.0, |limit| reserves.lanes(limit));
    }
    let nearest = Goal::Nearest(exchange.map(|it| it / day.network.base_mva));
    let tasks = [nearest, Goal::Centre].map(|goal| Task {
        store_power: &powers,
        one_dispatch: true,
        ..Task::new(0, goal)
    });
    let witnesses = Tracer::new(&model).trace(&mut Ring::default(), &tasks);
    let outputs = |witness| lawful(day, judge.figures(), &powers, witness).middle;
    witnesses.iter().map(outputs).collect()
}
