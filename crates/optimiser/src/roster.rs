//! The flexible areas in their teams, and what their stored energy is worth.

use grid::{Complex, PERIOD_HOURS};

use crate::area::{AreaSet, Group, Tariff, grouped};
use crate::day::{Day, Flexible};
use crate::lanes::*;

/// A cheap period and a dear one are this share of the way from each end of the day's prices.
const PRICE_QUANTILE: f64 = 0.1;
/// Stored energy is never worth less than this share of the dearest generator's price, or nothing
/// would keep a schedule from wasting it.
const LEAST_WORTH: f64 = 0.01;

pub struct Roster<'a> {
    pub day: &'a Day<'a>,
    pub teams: Vec<Team<'a>>,
    /// By site, what a MWh left in store is worth.
    pub worths: Vec<f64>,
}

/// Flexible areas that are worked on together, an area to a lane.
pub struct Team<'a> {
    pub members: Vec<Flexible<'a>>,
    pub group: Group<'a>,
    /// Each member's site. The spare lanes have the one past the last.
    pub sites: Places,
}

impl<'a> Team<'a> {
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

impl<'a> Roster<'a> {
    /// Takes the prices, by period and site, that set what stored energy is worth.
    pub fn new(day: &'a Day<'a>, prices: &[Vec<Complex>]) -> Self {
        Self::apart_by(day, prices, |_| true)
    }

    /// The same, with areas of each kind kept together.
    pub fn apart_by(
        day: &'a Day<'a>,
        prices: &[Vec<Complex>],
        kind: impl Fn(&Flexible) -> bool,
    ) -> Self {
        let sites = day.model.sites.len();
        let mut worths = worths(day, prices);
        let mut areas = day.flexible.clone();
        for area in &mut areas {
            let settled = day.outlooks[0].margins.worths.get(area.index);
            settled.inspect(|it| worths[area.site] = *it / day.model.money);
            area.tariff.stored = worths[area.site] / PERIOD_HOURS;
        }
        areas.sort_by_key(kind);
        let teams = day
            .crew
            .map(grouped(areas, |it| &it.set.shape), |members| Team {
                sites: std::array::from_fn(|lane| {
                    members.get(lane).map_or(sites, |it| it.site) as u32
                }),
                group: Group::new(members.iter().map(|area| &area.set.shape).collect()),
                members,
            });
        Self { day, teams, worths }
    }

    pub fn members(&self) -> impl Iterator<Item = &Flexible<'a>> {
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
}

/// By site, what a MWh left in store is worth at these prices of some periods.
pub fn worths(day: &Day, prices: &[Vec<Complex>]) -> Vec<f64> {
    let ordinary = day.model.grid.ordinary_mwh(day.outlooks) / day.model.money;
    let dearest = if ordinary > 0.0 {
        ordinary
    } else {
        day.model.dearest_mwh
    };
    day.crew.map(0..day.model.sites.len(), |site| {
        let prices = prices.iter().map(|it| it[site].re);
        worth(prices.collect(), dearest)
    })
}

/// What a MWh that is left in store is worth, given a site's prices on plan: halfway between a
/// cheap period's and a dear one's. An area then sells its stock, or buys more, only where a whole
/// cycle would pay.
fn worth(mut prices: Vec<f64>, dearest: f64) -> f64 {
    prices.sort_by(f64::total_cmp);
    let from_end = (PRICE_QUANTILE * prices.len() as f64) as usize;
    let middle = 0.5 * (prices[from_end] + prices[prices.len() - 1 - from_end]);
    // Above the dearest, prices are penalties or a reserve's, which say nothing of tomorrow.
    middle.min(dearest).max(LEAST_WORTH * dearest)
}
