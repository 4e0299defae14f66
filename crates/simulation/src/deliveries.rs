//! Two senders race to deliver the schedulers' inputs. Each acknowledged version must be kept.

use std::time::Duration;

use bytes::Bytes;
use jiff::Timestamp;
use protocol::calls::FileChange;
use protocol::{Client, Error};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::World;

const FILE: &str = "outages.csv";
const PAUSE: Duration = Duration::from_millis(400);
const LIMIT: Duration = Duration::from_secs(60);

pub struct Deliveries([JoinHandle<Vec<(u64, Bytes)>>; 2]);

impl Deliveries {
    pub fn send(world: &mut World, lasting: Duration) -> Self {
        Self([1, 2].map(|sender| {
            let client = world.admin();
            world.spawn(send(client, sender, lasting))
        }))
    }

    pub fn check(self, world: &mut World) {
        let admin = world.admin();
        let lost = world.call(LIMIT, async move {
            let mut lost = Vec::new();
            for sender in self.0 {
                for (version, sent) in sender.await.expect("a simulated task panicked") {
                    let files = admin.fetch_inputs(&admin.inputs_at(version).await?).await?;
                    lost.extend((files[FILE] != sent).then_some(version));
                }
            }
            Ok::<_, Error>(lost)
        });
        if !matches!(&lost, Some(Ok(lost)) if lost.is_empty()) {
            world.failures.push(format!("inputs are lost: {lost:?}"));
        }
    }
}

/// Returns what was acknowledged.
async fn send(client: Client, sender: u32, lasting: Duration) -> Vec<(u64, Bytes)> {
    let (began, mut acknowledged) = (Instant::now(), Vec::new());
    while began.elapsed() < lasting {
        let previous = client.inputs().await.map_or(0, |it| it.version);
        let content = Bytes::from(format!("from {sender}, after {previous}"));
        let change = FileChange {
            content: Some(content.clone()),
            revision: None,
            dated: Timestamp::UNIX_EPOCH,
            is_late: false,
        };
        let delivered = client.deliver_inputs(previous, [(FILE.into(), change)].into());
        acknowledged.extend(delivered.await.map(|()| (previous + 1, content)));
        sleep(PAUSE).await;
    }
    acknowledged
}
