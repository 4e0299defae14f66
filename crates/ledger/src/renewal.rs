//! The certificates that replicas have renewed. One that is recorded here outlasts the revocation of
//! the replica that signed it, and one that a thief signs with that key does not.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::record::Step;
use crate::{EventKind, Ledger, Outcome, Reply};

/// For each certificate of the authority's. Two copies of an area need four, and a few for lost replies.
const RENEWALS_KEPT: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewed {
    /// `ROLE:NAME`.
    pub identity: String,
    /// That of the authority's certificate, which this one descends from.
    pub serial: String,
    pub digest: Digest,
    pub expires: Timestamp,
    /// The replica's certificate, as [`crate::describe_certificate`] gives it.
    pub signer: String,
}

impl Renewed {
    pub(crate) fn announce(&self, step: &mut Step) {
        let Self {
            identity,
            serial,
            expires,
            ..
        } = self;
        let detail = format!("certificate {serial} of {identity} renewed until {expires}");
        self.tell(step, EventKind::Upkeep, detail);
    }

    pub(crate) fn tell(&self, step: &mut Step, kind: EventKind, detail: String) {
        match self.identity.strip_prefix("area:") {
            Some(area) => step.tell(area, kind, detail),
            None => step.announce(kind, detail),
        };
    }
}

impl Ledger {
    pub fn renewals(&self) -> impl Iterator<Item = Digest> {
        let old = self.renewals.values().flatten().map(|it| it.0);
        old.chain(self.lineages.digests())
    }

    /// As log version 6 recorded one, with no word of what it replaced.
    pub(crate) fn renew(&mut self, renewed: Renewed, step: &mut Step) -> Outcome {
        self.check_certificate(&renewed.signer)?;
        renewed.announce(step);
        let now = (self.cycle.as_ref().map(|cycle| cycle.start)).min(Some(step.at));
        let kept = self.renewals.entry(renewed.serial).or_default();
        kept.retain(|it| Some(it.1) >= now);
        kept.insert(0, (renewed.digest, renewed.expires));
        kept.truncate(RENEWALS_KEPT);
        Ok(Reply::Done)
    }
}
