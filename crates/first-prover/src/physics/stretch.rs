//! Groups neighbouring buses whose voltage limits are judged as one.
//!
//! A *stretch* is a chain of rows, or a whole subtree. Any such grouping is sound. It costs little
//! where the buses have much the same voltage.

use std::ops::Range;

use super::row::Row;

/// The most impedance within a stretch, as a share of that from its top to the core.
const SHARE: f32 = 0.4;

/// Some rows up to the one at hand, as one stretch.
#[derive(Clone, Copy)]
struct Growing {
    first: usize,
    /// The greatest depth in it, or infinity if no parent may take it over.
    deepest: f32,
    /// Whether no other stretch hangs from it.
    is_whole: bool,
}

impl Growing {
    /// With a later sibling's. Both must be whole, since any stretch below would hang from a branch.
    fn with(self, later: Self) -> Self {
        let deepest = match self.is_whole && later.is_whole {
            true => self.deepest.max(later.deepest),
            false => f32::INFINITY,
        };
        Self { deepest, ..self }
    }
}

/// Splits the rows that have a bus into stretches, and tells the top row of each. Only the first
/// `hanging` rows share any.
pub fn stretches(rows: &mut [Row], hanging: usize) -> Vec<Range<usize>> {
    let mut depths = vec![0.0; rows.len() + 1];
    for (index, row) in rows.iter().enumerate().rev() {
        depths[index] = depths[row.parent as usize] + row.rise.size * row.passes;
    }
    // For each row: its children's stretches as one, and where its own begins.
    let mut below: Vec<Option<Growing>> = vec![None; rows.len() + 1];
    let mut firsts = vec![usize::MAX; rows.len() + 1];
    for (index, row) in rows.iter().enumerate() {
        let own = match below[index] {
            Some(own) if index < hanging && own.deepest < (1.0 + SHARE) * depths[index] => own,
            children => Growing {
                first: index,
                deepest: depths[index],
                is_whole: children.is_none(),
            },
        };
        let siblings = &mut below[row.parent as usize];
        *siblings = Some(siblings.map_or(own, |earlier| earlier.with(own)));
        firsts[index] = own.first;
    }
    let mut stretches = Vec::new();
    for (index, row) in rows.iter_mut().enumerate() {
        if row.bus.is_some() && firsts[row.parent as usize] > index {
            row.tops = Some(stretches.len() as u32);
            stretches.push(firsts[index]..index + 1);
        }
    }
    stretches
}
