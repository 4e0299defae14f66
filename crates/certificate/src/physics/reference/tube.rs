//! Step 5: the gains inside a tube.

use grid::Complex;

use super::Blends;
use super::network::{Mesh, Row};
use super::sets::{Interval, Set, most, range};

/// How far the tube reaches from a blend.
pub struct Widths {
    /// For each bus: below in its row's w, and in its e if it is in a mesh.
    pub falls: Vec<f64>,
    pub meshes: Vec<f64>,
    /// Below and above, in any squared voltage.
    pub fall: f64,
    pub rise: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Gains {
    /// ε, the most of |u|, and the least and the most w, over the witnesses.
    pub epsilon: f64,
    pub w: Interval,
    /// The least w in the tube.
    pub floor: f64,
    /// A box along the row's axis and across it, which holds the blend's F over the tube's w.
    pub boxed: [Interval; 2],
    /// Y, the most that the row's F strays.
    pub stray: f64,
    /// In a mesh: the centre of the discs that hold 1/ν*, and then over the blends and over the tube
    /// their radii and the most of 1/|ν|.
    pub turn: Complex,
    pub turn_radii: [f64; 2],
    pub stretches: [f64; 2],
    /// In a mesh, the most that its current strays.
    pub current_stray: f64,
    /// In a mesh: the most that its current moves for each unit of |y_e| + ε |y_w|, and that its e
    /// then does if that is 1 at every bus.
    pub delta: f64,
    pub feedback: f64,
    /// What the tube multiplies δ by: from a blend, and between two states.
    pub growths: [f64; 2],
}

impl Gains {
    /// The most of |F|/w in the tube, if F strays by `stray`.
    pub fn ratio(&self, stray: f64) -> f64 {
        (self.epsilon * self.w[0] + stray) / self.floor
    }
}

impl Blends<'_> {
    /// For each bus.
    pub fn gains(&self, widths: &Widths, axes: &[Complex]) -> Vec<Gains> {
        let network = self.network;
        let mut gains: Vec<Gains> = (0..axes.len())
            .map(|bus| self.ranges(bus, widths.falls[bus], axes[bus]))
            .collect();
        let mut strays: Vec<f64> = (0..axes.len())
            .map(|bus| self.doubts(bus).map(Set::size).iter().sum())
            .collect();
        for &bus in network.layout.order.iter().rev() {
            for mesh in network.meshes.iter().filter(|mesh| mesh.root == bus) {
                strays[bus] += self.mesh_gains(mesh, (widths, &strays), &mut gains);
            }
            if network.layout.mesh_of[bus].is_none() {
                let own = &mut gains[bus];
                own.stray = strays[bus];
                let loss = most(self.rows(bus).map(|row| row.f.norm_sqr() / row.w));
                let most_loss = ((loss * own.w[0]).sqrt() + own.stray).powi(2) / own.floor;
                let moved = loss.max(most_loss - loss);
                strays[network.parent(bus)] += own.stray + network.z(bus).norm() * moved;
            }
        }
        gains
    }

    fn ranges(&self, bus: usize, fall: f64, axis: Complex) -> Gains {
        let w = range(self.rows(bus).map(|row| row.w));
        let turned = || {
            self.rows(bus)
                .map(|row| row.u() / axis * w[0] / (w[0] - fall))
                .chain([Complex::ZERO])
        };
        Gains {
            epsilon: most(self.rows(bus).map(|row| row.u().norm())),
            w,
            floor: w[0] - fall,
            boxed: [range(turned().map(|u| u.re)), range(turned().map(|u| u.im))],
            ..Gains::default()
        }
    }

    /// Returns how far the flow that reaches the root strays.
    fn mesh_gains(
        &self,
        mesh: &Mesh,
        (widths, strays): (&Widths, &[f64]),
        gains: &mut [Gains],
    ) -> f64 {
        let mut at_root = 0.0;
        for (&bus, share) in mesh.buses.iter().zip(&mesh.shares) {
            let own = &mut gains[bus];
            own.stray = widths.meshes[bus];
            let [[left, right], [down, up]] = own.boxed;
            let boxed = (
                Complex::new(1.0 + left.midpoint(right), down.midpoint(up)),
                0.5 * (right - left).hypot(up - down),
            );
            let (centre, radius) = if boxed.1 < own.ratio(0.0) {
                boxed
            } else {
                (Complex::ONE, own.ratio(0.0))
            };
            let (inverse, added) = (
                (centre.norm_sqr() - radius * radius).recip(),
                own.stray / own.floor,
            );
            let nearest = (centre.norm() - radius).max(1.0 + left);
            own.turn = centre * inverse;
            own.stretches = [nearest, nearest - added].map(|it| it.recip().max(own.turn.norm()));
            own.turn_radii =
                [0.0, added * own.stretches[0] * own.stretches[1]].map(|it| radius * inverse + it);

            let greatest =
                |value: fn(Row) -> Complex| most(self.rows(bus).map(|row| value(row).norm()));
            let covariance = greatest(|row| row.i) * own.epsilon * (own.w[1] / own.w[0]).sqrt();
            let by_root = (widths.rise / (own.w[0] + widths.rise)).max(own.w[0] / own.floor - 1.0);
            let moved =
                greatest(|row| row.injected) * own.stretches[0] * (added + own.epsilon * by_root);
            own.current_stray =
                own.stretches[1] * (strays[bus] + moved) + own.stretches[0] * covariance;
            at_root += share.norm() * own.current_stray;
        }
        // δ is |F| over the bus's own squared voltage, but for the tube. Each state is bounded by itself.
        let mut excesses = Vec::new();
        for &bus in &mesh.buses {
            let (own, [least, most_square]) =
                (&mut gains[bus], range(self.rows(bus).map(|row| row.square)));
            let variance = own.w[1] * own.epsilon.powi(2);
            let [in_tube, blended] =
                [widths.fall + variance, variance].map(|less| least / (least - less));
            own.growths = [(own.w[0] / own.floor * in_tube * blended).sqrt(), in_tube];
            let flow = most(self.rows(bus).map(|row| row.injected.norm()));
            excesses
                .push(0.25 * flow * (least.recip() - most_square.recip()) + strays[bus] / least);
        }
        for rows in self.witnesses.iter().flatten() {
            let delta = |(&bus, excess): (&usize, &f64)| {
                (rows[bus].injected.norm() / rows[bus].square + excess) * gains[bus].growths[0]
            };
            let deltas: Vec<f64> = mesh.buses.iter().zip(&excesses).map(delta).collect();
            for ((&bus, z), &delta) in mesh.buses.iter().zip(&mesh.z).zip(&deltas) {
                let feedback = z
                    .iter()
                    .zip(&deltas)
                    .map(|(z, delta)| z.norm() * delta)
                    .sum();
                (gains[bus].delta, gains[bus].feedback) = (
                    delta.max(gains[bus].delta),
                    gains[bus].feedback.max(feedback),
                );
            }
        }
        // Another bound has every bus at its own largest flow.
        let plain = |&bus: &usize| {
            let (own, flow) = (
                &gains[bus],
                most(self.rows(bus).map(|row| row.injected.norm())),
            );
            (flow + strays[bus]) * own.stretches[0] * own.stretches[1] / own.floor
        };
        let plain: Vec<f64> = mesh.buses.iter().map(plain).collect();
        for ((&bus, z), &delta) in mesh.buses.iter().zip(&mesh.z).zip(&plain) {
            let feedback: f64 = z
                .iter()
                .zip(&plain)
                .map(|(z, delta)| z.norm() * delta)
                .sum();
            (gains[bus].delta, gains[bus].feedback) = (
                delta.min(gains[bus].delta),
                feedback.min(gains[bus].feedback),
            );
        }
        at_root
    }
}
