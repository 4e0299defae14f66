//! Which areas take part in the solve, and what their stored energy is worth.
//!
//! Most areas ask more for leaving their plans than most days' prices offer. Those that are proven
//! to do best on plan rest there, and cost the solve nothing.

use grid::{Complex, PERIOD_HOURS};

use crate::area::{AreaSet, Group, GroupIterate, Least, Tariff, grouped};
use crate::day::{Candidate, Day, Flexible};
use crate::lanes::*;

/// An area rests if the prices on plan would use at most this share of its tariff. The rest of it
/// is left for the prices to move.
const RESTING_SHARE: f64 = 0.85;
/// A cheap period and a dear one are this share of the way from each end of the day's prices.
const PRICE_QUANTILE: f64 = 0.1;
/// Stored energy is never worth less than this share of the dearest generator's price, or nothing
/// would keep a schedule from wasting it.
const LEAST_WORTH: f64 = 0.01;

pub struct Roster<'a> {
    pub day: &'a Day<'a>,
    pub teams: Vec<Team<'a>>,
    pub resting: Vec<Flexible<'a>>,
    /// What all but the teams exchange, for each period and site.
    pub held: Vec<Vec<Complex>>,
    /// What the resting areas cost.
    pub resting_cost: f64,
}

/// Flexible areas that are worked on together, an area to a lane.
pub struct Team<'a> {
    pub members: Vec<Flexible<'a>>,
    pub group: Group<'a>,
    /// Each member's site. The spare lanes have the one past the last.
    pub sites: Places,
}

impl<'a> Team<'a> {
    fn form(day: &Day, areas: Vec<Flexible<'a>>) -> Vec<Self> {
        day.crew
            .map(grouped(areas, |area| &area.set.shape), |members| {
                let site = |lane: usize| {
                    members
                        .get(lane)
                        .map_or(day.model.sites.len(), |it| it.site)
                };
                Self {
                    sites: std::array::from_fn(|lane| site(lane) as u32),
                    group: Group::new(members.iter().map(|area| &area.set.shape).collect()),
                    members,
                }
            })
    }

    pub fn offers(&self) -> Vec<(&'a AreaSet, Tariff)> {
        self.members.iter().map(|it| (it.set, it.tariff)).collect()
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

/// The resting areas' part of the lower bound.
#[derive(Default)]
pub struct RestingBound {
    pub cost: f64,
    /// How much less than their bills that is: for those still proven to rest, and for the others.
    pub rounding: f64,
    pub regret: f64,
}

impl<'a> Roster<'a> {
    /// An area rests only if each of `forecasts` lets it, and `may_rest` says so.
    pub fn new(
        day: &'a Day<'a>,
        worths: &[f64],
        forecasts: &[Vec<Vec<Complex>>],
        may_rest: bool,
    ) -> Self {
        let sorted = day.crew.map(&day.flexible, |&(mut area)| {
            area.tariff.stored = worths[area.site] / PERIOD_HOURS;
            let lets_rest = |prices: &Vec<Vec<Complex>>| {
                let tariff = (area.tariff, RESTING_SHARE);
                area.set
                    .bill_at_rest(tariff, |t| prices[t][area.site])
                    .is_some()
            };
            let rests = may_rest && forecasts.iter().all(lets_rest);
            (area, rests.then(|| area.cost(area.set.nearest())))
        });
        let those = |rest: bool| {
            sorted
                .iter()
                .filter(move |it| it.1.is_some() == rest)
                .map(|it| it.0)
        };
        let resting: Vec<_> = those(true).collect();
        let held = day.crew.map(0..day.outlooks.len(), |period| {
            day.exchanges(period, resting.iter().map(|it| (it.site, it.set.nearest())))
        });
        Self {
            day,
            teams: Team::form(day, those(false).collect()),
            resting,
            held,
            resting_cost: sorted.iter().filter_map(|it| it.1).sum(),
        }
    }

    pub fn active(&self) -> impl Iterator<Item = &Flexible<'a>> {
        self.teams.iter().flat_map(|team| &team.members)
    }

    /// Sums each team's lanes by their members' sites.
    pub fn by_site(&self, teams: impl Iterator<Item = C64s>) -> Vec<Complex> {
        // Other cores wrote these, and a tight loop fetches many at once.
        let values: Vec<C64s> = teams.collect();
        let mut sums = vec![Complex::ZERO; self.day.model.sites.len() + 1];
        for (team, values) in self.teams.iter().zip(&values) {
            for (lane, &site) in team.sites.iter().enumerate() {
                sums[site as usize] += values.lane(lane);
            }
        }
        sums.pop();
        sums
    }

    /// The least that the resting areas could pay. One whose proof doesn't reach these prices is
    /// solved for them, down to this barrier.
    pub fn resting_bound(&self, prices: &[Vec<Complex>], barrier: f64) -> RestingBound {
        let crew = self.day.crew;
        let bill = |it: &Flexible| {
            it.set
                .bill(it.set.nearest(), it.tariff, |t| prices[t][it.site])
        };
        let proven = crew.map(&self.resting, |it| {
            let least = it
                .set
                .bill_at_rest((it.tariff, 1.0), |t| prices[t][it.site]);
            (least, bill(it))
        });
        let (mut bound, mut stirred) = (RestingBound::default(), Vec::new());
        for (area, (least, bill)) in self.resting.iter().zip(proven) {
            bound.cost += bill + area.worth_on_plan();
            match least {
                Some(least) => bound.rounding += bill - least,
                None => stirred.push(*area),
            }
        }
        let regrets = crew.map(Team::form(self.day, stirred), |team| {
            let mut bounds = vec![Least::UNKNOWN; team.members.len()];
            let (sets, barriers) = (team.offers(), vec![Some(barrier); bounds.len()]);
            GroupIterate::bound_afresh(
                &team.group,
                (&sets, team.series(prices)),
                &barriers,
                &mut bounds,
            );
            let members = team.members.iter().zip(bounds);
            members
                .map(|(area, least)| bill(area) - least.cost)
                .sum::<f64>()
        });
        bound.regret = regrets.iter().sum();
        bound.cost -= bound.rounding + bound.regret;
        bound
    }
}

/// What a MWh that is left in store is worth at each site: halfway between a cheap period's price
/// and a dear one's. An area then sells its stock, or buys more, only where a whole cycle would pay.
pub fn worths(day: &Day, on_plan: &Candidate) -> Vec<f64> {
    let dearest = day.model.dearest_mwh;
    day.crew.map(0..day.model.sites.len(), |site| {
        let mut prices: Vec<_> = on_plan
            .periods
            .iter()
            .map(|it| it.site_prices[site].re)
            .collect();
        prices.sort_by(f64::total_cmp);
        let from_end = (PRICE_QUANTILE * prices.len() as f64) as usize;
        let middle = 0.5 * (prices[from_end] + prices[prices.len() - 1 - from_end]);
        // Above the dearest, prices are penalties, which say nothing of tomorrow.
        middle.min(dearest).max(LEAST_WORTH * dearest)
    })
}
