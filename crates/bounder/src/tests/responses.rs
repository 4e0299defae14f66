//! Responses that are tied to their voltages.

use grid::testing::{newton_at_rest, responding_day};
use grid::widen;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::bounds::{SHARES, careful_curves, hints, random_prices};
use super::{SEEDS, Sample, confine, sample};
use crate::Bounder;

#[test]
fn no_slope_cuts_off_a_state_at_rest_and_many_bounds_touch_one() {
    let mut touching = 0;
    for seed in 0..4 * SEEDS {
        let (mut day, random) = (
            responding_day(seed, 1),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        day.band[1] = day.band[0];
        let at_rest = |[Sample { outputs, .. }, _]: [Sample; 2]| {
            let (period, wide) = (
                day.period(0),
                Vec::from_iter(outputs.iter().copied().map(widen)),
            );
            let solution =
                newton_at_rest(&day, &period, &day.injections(&period, &wide), day.band[0])?;
            (solution.is_within_limits(&day.network)).then_some(Sample { outputs, solution })
        };
        let lawful = (0..60)
            .filter_map(|_| sample(random, &day))
            .filter_map(at_rest);
        let samples = Vec::from_iter(lawful.take([1, 30][seed as usize % 2]));
        if samples.is_empty() {
            continue;
        }
        let period = confine(&mut day, &samples);
        let bounder = Bounder::with_laterals(&day, SHARES[seed as usize % 3]).unwrap();
        let mut problem = bounder.problem(&period, &[], 0.0);
        problem.tie_responses(&day);
        let hints = hints(&samples, || match seed % 5 {
            0 => random_prices(random),
            _ => Vec::new(),
        });
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let curves = [
            bounder.curves(&problem, &hints).0,
            careful_curves(&bounder, &problem, &hints),
        ];
        let excesses = (curves.iter().flatten())
            .flat_map(|curve| samples.iter().map(|it| curve.excess(it.solution.exchange)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
        touching += usize::from(most > -1e-4 && !period.responses.is_empty());
    }
    assert!(touching > 100, "{touching} touch");
}
