//! The grid's whole day at some barrier, apart from its model, so that a solve can go on from there.

use super::{Period, Ramps};
use crate::crew::Crew;
use crate::limit::Soft;
use crate::network::Saved;

/// One period's iterate, and the ramps into it, if any can bind.
pub struct Foothold {
    pub grid: Saved,
    ramps: Option<Vec<[Soft; 2]>>,
}

/// By period.
pub type Footing = Vec<Foothold>;

impl Foothold {
    pub fn of_each<'a>(
        crew: &Crew,
        periods: &mut [impl Period<'a>],
        ramps: Option<&Ramps>,
    ) -> Footing {
        crew.map(periods.iter_mut().enumerate(), |(at, period)| Self {
            grid: period.grid().save(),
            ramps: ramps.map(|it| it.links[at].limits.clone()),
        })
    }
}

impl<'a> Ramps<'a> {
    /// Call it once the periods are there.
    pub fn load(&mut self, periods: &mut [impl Period<'a>], footing: &Footing) {
        let rises = self.rises(periods, |it| it.outputs_mw());
        for ((link, rises), foothold) in self.links.iter_mut().zip(rises).zip(footing) {
            if let Some(limits) = &foothold.ramps {
                link.limits.clone_from(limits);
            }
            link.measure(&rises);
        }
        self.set_tolls(periods);
    }
}
