use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::*;

#[derive(Serialize, Deserialize)]
struct Send(Bytes);
call!(Send -> (), Bulk, 2);

/// Carries one message at a time at 4 Mbit/s, and never answers an empty one.
#[derive(Default)]
struct SlowLink(tokio::sync::Mutex<()>);

impl Transport for SlowLink {
    fn call<'a>(&'a self, _: &str, _: &str, body: Bytes) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            if body.len() < 100 {
                std::future::pending::<()>().await;
            }
            let _turn = self.0.lock().await;
            sleep(Duration::from_micros(2 * body.len() as u64)).await;
            Ok(encode(&Response::Reply(())).unwrap())
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeout_allows_for_the_message_and_for_those_before_it() {
    let link = Arc::new(SlowLink::default());
    let (control, bulk) = (link.clone(), link);
    let peers = Peers::new(
        Life::begin(1, 1, &[]),
        [(2, String::new())].into(),
        Lanes { control, bulk },
    );
    let send = |bytes| peers.call(2, Send(vec![0; bytes].into()));
    let sent = join_all([20 << 20, 4 << 20, 1000].map(send)).await;
    assert!(sent.iter().all(Result::is_ok));

    let began = Instant::now();
    assert!(send(0).await.is_err());
    assert_eq!(began.elapsed().as_secs(), 2);
}

/// A candidate that wins just as it is told to stand again ignores that, and leads a void ballot.
#[tokio::test(start_paused = true)]
async fn a_void_ballot_is_reported_until_it_is_given_up() {
    let link = Arc::new(SlowLink::default());
    let (control, bulk) = (link.clone(), link);
    let peers = Peers::new(Life::begin(1, 1, &[]), [].into(), Lanes { control, bulk });
    let ballot = |term| Ballot { term, candidate: 1 };
    let void = async || timeout(Duration::from_secs(1), peers.void_ballot()).await;
    peers.tag(ballot(1)).unwrap();
    peers.learn_boots(Life::begin(2, 2, &[]).boots());
    for _ in 0..3 {
        assert_eq!(void().await, Ok(ballot(1)));
    }
    peers.tag(ballot(2)).unwrap();
    assert!(void().await.is_err());
}

#[tokio::test]
async fn a_forgotten_start_ousts_only_once() {
    let disk: Arc<dyn Disk> = Arc::new(disk::SimulatedDisk::new(0));
    let forgotten = Life::begin(1, 9, &[]);
    for (process, is_ousted) in [(1, true), (2, false)] {
        let link = Arc::new(SlowLink::default());
        let (control, bulk) = (link.clone(), link);
        let life = begin_life(&disk, 1, process).await.unwrap();
        let peers = Peers::new(life, [].into(), Lanes { control, bulk });
        assert!(peers.settle(peers.fingerprint()));
        peers.learn_boots(forgotten.boots());
        assert_eq!(peers.ousted.initialized(), is_ousted);
        peers.save_boots(&disk).await;
    }
}
