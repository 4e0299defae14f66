//! One team's part in a step of the whole day.

use grid::Complex;

use super::{SHORT_STEP, corrector};
use crate::area::{Bends, GroupIterate, Response};
use crate::barrier::{Aim, Reach};
use crate::day::Team;
use crate::lanes::C64s;

/// How much of the way to a boundary an area's step may go. With thousands of limits, one that is
/// all but met would cut the next step short.
const BOUNDARY_SHARE: f64 = 0.85;
/// Holds an area's exchanges while it centres itself.
const HOLDING_DAMPING: f64 = 1.0;

/// Between steps it is already factored, and aimed at zero. That is done as it ends a step, while
/// its numbers are in the cache. Prices and their rises come by period and site.
pub struct TeamIterate<'a> {
    pub team: &'a Team<'a>,
    pub areas: GroupIterate<'a>,
    pub response: Response<'a>,
}

impl<'a> TeamIterate<'a> {
    pub fn new(
        team: &'a Team<'a>,
        prices: &[Vec<Complex>],
        barrier: f64,
        damping: f64,
        drifts: &mut [C64s],
    ) -> Self {
        let mut areas =
            GroupIterate::at_centres(&team.group, &team.offers(), team.series(prices), barrier);
        let bends = areas.bends();
        Self {
            team,
            response: begin_step(&mut areas, &bends, damping, drifts),
            areas,
        }
    }

    /// Completes the predictor, and returns each area's reach.
    pub fn predict(&mut self, rises: &[&[Complex]]) -> Vec<Reach> {
        let reaches = self.areas.predict(&self.team.series(rises)).into_iter();
        reaches.map(|reach| reach.within(BOUNDARY_SHARE)).collect()
    }

    pub fn aim_corrector(&mut self, predictors: &[Reach], barrier: f64, drifts: &mut [C64s]) {
        let aims = predictors.iter().map(|reach| corrector(reach, barrier));
        self.areas.take_aim(aims.map(Some).collect());
        self.areas.drift(drifts);
    }

    /// Steps along the corrector. Returns each area's reach, and what it is then paid.
    pub fn advance(
        &mut self,
        rises: &[&[Complex]],
        prices: &[Vec<Complex>],
        damping: f64,
        drifts: &mut [C64s],
    ) -> Vec<(Reach, f64)> {
        let (team, mut bends) = (self.team, Bends::default());
        let reaches = self
            .areas
            .step(&team.series(rises), BOUNDARY_SHARE, &mut bends);
        let reaches: Vec<_> = reaches.into_iter().flatten().collect();
        self.areas.prices = team.series(prices);
        self.recentre(&reaches, &mut bends);
        self.response = begin_step(&mut self.areas, &bends, damping, drifts);
        let points = team.members.iter().zip(self.areas.points());
        let payments = points.map(|(area, point)| area.payment(point));
        reaches.into_iter().zip(payments).collect()
    }

    /// A short step leaves an area off centre, and its next steps short too. This mends that while
    /// its facets are in the cache, and with no work for the grid.
    fn recentre(&mut self, reaches: &[Reach], bends: &mut Bends) {
        let aim = |reach: &Reach| {
            let (gap, is_short) = (reach.gap(), reach.step().shorter() < SHORT_STEP);
            is_short.then(|| Aim::centre(gap.after / gap.limits as f64))
        };
        let aims: Vec<_> = reaches.iter().map(aim).collect();
        if aims.iter().any(Option::is_some) {
            self.areas.factor(bends, HOLDING_DAMPING);
            self.areas.take_aim(aims);
            self.areas.step(&[], BOUNDARY_SHARE, bends);
        }
    }
}

/// Factors the areas and aims them at zero. Sets their drifts, and returns their response.
fn begin_step<'a>(
    areas: &mut GroupIterate<'a>,
    bends: &Bends,
    damping: f64,
    drifts: &mut [C64s],
) -> Response<'a> {
    areas.factor(bends, damping);
    areas.take_aim(vec![Some(Aim::default()); areas.points().count()]);
    areas.drift(drifts);
    areas.response()
}
