//! Turning tasks into solves at each end of the band, and solves into witnesses.
//!
//! The ends are solved one after the other, for the same goal. A small cost draws the second
//! dispatch towards the first, so that they differ only where the limits make them.

use grid::Limit;
use grid::lanes::{C32s, F32s, dispatch};

use crate::goal::{Goals, REACHED};
use crate::limits::{Aim, Limits, VOLTAGE_SCALE, VOLTAGE_SLACK};
use crate::search::Search;
use crate::solve::{Answer, Solve, Standard};
use crate::tune::T;
use crate::{End, Goal, LANES, Model, Multiplier, Ring, Status, Task, Witness};

/// The slack that a centre aims for, and the slack it settles for where that is out of reach.
const CENTRE_SLACK: [f32; 2] = [0.2, 0.06];
/// Goals that need both ends to agree are solved again at most this often.
const MOST_ROUNDS: usize = 8;

/// One thread's working space.
pub struct Tracer<'a> {
    search: Search<'a>,
    /// One for each end of the band, in the order they are solved.
    ends: Vec<Solved>,
    steps: usize,
}

/// What the last solve at one end left.
#[derive(Default)]
struct Solved {
    limits: Limits,
    positions: Vec<C32s>,
    answers: Vec<Answer>,
    interface_price: C32s,
    /// The price of P at each store's bus. Only centres record it.
    store_prices: Vec<F32s>,
}

impl<'a> Tracer<'a> {
    pub fn new(model: &'a Model) -> Self {
        Self {
            search: Search::new(model),
            ends: model.band.iter().map(|_| Solved::default()).collect(),
            steps: 0,
        }
    }

    /// Solves task `i` in lane `i` of the ring, from that lane's last solution. It costs about the
    /// same for one task as for [`LANES`], and as much as its slowest lane.
    ///
    /// # Panics
    /// If there are no tasks or more than [`LANES`], or a task's period is not in the day.
    pub fn trace(&mut self, ring: &mut Ring, tasks: &[Task]) -> Vec<Witness> {
        assert!(
            (1..=LANES).contains(&tasks.len()),
            "a trace takes 1 to {LANES} tasks"
        );
        let mut lanes: [Task; LANES] = std::array::from_fn(|lane| tasks[lane.min(tasks.len() - 1)]);
        self.search.load(&lanes);
        let mut centre_slack = [CENTRE_SLACK[0]; LANES];
        for _ in 0..MOST_ROUNDS {
            self.solve_ends(ring, &lanes, tasks.len(), &centre_slack);
            let mut again = false;
            for lane in 0..tasks.len() {
                again |= self.revise(lane, &mut lanes[lane].goal, &mut centre_slack[lane]);
            }
            if !again {
                break;
            }
        }
        let mut witnesses: Vec<Witness> = tasks
            .iter()
            .enumerate()
            .map(|(lane, task)| self.witness(lane, task))
            .collect();
        for solved in self.ends.iter().rev() {
            let outputs = dispatch!(simd => self.search.devices.outputs(simd, self.search.model, &solved.positions, tasks.len()));
            for ((witness, outputs), answer) in
                witnesses.iter_mut().zip(outputs).zip(&solved.answers)
            {
                witness.ends.push(End {
                    outputs,
                    exchange: pair(answer),
                });
            }
        }
        witnesses
    }

    /// About the diameter of each lane's region.
    fn sizes(&self) -> F32s {
        F32s(
            self.search
                .devices
                .reach
                .0
                .map(|reach| (reach * self.search.model.carried_share).max(1e-9)),
        )
    }

    fn solve_ends(
        &mut self,
        ring: &mut Ring,
        tasks: &[Task; LANES],
        used: usize,
        centre_slack: &[f32; LANES],
    ) {
        let (model, sizes) = (self.search.model, self.sizes());
        self.search.goals = Goals::new(&tasks.map(|task| task.goal), &sizes);
        self.search.devices.cost_stores(tasks);
        let mut aim = Aim::default();
        let standards = std::array::from_fn(|lane| {
            set_aim(
                &mut aim,
                lane,
                &tasks[lane],
                sizes.0[lane],
                centre_slack[lane],
            )
        });
        for (end, &voltage) in model.band.iter().rev().enumerate() {
            ring.paths[end].fit(model);
            if let (1, [first, second]) = (end, &mut ring.paths) {
                for lane in 0..used {
                    if first.warm[lane] && !second.warm[lane] {
                        second.copy_lane(lane, first);
                    }
                }
                let follow = |lane: usize| {
                    tasks[lane]
                        .goal
                        .follow(pair(&self.ends[0].answers[lane]), sizes.0[lane].into())
                };
                self.search.goals = Goals::new(&std::array::from_fn(follow), &sizes);
                let weight = F32s::splat(T.near);
                dispatch!(simd => self.search.devices.draw_towards(weight.load(simd), &self.ends[0].positions));
            }
            let solved = &mut self.ends[end];
            solved.limits.aim = aim;
            let solve = Solve {
                search: &mut self.search,
                path: &mut ring.paths[end],
                limits: &mut solved.limits,
                kept: &mut solved.positions,
            };
            let (answers, steps) =
                solve.run(used, F32s::splat((voltage * voltage) as f32), &standards);
            solved.answers = answers.to_vec();
            solved.interface_price = self.search.cells[0].price;
            self.steps += steps;
            solved.store_prices.clear();
            if tasks.iter().any(|task| task.goal == Goal::Centre) {
                let mut stores: Vec<_> = model
                    .devices
                    .iter()
                    .filter(|device| device.store.is_some())
                    .collect();
                stores.sort_by_key(|device| device.store);
                solved.store_prices.extend(
                    stores
                        .iter()
                        .map(|device| self.search.cells[device.section].price.re),
                );
            }
        }
    }

    /// Changes a lane's goal if another solve would serve it better, and says whether it did.
    fn revise(&self, lane: usize, goal: &mut Goal, centre_slack: &mut f32) -> bool {
        let answers = self.ends.iter().map(|end| end.answers[lane]);
        match goal {
            Goal::Centre => {
                let cramped = answers
                    .clone()
                    .any(|answer| answer.slack < CENTRE_SLACK[1] / 2.0);
                cramped && std::mem::replace(centre_slack, CENTRE_SLACK[1]) > CENTRE_SLACK[1]
            }
            // Each end moves on to the point that the other could reach.
            Goal::Nearest(_) if self.status(lane) != Status::Infeasible => {
                let apart = (self.ends[0].answers[lane].exchange
                    - self.ends[self.ends.len() - 1].answers[lane].exchange)
                    .norm();
                *goal = Goal::Nearest(self.exchange(lane, *goal));
                apart > 10.0 * REACHED * self.sizes().0[lane]
            }
            _ => false,
        }
    }

    fn status(&self, lane: usize) -> Status {
        self.ends
            .iter()
            .map(|end| end.answers[lane].status)
            .max()
            .unwrap_or(Status::Found)
    }

    /// The exchange of the end that does worse by the goal.
    fn exchange(&self, lane: usize, goal: Goal) -> [f64; 2] {
        let exchanges = self.ends.iter().map(|end| pair(&end.answers[lane]));
        exchanges
            .min_by(|a, b| goal.merit(*a).total_cmp(&goal.merit(*b)))
            .unwrap_or_default()
    }

    /// A lane's witness, with no dispatches yet.
    fn witness(&self, lane: usize, task: &Task) -> Witness {
        let slack = self
            .ends
            .iter()
            .map(|end| f64::from(end.answers[lane].slack))
            .fold(f64::INFINITY, f64::min);
        let status = match task.goal {
            Goal::Centre if slack < task.margin.slack() => Status::Infeasible,
            Goal::Centre => self.status(lane).min(Status::Unsettled),
            _ => self.status(lane),
        };
        Witness {
            status,
            ends: Vec::new(),
            exchange: self.exchange(lane, task.goal),
            slack,
        }
    }

    /// The Newton steps taken so far. Each serves all lanes at one end of the band.
    pub fn steps(&self) -> usize {
        self.steps
    }

    /// Every limit near a lane's last solution at one end: its slack, the price of its square, and
    /// the price of one unit of its slack.
    fn watched(
        &self,
        lane: usize,
        solved: &'a Solved,
    ) -> impl Iterator<Item = (f32, Multiplier, f32)> {
        let model = self.search.model;
        let voltages = solved.limits.voltages.iter().map(move |voltage| {
            let section = &model.sections[voltage.section];
            let bus = |side: usize| model.buses[voltage.members[side].0[lane] as usize];
            let limit = if voltage.side.0[lane] > 0.0 {
                Limit::HighVoltage(bus(1))
            } else {
                Limit::LowVoltage(bus(0))
            };
            let price = voltage.price.multiplier.0[lane] * section.strength / section.ratio;
            (
                voltage.price.slack.0[lane],
                Multiplier {
                    limit,
                    price: price.into(),
                },
                price * VOLTAGE_SLACK,
            )
        });
        voltages.chain(solved.limits.currents.iter().map(move |current| {
            let line = &model.lines[current.line.0[lane] as usize];
            let price = current.price.multiplier.0[lane] * line.rating / 2.0;
            (
                current.price.slack.0[lane],
                Multiplier {
                    limit: Limit::Current(line.branch),
                    price: price.into(),
                },
                price,
            )
        }))
    }

    /// The limit with the least slack in a lane of the last trace, unless all are far off.
    pub fn tightest(&self, lane: usize) -> Option<Limit> {
        let watched = self
            .ends
            .iter()
            .flat_map(|solved| self.watched(lane, solved));
        watched
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, multiplier, _)| multiplier.limit)
    }

    /// The direction that [`Tracer::multipliers`] go with: what the goal gains for a unit of exchange.
    pub fn direction(&self, lane: usize, end: usize) -> [f32; 2] {
        let price = self.ends[self.ends.len() - 1 - end]
            .interface_price
            .lane(lane);
        [-price.re, -price.im]
    }

    /// The limits that have a price in a lane of the last trace, with the one that costs the goal
    /// most first. `end` counts as in [`Witness::ends`].
    pub fn multipliers(&self, lane: usize, end: usize) -> Vec<Multiplier> {
        let solved = &self.ends[self.ends.len() - 1 - end];
        let mut priced: Vec<_> = self
            .watched(lane, solved)
            .filter(|&(_, _, cost)| cost > 0.0)
            .collect();
        priced.sort_by(|a, b| b.2.total_cmp(&a.2));
        priced
            .into_iter()
            .map(|(_, multiplier, _)| multiplier)
            .collect()
    }

    /// For a centre of the last trace: how its tight limits' mean slack grows with each store's P.
    pub fn slack_gradient(&self, lane: usize) -> Vec<f64> {
        let watched = self
            .ends
            .iter()
            .flat_map(|solved| self.watched(lane, solved));
        let total: f32 = watched.map(|(_, _, cost)| cost).sum();
        let gradient = |store: usize| {
            let price: f32 = self
                .ends
                .iter()
                .map(|end| end.store_prices[store].0[lane])
                .sum();
            if total > 0.0 {
                f64::from(price / total)
            } else {
                0.0
            }
        };
        (0..self.ends[0].store_prices.len()).map(gradient).collect()
    }
}

fn pair(answer: &Answer) -> [f64; 2] {
    [answer.exchange.re.into(), answer.exchange.im.into()]
}

/// Sets where a lane aims, and returns what it must achieve.
fn set_aim(aim: &mut Aim, lane: usize, task: &Task, size: f32, centre_slack: f32) -> Standard {
    let (voltage, current, softness, standard) = if task.goal == Goal::Centre {
        // A centre treats its aim as a spring, which gives way where the devices can do no more.
        let softness = centre_slack / 10.0;
        let standard = Standard {
            device_barrier: 0.05,
            limit_barrier: 1e-3,
            excess: softness,
            gap: 3e-3 * size,
        };
        (
            centre_slack * VOLTAGE_SLACK * VOLTAGE_SCALE,
            centre_slack / 2.0,
            softness,
            standard,
        )
    } else {
        let standard = Standard {
            device_barrier: T.mu_dev,
            limit_barrier: T.mu_lim,
            excess: T.aim,
            gap: T.tol * size,
        };
        (
            2.1 * VOLTAGE_SCALE * task.margin.voltage as f32 + T.aim,
            task.margin.current as f32 + T.aim,
            0.0,
            standard,
        )
    };
    aim.voltage.0[lane] = voltage;
    (aim.current.0[lane], aim.softness.0[lane]) = (current, softness);
    standard
}
