//! Which schedulers are alive, judged by their pings.
//!
//! This stays out of the log, because no promise rests on it. If replicas disagree, both schedulers
//! work, and the first accepted schedule wins.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

const ALIVE_FOR: Duration = Duration::from_millis(1500);

/// Each live scheduler and its last ping, the longest alive first.
#[derive(Default)]
pub struct Schedulers(Mutex<Vec<(String, Instant)>>);

impl Schedulers {
    /// Notes a ping from the scheduler `from`, if any, and lists the live ones, the active one first.
    ///
    /// That is the one that published last. Replicas differ on which has been alive longest, so by
    /// that rule alone a change of leader could start a second solve beside the first.
    pub fn alive(&self, from: Option<&str>, publisher: Option<&str>) -> Vec<String> {
        let mut alive = self.0.lock().expect("no holder panics");
        alive.retain(|(_, heard)| heard.elapsed() < ALIVE_FOR);
        if let Some(from) = from {
            match alive.iter_mut().find(|(name, _)| name == from) {
                Some((_, heard)) => *heard = Instant::now(),
                None => alive.push((from.to_owned(), Instant::now())),
            }
        }
        let mut names: Vec<_> = alive.iter().map(|(name, _)| name.clone()).collect();
        names.sort_by_key(|name| Some(&**name) != publisher);
        names
    }
}
