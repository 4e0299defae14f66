//! The room that each branch keeps for areas that miss their setpoints by their stated tolerances.
//!
//! A margin has an overload's ordinary penalty, but entering it is no violation, and it [gives way](give_way) to real limits.

mod give_way;
mod plans;

pub use give_way::where_harmless;
pub use plans::{price_plans, true_cost};

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::crew::Crew;
use crate::outage::{Pair, Point, Topology};
use crate::transmission::Conditions;
use crate::{Area, GridState, Offer, Outlook, Rules, Transmission};

/// Shares are those of the idle grid. This multiple allows for losses and a loaded one.
const ALLOWANCE: f64 = 1.1;
/// No claim of a tolerance takes more than this share of a rating.
const MOST_SHARE: f64 = 0.5;

/// In MVA, by each branch's place. It is empty if no area has a tolerance.
#[derive(Clone, Default)]
pub struct Margins(Arc<[f64]>);

impl Margins {
    pub fn exist(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn of(&self, place: usize) -> f64 {
        self.0.get(place).copied().unwrap_or(0.0)
    }
}

pub fn usable_mva(rating: f64, margin: f64) -> f64 {
    rating - margin.min(MOST_SHARE * rating)
}

/// The largest size that it gives to a power of size 1.
pub fn stretch([p, q]: Pair) -> f64 {
    let turned = q * grid::Complex::I;
    (p - turned)
        .norm_sqr()
        .sqrt()
        .midpoint((p + turned).norm_sqr().sqrt())
}

/// For each period, or for none if no area has a tolerance.
pub fn margins(
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
    threads: usize,
) -> Vec<Margins> {
    let tolerances = tolerances(areas);
    if tolerances.is_empty() {
        return Vec::new();
    }
    let mut outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    Crew::with(threads, |crew| {
        set_margins(crew, grid, rules, &tolerances, &mut outlooks)
    });
    outlooks.into_iter().map(|it| it.margins).collect()
}

fn set_margins(
    crew: &Crew,
    grid: &Transmission,
    rules: &Rules,
    tolerances: &BTreeMap<usize, Vec<f64>>,
    outlooks: &mut [Conditions],
) {
    let idle = GridState::idle(grid.case());
    let mut periods = Vec::from_iter(outlooks.iter_mut().enumerate());
    crew.map(
        periods.chunk_by_mut(|a, b| a.1.has_equipment_of(b.1)),
        |alike| {
            let outlook = &*alike[alike.len() / 2].1;
            let is_fed = Vec::from_iter(grid.islands(outlook).iter().map(Option::is_some));
            let mut sums = vec![vec![0.0; grid.branches.len()]; alike.len()];
            for island in Topology::of_islands(grid, &outlook.branches_out, &is_fed, &[]) {
                let point = Point::new((grid, &island), outlook, &rules.responses, &idle);
                let mut shares = point.shares();
                for (bus, mva) in tolerances.iter().filter(|it| island.is_live[*it.0]) {
                    let each = shares(*bus).into_iter().zip(&island.is_closed);
                    let sizes = Vec::from_iter(
                        each.map(|(ends, is_closed)| f64::from(*is_closed) * size(ends)),
                    );
                    for (sums, (period, _)) in sums.iter_mut().zip(&*alike) {
                        for (sum, size) in sums.iter_mut().zip(&sizes) {
                            *sum += ALLOWANCE * mva[*period] * size;
                        }
                    }
                }
            }
            for ((_, outlook), sums) in alike.iter_mut().zip(sums) {
                outlook.margins = Margins(sums.into());
            }
        },
    );
}

/// On an island where no generator responds there are no shares, so any branch may take the whole.
fn size(ends: [Pair; 2]) -> f64 {
    let most = stretch(ends[0]).max(stretch(ends[1]));
    if most.is_finite() { most } else { 1.0 }
}

/// By bus and period.
fn tolerances(areas: &[Area]) -> BTreeMap<usize, Vec<f64>> {
    let mut all = BTreeMap::new();
    for area in areas {
        if let Offer::Flexible { set, .. } = area.offer
            && set.shape.tolerances_mva.iter().any(|it| *it > 0.0)
        {
            let sums = all
                .entry(area.bus.0)
                .or_insert_with(|| vec![0.0; set.periods()]);
            for (sum, mva) in sums.iter_mut().zip(&set.shape.tolerances_mva) {
                *sum += mva;
            }
        }
    }
    all
}
