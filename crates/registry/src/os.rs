//! Settings of the allocator and the kernel that have no safe interface.

#![allow(unsafe_code)]

/// By default glibc gives each thread a heap of its own, and each heap keeps some of what was freed in it.
/// The threads for the disk and for searches come and go, so a replica would grow for thousands of
/// cycles. Call before any thread starts.
pub fn share_heaps(count: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and only changes where later allocations come from.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, count as libc::c_int);
    }
}

/// Gives this thread, and those that it starts, the lowest ordinary priority for the disk. The idle class
/// might never get a turn.
pub fn yield_the_disk() {
    const THIS_THREAD: [libc::c_int; 2] = [1, 0];
    const BEST_EFFORT_LAST: libc::c_int = 2 << 13 | 7;
    let [kind, id] = THIS_THREAD;
    // SAFETY: it takes no pointers.
    unsafe {
        libc::syscall(libc::SYS_ioprio_set, kind, id, BEST_EFFORT_LAST);
    }
}
