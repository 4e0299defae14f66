//! Keeps an idle area small. An area works for a second or two in every 15 minutes, each time on a
//! new thread, and glibc would hold on to every thread's peak for good.

#![allow(unsafe_code)]

/// Call before any thread starts.
pub fn share_arenas(threads: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and only changes where later allocations come from.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, threads.try_into().unwrap_or(1));
    }
}

/// Gives freed memory back to the system.
pub fn release() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}
