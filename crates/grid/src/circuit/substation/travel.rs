//! The currents at which some position of the taps keeps the band, whatever the supply.

use super::Regulation;
use super::chain::Disc;
use super::guards::Bank;
use crate::Complex;

/// The further drop across the transformers at the bottom of the band, since fixed outputs draw more
/// there: that of the shunts, and that of the losses for each unit of the squared current.
#[derive(Clone, Copy, Default)]
pub(super) struct Swing {
    pub fixed: f64,
    pub per_square: f64,
}

/// A busbar's taps, for judging outputs under which it draws a different power at each end of the band.
#[derive(Clone, Debug)]
pub(crate) struct Travel {
    pub name: String,
    /// Whether others share the exchange, so that it can trade power with them.
    pub is_shared: bool,
    pub supply: [f64; 2],
    /// For each run, the `a` and `b` of its positions, from the lowest ratio up.
    pub runs: Vec<Vec<[Complex; 2]>>,
}

impl Travel {
    pub fn has_steps(&self) -> bool {
        !self.runs.is_empty()
    }

    /// Whether at each supply some position holds the busbar within the band, if it draws these powers
    /// at the band's ends, give or take `miss`. One does from the supply that its bottom needs to that of its top.
    pub fn keeps(&self, band: [f64; 2], drawn: [Complex; 2], miss: f64) -> bool {
        let [lowest, highest] = self.supply;
        self.runs.iter().all(|run| {
            let mut served = None;
            for &[a, b] in run {
                let [from, to] =
                    [0, 1].map(|end| (a * band[end] + b * drawn[end].conj() / band[end]).norm());
                let (start, slack) = (served.unwrap_or(lowest), b.norm() * miss);
                if from - slack <= start && start <= to + slack {
                    served = Some(start.max(to + slack));
                }
            }
            served.is_some_and(|it| it >= highest)
        })
    }
}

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
    swing: Swing,
) -> (&'a [Bank], Vec<Disc>) {
    let top = regulation.band[1];
    let steps = Vec::from_iter(run.windows(2).map(|it| overlap(it, regulation.band, swing)));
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
fn overlap(pair: &[Bank], [bottom, top]: [f64; 2], swing: Swing) -> Disc {
    // Each needs the supply |a + b i|, for a current i at the top of the band.
    let (a, b) = (pair[0].a * top, pair[0].b);
    let (next_a, next_b) = (pair[1].a * (bottom + swing.fixed), pair[1].b * top / bottom);
    let losses = 2.0 * next_a.norm_sqr() * swing.per_square;
    // A larger factor only asks more, and keeps it a disc.
    let square = (next_b.norm_sqr() + losses - b.norm_sqr()).max(1e-6 * b.norm_sqr());
    let offset = (next_b.conj() * next_a - b.conj() * a) / square;
    Disc {
        shunt: offset / top,
        radius: (offset.norm_sqr() + (a.norm_sqr() - next_a.norm_sqr()) / square).sqrt(),
    }
}
