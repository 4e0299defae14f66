//! Decides whether a standby solves each gate. It doesn't while an active scheduler has the same cores, which it would slow.
//!
//! An active one holds a lock that is named for its cores. Its death frees that sooner than any heartbeat could tell.

use std::fs::{self, File, TryLockError};
use std::time::Duration;

use summary::Digest;
use tokio::sync::watch;
use tokio::time::timeout;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Keeps `is_eager` up to date, for as long as `is_active` is.
pub async fn share(
    standby_waits: Option<bool>,
    mut is_active: watch::Receiver<bool>,
    is_eager: watch::Sender<bool>,
) {
    let lock = open();
    loop {
        let active = *is_active.borrow_and_update();
        let is_taken = lock.as_ref().is_some_and(|it| is_taken(it, active));
        let eager = active || !standby_waits.unwrap_or(is_taken);
        is_eager.send_if_modified(|it| std::mem::replace(it, eager) != eager);
        if let Ok(Err(_)) = timeout(LOOK_EVERY, is_active.changed()).await {
            return;
        }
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
