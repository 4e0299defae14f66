//! From areas and the grid's outlook to setpoints, with their cost and a bound on it.

use std::time::Instant;

use grid::{Complex, PERIOD_HOURS};
use rayon::prelude::*;
use summary::Costs;

use crate::area::{AreaIterate, AreaSet};
use crate::barrier::Newton;
use crate::joint::{Joint, Member};
use crate::network::{GridIterate, GridState, Model, Site, Violations, along};
use crate::{Bus, Outlook, Transmission};

const MOST_STEPS: usize = 120;
/// The share of the possible savings that the optimiser may leave.
const SAVINGS_LEFT: f64 = 3e-4;
/// Below this share of the whole cost, differences are rounding.
const COST_RESOLUTION: f64 = 1e-8;
/// An area's bound holds over this distance in each column, even if rounding left a gradient.
const AREA_RADIUS: f64 = 1e3;

/// One area, as the scheduler sees it.
#[derive(Clone, Copy)]
pub struct Area<'a> {
    pub bus: Bus,
    /// The transmission voltages at which its tap changer keeps its band.
    pub supply_pu: Option<[f64; 2]>,
    pub offer: Offer<'a>,
}

#[derive(Clone, Copy)]
pub enum Offer<'a> {
    /// The set must have one period for each outlook.
    Flexible {
        set: &'a AreaSet,
        price_per_mwh: f64,
    },
    /// It is on fallback, at this exchange.
    Held([f64; 2]),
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

/// Minimises the cost of generation plus each area's price for leaving its plan.
///
/// Work is spread over the current rayon pool. Soon after `deadline` it returns the best schedule
/// that it has.
pub fn optimise(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    deadline: Instant,
) -> Outcome {
    let (model, sites) = model(grid, areas);
    let day = Day {
        model: &model,
        outlooks,
        areas,
        sites,
        deadline,
    };
    let nearest = day
        .flexible()
        .map(|(_, set, _)| set.nearest.clone())
        .collect();
    let t0 = Instant::now();
    let (on_plan, starts) = day.dispatch(nearest);
    let t1 = Instant::now();
    let mut joint = day.start(starts);
    let (steps, converged) = day.descend(&mut joint, on_plan.cost);
    let t2 = Instant::now();
    let points = joint
        .areas
        .iter()
        .map(|area| area.iterate.point.clone())
        .collect();
    let (rounds, bound) = (joint.rounds, lower_bound(&mut joint));
    let best = day.finish(points, joint.periods);
    if crate::knob("TRACE", 0.0) > 0.0 {
        eprintln!(
            "plan {:?} joint {:?} end {:?}",
            t1 - t0,
            t2 - t1,
            t2.elapsed()
        );
    }
    let cost_on_plan = on_plan.cost;
    let chosen = match best {
        Some(best) if (!best.is_balanced, best.cost) < (!on_plan.is_balanced, on_plan.cost) => best,
        _ => on_plan,
    };
    let violations = chosen.periods.iter().map(|state| state.violations);
    let violations = violations.fold(Violations::default(), Violations::worst);
    Outcome {
        ending: match (chosen.is_balanced, converged) {
            (true, true) => Ending::Optimal,
            (true, false) => Ending::Stopped,
            (false, _) => Ending::Unbalanced,
        },
        setpoints: day.setpoints(&chosen.points),
        costs: Costs {
            cost: chosen.cost * PERIOD_HOURS,
            cost_on_plan: cost_on_plan * PERIOD_HOURS,
            cost_lower_bound: bound.min(chosen.cost) * PERIOD_HOURS,
            overload_mw: violations.overload_mva.max(violations.unserved_mva),
        },
        periods: chosen.periods,
        violations,
        steps,
        rounds,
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
    points: Vec<Vec<f64>>,
    periods: Vec<GridState>,
    cost: f64,
    is_balanced: bool,
}

struct Day<'a> {
    model: &'a Model<'a>,
    outlooks: &'a [Outlook],
    areas: &'a [Area<'a>],
    sites: Vec<usize>,
    deadline: Instant,
}

impl<'a> Day<'a> {
    /// Each flexible area's site, set and price.
    fn flexible(&self) -> impl Iterator<Item = (usize, &'a AreaSet, f64)> {
        self.areas
            .iter()
            .zip(&self.sites)
            .filter_map(|(area, &site)| match area.offer {
                Offer::Flexible { set, price_per_mwh } => Some((site, set, price_per_mwh)),
                Offer::Held(_) => None,
            })
    }

    fn held(&self) -> impl Iterator<Item = (usize, Complex)> {
        self.areas
            .iter()
            .zip(&self.sites)
            .filter_map(|(area, &site)| match area.offer {
                Offer::Flexible { .. } => None,
                Offer::Held([p, q]) => Some((site, Complex::new(p, q))),
            })
    }

    fn first_barrier(&self) -> f64 {
        crate::knob("MU0", 10.0) * self.model.grid.dearest_mwh()
    }

    fn joint_barrier(&self) -> f64 {
        crate::knob("MUJ", 0.1) * self.model.grid.dearest_mwh()
    }

    /// Solves each period on its own, with the areas fixed. Also returns each period's iterate
    /// from part of the way there, which is a good start for the whole day.
    fn dispatch(&self, points: Vec<Vec<f64>>) -> (Candidate, Vec<GridIterate<'a>>) {
        let solve = |(index, outlook)| {
            let flexible = self
                .flexible()
                .zip(&points)
                .map(|((site, set, _), point)| (site, set.shape.exchange(point, index)));
            let exchanges = self.model.gather(flexible.chain(self.held()));
            let mut period = GridIterate::new(self.model, outlook, exchanges, self.first_barrier());
            let mut start = None;
            let mut n = 0;
            for _ in 0..MOST_STEPS {
                n += 1;
                let wanted_gap = 10.0 * COST_RESOLUTION * period.cost().abs().max(1.0);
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
            if crate::knob("TRACE", 0.0) > 0.0 {
                eprint!("{n} ");
            }
            (start.unwrap_or_else(|| period.clone()), period)
        };
        let (starts, periods): (Vec<_>, Vec<_>) =
            self.outlooks.par_iter().enumerate().map(solve).unzip();
        (self.candidate(points, &periods), starts)
    }

    fn start(&self, periods: Vec<GridIterate<'a>>) -> Joint<'a> {
        let barrier = self.joint_barrier();
        let flexible: Vec<_> = self.flexible().collect();
        let areas = flexible.into_par_iter().map(|(site, set, price)| Member {
            site,
            iterate: AreaIterate::new(&set.shape, set.centre.clone(), [price, 0.0], 0.0, barrier),
            elasticities: Vec::new(),
        });
        let mut joint = Joint {
            model: self.model,
            areas: areas.collect(),
            periods,
            held: self.model.gather(self.held()),
            barrier,
            rounds: 0,
        };
        joint.connect();
        joint
    }

    /// Returns the steps taken, and whether they reached the optimum.
    fn descend(&self, joint: &mut Joint, cost_on_plan: f64) -> (usize, bool) {
        let resolution = COST_RESOLUTION * cost_on_plan.abs().max(1.0);
        let mut wanted_gap = resolution;
        for step in 0..MOST_STEPS {
            if Instant::now() >= self.deadline {
                return (step, false);
            }
            let gap = joint.improve(wanted_gap).after;
            if !gap.is_finite() {
                return (step + 1, false);
            }
            let cost = self.cost(
                joint.areas.iter().map(|area| &area.iterate.point),
                &joint.periods,
            );
            wanted_gap = resolution.max(SAVINGS_LEFT * (cost_on_plan - cost));
            if gap <= wanted_gap && joint.periods.par_iter().all(GridIterate::is_balanced) {
                return (step + 1, true);
            }
        }
        (MOST_STEPS, false)
    }

    fn finish(&self, mut points: Vec<Vec<f64>>, periods: Vec<GridIterate>) -> Option<Candidate> {
        let sets: Vec<_> = self.flexible().map(|(_, set, _)| set).collect();
        let strays = points
            .par_iter_mut()
            .zip(sets)
            .filter(|(point, set)| !set.shape.contains(point));
        let strays = strays
            .map(|(point, set)| point.clone_from(&set.nearest))
            .count();
        if strays == 0 && periods.par_iter().all(GridIterate::is_balanced) {
            return Some(self.candidate(points, &periods));
        }
        Some(self.dispatch(points).0)
    }

    fn candidate(&self, points: Vec<Vec<f64>>, periods: &[GridIterate]) -> Candidate {
        Candidate {
            cost: self.cost(points.iter(), periods),
            is_balanced: periods.par_iter().all(GridIterate::is_balanced),
            periods: periods.par_iter().map(GridIterate::state).collect(),
            points,
        }
    }

    fn cost<'p>(&self, points: impl Iterator<Item = &'p Vec<f64>>, periods: &[GridIterate]) -> f64 {
        let moves = self
            .flexible()
            .zip(points)
            .map(|((_, set, price), point)| price * set.shape.off_plan_mw(point));
        let grid: Vec<f64> = periods.par_iter().map(GridIterate::cost).collect();
        moves.chain(grid).sum()
    }

    fn setpoints(&self, points: &[Vec<f64>]) -> Vec<Vec<Vec<f64>>> {
        let mut points = points.iter();
        let of_area = |area: &Area| match area.offer {
            Offer::Flexible { set, .. } => set
                .shape
                .setpoints(points.next().expect("each flexible area has a point")),
            Offer::Held(exchange) => vec![exchange.to_vec(); self.outlooks.len()],
        };
        self.areas.iter().map(of_area).collect()
    }
}

/// The Lagrangian bound at the grid's present prices. It moves the areas' points.
fn lower_bound(joint: &mut Joint) -> f64 {
    let barrier = joint.barrier;
    let areas = joint.areas.par_iter_mut().map(|Member { iterate, .. }| {
        let paid = iterate
            .prices
            .iter()
            .enumerate()
            .map(|(period, price)| along(*price, iterate.exchange(period)));
        let paid: f64 = paid.sum();
        // A full step for the multipliers leaves no gradient.
        let _ = (0..MOST_STEPS).find(|_| iterate.centre(barrier).dual == 1.0);
        iterate.lower_bound(AREA_RADIUS) - paid
    });
    let parts: Vec<f64> = areas
        .chain(joint.periods.par_iter().map(GridIterate::lower_bound))
        .collect();
    parts.iter().sum()
}
