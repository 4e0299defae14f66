//! Which schedulers are alive, judged by their pings.
//!
//! This stays out of the log, because no promise rests on it. If replicas disagree, both schedulers
//! work, and the first accepted schedule wins.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ledger::Published;
use summary::ScheduleId;
use tokio::time::Instant;

const ALIVE_FOR: Duration = Duration::from_millis(1500);
/// A scheduler that is silent for this long lets the other work. A false alarm costs only a solve.
const ACTIVE_FOR: Duration = Duration::from_millis(350);
const MOST_ALARMS: usize = 16;

#[derive(Default)]
pub struct Schedulers(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    /// Each live scheduler and its last ping, the longest alive first.
    alive: Vec<(String, Instant)>,
    /// The last schedule whose publisher has since died and left another to take over.
    orphaned: Option<ScheduleId>,
    alarms: BTreeMap<String, Vec<String>>,
}

impl Schedulers {
    /// Notes a ping from the scheduler `from`, if any, and lists the live ones, the active one first.
    ///
    /// That is the one that published last, unless it has gone quiet. Replicas differ on which has
    /// been alive longest, so by that rule alone a change of leader could start a second solve.
    pub fn alive(&self, from: Option<&str>, last: Option<&Published>) -> Vec<String> {
        let Heard {
            alive,
            orphaned,
            alarms,
        } = &mut *self.0.lock().expect("no holder panics");
        let silent = alive.extract_if(.., |(_, heard)| heard.elapsed() >= ALIVE_FOR);
        let dead: Vec<_> = silent.map(|(name, _)| name).collect();
        alarms.retain(|name, _| !dead.contains(name));
        if let Some(last) = last.filter(|it| dead.contains(&it.scheduler) && !alive.is_empty()) {
            *orphaned = Some(last.id);
        }
        if let Some(from) = from {
            match alive.iter_mut().find(|(name, _)| name == from) {
                Some((_, heard)) => *heard = Instant::now(),
                None => alive.push((from.to_owned(), Instant::now())),
            }
        }
        let publisher = last.filter(|it| Some(it.id) != *orphaned);
        let rank = |(name, heard): &&(String, Instant)| {
            let is_other = publisher.is_none_or(|it| it.scheduler != *name);
            (heard.elapsed() >= ACTIVE_FOR, is_other)
        };
        let mut ranked: Vec<_> = alive.iter().collect();
        ranked.sort_by_cached_key(rank);
        ranked.into_iter().map(|(name, _)| name.clone()).collect()
    }

    pub fn set_alarms(&self, from: &str, mut alarms: Vec<String>) {
        alarms.truncate(MOST_ALARMS);
        for text in &mut alarms {
            text.truncate(text.floor_char_boundary(ledger::MAX_TEXT_BYTES));
        }
        let mut heard = self.0.lock().expect("no holder panics");
        heard.alarms.insert(from.into(), alarms);
    }

    /// What both say is listed once.
    pub fn alarms(&self) -> Vec<String> {
        let (heard, mut sayers) = (
            self.0.lock().expect("no holder panics"),
            BTreeMap::<_, Vec<_>>::new(),
        );
        for (name, alarms) in &heard.alarms {
            alarms
                .iter()
                .for_each(|text| sayers.entry(text).or_default().push(&**name));
        }
        let line = |(text, names): (_, Vec<_>)| format!("{}: {text}", names.join(" and "));
        sayers.into_iter().map(line).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_quiet_scheduler_gives_way_long_before_it_counts_as_dead() {
        let schedulers = Schedulers::default();
        schedulers.alive(Some("one"), None);
        assert_eq!(schedulers.alive(Some("two"), None), ["one", "two"]);
        tokio::time::advance(Duration::from_millis(400)).await;
        assert_eq!(schedulers.alive(Some("two"), None), ["two", "one"]);
        assert_eq!(schedulers.alive(Some("one"), None), ["one", "two"]);
    }
}
