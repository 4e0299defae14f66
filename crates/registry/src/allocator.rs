//! Keeps the allocator from hoarding what the replica has freed.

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
