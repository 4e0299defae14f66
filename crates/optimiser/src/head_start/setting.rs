//! What a rehearsal took the day to be, and whether another day is enough like it.

use grid::Complex;
use summary::Digest;

use crate::conditions::Conditions;
use crate::day::Day;
use crate::{Problem, Rules, straight};

/// The most that a period's plans and loads may differ by, over all buses, as a share of its whole load.
const MOST_CHANGE: f64 = 0.01;
/// The same for the last period. Until the areas' new plans come it is a copy of the one before, and by day those differ by up to 1.5%.
const MOST_CHANGE_AT_END: f64 = 0.03;
/// At any one site the plans may differ by this multiple of the largest that it really has, and this share of the whole load.
const MOST_AT_A_SITE: [f64; 2] = [2.0, 1e-3];
/// The most that the unit of money may differ by, as a share.
const MOST_IN_MONEY: f64 = 0.05;

pub struct Setting {
    case: Digest,
    rules: Rules,
    /// With the margins that it kept.
    pub outlooks: Vec<Conditions<'static>>,
    pub is_slow: bool,
    sites: Vec<usize>,
    can_ramps_bind: bool,
    money: f64,
    /// By period and site.
    plans: Vec<Vec<Complex>>,
}

impl Setting {
    pub fn of(day: &Day) -> Self {
        Self {
            case: day.model.grid.digest(),
            rules: Rules {
                carried: None,
                ..day.model.rules.clone()
            },
            outlooks: day.outlooks.iter().map(Conditions::owned).collect(),
            sites: day.model.sites.iter().map(|it| it.bus).collect(),
            is_slow: straight::suits(day),
            can_ramps_bind: day.slopes.can_bind,
            money: day.model.money,
            plans: day.exchanges_with(&[]),
        }
    }

    pub fn has_equipment_of(&self, problem: Problem) -> bool {
        let ramps = |it: &Rules| Vec::from_iter(it.ramps.iter().map(|it| (it.generator, it.mw)));
        let mut outlooks = self.outlooks.iter().zip(problem.outlooks);
        self.case == problem.grid.digest()
            && self.rules.contingencies == problem.rules.contingencies
            && self.rules.responses == problem.rules.responses
            && ramps(&self.rules) == ramps(problem.rules)
            && self.outlooks.len() == problem.outlooks.len()
            && outlooks.all(|(own, other)| {
                own.has_equipment_of(&other.into()) && own.unsupplied == other.unsupplied
            })
    }

    /// Takes a day with the same equipment. A false or lost plan shows here.
    pub fn is_much_like(&self, day: &Day) -> bool {
        let (grid, sites) = (day.model.grid, day.model.sites.iter().map(|it| it.bus));
        if !sites.eq(self.sites.iter().copied())
            || day.slopes.can_bind != self.can_ramps_bind
            || (day.model.money / self.money - 1.0).abs() > MOST_IN_MONEY
        {
            return false;
        }
        let plans = day.exchanges_with(&[]);
        let largest = |site: usize| {
            plans
                .iter()
                .map(|it| it[site].l1_norm())
                .fold(0.0, f64::max)
        };
        let most = Vec::from_iter((0..self.sites.len()).map(|it| MOST_AT_A_SITE[0] * largest(it)));
        let shares = day.crew.map(0..plans.len(), |period| {
            let outlooks = [&self.outlooks[period], &day.outlooks[period]];
            let [were, loads] = outlooks.map(|it| grid.loads(it));
            let (mut change, mut whole) = (0.0, f64::MIN_POSITIVE);
            let at_sites = self.plans[period].iter().zip(&plans[period]);
            for (was, now) in were.iter().zip(&loads).chain(at_sites.clone()) {
                change += (now.re - was.re).abs();
                whole += now.re.abs();
            }
            for row in 0..grid.case().generators.len() {
                let [was, now] = outlooks.map(|it| it.finite_output_range(grid.case(), row));
                change += (now[0] - was[0]).abs().max((now[1] - was[1]).abs());
                if let [Some(old), Some(new)] = outlooks.map(|it| it.bid(row)) {
                    let prices = (new.price_up - old.price_up).abs()
                        + (new.price_down - old.price_down).abs();
                    let share = prices / (old.dearest() + new.dearest()).max(f64::MIN_POSITIVE);
                    change += (new.plan_mw - old.plan_mw).abs() + share * (now[1] - now[0]);
                }
            }
            let is_sane = (at_sites.zip(&most)).all(|((was, now), most)| {
                (now - was).l1_norm() <= most + MOST_AT_A_SITE[1] * whole
            });
            if is_sane {
                change / whole
            } else {
                f64::INFINITY
            }
        });
        shares.split_last().is_some_and(|(last, others)| {
            *last <= MOST_CHANGE_AT_END && others.iter().all(|it| *it <= MOST_CHANGE)
        })
    }
}
