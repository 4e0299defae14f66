//! Passes on to the outer bound what the tracer learnt at a witness.

use certificate::outer::Hint;
use tracer::Prices;

/// The limits with the most weight that a hint keeps. The rest only make the evidence larger.
const MOST_PRICES: usize = 256;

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
        prices: (limits.into_iter().take(MOST_PRICES))
            .map(|found| (found.limit, (found.price / length) as f32))
            .collect(),
    })
}
