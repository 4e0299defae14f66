//! Decides whether a standby solves each gate. It doesn't while an active scheduler has the same cores, which it would slow.
//!
//! An active one holds a lock that is named for its cores. Its death frees that sooner than any heartbeat could tell.
//! It also lets go while it limps, since it then has little use for them.

use std::fs::{self, File, TryLockError};
use std::time::Duration;

use summary::Digest;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A process is starved after so many looks in a row have each taken this long.
const STARVED: (u32, Duration) = (3, Duration::from_millis(60));
/// How long it still counts as limping, so that one on the border doesn't start and stop the standby.
const LIMP_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Gait {
    late_looks: u32,
    limped_at: Option<Instant>,
}

/// Keeps `is_eager` up to date, for as long as `is_active` is. `is_behind` says whether summaries are slow to come.
pub async fn share(
    standby_waits: Option<bool>,
    mut is_active: watch::Receiver<bool>,
    is_eager: watch::Sender<bool>,
    is_behind: impl Fn() -> bool,
) {
    let (lock, mut gait, mut looked) = (open(), Gait::default(), Instant::now());
    loop {
        let took = std::mem::replace(&mut looked, Instant::now()).elapsed();
        let limps = gait.limps(took, is_behind());
        let active = *is_active.borrow_and_update();
        let is_taken = lock
            .as_ref()
            .is_some_and(|it| is_taken(it, active && !limps));
        let eager = active || !standby_waits.unwrap_or(is_taken);
        is_eager.send_if_modified(|it| std::mem::replace(it, eager) != eager);
        if let Ok(Err(_)) = timeout(LOOK_EVERY, is_active.changed()).await {
            return;
        }
    }
}

impl Gait {
    fn limps(&mut self, look_took: Duration, is_behind: bool) -> bool {
        self.late_looks = (self.late_looks + 1) * u32::from(look_took >= STARVED.1);
        if is_behind || self.late_looks >= STARVED.0 {
            self.limped_at = Some(Instant::now());
        }
        self.limped_at.is_some_and(|it| it.elapsed() < LIMP_LASTS)
    }
}

/// With no lock, both only do more work.
fn open() -> Option<File> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let cores = status.lines().find(|it| it.starts_with("Cpus_allowed:"));
    let name = format!(
        "flexgate-scheduler-{}",
        Digest::of(cores.unwrap_or_default().as_bytes())
    );
    let path = std::env::temp_dir().join(name);
    _ = File::create_new(&path);
    path.is_file().then(|| File::open(&path).ok())?
}

/// Holds the lock while it is active, and otherwise says whether another does.
fn is_taken(lock: &File, is_active: bool) -> bool {
    if is_active {
        _ = lock.try_lock_shared();
        return false;
    }
    let is_taken = matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
    _ = lock.unlock();
    is_taken
}

#[test]
fn cores_are_taken_only_while_another_is_active_and_alive() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let [one, other] = [(); 2].map(|()| File::open(&file).unwrap());
    for is_active in [true, false, true] {
        assert!(!is_taken(&one, is_active));
        assert_eq!(is_taken(&other, false), is_active);
    }
    drop(one);
    assert!(!is_taken(&other, false));
}

#[tokio::test(start_paused = true)]
async fn a_scheduler_limps_while_it_is_starved_or_behind_but_not_for_one_hitch() {
    let (mut gait, late) = (Gait::default(), 5 * LOOK_EVERY);
    let looks = [late, late, LOOK_EVERY, 100 * late, late, late, LOOK_EVERY];
    let limps = looks.map(|took| gait.limps(took, false));
    assert_eq!(limps, [false, false, false, false, false, true, true]);
    tokio::time::advance(LIMP_LASTS).await;
    assert!(!gait.limps(LOOK_EVERY, false));
    assert!(gait.limps(LOOK_EVERY, true));
}
