//! Passes on to the outer bound what the tracer learnt at the rim's witnesses.

use certificate::outer::Hint;
use grid::{Complex, Day};
use tracer::Prices;

/// A hint keeps the limits with the most weight: this many, or one for every so many buses if that
/// is more. The rest only make the evidence larger.
const LEAST_PRICES: usize = 96;
const BUSES_PER_PRICE: usize = 25;
/// Hints are proved in batches. A second one takes about 0.4% of the region's diameter off the
/// error, which is worth its time only on a small network.
const BATCH: usize = 16;
const SMALL_BUSES: usize = 600;
/// A straight side counts as turning by this much, since losses bend what a hint proves.
const LEAST_TURN: f64 = 0.2;

/// The hint from one lane's prices, if they have a direction.
///
/// An exchange must be feasible across the band, so either end bounds it. The hint is for the end
/// that reaches less far, and goes with that end's outputs.
pub fn hint(day: &Day, prices: Prices) -> Option<Hint> {
    let Prices {
        end,
        direction,
        limits,
    } = prices;
    let kept = LEAST_PRICES.max(day.network.buses.len() / BUSES_PER_PRICE);
    let length = direction[0].hypot(direction[1]);
    (length > 0.0).then(|| Hint {
        direction: direction.map(|part| (part / length) as f32),
        end,
        prices: (limits.into_iter().take(kept))
            .map(|found| (found.limit, (found.price / length) as f32))
            .collect(),
    })
}

/// Thins a ring's hints, each given with its exchange and its witness. The first to go is the one
/// whose neighbours are closest, in place and in direction.
pub fn spread(day: &Day, mut hints: Vec<(Complex, u8, &Hint)>) -> Vec<(u8, Hint)> {
    let batches = 1 + usize::from(day.network.buses.len() <= SMALL_BUSES);
    while hints.len() > batches * BATCH {
        let gap = |place: &usize| {
            let [(tail, _, before), (head, _, after)] =
                [hints.len() - 1, 1].map(|step| hints[(place + step) % hints.len()]);
            // Two tangents meet beyond their chord by the tangent of half their turn.
            let [before, after] = [before, after].map(Hint::unit);
            let turn = 2.0 * (after - before).norm() / (after + before).norm().max(0.2);
            (head - tail).norm() * (turn + LEAST_TURN)
        };
        let closest = (0..hints.len()).min_by(|one, other| gap(one).total_cmp(&gap(other)));
        hints.remove(closest.unwrap_or_default());
    }
    let own = |(_, slot, hint): (Complex, u8, &Hint)| (slot, hint.clone());
    hints.into_iter().map(own).collect()
}
