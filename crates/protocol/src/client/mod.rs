//! The client that every role uses.
//!
//! Each method repeats its call until a replica gives a final answer. Dropping the future is always
//! safe, and leaves the call's fate unknown.

mod bases;
mod crowding;
mod hedge;
mod history;
mod inputs;
mod lists;
mod members;
mod orders;
mod pieces;
mod plans;
mod reads;
mod renewal;
mod retry;
mod rhythm;
mod roster;
mod session;
mod survey;
mod vetting;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use ledger::{Close, Frozen, Rule, Switch};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use summary::Schedule;

pub use bases::Bases;
pub use history::History;
pub use plans::PlanWatch;
pub use session::Session;
pub use survey::Survey;

use crate::calls::{Call, Message, Offer, With};
use crate::{Credentials, Error, Transport};
use retry::Replicas;
pub use vetting::Vetted;

/// Generous, since pings already move calls away from a silent replica.
const SILENCE: Duration = Duration::from_secs(6);

/// How to reach the registry: the `[registry]` table of every role's config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Connection {
    /// `HOST:PORT` of each replica. Members that join later are dialled too.
    pub replicas: Vec<String>,
    pub identity: Credentials,
    /// A file to record calls in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<PathBuf>,
    /// Makes that record outlast a power cut. It is off since it costs each call two syncs. A drill on
    /// several machines turns it on (`journal/many-machines.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sync_history: bool,
    /// Whether a rehearsal is meant. Its addresses may once have been the live cluster's, so they can't say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rehearsal: bool,
}

impl Connection {
    /// Reads the `[registry]` table of a TOML file. Its paths are relative to the file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct File {
            registry: Connection,
        }
        let file = toml::from_str::<File>(&crate::pki::read(path)?);
        let connection = file.with_context(|| path.display().to_string())?.registry;
        let folder = path.with_file_name("");
        Ok(Self {
            replicas: connection.replicas,
            identity: Credentials(folder.join(connection.identity.0)),
            history: (connection.history).map(|file| folder.join(file)),
            sync_history: connection.sync_history,
            rehearsal: connection.rehearsal,
        })
    }
}

/// Cheap to clone. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    replicas: Arc<Replicas>,
    history: Option<Arc<History>>,
    limit: Duration,
    /// The areas in each share of a schedule, unless that goes by their number.
    share: Option<NonZeroUsize>,
    drafted: Arc<pieces::Drafted>,
    /// The registry's, as the last order found it.
    revision: Arc<AtomicU64>,
    /// Rung as each heartbeat is sent.
    beats: Arc<tokio::sync::Notify>,
    defers_renewal: Arc<AtomicBool>,
}

impl Client {
    /// Reads the credentials. Nothing is dialled until the first call.
    pub fn connect(connection: &Connection) -> anyhow::Result<Self> {
        Self::open(connection, true)
    }

    /// The same, but it never renews the certificate, which may be a running process's.
    pub fn for_a_command(connection: &Connection) -> anyhow::Result<Self> {
        Self::open(connection, false)
    }

    /// A client of the same process with connections of its own, which records nothing. Once either has found
    /// a replica slow to send or receive, both leave it.
    pub fn beside(&self, connection: &Connection) -> anyhow::Result<Self> {
        Ok(self.beside_over(Arc::new(Vetted::new(connection, false)?)))
    }

    /// The same over any transport.
    pub fn beside_over(&self, transport: Arc<dyn Transport>) -> Self {
        let own = &self.replicas;
        let mut replicas = Replicas::new(transport, own.configured.clone(), own.random());
        replicas.hedges = own.hedges.clone();
        Self {
            replicas: Arc::new(replicas),
            history: None,
            ..self.clone()
        }
    }

    fn open(connection: &Connection, renews: bool) -> anyhow::Result<Self> {
        ensure!(!connection.replicas.is_empty(), "`replicas` is empty");
        for address in &connection.replicas {
            let port = address
                .rsplit_once(':')
                .map(|(_, port)| port.parse::<u16>());
            ensure!(
                matches!(port, Some(Ok(_))),
                "the replica address {address:?} is not HOST:PORT"
            );
        }
        let transport = Arc::new(Vetted::new(connection, renews)?);
        let defers_renewal = transport.defers_renewal();
        let name = connection.identity.holder()?.identity.name;
        let history = connection.history.as_ref();
        let history = history
            .map(|path| History::file(path, &name, connection.sync_history))
            .transpose()?;
        let addresses = connection.replicas.clone();
        Ok(Self {
            defers_renewal,
            ..Self::new(transport, addresses, history, rand::random())
        })
    }

    /// While it does, it leaves the renewal of its certificate to another copy, unless that is late.
    pub fn defer_renewal(&self, defers: bool) {
        self.defers_renewal.store(defers, Relaxed);
    }

    /// A client over any transport. `seed` decides all its random choices, and must differ from
    /// that of any other client, past or present.
    pub fn new(
        transport: Arc<dyn Transport>,
        addresses: Vec<String>,
        history: Option<History>,
        seed: u64,
    ) -> Self {
        Self {
            replicas: Arc::new(Replicas::new(transport, addresses, seed)),
            history: history.map(Arc::new),
            limit: Duration::MAX,
            share: None,
            drafted: Arc::default(),
            revision: Arc::default(),
            beats: Arc::default(),
            defers_renewal: Arc::default(),
        }
    }

    /// A clone whose calls fail after this long, with the last cause. By default they never do.
    pub fn giving_up_after(&self, limit: Duration) -> Self {
        Self {
            limit,
            ..self.clone()
        }
    }

    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        self.replicas.hedges.register(registry);
    }

    /// Makes any call, without recording it: `client.call(ledger::Skip { .. })`.
    pub async fn call<C: Call>(&self, call: C) -> Result<C::Reply, Error> {
        let request = self.with_seen(C::METHOD, call.encode()).await?;
        let answer = self.replicas.call(C::METHOD, request, self.limit);
        C::Reply::decode(answer.await.reply?)
    }

    /// Makes one attempt, at one replica.
    pub async fn call_at<C: Call>(&self, address: &str, call: C) -> Result<C::Reply, Error> {
        let reply = tokio::time::timeout(self.limit, self.replicas.call_at(address, call)).await;
        reply.unwrap_or_else(|_| Err(Error::Unknown(format!("{address} did not answer in time"))))
    }

    /// Gives an order about an area or a tie. `seen` is a revision read since the sender decided on it,
    /// and keeps any copy of this order from undoing a later one.
    pub async fn order<C>(&self, order: C, seen: u64) -> Result<(), Error>
    where
        With<C, Option<u64>>: Call,
    {
        self.call(With(order, Some(seen))).await.map(drop)
    }

    /// Closes a cycle's gate, if it is still open, and returns what is frozen now.
    pub async fn close(&self, cycle: u64) -> Result<Frozen, Error> {
        self.close_after(cycle, None).await
    }

    /// The same, but it fails with [`Rule::Overtaken`] if the gate is delayed by more than `delay_s`.
    pub async fn close_after(&self, cycle: u64, delay_s: Option<u32>) -> Result<Frozen, Error> {
        let line = json!({"op": "close", "cycle": cycle});
        self.write(line, With(Close { cycle }, delay_s)).await
    }

    /// Publishes a schedule made for `frozen`. After [`Rule::Refrozen`], read [`Self::frozen`] and
    /// try again. [`Rule::Cycle`] means that the cycle has already ended.
    pub async fn publish(&self, frozen: &Frozen, schedule: &Schedule) -> Result<(), Error> {
        self.publish_by(frozen, schedule, None).await
    }

    /// The same, but the registry refuses it after `deadline`.
    pub async fn publish_by(
        &self,
        frozen: &Frozen,
        schedule: &Schedule,
        deadline: Option<Timestamp>,
    ) -> Result<(), Error> {
        self.offer(frozen, schedule, deadline, None).await
    }

    /// The same, for a schedule made from this version of the inputs. After [`Rule::Inputs`], read
    /// [`Self::inputs`] and make another.
    pub async fn publish_from(
        &self,
        frozen: &Frozen,
        schedule: &Schedule,
        deadline: Option<Timestamp>,
        inputs: u64,
    ) -> Result<(), Error> {
        self.offer(frozen, schedule, deadline, Some(inputs)).await
    }

    async fn offer(
        &self,
        frozen: &Frozen,
        schedule: &Schedule,
        deadline: Option<Timestamp>,
        inputs: Option<u64>,
    ) -> Result<(), Error> {
        let (cycle, id) = (schedule.header().cycle, schedule.id());
        let line = json!({"op": "publish", "cycle": cycle, "schedule_id": id, "inputs": inputs});
        let offer = Offer {
            refreezes: frozen.refreezes,
            payload: self.store_pieces(frozen, schedule).await?,
            inputs,
        };
        self.write(line, With(offer, deadline)).await.map(drop)
    }

    /// Records that `feeder` has fed a tie since `at`. The caller is `area`, one of its neighbours.
    ///
    /// With a time it is safe to repeat, at any time: the registry knows the tie's last switches.
    /// Without one it fails with [`Rule::Ties`] if the tie switched the other way meanwhile. Don't
    /// try again then: a lost attempt may have worked, and the neighbour then switched back.
    pub async fn switch(
        &self,
        area: &str,
        tie: &str,
        feeder: &str,
        at: Option<Timestamp>,
    ) -> Result<(), Error> {
        self.switch_unless(area, tie, feeder, (at, None), |_| false)
            .await
    }

    /// The same, but nothing is reported if the tie, as the report would find it, shows that it `is_void`.
    /// `came` is when the area first had this news.
    pub async fn switch_unless(
        &self,
        area: &str,
        tie: &str,
        feeder: &str,
        (at, came): (Option<Timestamp>, Option<Timestamp>),
        is_void: impl Fn(&ledger::Tie) -> bool,
    ) -> Result<(), Error> {
        let read = async || {
            let found = self.view(area).await?.ties.remove(tie);
            found.ok_or_else(|| Error::NotFound(format!("area {area} has no tie {tie}")))
        };
        let mut known = read().await?;
        while !known.has_report(area, feeder, at) && !is_void(&known) {
            let switch = Switch {
                tie: tie.to_owned(),
                feeder: feeder.to_owned(),
                at,
                revision: known.revision,
                token: self.replicas.random(),
            };
            let line = json!({"op": "switch", "tie": tie, "feeder": feeder});
            let overtaken = match self.write(line, With(switch, came)).await {
                Err(error) if error.rule() == Some(Rule::Ties) => error,
                outcome => return outcome.map(drop),
            };
            known = read().await?;
            if at.is_none() {
                return (known.feeder == feeder).then_some(()).ok_or(overtaken);
            }
        }
        Ok(())
    }

    async fn write<C: Call>(&self, line: Value, call: C) -> Result<C::Reply, Error> {
        self.recorded(line, call, Ok, |_| json!({})).await
    }

    /// Makes a call between its two history lines. `open` checks the reply, and `describe` gives
    /// the second line's fields.
    async fn recorded<C: Call, T>(
        &self,
        line: Value,
        call: C,
        open: impl FnOnce(C::Reply) -> Result<T, Error>,
        describe: impl FnOnce(&T) -> Value,
    ) -> Result<T, Error> {
        self.recorded_as_any(line, vec![call], open, describe).await
    }

    /// The same for one call in several forms. Each is sent if the one before it is invalid.
    async fn recorded_as_any<C: Call, T>(
        &self,
        line: Value,
        forms: Vec<C>,
        open: impl FnOnce(C::Reply) -> Result<T, Error>,
        describe: impl FnOnce(&T) -> Value,
    ) -> Result<T, Error> {
        let name = (self.history.as_ref().map(|it| it.begin(line)).transpose())
            .map_err(|error| Error::Unavailable(format!("can't record the call: {error}")))?;
        let (mut reply, mut in_doubt) = (Err(Error::invalid("it has no form")), false);
        for call in forms {
            if matches!(reply, Err(Error::Invalid(_))) {
                let answer = self.replicas.call(C::METHOD, call.encode(), self.limit);
                let answer = answer.await;
                (reply, in_doubt) = (answer.reply, in_doubt || answer.in_doubt);
            }
        }
        // A refusal speaks only for the last attempt.
        let certain = reply.is_err() && !in_doubt;
        let reply = reply.and_then(C::Reply::decode).and_then(open);
        if let Some((history, name)) = self.history.as_ref().zip(name) {
            match &reply {
                Ok(value) => history.end(name, "ok", describe(value)),
                Err(_) if certain => history.end(name, "refused", json!({})),
                Err(_) => history.end(name, "unknown", json!({})),
            }
        }
        reply
    }
}
