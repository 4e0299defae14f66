//! The day's problem, and what it costs with every area's setpoints given.

use grid::Complex;

use crate::area::{AreaSet, Group, Point, grouped};
use crate::crew::Crew;
use crate::lanes::*;
use crate::network::{Dispatch, GridIterate, Model, Site};
use crate::{Area, Bus, GridState, Offer, Outlook, Transmission};

pub struct Day<'a> {
    pub crew: &'a Crew,
    pub model: Model<'a>,
    pub outlooks: &'a [Outlook],
    pub teams: Vec<Team<'a>>,
    /// What the other areas exchange, for each period and site.
    pub fixed: Vec<Vec<Complex>>,
}

#[derive(Clone, Copy)]
pub struct Flexible<'a> {
    /// Its place among all areas.
    pub index: usize,
    pub site: usize,
    pub set: &'a AreaSet,
    pub price: f64,
}

impl Flexible<'_> {
    /// What the area is paid for leaving its plan.
    pub fn payment(&self, point: &Point) -> f64 {
        self.price * self.set.off_plan_mw(point)
    }
}

/// Flexible areas that are worked on together, an area to a lane.
pub struct Team<'a> {
    pub members: Vec<Flexible<'a>>,
    pub group: Group<'a>,
    /// Each member's site. The spare lanes have the one past the last.
    sites: Places,
}

impl<'a> Team<'a> {
    fn new(members: Vec<Flexible<'a>>, spare: usize) -> Self {
        let sites = std::array::from_fn(|lane| members.get(lane).map_or(spare, |a| a.site) as u32);
        let group = Group::new(members.iter().map(|area| &area.set.shape).collect());
        Self {
            members,
            group,
            sites,
        }
    }

    /// Each member's set, and its price for leaving the plan.
    pub fn offers(&self) -> Vec<(&'a AreaSet, f64)> {
        let members = self.members.iter();
        members.map(|area| (area.set, area.price)).collect()
    }

    /// For each period, the members' part of a list by site.
    pub fn series(&self, periods: &[impl AsRef<[Complex]>]) -> Vec<C64s> {
        let lanes = |by_site: &[Complex]| {
            let value = |lane: usize| by_site.get(self.sites[lane] as usize).copied();
            pairs_by_lane(|lane| value(lane).unwrap_or_default())
        };
        periods.iter().map(|list| lanes(list.as_ref())).collect()
    }
}

/// A schedule, and the grid that carries it. Costs are for an hour a period.
#[derive(Clone)]
pub struct Candidate {
    /// For each flexible area, in the teams' order.
    pub points: Vec<Point>,
    pub periods: Vec<Dispatch>,
    pub cost: f64,
    pub is_balanced: bool,
}

impl Candidate {
    /// The part of the cost that is for violations.
    pub fn penalty(&self) -> f64 {
        self.periods.iter().map(|period| period.penalty).sum()
    }

    /// Whether it balances with no violation.
    pub fn is_lawful(&self) -> bool {
        self.is_balanced && self.periods.iter().all(|it| it.state.violations.is_none())
    }

    pub fn into_states(self) -> Vec<GridState> {
        let periods = self.periods.into_iter();
        periods.map(|period| period.state).collect()
    }
}

impl<'a> Day<'a> {
    pub fn new(
        crew: &'a Crew,
        grid: &'a Transmission,
        outlooks: &'a [Outlook],
        areas: &[Area<'a>],
        strictness: f64,
    ) -> Self {
        let mut buses: Vec<Bus> = areas.iter().map(|area| area.bus).collect();
        buses.sort_unstable();
        buses.dedup();
        let any_voltage = [0.0, f64::INFINITY];
        let mut sites: Vec<_> = buses
            .iter()
            .map(|bus| Site {
                bus: bus.0,
                supply_pu: any_voltage,
            })
            .collect();
        let mut flexible = Vec::new();
        let mut fixed = vec![vec![Complex::ZERO; sites.len()]; outlooks.len()];
        for (index, area) in areas.iter().enumerate() {
            let site = buses.partition_point(|bus| *bus < area.bus);
            let ([low, high], range) = (
                area.supply_pu.unwrap_or(any_voltage),
                &mut sites[site].supply_pu,
            );
            *range = [range[0].max(low), range[1].min(high)];
            match area.offer {
                Offer::Flexible {
                    set,
                    price_per_mwh: price,
                } => flexible.push(Flexible {
                    index,
                    site,
                    set,
                    price,
                }),
                Offer::Fixed(setpoints) => {
                    for (sums, point) in fixed.iter_mut().zip(setpoints) {
                        sums[site] += Complex::new(point[0], point[1]);
                    }
                }
            }
        }
        // The median, so that no one area's price sets the penalties.
        let mut prices: Vec<_> = flexible.iter().map(|area| area.price).collect();
        prices.sort_by(f64::total_cmp);
        let price = prices.get(prices.len().saturating_sub(1) / 2);
        let model = Model::new(grid, sites, price.copied().unwrap_or(0.0), strictness);
        // A team then reads and writes few parts of each period's lists.
        flexible.sort_by_key(|area| area.site);
        let teams = grouped(flexible, |area| &area.set.shape);
        let teams = crew.map(teams, |members| Team::new(members, model.sites.len()));
        Self {
            crew,
            model,
            outlooks,
            teams,
            fixed,
        }
    }

    pub fn flexible(&self) -> impl Iterator<Item = &Flexible<'a>> {
        self.teams.iter().flat_map(|team| &team.members)
    }

    /// Sums each team's lanes by their members' sites.
    pub fn by_site<'v>(&self, teams: impl Iterator<Item = &'v C64s>) -> Vec<Complex> {
        // Other cores wrote these, and a tight loop fetches many at once.
        let values: Vec<C64s> = teams.copied().collect();
        let mut sums = vec![Complex::ZERO; self.model.sites.len() + 1];
        for (team, values) in self.teams.iter().zip(&values) {
            for (lane, &site) in team.sites.iter().enumerate() {
                sums[site as usize] += values.lane(lane);
            }
        }
        sums.pop();
        sums
    }

    /// Each site's exchange in one period, given each flexible area's point.
    pub fn exchanges(&self, points: &[Point], period: usize) -> Vec<Complex> {
        let mut sums = self.fixed[period].clone();
        for (area, point) in self.flexible().zip(points) {
            sums[area.site] += point[period / LANES].exchange(period % LANES);
        }
        sums
    }

    /// Every area's setpoints, in the order in which the areas were given.
    pub fn setpoints(&self, areas: &[Area], points: &[Point]) -> Vec<Vec<Vec<f64>>> {
        let fixed = |area: &Area| match area.offer {
            Offer::Flexible { .. } => Vec::new(),
            Offer::Fixed(setpoints) => setpoints.to_vec(),
        };
        let mut setpoints: Vec<_> = areas.iter().map(fixed).collect();
        let unpack = |(area, point): (&Flexible, &Point)| (area.index, area.set.setpoints(point));
        for (index, found) in self.crew.map(self.flexible().zip(points), unpack) {
            setpoints[index] = found;
        }
        setpoints
    }

    /// Every area as near its plan as its set allows. Also returns a warm start for each period.
    pub fn on_plan(&self, warmth: f64) -> (Candidate, Vec<GridIterate<'_>>) {
        let points: Vec<Point> = self
            .flexible()
            .map(|area| area.set.nearest.clone())
            .collect();
        let solve = |(period, outlook)| {
            self.model
                .dispatch(outlook, &self.exchanges(&points, period), warmth)
        };
        let (periods, starts) = self
            .crew
            .map(self.outlooks.iter().enumerate(), solve)
            .into_iter()
            .unzip();
        (self.candidate(points, periods), starts)
    }

    pub fn candidate(&self, points: Vec<Point>, periods: Vec<Dispatch>) -> Candidate {
        let payments = self
            .flexible()
            .zip(&points)
            .map(|(area, point)| area.payment(point));
        Candidate {
            cost: payments
                .chain(periods.iter().map(|period| period.cost))
                .sum(),
            is_balanced: periods.iter().all(|period| period.is_balanced),
            points,
            periods,
        }
    }
}
