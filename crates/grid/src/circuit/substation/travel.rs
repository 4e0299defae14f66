//! The currents at which some position of the taps keeps the band, whatever the supply.

use super::Regulation;
use super::chain::Disc;
use super::guards::Bank;

/// The currents at which the first of a run still lifts the busbar to `lifted` from the lowest
/// supply, and those at which its last still lowers it to the top of the band from the highest.
pub(super) fn tap_range(run: &[Bank], regulation: &Regulation, lifted: f64) -> [Disc; 2] {
    let ([lowest, highest], top) = (regulation.supply, regulation.band[1]);
    let (first, last, share) = (&run[0], &run[run.len() - 1], lifted / top);
    [
        Disc {
            shunt: first.a / first.b * share * share,
            radius: lowest / first.b.norm() * share,
        },
        Disc {
            shunt: -last.a / last.b,
            radius: (2.0 * last.a.norm() * top - highest) / last.b.norm(),
        },
    ]
}

/// The part of a run that is worth relying on, and for each of its steps the currents at which
/// it doesn't jump over the band. The tightest comes first, since it mostly lies within the rest.
pub(super) fn gapless<'a>(
    run: &'a [Bank],
    regulation: &Regulation,
    lifted: f64,
) -> (&'a [Bank], Vec<Disc>) {
    let top = regulation.band[1];
    let steps = Vec::from_iter(run.windows(2).map(|it| overlap(it, regulation.band)));
    let room = |it: Disc| it.radius - it.shunt.norm() * top;
    // A step is worth taking if it allows more load than stopping short of it does.
    let is_worth = |&at: &usize| {
        let stopped = room(tap_range(&run[at + 1..], regulation, lifted)[0]);
        room(steps[at]) >= stopped.max(0.0)
    };
    let first = (0..steps.len()).find(is_worth).unwrap_or(steps.len());
    let passable = steps[first..].iter().take_while(|&&it| room(it) >= 0.0);
    let mut steps = Vec::from_iter(passable.copied());
    steps.sort_by(|a, b| room(*a).total_cmp(&room(*b)));
    (&run[first..=first + steps.len()], steps)
}

/// The currents, at the top of the band, for whose power two neighbouring positions leave no supply
/// between them. Its radius is no number if there are none.
fn overlap(pair: &[Bank], [bottom, top]: [f64; 2]) -> Disc {
    // Each needs the supply |a + b i|, for a current i at the top of the band.
    let (a, b) = (pair[0].a * top, pair[0].b);
    let (next_a, next_b) = (pair[1].a * bottom, pair[1].b * top / bottom);
    // A larger factor only asks more, and keeps it a disc.
    let square = (next_b.norm_sqr() - b.norm_sqr()).max(1e-6 * b.norm_sqr());
    let offset = (next_b.conj() * next_a - b.conj() * a) / square;
    Disc {
        shunt: offset / top,
        radius: (offset.norm_sqr() + (a.norm_sqr() - next_a.norm_sqr()) / square).sqrt(),
    }
}
