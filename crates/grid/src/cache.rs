//! Asks for memory before it is read. Nothing here changes any result.
//!
//! Each part of a period's work leaves none of the next one's tables in the cache. The processor follows
//! a list by itself only within a page, and only a few lists at once, so a third of a summary went on waiting.
//! `journal/waiting.md` has the figures, and the way to find a loop that waits.

use std::ops::Deref;

const LINE_BYTES: usize = 64;
/// How far along a list to ask. Most loops get that far in the time that memory takes to answer.
const LEAD_BYTES: isize = 2048;

/// Gives back an item of a list that is being read forwards, and asks for as much of what follows it.
#[inline(always)]
pub fn ahead<R: Deref>(item: R) -> R {
    ask(&*item, LEAD_BYTES);
    item
}

/// The same for a list that is being read backwards.
#[inline(always)]
pub fn behind<R: Deref>(item: R) -> R {
    ask(&*item, -LEAD_BYTES);
    item
}

/// Asks for some items.
#[inline(always)]
pub fn prefetch<T>(items: &[T]) {
    ask(items, 0);
}

/// The same for one item, if there is one.
#[inline(always)]
pub fn prefetch_one<T>(items: &[T], index: usize) {
    if let Some(item) = items.get(index) {
        ask(item, 0);
    }
}

/// Any address may be asked for, so it doesn't matter where the list ends.
#[inline(always)]
fn ask<T: ?Sized>(item: &T, shift: isize) {
    let start = std::ptr::from_ref(item).cast::<i8>().wrapping_offset(shift);
    for offset in (0..size_of_val(item)).step_by(LINE_BYTES) {
        line(start.wrapping_add(offset));
    }
}

#[inline(always)]
fn line(start: *const i8) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse2) = fearless_simd::Level::baseline().as_sse2() {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        fearless_simd::kernel!(
            #[inline(always)]
            fn with(_sse2: Sse2, start: *const i8) {
                _mm_prefetch::<_MM_HINT_T0>(start);
            }
        );
        with(sse2, start);
    }
    let _ = start;
}
