//! Rounds the links' coefficients to the safe side, in a way that suits a solver.

/// What the links keep back, as a share, for setpoints that pass them by the solver's tolerance.
const RESERVE: f64 = 1e-4;
/// Ratios of a pole's two weights that are within this share of each other are made equal.
const ALIKE: f64 = 0.02;

/// A coefficient with the reserve added, as an `f32`. No column that a link weighs is negative.
pub fn round_up(coefficient: f64) -> f64 {
    f64::from((coefficient + RESERVE * coefficient.abs()) as f32)
}

/// The same to twelve bits, so that a product of two is an `f32`.
fn coarsely_up(coefficient: f64) -> f64 {
    let step = (coefficient.abs().max(1e-12).log2().floor() - 11.0).exp2();
    (round_up(coefficient) / step).ceil() * step
}

/// Rounds up a pole's weights in the two chains, period by period, until any two periods' ratios are
/// the same or clearly not. Ratios that nearly agree hand a simplex solver nearly singular bases.
pub fn in_few_ratios(needed: &[[f64; 2]]) -> Vec<[f64; 2]> {
    let mut weights: Vec<[f64; 2]> = needed.iter().map(|pair| pair.map(coarsely_up)).collect();
    let ratio = |period: usize| needed[period][1] / coarsely_up(needed[period][0]).abs();
    let ratios = (0..needed.len()).map(|period| (ratio(period), period));
    let mut ratios: Vec<_> = ratios.filter(|(ratio, _)| ratio.is_finite()).collect();
    ratios.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut shared = f64::INFINITY;
    for (ratio, period) in ratios {
        if shared - ratio > ALIKE * ratio.abs() {
            shared = coarsely_up(ratio);
        }
        weights[period][1] = shared * weights[period][0].abs();
    }
    weights
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn ratios_that_nearly_agree_become_one() {
        let weights = in_few_ratios(&[[-0.1, 0.1003], [-0.07, 0.07], [-0.1, 0.11], [0.0, 0.0]]);
        let [a, b, c] = [0, 1, 2].map(|period| weights[period][1] / -weights[period][0]);
        assert!(a == b && c > 1.09 * a, "{weights:?}");
        assert_eq!(weights[3], [0.0; 2]);
    }

    proptest! {
        #[test]
        fn weights_only_rise_and_by_little(
            needed in vec(prop::array::uniform2(prop_oneof![Just(0.0), -0.13..-0.11, 0.11..0.13, -1.0..1.0]), 0..40),
        ) {
            let weights = in_few_ratios(&needed);
            for (&weight, &needed) in weights.as_flattened().iter().zip(needed.as_flattened()) {
                let added = weight - needed;
                prop_assert!(added >= 0.9 * RESERVE * needed.abs(), "{weight} for {needed}");
                prop_assert!(added <= 1.1 * ALIKE * needed.abs() + 1e-12, "{weight} for {needed}");
                prop_assert_eq!(f64::from(weight as f32), weight);
            }
        }
    }
}
