//! What the kernel tells of files: when one enters or leaves a folder, and whether it is being written.
//!
//! Linux allows each user only 128 inotify instances, which a machine of areas would use up. Its
//! older `F_NOTIFY` has no such limit. That sends a signal, which here goes only to the waiting thread.

use std::fs::File;
use std::marker::PhantomData;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;
use std::{io, mem, ptr, thread};

use libc::c_int;

// From linux/fcntl.h. The libc crate lacks them.
const F_SETSIG: c_int = 10;
const F_SETOWN_EX: c_int = 15;
const F_OWNER_TID: c_int = 0;
const DN_CREATE: c_int = 4;
const DN_DELETE: c_int = 8;
const DN_MULTISHOT: c_int = 1 << 31;
/// A network's file system refuses a lease for other reasons too.
const LOCAL: [libc::c_long; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
];

/// Files often come several at a time, and a new one that is written in place is empty at first.
const PAUSE: Duration = Duration::from_millis(10);
/// How long a wait lasts where the kernel can't tell.
const UNAIDED: Duration = Duration::from_millis(50);

/// It rings only for the thread that made it.
pub struct Bell(Option<File>, PhantomData<*const ()>);

#[allow(unsafe_code)]
impl Bell {
    pub fn on(folder: &Path) -> Self {
        let arm = |folder: &File| {
            // SAFETY: each call gets pointers to live values of the types that it expects. The signal
            // has an owner, which has blocked it, before anything can send it.
            unsafe {
                let (fd, owner) = (folder.as_raw_fd(), [F_OWNER_TID, libc::gettid()]);
                libc::pthread_sigmask(libc::SIG_BLOCK, &signal(), ptr::null_mut()) == 0
                    && libc::fcntl(fd, F_SETOWN_EX, owner.as_ptr()) == 0
                    && libc::fcntl(fd, libc::F_NOTIFY, DN_CREATE | DN_DELETE | DN_MULTISHOT) == 0
            }
        };
        Self(File::open(folder).ok().filter(arm), PhantomData)
    }

    /// Returns whether it rang within the `limit`.
    pub fn wait(&self, limit: Duration) -> bool {
        let limit = self.0.as_ref().map_or(UNAIDED, |_| limit);
        let limit = libc::timespec {
            tv_sec: limit.as_secs() as _,
            tv_nsec: limit.subsec_nanos().into(),
        };
        // SAFETY: both pointers are to live values.
        let has_rung = unsafe { libc::sigtimedwait(&signal(), ptr::null_mut(), &limit) } > 0;
        if has_rung {
            thread::sleep(PAUSE);
        }
        has_rung
    }
}

/// Returns once a listener has some, or after the `limit`.
#[allow(unsafe_code)]
pub fn await_events(listener: &impl AsRawFd, limit: Duration) {
    let mut wanted = libc::pollfd {
        fd: listener.as_raw_fd(),
        events: libc::POLLIN,
        revents: 0,
    };
    // SAFETY: the pointer is to one live value.
    unsafe { libc::poll(&mut wanted, 1, limit.as_millis() as c_int) };
}

/// Whether a process on this machine has the file open for writing. Only its owner is told.
#[allow(unsafe_code)]
pub fn has_writer(path: &Path) -> bool {
    let is_local = |file: &File| {
        // SAFETY: all zeros is a valid value, which the call fills in.
        let kind = unsafe {
            let mut system: libc::statfs = mem::zeroed();
            libc::fstatfs(file.as_raw_fd(), &mut system);
            system.f_type
        };
        LOCAL.contains(&kind)
    };
    File::open(path).ok().filter(is_local).is_some_and(|file| {
        // SAFETY: the calls take no pointers. The lease ends when the file is closed, and a writer
        // that comes before that raises only a signal that is ignored.
        let is_refused = unsafe {
            libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
                && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) != 0
        };
        is_refused && io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
    })
}

#[allow(unsafe_code)]
fn signal() -> libc::sigset_t {
    // SAFETY: all zeros is the empty set.
    unsafe {
        let mut set = mem::zeroed();
        libc::sigaddset(&mut set, libc::SIGIO);
        set
    }
}

#[test]
fn it_rings_for_each_file_that_is_renamed_in_and_for_nothing_else() {
    let [folder, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let bell = Bell::on(folder.path());
    for _ in 0..2 {
        std::fs::write(other.path().join("a"), "1").unwrap();
        assert!(!bell.wait(PAUSE));
        std::fs::rename(other.path().join("a"), folder.path().join("a")).unwrap();
        assert!(bell.wait(Duration::from_mins(1)));
    }
}
