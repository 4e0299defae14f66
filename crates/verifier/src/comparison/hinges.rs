//! Lemma 2: bounds what curves that never rise do to the voltages that they follow.

use super::tree::Tree;
use crate::numbers::{Interval, max};

/// Newton's method ends by itself on such curves, usually within five steps.
const MOST_STEPS: usize = 50;

/// What a bus gives for its y: `floor` + max(`offset` - `slope` y, 0). The true slope isn't negative.
pub struct Hinge {
    pub bus: usize,
    pub floor: f64,
    pub offset: f64,
    pub slope: Interval,
}

/// By bus, at least its y, and the sum of η at and below it, which in a mesh is in its laterals. Only a source's sum bounds a flow.
pub struct Compared {
    pub rises: Vec<f64>,
    pub sums: Vec<f64>,
}

/// Bounds any y = 2X̂h in which each bus's h is at most its hinges at its own y.
pub fn compare(tree: &Tree, hinges: &[Hinge]) -> Compared {
    let guess = solve(tree, hinges);
    let (at_guess, mut sums) = (rises(tree, &guess), vec![0.0; tree.len()]);
    for it in hinges {
        let given = (-(it.slope * at_guess[it.bus].low) + it.offset).high;
        sums[it.bus] = (Interval::of(max(given, 0.0)) + it.floor + sums[it.bus]).high;
    }
    // Raising a sum raises no hinge, so each η is at least its hinges at the final y too.
    for span in tree.spans.iter().rev() {
        sums[span.bus] = max(sums[span.bus], guess[span.bus]);
        sums[span.parent] = (Interval::of(sums[span.parent]) + sums[span.bus]).high;
    }
    for member in tree.meshes.iter().flat_map(|it| &it.members) {
        let bus = member.span.bus;
        sums[bus] = max(guess[bus], sums[bus]);
        sums[0] = (Interval::of(sums[0]) + sums[bus]).high;
    }
    Compared {
        rises: rises(tree, &sums).iter().map(|it| it.high).collect(),
        sums,
    }
}

/// 2X̂η, from the sums of η.
fn rises(tree: &Tree, sums: &[f64]) -> Vec<Interval> {
    let mut rises = vec![Interval::ZERO; tree.len()];
    for mesh in &tree.meshes {
        for (member, rise) in mesh.members.iter().zip(mesh.rises(&mesh.own(sums))) {
            rises[member.span.bus] = rise;
        }
    }
    for span in tree.spans.iter().filter(|it| it.held.is_none()) {
        rises[span.bus] = rises[span.parent] + Interval::of(2.0 * span.compared) * sums[span.bus];
    }
    rises
}

/// An untrusted guess at the sums.
fn solve(tree: &Tree, hinges: &[Hinge]) -> Vec<f64> {
    let (mut y, mut sums) = (vec![0.0; tree.len()], vec![0.0; tree.len()]);
    let (mut lines, mut acting) = (vec![[0.0; 2]; tree.len()], Vec::new());
    for _ in 0..MOST_STEPS {
        let now = Vec::from_iter(
            hinges
                .iter()
                .map(|it| it.offset > it.slope.high * y[it.bus]),
        );
        if now == acting {
            break;
        }
        acting = now;
        // Each sum is a - by in its own y, and then in its parent's.
        lines.fill([0.0; 2]);
        for (it, &acts) in hinges.iter().zip(&acting) {
            lines[it.bus][0] += it.floor + if acts { it.offset } else { 0.0 };
            lines[it.bus][1] += if acts { it.slope.high } else { 0.0 };
        }
        for span in tree.spans.iter().rev() {
            let [a, b] = lines[span.bus];
            let share = (1.0 + 2.0 * span.compared * b).recip();
            lines[span.bus] = [a * share, span.held.map_or(b * share, |_| 0.0)];
            lines[span.parent] = [0, 1].map(|it| lines[span.parent][it] + lines[span.bus][it]);
        }
        for mesh in &tree.meshes {
            let found = mesh.ladder.potentials(mesh.own(&lines).into_iter());
            for (member, own) in mesh.members.iter().zip(found) {
                let bus = member.span.bus;
                (y[bus], sums[bus]) = (own, lines[bus][0] - lines[bus][1] * own);
            }
        }
        for span in &tree.spans {
            let (above, [a, b]) = (span.held.map_or(y[span.parent], |_| 0.0), lines[span.bus]);
            sums[span.bus] = a - b * above;
            y[span.bus] = above + 2.0 * span.compared * sums[span.bus];
        }
    }
    sums
}
