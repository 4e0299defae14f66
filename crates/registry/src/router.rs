//! Hands each call from another replica to the part that answers it.

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use jiff::Timestamp;
use protocol::{Admission, Caller, Error, Expected, Handler, Held, Release, Role};

use crate::Replica;
use crate::belonging::Introduce;
use crate::clock::{FirstTime, Time};
use crate::consensus::{Append, Ask, Beat, HandOver, Install, Probe, Sound, State};
use crate::holders::Unheard;
use crate::horizon::Witness;
use crate::leader::Task;
use crate::limping::Echo;
use crate::membership::StoredMembers;
use crate::payloads::{Fetch, IsWhole, Upload, UploadPatch};
use crate::peers::{Call, PREFIX};
use crate::receipts::Receipt;
use crate::recovery::{CopyLog, Override, Recover};
use crate::roll::{Collect, Count};

/// Answers other replicas itself, and passes every other call to the client API.
pub struct Front<Clients> {
    replica: Replica,
    clients: Clients,
}

impl<Clients> Front<Clients> {
    pub fn new(replica: Replica, clients: Clients) -> Self {
        Self { replica, clients }
    }
}

impl<Clients: Handler> Handler for Front<Clients> {
    fn has_revoked(&self, caller: &Caller) -> bool {
        self.replica.revoked.contains(caller)
    }

    fn check(&self, expected: &Expected) -> Result<(), Error> {
        let own = &self.replica;
        expected.check_cluster(own.peers.cluster())?;
        // One that is still starting has better reasons to give, and must take an override.
        if !own.has_joined() {
            return Ok(());
        }
        let has_caught_up = || own.revoked.is_settled() && own.node.is_serving();
        expected.check_members(own.vitals.membership(), has_caught_up)
    }

    fn check_release(&self, caller: &Caller, method: &str, release: Release) -> Result<(), Error> {
        match method.starts_with(PREFIX) {
            true => Ok(()),
            false => self.clients.check_release(caller, method, release),
        }
    }

    fn admit(&self, caller: &Caller, method: &str) -> Result<Admission, Error> {
        if !self.replica.revoked.contains(caller) {
            (self.replica.vitals.endings).note(caller, self.replica.clock.agreed());
        }
        if !method.starts_with(PREFIX) {
            return self.clients.admit(caller, method);
        }
        if caller.identity.role != Role::Replica {
            return Err(Error::Denied("only a replica replicates".into()));
        }
        if self.replica.revoked.shuns(caller) {
            return Err(Error::Denied("the certificate is revoked".into()));
        }
        // Any limit would be one on the size of a log that can be recovered.
        Ok(Admission::up_to(usize::MAX))
    }

    fn agreed_time(&self) -> Option<Timestamp> {
        self.replica.clock.confirmed()
    }

    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        match method.starts_with(PREFIX) {
            true => route(&self.replica, method, request),
            false => self.clients.handle(caller, method, request),
        }
    }

    fn handle_holding<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<(Bytes, Option<Held>), Error>> {
        match method.starts_with(PREFIX) {
            true => (route(&self.replica, method, request).map_ok(|it| (it, None))).boxed(),
            false => self.clients.handle_holding(caller, method, request),
        }
    }
}

fn route<'a>(own: &'a Replica, method: &str, body: Bytes) -> BoxFuture<'a, Result<Bytes, Error>> {
    macro_rules! routes {
        ($($call:ident: $kind:ty => $reply:expr,)*) => {
            match method {
                $(<$kind>::METHOD => {
                    own.peers.answer(body, move |$call: $kind| async move { Ok($reply) }).boxed()
                })*
                _ => async { Err(Error::unknown_call()) }.boxed(),
            }
        };
    }
    routes! {
        call: Append => own.node.append(call.0).await?,
        call: Beat => own.node.append(call.0).await?,
        _call: Probe => own.node.outlook(),
        call: Echo => own.limping.answer(call),
        call: Sound => own.node.sound(call).await?,
        call: Ask => own.node.vote(call).await?,
        call: HandOver => own.node.take_over(call).await?,
        call: Install => {
            own.node.raft()?;
            let held = State::decode(&call.1.state)?.held();
            let voters = call.1.meta.last_membership.membership().get_joint_config();
            own.fetcher.fetch_archive(&held, voters).await?;
            own.node.install(call).await?
        },
        call: Introduce => own.recovery.belonging.introduce(call),
        _call: Recover => own.recovery.answer().await?,
        _call: CopyLog => own.node.log.image(),
        _call: Override => own.recovery.take_override()?,
        _call: StoredMembers => own.members.stored().await?,
        task: Task => own.leader.lead(task).await,
        upload: Upload => {
            if let Some(bytes) = upload.schedule() {
                own.schedules.clone().foresee(bytes);
            }
            own.spreader.keep(upload).await?
        },
        call: UploadPatch => own.spreader.keep_patched(call).await?,
        call: Fetch => own.fetcher.answer(call).await?,
        call: Receipt => own.keep_receipt(call),
        call: IsWhole => own.repair.is_whole(call).await,
        call: Witness => own.fetcher.vault.stores.witness(Some(call.0)).await?,
        call: Collect => own.leader.roll.take_notes(call),
        _call: Count => own.leader.roll.count(),
        call: Unheard => own.holders.unheard_for(&call.0),
        _call: Time => (own.clock.own)(),
        _call: FirstTime => (own.clock.own)(),
    }
}
