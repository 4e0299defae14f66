//! The running sums of a sweep up the rows, whatever they hold.

use super::row::{Row, TOP};

/// Most rows are the parent of the row before, so the latest sum is held in registers.
/// A slot of the core must start at zero, unless a tree hangs from it.
pub struct Running<'a, T> {
    slots: &'a mut [T],
    /// Slots up to this one share the first place.
    shared: usize,
    held: usize,
    pub sum: T,
}

impl<'a, T: Copy> Running<'a, T> {
    #[inline(always)]
    pub fn new(slots: &'a mut [T], rows: &[Row]) -> Self {
        Self::sharing(slots, rows, 0)
    }

    /// The trees under one bus of the core come together, so those buses' slots can share a place.
    /// The caller must then keep each one's sum as it is made.
    #[inline(always)]
    pub fn sharing(slots: &'a mut [T], rows: &[Row], shared: usize) -> Self {
        let held = rows.first().map_or(TOP, |row| row.from as usize);
        let sum = slots[held.saturating_sub(shared)];
        Self {
            slots,
            shared,
            held,
            sum,
        }
    }

    #[inline(always)]
    fn place(&self, slot: usize) -> usize {
        slot.saturating_sub(self.shared)
    }

    /// Takes up the sum of a row's children.
    #[inline(always)]
    pub fn enter(&mut self, row: &Row) {
        if row.from as usize != self.held {
            self.slots[self.place(self.held)] = self.sum;
            self.sum = self.slots[self.place(row.from as usize)];
        }
    }

    /// Hands the sum to a row's parent. Returns what the parent has already, for the caller to add.
    #[inline(always)]
    pub fn leave(&mut self, row: &Row) -> Option<(&mut T, &T)> {
        self.held = row.onto as usize;
        let joins = self.place(row.joins as usize);
        match row.onto == row.slot {
            true => None,
            false => Some((&mut self.sum, &self.slots[joins])),
        }
    }

    #[inline(always)]
    pub fn finish(self) {
        self.slots[self.place(self.held)] = self.sum;
    }
}
