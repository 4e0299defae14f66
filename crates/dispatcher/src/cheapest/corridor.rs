//! The energies from which each store can give the rest of some series.

use grid::{Complex, Day, Store};

/// Per unit. Energies that are summed in another order differ by less.
const ROUNDING: f64 = 1e-9;

/// For each period and store, the least and the most energy after that period.
pub struct Corridor(Vec<Vec<[f64; 2]>>);

impl Corridor {
    /// For outputs that are `known` to carry some periods.
    pub fn of_known(day: &Day, known: &[Vec<Complex>]) -> Self {
        Self::new(day, known.len(), |period, it| known[period][it.device].re)
    }

    /// For what the stores are likely to be asked: their plans, and the `known` moves as far as those serve
    /// a request. It may be empty.
    pub fn of_likely(day: &Day, known: &[Vec<Complex>]) -> Self {
        // Each period's request, and the share of the stores' moves that way which it takes.
        let served = |(period, known): (usize, &Vec<Complex>)| {
            let plan = day.period_on_forecast(period).plan;
            let moved = |device: usize| known[device].re - plan[device].re;
            let asked: f64 = (0..plan.len()).map(moved).sum();
            let with = day
                .stores
                .iter()
                .map(|it| (moved(it.device) * asked.signum()).max(0.0));
            (asked.signum(), (asked.abs() / with.sum::<f64>()).min(1.0))
        };
        let all = known.iter().enumerate().filter(|_| !day.stores.is_empty());
        let served = Vec::from_iter(all.map(served));
        Self::new(day, day.periods, |period, store| {
            let plan = store.plan[period];
            served.get(period).map_or(plan, |&(way, share)| {
                plan + way * share * (way * (known[period][store.device].re - plan)).max(0.0)
            })
        })
    }

    fn new(day: &Day, periods: usize, output: impl Fn(usize, &Store) -> f64) -> Self {
        let mut all = vec![vec![[0.0; 2]; day.stores.len()]; periods];
        for (index, store) in day.stores.iter().enumerate() {
            let mut needed = [f64::NEG_INFINITY, f64::INFINITY];
            for (period, bounds) in all.iter_mut().enumerate().rev() {
                let (least, most) = (store.energy_min[period], store.energy_max[period]);
                bounds[index] = [
                    needed[0].max(least).min(most),
                    needed[1].min(most).max(least),
                ];
                let drain = store.drain(output(period, store));
                needed = [bounds[index][0] + drain, bounds[index][1] + drain];
            }
        }
        Self(all)
    }

    /// The least and most P by which the store at `index` ends a period inside, from `energy`.
    #[inline]
    pub fn powers(&self, period: usize, (index, store): (usize, &Store), energy: f64) -> [f64; 2] {
        let [least, most] = self.0[period][index];
        [
            store.output_for(energy - most),
            store.output_for(energy - least),
        ]
    }

    /// Whether all stores have ended a period inside.
    pub fn holds(&self, period: usize, energies: &[f64]) -> bool {
        let mut stores = self.0[period].iter().zip(energies);
        stores.all(|([least, most], energy)| (least - ROUNDING..=most + ROUNDING).contains(energy))
    }
}
