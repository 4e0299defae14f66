//! Turning tasks into solves at the ends of the band.

use grid::lanes::{C32s, F32s, dispatch};

use crate::course::Answer;
use crate::goal::REACHED;
use crate::plan::{Order, Plan};
use crate::search::Search;
use crate::solve::Solved;
use crate::witnesses::{pair, worse};
use crate::{Calibration, Goal, LANES, Model, Outputs, Ring, Status, Task, Witness};

/// The slack that a centre first aims for, and the least that it aims for.
const MOST_CENTRE_SLACK: f32 = 0.5;
const LEAST_CENTRE_SLACK: f32 = 0.06;
/// The same for a low centre, which aims lower while its floors keep less than this share of that.
const LOW_CENTRE_SLACK: f32 = 0.6;
const LEAST_FLOORS_SHARE: f32 = 0.15;
/// A warm lane first aims for at most this many times the slack that it last did.
const RAISING: f32 = 1.0 / 0.7;
/// A trace solves its tasks again at most this often.
const MOST_ROUNDS: usize = 8;
/// A follower that falls short by this share of the region's size leads at once, not next time.
const FAR_SHORT: f64 = 4e-2;

/// One thread's working space.
pub struct Tracer<'a> {
    pub(crate) search: Search<'a>,
    pub(crate) leader: Solved,
    pub(crate) follower: Solved,
    pub(crate) lanes: Vec<Lane>,
    /// The leader's price of power at the interface.
    pub(crate) interface_price: C32s,
    steps: usize,
}

/// One task of the last trace.
#[derive(Clone, Copy)]
pub(crate) struct Lane {
    goal: Goal,
    plan: Plan,
    /// The slack that it aims for, if it is a centre.
    centre_slack: f32,
    /// Which end of the band leads: 0 for the lowest voltage, or 1.
    pub leading_end: usize,
    /// Whether the other end has a dispatch of its own.
    pub two_dispatches: bool,
    /// Whether that dispatch was solved for. A leader that found nothing has no follower.
    pub followed: bool,
    /// Whether the ends have changed places in this trace.
    swapped: bool,
}

impl Lane {
    /// About the diameter of its region.
    pub fn size(&self) -> f32 {
        self.plan.size
    }
}

impl<'a> Tracer<'a> {
    pub fn new(model: &'a Model) -> Self {
        Self {
            search: Search::new(model),
            leader: Solved::default(),
            follower: Solved::default(),
            lanes: Vec::new(),
            interface_price: C32s::ZERO,
            steps: 0,
        }
    }

    /// Scales the model's reserves in every later trace.
    pub fn calibrate(&mut self, calibration: &Calibration) {
        self.search.calibration = calibration.clone();
    }

    /// Solves task `i` in lane `i` of the ring, from that lane's last solution. It costs about the
    /// same for one task as for [`LANES`], and as much as its slowest lane.
    ///
    /// # Panics
    /// If there are no tasks or more than [`LANES`], a task's period is not in the day, or its lists
    /// leave out some of the day's stores.
    pub fn trace(&mut self, ring: &mut Ring, tasks: &[Task]) -> Vec<Witness> {
        self.trace_as(ring, tasks, |outputs| outputs.by_lane())
    }

    /// The same, for a caller that would rather read the outputs in lanes. `write` turns them into
    /// one value for each task, once for each end of the band that was solved.
    pub fn trace_as<T: Clone + Default>(
        &mut self,
        ring: &mut Ring,
        tasks: &[Task],
        write: impl FnMut(Outputs) -> Vec<T>,
    ) -> Vec<Witness<T>> {
        self.solve(ring, tasks);
        self.witnesses(tasks, write)
    }

    fn solve(&mut self, ring: &mut Ring, tasks: &[Task]) {
        assert!(
            (1..=LANES).contains(&tasks.len()),
            "a trace takes 1 to {LANES} tasks"
        );
        let padded: [Task; LANES] = std::array::from_fn(|lane| tasks[lane.min(tasks.len() - 1)]);
        self.search.load(&padded, ring);
        let reach = self.search.devices.reach;
        self.lanes = tasks
            .iter()
            .enumerate()
            .map(|(lane, task)| self.lane(lane, task, reach.0[lane], ring))
            .collect();
        for round in 1..=MOST_ROUNDS {
            dispatch!(simd => self.search.devices.set_costs(simd, &padded));
            self.lead(ring);
            self.follow(ring);
            let mut again = false;
            for lane in (0..tasks.len()).filter(|_| round < MOST_ROUNDS) {
                again |= self.revise(lane, ring);
            }
            if !again {
                break;
            }
        }
        for (aim, lane) in ring.aims.iter_mut().zip(&self.lanes) {
            *aim = lane.centre_slack;
        }
    }

    /// The Newton steps that the whole area has taken so far. Each serves all lanes at one end of the band.
    pub fn steps(&self) -> usize {
        self.steps
    }

    /// A lane's goal in the last trace. It is the task's own, unless that was [guided](Goal::Guided).
    pub fn goal(&self, lane: usize) -> Goal {
        self.lanes[lane].goal
    }

    fn lane(&self, lane: usize, task: &Task, reach: f32, ring: &mut Ring) -> Lane {
        let model = self.search.model;
        let size = (reach * model.carried_share).max(1e-9);
        if !ring.leader.warm[lane] {
            ring.orders[lane] = Order::guess(task.goal);
        }
        let two_dispatches = model.band[0] < model.band[1] && !task.one_dispatch;
        let mut plan = Plan::new(task, size);
        plan.lift = if two_dispatches {
            0.0
        } else {
            model.band[1] - model.band[0]
        };
        let centre_slack = match task.goal {
            Goal::Centre => Some(MOST_CENTRE_SLACK),
            Goal::LowCentre | Goal::LowSupport(_) => Some(LOW_CENTRE_SLACK),
            _ => None,
        };
        // A lane that has had to aim lower would mostly have to again.
        let last = Some(ring.aims[lane]).filter(|&it| it > 0.0 && ring.leader.warm[lane]);
        let centre_slack = centre_slack.map(|top| last.map_or(top, |it| top.min(it * RAISING)));
        Lane {
            goal: task.goal,
            plan: centre_slack.map_or(plan, |slack| plan.centred(slack)),
            centre_slack: centre_slack.unwrap_or(0.0),
            leading_end: if two_dispatches {
                ring.orders[lane].leading_end
            } else {
                0
            },
            two_dispatches,
            followed: false,
            swapped: false,
        }
    }

    /// A plan for each lane. Those without a task are idle.
    fn plans(&self, plan: impl Fn(usize, &Lane) -> Plan) -> [Plan; LANES] {
        std::array::from_fn(|index| {
            let source = index.min(self.lanes.len() - 1);
            let plan = plan(source, &self.lanes[source]);
            Plan {
                active: plan.active && index == source,
                ..plan
            }
        })
    }

    fn lead(&mut self, ring: &mut Ring) {
        let band = self.search.model.band;
        let plans = self.plans(|_, lane| Plan {
            interface: band[lane.leading_end],
            ..lane.plan
        });
        self.steps += self.leader.solve(
            &mut self.search,
            &mut ring.leader,
            &ring.estimates,
            &plans,
            &[],
        );
        self.search.estimate(&mut ring.estimates);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            if let Goal::Guided { point, .. } = &mut lane.plan.goal {
                let carried = self.search.goals.point.lane(index);
                *point = [carried.re.into(), carried.im.into()];
                lane.goal = lane.plan.goal;
            }
        }
        self.interface_price = self.search.cells[0].price;
    }

    fn follow(&mut self, ring: &mut Ring) {
        for (lane, answer) in self.lanes.iter_mut().zip(&self.leader.answers) {
            // A centre's aim is soft, so one that misses it may still have room.
            let has_room = lane.plan.goal == Goal::Centre && answer.slack > 0.0;
            lane.followed =
                lane.two_dispatches && (answer.status != Status::Infeasible || has_room);
        }
        if !self.lanes.iter().any(|lane| lane.followed) {
            return;
        }
        let band = self.search.model.band;
        let plans = self.plans(|index, lane| Plan {
            interface: band[1 - lane.leading_end],
            active: lane.followed,
            ..lane.plan.following(pair(&self.leader.answers[index]))
        });
        let (path, led) = (&mut ring.follower, &self.leader.positions);
        let pulls = F32s(plans.map(|plan| plan.pull));
        path.warm_up();
        dispatch!(simd => self.search.devices.follow(pulls.load(simd), led, &mut path.positions));
        self.steps += self
            .follower
            .solve(&mut self.search, path, &ring.estimates, &plans, led);
        dispatch!(simd => self.search.devices.subtract(simd, led, &mut path.positions));
    }

    /// The leader's answer and the follower's, which is the same if it had none.
    pub(crate) fn answers(&self, lane: usize) -> [Answer; 2] {
        let other = if self.lanes[lane].followed {
            &self.follower
        } else {
            &self.leader
        };
        [self.leader.answers[lane], other.answers[lane]]
    }

    /// Learns from a lane's answers. Returns whether it should be solved again.
    fn revise(&mut self, index: usize, ring: &mut Ring) -> bool {
        let [led, followed] = self.answers(index);
        let lane = &mut self.lanes[index];
        let (goal, size) = (lane.plan.goal, f64::from(lane.plan.size));
        match goal {
            Goal::Centre => {
                // An aim far beyond reach would trade the worst limit's slack for the others'.
                let slack = led.slack.min(followed.slack);
                let aim = (2.0 * slack).max(LEAST_CENTRE_SLACK);
                let again = aim < 0.6 * lane.centre_slack;
                if again {
                    (lane.centre_slack, lane.plan) = (aim, lane.plan.centred(aim));
                }
                again
            }
            Goal::LowCentre | Goal::LowSupport(_) => {
                // Where the ceilings can't have their room, the floors pay for it.
                let aim = 0.7 * lane.centre_slack;
                let floors_share = led.slack.min(followed.slack) / lane.centre_slack;
                let again = floors_share < LEAST_FLOORS_SHARE && aim > LEAST_CENTRE_SLACK;
                if again {
                    (lane.centre_slack, lane.plan) = (aim, lane.plan.centred(aim));
                }
                again
            }
            _ if !lane.followed => false,
            // Both ends move on to the point that the other could reach.
            Goal::Nearest(_) if followed.status != Status::Infeasible => {
                lane.plan.goal = Goal::Nearest(worse(goal, [led, followed]));
                (led.exchange - followed.exchange).norm() > 10.0 * REACHED * lane.plan.size
            }
            _ => {
                let mut short = (goal.merit(pair(&led)) - goal.merit(pair(&followed))) / size;
                if followed.status == Status::Infeasible {
                    // It may have broken its limits to keep up.
                    short = short.max(2.0 * FAR_SHORT);
                }
                let swapped = !lane.swapped && ring.orders[index].reconsider(short as f32);
                if swapped {
                    ring.follower.warm[index] = false;
                }
                let again = swapped && short > FAR_SHORT;
                if again {
                    (lane.swapped, lane.leading_end) = (true, 1 - lane.leading_end);
                }
                again
            }
        }
    }
}
