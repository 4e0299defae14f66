//! Keeps the allocator out of the optimiser's way.

#![allow(unsafe_code)]

/// By default glibc grows each thread's heap a page or two at a time. One solve then makes tens of
/// thousands of `mprotect` calls, and each stops every other thread's page faults. Padding as large
/// as a whole heap maps it at once. Call before any thread starts.
///
/// Such heaps never shrink, and each solve has new threads. With glibc's eight arenas a core, one
/// after another would grow to a whole solve's share, so there is only one a core.
pub fn grow_heaps_in_large_steps() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and only changes where later allocations come from.
    unsafe {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        libc::mallopt(libc::M_ARENA_MAX, cores.try_into().unwrap_or(1));
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 16 << 20);
    }
}
