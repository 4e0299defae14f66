//! Revoking all of an identity's certificates, whether or not anyone has a list of them.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::checks::{MAX_TEXT_BYTES, check_text};
use crate::outcome::require;
use crate::record::Step;
use crate::{EventKind, Ledger, Outcome, Refusal, Reply};

/// It names the identity, in hex.
const MAX_NOTICE_BYTES: usize = 2 * MAX_TEXT_BYTES;

/// Revokes every certificate that an identity was issued before a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevokeAll {
    /// `ROLE:NAME`.
    pub identity: String,
    pub issued_before: Timestamp,
    /// The serial number of one that this order spares.
    pub keep: Option<String>,
    /// When that one was issued, since an earlier order may have revoked it by its date.
    pub keep_issued: Option<Timestamp>,
    pub note: String,
    /// For a replica: the authority's signed word, which clients can check.
    pub notice: Option<String>,
}

impl RevokeAll {
    /// Whether it revokes this certificate of its identity.
    pub fn covers(&self, serial: &str, issued: Timestamp) -> bool {
        issued < self.issued_before && self.keep.as_deref() != Some(serial)
    }
}

/// What [`crate::Entry::certificate`] holds. Before log version 5 it was the serial number alone.
pub fn describe_certificate(serial: &str, issued: Timestamp, identity: &str) -> String {
    format!("{serial} {} {identity}", issued.as_second())
}

impl Ledger {
    pub fn identity_revocations(&self) -> impl Iterator<Item = &RevokeAll> {
        self.revoked_identities.values().flatten()
    }

    pub(crate) fn check_certificate(&self, certificate: &str) -> Result<(), Refusal> {
        let (serial, rest) = certificate.split_once(' ').unwrap_or((certificate, ""));
        let is_covered = || {
            let (second, identity) = rest.split_once(' ')?;
            let issued = Timestamp::from_second(second.parse().ok()?).ok()?;
            Some(self.is_covered(identity, serial, issued))
        };
        require!(
            !self.is_revoked(serial) && is_covered() != Some(true),
            Revoked,
            "certificate {serial} is revoked"
        );
        Ok(())
    }

    fn is_covered(&self, identity: &str, serial: &str, issued: Timestamp) -> bool {
        let mut orders = self.revoked_identities.get(identity).into_iter().flatten();
        orders.any(|it| it.covers(serial, issued))
    }

    /// Orders add up, so a later one never spares what an earlier one revoked.
    pub(crate) fn revoke_all(&mut self, order: RevokeAll, step: &mut Step) -> Outcome {
        check_text(&order.identity)?;
        check_text(&order.note)?;
        order.keep.as_deref().map_or(Ok(()), check_text)?;
        require!(
            (order.notice.as_ref()).is_none_or(|it| it.len() <= MAX_NOTICE_BYTES),
            Malformed,
            "a notice may have {MAX_NOTICE_BYTES} bytes at most"
        );
        let is_gone = |serial: &str| {
            let is_covered = |issued| self.is_covered(&order.identity, serial, issued);
            self.is_revoked(serial) || order.keep_issued.is_some_and(is_covered)
        };
        require!(
            !order.keep.as_deref().is_some_and(is_gone),
            Malformed,
            "the certificate to keep is revoked already, so {} would have none",
            order.identity
        );
        let orders = self
            .revoked_identities
            .entry(order.identity.clone())
            .or_default();
        if orders.contains(&order) {
            return Ok(Reply::Repeat);
        }
        let but = (order.keep.as_ref()).map_or(String::new(), |it| format!(", except {it},"));
        let detail = format!(
            "every certificate of {} from before {}{but} revoked: {}",
            order.identity, order.issued_before, order.note
        );
        orders.push(order);
        step.announce(EventKind::Revoked, detail);
        Ok(Reply::Done)
    }
}
