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
            let orders = self.revoked_identities.get(identity)?;
            let issued = Timestamp::from_second(second.parse().ok()?).ok()?;
            Some(orders.iter().any(|it| it.covers(serial, issued)))
        };
        require!(
            !self.is_revoked(serial) && is_covered() != Some(true),
            Revoked,
            "certificate {serial} is revoked"
        );
        Ok(())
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
        require!(
            !order.keep.as_ref().is_some_and(|it| self.is_revoked(it)),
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
