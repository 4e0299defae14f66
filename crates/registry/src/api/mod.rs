//! The service that clients call. It checks who is calling and how much, then turns each request
//! into a ledger command or a read. It needs no sockets, so a simulation runs it as it is.

mod access;
mod budget;
mod claims;
mod crowd;
mod discretion;
mod inputs;
mod lane;
mod limits;
mod lists;
mod lobby;
mod plans;
mod publishing;
mod reads;
mod releases;
mod renewal;
mod revocation;
mod schedulers;
mod schedules;
mod skips;
mod statements;
mod triage;
mod upkeep;
mod writes;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use ledger::Command;
use protocol::calls::{Call, ListReleases, Message, Method};
use protocol::{Admission, Caller, Credentials, Error, Handler, Held, Release, Role};

use crate::{Missing, Replica, Unavailable};
use limits::{Limits, Use};
use lobby::Lobby;
use schedulers::Schedulers;
use triage::Triage;

/// Answers the calls of `registry.proto` at one replica.
#[derive(Clone)]
pub struct Service {
    replica: Replica,
    limits: Arc<Limits>,
    triage: Arc<Triage>,
    lobby: Arc<Lobby>,
    schedulers: Arc<Schedulers>,
    callers: Arc<releases::Callers>,
    plans: plans::Board,
    keys: Option<Credentials>,
}

/// One call being answered.
#[derive(Clone, Copy)]
struct Visit<'a> {
    service: &'a Service,
    replica: &'a Replica,
    caller: &'a Caller,
}

impl Service {
    pub fn new(replica: Replica) -> Self {
        Self {
            replica,
            limits: Arc::default(),
            triage: Triage::new().into(),
            lobby: Lobby::new().into(),
            schedulers: Arc::default(),
            callers: Arc::default(),
            plans: plans::Board::default(),
            keys: None,
        }
    }

    /// It then renews certificates, with the replica's own key.
    pub fn renewing_with(self, keys: Credentials) -> Self {
        let keys = Some(keys);
        Self { keys, ..self }
    }

    fn visit<'a>(&'a self, caller: &'a Caller) -> Visit<'a> {
        Visit {
            service: self,
            replica: &self.replica,
            caller,
        }
    }
}

impl Handler for Service {
    fn check_release(&self, caller: &Caller, path: &str, release: Release) -> Result<(), Error> {
        self.admit_release(&caller.identity, permitted(caller, path)?, release)
    }

    fn admit(&self, caller: &Caller, path: &str) -> Result<Admission, Error> {
        let method = permitted(caller, path)?;
        let admission = self.limits.admit(&caller.identity, method)?;
        let node = (caller.identity.role == Role::Area).then(|| self.replica.node.clone());
        let wait = node.and_then(|node| self.lobby.wait(move || node.is_serving()));
        Ok(Admission {
            wait: wait.map(FutureExt::boxed),
            turn: self.turn_to_upload(caller, method),
            room: self.room_to_upload(caller, method),
            ..admission
        })
    }

    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        path: &'a str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let answer = self.handle_holding(caller, path, body);
        answer.map_ok(|(reply, _)| reply).boxed()
    }

    fn handle_holding<'a>(
        &'a self,
        caller: &'a Caller,
        path: &'a str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<(Bytes, Option<Held>), Error>> {
        let visit = self.visit(caller);
        Box::pin(async move {
            visit.charge(Use::RequestBytes(body.len()));
            let method = permitted(caller, path)?;
            visit.note_certificate(method).await?;
            visit.note_call();
            let (reply, held) = self.answer_in_turn(caller, method, body).await?;
            visit.charge(Use::ReplyBytes(reply.len()));
            Ok((reply, held))
        })
    }
}

fn permitted(caller: &Caller, path: &str) -> Result<Method, Error> {
    let method = Method::from_path(path).ok_or_else(Error::unknown_call)?;
    access::check_role(&caller.identity, method)?;
    Ok(method)
}

impl<'a> Visit<'a> {
    fn charge(self, used: Use) {
        self.service.limits.charge(&self.caller.identity, used);
    }

    fn route(self, method: Method, body: Bytes) -> BoxFuture<'a, Result<Bytes, Error>> {
        match method {
            Method::Start => run(body, move |call| self.start(call)),
            Method::Claim => run(body, move |call| self.claim(call)),
            Method::Heartbeat => run(body, move |call| self.heartbeat(call)),
            Method::Declare => run(body, move |call| self.declare(call)),
            Method::AddReadings => run(body, move |call| self.add_readings(call)),
            Method::Withdraw => run(body, move |call| self.withdraw(call)),
            Method::SendPlan => run(body, move |call| self.send_plan(call)),
            Method::WatchPlans => run(body, move |call| self.watch_plans(call)),
            Method::Submit => run(body, move |call| self.submit(call)),
            Method::Switch => run(body, move |call| self.switch(call)),
            Method::NoteInputs => run(body, move |call| self.note_inputs(call)),
            Method::SetAlarms => run(body, move |call| self.set_alarms(call)),
            Method::Report => run(body, move |call| self.report(call)),
            Method::DeliverInputs => run(body, move |call| self.deliver_inputs(call)),
            Method::Delay => run(body, move |call| self.commit(call, Command::Delay)),
            Method::Close => run(body, move |call| self.close(call)),
            Method::Refreeze => run(body, move |call| self.refreeze(call)),
            Method::StorePiece => run(body, move |call| self.store_piece(call)),
            Method::Publish => run(body, move |call| self.publish(call)),
            Method::Skip => run(body, move |call| self.skip(call)),
            Method::Redate => run(body, move |call| self.redate(call)),
            Method::ConfirmLeap => run(body, move |call| self.confirm_leap(call)),
            Method::ListReleases => run(body, move |_: ListReleases| self.list_releases()),
            Method::Ping => run(body, move |call| self.ping(call)),
            Method::ListRevocations => run(body, move |call| self.list_revocations(call)),
            Method::Renew => run(body, move |call| self.renew(call)),
            Method::Watch => run(body, move |call| self.watch(call)),
            Method::WatchFleet => run(body, move |call| self.watch_fleet(call)),
            Method::ReadFrozen => run(body, move |call| self.read_frozen(call)),
            Method::ReadInputs => run(body, move |call| self.read_inputs(call)),
            Method::Fetch => run(body, move |call| self.fetch(call)),
            Method::AwaitDraft => run(body, move |call| self.await_draft(call)),
            Method::Receive => run(body, move |call| self.receive(call)),
            Method::ReadSchedule => run(body, move |call| self.read_schedule(call)),
            Method::ReadSetpoints => run(body, move |call| self.read_setpoints(call)),
            Method::ReadStatement => run(body, move |call| self.read_statement(call)),
            Method::ListCycles => run(body, move |call| self.list_cycles(call)),
            Method::ListVersions => run(body, move |call| self.list_versions(call)),
            Method::ListReports => run(body, move |call| self.list_reports(call)),
            Method::ListEvents => run(body, move |call| self.list_events(call)),
            Method::Form => run(body, move |call| self.form(call)),
            Method::Begin => run(body, move |call| self.begin(call)),
            Method::Enrol => run(body, move |call| self.enrol(call)),
            Method::AddTie => run(body, move |call| self.order(call, Command::AddTie)),
            Method::RemoveTie => run(body, move |call| self.order(call, Command::RemoveTie)),
            Method::SetStanding => run(body, move |call| self.order(call, Command::SetStanding)),
            Method::Revoke => run(body, move |call| self.revoke(call)),
            Method::RevokeAll => run(body, move |call| self.revoke_all(call)),
            Method::AddReplica => run(body, move |call| self.add_replica(call)),
            Method::RemoveReplica => run(body, move |call| self.remove_replica(call)),
            Method::ForceJoin => run(body, move |call| self.force_join(call)),
        }
    }
}

fn run<'a, C: Call, F>(
    body: Bytes,
    answer: impl FnOnce(C) -> F + Send + 'a,
) -> BoxFuture<'a, Result<Bytes, Error>>
where
    F: Future<Output = Result<C::Reply, Error>> + Send + 'a,
{
    Box::pin(async move { Ok(answer(C::decode(body)?).await?.encode()) })
}

impl From<Unavailable> for Error {
    fn from(unavailable: Unavailable) -> Self {
        match unavailable.in_doubt {
            true => Self::Unknown(unavailable.reason),
            false => Self::Unavailable(unavailable.reason),
        }
    }
}

impl From<Missing> for Error {
    fn from(missing: Missing) -> Self {
        match missing {
            Missing::ForNow(_) | Missing::InStores(..) => Self::Unavailable(missing.to_string()),
            Missing::ForGood(_) => Self::NotFound(missing.to_string()),
        }
    }
}
