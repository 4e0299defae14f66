//! Chooses the few periods in which a levelling makes up what it has fallen behind by.
//!
//! An area follows the cheapest outputs, and those don't level its stores. So each cycle leaves a period's
//! levelling undone, and each period that takes some of it needs a new proof. See `journal/levelling.md`.

/// The most periods to choose from.
const REACH: usize = 48;
/// A class is held back until its stores are level. So a period's worth falls by this much for each before it.
const LATENESS: f64 = 0.02;
/// A period is worth its proof if it brings some store this share of its patterns nearer to level.
const WORTH: f64 = 0.015;
/// A store that is this far off needs whatever a period can give it. A slow one would otherwise never catch up.
const FAR_OFF: f64 = 0.06;

/// One store that is off level. Its figures are shares of its patterns.
pub struct Arrears {
    left: f64,
    /// What it can make up in each period.
    rooms: [f64; REACH],
}

impl Arrears {
    pub fn new(left: f64, periods: usize, room: impl Fn(usize) -> f64) -> Self {
        let rooms = std::array::from_fn(|it| if it < periods { room(it) } else { 0.0 });
        Self { left, rooms }
    }

    fn needs(&self, period: usize) -> bool {
        let least = if self.left > FAR_OFF {
            WORTH / 10.0
        } else {
            WORTH
        };
        self.left - self.after(period) > least
    }

    fn after(&self, period: usize) -> f64 {
        (self.left - self.rooms[period]).max(0.0)
    }
}

/// The first period is always one of them. It is followed, and so is mostly proved again in any case.
pub fn choose(mut stores: Vec<Arrears>) -> Vec<usize> {
    let (mut chosen, mut next) = (Vec::new(), Some(0));
    while let Some(period) = next {
        chosen.push(period);
        for store in &mut stores {
            (store.left, store.rooms[period]) = (store.after(period), 0.0);
        }
        // Squares, since the store that is furthest off decides what its class can do.
        let gain = |period: usize| {
            let gains = stores
                .iter()
                .map(|it| it.left.powi(2) - it.after(period).powi(2));
            (
                period,
                gains.sum::<f64>() * (1.0 - LATENESS * period as f64),
            )
        };
        let best = (0..REACH).map(gain).max_by(|a, b| a.1.total_cmp(&b.1));
        let is_worth = |&period: &usize| stores.iter().any(|it| it.needs(period));
        next = best.map(|it| it.0).filter(is_worth);
    }
    chosen
}

#[test]
fn stores_share_the_earliest_periods_that_suit_them_all() {
    // Each is at its full pace until another period.
    let store = |until: usize| Arrears::new(0.1, 96, |it| if it < until { 0.0 } else { 0.2 });
    assert_eq!(choose([3, 5, 7].map(store).into()), [0, 7]);
    assert_eq!(choose(vec![Arrears::new(0.01, 96, |_| 0.004)]), [0]);
    assert_eq!(choose(vec![Arrears::new(0.085, 96, |_| 0.01)]), [0, 1, 2]);
    assert_eq!(choose(vec![Arrears::new(0.5, 3, |_| 0.1)]), [0, 1, 2]);
}
