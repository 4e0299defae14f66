//! Gives a scheduler an allocator of its own. The program's other roles keep the system's, which takes less memory for small heaps.
//!
//! A solve allocates and frees millions of tables that are aligned to cache lines. glibc cuts each out of a larger block,
//! and searches ever longer lists of the crumbs. mimalloc doesn't, and puts its heap on huge pages.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;
use mimalloc::sys::{mi_any_heap_contains, mi_option_arena_reserve, mi_option_purge_delay};

#[global_allocator]
static HEAP: Heap = Heap;
/// It is never cleared, and whoever holds a block that was allocated after it was set has seen it set.
static IS_OWN: AtomicBool = AtomicBool::new(false);

/// Free pages are kept from cycle to cycle. With the default of a second, clearing them again took a twelfth of a solve,
/// and the kernel may have to compact its memory for each.
const KEPT_MS: std::ffi::c_long = 3_600_000;
/// The heap first grows by this much address space at a time. An operator may have capped that.
const GROWTH_KB: std::ffi::c_long = 128 << 10;

/// For all that this process allocates from now on. Call before any thread starts.
pub fn use_own_heap() {
    mimalloc::option_set(mi_option_purge_delay, KEPT_MS);
    mimalloc::option_set(mi_option_arena_reserve, GROWTH_KB);
    // Each thread still asks glibc for a few bytes, and would get 64 MB of address space for them.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and only changes where later allocations come from.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
    IS_OWN.store(true, Relaxed);
}

struct Heap;

fn is_own(block: *const u8) -> bool {
    // SAFETY: it takes any address, and reads only mimalloc's own map.
    IS_OWN.load(Relaxed) && unsafe { mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call goes to a sound allocator, and each block goes back to the one that gave it.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match IS_OWN.load(Relaxed) {
            true => unsafe { MiMalloc.alloc(layout) },
            false => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match IS_OWN.load(Relaxed) {
            true => unsafe { MiMalloc.alloc_zeroed(layout) },
            false => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match is_own(block) {
            true => unsafe { MiMalloc.realloc(block, layout, size) },
            false => unsafe { System.realloc(block, layout, size) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_own(block) {
            true => unsafe { MiMalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }
}

#[test]
fn blocks_from_before_the_change_stay_the_systems_and_later_ones_of_any_size_are_its_own() {
    let mut earlier = vec![1_u8; 100];
    use_own_heap();
    earlier.resize(1 << 20, 2);
    assert!(!is_own(earlier.as_ptr()) && earlier[99..101] == [1, 2]);
    for size in [1, 1 << 16, 1 << 24, 1 << 31] {
        assert!(is_own(Vec::with_capacity(size).as_ptr()));
    }
}
