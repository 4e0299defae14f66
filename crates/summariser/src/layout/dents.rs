//! Where losses are to be large, lanes can settle on different local optima, and their blend sags
//! however near they are. Starting one from the other brings them back on one path.

use certificate::polygon::{dot, length};

use super::Layout;
use super::rings::sides;

/// A side may sag by this share of the width more than its length explains.
const DEEPEST_DENT: f64 = 0.009;
/// A restart only moves a dent on by one side. One this deep would spoil many periods on its way,
/// so every probe up to the next corner starts again.
const RUINOUS_DENT: f64 = 0.05;
/// Probes face the same way while the cosine between their directions is over this.
const SAME_WAY: f64 = 0.9;

impl Layout {
    /// Notes how deep the proof's side from one probe to the next lies within their chord.
    pub fn note_dent(&mut self, [tail, head]: [usize; 2], depth: f64) {
        let Some(head) = self.probes.get(head).map(|head| head.point) else {
            return;
        };
        if let Some(tail) = self.probes.get_mut(tail) {
            tail.dent = (depth / (head - tail.point).norm_sqr().max(1e-12)).max(0.7 * tail.dent);
        }
    }

    /// Starts the probes after each dent of a ring from the one before it.
    pub(super) fn reconcile(&mut self, ring: &[usize]) {
        let mut moved = Vec::new();
        for (place, [tail, head]) in sides(ring).enumerate() {
            let chord = self.probes[head].point - self.probes[tail].point;
            let typical = self.sag_area(chord, 0.0) / length(chord);
            let depth = self.probes[tail].dent * chord.norm_sqr();
            if depth > DEEPEST_DENT * self.width + typical && !moved.contains(&tail) {
                let facing = self.probes[tail].direction;
                let is_due = |&&lane: &&usize| {
                    depth > RUINOUS_DENT * self.width
                        && dot(self.probes[lane].direction, facing) > SAME_WAY
                };
                let after = ring
                    .iter()
                    .cycle()
                    .skip(place + 2)
                    .take(ring.len().saturating_sub(2));
                moved = [&head]
                    .into_iter()
                    .chain(after.take_while(is_due))
                    .copied()
                    .collect();
                for &lane in &moved {
                    self.probes[lane].lane = self.probes[tail].lane;
                }
            }
        }
    }
}
