//! One pass over some contingencies of a dispatch, for all who want their power flows.

use super::{Doubt, High, Point, Sweep, Trial};

/// What one reader finds doesn't depend on the others.
pub trait Reader {
    /// By branch, the MVA from which it wants to hear of a loading.
    fn marks(&self) -> Vec<f32>;

    /// [`Point::doubts`] at its own sizes. It gives those for every trial, or for none.
    fn doubts(&self, trial: &Trial) -> Option<Vec<Doubt>>;

    /// Takes the contingencies that the sweep has just solved, and their trials.
    fn read(&mut self, sweep: &Sweep, batch: (&[usize], &[Trial]), highs: &[High]);

    /// Takes some that there was no time for.
    fn skip(&mut self, contingencies: &[usize]);
}

pub fn survey(
    point: &Point,
    sweep: &mut Sweep,
    contingencies: impl Iterator<Item = usize>,
    has_time: &dyn Fn() -> bool,
    readers: &mut [&mut dyn Reader],
) {
    let marks = sweep.marks(readers.iter().map(|it| it.marks()).collect());
    for (contingencies, trials) in point.in_batches(contingencies) {
        if !has_time() {
            readers.iter_mut().for_each(|it| it.skip(&contingencies));
            continue;
        }
        sweep.solve(&trials);
        let doubts = (readers.iter())
            .map(|it| Vec::from_iter(trials.iter().map_while(|trial| it.doubts(trial))));
        let highs = sweep.scan(&trials, &marks, doubts.collect());
        for (reader, highs) in readers.iter_mut().zip(highs) {
            reader.read(sweep, (&contingencies, &trials), &highs);
        }
    }
}
