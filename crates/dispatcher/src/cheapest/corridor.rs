//! The energies from which each store can give the rest of some series.

use grid::{Complex, Day, PERIOD_HOURS, Store};

/// Per unit. Energies that are summed in another order differ by less.
const ROUNDING: f64 = 1e-9;

/// A day that leaves its plan by this share of the stores' energy is trading.
const TRADING: f64 = 0.05;

/// For each store and period, the least and the most energy after that period.
pub struct Corridor {
    periods: usize,
    bounds: Vec<[f64; 2]>,
}

/// What later periods would like of the stores.
pub struct Outlook {
    /// For what they are likely to be asked: their plans, and the known moves as far as those serve
    /// a request. It may be empty.
    pub likely: Corridor,
    /// For outputs that are known to carry some periods.
    pub known: Corridor,
    /// Each store's known P in the first period, if the day trades. It then counts on the stores being brought level,
    /// and so does each later summary. Only the first period is ever followed, so unless that does its part the trade never comes.
    pub levelling: Option<Vec<f64>>,
}

impl Outlook {
    pub fn new(day: &Day, known: &[Vec<Complex>]) -> Self {
        // A day's figures don't fit in the cache, so each pass reads them in the order in which they lie.
        let periods = known.len();
        let (mut powers, mut others) = (vec![0.0; day.stores.len() * periods], vec![0.0; periods]);
        let plants =
            Vec::from_iter((0..day.devices.len()).filter(|&it| day.devices[it].store.is_none()));
        let places = Vec::from_iter(day.stores.iter().map(|it| it.device));
        for (period, known) in known.iter().enumerate().filter(|_| !places.is_empty()) {
            for (store, &device) in places.iter().enumerate() {
                powers[store * periods + period] = known[device].re;
            }
            let moved = |&device: &usize| known[device].re - day.planned_power(period, device);
            others[period] = plants.iter().map(moved).sum();
        }
        let of_store = |store: usize| &powers[store * periods..][..periods];

        let (mut ups, mut downs) = (vec![0.0; periods], vec![0.0; periods]);
        for (index, store) in day.stores.iter().enumerate() {
            let moves = of_store(index)
                .iter()
                .zip(&store.plan)
                .map(|it| it.0 - it.1);
            for (moved, (up, down)) in moves.zip(ups.iter_mut().zip(&mut downs)) {
                (*up, *down) = (*up + above(moved, 0.0), *down + above(-moved, 0.0));
            }
        }
        // Each period's request, and the share of the stores' moves that way which it takes.
        let served = Vec::from_iter((0..periods).map(|period| {
            let (up, down) = (ups[period], downs[period]);
            let asked: f64 = up - down + others[period];
            let with = if asked.is_sign_positive() { up } else { down };
            (asked.signum(), (asked.abs() / with).min(1.0))
        }));

        let [mut likely, mut known] = [day.periods, periods].map(|periods| Corridor {
            periods,
            bounds: Vec::with_capacity(day.stores.len() * periods),
        });
        let mut outputs = Vec::new();
        for (index, store) in day.stores.iter().enumerate() {
            outputs.clone_from(&store.plan);
            for ((plan, known), (way, share)) in
                outputs.iter_mut().zip(of_store(index)).zip(&served)
            {
                *plan += way * share * above(way * (known - *plan), 0.0);
            }
            likely.push(store, &outputs);
            known.push(store, of_store(index));
        }
        let asked = (0..periods).map(|it| (ups[it] - downs[it] + others[it]).abs() * PERIOD_HOURS);
        let spans = day
            .stores
            .iter()
            .map(|it| it.energy_max[0] - it.energy_min[0]);
        let is_trading = day.stores.len() > 1 && asked.sum::<f64>() > TRADING * spans.sum::<f64>();
        Self {
            likely,
            known,
            levelling: is_trading
                .then(|| (0..day.stores.len()).map(|it| of_store(it)[0]).collect()),
        }
    }
}

/// Unlike `max` and `min`, these take one instruction each.
fn above(value: f64, least: f64) -> f64 {
    if value > least { value } else { least }
}

fn below(value: f64, most: f64) -> f64 {
    if value < most { value } else { most }
}

impl Corridor {
    /// Adds the next store, which is to give these `outputs`.
    fn push(&mut self, store: &Store, outputs: &[f64]) {
        let first = self.bounds.len();
        self.bounds
            .extend(outputs.iter().map(|&it| [store.drain(it); 2]));
        let limits = store.energy_min.iter().zip(&store.energy_max);
        let mut needed = [f64::NEG_INFINITY, f64::INFINITY];
        for (bounds, (&least, &most)) in self.bounds[first..].iter_mut().zip(limits).rev() {
            let own = [
                below(above(needed[0], least), most),
                above(below(needed[1], most), least),
            ];
            needed = [own[0] + bounds[0], own[1] + bounds[1]];
            *bounds = own;
        }
    }

    /// The least and most P by which the store at `index` ends a period inside, from `energy`.
    #[inline]
    pub fn powers(&self, period: usize, (index, store): (usize, &Store), energy: f64) -> [f64; 2] {
        let [least, most] = self.bounds[index * self.periods + period];
        [
            store.output_for(energy - most),
            store.output_for(energy - least),
        ]
    }

    /// Whether all stores have ended a period inside.
    pub fn holds(&self, period: usize, energies: &[f64]) -> bool {
        let bounds = self.bounds.iter().skip(period).step_by(self.periods);
        let mut stores = bounds.zip(energies);
        stores.all(|([least, most], energy)| (least - ROUNDING..=most + ROUNDING).contains(energy))
    }
}
