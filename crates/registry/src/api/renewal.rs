//! Renews a caller's certificate, and keeps the log's record of those in use.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use ledger::{Certify, Command, Descendant, Renewed};
use protocol::calls::{Certified, Method, Renew};
use protocol::pki::{self, Renewal};
use protocol::{Caller, Error, Role};
use summary::Digest;

use super::Visit;
use crate::holders::GONE_AFTER;

/// A certificate that is dated less far ahead is soon within reach of a revocation by date.
const EARLY: SignedDuration = SignedDuration::from_secs(10);
/// The least time before its end at which lost lines are ended to make room for a renewal. Clients ask every 25 s.
const LAST_CALL: SignedDuration = SignedDuration::from_mins(1);
/// A running area, scheduler or console calls ten times as often.
const LEAST_SILENCE: Duration = Duration::from_secs(20);

impl Visit<'_> {
    /// The certificate is handed over only once the log has it, which puts it before any revocation.
    pub async fn renew(self, Renew { request }: Renew) -> Result<Certified, Error> {
        self.check_holder().await?;
        if self.replica.node.log.look(|it| it.cluster.is_rehearsal()) {
            return Err(Error::invalid(
                "a rehearsal renews no certificate, since the live cluster would refuse it",
            ));
        }
        let keys = self.service.keys.clone().ok_or_else(Error::unknown_call)?;
        let unsure = || Error::Unavailable("no other replica confirms this one's clock".into());
        let (now, caller) = (
            self.replica.clock.confirmed().ok_or_else(unsure)?,
            self.caller.clone(),
        );
        let replaces = self.caller.renewal.as_ref().map(|it| it.digest);
        let is_recorded = |old| {
            self.replica
                .peek(|it| it.has_renewal(&self.caller.serial, old))
        };
        // One that a restore has lost would end with its signer, so it may be renewed early.
        if !caller.is_due_for_renewal(now) && replaces.is_none_or(is_recorded) {
            return Err(Error::invalid(pki::NOT_DUE));
        }
        let sign = tokio::task::spawn_blocking(move || pki::renew(&keys, &caller, &request, now));
        let signed = sign.await.map_err(Error::invalid)?;
        let (certificates, holder) = signed.map_err(|it| Error::Invalid(format!("{it:#}")))?;
        let renewal = holder.renewal.as_ref().expect("a replica signed it");
        if !replaces.is_none_or(is_recorded) && !self.is_endorsed(renewal) {
            return Err(self.caller.denial_as_unrecorded());
        }
        let new = self.describe(&holder, renewal)?;
        self.end_lost_lines(&new, replaces, now).await?;
        let renew = Certify::Renew(new, replaces);
        self.commit(renew, Command::Certify).await?;
        Ok(Certified { certificates })
    }

    /// Makes room for a process on an old disk. The lines' holders may only be down, so that is put
    /// off for as long as the caller's certificate allows.
    async fn end_lost_lines(
        self,
        new: &Descendant,
        replaces: Option<Digest>,
        now: Timestamp,
    ) -> Result<(), Error> {
        let lines = self
            .replica
            .peek(|it| it.lines_in_the_way(new, replaces, now));
        let left = self.caller.expires.duration_since(now) - LAST_CALL;
        let left = Duration::try_from(left).unwrap_or_default();
        if !lines.is_empty()
            && self.replica.unheard_for(&lines).await > Some(left.clamp(LEAST_SILENCE, GONE_AFTER))
        {
            let end = Certify::EndLines(new.renewed.clone(), lines);
            self.commit(end, Command::Certify).await?;
        }
        Ok(())
    }

    /// Comes before each call. It costs an entry when a certificate is first used, and then nothing.
    pub async fn note_certificate(self, method: Method) -> Result<(), Error> {
        if let Some(renewal) = &self.caller.renewal {
            self.replica.holders.hear(renewal.digest);
        }
        // These must work while there is no leader.
        if matches!(
            method,
            Method::Ping
                | Method::ListRevocations
                | Method::ListReleases
                | Method::Form
                | Method::ForceJoin
        ) {
            return Ok(());
        }
        let (caller, replica) = (self.caller, self.replica);
        if let Some(renewal) = &caller.renewal
            && !replica.peek(|it| it.is_in_use(&caller.serial, renewal.digest))
        {
            Box::pin(self.note_use(renewal)).await?;
        }
        if caller.issued.duration_since(replica.clock.agreed()) > EARLY {
            let (identity, serial) = (caller.identity.to_string(), caller.serial.clone());
            if !replica.peek(|it| it.early_certificates(&identity).any(|it| *it == serial)) {
                let note = Certify::NoteEarly { identity, serial };
                Box::pin(self.commit(note, Command::Certify)).await?;
            }
        }
        Ok(())
    }

    /// Any replica's key can sign a renewal, so only the log, or its holder's first key, shows that it is true.
    async fn note_use(self, renewal: &Renewal) -> Result<(), Error> {
        if self.is_tolerated(renewal) {
            return Ok(());
        }
        self.check_holder().await?;
        let (serial, now) = (&self.caller.serial, self.replica.clock.agreed());
        if self.replica.peek(|it| it.is_in_use(serial, renewal.digest))
            || self.is_tolerated(renewal)
        {
            return Ok(());
        }
        let used = self.describe(self.caller, renewal)?;
        let command = if self
            .replica
            .peek(|it| it.has_renewal(serial, renewal.digest))
        {
            Certify::Use(used)
        } else if self.is_endorsed(renewal) && self.replica.peek(|it| it.may_have_lost(&used, now))
        {
            Certify::Recall(used)
        } else if self.is_by_a_member(renewal)
            && self.replica.peek(|it| it.may_tolerate(&used, now))
        {
            Certify::Tolerate(used)
        } else {
            return Err(self.caller.denial_as_unrecorded());
        };
        self.commit(command, Command::Certify).await.map(drop)
    }

    /// By this replica's own state, for a call that can't wait for a leader.
    pub fn is_vouched_for(self) -> bool {
        self.caller.renewal.as_ref().is_none_or(|it| {
            self.replica
                .peek(|ledger| ledger.has_renewal(&self.caller.serial, it.digest))
                || self.is_endorsed(it)
                || self.is_tolerated(it)
        })
    }

    fn is_endorsed(self, renewal: &Renewal) -> bool {
        let serial = &self.caller.serial;
        renewal.is_endorsed(|digest| self.replica.peek(|it| it.has_renewal(serial, digest)))
    }

    fn is_tolerated(self, renewal: &Renewal) -> bool {
        self.replica.peek(|it| it.tolerates(renewal.digest)) && self.is_by_a_member(renewal)
    }

    /// Such a key could as well write the log.
    fn is_by_a_member(self, Renewal { signer, .. }: &Renewal) -> bool {
        let mut members = self.replica.node.log.addresses().into_keys();
        self.replica.clock.agreed() < signer.expires
            && members.any(|id| id.to_string() == signer.identity.name)
    }

    /// An operator that has sold all its areas still needs a certificate, for its statements.
    async fn check_holder(self) -> Result<(), Error> {
        if self.caller.identity.role != Role::Operator {
            return self.check_in().await;
        }
        self.replica.catch_up().await?;
        self.check_certificate()
    }

    fn describe(self, holder: &Caller, renewal: &Renewal) -> Result<Descendant, Error> {
        Ok(Descendant {
            renewed: Renewed {
                identity: holder.identity.to_string(),
                serial: holder.serial.clone(),
                digest: renewal.digest,
                expires: holder.expires,
                signer: renewal.signer.certificate(),
            },
            life: holder.life().try_into().map_err(Error::invalid)?,
            era: self.replica.vitals.membership().era,
        })
    }
}
