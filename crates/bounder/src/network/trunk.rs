//! Tells the trunk, where most of the losses are, from the laterals. Safety needs only that regulators stay in the trunk.

use grid::Day;

use super::reach::Range;
use super::{End, Line};

/// Puts the trunk's lines first, and counts them. The laterals may have this `share` of the losses that the devices could cause.
/// If it `parts_idle`, their lines with no device below go last, and the second count leaves those out.
pub fn arrange(
    (day, ranges): (&Day, &[Range]),
    (lines, ends): (&mut [Line], &mut [[End; 2]]),
    core_lines: usize,
    (share, parts_idle): (f64, bool),
) -> [usize; 2] {
    let is_lateral = laterals(
        day,
        ranges,
        &lines[lines.len() + 1 - day.network.buses.len()..],
        share,
    );
    let mut is_idle = Vec::from_iter(is_lateral.iter().map(|&it| it && parts_idle));
    ranges.iter().for_each(|range| is_idle[range.bus] = false);
    for line in lines[core_lines..].iter().rev() {
        is_idle[line.parent] &= is_idle[line.child];
    }
    let slots = Vec::from_iter(lines.iter().map(|line| line.slot));
    lines[core_lines..].sort_by_key(|line| (is_lateral[line.child], is_idle[line.child]));
    let mut line_of_slot = vec![0; lines.len() + 1];
    for (index, line) in lines.iter().enumerate() {
        line_of_slot[line.slot] = index;
    }
    for end in ends.as_flattened_mut() {
        end.line = line_of_slot[slots[end.line]];
    }
    [is_lateral, is_idle].map(|is_later| lines.partition_point(|line| !is_later[line.child]))
}

/// For each bus, whether it is in a lateral.
fn laterals(day: &Day, ranges: &[Range], tree: &[Line], share: f64) -> Vec<bool> {
    let buses = day.network.buses.len();
    let mut sizes = vec![0.0; buses];
    for range in ranges {
        sizes[range.bus] += f64::from(range.size);
    }
    // By bus: the losses in its line, and the most in any line from there outwards.
    let (mut losses, mut most) = (vec![0.0; buses], vec![0.0_f64; buses]);
    for line in tree.iter().rev() {
        let size = sizes[line.child].min(line.rating.into());
        sizes[line.parent] += size;
        losses[line.child] = f64::from(line.length) * size * size;
        most[line.child] = match line.is_held {
            true => f64::INFINITY,
            false => most[line.child].max(losses[line.child]),
        };
        most[line.parent] = most[line.parent].max(most[line.child]);
    }
    let mut order = Vec::from_iter(day.network.core..buses);
    order.sort_by_key(|&bus| most[bus].to_bits());
    let mut left = share * losses.iter().sum::<f64>();
    let is_too_much = |&bus: &usize| {
        left -= losses[bus];
        left <= 0.0
    };
    let least = order
        .into_iter()
        .find(is_too_much)
        .map_or(f64::INFINITY, |bus| most[bus]);
    // The interface's lines stay in the trunk, since one of them may be the feed.
    let mut is_lateral = vec![false; buses];
    for line in tree.iter().filter(|line| line.child >= day.network.core) {
        is_lateral[line.child] = line.parent != 0 && most[line.child] < least;
    }
    is_lateral
}
