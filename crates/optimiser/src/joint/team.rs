//! One team's part in a step of the whole day.

use grid::Complex;

use super::corrector;
use crate::area::{Bends, Care, GroupIterate, Mark, Point, Response, extremes};
use crate::barrier::{Aim, Reach};
use crate::lanes::{C64s, pairs_by_lane};
use crate::roster::Team;

/// How much of the way to a boundary an area's step may go. With thousands of limits, one that is
/// all but met would cut the next step short.
const BOUNDARY_SHARE: f64 = 0.95;
const CENTRING_SHARE: f64 = 0.85;
/// After a shorter step than the first, an area is too far from the centre to go on as it is.
/// Centring it costs its team half a step, so those under the second share in that.
const OFF_CENTRE_STEPS: [f64; 2] = [0.3, 0.45];
/// Holds an area's exchanges while it centres itself.
const HOLDING_DAMPING: f64 = 1.0;
/// After this many proofs have left an area's bound loose, it is no longer started again for one.
const MOST_LOOSE_BOUNDS: usize = 2;

/// Between steps it is already factored, and has its aim. That is done as it ends a step, while
/// its numbers are in the cache. Prices and their rises come by period and site.
pub struct TeamIterate<'a> {
    pub team: &'a Team<'a>,
    pub areas: GroupIterate<'a>,
    pub response: Response<'a>,
    /// Each area's reach along its predictor.
    pub predicted: Vec<Reach>,
    /// For each area, how many proofs have failed to make its bound tight.
    loose_bounds: Vec<usize>,
    /// And whether its steps have ever taken it out of its set.
    has_strayed: Vec<bool>,
}

/// The barrier to aim at, and the damping.
type Next = (f64, f64);

impl<'a> TeamIterate<'a> {
    pub fn new(
        team: &'a Team<'a>,
        prices: &[Vec<Complex>],
        next: Next,
        drifts: &mut [C64s],
    ) -> Self {
        let areas =
            GroupIterate::at_centres(&team.group, &team.offers(), team.series(prices), next.0);
        let bends = areas.bends();
        Self::of(team, areas, &bends, next, drifts)
    }

    /// Takes the marks by place among all areas. One with a new set catches up alone with where the last had got to,
    /// and one with no mark, with the grid's prices. Either then has at least the barrier that is given.
    pub fn resumed(
        team: &'a Team<'a>,
        prices: &[Vec<Complex>],
        (marks, least): (&[Option<Mark>], f64),
        next: Next,
        drifts: &mut [C64s],
    ) -> Self {
        let marks = Vec::from_iter(team.members.iter().map(|it| marks.get(it.index)?.as_ref()));
        let prices = team.series(prices);
        let felt = prices.iter().enumerate().map(|(period, own)| {
            let mark = |lane: usize| *marks.get(lane)?;
            pairs_by_lane(|lane| mark(lane).map_or(own.lane(lane), |it| it.prices[period]))
        });
        let barrier = |mark: &Option<&Mark>| mark.map_or(least, |it| it.barrier.max(least));
        let most = marks.iter().map(barrier).fold(0.0, f64::max);
        let mut areas = GroupIterate::at_centres(&team.group, &team.offers(), felt.collect(), most);
        let mut barriers = Vec::new();
        for (lane, (area, mark)) in team.members.iter().zip(&marks).enumerate() {
            let own = mark.filter(|it| it.is_of(area.set));
            own.inspect(|it| areas.go_to(lane, it));
            barriers.push(own.is_none().then(|| barrier(mark)));
        }
        let bends = areas.catch_up(barriers);
        areas.prices = prices;
        Self::of(team, areas, &bends, next, drifts)
    }

    /// In order of its members.
    pub fn marks(&self) -> Vec<Mark> {
        let barriers = self
            .predicted
            .iter()
            .map(|it| it.gap().now / it.gap().limits as f64);
        let sets = self.team.members.iter().map(|it| it.set);
        self.areas.marks(sets.zip(barriers))
    }

    fn of(
        team: &'a Team<'a>,
        mut areas: GroupIterate<'a>,
        bends: &Bends,
        next: Next,
        drifts: &mut [C64s],
    ) -> Self {
        let (response, predicted) = begin_step(&mut areas, bends, next, drifts);
        Self {
            team,
            areas,
            response,
            predicted,
            loose_bounds: vec![0; team.members.len()],
            has_strayed: vec![false; team.members.len()],
        }
    }

    /// Steps along the corrector. Returns each area's reach, and what it is then paid.
    pub fn advance(
        &mut self,
        rises: &[&[Complex]],
        prices: &[Vec<Complex>],
        next: Next,
        drifts: &mut [C64s],
    ) -> Vec<(Reach, f64)> {
        let (team, mut bends) = (self.team, Bends::default());
        let reaches = self
            .areas
            .step(&team.series(rises), BOUNDARY_SHARE, &mut bends);
        let reaches: Vec<_> = reaches.into_iter().flatten().map(whole).collect();
        self.areas.prices = team.series(prices);
        self.recentre(&reaches, &mut bends);
        (self.response, self.predicted) = begin_step(&mut self.areas, &bends, next, drifts);
        let payments = team.members.iter().zip(self.areas.payments().0);
        let costs = payments.map(|(area, payment)| payment + area.worth_on_plan());
        reaches.into_iter().zip(costs).collect()
    }

    /// The least that the areas could pay at these prices, and the same if each whose bound won't
    /// tighten is taken to do its best already. It then harms only its own share of the savings.
    pub fn least_cost(&mut self, prices: &[Vec<Complex>], care: Care) -> [f64; 2] {
        let may_restart = self.loose_bounds.iter().map(|it| *it < MOST_LOOSE_BOUNDS);
        let may_restart: Vec<_> = may_restart.collect();
        let own = std::mem::replace(&mut self.areas.prices, self.team.series(prices));
        let bounds = self
            .areas
            .least_costs(&self.team.offers(), care, &may_restart);
        self.areas.prices = own;
        let mut sums = [0.0; 2];
        for (lane, (area, least)) in self.team.members.iter().zip(bounds).enumerate() {
            let mut trusting = least.cost;
            self.loose_bounds[lane] += usize::from(!least.is_tight);
            if !least.is_tight && self.loose_bounds[lane] >= MOST_LOOSE_BOUNDS {
                let point = self.areas.point(lane);
                trusting = area.set.bill(&point, area.tariff, |t| prices[t][area.site]);
            }
            sums[0] += least.cost + area.worth_on_plan();
            sums[1] += trusting + area.worth_on_plan();
        }
        sums
    }

    pub fn show(&self, sentinel: impl Fn(usize, [[f64; 2]; 2])) {
        for (lane, area) in self.team.members.iter().enumerate() {
            let exchanges =
                (0..self.areas.prices.len()).map(|it| self.areas.exchange(it).lane(lane));
            sentinel(area.index, extremes(exchanges));
        }
    }

    /// Each area's cost and point, once it has answered these rises in price. One that has left its set goes back to its plan.
    pub fn settled(&mut self, rises: &[C64s]) -> Vec<(f64, Point)> {
        let changes = self.areas.system.answer(rises);
        let each = self.team.members.iter().enumerate().map(|(lane, area)| {
            let point = area.set.nudged(self.areas.point(lane), &changes.lane(lane));
            let point = area.set.publishable(point);
            self.has_strayed[lane] |= point.is_none();
            let point = point.unwrap_or_else(|| area.set.nearest().clone());
            (area.cost(&point), point)
        });
        each.collect()
    }

    pub fn doubtful(&self) -> impl Iterator<Item = usize> {
        let members = self.team.members.iter().enumerate();
        let is_doubtful = |lane: usize| self.loose_bounds[lane] > 0 || self.has_strayed[lane];
        members
            .filter(move |it| is_doubtful(it.0))
            .map(|it| it.1.index)
    }

    /// A short step leaves an area off centre, and its next steps short too. This mends that while
    /// its facets are in the cache, and with no work for the grid.
    fn recentre(&mut self, reaches: &[Reach], bends: &mut Bends) {
        let aim = |reach: &Reach| {
            let (gap, is_short) = (reach.gap(), reach.step().shorter() < OFF_CENTRE_STEPS[1]);
            is_short.then(|| Aim::centre(gap.mean()))
        };
        if reaches
            .iter()
            .any(|it| it.step().shorter() < OFF_CENTRE_STEPS[0])
        {
            self.areas.factor(bends, HOLDING_DAMPING);
            self.areas.take_aim(reaches.iter().map(aim).collect());
            self.areas.step(&[], CENTRING_SHARE, bends);
        }
    }
}

/// Factors the areas, takes their predictor, and aims them at the barrier. Sets their drifts, and
/// returns their response and their reaches along the predictor.
fn begin_step<'a>(
    areas: &mut GroupIterate<'a>,
    bends: &Bends,
    (barrier, damping): Next,
    drifts: &mut [C64s],
) -> (Response<'a>, Vec<Reach>) {
    areas.factor(bends, damping);
    let response = Response::new(&areas.system);
    areas.take_aim(vec![Some(Aim::default()); areas.count()]);
    let reaches = areas.predict().into_iter();
    let reaches: Vec<_> = reaches.map(|it| whole(it).within(BOUNDARY_SHARE)).collect();
    areas.take_aim(
        reaches
            .iter()
            .map(|it| Some(corrector(it, barrier)))
            .collect(),
    );
    areas.system.drift(drifts);
    (response, reaches)
}

/// An area whose numbers have broken stays where it is, and must not break the others' step.
fn whole(reach: Reach) -> Reach {
    if reach.gap().after.is_finite() {
        reach
    } else {
        Reach::IDLE
    }
}
