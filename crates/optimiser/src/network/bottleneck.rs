//! The ratings that hold a period's dispatch back, and what each costs.

use super::GridIterate;
use crate::Bottleneck;
use crate::lanes::LANES;
use crate::secure::{AIMED, Subject};

/// A limit binds if no more than this share of its rating is left beyond any margin, and its price
/// is a larger share than that of the dearest generator's. A barrier gives every limit some price.
const MOST_LEFT: f64 = 0.01;

impl GridIterate<'_> {
    /// In order of branch and contingency.
    pub fn bottlenecks(&self) -> Vec<Bottleneck> {
        let (model, mut all) = (self.model, Vec::new());
        // It takes one end's excess and multiplier.
        let mut note = |it: Bottleneck, excess: f64| {
            let left = -excess / it.rating_mva;
            if left <= MOST_LEFT && it.price > left * model.dearest_mwh {
                let price = it.price * model.money;
                all.push(Bottleneck { price, ..it });
            }
        };
        for (place, branch) in model.grid.branches.iter().enumerate() {
            let (flows, lane) = (&self.flows[place / LANES], place % LANES);
            for (rating_mva, end) in branch.rating.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
                let (limit, loading_mva) = (&flows.limits[end], flows.power[end].lane(lane));
                let loading_mva = loading_mva.norm_sqr().sqrt();
                let found = Bottleneck {
                    branch: branch.row,
                    contingency: None,
                    loading_mva,
                    rating_mva,
                    price: limit.lane_dual(lane) * flows.per_mva(lane),
                };
                note(found, limit.value.0[lane]);
            }
        }
        if let Some(guards) = &self.guards {
            for (at, guard) in guards.rows.iter().enumerate() {
                let (contingency, Subject::Flow(place, _)) = guard.key else {
                    continue;
                };
                let (limit, lane) = (&guards.limits[at / LANES], at % LANES);
                let (excess, rating_mva) =
                    (limit.value.0[lane], model.grid.rating_after_trips(place));
                let found = Bottleneck {
                    branch: model.grid.branches[place].row,
                    contingency: Some(contingency),
                    loading_mva: AIMED * rating_mva + excess - guard.margin,
                    rating_mva,
                    price: limit.lane_dual(lane),
                };
                note(found, excess);
            }
        }
        let key = |it: &Bottleneck| (it.branch, it.contingency);
        all.sort_by_key(key);
        all.dedup_by(|other_end, kept| {
            let is_same = key(other_end) == key(kept);
            if is_same {
                kept.price += other_end.price;
                kept.loading_mva = kept.loading_mva.max(other_end.loading_mva);
            }
            is_same
        });
        all
    }
}
