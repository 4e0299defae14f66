//! The rounds, which take the voltage limits to one point's box.

use super::given::Given;
use super::hinges::compare;
use super::mesh::Mesh;
use super::tree::Span;
use super::{Boxes, Power};
use crate::Lines;
use crate::numbers::{Interval, abs, max, min, up};

/// What a bus sends towards its parent.
#[derive(Clone, Copy, Default)]
pub struct Flow {
    /// Without the curves and the discs.
    pub plain: Power,
    /// The curves' Q by the lines, and its plain bound.
    curves: [Interval; 2],
    /// With the curves' Q as the credits bound it.
    pub whole: Power,
    pub radius: f64,
    loss: Interval,
    /// In a mesh, its u less the interface's W.
    step: Interval,
}

impl Flow {
    /// N.
    pub fn size(&self) -> f64 {
        up(self.whole.size() + self.radius)
    }
}

/// The last round's results.
pub struct Narrowed {
    /// By bus.
    pub w: Vec<Interval>,
    /// By bus too. Only those in a mesh count.
    pub losses: Vec<Interval>,
    /// What reaches each busbar, but for the discs.
    pub arriving: Vec<Power>,
}

impl Boxes<'_> {
    /// Holds every fixed point of the map that clips each W to its limits, and each L of a mesh to its rating.
    pub(super) fn narrow(&self, given: &Given, lines: &Lines, rounds: usize) -> Narrowed {
        let tree = self.tree;
        let limits = |span: &Span| {
            let [low, high] = tree.limits[span.bus];
            Interval::new(low.low, high.high)
        };
        let members = || tree.meshes.iter().flat_map(|it| &it.members);
        let mut w = self.down(given, limits, |span, _| limits(span));
        let (mut arriving, mut losses) = (Vec::new(), vec![Interval::ZERO; tree.len()]);
        members().for_each(|it| losses[it.span.bus].high = it.most_loss);
        for round in 0..rounds {
            let flows = self.flows(given, lines, (&w, &losses), round == 0);
            members().for_each(|it| losses[it.span.bus] = flows[it.span.bus].loss);
            let in_mesh = |span: &Span| given.top + flows[span.bus].step;
            let u = self.down(given, in_mesh, |span, above| {
                let flow = &flows[span.bus];
                let rest = (span.z.q - span.compared) * flow.curves[0];
                let step =
                    flow.plain.dot(span.z) + rest + Interval::within(up(span.z_size * flow.radius));
                above + step + step - span.z_squared * flow.loss
            });
            let [most, least] = self.laws.hinges(lines, &u).map(|it| compare(tree, &it));
            for span in tree.all_spans().filter(|it| it.held.is_none()) {
                let (bus, [low, high]) = (span.bus, tree.limits[span.bus]);
                let own = u[bus] + Interval::new(-least.rises[bus], most.rises[bus]);
                // Cutting an end back to its own limit would not be convex.
                w[bus] = Interval::new(min(own.low, high.low), max(own.high, low.high));
            }
            arriving = Vec::from_iter(tree.busbars.iter().map(|&bus| Power {
                q: flows[bus].plain.q + Interval::new(-least.sums[bus], most.sums[bus]),
                ..flows[bus].plain
            }));
        }
        Narrowed {
            w,
            losses,
            arriving,
        }
    }

    /// Step 1, by bus. Where a least W isn't positive, the losses aren't numbers.
    pub(super) fn flows(
        &self,
        given: &Given,
        lines: &Lines,
        (w, losses): (&[Interval], &[Interval]),
        is_first: bool,
    ) -> Vec<Flow> {
        let mut powers = given.powers.clone();
        self.laws.add_following(self.tree, lines, w, &mut powers);
        let each = powers.into_iter().zip(self.laws.curves(lines, w, is_first));
        let mut flows = Vec::from_iter(each.enumerate().map(|(bus, (plain, curves))| Flow {
            plain,
            curves,
            radius: given.radii.get(bus).copied().unwrap_or(0.0),
            ..Flow::default()
        }));
        for span in self.tree.spans.iter().rev() {
            let (bus, mut own) = (span.bus, flows[span.bus]);
            let ([lined, plain], [down, upwards]) = (own.curves, lines.credits[bus]);
            let credited = |credit: f64, lined: f64, plain: f64| {
                (Interval::of(lined) - plain) * credit + plain
            };
            let with = |curves| Power {
                q: own.plain.q + curves,
                ..own.plain
            };
            own.whole = with(Interval::new(
                credited(down, lined.low, plain.low).low,
                credited(upwards, lined.high, plain.high).high,
            ));
            own.loss = self.loss(lines, bus, (&own, with(lined)), w[bus]);
            flows[bus] = own;
            let parent = &mut flows[span.parent];
            parent.plain += own.plain + -(span.z * own.loss);
            parent.curves = [parent.curves[0] + lined, parent.curves[1] + plain];
            parent.radius = up(parent.radius + own.radius);
        }
        for mesh in &self.tree.meshes {
            self.pass(mesh, lines, (w, &mesh.own(losses)), &mut flows);
        }
        flows
    }

    /// The range of a bus's L, from its `own` flow and the same by the lines.
    fn loss(
        &self,
        lines: &Lines,
        bus: usize,
        (own, lined): (&Flow, Power),
        w: Interval,
    ) -> Interval {
        let g = lines.tangents[bus] / self.tree.scales[bus].low;
        let along = lined.dot(Power::of(g)) - up(abs(g) * own.radius);
        let least = along + along - up(g.norm_sqr() * w.high);
        let most = Interval::of(own.size()).squared() / w.low;
        Interval::new(least.low, most.high)
    }

    /// Steps 1 and 2 in a mesh, whose members' `flows` have what they and their laterals inject.
    fn pass(
        &self,
        mesh: &Mesh,
        lines: &Lines,
        (w, last): (&[Interval], &[Interval]),
        flows: &mut [Flow],
    ) {
        let injected = mesh.own(flows);
        let powers = Vec::from_iter(injected.iter().map(|it| it.plain));
        let curves = Vec::from_iter(injected.iter().map(|it| it.curves[0]));
        let radii = Vec::from_iter(injected.iter().map(|it| it.radius));
        let inputs = |losses: &[Interval]| mesh.inputs(powers.clone(), losses, &mesh.areas(losses));
        let mut losses = Vec::new();
        for (member, carried) in
            (mesh.members.iter()).zip(mesh.carry(inputs(last), (&curves, &radii), last))
        {
            let (bus, mut own) = (member.span.bus, flows[member.span.bus]);
            (own.whole, own.radius) = carried;
            own.loss = self.loss(lines, bus, (&own, own.whole), w[bus]);
            own.loss.low = min(own.loss.low, member.most_loss);
            flows[0].plain += own.plain + -(member.span.z * own.loss);
            flows[bus] = own;
            losses.push(own.loss);
        }
        for (member, step) in
            (mesh.members.iter()).zip(mesh.step(&inputs(&losses), (&curves, &radii)))
        {
            flows[member.span.bus].step = step;
        }
    }

    /// By bus: each source's W, and what follows for each other bus from its parent's figure.
    fn down(
        &self,
        given: &Given,
        in_mesh: impl Fn(&Span) -> Interval,
        next: impl Fn(&Span, Interval) -> Interval,
    ) -> Vec<Interval> {
        let mut found = vec![given.top; self.tree.len()];
        for member in self.tree.meshes.iter().flat_map(|it| &it.members) {
            found[member.span.bus] = in_mesh(&member.span);
        }
        for span in &self.tree.spans {
            found[span.bus] = match span.held {
                Some(held) if given.has_play => held.band,
                Some(held) => held.middle.into(),
                None => next(span, found[span.parent]),
            };
        }
        found
    }
}
