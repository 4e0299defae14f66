//! Keeps a client with the cluster's present members, and away from revoked replicas.
//!
//! A thief would hide its own revocation, so the client asks the other replicas too: a majority
//! before its first call, and then all of them again and again. It believes only what the authority
//! has signed. It then believes those that it trusts on who the members are.

use std::future::ready;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::Semaphore;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::renewal::renew_if_due;
use super::roster::Roster;
use super::{Connection, SILENCE};
use crate::calls::{Call, ForceJoin, Heartbeat, ListRevocations, Message, Ping, Revocations, With};
use crate::memo::Memo;
use crate::{
    Caller, Credentials, Error, Expected, Flow, Grpc, Health, Membership, Revoked, Transport, pki,
};

/// A client that can reach only one replica must still be able to use it.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(25);
/// The least time between enquiries that another cluster's answers set off.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// After an idle spell this long, a call waits for the answers, as the first does.
const STALE_AFTER: Duration = Duration::from_secs(50);

const MEMO: &str = "members-1";

/// Ready once a majority has answered, or has been waited for.
type Enquiry = Shared<BoxFuture<'static, ()>>;

/// A transport that learns of revocations and members, and renews its certificate, for as long as it is used.
pub struct Vetted {
    enquirer: Arc<Enquirer>,
    apart: Arc<dyn Transport>,
    /// When the replicas were last asked, and the last enquiry that calls must wait for.
    asked: Mutex<Option<(Instant, Enquiry)>>,
    /// The last news of other members that set off an enquiry.
    rumour: Mutex<Membership>,
}

struct Enquirer {
    transport: Arc<dyn Transport>,
    /// `None` for a transport without TLS.
    credentials: Option<Credentials>,
    revoked: Revoked,
    roster: Mutex<Roster>,
    renews: bool,
    /// As [`super::Client::defer_renewal`].
    defers: Arc<AtomicBool>,
    /// Why a renewal last failed, so that each cause is logged once.
    unrenewed: Mutex<String>,
    /// Each try keeps a thread while the disk with its keys hangs.
    renewals: Arc<Semaphore>,
    is_on_record: AtomicBool,
}

/// A replica that has told of its revocations.
struct Contact {
    address: String,
    holder: Option<Arc<Caller>>,
    health: Option<Health>,
}

type Contacting = Shared<BoxFuture<'static, Option<Arc<Contact>>>>;

impl Vetted {
    pub fn new(connection: &Connection, renews: bool) -> anyhow::Result<Self> {
        let (keys, revoked) = (&connection.identity, Revoked::default());
        let dialler = || {
            anyhow::Ok(Arc::new(
                Grpc::new(keys, SILENCE)?.refusing(revoked.clone()),
            ))
        };
        let saved = Memo::new(keys, MEMO).read();
        let roster = Roster::resume(&connection.replicas, connection.rehearsal, saved);
        let enquirer = Enquirer {
            credentials: Some(keys.clone()),
            revoked: revoked.clone(),
            renews,
            ..Enquirer::new(dialler()?, roster)
        };
        Ok(Self::of(enquirer, dialler()?))
    }

    pub(super) fn defers_renewal(&self) -> Arc<AtomicBool> {
        self.enquirer.defers.clone()
    }

    /// One with no keys, which only follows the cluster's members.
    pub fn over(transport: Arc<dyn Transport>, configured: &[String]) -> Self {
        let roster = Roster::resume(configured, false, Vec::new());
        Self::of(Enquirer::new(transport.clone(), roster), transport)
    }

    fn of(enquirer: Enquirer, apart: Arc<dyn Transport>) -> Self {
        Self {
            enquirer: Arc::new(enquirer),
            apart,
            asked: Mutex::default(),
            rumour: Mutex::default(),
        }
    }

    fn ask_if_due(&self) -> Enquiry {
        let asked = &mut *self.asked.lock().expect("no holder panics");
        asked.take_if(|(at, _)| at.elapsed() >= STALE_AFTER);
        let (at, awaited) = asked.get_or_insert_with(|| (Instant::now(), self.enquire()));
        if at.elapsed() >= ASK_EVERY {
            *at = Instant::now();
            drop(self.enquire());
        }
        awaited.clone()
    }

    /// Members can be replaced faster than enquiries fall due, and any ping or heartbeat shows that.
    fn ask_if_changed(&self, health: &Health) {
        let theirs = Membership::of(health);
        if health.serving && theirs != self.enquirer.roster().seen {
            let rumour = &mut *self.rumour.lock().expect("no holder panics");
            if std::mem::replace(rumour, theirs) != theirs {
                drop(self.enquire());
            }
        }
    }

    /// The other cluster may have taken the place of its own.
    fn ask_if_turned_away(&self, error: &Error) {
        if Expected::is_other_cluster(error)
            && let Some((at, _)) = &mut *self.asked.lock().expect("no holder panics")
            && at.elapsed() >= ASK_AGAIN
        {
            *at = Instant::now();
            drop(self.enquire());
        }
    }

    fn enquire(&self) -> Enquiry {
        let own = self.enquirer.clone();
        let addresses = own.roster().addresses();
        let contacts = Vec::from_iter(addresses.iter().map(|it| own.begin_contact(it)));
        let (concluded, conclusion) = oneshot::channel::<()>();
        tokio::spawn(async move {
            let until = Instant::now() + MAJORITY_PATIENCE;
            _ = timeout_at(until, own.clone().until_majority(contacts.clone())).await;
            let asking = contacts.into_iter().map(|it| own.health_of(it));
            let (mut pending, mut answers) = (FuturesUnordered::from_iter(asking), Vec::new());
            // A short command may not outlast the rest.
            while !own.roster().are_enough(&answers)
                && let Ok(Some(answer)) = timeout_at(until, pending.next()).await
            {
                answers.extend(answer);
            }
            own.conclude(|roster| roster.learn(&answers));
            drop(concluded);
            let hear_the_rest = async {
                answers.extend(pending.filter_map(ready).collect::<Vec<_>>().await);
                own.follow_up(&addresses, answers).await;
            };
            tokio::join!(hear_the_rest, own.renew());
        });
        conclusion.map(drop).boxed().shared()
    }
}

impl Transport for Vetted {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            self.ask_if_due().await;
            let (transport, mut seen) =
                (&self.enquirer.transport, self.enquirer.roster().expected());
            // An override is for the one replica that the administrator has named.
            if method == ForceJoin::METHOD && self.enquirer.roster().may_mean_another(address) {
                seen.cluster.clear();
            }
            let reply = transport
                .call_expecting(seen, address, method, request)
                .await;
            let (reply, _) = reply.inspect_err(|error| self.ask_if_turned_away(error))?;
            if matches!(method, Ping::METHOD | Heartbeat::METHOD) {
                self.ask_if_changed(&Health::decode(reply.clone())?);
            }
            Ok(reply)
        })
    }

    fn call_apart<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            let seen = self.enquirer.roster().expected();
            let call = self.apart.call_expecting(seen, address, method, request);
            Ok(call.await?.0)
        })
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        self.enquirer.transport.flow(address)
    }

    fn members(&self) -> Option<Vec<String>> {
        Some(self.enquirer.roster().members.clone())
    }
}

impl Enquirer {
    fn new(transport: Arc<dyn Transport>, roster: Roster) -> Self {
        Self {
            transport,
            credentials: None,
            revoked: Revoked::default(),
            roster: Mutex::new(roster),
            renews: false,
            defers: Arc::default(),
            unrenewed: Mutex::default(),
            renewals: Semaphore::new(2).into(),
            is_on_record: AtomicBool::new(false),
        }
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().expect("no holder panics")
    }

    fn begin_contact(self: &Arc<Self>, address: &str) -> Contacting {
        let contact = tokio::spawn(timeout(ASK_EVERY, self.clone().contact(address.into())));
        contact.map(|it| it.ok()?.ok()?.ok()).boxed().shared()
    }

    async fn contact(self: Arc<Self>, address: String) -> Result<Arc<Contact>, Error> {
        let (seen, request) = (
            Expected::default(),
            With(ListRevocations {}, self.renews).encode(),
        );
        let call =
            (self.transport).call_expecting(seen, &address, ListRevocations::METHOD, request);
        let (reply, holder) = call.await?;
        let Revocations { notices, health } = Revocations::decode(reply)?;
        for notice in notices {
            if let Some(keys) = &self.credentials
                && let Err(error) = pki::read_notice(keys, &notice, &self.revoked)
            {
                tracing::warn!(address, "a revocation is ignored: {error:#}");
            }
        }
        Ok(Arc::new(Contact {
            address,
            holder,
            health,
        }))
    }

    async fn until_majority(self: Arc<Self>, contacts: Vec<Contacting>) {
        let (mut pending, mut reached) = (FuturesUnordered::from_iter(contacts), Vec::new());
        while !self.roster().is_majority(reached.iter())
            && let Some(contact) = pending.next().await
        {
            reached.extend(contact.map(|it| it.address.clone()));
        }
    }

    /// Concludes from all of the `answers`, and then asks at any new addresses that they name.
    async fn follow_up(self: &Arc<Self>, asked: &[String], mut answers: Vec<(String, Health)>) {
        self.conclude(|roster| roster.learn(&answers));
        let mut new = self.roster().addresses();
        new.retain(|it| !asked.contains(it));
        let asking = new.iter().map(|it| self.health_of(self.begin_contact(it)));
        answers.extend(join_all(asking).await.into_iter().flatten());
        self.conclude(|roster| {
            roster.forget_if_replaced(&answers);
            roster.learn(&answers);
        });
    }

    async fn renew(&self) {
        let Some(keys) = self.credentials.clone().filter(|_| self.renews) else {
            return;
        };
        let Ok(_place) = self.renewals.try_acquire() else {
            return;
        };
        let roster = self.roster().clone();
        let (seen, members) = (roster.expected(), roster.members);
        let defers = self.defers.load(std::sync::atomic::Ordering::Relaxed);
        let renewal = renew_if_due(
            (keys, defers),
            &self.is_on_record,
            &*self.transport,
            seen,
            members,
        );
        if let Err(error) = renewal.await {
            let cause = format!("{error:#}");
            let last = &mut *self.unrenewed.lock().expect("no holder panics");
            if std::mem::replace(last, cause.clone()) != cause {
                tracing::warn!("its certificate has not been renewed: {cause}");
            }
        }
    }

    async fn health_of(&self, contact: Contacting) -> Option<(String, Health)> {
        let contact = contact
            .await
            .filter(|it| !it.holder.iter().any(|it| self.revoked.shuns(it)))?;
        let health = match contact.health.clone() {
            Some(health) => health,
            // A replica that has yet to be upgraded.
            None => {
                let reply = (self.transport).call(&contact.address, Ping::METHOD, Ping {}.encode());
                let reply = timeout(ASK_EVERY, reply).await.ok()?;
                reply.and_then(Health::decode).ok()?
            }
        };
        Some((contact.address.clone(), health))
    }

    fn conclude(self: &Arc<Self>, change: impl FnOnce(&mut Roster)) {
        let mut roster = self.roster();
        let before = roster.clone();
        change(&mut roster);
        if let Some(keys) = self.credentials.as_ref().filter(|_| *roster != before) {
            let (own, memo) = (self.clone(), Memo::new(keys, MEMO));
            tokio::task::spawn_blocking(move || memo.update(|saved| own.replace_in(saved)));
        }
    }

    fn replace_in(&self, saved: &mut Vec<Roster>) {
        let roster = self.roster().clone();
        saved.retain(|it| !roster.replaces(it));
        saved.push(roster);
    }
}
