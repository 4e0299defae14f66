//! How an island's generators share what their plans leave unbalanced, each within its limits.

use super::{Point, Unit};
use crate::Outlook;

/// The island's running units, in order.
pub struct Sharing(Vec<Member>);

struct Member {
    unit: Unit,
    has_plan: bool,
    /// For one with no plan, its scheduled output.
    plan_mw: f64,
}

pub struct Share {
    pub plan_mw: f64,
    pub more_mw: f64,
    /// Its part of the next MW.
    pub weight: f64,
}

impl Sharing {
    pub fn new(point: &Point, outlook: &Outlook) -> Self {
        let member = |(row, unit): (usize, &Unit)| {
            let plan = outlook.bid(row).map(|it| it.plan_mw);
            Member {
                unit: *unit,
                has_plan: plan.is_some(),
                plan_mw: plan.unwrap_or(unit.output.re),
            }
        };
        Self(point.running().map(member).collect())
    }

    /// How much more the plans give than the schedule.
    pub fn to_plans(&self) -> f64 {
        self.0.iter().map(|it| it.plan_mw - it.unit.output.re).sum()
    }

    /// Those with no plan go first, by their room. Then all go by their weights after a contingency,
    /// and last by their ranges. The shares sum to less than is wanted only if no room is left.
    pub fn of(&self, wanted_mw: f64) -> Vec<Share> {
        let (side, sign) = if wanted_mw < 0.0 { (0, -1.0) } else { (1, 1.0) };
        let room = |it: &Member| (sign * (it.unit.range[side] - it.plan_mw)).max(0.0);
        let tiers: [&dyn Fn(&Member) -> f64; 3] = [
            &|it| f64::from(!it.has_plan && it.unit.weights[1] > 0.0) * room(it),
            &|it| it.unit.weights[0],
            &|it| it.unit.weights[1],
        ];
        let mut shares = Vec::from_iter(self.0.iter().map(|it| Share {
            plan_mw: it.plan_mw,
            more_mw: 0.0,
            weight: it.unit.weights[0],
        }));
        let (mut left, mut is_full) = (wanted_mw.abs(), vec![false; self.0.len()]);
        for weight in tiers {
            // Those with the least room for their weight fill first.
            let open = (0..self.0.len()).filter(|at| !is_full[*at] && weight(&self.0[*at]) > 0.0);
            let mut open =
                Vec::from_iter(open.map(|at| (at, room(&self.0[at]), weight(&self.0[at]))));
            open.sort_by(|a, b| (b.1 / b.2).total_cmp(&(a.1 / a.2)));
            let sums = open.iter().scan(0.0, |sum, it| {
                *sum += it.2;
                Some(*sum)
            });
            for (last, sum) in Vec::from_iter(sums).into_iter().enumerate().rev() {
                let (at, room, weight) = open[last];
                if left * weight / sum < room {
                    shares.iter_mut().for_each(|it| it.weight = 0.0);
                    for &(at, _, weight) in &open[..=last] {
                        shares[at].weight = weight / sum;
                        shares[at].more_mw = sign * left * weight / sum;
                    }
                    return shares;
                }
                (shares[at].more_mw, is_full[at]) = (sign * room, true);
                left -= room;
            }
        }
        shares
    }
}
