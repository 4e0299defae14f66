//! The energies from which each store can give the rest of some series.

use grid::{Complex, Day, Store};

/// Per unit. Energies that are summed in another order differ by less.
const ROUNDING: f64 = 1e-9;

/// Each one's series lie apart from the next one's, so a few go through the day together.
const TOGETHER: usize = 8;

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
        let known = if day.stores.is_empty() { &[] } else { known };
        // The moves up and down, of the stores and of the other devices.
        let (mut moves, mut others) = (vec![[0.0; 2]; known.len()], vec![0.0; known.len()]);
        for stores in day.stores.chunks(TOGETHER) {
            for (period, (known, [up, down])) in known.iter().zip(&mut moves).enumerate() {
                for moved in stores
                    .iter()
                    .map(|it| known[it.device].re - it.plan[period])
                {
                    (*up, *down) = (*up + moved.max(0.0), *down - moved.min(0.0));
                }
            }
        }
        for device in (0..day.devices.len()).filter(|&it| day.devices[it].store.is_none()) {
            for (period, (known, sum)) in known.iter().zip(&mut others).enumerate() {
                *sum += known[device].re - day.planned_power(period, device);
            }
        }
        let served = Vec::from_iter(moves.into_iter().zip(others).map(|([up, down], others)| {
            let asked: f64 = up - down + others;
            let with = if asked.is_sign_positive() { up } else { down };
            (asked.signum(), (asked.abs() / with).min(1.0))
        }));
        Self::new(day, day.periods, |period, store| {
            let plan = store.plan[period];
            served.get(period).map_or(plan, |&(way, share)| {
                plan + way * share * (way * (known[period][store.device].re - plan)).max(0.0)
            })
        })
    }

    fn new(day: &Day, periods: usize, output: impl Fn(usize, &Store) -> f64) -> Self {
        let mut all = Vec::from_iter((0..periods).map(|_| Vec::with_capacity(day.stores.len())));
        for stores in day.stores.chunks(TOGETHER) {
            let mut needs = [[f64::NEG_INFINITY, f64::INFINITY]; TOGETHER];
            for (period, bounds) in all.iter_mut().enumerate().rev() {
                bounds.extend(stores.iter().zip(&mut needs).map(|(store, needed)| {
                    let (least, most) = (store.energy_min[period], store.energy_max[period]);
                    // Unlike `max` and `min`, these take one instruction each.
                    let above = |it: f64| if it > least { it } else { least };
                    let below = |it: f64| if it < most { it } else { most };
                    let own = [below(above(needed[0])), above(below(needed[1]))];
                    let drain = store.drain(output(period, store));
                    *needed = own.map(|it| it + drain);
                    own
                }));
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
