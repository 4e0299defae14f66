//! An administrator's calls about the cluster itself. Each change goes on the timeline.

use std::time::Duration;

use ledger::{Begin, Command, MAX_TEXT_BYTES, Rule};
use protocol::Error;
use protocol::calls::{AddReplica, Done, ForceJoin, Form, RemoveReplica, With};
use tokio::time::{sleep, timeout};

use super::Visit;
use crate::Unavailable;
use crate::membership::Overtaken;

/// How long the caller of an override waits for its effect.
const JOINING: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(200);

impl Visit<'_> {
    pub async fn form(self, Form { members }: Form) -> Result<Done, Error> {
        self.check_certificate()?;
        let formed = self.replica.members.form_cluster(members).await;
        formed.map_err(explain)?;
        Ok(Done {})
    }

    pub async fn begin(self, begin: Begin) -> Result<Done, Error> {
        // Not the ledger's own rule, since earlier releases' logs must replay.
        ledger::check_first_start(begin.start, self.replica.clock.agreed())?;
        self.commit(begin, Command::Begin).await
    }

    pub async fn add_replica(self, call: With<AddReplica, Option<u64>>) -> Result<Done, Error> {
        let With(AddReplica { id, address }, seen) = call;
        ledger::check_name(&address)?;
        self.check_in().await?;
        let note = format!("added replica {id} at {address}");
        self.replica
            .members
            .add_replica(id, address, seen)
            .await
            .map_err(explain)?;
        self.note(note).await
    }

    pub async fn remove_replica(
        self,
        call: With<RemoveReplica, Option<u64>>,
    ) -> Result<Done, Error> {
        let With(RemoveReplica { id }, seen) = call;
        self.check_in().await?;
        self.replica
            .members
            .remove_replica(id, seen)
            .await
            .map_err(explain)?;
        self.note(format!("removed replica {id}")).await
    }

    /// The cluster may have no leader until this is done, so it is checked and logged here first.
    pub async fn force_join(self, ForceJoin { note }: ForceJoin) -> Result<Done, Error> {
        self.check_certificate()?;
        // This replica's own log may be too old to hold the caller's revocation.
        let revoked = self.replica.recovery.learn_revocations().await;
        if revoked.map_err(explain)?.contains(self.caller) {
            return Err(self.caller.denial());
        }
        let note = &note[..note.floor_char_boundary(MAX_TEXT_BYTES)];
        let (id, by) = (self.replica.id, &self.caller.identity);
        tracing::warn!(%by, note, "told to join without waiting for the other replicas");
        let note = format!("{by} forced replica {id} to join: {note}");
        let note = Command::Note(note[..note.floor_char_boundary(MAX_TEXT_BYTES)].into());
        let (replica, certificate) = (self.replica.clone(), self.caller.certificate());
        // The order stands when its caller has gone, and so must its note.
        let order = tokio::spawn(async move {
            replica.members.force_join().await;
            while (replica
                .propose(note.clone(), certificate.clone(), Vec::new())
                .await)
                .is_err()
            {
                sleep(RETRY).await;
            }
        });
        match (timeout(JOINING, order).await, self.replica.has_joined()) {
            (Ok(_), _) => Ok(Done {}),
            (_, true) => Err(Error::Unknown(
                "it has joined, but no majority of the replicas serves yet".into(),
            )),
            (_, false) => Err(Error::invalid(
                "the order stands, but the replica is still copying what it lacks",
            )),
        }
    }

    async fn note(self, what: String) -> Result<Done, Error> {
        let note = format!("{} {what}", self.caller.identity);
        let noted = self.commit(note, Command::Note).await;
        noted.map_err(|error| Error::Unknown(format!("done, but not yet on the timeline: {error}")))
    }
}

/// A change of members takes several steps, so one that is interrupted may have taken some.
fn explain(error: anyhow::Error) -> Error {
    if error.is::<Overtaken>() {
        return Rule::Overtaken.refuse(error).into();
    }
    match error.is::<Unavailable>() {
        true => Error::Unknown(format!("{error:#}")),
        false => Error::Invalid(format!("{error:#}")),
    }
}
