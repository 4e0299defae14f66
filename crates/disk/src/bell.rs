//! Rings when a folder gains or loses a name.
//!
//! Linux allows each user only 128 inotify instances, which a machine of areas would use up. Its
//! older `F_NOTIFY` has no such limit. That sends a signal, which here goes to one thread that does nothing else.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{LazyLock, Mutex, PoisonError, mpsc};
use std::{mem, ptr, thread};

use libc::{c_int, pid_t};
use tokio::sync::watch;

// From linux/fcntl.h. The libc crate lacks them.
const F_SETOWN_EX: c_int = 15;
const F_OWNER_TID: c_int = 0;
const DN_CREATE: c_int = 4;
const DN_DELETE: c_int = 8;
const DN_MULTISHOT: c_int = 1 << 31;
/// The kinds of file system that no other machine changes: ext4, XFS, Btrfs, ZFS, tmpfs and overlays.
const LOCAL: [u32; 6] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0x0102_1994,
    0x794c_7630,
];

/// The thread that takes the signal, and what changes at each. All of a process's folders share them.
static LISTENER: LazyLock<Option<(pid_t, watch::Receiver<()>)>> = LazyLock::new(|| {
    let ((tell, told), (ring, rings)) = (mpsc::channel(), watch::channel(()));
    let named = thread::Builder::new().name("bell".into());
    named.spawn(move || listen(&tell, &ring)).ok()?;
    Some((told.recv().ok()?, rings))
});

#[allow(unsafe_code)]
fn listen(tell: &mpsc::Sender<pid_t>, ring: &watch::Sender<()>) {
    // SAFETY: all zeros is the empty set, and each pointer is to that live value or null.
    unsafe {
        let mut signals = mem::zeroed();
        libc::sigaddset(&mut signals, libc::SIGIO);
        // Unless it is blocked, the signal ends the process.
        if libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut()) != 0 {
            return;
        }
        _ = tell.send(libc::gettid());
        loop {
            libc::sigwaitinfo(&signals, ptr::null_mut());
            ring.send_replace(());
        }
    }
}

/// A folder's device and inode, and its file if it rings.
type Hung = ((u64, u64), Option<File>);

/// It has the folder that its path led to last.
#[derive(Debug, Default)]
pub struct Bell(Mutex<Option<Hung>>);

impl Bell {
    /// As [`crate::Disk::watch_names`].
    pub fn watch(&self, folder: &Path) -> Option<watch::Receiver<()>> {
        let (listener, mut rings) = LISTENER.clone()?;
        rings.mark_unchanged();
        let found = folder.metadata().ok().map(|it| (it.dev(), it.ino()))?;
        let mut hung = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        hung.take_if(|it| it.0 != found);
        let (_, file) = hung.get_or_insert_with(|| (found, hang(folder, listener)));
        file.is_some().then_some(rings)
    }
}

/// It rings for as long as the result is open.
#[allow(unsafe_code)]
fn hang(folder: &Path, listener: pid_t) -> Option<File> {
    let file = File::open(folder).ok()?;
    let kind = rustix::fs::fstatfs(&file).ok()?.f_type as u32;
    let (descriptor, owner) = (file.as_raw_fd(), [F_OWNER_TID, listener]);
    let events = DN_CREATE | DN_DELETE | DN_MULTISHOT;
    // SAFETY: `owner` is laid out as an `f_owner_ex`. The signal has that owner before anything can send it.
    let rings = LOCAL.contains(&kind)
        && unsafe {
            libc::fcntl(descriptor, F_SETOWN_EX, owner.as_ptr()) == 0
                && libc::fcntl(descriptor, libc::F_NOTIFY, events) == 0
        };
    rings.then_some(file)
}

#[tokio::test]
async fn it_rings_for_each_new_name_in_whichever_folder_has_the_path() {
    use std::fs;
    let top = tempfile::tempdir_in("/dev/shm").unwrap();
    let (folder, bell) = (top.path().join("input"), Bell::default());
    for round in ["first", "restored"] {
        fs::create_dir(&folder).unwrap();
        for name in ["a", "b"] {
            let mut ring = bell.watch(&folder).unwrap();
            fs::write(top.path().join(name), round).unwrap();
            let moment = std::time::Duration::from_millis(20);
            // An earlier round's may be on its way.
            while tokio::time::timeout(moment, ring.changed()).await.is_ok() {}
            fs::rename(top.path().join(name), folder.join(name)).unwrap();
            assert!(
                tokio::time::timeout(3000 * moment, ring.changed())
                    .await
                    .is_ok()
            );
        }
        fs::rename(&folder, top.path().join(round)).unwrap();
    }
    assert!(bell.watch(Path::new("/proc")).is_none());
}
