//! Tells which areas have a current, full summary of the last input that the drill gave them.
//!
//! The registry can't tell alone: it hears of new input, or of a restart, only once the area has
//! withdrawn. So each area's own status file must vouch for the version that the registry holds.

use std::fs;
use std::sync::Mutex;

use jiff::Timestamp;
use ledger::{AreaStatus, Overview};
use summary::{Basis, Digest, FallbackReason, Quality};

use crate::events::Node;
use crate::host::Host;
use crate::layout::{INPUT, PLANT, STATE};

#[derive(Clone, Debug, PartialEq)]
pub enum State {
    Working,
    Ready,
    /// It has tried its input, and this is why it has no summary.
    Uncertified(String),
}

/// What each area was last given.
pub struct Readiness(Vec<Mutex<Given>>);

#[derive(Default)]
struct Given {
    /// None if it still has the fleet's own files.
    at: Option<Timestamp>,
    /// Of its files, once that has been worked out.
    digest: Option<Digest>,
}

impl Readiness {
    pub fn new(areas: usize) -> Self {
        Self((0..areas).map(|_| Mutex::default()).collect())
    }

    /// Changes an area's files in one step with the note that they have changed.
    pub fn give<T>(&self, area: usize, change: impl FnOnce() -> T) -> T {
        let mut given = self.0[area].lock().expect("no holder panics");
        (given.at, given.digest) = (Some(Timestamp::now()), None);
        change()
    }

    /// In the order of the fleet's areas, which is that of the overview.
    pub async fn states(&self, host: &Host, overview: &Overview) -> Vec<State> {
        let mut states = Vec::new();
        for (area, saved) in overview.areas.iter().enumerate() {
            let pid = match host.process(Node::Area(area)) {
                Some(process) => Some(process.lock().await.pid()),
                None => None,
            };
            let given = &mut *self.0[area].lock().expect("no holder panics");
            let state = match (pid, given.at) {
                (Some(None), None) | (None, _) => by_registry(saved, given),
                (Some(pid), _) => {
                    let pid = pid.map(|pid| pid.as_raw_pid() as u32);
                    vouched(host, area, pid, saved, given)
                }
            };
            states.push(state.unwrap_or(State::Working));
        }
        states
    }
}

fn full_version(saved: &AreaStatus) -> Option<u64> {
    let full = matches!(saved.basis, Basis::Summary { quality, .. } if quality == Quality::Full);
    saved.basis.version().filter(|_| full)
}

/// For an area that is down with no new input, or on another machine.
fn by_registry(saved: &AreaStatus, given: &Given) -> Option<State> {
    let since = given.at.is_none_or(|at| at < saved.changed_at);
    (full_version(saved).is_some() && since).then_some(State::Ready)
}

fn vouched(
    host: &Host,
    area: usize,
    pid: Option<u32>,
    saved: &AreaStatus,
    given: &mut Given,
) -> Option<State> {
    let folder = host.layout.folder(Node::Area(area));
    if given.digest.is_none() {
        let files = grid::AreaFiles::read(&folder.join(INPUT)).ok()?;
        given.digest = Some(Digest(files.digest()));
    }
    let uncertified = saved.basis.reason() == Some(FallbackReason::Uncertified);
    if !uncertified && full_version(saved).is_none() {
        return None;
    }
    let status = fs::read(area::status_path(&folder.join(STATE))).ok()?;
    let status: area::Status = serde_json::from_slice(&status).ok()?;
    let plant = |name: &str| fs::read(folder.join(PLANT).join(name)).ok();
    let files = area::with_sections(given.digest?, &host.layout.fleet.ties_of(area), plant);
    if pid.is_some_and(|pid| pid != status.pid) || status.files != Some(files) {
        return None;
    }
    match uncertified {
        true => status.uncertified.map(State::Uncertified),
        false => (Some(status.saved?.version) == full_version(saved)).then_some(State::Ready),
    }
}
