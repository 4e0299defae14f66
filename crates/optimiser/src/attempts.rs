//! Every solve that a day may get, in order. One [haste](Haste) governs them all.
//!
//! | solve | is made if | begins before |
//! | --- | --- | --- |
//! | From a [head start](crate::head_start) | a rehearsal was of much the same day | |
//! | [From nothing](crate::least) | there is none, or its schedule falls short of the rehearsal's | `Spent`, with a schedule in hand |
//! | For concessions, and with guards at another weight | that left a contingency unsecured | `Some` |
//! | With [fresh limits](crate::secure::with_fresh_limits) | a limit from the last cycle binds | `Some` |
//! | With [no margins, and with fewer](crate::margin::where_harmless) | a limit or a contingency is lost | `Overdue`, and `Some` |
//! | From nothing, with no [inherited](crate::inherited) choice for the first period | that period is the worse for one | `Some` |
//! | With [more room](crate::margin::with_room) | the schedule lacks some that wasn't foreseen | `Utmost` |
//! | Of the [plans](crate::margin::price_plans), with no margins | they broke a limit | `Some` |
//!
//! A rehearsal makes all but the first, so that the gate's solve needs only that. A slow day seldom needs one for more room,
//! since it corrects its guards' and its voltages' room as it goes.

use crate::head_start::Start;
use crate::inherited::{admit_later_debts, without_debts};
use crate::least::{Effort, is_more_secure, optimise_as_taught};
use crate::log::timed;
use crate::margin::{
    Lack, Margins, foreseen, is_harmed_by_room, price_plans, where_harmless, with_room,
};
use crate::secure::with_fresh_limits;
use crate::{Ending, Haste, HeadStart, Hurry, Leads, Outcome, Problem};

#[derive(Clone, Copy)]
pub struct Attempts<'a> {
    pub leads: &'a Leads,
    pub problem: Problem<'a>,
    /// If it is one, where its solves leave their starts.
    pub rehearsal: Option<&'a HeadStart>,
}

impl Attempts<'_> {
    pub fn solve(self, start: Option<Start>, haste: Hurry) -> Outcome {
        let (mut first, mut known) = match start.and_then(|it| it.finish(self, haste)) {
            Some((warm, Some(known))) => (warm, known),
            Some((warm, None)) if haste() > Haste::None => (warm, Lack::default()),
            // It fell short only in security, so it stands for the first solve from nothing.
            Some((warm, None)) if warm.ending == Ending::Optimal && self.can_go_on(&warm) => {
                let margins = warm.margins.clone();
                (self.in_full(&margins, Some(warm), haste), Lack::default())
            }
            Some((warm, None)) => {
                let cold =
                    Haste::Spent
                        .solve_before(haste, "it fell short of the rehearsal", |it| self.first(it));
                let cold = cold.filter(|it| it.violations.is_none() && !is_more_secure(&warm, it));
                (cold.unwrap_or(warm), Lack::default())
            }
            None => (self.first(haste), Lack::default()),
        };
        let afresh = |problem: Problem, haste: Hurry| Attempts { problem, ..self }.first(haste);
        if let Some(own) = without_debts(self.problem, &mut first, haste, afresh) {
            (first, known) = (own, Lack::default());
        }
        if let Some(rehearsal) = self.rehearsal.filter(|_| haste() < Haste::Cancelled) {
            rehearsal.leave_outcome(&first, Lack::default());
        }
        let mut outcome = with_room(self.problem, first, known, haste, |margins, best, haste| {
            let start = best.start.as_ref();
            let resumed = start.and_then(|it| it.with_margins(self, margins, haste));
            match resumed {
                Some(it) => Outcome {
                    is_resumed: best.is_resumed,
                    ..it
                },
                None => self.in_full(margins, None, haste),
            }
        });
        if self.rehearsal.is_none() {
            // A cycle that is frozen again goes on from here. Haste may have cut its choices short.
            let is_whole = outcome.start.is_some() && haste() == Haste::None;
            if let Some(head_start) = self.leads.head_start.as_ref().filter(|_| is_whole) {
                head_start.leave_outcome(&outcome, outcome.lack);
            }
            outcome.start = None;
            admit_later_debts(self.problem, &mut outcome);
            price_plans(&mut outcome, self.problem, haste);
        }
        outcome.margins.clear();
        outcome
    }

    fn first(self, haste: Hurry) -> Outcome {
        let roomy = timed("foreseeing room", || foreseen(self.problem, haste));
        let plain = Vec::from_iter(roomy.iter().map(Margins::of_branches));
        if haste() > Haste::None || !roomy.iter().any(Margins::has_voltages) {
            return self.in_full(&plain, None, haste);
        }
        let mut first = self.once(&roomy, Effort::Trial, haste);
        // Room on branches comes before room in voltages, which can't have cost any that the solve thought it had.
        if first.has_foreseen_shortage && !first.is_only_flooded() {
            let other = Haste::Some.solve_before(
                haste,
                "room in voltages may have cost a branch its own",
                |haste| {
                    let start = first.start.as_ref();
                    let resumed = start.and_then(|it| it.with_margins(self, &plain, haste));
                    resumed.unwrap_or_else(|| self.once(&plain, Effort::Trial, haste))
                },
            );
            first = other
                .filter(|it| is_harmed_by_room(&first, it))
                .unwrap_or(first);
        }
        self.in_full(&plain, Some(first), haste)
    }

    /// Whether the solves that would follow a first one would also follow this. With no margins, those are within the first.
    fn can_go_on(self, outcome: &Outcome) -> bool {
        self.problem.grid.is_large() && !outcome.margins.is_empty()
    }

    /// With every further solve that limits or security may need. Takes the `first` if that has been made.
    fn in_full(self, wanted: &[Margins], first: Option<Outcome>, haste: Hurry) -> Outcome {
        let branches = wanted.iter().map(|it| match first {
            Some(_) => it.of_branches().giving_way_as(it),
            None => it.of_branches(),
        });
        let branches = Vec::from_iter(branches);
        let solve = |branches: &[Margins], effort: Effort, haste: Hurry| {
            let each = branches.iter().zip(wanted);
            let margins = Vec::from_iter(each.map(|(own, wanted)| own.with_voltages_of(wanted)));
            self.once(&margins, effort, haste)
        };
        where_harmless(self.problem, (branches, first), haste, solve)
    }

    /// With these margins. Only limits from the last cycle may have it made again.
    fn once(self, margins: &[Margins], effort: Effort, haste: Hurry) -> Outcome {
        let Problem { grid, rules, .. } = self.problem;
        with_fresh_limits(grid, rules, haste, |rules| {
            let problem = Problem {
                rules,
                ..self.problem
            };
            optimise_as_taught(
                self.leads,
                (problem, margins),
                self.rehearsal,
                effort,
                haste,
            )
        })
    }
}
