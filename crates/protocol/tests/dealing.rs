//! Publishes in pieces to replicas that take their time, on tokio's paused clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Message, Offer, StorePiece};
use flexgate_protocol::{Client, Error, Health, Transport};
use futures::future::BoxFuture;
use jiff::Timestamp;
use ledger::{Cycle, Frozen};
use summary::{Basis, FallbackReason, Header, Part, Schedule};
use tokio::time::{Instant, sleep};

const QUICK: Duration = Duration::from_millis(50);
const SLOW: Duration = Duration::from_secs(3);
/// Fifteen shares and the head.
const PIECES: usize = 16;

/// Each answers pings at once, and takes its own time for a piece or for `Publish`.
struct Replicas {
    times: [Duration; 5],
    pieces: Mutex<usize>,
}

impl Transport for Replicas {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            if !matches!(method, StorePiece::METHOD | Offer::METHOD) {
                let (serving, rest) = (true, Health::default());
                return Ok(Health { serving, ..rest }.encode());
            }
            *self.pieces.lock().unwrap() += usize::from(method == StorePiece::METHOD);
            sleep(self.times[address.parse::<usize>().unwrap()]).await;
            Ok(Done {}.encode())
        })
    }
}

/// How long it took, and how many pieces were sent.
async fn publish(times: [Duration; 5]) -> (Duration, usize) {
    let (pieces, start) = (Mutex::new(0), Timestamp::UNIX_EPOCH);
    let replicas = Arc::new(Replicas { times, pieces });
    let addresses = (0..times.len()).map(|it| it.to_string()).collect();
    let client = Client::new(replicas.clone(), addresses, None, 1);
    let part = |area: usize| Part {
        area: area.to_string(),
        basis: Basis::Fallback(FallbackReason::Missing),
        ties: Default::default(),
        setpoints: vec![vec![0.0; 2]],
    };
    let header = Header {
        cycle: 1,
        start,
        costs: Default::default(),
        congested: Vec::new(),
    };
    let cycle = Cycle {
        number: 1,
        start,
        periods: 1,
        opened_at: start,
        closed_at: Some(start),
        delay_s: 0,
        bytes_in: 0,
    };
    let frozen = Frozen {
        cycle,
        refreezes: 0,
        areas: Default::default(),
    };
    let schedule = Schedule::new(header, (0..380).map(part).collect());
    let began = Instant::now();
    client.publish(&frozen, &schedule).await.unwrap();
    (began.elapsed(), *replicas.pieces.lock().unwrap())
}

#[tokio::test(start_paused = true)]
async fn one_slow_replica_holds_no_schedule_up_even_if_it_is_the_usual_one() {
    for slow in 0..5 {
        let mut times = [QUICK; 5];
        times[slow] = SLOW;
        let (took, pieces) = publish(times).await;
        assert!(
            took < 10 * QUICK && pieces <= PIECES + 3,
            "{slow}: {took:?}, {pieces}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_piece_is_repeated_if_all_are_about_as_slow() {
    let times = [10, 11, 12, 13, 18].map(|tenths| SLOW * tenths / 10);
    assert_eq!(publish(times).await.1, PIECES);
}
