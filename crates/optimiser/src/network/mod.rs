//! One period of the transmission grid, as an AC optimal power flow.

mod block;
mod bold;
mod bottleneck;
mod dead;
mod descent;
mod dispatch;
mod flat;
mod flow;
mod guard;
mod iterate;
mod lesser;
mod node;
mod output;
mod paths;
mod review;
mod saved;
mod settle;
mod state;
mod tolls;
mod turn;
mod wide;

pub(crate) use bold::Bold;
pub(crate) use dispatch::{Dispatch, PENALTY_LEFT, Solved, keep_better};
pub(crate) use iterate::GridIterate;
pub(crate) use lesser::{CLEAR_SHARE, SLIGHT_SHARE};
pub(crate) use saved::Saved;
pub(crate) use state::weighed;
pub(crate) use tolls::{Taps, Tolled};

use crate::barrier::{Aim, Step};
use crate::conditions::Conditions;
use crate::lanes::LANES;
use crate::{Bus, GridState, Outlook, Rules, Transmission};

/// A solve has its own unit of money, in which the price that sets the penalties is this. Its floors,
/// dampings and first barriers then mean the same, whatever unit the case and the areas use.
const REFERENCE_PRICE: f64 = 100.0;
/// A stricter solve than this takes a larger unit, so that its penalties don't drown in rounding.
const MOST_STRICTNESS: f64 = 1e3;

/// The MVA of overload that count as much as a MW unserved, and as a per unit of voltage.
const UNSERVED_WEIGHT: f64 = 10.0;
const VOLTAGE_WEIGHT: f64 = 500.0;
/// The same for a MW past a ramp. Serving a MW may pass two, which must cost less than not serving it.
const RAMP_WEIGHT: f64 = 3.0;

/// A guard's penalty, as a multiple of the price that sets the others.
const INSECURE_PRICES: f64 = 10.0;
/// Of a slack and its multiplier, as a share of the step's target.
const LEAST_PRODUCT: f64 = 0.1;

/// A bus where areas connect.
pub(crate) struct Site {
    pub bus: usize,
    /// The voltages that all of its areas can take.
    pub supply_pu: [f64; 2],
}

/// What an hour of each kind of violation costs. They are far above any ordinary price, and a
/// [strict solve](crate::least) raises them where relief may be dearer still.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Penalties {
    pub overload_per_mva: f64,
    pub unserved_per_mw: f64,
    pub voltage_per_pu: f64,
    /// For each guard. It counts as a real cost, which a strict solve doesn't raise, so it never justifies a violation.
    pub insecure_per_mva: f64,
    pub ramp_per_mw: f64,
}

impl Penalties {
    fn over(self, other: Self) -> f64 {
        self.overload_per_mva / other.overload_per_mva
    }
}

/// What all periods share.
pub(crate) struct Model<'a> {
    pub grid: &'a Transmission,
    pub rules: &'a Rules,
    pub sites: Vec<Site>,
    pub penalties: Penalties,
    /// The case's money in each of the solve's own.
    pub money: f64,
    /// The highest price of any generator.
    pub dearest_mwh: f64,
    /// What the ordinary penalties were multiplied by.
    pub strictness: f64,
}

/// In the case's money: the dearest generator's price, and the one that sets the penalties.
pub(crate) fn reference_prices(
    grid: &Transmission,
    outlooks: &[Conditions],
    area_price: f64,
) -> (f64, f64) {
    let prices = [grid.dearest_mwh(outlooks), area_price];
    let dearest = prices.into_iter().find(|it| *it > 0.0).unwrap_or(1.0);
    (dearest, dearest.max(area_price))
}

impl<'a> Model<'a> {
    /// `area_price` is what most areas ask for leaving their plans, in the case's money.
    pub fn new(
        grid: &'a Transmission,
        rules: &'a Rules,
        outlooks: &[Conditions],
        sites: Vec<Site>,
        area_price: f64,
        strictness: f64,
    ) -> Self {
        let (dearest, reference) = reference_prices(grid, outlooks, area_price);
        let money = reference / REFERENCE_PRICE * (strictness / MOST_STRICTNESS).max(1.0);
        let overload_per_mva = 50.0 * strictness * reference / money;
        let penalties = Penalties {
            overload_per_mva,
            unserved_per_mw: UNSERVED_WEIGHT * overload_per_mva,
            voltage_per_pu: VOLTAGE_WEIGHT * overload_per_mva,
            insecure_per_mva: INSECURE_PRICES * reference / money,
            ramp_per_mw: RAMP_WEIGHT * overload_per_mva,
        };
        Self {
            grid,
            rules,
            sites,
            penalties,
            money,
            dearest_mwh: dearest / money,
            strictness,
        }
    }

    /// For each bus, the voltages that it and its areas can take.
    fn voltage_ranges(&self, outlook: &Outlook) -> Vec<[f64; 2]> {
        let supplies = self.sites.iter().map(|it| (Bus(it.bus), it.supply_pu));
        self.grid.voltage_ranges(outlook, supplies)
    }

    /// What no product may be left under after this step. A limit that cuts one step short would otherwise
    /// cut the next a hundred times shorter, until its numbers broke. A small grid with no guards gets out of that by itself.
    pub fn least_product(&self, aim: Aim, step: Step) -> f64 {
        let may_jam = self.grid.is_large() || !self.rules.contingencies.is_empty();
        f64::from(may_jam && step.shorter() < 1.0) * LEAST_PRODUCT * aim.target
    }

    /// About how many products of a slack and a multiplier one period has.
    pub fn limits(&self) -> usize {
        let sides = self.grid.groups.iter().map(|it| it.angle_limits.len());
        8 * self.grid.buses.len() + 4 * self.grid.branches.len() + 2 * LANES * sides.sum::<usize>()
    }
}
