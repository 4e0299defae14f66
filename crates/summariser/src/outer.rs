//! Passes on to the outer bound what the tracer learnt at a witness.

use certificate::outer::Hint;
use tracer::{Tracer, Witness};

/// The limits with the most weight that a hint keeps. The rest only make the evidence larger.
const MOST_PRICES: usize = 256;

/// The hint from one lane of the tracer's last call, if its goal has a direction.
///
/// An exchange must be feasible across the band, so either end bounds it. The hint is for the end
/// that reaches less far, and goes with that end's outputs.
pub fn hint(tracer: &Tracer, lane: usize, witness: &Witness) -> Option<Hint> {
    let end = (witness.ends.iter()).position(|end| end.exchange == witness.exchange)?;
    let direction = tracer.direction(lane, end);
    let length = direction[0].hypot(direction[1]);
    let prices = tracer.multipliers(lane, end).into_iter().take(MOST_PRICES);
    (length > 0.0).then(|| Hint {
        direction: direction.map(|part| part / length),
        end,
        prices: prices
            .map(|found| (found.limit, found.price as f32 / length))
            .collect(),
    })
}
