//! An administrator's revocations. One that could match no certificate is refused.

use jiff::{SignedDuration, Timestamp};
use ledger::{Command, Enrol, Ledger, Revoke, RevokeAll, Sweep};
use protocol::calls::{Done, With};
use protocol::{Error, Identity, read_serial};
use tokio::time::sleep;

use super::Visit;

/// How far the administrator's clock may be ahead. The identity is shut out for that long.
const MOST_AHEAD: SignedDuration = SignedDuration::from_mins(5);

impl Visit<'_> {
    /// Certificates are dated in whole seconds. So a transfer is answered once a new one would stand.
    pub async fn enrol(self, call: With<Enrol, Option<u64>>) -> Result<Done, Error> {
        let area = call.0.area.clone();
        self.order(call, Command::Enrol).await?;
        let from = self.read(|it| Ok(it.keys_stand_from(&area))).await;
        if let Some(from) = from.map_err(|error| Error::Unknown(error.to_string()))? {
            let left = from.duration_since(self.replica.clock.agreed());
            sleep((left.clamp(SignedDuration::ZERO, SignedDuration::from_secs(1))).unsigned_abs())
                .await;
        }
        Ok(Done {})
    }

    pub async fn revoke(self, mut order: Revoke) -> Result<Done, Error> {
        order.serial = read_serial(&order.serial)?;
        // Its renewals have no last end.
        order.expires = Timestamp::MAX;
        self.commit(order, Command::Revoke).await
    }

    pub async fn revoke_all(
        self,
        With(mut order, unaware_before): With<RevokeAll, Option<Timestamp>>,
    ) -> Result<Done, Error> {
        order.identity.parse::<Identity>().map_err(Error::invalid)?;
        order.keep = order.keep.as_deref().map(read_serial).transpose()?;
        let now = self.replica.clock.agreed();
        if order.issued_before.duration_since(now) > MOST_AHEAD {
            return Err(Error::invalid(format!(
                "it would also revoke certificates issued until {}, and the registry's time is {now}",
                order.issued_before
            )));
        }
        let early = |it: &Ledger| Vec::from_iter(it.early_certificates(&order.identity).cloned());
        let mut early = self.read(|ledger| Ok(early(ledger))).await?;
        // Its own caller's goes last.
        early.sort_by_key(|it| *it == self.caller.serial);
        let sweep = Sweep {
            order: order.clone(),
            unaware_before,
        };
        self.commit(sweep, Command::Sweep).await?;
        for serial in early
            .into_iter()
            .filter(|it| order.keep.as_ref() != Some(it))
        {
            let revoke = Revoke {
                serial,
                expires: Timestamp::MAX,
                note: order.note.clone(),
                notice: None,
            };
            self.commit(revoke, Command::Revoke).await?;
        }
        Ok(Done {})
    }
}
