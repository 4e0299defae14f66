//! Watches a running Raft: stands for election when no leader is heard or a new boot has made its
//! ballot void, gives way when nothing commits, and notices a failure.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::raft::VoteRequest;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::reach::PROBE_EVERY;
use super::{LEASE, LogId, Node, Raft, Types, Vote, addresses_of, ballot_of, position_of};
use crate::peers::Peers;
use crate::rule::{Ballot, ReplicaId};

/// Followers who lose their leader together stand this far apart.
const STAGGER: Duration = Duration::from_millis(25);
/// The time between attempts to stand. It doubles twice, for a cluster whose round trips are long.
const TRY_EVERY: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(100);
/// A timer that fires this late shows that the process has stood still.
const STALL: Duration = Duration::from_millis(50);

/// By then, a follower has found a dead replica lost too.
const STUCK_LOOKS: u32 = 4;

/// Runs until Raft stops, and returns why it did.
pub async fn supervise(node: &Node, raft: &Raft, seed: u64) -> io::Error {
    let renewing = async {
        loop {
            if let Err(error) = renew(node, raft, node.peers.void_ballot().await).await {
                return error;
            }
        }
    };
    let error = tokio::select! {
        biased;
        () = node.abandoned.wait() => return io::Error::other(
            "a restore or an override has abandoned this replica's history: start it again to catch up"
        ),
        error = failure(raft, &node.peers) => error,
        error = renewing => error,
        Err(error) = stand_when_unled(node, raft, seed) => error,
        Err(error) = give_way_when_stuck(node, raft) => error,
        never = node.reach.keep_probing(&node.peers) => match never {},
    };
    io::Error::other(format!("Raft has stopped: {error}"))
}

/// Takes the place of openraft's election timer, which makes no allowance for slow disks, and
/// leaves the cluster idle for a whole timeout once the lease has run out.
async fn stand_when_unled(node: &Node, raft: &Raft, seed: u64) -> Result<Infallible, Fatal<Types>> {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut look_at, mut attempts) = (Instant::now() + node.contact.patience(), 0_u32);
    loop {
        sleep_until(look_at).await;
        let leads = raft.server_metrics().borrow_watched().state.is_leader();
        // A leader needs the library's timer, to end a hand-over that has failed.
        raft.runtime_config().elect(leads);
        if look_at.elapsed() > STALL && attempts == 0 {
            node.contact.excuse();
        }
        let (leader, deadline) = node.contact.deadline();
        look_at = deadline + STAGGER * rank(node, leader);
        if look_at > Instant::now() {
            attempts = 0;
            continue;
        }
        if !(leads || node.log.is_voting()) {
            node.give_up_if_silent(raft).await?;
            raft.trigger().elect(true).await?;
        }
        let pause = random.random_range(TRY_EVERY) * (1 << (attempts / 2).min(2));
        (look_at, attempts) = (Instant::now() + pause, attempts.saturating_add(1));
    }
}

/// Heartbeats need no disk, so a leader keeps its lease though too few of those that it can call save its
/// entries. A follower that calls more may do better. Where all are in reach and slow, none would.
async fn give_way_when_stuck(node: &Node, raft: &Raft) -> Result<Infallible, Fatal<Types>> {
    let (mut awaited, mut looks) = (None, 0);
    loop {
        sleep(PROBE_EVERY).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let committed = metrics.local_committed.map(|it| it.index);
        let is_heir = |(id, matched): &(ReplicaId, Option<LogId>)| {
            matched.map(|it| it.index) >= awaited
                && metrics.membership_config.voter_ids().any(|it| it == *id)
                && node.reach.is_outdone_by(*id)
        };
        let heir = metrics
            .replication
            .clone()
            .into_iter()
            .flatten()
            .find(is_heir);
        match heir.filter(|_| committed < awaited) {
            Some(_) if looks < STUCK_LOOKS => looks += 1,
            Some((heir, _)) => {
                tracing::warn!(
                    heir,
                    "handing the lead over, since its entries don't commit"
                );
                raft.trigger().transfer_leader(heir).await?;
                looks = 0;
            }
            None if committed < awaited && metrics.state.is_leader() => looks = 0,
            None => (awaited, looks) = (metrics.last_log_index, 0),
        }
    }
}

/// How many stand before this replica. If two collide the higher number wins, so that goes first.
fn rank(node: &Node, leader: Option<Vote>) -> u32 {
    let leader = leader.map(|vote| ballot_of(&vote).candidate);
    let members = node.membership().unwrap_or_default();
    let before = |&id: &ReplicaId| id > node.id && Some(id) != leader;
    members.voter_ids().filter(before).count() as u32
}

/// Gives up a void ballot and stands again, which forgets every vote and acknowledgement counted
/// under it. Followers let their own leader through at once, so this takes one round trip.
async fn renew(node: &Node, raft: &Raft, void: Ballot) -> Result<(), Fatal<Types>> {
    let vote = raft.with_raft_state(|state| *state.vote_ref()).await?;
    if ballot_of(&vote) != void {
        return Ok(());
    }
    // A leader that has been cut off would only disturb its successor.
    let stands_again = !vote.committed || node.is_led_within(LEASE);
    if vote.committed {
        // openraft has no call to step down, but a leader yields to a ballot that it authorised.
        // This one names replica 0, which doesn't exist, and is below any real one of its term.
        let mut request = VoteRequest::new(
            Vote::new(void.term + 1, 0),
            Some(LogId::new(vote.leader_id, u64::MAX)),
        );
        request.leadership_transfer_from = Some(vote);
        let yielded = raft.vote(request).await.map_err(|_| Fatal::Stopped)?;
        if !yielded.vote_granted {
            return Ok(());
        }
    }
    if stands_again {
        tracing::info!(
            term = void.term,
            "standing again, because a replica has started"
        );
        raft.trigger().elect(false).await?;
    }
    Ok(())
}

/// Follows changes of leader and of membership until Raft fails.
async fn failure(raft: &Raft, peers: &Peers) -> Fatal<Types> {
    let mut server = raft.server_metrics();
    let mut leader = None;
    loop {
        let state = server.borrow_watched().clone();
        let members = addresses_of(state.membership_config.membership());
        let set_by = state.membership_config.log_id().map(position_of);
        let now = state.current_leader;
        // Raft's first report is blank, and the start has found out better.
        if set_by.is_some() {
            peers.set_members(members.keys().copied().collect(), set_by);
            peers.set_era(ballot_of(&state.vote).era(), now.is_some());
        }
        peers.learn_addresses(members);
        if now.is_some() && now != leader {
            leader = now;
            tracing::info!(leader, "a new leader");
        }
        if server.changed().await.is_err() {
            break;
        }
    }
    let stopped = raft.metrics().borrow_watched().running_state.clone();
    stopped.err().unwrap_or(Fatal::Stopped)
}
