//! The calls that end a cycle with no schedule, and that undo a leap of the clocks.

use ledger::{
    Command, ConfirmLeap, EventKind, Ledger, Record, Redate, Shelf, Skip, check_first_start,
    when_clocks_went_back,
};
use protocol::calls::Done;
use protocol::{Error, Role, Span};

use super::Visit;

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

    /// The timeline shows when the clocks went back, however long ago that was.
    pub async fn confirm_leap(self, order: ConfirmLeap) -> Result<Done, Error> {
        let cycle = order.cycle;
        let present = self.read(|it| Ok(it.cycle().map(|it| it.number))).await?;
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
        let now = (present == Some(cycle)).then(|| self.replica.clock.agreed());
        let put_right = when_clocks_went_back(events.map(|it| it.at).chain(now));
        let confirmed = self.propose(Command::ConfirmLeap(order, put_right), None);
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
