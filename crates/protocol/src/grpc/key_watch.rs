//! Tells whether an identity's file has changed. Every call asks that, so a file server that is lost must not hold it up.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crate::Credentials;

/// The kinds of file system that ask a server even for a name that they know: NFS, SMB's three, FUSE, Ceph and 9P.
const SERVED: [u32; 7] = [
    0x6969,
    0x517b,
    0xff53_4d42,
    0xfe53_4d42,
    0x6573_5546,
    0x00c3_6400,
    0x0102_1997,
];
const PATIENCE: Duration = Duration::from_millis(200);

/// `None` if there is no such file.
pub type Fingerprint = Option<[i64; 3]>;

pub struct KeyWatch {
    file: PathBuf,
    /// Whether a thread is waiting for the server. A local disk needs none, and is far quicker without.
    is_asking: Option<Arc<AtomicBool>>,
}

impl KeyWatch {
    pub fn new(credentials: &Credentials) -> Self {
        let file = credentials.identity();
        let kind = rustix::fs::statfs(&file).map(|it| it.f_type as u32);
        let is_served = kind.is_ok_and(|it| SERVED.contains(&it));
        let is_asking = is_served.then(Arc::default);
        Self { file, is_asking }
    }

    /// `None` while the server doesn't answer.
    pub fn look(&self) -> Option<Fingerprint> {
        let Some(is_asking) = self.is_asking.clone() else {
            return Some(fingerprint(&self.file));
        };
        if is_asking.swap(true, SeqCst) {
            return None;
        }
        let (file, (sender, answer)) = (self.file.clone(), mpsc::channel());
        std::thread::spawn(move || {
            let seen = fingerprint(&file);
            is_asking.store(false, SeqCst);
            sender.send(seen).ok();
        });
        answer.recv_timeout(PATIENCE).ok()
    }
}

fn fingerprint(file: &Path) -> Fingerprint {
    let file = file.metadata().ok()?;
    Some([file.ino() as i64, file.ctime(), file.ctime_nsec()])
}
