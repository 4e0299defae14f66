//! Fallbacks: holding one exchange through the first period, with no need of a summary.

use std::cell::Cell;

use certificate::polygon::{dot, nearest_along};
use certificate::{ALLOWED_MISS, Dispatch, Judge, LANES, power_range};
use grid::{Complex, Day, Limit};
use tracer::{Goal, Model, Pull, Ring, Status, Task, Tracer, Witness};

use crate::reserves::Reserves;
use crate::{Error, borrowed, hopeless};

/// Helpers aim this far round the exchange, as a share of the devices' range, to trim the last miss.
const HELPER_REACH: f64 = 3e-3;
const HELPERS: usize = 12;
const MOST_AIMS: usize = 4;
/// A blend is worth judging if it gains this share of the miss that is allowed.
const WORTHWHILE: f64 = 0.02;
/// An aim that leaves this share of a large miss has stalled.
const STALLED: f64 = 0.9;
const HALVINGS: i32 = 10;
/// The shares of the curtailed power to try taking off the stores. The network may need the rest.
const SWAPS: [f64; 2] = [0.97, 0.5];
/// The room for forecast error is only an estimate. It is raised by this where it proves too little.
const RAISE: f64 = 2.0;
/// A miss of this share of the area's size is more than any finer aim could mend.
const FAR: f64 = 0.1;

/// What an area can do about its fallback in the first period.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    /// Whether it holds the exchange asked for. If not, `exchange` is the nearest safe one.
    pub exact: bool,
    /// In MW and Mvar.
    pub exchange: [f64; 2],
    pub outputs: Dispatch,
}

/// Outputs that the judge has found to keep every limit.
#[derive(Clone)]
struct Safe {
    outputs: Dispatch,
    exchange: Complex,
}

/// Outputs to blend towards. Few are of use, so only the blends are judged.
struct Candidate {
    outputs: Dispatch,
    exchange: Complex,
}

/// How far a search goes. Each has those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Reach {
    /// One dispatch for the whole band.
    Single,
    /// One for each end.
    Ends,
    /// A summary's, which is slow.
    Borrowed,
}

/// Finds outputs that make an exchange in the first period, moving the stores as little as it can.
/// They keep every limit across the band, and within the stated forecast errors.
pub fn hold(day: &Day, exchange: [f64; 2]) -> Result<Held, Error> {
    find(day, &Judge::new(day), exchange, Reach::Borrowed)
}

/// The same, without the slow last resort of borrowing a summary's outputs, and with less care for
/// the nearest exchange if the one asked for is out of reach.
pub fn hold_quickly(day: &Day, exchange: [f64; 2]) -> Result<Held, Error> {
    find(day, &Judge::new(day), exchange, Reach::Ends)
}

/// The same, by one dispatch for the whole band, which `judge` must accept.
pub fn hold_singly(day: &Day, judge: &Judge, exchange: [f64; 2]) -> Result<Held, Error> {
    find(day, judge, exchange, Reach::Single)
}

/// As [`hold`], with no room for forecast error.
pub fn hold_on_forecast(day: &Day, exchange: [f64; 2]) -> Result<Held, Error> {
    let mut exact = day.clone();
    exact.forecast_error = Default::default();
    hold(&exact, exchange)
}

/// The least and the most that each store can give through the first period.
pub(crate) fn store_powers(day: &Day) -> Vec<[f64; 2]> {
    let figures = day.period(0);
    let power = |store: &grid::Store| {
        let [low, high] = power_range(day, &figures, store.device);
        [store.energy_max[0], store.energy_min[0]]
            .map(|limit| store.output_for(store.energy - limit).clamp(low, high))
    };
    day.stores.iter().map(power).collect()
}

fn find(day: &Day, judge: &Judge, exchange: [f64; 2], reach: Reach) -> Result<Held, Error> {
    let target = Complex::new(exchange[0], exchange[1]);
    let miss = |safe: &Safe| (safe.exchange - target).norm();
    let on_plan = try_out(judge, judge.figures().plan.clone().into());
    let best = match on_plan.filter(|safe| miss(safe) <= ALLOWED_MISS) {
        Some(safe) => safe,
        None => nearest(day, judge, target, reach)?,
    };
    Ok(Held {
        exact: miss(&best) <= ALLOWED_MISS,
        exchange: [best.exchange.re, best.exchange.im],
        outputs: best.outputs,
    })
}

/// Tries each way of searching, from the plainest outputs on, until one makes the target.
fn nearest(day: &Day, judge: &Judge, target: Complex, reach: Reach) -> Result<Safe, Error> {
    let band_room = day.band_room(0);
    // Other searches can go on to a dispatch for each end if their first aim finds nothing.
    let lead = (reach == Reach::Single).then(|| lead(day, judge.figures()));
    let was_refused = &Cell::new(false);
    let search = |day: &Day, is_single, raise: f64| {
        let mut model = Model::new(&day.first_period());
        let reserves = (judge.model()).map(|it| Reserves::of_first_period(day, it));
        if let Some(reserves) = &reserves {
            model.reserve(&[0], raise as f32, |limit| reserves.lanes(limit));
        }
        let search = Search {
            day,
            judge,
            model,
            is_single,
            reach,
            lead: lead.flatten().unwrap_or_default(),
            was_refused,
        };
        // The room at the limits on the exchange is an estimate too, so the target may need less.
        let room = reserves.map(|it| it.exchange.map(|ways| ways.map(|it| raise * it)));
        let roomy = day
            .exchange
            .narrowed(room.unwrap_or_default())
            .narrowed(band_room);
        let [lawful, roomy] = [&day.exchange, &roomy].map(|limits| limits.nearest(target, 0.0));
        match search.thrifty(lawful) {
            Err(_) if roomy != lawful => search.thrifty(roomy),
            found => found,
        }
    };
    let miss = |found: &Result<Safe, Error>| {
        (found.as_ref()).map_or(f64::INFINITY, |safe| (safe.exchange - target).norm())
    };
    let far = far(day, judge.figures());
    let is_far = |found: &Result<Safe, Error>| found.is_ok() && miss(found) > far;
    let may_err = judge.model().is_some();
    // Plants that are held to what no error can take away need no room for it.
    let firm =
        (may_err && judge.figures().shortfall.iter().any(|it| *it > 0.0)).then(|| day.held_firm());
    let has_ends = day.band[0] < day.band[1] && reach >= Reach::Ends;
    let others = [
        firm.as_ref().map(|firm| (firm, true, 1.0)),
        may_err.then_some((day, true, RAISE)),
        has_ends.then_some((day, false, 1.0)),
        (has_ends && may_err).then_some((day, false, RAISE)),
    ];
    let mut best = search(day, true, 1.0);
    if best.is_err() && hopeless::is_hopeless(day) {
        return best;
    }
    for (day, is_single, raise) in others.into_iter().flatten() {
        if miss(&best) <= ALLOWED_MISS {
            break;
        }
        // More room only helps where the judge has found too little.
        let has_room = reach < Reach::Borrowed && !was_refused.get();
        if (is_far(&best) || has_room) && raise == RAISE {
            continue;
        }
        let other = search(day, is_single, raise);
        if miss(&other) <= ALLOWED_MISS || miss(&other) < miss(&best) - ALLOWED_MISS {
            best = other;
        }
    }
    // Some exchanges take losses on purpose, which no search downhill from the plan finds.
    let imports_too_much = |it: &Safe| it.exchange.re + it.exchange.im > target.re + target.im;
    if reach == Reach::Borrowed
        && miss(&best) > ALLOWED_MISS
        && !(is_far(&best) && best.as_ref().is_ok_and(imports_too_much))
        && let Some(blend) = borrowed::dispatch_for(day, target)
    {
        let ways = [blend.middle.clone().into(), blend];
        for other in ways.into_iter().filter_map(|it| try_out(judge, it)).map(Ok) {
            if miss(&other) <= ALLOWED_MISS {
                return other;
            }
            if miss(&other) < miss(&best) - ALLOWED_MISS {
                best = other;
            }
        }
    }
    // The only lanes that the judge let pass may have ended far to one side.
    let is_doubtful = best.is_err() || was_refused.get() && miss(&best) > ALLOWED_MISS;
    let other = is_doubtful.then(|| short_of(day, judge, target)).flatten();
    (other
        .map(Ok)
        .filter(|it| miss(it) < miss(&best) - ALLOWED_MISS))
    .unwrap_or(best)
}

/// The tracer may end a little past a limit in every lane. This goes from a centre towards the
/// target, as far as the judge allows.
fn short_of(day: &Day, judge: &Judge, target: Complex) -> Option<Safe> {
    let (model, powers) = (Model::new(&day.first_period()), store_powers(day));
    let aim = target / day.network.base_mva;
    let tasks = [Goal::Centre, Goal::Nearest([aim.re, aim.im])].map(|goal| Task {
        store_power: &powers,
        one_dispatch: true,
        ..Task::new(0, goal)
    });
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    let mut traced = tracer.trace(&mut ring, &tasks);
    // Along a flat side, a lane may run out of steps far from the nearest point.
    for _ in 1..MOST_AIMS {
        if traced[1].status == Status::Unsettled {
            traced = tracer.trace(&mut ring, &tasks);
        }
    }
    let [centre, near] = [0, 1].map(|it| lawful(day, judge.figures(), &powers, &traced[it]).middle);
    let (mut safe, mut share) = (try_out(judge, centre.clone().into())?, 0.0);
    for step in (1..=HALVINGS).map(|it| 0.5_f64.powi(it)) {
        if let Some(further) = try_out(judge, blend(&centre, &near, share + step).into()) {
            (safe, share) = (further, share + step);
        }
    }
    Some(safe)
}

/// The tracer aims a single dispatch at the band's low end. This is how far the planned exchange there
/// is from that at the middle, in MVA.
fn lead(day: &Day, figures: &grid::Period) -> Option<Complex> {
    let at = |voltage| Some(day.solve(figures, &figures.plan, voltage)?.0);
    Some((at(day.band[0])? - at(day.middle_voltage())?) * day.network.base_mva)
}

/// The sum of the devices' ranges, per unit.
fn range(day: &Day, figures: &grid::Period) -> f64 {
    let spans = (day.devices.iter()).zip(figures.p_min.iter().zip(&figures.p_max));
    spans
        .map(|(device, (low, high))| (high - low).max(device.q_max - device.q_min))
        .sum()
}

/// In MVA. Loads count too, since losses and the room for error grow with them.
fn far(day: &Day, figures: &grid::Period) -> f64 {
    let fixed: f64 = figures.fixed.iter().map(|it| it.norm()).sum();
    FAR * (range(day, figures) + fixed) * day.network.base_mva
}

struct Search<'a> {
    day: &'a Day,
    judge: &'a Judge<'a>,
    model: Model,
    /// Whether one dispatch must serve the whole band.
    is_single: bool,
    /// Short of the furthest, it ends once an aim is out of reach, or comes hardly any nearer.
    reach: Reach,
    /// How far beside the target it aims first.
    lead: Complex,
    /// Set once the judge refuses the lane that aims straight at the target.
    was_refused: &'a Cell<bool>,
}

impl Search<'_> {
    /// Searches again while the stores give what curtailed plants could give instead.
    fn thrifty(&self, target: Complex) -> Result<Safe, Error> {
        let (day, figures) = (self.day, &self.day.period(0));
        let powers = store_powers(day);
        let first = self.search(&powers, target)?;
        let outputs = &first.outputs.middle;
        let over_plan = |device: usize| outputs[device].re - figures.plan[device].re;
        let plants = (0..day.devices.len()).filter(|&it| day.devices[it].kind.is_weather());
        let curtailed: f64 = plants.map(|plant| -over_plan(plant)).sum();
        let spent: f64 = day
            .stores
            .iter()
            .map(|it| over_plan(it.device).max(0.0))
            .sum();
        let is_exact = |safe: &Safe| (safe.exchange - target).norm() <= ALLOWED_MISS;
        if !is_exact(&first) || curtailed.min(spent) * day.network.base_mva < ALLOWED_MISS {
            return Ok(first);
        }
        for swapped in SWAPS {
            let spared = (swapped * curtailed / spent).min(1.0);
            let lowered = |(store, &[low, _]): (&grid::Store, &[f64; 2])| {
                let most = outputs[store.device].re - spared * over_plan(store.device).max(0.0);
                [low, most.max(low)]
            };
            let powers: Vec<_> = day.stores.iter().zip(&powers).map(lowered).collect();
            match self.search(&powers, target) {
                Ok(safe) if is_exact(&safe) => return Ok(safe),
                _ => {}
            }
        }
        Ok(first)
    }

    /// Traces the dispatch nearest to the target, and those nearest to some points around it. While no
    /// blend of them makes the target, it aims further by what they miss.
    fn search(&self, powers: &[[f64; 2]], target: Complex) -> Result<Safe, Error> {
        let (day, figures) = (self.day, &self.day.period(0));
        let planned: Vec<f64> = day.stores.iter().map(|store| store.plan[0]).collect();
        let range = range(day, figures);
        let task = |aim: Complex, helper: usize| {
            let turn = Complex::cis(std::f64::consts::TAU * helper as f64 / HELPERS as f64);
            let reach = if helper == 0 {
                0.0
            } else {
                HELPER_REACH * range
            };
            let aim = aim / day.network.base_mva + turn * reach;
            Task {
                store_power: powers,
                store_pull: Some(Pull {
                    outputs: &planned,
                    weight: 1e-3,
                }),
                one_dispatch: self.is_single,
                ..Task::new(0, Goal::Nearest([aim.re, aim.im]))
            }
        };
        let (mut tracer, mut ring) = (Tracer::new(&self.model), Ring::default());
        let (mut aim, mut found, mut best) = (target + self.lead, Vec::new(), None);
        let is_hasty = self.reach < Reach::Borrowed;
        let near = HELPER_REACH * range * day.network.base_mva;
        let mut hopeless = far(day, figures);
        for _ in 0..MOST_AIMS {
            let tasks: Vec<Task> = (0..=HELPERS).map(|helper| task(aim, helper)).collect();
            let traced = tracer.trace(&mut ring, &tasks);
            let [p, q] = traced[0].exchange;
            let short = (traced[0].status == Status::Found)
                .then(|| aim - Complex::new(p, q) * day.network.base_mva);
            let traced = Vec::from_iter(traced.iter().map(|it| lawful(day, figures, powers, it)));
            found.extend(measured(day, figures, &traced));
            let mut judged = traced.into_iter().map(|it| try_out(self.judge, it));
            let straight = judged.next().flatten();
            self.was_refused.update(|it| it || straight.is_none());
            let is_straight = straight.is_some();
            let Some(first) = best.or(straight).or_else(|| judged.flatten().next()) else {
                let limit = tracer.tightest(0).unwrap_or(Limit::LowVoltage(0));
                return Err(Error::infeasible(
                    day,
                    crate::Periods::one(day, 0),
                    limit,
                    false,
                ));
            };
            // No helper or further aim can mend a miss that the tracer has too.
            let is_out_of_reach = |short: Complex| {
                short.norm() > near && dot(target - first.exchange, short) > near * short.norm()
            };
            let is_last = is_hasty && is_straight && short.is_some_and(is_out_of_reach);
            if is_last && self.reach == Reach::Ends {
                return Ok(first);
            }
            let trimmed = trim(self.judge, target, first, &mut found);
            let miss = target - trimmed.exchange;
            (aim, best) = (aim + miss, Some(trimmed));
            if is_last || miss.norm() <= ALLOWED_MISS || miss.norm() > hopeless {
                break;
            }
            if is_hasty && miss.norm() > near {
                hopeless = STALLED * miss.norm();
            }
        }
        Ok(best.expect("it aims at least once"))
    }
}

/// A witness's dispatch, held to the devices' exact limits.
pub(crate) fn lawful(
    day: &Day,
    figures: &grid::Period,
    powers: &[[f64; 2]],
    witness: &Witness,
) -> Dispatch {
    let at_end = |end: &tracer::End| {
        let output = |(index, device): (usize, &grid::Flexible)| {
            let [p, q] = end.outputs[index].map(f64::from);
            let [low, high] = device
                .store
                .map_or_else(|| power_range(day, figures, index), |store| powers[store]);
            let p = p.max(low).min(high);
            let most_q = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
            let [q_min, q_max] = device.q_range_at(p, figures.p_max[index]);
            Complex::new(p, q.clamp(-most_q, most_q).clamp(q_min, q_max))
        };
        Vec::from_iter(day.devices.iter().enumerate().map(output))
    };
    match &witness.ends[..] {
        [low, high] => {
            let ends = [low, high].map(at_end);
            Dispatch {
                middle: blend(&ends[0], &ends[1], 0.5),
                ends: Some(ends),
            }
        }
        ends => at_end(&ends[0]).into(),
    }
}

fn blend(own: &[Complex], other: &[Complex], share: f64) -> Vec<Complex> {
    let pairs = own.iter().zip(other);
    pairs
        .map(|(own, other)| own + (other - own) * share)
        .collect()
}

/// Those that have a power flow at the middle of the band.
fn measured(day: &Day, figures: &grid::Period, dispatches: &[Dispatch]) -> Vec<Candidate> {
    let cases = Vec::from_iter(
        dispatches
            .iter()
            .map(|it| (&it.middle[..], day.middle_voltage())),
    );
    let flows = cases
        .chunks(LANES)
        .flat_map(|it| day.solve_each(figures, it));
    let candidates = flows.zip(dispatches).filter_map(|(flow, outputs)| {
        let ((exchange, _), _) = flow?;
        Some(Candidate {
            outputs: outputs.clone(),
            exchange: exchange * day.network.base_mva,
        })
    });
    candidates.collect()
}

/// Blends into `best` whichever candidate brings it nearest to the target, again and again. One whose
/// blend is unsafe, or no nearer after all, is dropped.
fn trim(judge: &Judge, target: Complex, mut best: Safe, candidates: &mut Vec<Candidate>) -> Safe {
    let mut blends = 0;
    while blends < HELPERS {
        let miss = (best.exchange - target).norm();
        let toward = |(place, other): (usize, &Candidate)| {
            let share = nearest_along(best.exchange, other.exchange, target);
            let left = (best.exchange + (other.exchange - best.exchange) * share - target).norm();
            (place, share, miss - left)
        };
        let steps = candidates.iter().enumerate().map(toward);
        let steps = steps.filter(|it| it.2 > WORTHWHILE * ALLOWED_MISS);
        let Some((place, share, _)) = steps.max_by(|a, b| a.2.total_cmp(&b.2)) else {
            break;
        };
        let (own, other) = (&best.outputs, &candidates[place].outputs);
        let at_end = |end| blend(own.at_end(end), other.at_end(end), share);
        let blended = Dispatch {
            middle: blend(&own.middle, &other.middle, share),
            ends: own.ends.as_ref().map(|_| [0, 1].map(at_end)),
        };
        match try_out(judge, blended) {
            Some(next) if (next.exchange - target).norm() < miss => {
                (best, blends) = (next, blends + 1)
            }
            _ => drop(candidates.remove(place)),
        }
    }
    best
}

fn try_out(judge: &Judge, outputs: Dispatch) -> Option<Safe> {
    #[cfg(test)]
    tests::TRIES.set(tests::TRIES.get() + 1);
    let exchange = judge.keeps(&outputs).ok()?;
    Some(Safe { outputs, exchange })
}

#[cfg(test)]
mod tests {
    use grid::{Area, AreaFiles, Conditions};

    use super::*;

    thread_local! {
        /// Each is a proof, which takes a tenth of a second on a city's mesh.
        pub static TRIES: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn a_search_for_an_exchange_far_out_of_reach_ends_soon() {
        let files = AreaFiles {
            settings:
                "id = 'a'\noperator = 'o'\nnetwork = 'n.m'\ninterface_voltage_pu = [0.99, 1.01]
                forecast_error = { load = 0.02, solar = 0.05 }"
                    .into(),
            network: "mpc.version = '2'; mpc.baseMVA = 10;
                mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 1 0 0 0 1 1 0 20 1 1.1 0.9];
                mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
                mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360];"
                .into(),
            devices: Some("id,bus,kind,p_mw,q_mvar\nfarm,2,solar,2,1".into()),
            profiles: "time,spare\n2027-06-01T12:00:00Z,1".into(),
        };
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        let held = hold(&day, [-5.0, 0.0]).unwrap();
        assert!((held.exchange[0] + 1.0).abs() < 0.01, "{held:?}");
        assert!(TRIES.get() <= 2 * (HELPERS + 1), "{}", TRIES.get());

        // Too near to count as far, but no nearer for any further aim.
        TRIES.set(0);
        let held = hold_singly(&day, &Judge::new(&day), [-1.1, 0.0]).unwrap();
        assert!((held.exchange[0] + 1.0).abs() < 0.01, "{held:?}");
        assert!(TRIES.get() <= 3, "{}", TRIES.get());
    }
}
