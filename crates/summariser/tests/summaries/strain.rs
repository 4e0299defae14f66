//! Where the proof pulls the poles far in, the inner rings still offer what the plants and stores can give.

use certificate::{Certified, Role};
use grid::{Area, Conditions, Day};
use synthetic::{AreaKind, AreaSpec};
use tracer::{Goal, Model, Ring, Task, Tracer};

use crate::judge::full;

/// By how much the set's most export falls short of a fine search's, at one `energy_use`. It is the
/// day's mean, as a share of the stores' power.
fn shortfall(day: &Day, certified: &Certified, energy_use: f32) -> f64 {
    let (model, mut buffer, mut ring) = (Model::new(day), Vec::new(), Ring::default());
    let mut tracer = Tracer::new(&model);
    let short = |(period, set): (usize, &summary::Period)| {
        let frame = certified
            .evidence()
            .page_in(period, &mut buffer)
            .unwrap()
            .frame;
        let task = Task {
            store_power: &frame.powers(day, &day.period(period), Role::Share(energy_use)),
            ..Task::new(period, Goal::Support([-1.0, 0.0]))
        };
        let best = tracer.trace(&mut ring, &[task])[0].exchange[0];
        let slice = set.facets.slice(&[energy_use.into()], 0.0);
        slice.0.iter().map(|it| it.re).fold(f64::MAX, f64::min) / day.network.base_mva - best
    };
    let power: f64 = day
        .stores
        .iter()
        .map(|it| day.devices[it.device].p_max)
        .sum();
    let total: f64 = certified
        .summary()
        .periods
        .iter()
        .enumerate()
        .map(short)
        .sum();
    total / (power * day.periods as f64)
}

#[test]
fn a_strained_network_exports_about_all_that_little_energy_allows() {
    for seed in 4..=6 {
        let mut spec = AreaSpec::of_kind(AreaKind::WeakFeeders, seed, 200);
        spec.forecast_error = None;
        let area = Area::parse(&spec.files(48)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 48)).unwrap();
        let certified = full(&day).unwrap();
        // An ordinary area's rings would fall short by 3 to 4%, and by 4 to 7%.
        let [idle, slow] = [0.0, 0.1].map(|it| shortfall(&day, &certified, it));
        assert!(idle < 0.022 && slow < 0.036, "{seed}: {idle} and {slow}");
    }
}
