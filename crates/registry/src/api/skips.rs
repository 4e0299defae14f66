//! The calls that end a cycle with no schedule, and that undo a leap of the clocks.

use ledger::{
    Command, ConfirmLeap, EventKind, Leap, Ledger, Record, Redate, Shelf, Skip, check_first_start,
};
use protocol::calls::Done;
use protocol::{Error, Role, Span};

use super::Visit;

/// How many cycles are searched for a leap's beginning: two days'.
const SEARCHED: u64 = 192;

impl Visit<'_> {
    pub async fn skip(self, skip: Skip) -> Result<Done, Error> {
        if self.caller.identity.role != Role::Scheduler {
            return self.commit(skip, Command::Skip).await;
        }
        // A scheduler sees a leap first. Areas take a cycle that is stamped a day early for a trial's.
        if skip.advance > 1 {
            self.replica.compare_clocks().await;
        }
        self.commit(skip, Command::CatchUp).await
    }

    /// The timeline shows when the clocks leapt and went back, however long ago that was.
    pub async fn confirm_leap(self, order: ConfirmLeap) -> Result<Done, Error> {
        let cycle = order.cycle;
        let present = self.read(|it| Ok(it.cycle().cloned())).await?;
        let span = Span {
            limit: u32::MAX,
            ..Span::cycles(cycle.saturating_sub(1), cycle)
        };
        let events = self.list(Shelf::Events, None, span, |record| match record {
            Record::Event(it) => Some(it),
            _ => None,
        });
        // A cycle whose gate closed before they went back is the leap's last.
        let events = events.await?.into_iter();
        let events = events.skip_while(|it| it.cycle < cycle && it.kind != EventKind::Closed);
        let open = present.filter(|it| it.number == cycle);
        let now = open.as_ref().map(|_| (cycle, self.replica.clock.agreed()));
        let recent = Vec::from_iter(events.map(|it| (it.cycle, it.at)).chain(now));
        let span = Span {
            limit: u32::MAX,
            ..Span::cycles(cycle.saturating_sub(SEARCHED), cycle)
        };
        let ended = self.list(Shelf::Ended, None, span, |record| match record {
            Record::Ended(it) => Some(&it.cycle),
            _ => None,
        });
        let cycles = Vec::from_iter(ended.await?.into_iter().chain(open));
        let mut earlier = Vec::new();
        for it in cycles.iter().filter(|it| it.number < cycle) {
            // A cycle opens as the one before it ends.
            earlier.push((it.number.saturating_sub(1), it.opened_at));
            earlier.extend(it.closed_at.map(|at| (it.number, at)));
        }
        let start_of = |number| Some(cycles.iter().find(|it| it.number == number)?.start);
        let from = Leap::find(&earlier, &recent).map(|it| it.void_from(start_of));
        let confirmed = self.propose(Command::ConfirmLeap(order, from), None);
        confirmed.await.map(|_| Done {})
    }

    /// Schedulers keep asking while a cycle is far ahead, so a refusal stays out of the log.
    pub async fn redate(self, order: Redate) -> Result<Done, Error> {
        let now = self.replica.clock.agreed();
        check_first_start(order.start, now)?;
        let look = |ledger: &Ledger| {
            if !ledger.has_had_a_gate() && self.caller.identity.role != Role::Admin {
                let cause = "an administrator chooses the first cycle's start";
                return Err(ledger::Rule::Cycle.refuse(cause).into());
            }
            Ok(ledger.check_redate(&order, now)?)
        };
        self.read(look).await?;
        self.commit(order, Command::Redate).await
    }
}
