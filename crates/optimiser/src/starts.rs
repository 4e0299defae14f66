//! Where a strict solve starts. With the areas held, each period that breaks a limit is solved on its
//! own from several starts, since any one may end at only a local optimum.

use grid::Complex;

use crate::day::{Candidate, Day};
use crate::distant::distant_dispatches;
use crate::joint::Joint;
use crate::leads::Ends;
use crate::network::{CLEAR_SHARE, GridIterate, Saved, Solved, keep_better};
use crate::ramp::{Warm, join};
use crate::{Haste, Hurry, Leads};

/// The first barrier of a new start, in MW at the dearest price.
const BARRIER_MW: f64 = 3e4;
/// A period is worth starting from if it has less than this share of the penalty.
const BETTER_SHARE: f64 = 0.5;

pub struct Starts<'a> {
    day: &'a Day<'a>,
    /// The schedule whose setpoints the areas are held at, and those by period and site.
    held: Candidate,
    exchanges: Vec<Vec<Complex>>,
    periods: Vec<Start<'a>>,
    /// For each, the penalty under which a further start has gained something.
    useful_penalties: Vec<f64>,
}

enum Start<'a> {
    /// The period kept its limits at the ordinary penalties, and starts where it did then, unless all start flat.
    Lawful(Option<Box<Saved>>),
    /// The best end so far.
    Searched(Box<Solved<'a>>),
}

impl<'a> Starts<'a> {
    /// `saved` has each period's warm start on plan, if those were kept. Gives up once the time is spent.
    pub fn new(
        ordinary: &Day,
        day: &'a Day<'a>,
        held: Candidate,
        saved: Vec<Saved>,
        haste: Hurry,
    ) -> Option<Self> {
        let held = held.apart(&day.model);
        let [planned, exchanges] = [&[][..], &held.moved].map(|moved| day.exchanges_with(moved));
        let warmth = Joint::warmth(day);
        let start = |(period, saved): (usize, Option<Saved>)| {
            let (outlook, now) = (&day.outlooks[period], &held.periods[period]);
            let mild = |exchanges| ordinary.model.dispatch(outlook, exchanges, warmth).1.save();
            if now.is_lawful() {
                let is_wanted = !day.joins_afresh();
                return Start::Lawful(
                    is_wanted.then(|| saved.unwrap_or_else(|| mild(&planned[period])).into()),
                );
            }
            let exchanges = &exchanges[period];
            let mut best = day.model.dispatch(outlook, exchanges, warmth);
            if now.is_better_than(&best.0) {
                // The ordinary penalties led to a better valley, so they are raised there.
                let raised = day
                    .model
                    .restore(&mild(exchanges), outlook, exchanges.clone(), true);
                keep_better(&mut best, raised.resume(warmth));
            }
            Start::Searched(best.into())
        };
        let mut saved = saved.into_iter();
        let each = (0..exchanges.len()).map(|period| (period, saved.next()));
        let periods = day.crew.map(each, |period| {
            (haste() < Haste::Spent).then(|| start(period))
        });
        let periods: Vec<_> = periods.into_iter().collect::<Option<_>>()?;
        let penalty = |start: &Start| match start {
            Start::Searched(best) if best.0.is_balanced => {
                best.0.penalty - CLEAR_SHARE * best.0.least_penalty().unwrap_or(0.0)
            }
            _ => f64::INFINITY,
        };
        Some(Self {
            useful_penalties: periods.iter().map(penalty).collect(),
            day,
            held,
            exchanges,
            periods,
        })
    }

    /// Earlier solves' leads are tried even in haste, since they stand for searches that there is no time for.
    /// Returns whether every period got its turn, so that its end is at least as good as they are.
    pub fn follow_leads(&mut self, leads: &Leads, haste: Hurry) -> bool {
        let has_time = || haste() < Haste::Spent;
        self.follow(&leads.on(self.day.model.grid.case()), has_time);
        has_time()
    }

    pub fn try_others(&mut self, haste: Hurry) {
        let (day, warmth) = (self.day, Joint::warmth(self.day));
        let has_time = || haste() == Haste::None;
        self.improve(has_time, |period, _, best| {
            day.model
                .start_afresh(&day.outlooks[period], BARRIER_MW, warmth, best, &has_time);
        });
        self.follow_better_twins(haste);
    }

    /// Holds the areas as in this schedule, and returns whether a distant dispatch has less violation.
    pub fn look_afar(&mut self, held: Candidate, round: u64, haste: Hurry) -> bool {
        let held = held.apart(&self.day.model);
        let (day, exchanges) = (self.day, self.day.exchanges_with(&held.moved));
        let known = |period| Some(self.searched().find(|it| it.0 == period)?.1);
        let found = distant_dispatches(day, (&held, &exchanges), known, round, haste);
        if found.is_empty() {
            return false;
        }
        // What was found with other setpoints is now only a start.
        for (period, start) in self.periods.iter_mut().enumerate() {
            if let Start::Searched(best) = start
                && exchanges[period] != self.exchanges[period]
            {
                best.0 = held.periods[period].clone();
                best.1.set_exchanges(exchanges[period].clone());
            }
        }
        (self.held, self.exchanges) = (held, exchanges);
        let mut ends = Ends::new();
        for (period, found) in found {
            ends.push((day.outlooks[period].owned(), found.1.save()));
            self.periods[period] = Start::Searched(found.into());
        }
        self.follow(&ends, || haste() < Haste::Spent);
        self.follow_better_twins(haste);
        true
    }

    /// The best that has been found with the areas held, and each period's warm start.
    pub fn schedule(&self, haste: Hurry) -> (Candidate, Warm<'a>) {
        let (day, held) = (self.day, &self.held);
        let periods = day
            .crew
            .map(self.periods.iter().enumerate(), |(period, start)| {
                let (outlook, now) = (&day.outlooks[period], &held.periods[period]);
                match start {
                    Start::Lawful(saved) => {
                        let exchanges = self.exchanges[period].clone();
                        let start = match saved {
                            Some(saved) => day.model.restore(saved, outlook, exchanges, false),
                            None => GridIterate::new(&day.model, outlook, exchanges, 1.0),
                        };
                        (now.clone(), start)
                    }
                    Start::Searched(best) if now.is_better_than(&best.0) => {
                        (now.clone(), best.1.clone())
                    }
                    Start::Searched(best) => Solved::clone(best),
                }
            });
        let (periods, iterates) = periods.into_iter().unzip();
        join(day, held.with_periods(periods), iterates, haste)
    }

    pub fn leave_in(self, leads: &Leads) {
        let end =
            |(period, best): (usize, &Solved)| (self.day.outlooks[period].owned(), best.1.save());
        // A large grid takes long to follow a lead, so that must be better than where it would end anyway.
        let is_useful = |(period, best): &(usize, &Solved)| {
            !self.day.model.grid.is_large() || best.0.penalty < self.useful_penalties[*period]
        };
        leads.replace(
            self.day.model.grid.case(),
            self.searched().filter(is_useful).map(end).collect(),
        );
    }

    fn searched(&self) -> impl Iterator<Item = (usize, &Solved<'a>)> {
        self.periods
            .iter()
            .enumerate()
            .filter_map(|(period, start)| match start {
                Start::Searched(best) => Some((period, &**best)),
                Start::Lawful(_) => None,
            })
    }

    /// Starts each period from the nearest that has far less violation.
    fn follow_better_twins(&mut self, haste: Hurry) {
        let outlooks = self.day.outlooks;
        let mut twins: Vec<_> = outlooks.iter().map(|_| None).collect();
        for (period, (own, _)) in self.searched() {
            let is_better =
                |it: &Solved| it.0.is_balanced && it.0.penalty < BETTER_SHARE * own.penalty;
            let better = self.searched().filter(|it| is_better(it.1));
            let twin = outlooks[period].nearest(better.map(|(at, it)| (&outlooks[at], it)));
            twins[period] = twin.map(|it| it.1.save());
        }
        self.start_from(|period| twins[period].as_ref(), || haste() == Haste::None);
    }

    /// Starts each period from the nearest of these.
    fn follow(&mut self, ends: &Ends, has_time: impl Fn() -> bool + Sync) {
        let outlooks = self.day.outlooks;
        self.start_from(
            |period| outlooks[period].nearest(ends.iter().map(|(at, end)| (at, end))),
            has_time,
        );
    }

    fn start_from<'s>(
        &mut self,
        start: impl Fn(usize) -> Option<&'s Saved> + Sync,
        has_time: impl Fn() -> bool + Sync,
    ) {
        let (day, warmth) = (self.day, Joint::warmth(self.day));
        self.improve(&has_time, |period, exchanges, best| {
            if let Some(saved) = start(period) {
                let start =
                    day.model
                        .restore(saved, &day.outlooks[period], exchanges.to_vec(), true);
                keep_better(best, start.resume_while(warmth, &has_time));
            }
        });
    }

    /// Works on each period that still breaks a limit.
    fn improve(
        &mut self,
        has_time: impl Fn() -> bool + Sync,
        work: impl Fn(usize, &[Complex], &mut Solved<'a>) + Sync,
    ) {
        let unlawful =
            self.periods
                .iter_mut()
                .enumerate()
                .filter_map(|(period, start)| match start {
                    Start::Searched(best) if !best.0.is_lawful() => Some((period, best)),
                    _ => None,
                });
        self.day.crew.map(unlawful, |(period, best)| {
            if has_time() {
                work(period, &self.exchanges[period], best);
            }
        });
    }
}
