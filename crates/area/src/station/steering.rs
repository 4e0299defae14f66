//! Keeps the outputs true to the newest input. Whenever it changes, the schedule that passed is
//! aimed again, and whatever can't be carried is withdrawn. The result in the registry stands.

use std::sync::Arc;

use certificate::Failure;
use grid::{Area, Complex, PERIOD};

use super::followed::Energies;
use super::orders::{Orders, Schedule};
use super::outputs::Output;
use super::study::Case;
use super::{Station, lock, verify};
use crate::Alarm;
use crate::agent::Setting;
use crate::turns::Urgency;

/// What the devices are told, for one state of the input.
pub struct Aim {
    /// `None` while there are no setpoints, or the input can't be trusted.
    case: Option<Case>,
    output: Output,
    /// How far each store moves in the first period.
    gains: Energies,
    /// The first period that can't be carried.
    shortfall: Option<Alarm>,
}

impl Aim {
    fn hold(orders: &Orders, shortfall: Option<Alarm>) -> Self {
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

#[derive(Default)]
pub struct Steering {
    aim: Option<Arc<Aim>>,
    /// The newest model whose forecast has the period being followed.
    model: Option<Arc<Area>>,
    /// The aim that `now.csv` gives.
    told: Option<Arc<Aim>>,
}

impl Station {
    /// Takes new orders, and the aim that their verification found. It blocks.
    pub(super) fn take_orders(&self, orders: Orders, aim: Option<Aim>) {
        let mut steering = lock(&self.steering);
        *lock(&self.orders) = Some(orders.into());
        *steering = Steering {
            model: aim
                .as_ref()
                .and_then(|it| Some(it.case.as_ref()?.area.clone())),
            aim: aim.map(Arc::new),
            told: None,
        };
    }

    /// Brings the aim, the alarm and `now.csv` up to date. It blocks.
    pub(super) fn steer(&self) -> std::io::Result<Option<(Arc<Orders>, Arc<Aim>)>> {
        let mut steering = lock(&self.steering);
        let (orders, ties) = (lock(&self.orders).clone(), lock(&self.ties).clone());
        let (Some(orders), Some(ties)) = (orders, ties) else {
            return Ok(None);
        };
        let aim = self.aim(&orders, ties, &mut steering);
        steering.aim = Some(aim.clone());
        let told = steering.told.as_deref();
        if told.is_none_or(|told| !told.output.starts_like(&aim.output)) {
            aim.output.write_now(&self.outputs)?;
            // Outside the period, the clock is not the plant's, or nothing has moved yet.
            let elapsed = protocol::clock::now().duration_since(orders.start);
            let elapsed = elapsed.div_duration_f64(PERIOD);
            let before = told.filter(|_| (0.0..1.0).contains(&elapsed));
            let change = before.map(|before| (elapsed, &before.gains));
            lock(&self.followed).set(orders.start, &aim.gains, change);
            self.changes.send_replace(());
        }
        self.report_shortfall(&orders, &aim);
        steering.told = Some(aim.clone());
        Ok(Some((orders, aim)))
    }

    fn aim(&self, orders: &Orders, ties: Setting, steering: &mut Steering) -> Arc<Aim> {
        let Some(Schedule { delivery, evidence }) = &orders.schedule else {
            return (steering.aim.clone()).unwrap_or_else(|| Aim::hold(orders, None).into());
        };
        let setpoints = &delivery.part.setpoints;
        let setting = Setting {
            start: orders.start,
            periods: setpoints.len(),
            ..ties
        };
        let last = steering.aim.as_ref();
        let last = last.and_then(|aim| Some((aim, aim.case.as_ref()?)));
        let like = last.map(|(_, case)| case);
        let (case, is_newest) = match self.case_to_follow(&setting, &mut steering.model, like) {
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
        let _turn = self.await_turn(Urgency::Verification);
        let (mut outputs, mut failure) = match evidence {
            Some(evidence) => certificate::verify_while(&case.day, evidence, setpoints),
            None => (Vec::new(), None),
        };
        // The proof's own dispatches are not the only way to make an exchange.
        if outputs.is_empty() {
            match verify::hold(&case.day, [setpoints[0][0], setpoints[0][1]]) {
                Ok(first) => outputs.push(first),
                Err((cause, _)) => {
                    failure = failure.filter(|it| it.shortfall_mw > 0.0).or(Some(cause))
                }
            }
            if let Some(failure) = &mut failure {
                failure.period = outputs.len();
            }
        }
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

    /// Only the first period is followed. The next schedule replaces the rest, so they raise no alarm.
    fn report_shortfall(&self, orders: &Orders, aim: &Aim) {
        let shortfall = aim.shortfall.as_ref();
        let alarm = shortfall.filter(|it| it.period == orders.start).cloned();
        let later = shortfall.filter(|_| alarm.is_none());
        let later = later.map(|it| format!("the outputs end at {}: {}", it.period, it.limit));
        self.warn("schedule", later);
        if self.status.borrow().alarm != alarm {
            if let Some(alarm) = &alarm {
                tracing::error!("{alarm}");
            }
            self.status.send_modify(|status| status.alarm = alarm);
            self.changes.send_replace(());
        }
    }

    /// Steers, then writes the whole day and what a restart needs. `last` is what an earlier call
    /// wrote. It blocks.
    pub(super) fn instruct(&self, last: Option<Arc<Aim>>) -> anyhow::Result<Option<Arc<Aim>>> {
        let Some((orders, aim)) = self.steer()? else {
            return Ok(None);
        };
        let last = last.filter(|last| last.output.cycle == orders.cycle);
        if !(last.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &aim) || it.output == aim.output) {
            // New orders can wait for other areas' results. Outputs that are now wrong can't.
            let urgency = (last.as_ref()).map_or(Urgency::FirstSummary, |_| Urgency::Verification);
            let turn = (aim.output.setpoints.len() > 1).then(|| self.await_turn(urgency));
            aim.output.write_day(&self.outputs)?;
            drop(turn);
            self.instructed.send_replace(());
            let followed = lock(&self.followed).clone();
            followed.save(&self.state)?;
            if last.is_none() {
                orders.save(&self.state)?;
            }
            (self.status).send_modify(|status| status.followed = Some(orders.cycle));
        }
        Ok(Some(aim))
    }
}
