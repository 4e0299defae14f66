//! Calls to other replicas, and what this one knows of their addresses and boots.

mod message;
mod service;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use protocol::{Error, Transport};
use tokio::sync::Notify;
use tokio::time::timeout;

pub use message::{METHOD, Request, Response};

use crate::recovery::rule::{Ballot, Boots, Campaign, Fingerprint, ReplicaId};
use message::Envelope;

/// Separate connections, so that a vote or a small write never queues behind a payload.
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
    pub async fn call(&self, to: ReplicaId, request: Request) -> io::Result<Response> {
        let envelope = Envelope {
            to,
            under: None,
            boots: None,
            request,
        };
        self.send(&envelope).await
    }

    /// A call that counts only if both sides know exactly these boots.
    pub async fn call_under(
        &self,
        boots: Fingerprint,
        to: ReplicaId,
        request: Request,
    ) -> io::Result<Response> {
        let mut envelope = Envelope {
            to,
            under: Some(boots),
            boots: None,
            request,
        };
        loop {
            let response = self.send(&envelope).await?;
            let Response::OtherBoots(theirs) = response else {
                return Ok(response);
            };
            self.learn_boots(&theirs);
            let ours = self.known().boots.clone();
            if ours.fingerprint() != boots || envelope.boots.is_some() {
                return Err(io::Error::other("a replica has started again"));
            }
            envelope.boots = Some(ours);
        }
    }

    /// The error is [`io::ErrorKind::NotConnected`] only if the request can't have arrived.
    async fn send(&self, envelope: &Envelope) -> io::Result<Response> {
        let Envelope { to, request, .. } = envelope;
        let address = self.known().addresses.get(to).cloned();
        let address = address.ok_or(io::ErrorKind::NotConnected)?;
        let lane = if request.is_bulk() {
            &self.lanes.bulk
        } else {
            &self.lanes.control
        };
        let body = postcard::to_stdvec(envelope).map_err(io::Error::other)?;
        let answer =
            match timeout(request.timeout(), lane.call(&address, METHOD, body.into())).await {
                Ok(answer) => answer.map_err(|error| match error {
                    Error::Unavailable(cause) => io::Error::new(io::ErrorKind::NotConnected, cause),
                    other => io::Error::other(other),
                }),
                Err(elapsed) => Err(elapsed.into()),
            };
        match answer {
            Ok(_) => self.known().out_of_touch.remove(to),
            Err(_) => self.known().out_of_touch.insert(*to),
        };
        postcard::from_bytes(&answer?).map_err(io::Error::other)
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
