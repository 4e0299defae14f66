//! The calls that end a cycle with no schedule.

use ledger::{Command, Ledger, Redate, Skip, check_first_start};
use protocol::calls::Done;
use protocol::{Error, Role};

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
