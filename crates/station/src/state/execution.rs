//! Keeps one period's outputs true to the newest input.
//!
//! Each change is first judged against the outputs that stand, which takes a few power flows. If they
//! are wrong, only their own period is searched for. The rest of the day, which nobody follows, comes after.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use crate::Alarm;
use crate::outputs::PeriodRows;
use crate::record::Orders;
use crate::search::{Case, Decision, Rest, Search};

/// How long wrong outputs can stand while better ones are sought. The rest of 3 s is for noticing
/// the input, and for writing.
pub const PATIENCE: Duration = Duration::from_millis(2250);
/// An urgent search for older input holds up a new one only for this long. Two can run at once.
const HEAD_START: Duration = Duration::from_secs(1);

/// How often a running period that has no outputs is tried again, if it has stores.
const TRY_EVERY: Duration = Duration::from_secs(10);

struct Running {
    number: u64,
    case: Case,
    basis: u64,
    began: Duration,
    is_urgent: bool,
    is_whole: bool,
    cause: Option<Alarm>,
    /// As [`Search::wanted`].
    _wanted: Arc<()>,
}

/// One cycle's orders, and how they are being carried out. Times are by the boot clock.
pub struct Execution {
    pub orders: Arc<Orders>,
    /// What its files should have. `None` until this process has made one.
    pub decision: Option<Decision>,
    /// Since when that has been wrong, or missing.
    pub doubt: Option<Duration>,
    /// Since when the outputs that it last replaced had been wrong. Zero if they weren't, so no time is left.
    pub moved_for: Duration,
    /// Whether it has changed since the executions were last judged by each other's decisions.
    pub has_news: bool,
    /// Since when its later periods have been for older input.
    stale: Option<Duration>,
    /// Since when its period has run with no outputs, and no new search.
    bare: Option<Duration>,
    /// The input at the last look, and its basis.
    pub case: Option<Case>,
    pub reviewed: u64,
    /// The newest basis that the first period has had its answer for.
    pub answered: u64,
    /// What a search or the verification found, perhaps for older input.
    offer: Option<Decision>,
    /// Oldest first.
    searches: Vec<Running>,
    /// What the last process left, until a search has judged it.
    inherited: Option<Arc<PeriodRows>>,
}

impl Execution {
    pub fn new(
        orders: Arc<Orders>,
        offer: Option<Decision>,
        inherited: Option<Arc<PeriodRows>>,
        now: Duration,
    ) -> Self {
        let mut execution = Self {
            decision: None,
            doubt: Some(now),
            moved_for: Duration::ZERO,
            has_news: false,
            stale: None,
            bare: None,
            case: offer.as_ref().and_then(|it| it.case.clone()),
            reviewed: 0,
            answered: 0,
            offer,
            searches: Vec::new(),
            inherited,
            orders,
        };
        if execution.orders.schedule.is_none() {
            execution.take(Decision::hold(&execution.orders, None));
        }
        execution
    }

    fn take(&mut self, mut decision: Decision) {
        // Files are written again only for another output.
        if let Some(last) = self
            .decision
            .as_ref()
            .filter(|it| it.output == decision.output)
        {
            decision.output = last.output.clone();
        } else {
            self.moved_for = self.decision.as_ref().and(self.doubt).unwrap_or_default();
        }
        self.has_news = true;
        self.inherited.take_if(|_| decision.case.is_some());
        (self.decision, self.doubt, self.stale) = (Some(decision), None, None);
    }

    /// It has no outputs, and needs no search, for as long as `basis` stands.
    pub fn hold(&mut self, alarm: Option<Alarm>, basis: u64) {
        self.take(Decision::hold(&self.orders, alarm));
        (self.case, self.offer, self.reviewed, self.answered) = (None, None, basis, basis);
    }

    pub fn has_offer(&self) -> bool {
        self.offer.is_some()
    }

    fn is_answered(&self, case: &Case) -> bool {
        self.decision.as_ref().is_some_and(|it| it.answers(case))
    }

    /// Judges what stands, and any offer, by input that came at `since`.
    pub fn review(&mut self, rest: &Rest, basis: u64, since: Duration) {
        let (case, day) = (&rest.case, LazyCell::new(|| rest.day(None)));
        let suits =
            |it: &Decision| it.answers(case) || it.first_for(case).is_some_and(|it| it.suits(&day));
        let is_new = self
            .case
            .replace(case.clone())
            .is_none_or(|it| !it.is_same(case));
        if is_new && let Some(decision) = &self.decision {
            let is_right = decision.first.is_none() || suits(decision);
            self.doubt = (!is_right).then(|| self.doubt.unwrap_or(since));
        }
        if let Some(offer) = self.offer.take() {
            let has_none =
                self.doubt.is_some() || self.decision.iter().all(|it| it.first.is_none());
            let is_better = match self.decision.as_ref().filter(|it| it.answers(case)) {
                Some(own) => !own.is_final() && offer.answers(case),
                None => suits(&offer) || offer.first.is_none() && has_none,
            };
            if is_better {
                self.take(offer);
            }
        }
        self.stale = (!self.is_answered(case)).then(|| self.stale.unwrap_or(since));
        (self.reviewed, self.has_news) = (basis, true);
        if self.is_answered(case) || self.is_on_schedule() {
            self.answered = basis;
        }
    }

    /// Whether it has outputs that would get more time than those that have been wrong `since`.
    pub fn outlasts(&self, since: Duration) -> bool {
        self.decision.iter().any(|it| it.first.is_some()) && self.doubt.is_none_or(|it| it > since)
    }

    /// Judges what stands by the stores that earlier periods are about to leave, for input that came at `since`.
    pub fn foresee(&mut self, rest: &Rest, since: Duration) {
        let first = (self.decision.as_ref()).and_then(|it| it.first_for(&rest.case));
        if !self.is_answered(&rest.case) && !first.is_some_and(|it| it.suits(&rest.day(None))) {
            self.doubt = Some(since);
        }
    }

    /// Whether outputs that make the setpoint stand, and are right.
    fn is_on_schedule(&self) -> bool {
        self.doubt.is_none()
            && self
                .decision
                .iter()
                .any(|it| it.output.schedule_id.is_some())
    }

    pub fn deadlines(&self) -> impl Iterator<Item = Duration> {
        let waits = self
            .doubt
            .into_iter()
            .chain(self.stale)
            .map(|it| it + PATIENCE);
        waits.chain(self.searches.iter().map(|it| it.began + HEAD_START))
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.doubt.is_some_and(|since| now >= since + PATIENCE)
    }

    /// Withdraws its outputs until there is an answer.
    pub fn give_up(&mut self, cause: &str) {
        self.take(Decision::stopgap(
            &self.orders,
            Some(self.orders.alarm(cause)),
        ));
    }

    /// Cuts off later periods that have gone unchecked for too long.
    pub fn cut_stale(&mut self, now: Duration) {
        if self
            .stale
            .take_if(|since| now >= *since + PATIENCE)
            .is_some()
            && let Some(decision) = self
                .decision
                .as_mut()
                .filter(|it| it.output.outputs.len() > 1)
        {
            (decision.output, decision.is_partial) = (decision.output.first_alone().into(), true);
            decision.is_rough = false;
        }
    }

    /// Call while its period runs. What a store surely holds may be enough for the time that is now left.
    pub fn try_again(&mut self, now: Duration) {
        let is_bare = |it: &&mut Decision| {
            let has_stores = it.case.iter().any(|it| !it.day.stores.is_empty());
            it.first.is_none() && it.shortfall.is_some() && has_stores
        };
        let decision = self.decision.as_mut().filter(is_bare);
        self.bare = decision.as_ref().map(|_| self.bare.unwrap_or(now));
        if let Some((decision, since)) = decision.zip(self.bare)
            && self.orders.schedule.is_some()
            && now >= since + TRY_EVERY
        {
            (decision.case, self.bare) = (None, None);
        }
    }

    /// That of outputs that went for want of an answer says as much as is known by now.
    pub fn shortfall(&self) -> Option<&Alarm> {
        let decision = self.decision.as_ref()?;
        let is_current = |it: &&Running| self.case.iter().any(|case| case.is_same(&it.case));
        let mut searches = self.searches.iter().filter(|_| decision.is_stopgap());
        (searches.rfind(is_current).and_then(|it| it.cause.as_ref()))
            .or(decision.shortfall.as_ref())
    }

    /// Whether it needs a search. Only the newest execution has later periods in the files.
    pub fn is_wanting(&self, is_newest: bool) -> bool {
        let is_unfinished = is_newest && self.decision.iter().any(|it| !it.is_final());
        self.case
            .iter()
            .any(|it| is_unfinished || !self.is_answered(it))
    }

    /// Whether its first period lacks the outputs that it may need.
    pub fn is_pressing(&self) -> bool {
        self.doubt.is_some() || self.orders.schedule.is_some() && !self.is_on_schedule()
    }

    /// Whether an earlier process left outputs that no search has judged yet.
    pub fn is_inherited(&self) -> bool {
        self.inherited.is_some()
    }

    /// Ends any search for later periods that would never be written: those of replaced input, or of a replaced schedule.
    pub fn end_outdated_searches(&mut self, is_newest: bool) {
        let is_current =
            |it: &Running| is_newest && self.case.iter().any(|case| case.is_same(&it.case));
        self.searches.retain(|it| !it.is_whole || is_current(it));
    }

    /// One for the whole day doesn't count, since it may wait for long.
    pub fn has_leisurely_search(&self) -> bool {
        self.searches.iter().any(|it| !it.is_urgent && !it.is_whole)
    }

    /// The search that it wants, unless enough are running.
    pub fn search(
        &mut self,
        rest: Rest,
        number: u64,
        is_urgent: bool,
        is_newest: bool,
        now: Duration,
    ) -> Option<Search> {
        let case = &rest.case;
        match Vec::from_iter(self.searches.iter().filter(|it| it.is_urgent))[..] {
            [] => {}
            [old] if !old.case.is_same(case) && now >= old.began + HEAD_START => {}
            _ => return None,
        }
        let is_whole = is_newest
            && self.orders.has_later_periods()
            && self.is_on_schedule()
            && case.restated.is_none();
        if is_whole && self.searches.iter().any(|it| it.is_whole) {
            return None;
        }
        let wanted = Arc::new(());
        self.searches.push(Running {
            _wanted: wanted.clone(),
            number,
            case: case.clone(),
            basis: self.reviewed,
            began: now,
            is_urgent,
            is_whole,
            cause: None,
        });
        // In a period that has begun, booking new outputs changes the case. That must not change them
        // again, and nor must a restart.
        let decided = self.decision.as_ref().and_then(|it| it.case.as_ref());
        let is_echo = decided.is_some_and(|it| Arc::ptr_eq(&it.revision, &case.revision));
        Some(Search {
            orders: self.orders.clone(),
            is_whole,
            standing: self
                .decision
                .as_ref()
                .and_then(|it| it.first_for(case))
                .cloned(),
            must_stay: (is_echo || self.inherited.is_some()) && rest.passed.is_some(),
            inherited: self.inherited.clone(),
            rough: (self
                .decision
                .as_ref()
                .filter(|it| it.is_rough && it.answers(case)))
            .map(|it| it.output.clone()),
            wanted: Arc::downgrade(&wanted),
            rest,
        })
    }

    pub fn take_cause(&mut self, number: u64, cause: &Alarm) {
        for search in self.searches.iter_mut().filter(|it| it.number == number) {
            search.cause = Some(cause.clone());
        }
    }

    pub fn has_search(&self, number: u64) -> bool {
        self.searches.iter().any(|it| it.number == number)
    }

    pub fn take_answer(&mut self, number: u64, answer: Decision, is_newest: bool) {
        let search = self
            .searches
            .extract_if(.., |it| it.number == number)
            .next();
        // A day that nobody will see must not move the outputs that the next schedule counts on.
        if let Some(search) = search.filter(|it| is_newest || !it.is_whole) {
            (self.offer, self.answered) = (Some(answer), self.answered.max(search.basis));
        }
    }
}
