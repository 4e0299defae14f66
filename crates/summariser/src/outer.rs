//! Passes on to the outer bound what the tracer learnt at the boundary's witnesses.

use certificate::outer::Hint;
use grid::Day;
use tracer::Prices;

/// Hints are proved in batches. A second one takes about 0.4% of the region's diameter off the
/// error, which is worth its time only on a small network, or where the boundary needs many probes.
const BATCH: usize = 16;
const SMALL_BUSES: usize = 600;
const STRAINED_PROBES: usize = 30;

/// The hint from one lane's prices, if they have a direction.
///
/// An exchange must be feasible across the band, so either end bounds it. The hint is for the end
/// that reaches less far, and goes with that end's outputs.
pub fn hint(prices: Prices) -> Option<Hint> {
    let Prices {
        end,
        direction,
        limits,
    } = prices;
    let length = direction[0].hypot(direction[1]);
    (length > 0.0).then(|| Hint {
        direction: direction.map(|part| (part / length) as f32),
        end,
        prices: limits
            .into_iter()
            .map(|found| (found.limit, (found.price / length) as f32))
            .collect(),
    })
}

/// How many of the boundary's witnesses should have hints.
pub fn most_hints(day: &Day, boundary: usize) -> usize {
    BATCH * (1 + usize::from(day.network.buses.len() <= SMALL_BUSES || boundary > STRAINED_PROBES))
}
