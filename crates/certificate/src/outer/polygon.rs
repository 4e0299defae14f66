//! Drops the sides that a polygon doesn't need. Any subset of valid sides is valid.

use grid::Complex;

/// A unit normal, and how far the polygon reaches along it.
pub type Side = (Complex, f64);

/// Sorts the sides anticlockwise, and removes each one that its two neighbours imply.
pub fn needed(mut sides: Vec<Side>) -> Vec<Side> {
    sides.sort_by(|one, other| turn(one.0).total_cmp(&turn(other.0)));
    while let Some(index) = (0..sides.len()).find(|&index| is_implied(&sides, index)) {
        sides.remove(index);
    }
    sides
}

/// Rises with the angle from 0 to 4, with no trigonometry, so that every system gets the same order.
fn turn(normal: Complex) -> f64 {
    let leftwards = 1.0 - normal.re / normal.l1_norm();
    if normal.im >= 0.0 {
        leftwards
    } else {
        4.0 - leftwards
    }
}

fn is_implied(sides: &[Side], index: usize) -> bool {
    let count = sides.len();
    let [before, own, after] = [count - 1, 0, 1].map(|step| sides[(index + step) % count]);
    let sine = |from: Side, to: Side| (from.0.conj() * to.0).im;
    // Neighbours that are nearly opposite meet too far away.
    let meet = sine(before, after) > 0.1 || (before.0.conj() * after.0).re > 0.0;
    meet && own.1 * sine(before, after) >= before.1 * sine(own, after) + after.1 * sine(before, own)
}
