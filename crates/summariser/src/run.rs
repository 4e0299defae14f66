//! What a day's coarse and full summaries both need, worked out once.

use std::sync::{Arc, OnceLock};

use certificate::{Certified, Checker, Frame, Role, Spool};
use grid::Day;

use crate::across::{Across, Traced};
use crate::centres::{Centre, Known};
use crate::classes::Fleet;
use crate::model::Model;
use crate::point::{self, Point, Scribe};
use crate::progress::Meter;
use crate::refusal::Refusal;
use crate::{
    Error, Progress, WarmStart, allowances, centres, debt, firm, pace, play, reserves, retreat,
};

/// A centre with less slack could lose it all when its positions are rounded.
const ROUNDED_SLACK: f64 = 0.1;
/// The shares of the way from the even centre to the plan at which other centres are tried.
const PLAN_SHARES: [f32; 3] = [0.5, 0.25, 0.1];

/// A day that is ready for [`Run::coarse`], [`Run::full`], or one and then the other.
pub struct Run<'a> {
    pub(crate) day: &'a Day,
    pub(crate) checker: Arc<Checker<'a>>,
    pub(crate) model: Model<'a>,
    pub(crate) meter: Arc<Meter<'a>>,
    pub(crate) fleet: Fleet,
    /// For each period, the dispatch with most slack.
    pub(crate) centres: Vec<Arc<Traced>>,
    /// The centres that the proof uses, where there is room for them.
    pub(crate) low: Vec<Option<Arc<Traced>>>,
    /// Few areas need these.
    calm: OnceLock<Vec<Option<Arc<Traced>>>>,
    /// What the stores may do in each period.
    pub(crate) frames: Vec<Frame>,
    /// Empty lists stand for whole ones.
    pub(crate) portions: allowances::Portions,
    /// The stores' outputs while they are brought level.
    pub(crate) levelling: Vec<Vec<f64>>,
    /// Each device's step between positions.
    pub(crate) steps: Vec<f32>,
    /// Why the usual bounds gave it no start, if it is of last resort for that.
    pub(crate) first_refusal: Option<Error>,
    /// A period that has failed before. It is tried first, since the others are in vain without it.
    pub(crate) suspect: Option<usize>,
}

impl<'a> Run<'a> {
    /// Fails if some period has no feasible dispatch. Both summaries' evidence goes to `spool`.
    pub fn new(day: &'a Day, spool: Spool, progress: &'a dyn Progress) -> Result<Self, Error> {
        Self::resuming(day, spool, progress, &mut WarmStart::default())
    }

    /// The same with the last run's classes of store, so that its periods can be kept.
    pub fn resuming(
        day: &'a Day,
        spool: Spool,
        progress: &'a dyn Progress,
        warm: &mut WarmStart,
    ) -> Result<Self, Error> {
        let meter = Arc::new(Meter::new(progress, day.periods));
        let checker = Checker::after(day, meter.bounder(day)?, &mut warm.plans)?;
        let checker = checker.spooling_to(spool.clone());
        let last = warm.refusal.as_ref();
        if let Some(refusal) = last.and_then(|it| it.of(day, checker.most_nudge_mva())) {
            return Err(refusal);
        }
        let suspect = last.and_then(|it| it.suspect(day));
        let run = Self::start(checker, meter.clone(), warm)
            .or_else(|refusal| Self::restart((day, spool, &meter), refusal, warm))
            .inspect_err(|refusal| warm.refusal = Refusal::new(day, refusal))?;
        Ok(Self { suspect, ..run })
    }

    pub(crate) fn start(
        mut checker: Checker<'a>,
        meter: Arc<Meter<'a>>,
        warm: &mut WarmStart,
    ) -> Result<Self, Error> {
        let mut model = Model::new(&checker);
        firm::choose(&mut checker, &mut model, &meter, warm)?;
        let checker = Arc::new(checker);
        Self::prepare(checker.clone(), model, meter.clone(), warm)
            .or_else(|refusal| Self::all_firm(&checker, &meter, refusal, warm))
            .or_else(|refusal| match refusal.calls_for_stores() {
                true => Self::with_play(checker, meter.again().into(), play::TRIES)?.ok_or(refusal),
                false => Err(refusal),
            })
    }

    /// A day whose stores may follow the voltage even in a centre, if that gives every period one.
    fn with_play(
        checker: Arc<Checker<'a>>,
        meter: Arc<Meter<'a>>,
        tries: play::Tries,
    ) -> Result<Option<Self>, Error> {
        let day = checker.day();
        let model = Model::new(&checker);
        let played = play::find(&checker, &mut Across::new(&model, &meter), tries)?;
        Ok(played.map(|play::Played { frames, centres }| Self {
            low: vec![None; day.periods],
            calm: Vec::new().into(),
            day,
            checker,
            model,
            meter,
            centres,
            frames,
            portions: Default::default(),
            fleet: Fleet::default(),
            levelling: Vec::new(),
            steps: point::steps(day),
            first_refusal: None,
            suspect: None,
        }))
    }

    /// Has `prove` try again with the stores at rest, and then with play, if that could mend the `refusal`.
    /// Otherwise that stands.
    ///
    /// A centre may keep its limits without play, but only by an exchange that swings across the band.
    pub(crate) fn or_with_play(
        &self,
        refusal: Error,
        prove: impl Fn(&Self) -> Result<Certified, Error>,
    ) -> Result<Certified, Error> {
        if self.frames.iter().any(|it| !it.play.is_empty()) {
            return Err(refusal);
        }
        for tries in play::worth_trying(self, &refusal)? {
            let run = Self::with_play(self.checker.clone(), self.meter.again().into(), tries)?;
            let outcome = run.map(|it| prove(&it.after(&refusal)));
            if let Some(outcome @ (Ok(_) | Err(Error::Cancelled))) = outcome {
                return outcome;
            }
        }
        Err(refusal)
    }

    /// The same as a second try.
    pub(crate) fn after(self, refusal: &Error) -> Self {
        let suspect = refusal.period();
        Self { suspect, ..self }
    }

    /// Starts afresh with every period held firm, unless that can't mend the `refusal`.
    pub(crate) fn all_firm(
        refused: &Checker<'a>,
        meter: &Meter<'a>,
        refusal: Error,
        warm: &mut WarmStart,
    ) -> Result<Self, Error> {
        if !firm::could_mend(refused, &refusal) {
            return Err(refusal);
        }
        let day = refused.day();
        let checker = Checker::new(day, meter.bounder(day)?)?.spooling_to(refused.spool().clone());
        let mut checker = checker.appealing(refused.model().budget());
        let mut model = Model::new(&checker);
        firm::hold_all(&mut checker, &mut model);
        *warm = WarmStart::default();
        Self::prepare(checker.into(), model, meter.again().into(), warm)
            .map(|it| it.after(&refusal))
    }

    fn prepare(
        checker: Arc<Checker<'a>>,
        model: Model<'a>,
        meter: Arc<Meter<'a>>,
        warm: &mut WarmStart,
    ) -> Result<Self, Error> {
        let day = checker.day();
        let find = || pace::usual_shares(day, &mut Across::new(&model, &meter));
        let fleet = warm.fleet(&checker, find)?;
        let has_classes = !fleet.patterns.is_empty();
        let known = warm.centres(&checker);
        match Self::with(fleet, &known, model, checker.clone(), meter.clone()) {
            Err(refusal) if has_classes && refusal.calls_for_stores() => {
                Self::with(Fleet::default(), &[], Model::new(&checker), checker, meter)
            }
            Ok(run)
                if run.fleet.owes
                    && debt::is_dear(day, &run.fleet, &run.frames[day.periods - 1]) =>
            {
                run.without_debts(warm)
            }
            outcome => outcome,
        }
    }

    /// The same day with no classes, so that the stores keep to their plans and only `energy_use`
    /// moves them. `None` if it has none already.
    pub(crate) fn without_classes(&self) -> Option<Result<Self, Error>> {
        let again = || {
            let known = (0..self.day.periods).map(|period| self.known(period).if_sure());
            Self::with(
                Fleet::default(),
                &Vec::from_iter(known),
                Model::new(&self.checker),
                self.checker.clone(),
                self.meter.clone(),
            )
        };
        (!self.fleet.patterns.is_empty()).then(again)
    }

    /// The same day with its end charge in the baseline, for where the poles can't make it up or a debt is dear.
    pub(crate) fn without_debts(&self, warm: &mut WarmStart) -> Result<Self, Error> {
        warm.defaulted = Some(self.day.start);
        let (checker, meter) = (self.checker.clone(), self.meter.again().into());
        Self::prepare(checker, Model::new(&self.checker), meter, warm)
    }

    pub(crate) fn known(&self, period: usize) -> Known {
        Known {
            baseline: self.frames[period].baseline.clone(),
            held: self.centres[period].clone(),
            low: self.low[period].clone(),
            is_proved: false,
        }
    }

    fn with(
        fleet: Fleet,
        known: &[Option<Known>],
        mut model: Model<'a>,
        checker: Arc<Checker<'a>>,
        meter: Arc<Meter<'a>>,
    ) -> Result<Self, Error> {
        let day = checker.day();
        let baseline = reserves::baseline(&checker, &mut model, &meter, &fleet, known)?;
        let trace = |periods: &[usize]| {
            centres::low(
                &checker,
                &mut Across::new(&model, &meter),
                periods,
                &baseline.outputs,
                false,
            )
        };
        let mut low = centres::unless_known(known, &baseline.outputs, |it| it.low.clone(), trace)?;
        reserves::sift(&checker, &mut low, |it| {
            reserves::is_known(known, it, &baseline.outputs)
        });
        let (frames, portions) = allowances::frames(day, &fleet, baseline.outputs, &Arc::default());
        Ok(Self {
            low,
            calm: OnceLock::new(),
            day,
            checker,
            model,
            meter,
            centres: baseline.centres,
            frames,
            portions,
            fleet,
            levelling: baseline.levelling,
            steps: point::steps(day),
            first_refusal: None,
            suspect: None,
        })
    }

    pub(crate) fn scribe<'s>(&'s self, period: usize, frame: &'s Frame) -> Scribe<'s> {
        Scribe::new(self.day, self.checker.stage(period, frame), &self.steps)
    }

    /// A period's centre of some kind, if it has one.
    pub(crate) fn traced(&self, period: usize, kind: Centre) -> Option<&Traced> {
        let trace_calm = || {
            let baselines: Vec<_> = self.frames.iter().map(|it| &it.baseline).collect();
            let (periods, across) = (
                0..baselines.len(),
                &mut Across::new(&self.model, &self.meter),
            );
            // It fails only once the run is cancelled.
            let mut calm = centres::low(
                &self.checker,
                across,
                &Vec::from_iter(periods),
                &baselines,
                true,
            )
            .unwrap_or_default();
            reserves::sift(&self.checker, &mut calm, |_| false);
            calm
        };
        match kind {
            Centre::Low => self.low[period].as_deref(),
            Centre::Calm => self.calm.get_or_init(trace_calm).get(period)?.as_deref(),
            Centre::Even => Some(&self.centres[period]),
        }
    }

    /// A period's dispatch with slack at every limit: of this kind, or else the even one.
    pub(crate) fn centre(&self, scribe: &mut Scribe, kind: Centre) -> Point {
        let period = scribe.stage.period();
        let centre = self.traced(period, kind).unwrap_or(&self.centres[period]);
        match centre.slack() < ROUNDED_SLACK {
            true => scribe.exact_point(Role::Share(0.0), &centre.witness),
            false => scribe.point(Role::Share(0.0), &centre.witness),
        }
    }

    /// Centres to try where the proof finds no room in the usual one.
    ///
    /// The even centre may fill a rating with Q to gain a little room at a ceiling, where the plan does the opposite.
    /// Curves take room at both, which only a dispatch between the two has.
    pub(crate) fn other_centres(&self, scribe: &mut Scribe) -> Vec<Point> {
        let even = self.centre(scribe, Centre::Even);
        let plan = self.planned_point(scribe);
        let between = PLAN_SHARES.map(|share| retreat::drawn_in(&plan, scribe, &even, share));
        [even]
            .into_iter()
            .chain(self.on_plan(scribe))
            .chain(between)
            .collect()
    }

    /// Whether the stores' baseline is their plan.
    pub(crate) fn keeps_plan(&self, scribe: &Scribe) -> bool {
        let (period, plan) = (scribe.stage.period(), &scribe.stage.figures().plan);
        let mut stores = self.day.stores.iter().zip(&*self.frames[period].baseline);
        stores.all(|(store, baseline)| plan[store.device].re == *baseline)
    }

    /// The plan as a point that uses no energy, so with the stores on their baseline, where the network carries it.
    pub(crate) fn on_plan(&self, scribe: &mut Scribe) -> Option<Point> {
        let period = scribe.stage.period();
        let is_carried = self.checker.planned(period).is_feasible && !self.checker.is_firm(period);
        is_carried.then(|| self.planned_point(scribe))
    }

    fn planned_point(&self, scribe: &mut Scribe) -> Point {
        let (period, figures) = (scribe.stage.period(), scribe.stage.figures());
        let planned = self.checker.planned(period);
        let (mut plan, mut exchange) = (figures.plan.to_vec(), planned.exchange);
        for (store, &baseline) in self.day.stores.iter().zip(&*self.frames[period].baseline) {
            let planned = std::mem::replace(&mut plan[store.device].re, baseline);
            exchange += (planned - baseline) * self.day.network.base_mva;
        }
        let outputs = Vec::from_iter(plan.iter().map(|it| [it.re as f32, it.im as f32]));
        let positions = scribe.positions(Role::Share(0.0), &outputs);
        Point::new(Role::Share(0.0), [positions], exchange)
    }
}
