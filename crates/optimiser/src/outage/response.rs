//! Who takes up a miss. Each generator gives its share only as far as its limit, and the others give the rest.

use grid::Complex;

use super::{Outage, Point, Trial, Unit};

impl Point<'_> {
    /// For each generator that an outage leaves, its bus and what it gives if so many MW more are drawn.
    /// They sum to less only if all are at their limits.
    pub fn takes(&self, mw: f64, outage: &Outage) -> Vec<(usize, f64)> {
        let given = self.given(mw, outage).into_iter();
        Vec::from_iter(given.filter(|it| it.2 != 0.0).map(|it| (it.1.bus, it.2)))
    }

    /// The same trial with so much more drawn at these buses, and the generators giving that.
    pub fn with_more<'t>(
        &self,
        trial: &Trial<'t>,
        more: impl Iterator<Item = (usize, Complex)>,
    ) -> Trial<'t> {
        let mut with = trial.clone();
        with.drawn.extend(more);
        let mw = with.drawn[trial.drawn.len()..]
            .iter()
            .map(|it| it.1.re)
            .sum();
        let takes = self.takes(mw, trial.outage).into_iter();
        with.drawn.extend(takes.map(|it| (it.0, (-it.1).into())));
        with
    }

    /// By bus, how much less the generators give than their full shares. That sums to nothing.
    pub fn shortfalls(&self, mw: f64) -> Vec<(usize, Complex)> {
        // What nobody has headroom for stays in full shares.
        let given = self.given(mw, &Outage::default());
        let all: f64 = given.iter().map(|it| it.2).sum();
        let lack =
            |(_, unit, own): (_, &Unit, f64)| (unit.bus, (unit.weights[0] * all - own).into());
        given.into_iter().map(lack).collect()
    }

    /// With each one's row.
    pub(super) fn given(&self, mw: f64, outage: &Outage) -> Vec<(usize, &Unit, f64)> {
        let headroom = |it: &Unit| {
            let limit = it.range[usize::from(mw > 0.0)];
            (mw.signum() * (limit - it.output.re)).max(0.0)
        };
        let left = (self.running()).filter(|it| outage.generators.binary_search(&it.0).is_err());
        let mut units = Vec::from_iter(left.map(|(row, it)| (it, headroom(it), 0.0, row)));
        let mut left = mw.abs();
        // Once those with a stated response are spent, the rest share by their ranges.
        for kind in 0..2 {
            let lasts = |it: &(&Unit, f64, f64, _)| (it.1 - it.2) / it.0.weights[kind].max(1e-12);
            // None is negative, so their bits are in order.
            units.sort_by_cached_key(|it| lasts(it).abs().to_bits());
            let mut weights: f64 = units.iter().map(|it| it.0.weights[kind]).sum();
            for (unit, headroom, given, _) in units.iter_mut().filter(|it| it.0.weights[kind] > 0.0)
            {
                let share = unit.weights[kind] / weights.max(unit.weights[kind]);
                let more = (share * left).min(*headroom - *given);
                (*given, left, weights) =
                    (*given + more, left - more, weights - unit.weights[kind]);
            }
            if left <= 1e-9 * mw.abs() {
                break;
            }
        }
        Vec::from_iter(units.into_iter().map(|it| (it.3, it.0, mw.signum() * it.2)))
    }
}
