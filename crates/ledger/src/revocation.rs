//! Revoking all of an identity's certificates, whether or not anyone has a list of them.

use std::ops::Range;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::checks::{MAX_TEXT_BYTES, check_text};
use crate::outcome::require;
use crate::record::Step;
use crate::{EventKind, Ledger, Outcome, Refusal, Reply, Revoke, Standing};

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

/// An order with its whole reach. A certificate's date is by its issuer's clock, which may have been
/// ahead. So one that is dated before `unaware_before` stands only if its issuer knew of the order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    pub order: RevokeAll,
    pub unaware_before: Option<Timestamp>,
}

/// The first 32 bits of a serial number whose next 36 give the last revocation that its issuer knew of.
const AWARE: u128 = 0x7afe_c0de;
pub const RANDOM_SERIAL_BITS: u32 = 60;

/// The serial numbers of certificates whose issuer knew of an order of that time.
pub fn serials_aware_of(order: Timestamp) -> Range<u128> {
    let second = order.as_second().clamp(0, (1 << 36) - 1) as u128;
    AWARE << 96 | second << RANDOM_SERIAL_BITS..(AWARE + 1) << 96
}

impl RevokeAll {
    /// Whether it revokes this certificate of its identity.
    pub fn covers(
        &self,
        serial: &str,
        issued: Timestamp,
        unaware_before: Option<Timestamp>,
    ) -> bool {
        let aware = serials_aware_of(self.issued_before);
        let is_aware = u128::from_str_radix(serial, 16).is_ok_and(|it| aware.contains(&it));
        (issued < self.issued_before || Some(issued) < unaware_before && !is_aware)
            && self.keep.as_deref() != Some(serial)
    }
}

/// What [`crate::Entry::certificate`] holds. Before log version 5 it was the serial number alone.
pub fn describe_certificate(serial: &str, issued: Timestamp, identity: &str) -> String {
    format!("{serial} {} {identity}", issued.as_second())
}

fn identity_of(area: &str) -> String {
    format!("area:{area}")
}

impl Ledger {
    pub fn identity_revocations(&self) -> impl Iterator<Item = Sweep> {
        self.revoked_identities.values().flatten().map(|it| Sweep {
            order: it.clone(),
            unaware_before: self.reach_of(it),
        })
    }

    fn reach_of(&self, order: &RevokeAll) -> Option<Timestamp> {
        let reaches = self.revocation_reaches.get(&order.identity)?;
        reaches.get(&order.issued_before).copied()
    }

    pub(crate) fn sweep(&mut self, sweep: Sweep, step: &mut Step) -> Outcome {
        let order = &sweep.order;
        // Its reach spares only what was signed in the knowledge of an order of its date or later.
        let mut known = self
            .revoked_identities
            .get(&order.identity)
            .into_iter()
            .flatten();
        let is_newest = known.all(|it| it.issued_before < order.issued_before);
        let until = (sweep.unaware_before.filter(|_| is_newest)).max(Some(order.issued_before));
        let ends_all = |id: &&str| {
            self.area(id).is_ok_and(|it| {
                // It was retired by then, even if the clocks have gone back since.
                let retired = it.changed_at.min(step.at);
                it.standing == Standing::Retired && order.keep.is_none() && until >= Some(retired)
            })
        };
        let area = sweep.order.identity.strip_prefix("area:");
        let keyless = area.filter(ends_all).map(str::to_owned);
        let reply = self.sweep_v8(sweep, step)?;
        self.keyless
            .extend(keyless.filter(|_| reply == Reply::Done));
        Ok(reply)
    }

    pub(crate) fn sweep_v8(&mut self, sweep: Sweep, step: &mut Step) -> Outcome {
        let (identity, at) = (sweep.order.identity.clone(), sweep.order.issued_before);
        let reply = self.revoke_all(sweep.order, step)?;
        if let Some(until) = sweep.unaware_before {
            let reaches = self.revocation_reaches.entry(identity).or_default();
            let reach = reaches.entry(at).or_insert(until);
            *reach = until.max(*reach);
        }
        Ok(reply)
    }

    /// The date from which a new certificate of this area stands, if any were revoked by their dates.
    pub fn keys_stand_from(&self, area: &str) -> Option<Timestamp> {
        let orders = self.revoked_identities.get(&identity_of(area))?.iter();
        let whole = orders.filter(|it| it.keep.is_none());
        whole.map(|it| it.issued_before).max()
    }

    /// Revokes an area's certificates up to this second's, and those that were shown with a later date.
    pub(crate) fn end_keys(&mut self, area: &str, note: String, step: &mut Step) -> Outcome {
        let identity = identity_of(area);
        for serial in Vec::from_iter(self.early_certificates(&identity).cloned()) {
            let revoke = Revoke {
                serial,
                expires: Timestamp::MAX,
                note: note.clone(),
                notice: None,
            };
            self.revoke(revoke, step)?;
        }
        let order = RevokeAll {
            identity,
            issued_before: Timestamp::from_second(step.at.as_second() + 1).unwrap_or(step.at),
            keep: None,
            keep_issued: None,
            note,
            notice: None,
        };
        self.revoke_all(order, step)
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
        orders.any(|it| it.covers(serial, issued, self.reach_of(it)))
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
