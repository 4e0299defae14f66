//! The day's problem, and what it costs with every area's setpoints given.

use std::collections::HashMap;

use grid::Complex;

use crate::area::{AreaSet, Point, Tariff, exchange_in};
use crate::audit::Stated;
use crate::crew::Crew;
use crate::joint::Joint;
use crate::leads::{Listener, Sentinel};
use crate::margin::stated;
use crate::network::{CLEAR_SHARE, Dispatch, Model, SLIGHT_SHARE, Site, weighed};
use crate::ramp::{Slopes, Warm, join, join_afresh};
use crate::secure::{dispatch_securely, dispatch_somehow, scout_plans};

use crate::conditions::Conditions;
use crate::{Area, Bus, Haste, HeadStart, Hurry, Offer, Rules, Transmission, Violations};

/// The day's worst violation may be this multiple of what it was, since each solve rounds it anew.
pub const AS_LARGE: f64 = 1.001;

pub struct Day<'a> {
    pub crew: &'a Crew,
    pub model: Model<'a>,
    pub outlooks: &'a [Conditions<'a>],
    pub slopes: Slopes<'a>,
    /// In order of site. Their stored energy has no worth yet.
    pub flexible: Vec<Flexible<'a>>,
    /// What the other areas exchange, for each period and site.
    pub fixed: Vec<Vec<Complex>>,
    /// By period, if it has contingencies that will be audited.
    pub misses: Vec<Stated>,
    /// Whether its plans are those that the areas would have with no orders. Such a day is only priced.
    pub ignores_orders: bool,
    /// Whether its search should keep a start for a later one, and who else is told of that.
    pub leaves_start: bool,
    pub rehearsal: Option<&'a HeadStart>,
    /// Who is told of the setpoints of these areas as soon as they are fixed.
    pub listener: Option<(&'a Listener, &'a [Area<'a>])>,
    pub sentinel: Option<&'a Sentinel>,
}

#[derive(Clone, Copy)]
pub struct Flexible<'a> {
    /// Its place among all areas.
    pub index: usize,
    pub site: usize,
    pub set: &'a AreaSet,
    pub tariff: Tariff,
}

impl Flexible<'_> {
    /// What its stores are worth on plan. Costs count from there.
    pub fn worth_on_plan(&self) -> f64 {
        self.tariff.stored * self.set.stored_mwh(self.set.nearest())
    }

    /// What it is paid for leaving its plan, and the worth of the stored energy that that uses up.
    pub fn cost(&self, point: &Point) -> f64 {
        self.set.payment(point, self.tariff) + self.worth_on_plan()
    }
}

/// A schedule, and the grid that carries it. Costs are for an hour a period.
#[derive(Clone)]
pub struct Candidate {
    /// By place among all areas. The other flexible areas are as near their plans as they can be.
    pub moved: Vec<(usize, Point)>,
    pub periods: Vec<Dispatch>,
    pub cost: f64,
    /// The areas' part of that, and the part of theirs which is the worth of stored energy used up.
    pub of_areas: f64,
    pub spent: f64,
    pub is_balanced: bool,
}

impl Candidate {
    /// Takes what the areas cost.
    pub fn new(periods: Vec<Dispatch>, of_areas: f64) -> Self {
        Self {
            moved: Vec::new(),
            cost: of_areas + periods.iter().map(|period| period.cost).sum::<f64>(),
            of_areas,
            spent: 0.0,
            is_balanced: periods.iter().all(|period| period.is_balanced),
            periods,
        }
    }

    /// Worse than any other.
    pub fn none() -> Self {
        Self {
            is_balanced: false,
            ..Self::new(Vec::new(), f64::INFINITY)
        }
    }

    /// One that balances is better than any that doesn't, and else the cheaper.
    pub fn is_better_than(&self, other: &Self) -> bool {
        (!self.is_balanced, self.cost) < (!other.is_balanced, other.cost)
    }

    pub fn or_better(self, other: Self) -> Self {
        if self.is_better_than(&other) {
            self
        } else {
            other
        }
    }

    /// By period and site.
    pub fn prices(&self) -> Vec<Vec<Complex>> {
        self.periods
            .iter()
            .map(|it| it.site_prices.clone())
            .collect()
    }

    /// The same setpoints, carried by these dispatches.
    pub fn with_periods(&self, periods: Vec<Dispatch>) -> Self {
        Self {
            moved: self.moved.clone(),
            spent: self.spent,
            ..Self::new(periods, self.of_areas)
        }
    }

    /// As if its generators had no ramps, so that it compares with periods that are solved alone.
    pub fn apart(mut self, model: &Model) -> Self {
        let mut periods = std::mem::take(&mut self.periods);
        periods
            .iter_mut()
            .for_each(|it| _ = it.forgive_ramps(model));
        self.with_periods(periods)
    }

    /// The part of the cost that is for violations.
    pub fn penalty(&self) -> f64 {
        self.periods.iter().map(|period| period.penalty).sum()
    }

    /// The part of the cost that is only for entering margins.
    pub fn for_margins(&self) -> f64 {
        self.periods.iter().map(Dispatch::for_all_margins).sum()
    }

    /// The part that is for passing guards, beyond their margins.
    pub fn for_guards(&self) -> f64 {
        let each = self.periods.iter();
        each.map(|it| it.insecurity - it.for_margins[1]).sum()
    }

    /// Whether it balances with no violation.
    pub fn is_lawful(&self) -> bool {
        self.is_balanced && self.periods.iter().all(Dispatch::is_lawful)
    }

    /// One period's avoidable violation counts, however large another's unavoidable one is.
    pub fn violates_less_than(&self, other: &Self) -> bool {
        let mut pairs = self.periods.iter().zip(&other.periods);
        // What stores only move to another period is no gain.
        let gain = other.penalty() - self.penalty();
        let is_less = pairs.any(|(own, other)| {
            gain.min(other.penalty - own.penalty) > own.gain_needed(other, CLEAR_SHARE)
        });
        self.is_balanced && (is_less || !other.is_balanced)
    }

    /// The least fall in the cost that could be clearly less violation of some limit, as far as a
    /// solve can resolve it.
    pub fn clear_gain(&self) -> f64 {
        let least = self
            .periods
            .iter()
            .filter_map(Dispatch::least_penalty)
            .reduce(f64::min);
        CLEAR_SHARE * least.unwrap_or(0.0).max(SLIGHT_SHARE * self.penalty())
    }

    /// Whether its published violations are larger, in all or at their worst.
    pub fn shows_more_than(&self, other: &Self) -> bool {
        let [(sum, worst), (other_sum, other_worst)] = [self, other].map(|it| {
            let periods = it.periods.iter().map(|it| it.state.violations);
            let worst = periods
                .clone()
                .fold(Violations::default(), Violations::worst);
            (periods.map(|it| weighed(&it)).sum::<f64>(), weighed(&worst))
        });
        sum > other_sum || worst > AS_LARGE * other_worst
    }

    /// In another model's money, and at its penalties.
    pub fn repriced(self, from: &Model, to: &Model) -> Self {
        let unit = from.money / to.money;
        let periods = self.periods.into_iter().map(|it| it.repriced(from, to));
        Self {
            moved: self.moved,
            spent: unit * self.spent,
            ..Self::new(periods.collect(), unit * self.of_areas)
        }
    }
}

/// What the flexible areas ask for leaving their plans, in the case's money.
pub struct AreaPrices {
    /// It sets the penalties, which no one area's price may do.
    pub median: f64,
    pub dearest: f64,
}

pub fn area_prices(areas: &[Area]) -> AreaPrices {
    let offers = areas.iter().filter_map(|area| match area.offer {
        Offer::Flexible { prices, .. } => Some(prices),
        Offer::Fixed(_) => None,
    });
    let mut prices: Vec<_> = offers.clone().map(|it| it.per_mwh).collect();
    prices.sort_by(f64::total_cmp);
    let median = prices.get(prices.len().saturating_sub(1) / 2);
    AreaPrices {
        median: median.copied().unwrap_or(0.0),
        dearest: offers.fold(0.0, |most, it| it.per_mwh.max(it.per_mvarh).max(most)),
    }
}

impl<'a> Day<'a> {
    pub fn new(
        crew: &'a Crew,
        grid: &'a Transmission,
        rules: &'a Rules,
        outlooks: &'a [Conditions<'a>],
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
                Offer::Flexible { set, prices } => {
                    let (off_plan, stored) = ([prices.per_mwh, prices.per_mvarh], 0.0);
                    let tariff = Tariff { off_plan, stored };
                    flexible.push(Flexible {
                        index,
                        site,
                        set,
                        tariff,
                    });
                }
                Offer::Fixed(setpoints) => {
                    for (sums, point) in fixed.iter_mut().zip(setpoints) {
                        sums[site] += Complex::new(point[0], point[1]);
                    }
                }
            }
        }
        // No dispatch serves what is held on a dead bus, and its penalty would hide smaller ones.
        crew.map(outlooks.iter().zip(&mut fixed), |(outlook, sums)| {
            let islands = grid.islands(outlook, &outlook.dc_ways_closed);
            let dead = sums
                .iter_mut()
                .zip(&sites)
                .filter(|it| islands[it.1.bus].is_none());
            dead.for_each(|it| *it.0 = Complex::ZERO);
        });
        let model = Model::new(
            grid,
            rules,
            outlooks,
            sites,
            area_prices(areas).median,
            strictness,
        );
        for area in &mut flexible {
            area.tariff.off_plan = area.tariff.off_plan.map(|price| price / model.money);
        }
        // A team then reads and writes few parts of each period's lists.
        flexible.sort_by_key(|area| area.site);
        let is_audited = |it: &Conditions| it.watch.is_some() && it.margins.are_needed();
        Self {
            misses: match outlooks.iter().any(is_audited) {
                true => stated(rules, outlooks.len(), areas),
                false => Vec::new(),
            },
            crew,
            slopes: Slopes::new(&model, outlooks),
            model,
            outlooks,
            flexible,
            fixed,
            ignores_orders: false,
            leaves_start: false,
            rehearsal: None,
            listener: None,
            sentinel: None,
        }
    }

    pub fn is_guarded(&self) -> bool {
        !self.model.rules.contingencies.is_empty()
    }

    pub fn has_margins(&self) -> bool {
        self.outlooks.iter().any(|it| it.margins.exist())
    }

    /// Whether it has guards already, from the last cycle or an earlier solve.
    pub fn is_taught(&self) -> bool {
        let mut watches = self.outlooks.iter().flat_map(|it| &it.watch);
        watches.any(|it| !it.guards().is_empty())
    }

    /// Whether the guards are fitted again only where they are unsafe.
    pub fn set_restless(&self, is_restless: bool) {
        let watches = self.outlooks.iter().flat_map(|it| &it.watch);
        watches.for_each(|it| it.set_restless(is_restless));
    }

    /// Whether steps of the whole day are so dear that each period takes its last ones alone.
    pub fn finishes_apart(&self) -> bool {
        self.is_intricate() && self.model.grid.is_large()
    }

    /// Each site's exchange in one period, from the fixed areas and these.
    pub fn exchanges<'p>(
        &self,
        period: usize,
        points: impl Iterator<Item = (usize, &'p Point)>,
    ) -> Vec<Complex> {
        let mut sums = self.fixed[period].clone();
        for (site, point) in points {
            sums[site] += exchange_in(point, period);
        }
        sums
    }

    /// Every area's setpoints, in the order in which the areas were given.
    pub fn setpoints(&self, areas: &[Area], moved: &[(usize, Point)]) -> Vec<Vec<Vec<f64>>> {
        let mut points = vec![None; areas.len()];
        for (index, point) in moved {
            points[*index] = Some(point);
        }
        self.crew
            .map(areas.iter().zip(points), |(area, point)| match area.offer {
                Offer::Flexible { set, .. } => set.setpoints(point.unwrap_or(set.nearest())),
                Offer::Fixed(setpoints) => setpoints.to_vec(),
            })
    }

    /// Whether its periods are solved as one even with the areas held, or checked against contingencies.
    pub fn is_intricate(&self) -> bool {
        self.is_guarded() || self.slopes.can_bind
    }

    /// Guards leave the generators too little room to get within their ramps from where they would be without.
    pub fn joins_afresh(&self) -> bool {
        self.is_guarded() && self.slopes.can_bind
    }

    /// What the flexible areas cost as near their plans as their sets allow, with no grid yet.
    pub fn plans(&self) -> Candidate {
        let costs = self
            .crew
            .map(&self.flexible, |it| it.cost(it.set.nearest()));
        Candidate::new(Vec::new(), costs.iter().sum())
    }

    /// The schedule that holds them there, and a warm start.
    pub fn on_plan(&self, haste: Hurry) -> (Candidate, Warm<'_>) {
        let held = self.plans();
        if self.joins_afresh() {
            scout_plans(self, 0.0, haste);
            return join_afresh(self, &held, &|| self.plans_apart(haste), haste);
        }
        let solved = dispatch_securely(self, Joint::warmth(self), haste);
        let (periods, starts) = solved.into_iter().unzip();
        join(self, held.with_periods(periods), starts, haste)
    }

    /// Each period's conditions, with its exchanges on plan.
    pub fn planned_periods(&self) -> impl Iterator<Item = (&'a Conditions<'a>, Vec<Complex>)> {
        self.outlooks.iter().zip(self.exchanges_with(&[]))
    }

    /// The quickest that balances: each period on plan and on its own, with its guards as they are.
    pub fn plans_apart(&self, haste: Hurry) -> Vec<Dispatch> {
        let problems = self.planned_periods();
        self.crew.map(problems, |(outlook, exchanges)| {
            dispatch_somehow(&self.model, outlook, &exchanges, haste)
        })
    }

    /// Solves again each period in which the plans break a limit, if there is time.
    pub fn on_plan_again(&self, on_plan: Candidate, haste: Hurry) -> Option<Candidate> {
        let problems = self.planned_periods();
        let periods = self.crew.map(
            problems.zip(on_plan.periods),
            |((outlook, exchanges), was)| {
                if was.is_lawful() {
                    return Some(was);
                }
                let found = (haste() == Haste::None)
                    .then(|| self.model.dispatch(outlook, &exchanges, 0.0).0)?;
                Some(if found.is_better_than(&was) {
                    found
                } else {
                    was
                })
            },
        );
        Some(Candidate::new(
            periods.into_iter().collect::<Option<_>>()?,
            on_plan.of_areas,
        ))
    }

    /// For each period and site, with the other flexible areas as near their plans as they can be.
    pub fn exchanges_with(&self, moved: &[(usize, Point)]) -> Vec<Vec<Complex>> {
        let moved: HashMap<_, _> = moved.iter().map(|(index, point)| (*index, point)).collect();
        let plan = |set: &'a AreaSet| {
            let unordered = set.unordered().filter(|_| self.ignores_orders);
            unordered.unwrap_or(set.nearest())
        };
        let point = |it: &Flexible<'a>| moved.get(&it.index).copied().unwrap_or(plan(it.set));
        let points: Vec<_> = self
            .flexible
            .iter()
            .map(|it| (it.site, point(it)))
            .collect();
        self.crew.map(0..self.outlooks.len(), |period| {
            self.exchanges(period, points.iter().copied())
        })
    }
}
