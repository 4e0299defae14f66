//! From a schedule that passed, and the newest input, to what the devices can be told.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use certificate::{Evidence, Failure};
use grid::{Area, Complex, Day};

use super::followed::Energies;
use super::orders::{Orders, Schedule};
use super::outputs::Output;
use super::study::Case;
use super::{Station, verify};
use crate::Alarm;
use crate::agent::Setting;
use crate::turns::Urgency;

/// How long outputs that new input may have made wrong can stand, while better ones are sought.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// What the devices are told, for one state of the input.
pub struct Aim {
    /// `None` while there are no setpoints, or the input can't be trusted.
    case: Option<Case>,
    pub output: Output,
    /// How far each store moves in the first period.
    pub gains: Energies,
    /// The first period that can't be carried.
    pub shortfall: Option<Alarm>,
}

impl Aim {
    pub fn hold(orders: &Orders, shortfall: Option<Alarm>) -> Self {
        Self {
            case: None,
            output: Output::hold(orders.cycle, orders.start),
            gains: Energies::new(),
            shortfall,
        }
    }

    /// `outputs` are per unit, for the periods before any `failure`.
    pub fn new(
        orders: &Orders,
        case: Case,
        outputs: Vec<Vec<Complex>>,
        failure: Option<Failure>,
    ) -> Self {
        let day = &*case.day;
        let shortfall = failure.map(|failure| Alarm::of(orders.cycle, day, &failure));
        let mut aim = Self::hold(orders, shortfall);
        if let (Some(Schedule { delivery, .. }), Some(first)) = (&orders.schedule, outputs.first())
        {
            aim.gains = day.stores_after(first);
            for store in &day.stores {
                let gain = aim.gains.entry(day.devices[store.device].id.clone());
                gain.and_modify(|after| *after -= store.energy * day.network.base_mva);
            }
            let (name, setpoints) = ((orders.cycle, delivery.id()), &delivery.part.setpoints);
            aim.output = Output::follow(name, (day, &case.idle), setpoints, outputs);
        }
        aim.case = Some(case);
        aim
    }
}

/// One cycle's orders, and how they are being carried out.
pub struct Course {
    pub orders: Arc<Orders>,
    aim: Option<Arc<Aim>>,
    /// The newest model whose forecast has their first period.
    model: Option<Arc<Area>>,
    /// The aim whose first period is in the outputs.
    pub told: Option<Arc<Aim>>,
    /// Whether its file has since been given something else, so that it must be written again.
    pub is_moved: bool,
}

impl Course {
    /// `aim` is what their verification found.
    pub fn new(orders: Arc<Orders>, aim: Option<Aim>) -> Self {
        let case = aim.as_ref().and_then(|aim| aim.case.as_ref());
        Self {
            orders,
            model: case.map(|case| case.area.clone()),
            aim: aim.map(Arc::new),
            told: None,
            is_moved: false,
        }
    }
}

impl Station {
    /// Aims `course` at the newest input. It blocks, unless nothing has changed.
    pub(super) fn aim(
        &self,
        course: &mut Course,
        ties: &Setting,
        if_slow: impl FnOnce() + Send,
    ) -> Arc<Aim> {
        let aim = self.aim_afresh(course, ties.clone(), if_slow);
        course.aim.insert(aim).clone()
    }

    fn aim_afresh(
        &self,
        course: &mut Course,
        ties: Setting,
        if_slow: impl FnOnce() + Send,
    ) -> Arc<Aim> {
        let orders = &*course.orders;
        let Some(Schedule { delivery, evidence }) = &orders.schedule else {
            return (course.aim.clone()).unwrap_or_else(|| Aim::hold(orders, None).into());
        };
        let setpoints = &delivery.part.setpoints;
        let setting = Setting {
            start: orders.start,
            periods: setpoints.len(),
            ..ties
        };
        let last = course.aim.as_ref();
        let last = last.and_then(|aim| Some((aim, aim.case.as_ref()?)));
        let like = last.map(|(_, case)| case);
        let (case, is_newest) = match self.case_to_follow(&setting, &mut course.model, like) {
            Ok(found) => found,
            Err(cause) => {
                let alarm = Alarm {
                    cycle: orders.cycle,
                    period: orders.start,
                    limit: cause,
                    shortfall_mw: 0.0,
                };
                return Aim::hold(orders, Some(alarm)).into();
            }
        };
        let most = if is_newest { setpoints.len() } else { 1 };
        if let Some((aim, last)) = last
            && (last.digest, &last.idle) == (case.digest, &case.idle)
            && aim.output.setpoints.len() <= most
        {
            return aim.clone();
        }
        let (mut outputs, failure) = with_deadline(PATIENCE, if_slow, || {
            let _turn = self.await_turn(Urgency::Verification);
            carry(&case.day, evidence.as_ref(), setpoints)
        });
        outputs.truncate(most);
        Aim::new(orders, case, outputs, failure).into()
    }

    /// A newer forecast may have dropped the running period. The last that had it then stands in,
    /// and the second value is false.
    fn case_to_follow(
        &self,
        setting: &Setting,
        model: &mut Option<Arc<Area>>,
        like: Option<&Case>,
    ) -> Result<(Case, bool), String> {
        let snapshot = self.inbox.snapshot();
        let mut area = self.trusted(&snapshot, setting)?.area.clone();
        let earlier = model.as_ref().filter(|earlier| {
            area.forecast.start > setting.start && Arc::ptr_eq(&earlier.devices, &area.devices)
        });
        let is_newest = earlier.is_none();
        match earlier {
            Some(earlier) => area = earlier.clone(),
            None => *model = Some(area.clone()),
        }
        let setting = verify::within_forecast(setting, &area);
        Ok((self.case_of(area, &snapshot, &setting, like)?, is_newest))
    }
}

/// The outputs for as many periods as can be carried, and why the next can't.
fn carry(
    day: &Day,
    evidence: Option<&Evidence>,
    setpoints: &[Vec<f64>],
) -> (Vec<Vec<Complex>>, Option<Failure>) {
    let (mut outputs, mut failure) = match evidence {
        Some(evidence) => certificate::verify_while(day, evidence, setpoints),
        None => (Vec::new(), None),
    };
    // The proof's own dispatches are not the only way to make an exchange.
    if outputs.is_empty() {
        match verify::hold(day, [setpoints[0][0], setpoints[0][1]]) {
            Ok(first) => outputs.push(first),
            Err((cause, _)) => failure = failure.filter(|it| it.shortfall_mw > 0.0).or(Some(cause)),
        }
        if let Some(failure) = &mut failure {
            failure.period = outputs.len();
        }
    }
    (outputs, failure)
}

/// Does `work`, and beside it calls `if_slow` if that takes longer than `limit`.
fn with_deadline<T>(limit: Duration, if_slow: impl FnOnce() + Send, work: impl FnOnce() -> T) -> T {
    std::thread::scope(|scope| {
        let (_working, done) = mpsc::channel::<()>();
        scope.spawn(move || {
            if done.recv_timeout(limit) == Err(mpsc::RecvTimeoutError::Timeout) {
                if_slow();
            }
        });
        work()
    })
}

#[test]
fn only_slow_work_is_cut_in_on() {
    with_deadline(Duration::from_hours(1), || panic!("it was quick"), || {});
    let (sender, called) = mpsc::channel();
    let if_slow = move || sender.send(()).unwrap();
    with_deadline(Duration::ZERO, if_slow, || called.recv().unwrap());
}
