//! Watches a running Raft: stands for election when no leader is heard or a new boot has made its
//! ballot void, and notices a failure.

use std::io;
use std::ops::Range;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::raft::VoteRequest;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::{LEASE, LogId, LogStore, Raft, Types, Vote, addresses_of, ballot_of};
use crate::peers::Peers;
use crate::recovery::rule::Ballot;

/// Random, so that followers who lose their leader together seldom stand together.
const LOOK_EVERY: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(400);

/// Runs until Raft stops, and returns why it did.
pub async fn supervise(raft: &Raft, peers: &Peers, log: &LogStore, seed: u64) -> io::Error {
    let renewing = async {
        loop {
            if let Err(error) = renew(raft, peers.void_ballot().await).await {
                return error;
            }
        }
    };
    let error = tokio::select! {
        biased;
        error = failure(raft, peers) => error,
        error = renewing => error,
        error = stand_when_unled(raft, log, seed) => error,
    };
    io::Error::other(format!("Raft has stopped: {error}"))
}

/// Whether this replica heard from a leader just now, or as leader from a majority.
pub fn is_led(raft: &Raft) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let is_alone = || metrics.membership_config.voter_ids().eq([metrics.id]);
    let contact = match metrics.state.is_leader() {
        true if is_alone() => return true,
        true => metrics.last_quorum_acked,
        false => metrics.last_leader_contact,
    };
    contact.is_some_and(|at| at.elapsed() < LEASE)
}

/// Takes the place of openraft's election timer, which makes no allowance for slow disks, and
/// leaves the cluster idle for a whole timeout once the lease has run out.
async fn stand_when_unled(raft: &Raft, log: &LogStore, seed: u64) -> Fatal<Types> {
    let mut random = StdRng::seed_from_u64(seed);
    loop {
        sleep(random.random_range(LOOK_EVERY)).await;
        let leads = raft.server_metrics().borrow_watched().state.is_leader();
        // A leader needs the library's timer, to end a hand-over that has failed.
        raft.runtime_config().elect(leads);
        if !(leads || is_led(raft) || log.is_voting())
            && let Err(error) = raft.trigger().elect(true).await
        {
            return error;
        }
    }
}

/// Gives up a void ballot and stands again, which forgets every vote and acknowledgement counted
/// under it. Followers let their own leader through at once, so this takes one round trip.
async fn renew(raft: &Raft, void: Ballot) -> Result<(), Fatal<Types>> {
    let vote = raft.with_raft_state(|state| *state.vote_ref()).await?;
    if ballot_of(&vote) != void {
        return Ok(());
    }
    // A leader that has been cut off would only disturb its successor.
    let stands_again = !vote.committed || is_led(raft);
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
    while server.changed().await.is_ok() {
        let state = server.borrow_watched().clone();
        peers.learn_addresses(addresses_of(state.membership_config.membership()));
        let now = state.current_leader;
        if now.is_some() && now != leader {
            leader = now;
            tracing::info!(leader, "a new leader");
        }
    }
    let stopped = raft.metrics().borrow_watched().running_state.clone();
    stopped.err().unwrap_or(Fatal::Stopped)
}
