use futures::future::{BoxFuture, join_all};
use protocol::Transport;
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

impl Peers {
    fn learn_boots(&self, boots: &Boots) {
        self.take_in(&mut self.known(), boots);
    }
}

fn disk() -> Arc<dyn disk::Disk> {
    Arc::new(disk::SimulatedDisk::new(0))
}

fn former(folders: &[Arc<dyn disk::Disk>; 2]) -> Former {
    let [state, keys] = folders.clone();
    Former::new(state, keys)
}

fn peers(life: Life, former: Former) -> Peers {
    let lanes = Lanes::shared(Arc::new(SlowLink::default()));
    let addresses = [(2, String::new())].into();
    Peers::new(life, former, addresses, lanes)
}

#[tokio::test(start_paused = true)]
async fn a_timeout_allows_for_the_message_and_for_those_before_it() {
    let peers = peers(Life::begin(1, 1, &[]), former(&[disk(), disk()]));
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
    let peers = peers(Life::begin(1, 1, &[]), former(&[disk(), disk()]));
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
    let folders = [disk(), disk()];
    let forgotten = Life::begin(1, 9, &[]);
    for (process, is_ousted) in [(1, true), (2, false)] {
        let mut former = former(&folders);
        let peers = peers(former.begin_life(1, process).await, former);
        assert!(peers.settle(peers.fingerprint()));
        peers.learn_boots(forgotten.boots());
        assert_eq!(peers.ousted.initialized(), is_ousted);
        peers.save_boots().await;
    }
}

#[tokio::test]
async fn a_state_folder_from_elsewhere_brings_no_boot_of_another_replica() {
    let disks = [disk(), disk()];
    let (live, rehearsed) = (Life::begin(2, 1, &[]), Life::begin(2, 2, &[]));
    for (disk, other) in disks.iter().zip([&rehearsed, &live]) {
        former(&[disk.clone(), disk.clone()]).save(other, &[]).await;
    }
    for process in 1..3 {
        let mut former = former(&disks);
        let peers = peers(former.begin_life(1, process).await, former);
        peers.learn_boots(live.boots());
        assert!(peers.is_latest(live.own()));
        peers.save_boots().await;
    }
}

/// The rehearsal has copies of the live identity folders. One of its machines then stands in.
#[tokio::test]
async fn a_rehearsals_starts_never_pass_for_the_successors_of_live_ones() {
    let start = async |id, process, folders: &[Arc<dyn disk::Disk>; 2]| {
        let mut former = former(folders);
        peers(former.begin_life(id, process).await, former)
    };
    let boots = |peers: &Peers| peers.known().life.boots().clone();
    for is_emptied in [true, false] {
        let (keys, other_keys, state) = (disk(), disk(), disk());
        let live = start(2, 1, &[disk(), other_keys.clone()]).await;
        let rehearsed = start(2, 2, &[disk(), other_keys]).await;
        let spare = start(1, 3, &[state.clone(), keys.clone()]).await;
        spare.learn_boots(&boots(&rehearsed));
        spare.save_boots().await;

        let spare = start(1, 4, &[if is_emptied { disk() } else { state }, keys]).await;
        spare.learn_boots(&boots(&live));
        assert!(spare.is_latest(live.own_boot()), "emptied: {is_emptied}");
    }
}
