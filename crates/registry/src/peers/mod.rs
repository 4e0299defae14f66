//! Calls to other replicas, and what this one knows of their addresses and boots.

mod call;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use protocol::{Error, Transport};
use tokio::sync::Notify;
use tokio::time::timeout;

pub(crate) use call::call;
pub use call::{Call, Lane, PREFIX};

use crate::rule::{Ballot, Boots, Campaign, Fingerprint, ReplicaId};
use call::{Envelope, Response};

/// A call's timeout allows for a link as slow as this. A connection notices by itself when its far
/// end is dead, so only a replica that answers some calls and sits on others costs the whole time.
const BYTES_A_SECOND: f64 = 250e3;

/// A transport for each [`Lane`].
pub struct Lanes {
    pub control: Arc<dyn Transport>,
    pub bulk: Arc<dyn Transport>,
}

pub struct Peers {
    me: ReplicaId,
    lanes: Lanes,
    /// The replicas whose addresses come from this one's config.
    listed: BTreeSet<ReplicaId>,
    known: Mutex<Known>,
    new_boot: Notify,
}

struct Known {
    boots: Boots,
    campaign: Campaign,
    addresses: BTreeMap<ReplicaId, String>,
    /// The replicas whose latest call failed.
    out_of_touch: BTreeSet<ReplicaId>,
    /// The bytes of the calls under way on each connection, which a new call may wait behind.
    under_way: BTreeMap<(ReplicaId, Lane), usize>,
}

impl Peers {
    pub fn new(
        me: ReplicaId,
        boot: u128,
        addresses: BTreeMap<ReplicaId, String>,
        lanes: Lanes,
    ) -> Self {
        Self {
            me,
            lanes,
            listed: addresses.keys().copied().collect(),
            known: Mutex::new(Known {
                boots: Boots::new(boot),
                campaign: Campaign::default(),
                addresses,
                out_of_touch: BTreeSet::new(),
                under_way: BTreeMap::new(),
            }),
            new_boot: Notify::new(),
        }
    }

    /// Every other replica that there is an address for, member or not.
    pub fn others(&self) -> Vec<ReplicaId> {
        let known = self.known();
        known
            .addresses
            .keys()
            .copied()
            .filter(|&id| id != self.me)
            .collect()
    }

    /// Takes addresses from the cluster's membership, for replicas that the config doesn't list.
    pub fn learn_addresses(&self, addresses: impl IntoIterator<Item = (ReplicaId, String)>) {
        let unlisted = addresses
            .into_iter()
            .filter(|(id, _)| !self.listed.contains(id));
        self.known().addresses.extend(unlisted);
    }

    pub fn is_in_touch(&self, id: ReplicaId) -> bool {
        !self.known().out_of_touch.contains(&id)
    }

    /// How many bytes of large messages are under way to or from a replica.
    pub fn load(&self, id: ReplicaId) -> usize {
        let known = self.known();
        known.under_way.get(&(id, Lane::Bulk)).copied().unwrap_or(0)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.known().boots.fingerprint()
    }

    /// See [`Campaign::tag`].
    pub fn tag(&self, ballot: Ballot) -> Option<Fingerprint> {
        let Known {
            boots, campaign, ..
        } = &mut *self.known();
        campaign.tag(ballot, boots.fingerprint())
    }

    /// Waits until a new boot has made this replica's latest ballot void, and returns that ballot.
    pub async fn void_ballot(&self) -> Ballot {
        loop {
            self.new_boot.notified().await;
            let known = self.known();
            if let Some(ballot) = known.campaign.void_ballot(known.boots.fingerprint()) {
                return ballot;
            }
        }
    }

    /// A call that is no part of any quorum of Raft's or of recovery's.
    pub async fn call<C: Call>(&self, to: ReplicaId, call: C) -> io::Result<C::Reply> {
        self.exchange(None, to, call).await
    }

    /// A call that counts only if both sides know exactly these boots.
    pub async fn call_under<C: Call>(
        &self,
        boots: Fingerprint,
        to: ReplicaId,
        call: C,
    ) -> io::Result<C::Reply> {
        self.exchange(Some(boots), to, call).await
    }

    async fn exchange<C: Call>(
        &self,
        under: Option<Fingerprint>,
        to: ReplicaId,
        call: C,
    ) -> io::Result<C::Reply> {
        let mut envelope = Envelope {
            to,
            under,
            boots: None,
            call,
        };
        loop {
            let answer = self.send(&envelope).await?;
            match postcard::from_bytes(&answer).map_err(io::Error::other)? {
                Response::Reply(reply) => return Ok(reply),
                Response::Failed(reason) => return Err(io::Error::other(reason)),
                Response::OtherBoots(theirs) => self.learn_boots(&theirs),
            }
            let ours = self.known().boots.clone();
            if Some(ours.fingerprint()) != under || envelope.boots.is_some() {
                return Err(io::Error::other("a replica has started again"));
            }
            envelope.boots = Some(ours);
        }
    }

    /// The error is [`io::ErrorKind::NotConnected`] only if the request can't have arrived.
    async fn send<C: Call>(&self, envelope: &Envelope<C>) -> io::Result<Bytes> {
        let to = envelope.to;
        let address = self.known().addresses.get(&to).cloned();
        let address = address.ok_or(io::ErrorKind::NotConnected)?;
        let lane = match C::LANE {
            Lane::Control => &self.lanes.control,
            Lane::Bulk => &self.lanes.bulk,
        };
        let body = encode(envelope).map_err(io::Error::other)?;
        let load = Load::add(
            self,
            (to, C::LANE),
            body.len() + envelope.call.reply_bytes(),
        );
        let limit = C::TIMEOUT + Duration::from_secs_f64(load.total as f64 / BYTES_A_SECOND);
        let answer = match timeout(limit, lane.call(&address, C::METHOD, body)).await {
            Ok(answer) => answer.map_err(|error| match error {
                Error::Unavailable(cause) => io::Error::new(io::ErrorKind::NotConnected, cause),
                other => io::Error::other(other),
            }),
            Err(elapsed) => Err(elapsed.into()),
        };
        match answer {
            Ok(_) => self.known().out_of_touch.remove(&to),
            Err(_) => self.known().out_of_touch.insert(to),
        };
        answer
    }

    /// Serves one call from another replica, whose identity the caller has checked.
    pub async fn answer<C: Call, F: Future<Output = anyhow::Result<C::Reply>>>(
        &self,
        body: Bytes,
        respond: impl FnOnce(C) -> F,
    ) -> Result<Bytes, Error> {
        let envelope: Envelope<C> = postcard::from_bytes(&body).map_err(Error::invalid)?;
        drop(body);
        if let Some(boots) = &envelope.boots {
            self.learn_boots(boots);
        }
        let (me, to, under) = (self.me, envelope.to, envelope.under);
        let refusal = || {
            let boots = &self.known().boots;
            let differ = under.is_some_and(|under| under != boots.fingerprint());
            differ.then(|| Response::OtherBoots(boots.clone()))
        };
        if let Some(refusal) = refusal() {
            return encode(&refusal).map_err(Error::invalid);
        }
        let reply = async {
            ensure!(to == me, "this is replica {me}, not replica {to}");
            respond(envelope.call).await
        };
        let response = match reply.await {
            Ok(reply) => Response::Reply(reply),
            Err(error) => Response::Failed(format!("{error:#}")),
        };
        // If a replica started meanwhile, the answer that it got may have come too soon to hold
        // this vote or these entries. They must then not be counted.
        encode(&refusal().unwrap_or(response)).map_err(Error::invalid)
    }

    fn learn_boots(&self, boots: &Boots) {
        if self.known().boots.learn(boots) {
            self.new_boot.notify_one();
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One call's share of what is under way on its connection.
struct Load<'a> {
    peers: &'a Peers,
    connection: (ReplicaId, Lane),
    bytes: usize,
    /// With those of the calls before it.
    total: usize,
}

impl<'a> Load<'a> {
    fn add(peers: &'a Peers, connection: (ReplicaId, Lane), bytes: usize) -> Self {
        let mut known = peers.known();
        let total = known.under_way.entry(connection).or_default();
        *total += bytes;
        Self {
            peers,
            connection,
            bytes,
            total: *total,
        }
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        let mut known = self.peers.known();
        *known.under_way.entry(self.connection).or_default() -= self.bytes;
    }
}

/// Measured first, since a buffer that grew would copy megabytes of payloads several times.
fn encode(message: &impl serde::Serialize) -> postcard::Result<Bytes> {
    let mut bytes = vec![0; postcard::experimental::serialized_size(message)?];
    postcard::to_slice(message, &mut bytes)?;
    Ok(bytes.into())
}
