//! Calls to other replicas, and what this one knows of their addresses and boots.

mod call;
mod former;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use protocol::Error;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::timeout;

pub(crate) use call::call;
pub use call::{Call, Lane, Lanes, PREFIX};
pub use former::{BOOTS_FILE, Former};

use crate::rule::{
    Ballot, Boot, Boots, Campaign, Card, ClusterId, Fingerprint, Life, Position, ReplicaId,
};
use call::{Envelope, Era, News, Response};

/// A call's timeout allows for a link as slow as this. A connection notices by itself when its far
/// end is dead, so only a replica that answers some calls and sits on others costs the whole time.
const BYTES_A_SECOND: f64 = 250e3;
/// A leader ignores an order to stand that meets its victory, so a void ballot is looked for again.
const VOID_EVERY: Duration = Duration::from_millis(100);
/// Well within the timeout of the answer that waits for it.
const SAVED_WITHIN: Duration = Duration::from_millis(300);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub struct Peers {
    me: ReplicaId,
    lanes: Lanes,
    former: tokio::sync::Mutex<Former>,
    /// The replicas whose addresses come from this one's config.
    listed: BTreeSet<ReplicaId>,
    known: Mutex<Known>,
    new_boot: Notify,
    unsaved: Notify,
    /// The boots that its next start would recall.
    saved: watch::Sender<Option<Fingerprint>>,
    ousted: SetOnce<String>,
}

struct Known {
    /// `None` until it has entered one.
    cluster: Option<ClusterId>,
    /// The replicas that were of another cluster when they last answered.
    foreign: BTreeSet<ReplicaId>,
    era: Option<Era>,
    life: Life,
    campaign: Campaign,
    addresses: BTreeMap<ReplicaId, String>,
    /// The addresses as the cluster holds them, whatever the config says.
    members: BTreeMap<ReplicaId, String>,
    /// The latest members that it knows of, and the entry that set them.
    present: (BTreeSet<ReplicaId>, Option<Position>),
    /// The starts under this replica's number that have ousted it.
    rivals: Vec<Boot>,
    /// The replicas whose latest call failed.
    out_of_touch: BTreeSet<ReplicaId>,
    /// Those whose echoes are far slower than the others'.
    slow: BTreeSet<ReplicaId>,
    /// The bytes of the calls under way on each connection, which a new call may wait behind.
    under_way: BTreeMap<(ReplicaId, Lane), usize>,
}

impl Peers {
    pub fn new(
        life: Life,
        former: Former,
        addresses: BTreeMap<ReplicaId, String>,
        lanes: Lanes,
    ) -> Self {
        Self {
            me: life.own().replica,
            lanes,
            former: former.into(),
            listed: addresses.keys().copied().collect(),
            known: Mutex::new(Known {
                cluster: None,
                foreign: BTreeSet::new(),
                era: None,
                life,
                members: BTreeMap::new(),
                present: Default::default(),
                rivals: Vec::new(),
                campaign: Campaign::default(),
                addresses,
                out_of_touch: BTreeSet::new(),
                slow: BTreeSet::new(),
                under_way: BTreeMap::new(),
            }),
            new_boot: Notify::new(),
            unsaved: Notify::new(),
            saved: watch::Sender::new(None),
            ousted: SetOnce::new(),
        }
    }

    /// This replica's own `state`.
    pub async fn state_folder(&self) -> Arc<dyn disk::Disk> {
        self.former.lock().await.state.clone()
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

    /// The other replicas that the config lists.
    pub fn listed(&self) -> BTreeMap<ReplicaId, String> {
        let mut addresses = self.known().addresses.clone();
        addresses.retain(|id, _| *id != self.me && self.listed.contains(id));
        addresses
    }

    /// Takes addresses from the cluster's membership, for replicas that the config doesn't list.
    pub fn learn_addresses(&self, addresses: impl IntoIterator<Item = (ReplicaId, String)>) {
        let mut known = self.known();
        for (id, address) in addresses {
            if !self.listed.contains(&id) {
                known.addresses.insert(id, address.clone());
            }
            known.members.insert(id, address);
        }
    }

    /// Takes another's word on addresses, for replicas that it has none for.
    pub fn hear_of_addresses(&self, addresses: BTreeMap<ReplicaId, String>) {
        let known = &mut self.known().addresses;
        for (id, address) in addresses {
            known.entry(id).or_insert(address);
        }
    }

    pub fn set_members(&self, members: BTreeSet<ReplicaId>, set_by: Option<Position>) {
        self.known().present = (members, set_by);
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.known().cluster
    }

    /// From now on it deals with this cluster alone, whose members are those of that card.
    ///
    /// Another's boots would oust this one's replicas. So to change over it needs a new life, as after
    /// a restart, and must not have settled.
    pub async fn enter(&self, cluster: ClusterId, best: Option<&Card>) {
        let (mut former, mut life) = (None, None);
        if self.cluster().is_some_and(|it| it != cluster) {
            let former = former.insert(self.former.lock().await);
            life = Some((former.begin_life(self.me, self.own_boot().next_process())).await);
        }
        let mut known = self.known();
        if let Some(life) = life {
            known.life = life;
            known.foreign.clear();
        }
        known.cluster = Some(cluster);
        if let Some(card) = best {
            known.present = (card.answer.members.clone(), card.members_set_by);
        }
    }

    pub fn foreign(&self) -> BTreeSet<ReplicaId> {
        self.known().foreign.clone()
    }

    pub fn set_era(&self, number: u64, is_led: bool) {
        let era = &mut self.known().era;
        let has_served = is_led || era.is_some_and(|it| it.number == number && it.has_served);
        *era = Some(Era { number, has_served });
    }

    pub fn is_in_touch(&self, id: ReplicaId) -> bool {
        !self.known().out_of_touch.contains(&id)
    }

    pub fn is_slow(&self, id: ReplicaId) -> bool {
        self.known().slow.contains(&id)
    }

    pub fn set_slow(&self, slow: BTreeSet<ReplicaId>) {
        self.known().slow = slow;
    }

    /// Sorts the dead last, and the slow before them.
    pub fn unfitness(&self, id: ReplicaId) -> (bool, bool) {
        (!self.is_in_touch(id), self.is_slow(id))
    }

    /// How many bytes are under way to or from a replica on one lane.
    pub fn load(&self, id: ReplicaId, lane: Lane) -> usize {
        let known = self.known();
        known.under_way.get(&(id, lane)).copied().unwrap_or(0)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.known().life.boots().fingerprint()
    }

    pub fn life(&self) -> Life {
        self.known().life.clone()
    }

    pub fn own_boot(&self) -> Boot {
        self.known().life.own()
    }

    /// See [`Boots::is_latest`].
    pub fn is_latest(&self, boot: Boot) -> bool {
        self.known().life.boots().is_latest(boot)
    }

    /// Ends the asking around, provided that these are still the boots.
    pub fn settle(&self, boots: Fingerprint) -> bool {
        let life = &mut self.known().life;
        life.is_settled = life.boots().fingerprint() == boots;
        life.is_settled
    }

    /// Call it before asking around again.
    pub fn unsettle(&self) {
        self.known().life.is_settled = false;
    }

    /// Keeps what it knows of boots for its next start, and says whether it could.
    pub async fn save_boots(&self) -> bool {
        let mut former = self.former.lock().await;
        let (life, rivals) = {
            let known = self.known();
            (known.life.clone(), known.rivals.clone())
        };
        let is_saved = former.save(&life, &rivals).await;
        if is_saved {
            self.saved.send_replace(Some(life.boots().fingerprint()));
        }
        is_saved
    }

    /// Whether its next start would recall these boots. It gives the disk a moment.
    pub async fn has_saved_boots(&self) -> bool {
        let (mut saved, boots) = (self.saved.subscribe(), Some(self.fingerprint()));
        if *saved.borrow() != boots {
            self.unsaved.notify_one();
        }
        timeout(SAVED_WITHIN, saved.wait_for(|it| *it == boots))
            .await
            .is_ok()
    }

    /// Runs for ever.
    pub async fn keep_saving_boots(&self) {
        loop {
            self.unsaved.notified().await;
            while !self.save_boots().await {
                _ = timeout(SAVE_AGAIN_AFTER, self.unsaved.notified()).await;
            }
        }
    }

    /// Waits until another process has taken this one's number, or a later era has left it behind.
    pub async fn ousted(&self) -> io::Error {
        io::Error::other(self.ousted.wait().await.to_string())
    }

    /// See [`Campaign::tag`].
    pub fn tag(&self, ballot: Ballot) -> Option<Fingerprint> {
        let Known { life, campaign, .. } = &mut *self.known();
        campaign.tag(ballot, life.boots().fingerprint())
    }

    /// Waits until a new boot has made this replica's latest ballot void, and returns that ballot.
    pub async fn void_ballot(&self) -> Ballot {
        let look = || {
            let Known { life, campaign, .. } = &*self.known();
            campaign.void_ballot(life.boots().fingerprint())
        };
        _ = timeout(VOID_EVERY, self.new_boot.notified()).await;
        loop {
            if let Some(ballot) = look() {
                return ballot;
            }
            self.new_boot.notified().await;
        }
    }

    /// A call that is no part of any quorum of Raft's or of recovery's.
    pub async fn call<C: Call>(&self, to: ReplicaId, call: C) -> io::Result<C::Reply> {
        self.exchange(&self.address(to)?, self.envelope(None, to, call))
            .await
    }

    /// The same, to a replica of whichever cluster.
    pub async fn call_any_cluster<C: Call>(&self, to: ReplicaId, call: C) -> io::Result<C::Reply> {
        self.call_at(&self.address(to)?, to, call).await
    }

    /// [`Self::call_any_cluster`], to a replica whose address is not to be kept.
    pub async fn call_at<C: Call>(
        &self,
        address: &str,
        to: ReplicaId,
        call: C,
    ) -> io::Result<C::Reply> {
        let envelope = Envelope {
            cluster: None,
            ..self.envelope(None, to, call)
        };
        self.exchange(address, envelope).await
    }

    /// A call that counts only if both sides know exactly these boots.
    pub async fn call_under<C: Call>(
        &self,
        boots: Fingerprint,
        to: ReplicaId,
        call: C,
    ) -> io::Result<C::Reply> {
        let envelope = self.envelope(Some(boots), to, call);
        self.exchange(&self.address(to)?, envelope).await
    }

    fn address(&self, id: ReplicaId) -> io::Result<String> {
        let address = self.known().addresses.get(&id).cloned();
        Ok(address.ok_or(io::ErrorKind::NotConnected)?)
    }

    fn envelope<C>(&self, under: Option<Fingerprint>, to: ReplicaId, call: C) -> Envelope<C> {
        Envelope {
            to,
            cluster: self.known().cluster,
            under,
            news: None,
            call,
        }
    }

    async fn exchange<C: Call>(
        &self,
        address: &str,
        mut envelope: Envelope<C>,
    ) -> io::Result<C::Reply> {
        let Envelope { to, under, .. } = envelope;
        loop {
            let answer = self.send(address, &envelope).await?;
            let response = postcard::from_bytes(&answer).map_err(io::Error::other)?;
            match response {
                Response::OtherCluster => self.known().foreign.insert(to),
                _ => envelope.cluster.is_some() && self.known().foreign.remove(&to),
            };
            match response {
                Response::Reply(reply) => return Ok(reply),
                Response::Failed(reason) => return Err(io::Error::other(reason)),
                Response::OtherCluster => return Err(io::Error::other("it is of another cluster")),
                Response::OtherBoots(theirs) if self.is_hearsay(&theirs) => {}
                Response::OtherBoots(theirs) => self.hear(&theirs),
            }
            let ours = self.known().news();
            if Some(ours.boots.fingerprint()) != under || envelope.news.is_some() {
                return Err(io::Error::other("a replica has started again"));
            }
            envelope.news = Some(ours);
        }
    }

    /// The error is [`io::ErrorKind::NotConnected`] only if the request can't have arrived.
    async fn send<C: Call>(&self, address: &str, envelope: &Envelope<C>) -> io::Result<Bytes> {
        let (to, lane) = (envelope.to, envelope.call.lane());
        let body = encode(envelope).map_err(io::Error::other)?;
        let load = Load::add(self, (to, lane), body.len() + envelope.call.reply_bytes());
        let limit = C::TIMEOUT + Duration::from_secs_f64(load.total as f64 / BYTES_A_SECOND);
        let mut call = self.lanes.of(lane).call(address, C::METHOD, body);
        let mut answer = timeout(limit, &mut call).await;
        for _ in 0..envelope.call.grace().as_secs() {
            if answer.is_ok() || !self.is_in_touch(to) {
                break;
            }
            answer = timeout(Duration::from_secs(1), &mut call).await;
        }
        let answer = match answer {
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
        let (me, to, under) = (self.me, envelope.to, envelope.under);
        let cluster = self.cluster();
        if matches!(cluster.zip(envelope.cluster), Some((own, theirs)) if own != theirs) {
            return encode(&Response::<()>::OtherCluster).map_err(Error::invalid);
        }
        // Before any word of boots: a restore elsewhere has this identity, and its starts would oust ours.
        if to != me {
            let wrong = Response::<()>::Failed(format!("this is replica {me}, not replica {to}"));
            return encode(&wrong).map_err(Error::invalid);
        }
        if let Some(news) = envelope.news.filter(|it| !self.is_hearsay(it)) {
            self.hear(&news);
            self.hear_of_addresses(news.addresses);
        }
        let refusal = || {
            let known = self.known();
            let differ = under.is_some_and(|under| under != known.life.boots().fingerprint());
            differ.then(|| Response::OtherBoots(known.news().into()))
        };
        if let Some(refusal) = refusal() {
            return encode(&refusal).map_err(Error::invalid);
        }
        if cluster.is_none() && envelope.cluster.is_some() {
            let early = Response::<()>::Failed("it has entered no cluster yet".into());
            return encode(&early).map_err(Error::invalid);
        }
        let response = match respond(envelope.call).await {
            Ok(reply) => Response::Reply(reply),
            Err(error) => Response::Failed(format!("{error:#}")),
        };
        // If a replica started meanwhile, the answer that it got may have come too soon to hold
        // this vote or these entries. They must then not be counted.
        encode(&refusal().unwrap_or(response)).map_err(Error::invalid)
    }

    /// A removed replica that runs on remembers starts that the members have forgotten, and would
    /// oust one that has lost its disk. Not to listen is as safe as a cut.
    fn is_hearsay(&self, news: &News) -> bool {
        let Known {
            life,
            present: (members, set_by),
            ..
        } = &*self.known();
        !members.contains(&news.from)
            && news.members_set_by.is_some()
            && news.members_set_by <= *set_by
            && life.boots().lacks_any_but(news.from, &news.boots)
    }

    /// So does one that ran on through a restore, but it is a member. It starts again, and so forgets.
    fn hear(&self, theirs: &News) {
        let known = &mut *self.known();
        if known.cluster.is_none() || known.cluster != theirs.cluster {
            return;
        }
        let ours = known.news();
        if !ours.is_left_behind_by(theirs) {
            if !theirs.is_left_behind_by(&ours) {
                self.take_in(known, &theirs.boots);
            }
        } else if theirs.era.is_some_and(|it| it.has_served) {
            let cause =
                "a restore or an override has left this replica behind: start it again to catch up";
            _ = self.ousted.set(cause.into());
        } else if !ours.boots.lacks_any_but(theirs.from, &theirs.boots) {
            // One replica alone was overridden, in vain. Several may be about to elect a leader.
            self.take_in(known, &theirs.boots);
        }
    }

    fn take_in(&self, known: &mut Known, boots: &Boots) {
        match known.life.learn(boots) {
            Ok(true) => {
                self.new_boot.notify_one();
                self.unsaved.notify_one();
            }
            Ok(false) => {}
            Err(ousted) => {
                known.rivals = boots.of(self.me).collect();
                _ = self.ousted.set(ousted.to_string());
            }
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Known {
    fn news(&self) -> News {
        News {
            from: self.life.own().replica,
            cluster: self.cluster,
            members_set_by: self.present.1,
            era: self.era,
            boots: self.life.boots().clone(),
            addresses: self.members.clone(),
        }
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
