//! Fits a day of store outputs to the stores' limits, as a taut string.

use certificate::power_range;
use grid::{Day, Store};

/// Changes each store's outputs as little as its power and energy limits need. `outputs` has every
/// store's for each period, and `give` says how readily a period's may change.
pub fn fit_stores(day: &Day, outputs: &mut [Vec<f64>], give: impl Fn(usize) -> f64) {
    let powers = |period| {
        let figures = day.period_on_forecast(period);
        day.stores
            .iter()
            .map(|store| power_range(day, &figures, store.device))
            .collect()
    };
    let powers: Vec<Vec<[f64; 2]>> = (0..day.periods).map(powers).collect();
    for (index, store) in day.stores.iter().enumerate() {
        let step = |period: usize| Step {
            wanted: store.drain(outputs[period][index]),
            range: powers[period][index].map(|power| store.drain(power)),
            give: give(period),
        };
        let steps: Vec<Step> = (0..day.periods).map(step).collect();
        let mut drains = Vec::new();
        tighten(store, &steps, store.energy, None, &mut drains);
        for (period, drain) in drains.into_iter().enumerate() {
            let [low, high] = powers[period][index];
            if drain != steps[period].wanted {
                outputs[period][index] = store.output_for(drain).clamp(low, high);
            }
        }
    }
}

/// One period of one store, in energy drained.
struct Step {
    wanted: f64,
    range: [f64; 2],
    give: f64,
}

impl Step {
    fn at(&self, tension: f64) -> f64 {
        (self.wanted + tension * self.give).clamp(self.range[0], self.range[1])
    }
}

/// Appends the drains of the next `steps`, going from energy `start` to `end`, or to anywhere.
///
/// Between two periods at which an energy limit binds, the least-squares change has one tension
/// throughout. The limit that such a change breaks most does bind, which splits the problem in two.
fn tighten(store: &Store, steps: &[Step], start: f64, end: Option<f64>, drains: &mut Vec<f64>) {
    let tension = end.map_or(0.0, |end| {
        let widest = steps
            .iter()
            .map(|step| step.range[1] - step.range[0])
            .fold(0.0, f64::max);
        let (mut low, mut high) = (-widest, widest);
        for _ in 0..60 {
            let middle = low.midpoint(high);
            let drained: f64 = steps.iter().map(|step| step.at(middle)).sum();
            *(if drained < start - end {
                &mut low
            } else {
                &mut high
            }) = middle;
        }
        low
    });
    let (mut energy, mut worst) = (start, (1e-12, None));
    let open = steps.len() - usize::from(end.is_some());
    for (offset, step) in steps[..open].iter().enumerate() {
        let period = drains.len() + offset;
        energy -= step.at(tension);
        let lawful = energy
            .max(store.energy_min[period])
            .min(store.energy_max[period]);
        if (lawful - energy).abs() > worst.0 {
            worst = ((lawful - energy).abs(), Some((offset + 1, lawful)));
        }
    }
    match worst.1 {
        Some((split, energy)) => {
            tighten(store, &steps[..split], start, Some(energy), drains);
            tighten(store, &steps[split..], energy, end, drains);
        }
        None => drains.extend(steps.iter().map(|step| step.at(tension))),
    }
}
