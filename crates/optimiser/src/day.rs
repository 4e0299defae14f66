//! From areas and the grid's outlook to setpoints, with their cost and a bound on it.

use grid::{Complex, PERIOD_HOURS};
use rayon::prelude::*;
use summary::Costs;

use crate::area::{AreaSet, Point};
use crate::barrier::Newton;
use crate::joint::{Joint, Member};
use crate::network::{GridIterate, GridState, Model, Site, Violations};
use crate::{Bus, Outlook, Transmission};

const MOST_STEPS: usize = 50;
const MOST_SETTLING_STEPS: usize = 4;
/// The share of the possible savings that the optimiser may leave unproven.
const SAVINGS_LEFT: f64 = 1e-3;
/// Below this share of the whole cost, differences are rounding.
const COST_RESOLUTION: f64 = 1e-7;

/// One area, as the scheduler sees it. It has one period for each outlook.
#[derive(Clone, Copy)]
pub struct Area<'a> {
    pub bus: Bus,
    /// The transmission voltages at which its tap changer keeps its band.
    pub supply_pu: Option<[f64; 2]>,
    pub offer: Offer<'a>,
}

#[derive(Clone, Copy)]
pub enum Offer<'a> {
    Flexible {
        set: &'a AreaSet,
        price_per_mwh: f64,
    },
    /// Setpoints that can't be changed, such as a fallback. Each starts with P and Q.
    Fixed(&'a [Vec<f64>]),
}

/// How the optimiser ended. In every case each setpoint lies in its set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Optimal,
    /// It ran out of time or steps. The costs show how far from the optimum it may be.
    Stopped,
    /// Some period's AC equations don't balance. `unserved_mva` says by how much.
    Unbalanced,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub ending: Ending,
    /// For each area and period, a value for each column.
    pub setpoints: Vec<Vec<Vec<f64>>>,
    pub periods: Vec<GridState>,
    pub costs: Costs,
    pub violations: Violations,
    /// Newton steps of the whole day, and conjugate-gradient rounds within them.
    pub steps: usize,
    pub rounds: usize,
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Costs {
            cost,
            cost_on_plan,
            cost_lower_bound,
            ..
        } = self.costs;
        writeln!(
            out,
            "cost {cost:.2}, on plan {cost_on_plan:.2}, lower bound {cost_lower_bound:.2}"
        )?;
        writeln!(out, "{:?}", self.violations)?;
        let kept = (cost_on_plan - cost) / (cost_on_plan - cost_lower_bound);
        write!(
            out,
            "{:?} after {} steps and {} rounds: savings kept {kept:.5}",
            self.ending, self.steps, self.rounds
        )
    }
}

/// Minimises the cost of generation plus each area's price for leaving its plan.
///
/// Work is spread over the current rayon pool. Soon after `should_stop` says so, it returns the
/// best schedule that it has.
pub fn optimise(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    should_stop: &(dyn Fn() -> bool + Sync),
) -> Outcome {
    let (model, sites) = model(grid, areas);
    let day = Day::new(&model, outlooks, areas, &sites);
    let t0 = std::time::Instant::now();
    let (on_plan, starts) = day.dispatch(
        day.flexible
            .iter()
            .map(|area| area.set.nearest.clone())
            .collect(),
    );
    let t1 = std::time::Instant::now();
    let cost_on_plan = on_plan.cost;
    let mut joint = day.start(starts);
    let (chosen, bound, converged) = day.descend(&mut joint, on_plan, should_stop);
    if crate::knob("TRACE", 0.0) > 0.0 {
        eprintln!("plan {:?} joint {:?}", t1 - t0, t1.elapsed());
    }
    let violations = chosen.periods.iter().map(|state| state.violations);
    let violations = violations.fold(Violations::default(), Violations::worst);
    let mut points = day.flexible.iter().zip(&chosen.points);
    let setpoints = areas.iter().filter_map(|area| match area.offer {
        Offer::Flexible { .. } => points.next().map(|(area, point)| area.set.setpoints(point)),
        Offer::Fixed(setpoints) => Some(setpoints.to_vec()),
    });
    Outcome {
        ending: match (chosen.is_balanced, converged) {
            (true, true) => Ending::Optimal,
            (true, false) => Ending::Stopped,
            (false, _) => Ending::Unbalanced,
        },
        setpoints: setpoints.collect(),
        costs: Costs {
            cost: chosen.cost * PERIOD_HOURS,
            cost_on_plan: cost_on_plan * PERIOD_HOURS,
            cost_lower_bound: bound.min(chosen.cost) * PERIOD_HOURS,
            overload_mw: violations.overload_mva.max(violations.unserved_mva),
        },
        periods: chosen.periods,
        violations,
        steps: joint.steps,
        rounds: joint.rounds,
    }
}

/// Also returns each area's site.
fn model<'a>(grid: &'a Transmission, areas: &[Area]) -> (Model<'a>, Vec<usize>) {
    let mut buses: Vec<Bus> = areas.iter().map(|area| area.bus).collect();
    buses.sort_unstable();
    buses.dedup();
    let supply_pu = [0.0, f64::INFINITY];
    let mut sites: Vec<_> = buses
        .iter()
        .map(|bus| Site {
            bus: bus.0,
            supply_pu,
        })
        .collect();
    let site_of: Vec<_> = areas
        .iter()
        .map(|area| buses.partition_point(|bus| *bus < area.bus))
        .collect();
    let mut dearest = 0.0_f64;
    for (area, &site) in areas.iter().zip(&site_of) {
        let ([low, high], range) = (
            area.supply_pu.unwrap_or(supply_pu),
            &mut sites[site].supply_pu,
        );
        *range = [range[0].max(low), range[1].min(high)];
        if let Offer::Flexible { price_per_mwh, .. } = area.offer {
            dearest = dearest.max(price_per_mwh);
        }
    }
    (Model::new(grid, sites, dearest), site_of)
}

/// A point for each flexible area, and the grid that carries them. Costs are for an hour a period.
struct Candidate {
    points: Vec<Point>,
    periods: Vec<GridState>,
    cost: f64,
    is_balanced: bool,
}

struct Flexible<'a> {
    site: usize,
    set: &'a AreaSet,
    price: f64,
}

struct Day<'a> {
    model: &'a Model<'a>,
    outlooks: &'a [Outlook],
    flexible: Vec<Flexible<'a>>,
    /// What the other areas exchange, for each period and site.
    fixed: Vec<Vec<Complex>>,
}

impl<'a> Day<'a> {
    fn new(
        model: &'a Model<'a>,
        outlooks: &'a [Outlook],
        areas: &[Area<'a>],
        sites: &[usize],
    ) -> Self {
        let mut flexible = Vec::new();
        let mut fixed = vec![vec![Complex::ZERO; model.sites.len()]; outlooks.len()];
        for (area, &site) in areas.iter().zip(sites) {
            match area.offer {
                Offer::Flexible {
                    set,
                    price_per_mwh: price,
                } => flexible.push(Flexible { site, set, price }),
                Offer::Fixed(setpoints) => {
                    for (sums, point) in fixed.iter_mut().zip(setpoints) {
                        sums[site] += Complex::new(point[0], point[1]);
                    }
                }
            }
        }
        Self {
            model,
            outlooks,
            flexible,
            fixed,
        }
    }

    fn first_barrier(&self) -> f64 {
        crate::knob("MU0", 10.0) * self.model.grid.dearest_mwh()
    }

    fn joint_barrier(&self) -> f64 {
        crate::knob("MUJ", 0.1) * self.model.grid.dearest_mwh()
    }

    fn exchanges(&self, points: &[Point], period: usize) -> Vec<Complex> {
        let areas = self.flexible.iter().zip(points);
        let flexible = areas.map(|(area, point)| (area.site, point[period].exchange()));
        self.model
            .gather(flexible.chain(self.fixed[period].iter().copied().enumerate()))
    }

    /// Solves each period on its own, with the areas fixed. Also returns each period's iterate
    /// from part of the way there, which is a good start for the whole day.
    fn dispatch(&self, points: Vec<Point>) -> (Candidate, Vec<GridIterate<'a>>) {
        let solve = |index| self.dispatch_period(&points, index);
        let (starts, periods): (Vec<_>, Vec<_>) =
            (0..self.outlooks.len()).into_par_iter().map(solve).unzip();
        (self.candidate(points, &periods), starts)
    }

    fn dispatch_period(
        &self,
        points: &[Point],
        index: usize,
    ) -> (GridIterate<'a>, GridIterate<'a>) {
        let (outlook, exchanges) = (&self.outlooks[index], self.exchanges(points, index));
        let mut period = GridIterate::new(self.model, outlook, exchanges, self.first_barrier());
        let mut start = None;
        let mut n = 0;
        for _ in 0..MOST_STEPS {
            n += 1;
            let wanted_gap = COST_RESOLUTION * period.cost().abs().max(1.0);
            let reach = period.improve(wanted_gap);
            let gap = reach.gap();
            if crate::knob("TRACE", 0.0) > 1.0 && index == crate::knob("T", 0.0) as usize {
                eprintln!(
                    "  gap {:.2e} p {:.2} d {:.2} mis {:.1e} damp {:.0e} cost {:.2} cert {:.1e}",
                    gap.now,
                    reach.step().primal,
                    reach.step().dual,
                    period.mismatch(),
                    period.damping,
                    period.cost(),
                    period.cost() - period.lower_bound()
                );
            }
            if start.is_none() && gap.after <= self.joint_barrier() * gap.limits as f64 {
                start = Some(period.clone());
            }
            if gap.after <= wanted_gap && period.is_balanced() {
                break;
            }
        }
        if n > 35 && crate::knob("TRACE", 0.0) > 0.0 {
            eprint!("{n} ");
        }
        (start.unwrap_or_else(|| period.clone()), period)
    }

    fn start(&self, periods: Vec<GridIterate<'a>>) -> Joint<'_> {
        let barrier = self.joint_barrier();
        let areas = self.flexible.par_iter().map(|area| Member {
            site: area.site,
            set: area.set,
            price: area.price,
            iterate: area.set.start(
                area.price,
                periods
                    .iter()
                    .map(|period| period.price(area.site))
                    .collect(),
                crate::knob("MUL", 1.0) * barrier,
            ),
            elasticities: Vec::new(),
        });
        let mut joint = Joint {
            model: self.model,
            areas: areas.collect(),
            periods,
            fixed: &self.fixed,
            barrier,
            steps: 0,
            rounds: 0,
        };
        joint.connect();
        joint
    }

    /// Returns the best candidate, the lower bound, and whether they prove it optimal.
    fn descend<'j>(
        &'j self,
        joint: &mut Joint<'j>,
        mut best: Candidate,
        should_stop: &dyn Fn() -> bool,
    ) -> (Candidate, f64, bool) {
        let cost_on_plan = best.cost;
        let allowed = |cost: f64| {
            (COST_RESOLUTION * cost.abs().max(1.0)).max(SAVINGS_LEFT * (cost_on_plan - cost))
        };
        let mut wanted_gap = allowed(cost_on_plan);
        let mut next_proof = 0;
        let mut gapx = crate::knob("GAPX", 2.0);
        loop {
            let is_last = joint.steps >= MOST_STEPS || should_stop();
            let gap = if is_last {
                0.0
            } else {
                joint.improve(wanted_gap).after
            };
            let cost = self.cost(
                joint.areas.iter().map(|area| &area.iterate.point),
                &joint.periods,
            );
            // Limits that are far from binding make up most of the gap, but not of the bound.
            wanted_gap = gapx * allowed(cost);
            let is_last = is_last || !gap.is_finite();
            if is_last || (gap <= wanted_gap && joint.steps >= next_proof) {
                let t = std::time::Instant::now();
                let (settled, bound) = (self.settle(joint), joint.lower_bound());
                if crate::knob("TRACE", 0.0) > 0.0 {
                    eprintln!(
                        "settle {} joint {cost:.1} cost {:.1} bound {bound:.1} allowed {} {:?}",
                        settled.is_balanced,
                        settled.cost,
                        allowed(settled.cost),
                        t.elapsed()
                    );
                }
                if (!settled.is_balanced, settled.cost) < (!best.is_balanced, best.cost) {
                    best = settled;
                }
                let is_optimal = best.cost - bound <= allowed(best.cost);
                if is_last || is_optimal {
                    return (best, bound, is_optimal);
                }
                next_proof = joint.steps + crate::knob("NP", 3.0) as usize;
                gapx *= crate::knob("GD", 0.7);
            }
        }
    }

    /// Holds the areas where they are, and balances the grid around them.
    fn settle<'j>(&'j self, joint: &Joint<'j>) -> Candidate {
        let points = self.points(joint);
        let settle = |(index, period): (usize, &GridIterate<'j>)| {
            let mut settled = period.clone();
            settled.elasticities.fill([0.0; 3]);
            settled.set_exchanges(self.exchanges(&points, index));
            for _ in 0..MOST_SETTLING_STEPS {
                if settled.is_balanced() {
                    break;
                }
                settled.centre(joint.barrier);
            }
            if !settled.is_balanced() {
                settled = self.dispatch_period(&points, index).1;
            }
            settled
        };
        let periods: Vec<_> = joint.periods.par_iter().enumerate().map(settle).collect();
        self.candidate(points, &periods)
    }

    /// An area that rounding has pushed out of its set goes back to its plan.
    fn points(&self, joint: &Joint) -> Vec<Point> {
        let areas = self.flexible.par_iter().zip(&joint.areas);
        let point = areas.map(|(Flexible { set, .. }, Member { iterate, .. })| {
            let is_inside = set.contains(&iterate.point);
            if is_inside {
                &iterate.point
            } else {
                &set.nearest
            }
            .clone()
        });
        point.collect()
    }

    fn candidate(&self, points: Vec<Point>, periods: &[GridIterate]) -> Candidate {
        Candidate {
            cost: self.cost(points.iter(), periods),
            is_balanced: periods.par_iter().all(GridIterate::is_balanced),
            periods: periods.par_iter().map(GridIterate::state).collect(),
            points,
        }
    }

    fn cost<'p>(&self, points: impl Iterator<Item = &'p Point>, periods: &[GridIterate]) -> f64 {
        let moves = self
            .flexible
            .iter()
            .zip(points)
            .map(|(area, point)| area.price * area.set.off_plan_mw(point));
        let grid: Vec<f64> = periods.par_iter().map(GridIterate::cost).collect();
        moves.chain(grid).sum()
    }
}
