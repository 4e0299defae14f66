//! Uniqueness, drift and play: how far two solutions within all the sectors' boxes can differ.

use super::hinges::{Hinge, compare};
use super::mesh::Mesh;
use super::rounds::Flow;
use super::{Boxes, Power};
use crate::Cause;
use crate::numbers::{Interval, max, min, most, up};

/// Each try at n is this many times the last one's image, and a little more, so that it is soon above its own.
const GROWTH: [f64; 2] = [1.0 + 1e-5, 1e-13];
const MOST_TRIES: usize = 5_000;

/// Lists are by bus.
pub struct Hull {
    /// The greatest |P| and |Q| that it sends, and the range of its W.
    flows: Vec<[f64; 2]>,
    w: Vec<Interval>,
    /// What error may add at and below it, besides the discs.
    errors: Vec<Power>,
}

/// By how much two solutions' inputs differ.
#[derive(Clone, Copy)]
pub enum Apart {
    /// One has no error, and its regulators are in the middle of their bands.
    ByError,
    ByDeadBands,
}

/// What one solution sends beyond the other: a box, and a disc round it.
#[derive(Clone, Copy, Default)]
pub struct Difference {
    pub power: Power,
    pub radius: f64,
}

/// The magnitudes of a bus's slopes against its W: of the P and Q in its s, and of its h.
type Slopes = [f64; 3];

impl Hull {
    pub fn new(buses: usize) -> Self {
        Self {
            flows: vec![[0.0; 2]; buses],
            w: vec![Interval::new(f64::MAX, f64::MIN); buses],
            errors: vec![Power::ZERO; buses],
        }
    }

    pub fn add(&mut self, boxes: &Boxes, flows: &[Flow], w: &[Interval], mut errors: Vec<Power>) {
        errors.resize(w.len(), Power::ZERO);
        for span in boxes.tree.spans.iter().rev() {
            errors[span.parent] = errors[span.parent] + errors[span.bus];
        }
        for member in boxes.tree.meshes.iter().flat_map(|it| &it.members) {
            errors[0] = errors[0] + errors[member.span.bus];
        }
        for (bus, flow) in flows.iter().enumerate() {
            let sizes = [flow.whole.p, flow.whole.q].map(|it| up(it.size() + flow.radius));
            self.flows[bus] = [0, 1].map(|it| max(self.flows[bus][it], sizes[it]));
            self.w[bus] = self.w[bus].hull(w[bus]);
            self.errors[bus] = Power {
                p: self.errors[bus].p.hull(errors[bus].p),
                q: self.errors[bus].q.hull(errors[bus].q),
            };
        }
    }

    /// Confirms that it contracts, and gives the difference at each busbar.
    pub fn spread(&self, boxes: &Boxes, apart: Apart) -> Result<Vec<Difference>, Cause> {
        let tree = boxes.tree;
        let radii = match apart {
            Apart::ByError => boxes.radii(),
            Apart::ByDeadBands => {
                let mut radii = vec![0.0; tree.len()];
                for (bus, _, radius) in boxes.day.network.regulated_powers() {
                    radii[bus] = up(radii[bus] + radius);
                }
                radii
            }
        };
        // After each bus's W come each L of each mesh, and each of its loops' Φ.
        let of_meshes = tree
            .meshes
            .iter()
            .map(|it| it.members.len() + it.loops.len());
        let (slopes, mut n) = (
            self.slopes(boxes),
            vec![0.0; tree.len() + of_meshes.sum::<usize>()],
        );
        for _ in 0..MOST_TRIES {
            let (image, found) = self.image(boxes, &slopes, (apart, &radii), &n);
            let mut unknown = tree.all_spans().map(|it| it.bus).chain(tree.len()..n.len());
            if unknown.all(|it| image[it] < n[it]) {
                return Ok(found);
            }
            n = Vec::from_iter(image.iter().map(|it| it * GROWTH[0] + GROWTH[1]));
            if !(..1e3).contains(&most(image[..tree.len()].iter().copied())) {
                break;
            }
        }
        Err(Cause::NearCollapse)
    }

    /// A(n, b), and what the same steps bound at the busbars.
    fn image(
        &self,
        boxes: &Boxes,
        slopes: &[Slopes],
        (apart, radii): (Apart, &[f64]),
        n: &[f64],
    ) -> (Vec<f64>, Vec<Difference>) {
        let tree = boxes.tree;
        let errors = |bus: usize| match apart {
            Apart::ByError => self.errors[bus],
            Apart::ByDeadBands => Power::ZERO,
        };
        // The magnitudes of P and Q but for the errors and the curves, of the curves' Q, and of the disc.
        let mut sent = Vec::from_iter(slopes.iter().enumerate().map(|(bus, slopes)| {
            let [p, q, h] = slopes.map(|it| up(it * n[bus]));
            [p, q, h, radii.get(bus).copied().unwrap_or(0.0)]
        }));
        let mut steps = vec![0.0; tree.len()];
        for span in tree.spans.iter().rev() {
            let (bus, [own_p, own_q, h, radius]) = (span.bus, sent[span.bus]);
            let [dp, dq] = [own_p + errors(bus).p.size(), own_q + errors(bus).q.size()];
            let [r, x, rest] = [span.z.p, span.z.q, span.z.q - span.compared].map(Interval::size);
            let loss = self.loss(bus, [dp, dq + h, radius, n[bus]]);
            let by_flow = 2.0 * (r * dp + x * dq + rest * h + span.z_size * radius);
            steps[bus] = up(by_flow + span.z_squared.high * loss);
            let passed = [own_p + r * loss, own_q + x * loss, h, radius];
            sent[span.parent] = std::array::from_fn(|it| up(sent[span.parent][it] + passed[it]));
        }
        let (mut du, mut of_meshes) = (vec![0.0; tree.len()], Vec::new());
        for mesh in &tree.meshes {
            let own = &n[tree.len() + of_meshes.len()..];
            let (losses, areas) =
                own[..mesh.members.len() + mesh.loops.len()].split_at(mesh.members.len());
            let (injected, losses) = (
                mesh.own(&sent),
                Vec::from_iter(losses.iter().map(|&it| Interval::within(it))),
            );
            let powers = mesh.members.iter().zip(&injected);
            let powers =
                powers.map(|(it, &[p, q, ..])| errors(it.span.bus) + Power::within([p, q]));
            let inputs = mesh.inputs(powers.collect(), &losses, areas);
            let curves = Vec::from_iter(injected.iter().map(|it| Interval::within(it[2])));
            let radii = Vec::from_iter(injected.iter().map(|it| it[3]));
            for (index, step) in mesh
                .step(&inputs, (&curves, &radii))
                .into_iter()
                .enumerate()
            {
                let (span, [p, q, h, radius]) = (&mesh.members[index].span, injected[index]);
                let lost = span.z * losses[index];
                let passed = [p + lost.p.size(), q + lost.q.size(), h, radius];
                sent[0] = std::array::from_fn(|it| up(sent[0][it] + passed[it]));
                du[span.bus] = step.size();
            }
            of_meshes.extend(self.in_mesh(
                mesh,
                &mesh.carry(inputs, (&curves, &radii), &losses),
                n,
            ));
        }
        for span in &tree.spans {
            du[span.bus] = match span.held {
                Some(held) => (held.band - held.middle).size(),
                None => up(du[span.parent] + steps[span.bus]),
            };
        }
        let steep = slopes.iter().enumerate().filter(|it| it.1[2] != 0.0);
        let hinges = Vec::from_iter(steep.map(|(bus, slopes)| Hinge {
            bus,
            floor: 0.0,
            offset: up(slopes[2] * du[bus]),
            slope: slopes[2].into(),
        }));
        let compared = compare(tree, &hinges);
        let image = du.iter().zip(&compared.rises);
        let found = tree.busbars.iter().map(|&bus| {
            let [p, q, _, radius] = sent[bus];
            Difference {
                power: errors(bus) + Power::within([p, up(q + compared.sums[bus])]),
                radius,
            }
        });
        (
            image
                .map(|(&du, &dy)| (Interval::of(du) + dy).high)
                .chain(of_meshes)
                .collect(),
            found.collect(),
        )
    }

    /// How far a bus's L differs, from how far its P, Q, disc and W do.
    fn loss(&self, bus: usize, [dp, dq, radius, dw]: [f64; 4]) -> f64 {
        let ([p, q], w) = (self.flows[bus], self.w[bus].low);
        let square = p * p + q * q;
        let by_flow = 2.0 * (p * dp + q * dq + radius * square.sqrt());
        up((by_flow + square * dw / w) / w)
    }

    /// How far each L of a mesh differs and then each Φ, from how far its `flows` do. A loop that is too long gives no number.
    fn in_mesh(&self, mesh: &Mesh, flows: &[(Power, f64)], n: &[f64]) -> Vec<f64> {
        let losses = mesh.members.iter().zip(flows).map(|(it, (flow, radius))| {
            self.loss(
                it.span.bus,
                [flow.p.size(), flow.q.size(), *radius, n[it.span.bus]],
            )
        });
        let areas = mesh.loops.iter().map(|round| {
            let (mut length, mut moved, mut least) = (0.0, 0.0, f64::MAX);
            for &(index, _) in &round.members {
                let (span, (flow, radius)) = (&mesh.members[index].span, flows[index]);
                let voltage = self.w[span.bus].sqrt().low;
                length =
                    up(length + span.z_size * Power::within(self.flows[span.bus]).size() / voltage);
                moved = up(moved + span.z_size * (flow.size() + radius) / voltage);
                least = min(least, voltage);
            }
            let share = Interval::of(length) / least;
            let start = Interval::of(n[mesh.members[round.copy].span.bus]) / (2.0 * least);
            ((share * start + moved) / (-share + 1.0) * length).high
        });
        losses.chain(areas).collect()
    }

    fn slopes(&self, boxes: &Boxes) -> Vec<Slopes> {
        let (laws, scales) = (&boxes.laws, &boxes.tree.scales);
        let voltages = |bus: usize| (self.w[bus] / scales[bus]).sqrt();
        let mut by_voltage = vec![[0.0; 3]; self.w.len()];
        for &(bus, slope) in &laws.by_voltage {
            by_voltage[bus] = [slope.re.abs(), slope.im.abs(), 0.0];
        }
        let mut found = by_voltage.clone();
        for ramps in laws.ramps.chunk_by(|one, other| one.bus == other.bus) {
            let (bus, v) = (ramps[0].bus, voltages(ramps[0].bus));
            // The slope rises only at a foot.
            let feet = ramps.iter().map(|it| it.ends[0]);
            for at in feet
                .filter(|it| (v.low..=v.high).contains(it))
                .chain([v.low])
            {
                let acting = ramps
                    .iter()
                    .filter(|it| (it.ends[0]..it.ends[1]).contains(&at));
                let sum = acting.fold(by_voltage[bus], |sum, it| {
                    std::array::from_fn(|part| up(sum[part] + it.slopes[part]))
                });
                found[bus] = std::array::from_fn(|part| max(found[bus][part], sum[part]));
            }
        }
        for (bus, slopes) in found.iter_mut().enumerate() {
            let rate = (Interval::of(0.5) / (scales[bus] * voltages(bus).low)).high;
            let (by_square, [p, q, h]) = (laws.by_square[bus], slopes.map(|it| it * rate));
            let h = if h == 0.0 { h } else { up(h) };
            *slopes = [up(p + by_square.p.size()), up(q + by_square.q.size()), h];
        }
        found
    }
}
