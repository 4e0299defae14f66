//! Asks the allocator and the kernel to suit an area, which works hard for about a second in every
//! 15 minutes, often beside many others. These are hints: nothing depends on them but speed and size.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};

use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::turns::Slot;

/// How much of the heap is put on huge pages. Until it is used, it takes no memory.
const HUGE_HEAP_BYTES: usize = 256 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Summaries leave less than this unused there, and are faster for keeping it.
const SPARE_AT_END_BYTES: usize = 128 << 20;
/// Each of glibc's arenas keeps its own peak, but too many threads on one wait for its lock.
const THREADS_PER_ARENA: usize = 4;

/// Where the part of the heap that is on huge pages starts, and whether some of it has been given back.
static HUGE_HEAP: AtomicPtr<u8> = AtomicPtr::new(std::ptr::null_mut());
static IS_RELEASED: AtomicBool = AtomicBool::new(false);

/// Puts the heap on huge pages, and keeps it between summaries. Call before any thread starts.
#[allow(unsafe_code)]
pub fn prepare_heap(threads: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointers. The advice covers only bytes of `room`, and changes how
    // the kernel backs them, not what they hold.
    unsafe {
        let arenas = threads.div_ceil(THREADS_PER_ARENA);
        libc::mallopt(libc::M_ARENA_MAX, arenas.try_into().unwrap_or(1));
        libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
        libc::mallopt(libc::M_MMAP_MAX, 0);
        // With the last two, the heap keeps this room once it is freed, and the advice with it.
        let mut room = Vec::<u8>::new();
        if room.try_reserve_exact(HUGE_HEAP_BYTES).is_ok() {
            let start = room
                .as_mut_ptr()
                .map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES));
            HUGE_HEAP.store(start, Relaxed);
            libc::madvise(
                start.cast(),
                HUGE_HEAP_BYTES - HUGE_PAGE_BYTES,
                libc::MADV_HUGEPAGE,
            );
        }
    }
}

/// Gives the heap's free pages back to the kernel, if it has over so many bytes of them between its blocks.
#[allow(unsafe_code)]
pub fn release_heap(spare_bytes: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: neither call takes a pointer.
    unsafe {
        let heap = libc::mallinfo2();
        if !HUGE_HEAP.load(Relaxed).is_null() && heap.fordblks - heap.keepcost > spare_bytes {
            // The room at its end stays mapped, and so keeps its advice.
            libc::malloc_trim(2 * HUGE_HEAP_BYTES);
            IS_RELEASED.store(true, Relaxed);
        }
    }
    release_heap_end();
}

/// The same for the free room at the heap's end, if a burst of deliveries has used much of that.
#[allow(unsafe_code)]
fn release_heap_end() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallinfo2` takes no pointer. The advice covers only whole pages of `room`, which nothing reads.
    unsafe {
        let (heap, mut room) = (libc::mallinfo2(), Vec::<u8>::new());
        let is_spare = resident_bytes().is_some_and(|it| it > heap.uordblks + SPARE_AT_END_BYTES);
        // Only a block of its own is safe from other threads' allocations.
        let bytes =
            heap.keepcost.saturating_sub(HUGE_PAGE_BYTES) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        let is_prepared = !HUGE_HEAP.load(Relaxed).is_null();
        if is_prepared && is_spare && bytes > 0 && room.try_reserve_exact(bytes).is_ok() {
            let start = (room.as_mut_ptr()).map_addr(|at| at.next_multiple_of(HUGE_PAGE_BYTES));
            libc::madvise(start.cast(), bytes - HUGE_PAGE_BYTES, libc::MADV_DONTNEED);
        }
    }
}

/// The memory that it has to itself.
fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:"))?;
    Some(line.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}

/// Puts it back on huge pages after that, which a summary is a twentieth faster on. Kernels before 6.1 can't.
#[allow(unsafe_code)]
pub fn regain_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if IS_RELEASED.swap(false, Relaxed) {
        let (start, bytes) = (HUGE_HEAP.load(Relaxed), HUGE_HEAP_BYTES - HUGE_PAGE_BYTES);
        // SAFETY: this advice too changes only how the kernel backs the heap.
        unsafe { libc::madvise(start.cast(), bytes, libc::MADV_COLLAPSE) };
    }
}

/// The file as `count` slots, in memory that every process that does this shares. It stays mapped.
#[allow(unsafe_code)]
pub fn share_slots(file: &File, count: usize) -> io::Result<&'static [Slot]> {
    let bytes = count * size_of::<Slot>();
    // Unlike setting its length, this can't leave a page that a full disk would fault on.
    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes as u64)?;
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, aligned to a page, as long as the slots and never unmapped. A slot
    // is only atomic integers, so any bytes are valid and others may change them at any time.
    unsafe {
        let start = mmap(
            std::ptr::null_mut(),
            bytes,
            access,
            MapFlags::SHARED,
            file,
            0,
        )?;
        Ok(std::slice::from_raw_parts(start.cast(), count))
    }
}

/// All that this process has used.
pub fn processor_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// The same for this thread alone.
pub fn thread_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// The name of the threads that compute summaries. Their priority can't tell them from the rest,
/// which may have the lowest already.
pub const SOLVER_THREAD: &std::ffi::CStr = c"solver";

/// Names the calling thread, and those that it starts, and gives them a lower priority than the rest.
pub fn work_in_background() {
    rustix::thread::set_name(SOLVER_THREAD).ok();
    rustix::process::nice(5).ok();
}
