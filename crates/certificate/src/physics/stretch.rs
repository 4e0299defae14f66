//! Groups neighbouring buses whose voltage limits are judged as one.
//!
//! A *stretch* is a chain of rows, with any whole subtrees beside and below it. Any such grouping
//! is sound. It costs little where the buses have much the same voltage.

use std::ops::Range;

use super::row::Row;

/// The most impedance within a stretch, as a share of that from its top to the core.
const SHARE: f32 = 0.5;

/// The stretch that a row tops, if its parent doesn't take it over.
#[derive(Clone, Copy)]
struct Growing {
    first: usize,
    /// The greatest depth in it.
    deepest: f32,
    /// Whether no other stretch hangs from it.
    is_whole: bool,
}

/// Splits the rows that have a bus into stretches, and tells the top row of each. Only the first
/// `hanging` rows share any.
pub fn stretches(rows: &mut [Row], hanging: usize) -> Vec<Range<usize>> {
    let mut depths = vec![0.0; rows.len() + 1];
    for (index, row) in rows.iter().enumerate().rev() {
        depths[index] = depths[row.parent as usize] + row.rise.size * row.passes;
    }
    // For each row, its children's stretches as one, and whether they can be one.
    let mut below: Vec<Option<(Growing, bool)>> = vec![None; rows.len() + 1];
    let mut grown = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        let alone = Growing {
            first: index,
            deepest: depths[index],
            is_whole: below[index].is_none(),
        };
        let fits = |(below, can_join): &(Growing, bool)| {
            *can_join && index < hanging && below.deepest <= (1.0 + SHARE) * depths[index]
        };
        let own = below[index].filter(fits).map_or(alone, |(below, _)| below);
        let siblings = &mut below[row.parent as usize];
        // Only the first child shares its parent's slot, so only it can carry a path further down.
        *siblings = Some(siblings.map_or((own, true), |(others, can_join)| {
            let deepest = others.deepest.max(own.deepest);
            (Growing { deepest, ..others }, can_join && own.is_whole)
        }));
        grown.push(own.first);
    }
    let mut stretches = Vec::new();
    for (index, row) in rows.iter_mut().enumerate() {
        let is_taken_over = grown
            .get(row.parent as usize)
            .is_some_and(|&first| first <= index);
        if row.bus.is_some() && !is_taken_over {
            row.tops = Some(stretches.len() as u32);
            stretches.push(grown[index]..index + 1);
        }
    }
    stretches
}
