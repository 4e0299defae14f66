//! Keeps one period's outputs true to the newest input. A search for new ones has its own thread,
//! so that nothing slow stands between wrong outputs and their withdrawal.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use grid::PERIOD;

use super::aim::{self, Aim};
use super::inherited::Inherited;
use super::orders::{Duty, Orders};
use super::solver::SETTLING;
use super::study::Case;
use super::{Station, lock};
use crate::Alarm;
use crate::agent::Setting;
use crate::turns::Urgency;

/// How long wrong outputs can stand while better ones are sought. The rest of 3 s is for noticing
/// the input, and for writing.
pub const PATIENCE: Duration = Duration::from_millis(2250);
/// A search for older input holds up a new one only for this long. Two can run at once.
const HEAD_START: Duration = Duration::from_secs(1);

struct Search {
    case: Case,
    began: Instant,
    answer: Receiver<Aim>,
    /// Why the proof's outputs won't do, which is known long before the answer.
    cause: Arc<OnceLock<Alarm>>,
}

/// One cycle's orders, and how they are being carried out.
pub struct Course {
    pub orders: Arc<Orders>,
    /// What its files should have. `None` until it has been aimed in this process.
    pub aim: Option<Arc<Aim>>,
    /// Since when that has been wrong, or missing.
    pub doubt: Option<Instant>,
    /// The input at the last look.
    case: Option<Case>,
    /// What a search or the verification found, perhaps for older input.
    offer: Option<Aim>,
    /// Oldest first.
    searches: Vec<Search>,
    /// Whether a search waits for those of earlier periods.
    is_queued: bool,
    /// What the last process left, until a search has judged it.
    inherited: Option<Arc<Inherited>>,
}

impl Course {
    /// `offer` is what their verification found.
    pub fn new(orders: Arc<Orders>, offer: Option<Aim>) -> Self {
        Self {
            orders,
            aim: None,
            doubt: Some(Instant::now()),
            case: offer.as_ref().and_then(|aim| aim.case.clone()),
            offer,
            searches: Vec::new(),
            is_queued: false,
            inherited: None,
        }
    }

    /// One that an earlier process kept.
    pub fn resumed(orders: Arc<Orders>, inherited: Option<Inherited>) -> Self {
        Self {
            inherited: inherited.map(Arc::new),
            ..Self::new(orders, None)
        }
    }

    pub fn is_searching(&self) -> bool {
        let is_answered = |case| self.aim.as_ref().is_some_and(|it| it.answers(case));
        (self.is_queued || !self.searches.is_empty())
            && !self.case.as_ref().is_some_and(is_answered)
    }

    pub fn take(&mut self, mut aim: Aim) {
        // Files are written again only for another output.
        if let Some(last) = self.aim.as_ref().filter(|it| it.output == aim.output) {
            aim.output = last.output.clone();
        }
        self.inherited.take_if(|_| aim.case.is_some());
        (self.aim, self.doubt) = (Some(aim.into()), None);
    }

    /// Gives the alarm of outputs that went for want of an answer as much as is known by now.
    fn explain_stopgap(&mut self, case: &Case) {
        let search = self.searches.iter().rfind(|it| it.case.is_same(case));
        if let Some(cause) = search.and_then(|it| it.cause.get())
            && let Some(aim) = self.aim.as_mut().filter(|it| it.is_stopgap)
            && aim.shortfall.as_ref().is_some_and(|it| it != cause)
        {
            Arc::make_mut(aim).shortfall = Some(cause.clone());
        }
    }

    /// Judges its outputs by the newest input, and starts a search if they are not for that, and it may.
    pub fn review(
        &mut self,
        station: &Arc<Station>,
        ties: Option<&Setting>,
        began: Instant,
        may_search: bool,
    ) {
        self.is_queued = false;
        let mut answers = Vec::from_iter(self.offer.take());
        self.searches.retain(|it| match it.answer.try_recv() {
            Ok(aim) => {
                answers.push(aim);
                false
            }
            Err(TryRecvError::Empty) => true,
            Err(TryRecvError::Disconnected) => panic!("a search for outputs has crashed"),
        });
        self.offer = answers.pop();
        let orders = self.orders.clone();
        let schedule = (orders.schedule.as_ref()).filter(|_| !orders.has_ended(station.now()));
        let Some(schedule) = schedule else {
            return self.take(Aim::hold(&orders, None));
        };
        // It has no outputs whatever the input, so the files need not wait for its search.
        if schedule.duty == Duty::Watch && self.aim.is_none() {
            self.take(Aim::hold(&orders, None));
        }
        let Some(ties) = ties else { return };
        let setting = Setting {
            start: orders.start,
            periods: schedule.delivery.part.setpoints.len(),
            is_live: orders.is_live,
            ..ties.clone()
        };
        let case = match station.case_to_follow(&setting, self.case.as_ref()) {
            Ok(case) => case,
            Err(cause) => {
                let alarm = (schedule.duty == Duty::Follow).then(|| orders.alarm(cause));
                return self.take(Aim::hold(&orders, alarm));
            }
        };
        let last = self.case.replace(case.clone());
        let is_new = last.as_ref().is_none_or(|last| !last.is_same(&case));
        if is_new && last.is_some_and(|last| !Arc::ptr_eq(&last.snapshot, &case.snapshot)) {
            *lock(&station.unsettled_at) = station.now();
        }
        let is_answered = |course: &Self| course.aim.as_ref().is_some_and(|it| it.answers(&case));
        let day = std::cell::LazyCell::new(|| station.rest_of(&case, orders.is_live, None));
        let suits = |aim: &Aim| aim.first_for(&case).is_some_and(|it| it.suits(&day));
        let is_right = |aim: &Aim| aim.first.is_none() || aim.answers(&case) || suits(aim);
        if is_new && let Some(aim) = &self.aim {
            self.doubt = (!is_right(aim)).then(|| self.doubt.unwrap_or(began));
        }
        if let Some(offer) = self.offer.take() {
            let has_none = self.doubt.is_some() || self.aim.iter().all(|it| it.first.is_none());
            if offer.answers(&case)
                || !is_answered(self) && (suits(&offer) || offer.first.is_none() && has_none)
            {
                self.take(offer);
            }
        }
        self.explain_stopgap(&case);
        let has_room = match &self.searches[..] {
            [] => true,
            [old] => !old.case.is_same(&case) && old.began.elapsed() >= HEAD_START,
            _ => false,
        };
        self.is_queued = !may_search;
        if !is_answered(self) && has_room && may_search {
            let stand = self
                .aim
                .as_ref()
                .and_then(|it| it.first_for(&case))
                .cloned();
            // In a period that has begun, booking new outputs changes the case. That must not
            // change them again, and nor must a restart.
            let aimed_for = self.aim.as_ref().and_then(|it| it.case.as_ref());
            let is_echo = aimed_for.is_some_and(|it| Arc::ptr_eq(&it.snapshot, &case.snapshot));
            let inherited = self.inherited.clone();
            let must_stay =
                (is_echo || inherited.is_some()) && station.passed(&case, orders.is_live).is_some();
            let (station, day, case) = (station.clone(), Arc::clone(&day), case.clone());
            let (orders, (sender, answer)) = (orders.clone(), mpsc::channel());
            let cause = Arc::new(OnceLock::new());
            self.searches.push(Search {
                cause: cause.clone(),
                case: case.clone(),
                began: Instant::now(),
                answer,
            });
            std::thread::spawn(move || {
                let turn = station.await_turn_at(|| station.urgency_of(&orders));
                let schedule = orders.schedule.as_ref().expect("it has one");
                let warn = |failure: &_| _ = cause.set(Alarm::of(orders.cycle, &day, failure));
                let stand = stand.or_else(|| inherited?.on(&day));
                let found = aim::carry(&day, schedule, stand.as_ref(), must_stay, warn);
                drop(turn);
                sender.send(Aim::new(&orders, case, found)).ok();
                station.stir.notify_one();
            });
        }
    }
}

impl Station {
    /// Of a search. Gates that are closed early leave many periods far ahead. If theirs went first
    /// while input keeps coming, no area on these cores would ever get a summary.
    fn urgency_of(&self, orders: &Orders) -> Urgency {
        let now = self.now();
        let is_far = orders.is_live && now + PERIOD < orders.start;
        let stood = now.duration_since(*lock(&self.unsettled_at)).unsigned_abs();
        match is_far && stood < SETTLING {
            true => Urgency::Speculation,
            false => Urgency::Verification,
        }
    }
}

#[cfg(test)]
impl Course {
    pub fn searches(&self) -> usize {
        self.searches.len()
    }

    /// As if each search that is running had found this so far.
    pub fn warn_of(&self, cause: &Alarm) {
        for search in &self.searches {
            search.cause.set(cause.clone()).unwrap();
        }
    }

    /// As if a search for its present input were running.
    pub fn wait_for(&mut self, answer: Receiver<Aim>) {
        self.searches.push(Search {
            cause: Arc::default(),
            case: self.case.clone().expect("it has been reviewed"),
            began: Instant::now(),
            answer,
        });
    }
}
