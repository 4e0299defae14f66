//! The rounds, which take the voltage limits to one point's box.

use super::given::Given;
use super::hinges::compare;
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
    /// What reaches each busbar, but for the discs.
    pub arriving: Vec<Power>,
}

impl Boxes<'_> {
    /// Holds every fixed point of the map that clips each W to its limits.
    pub(super) fn narrow(&self, given: &Given, lines: &Lines, rounds: usize) -> Narrowed {
        let tree = self.tree;
        let mut w = self.down(given, |span, _| {
            let [low, high] = tree.limits[span.bus];
            Interval::new(low.low, high.high)
        });
        let mut arriving = Vec::new();
        for round in 0..rounds {
            let flows = self.flows(given, lines, &w, round == 0);
            let u = self.down(given, |span, above| {
                let flow = &flows[span.bus];
                let rest = (span.z.q - span.compared) * flow.curves[0];
                let step =
                    flow.plain.dot(span.z) + rest + Interval::within(up(span.z_size * flow.radius));
                above + step + step - span.z_squared * flow.loss
            });
            let [most, least] = self.laws.hinges(lines, &u).map(|it| compare(tree, &it));
            for span in tree.spans.iter().filter(|it| it.held.is_none()) {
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
        Narrowed { w, arriving }
    }

    /// Step 1, by bus. Where a least W isn't positive, the losses aren't numbers.
    pub(super) fn flows(
        &self,
        given: &Given,
        lines: &Lines,
        w: &[Interval],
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
            let g = lines.tangents[bus] / self.tree.scales[bus].low;
            let along = with(lined).dot(Power::of(g)) - up(abs(g) * own.radius);
            let least = along + along - up(g.norm_sqr() * w[bus].high);
            let most = Interval::of(own.size()).squared() / w[bus].low;
            own.loss = Interval::new(least.low, most.high);
            flows[bus] = own;
            let parent = &mut flows[span.parent];
            parent.plain += own.plain + -(span.z * own.loss);
            parent.curves = [parent.curves[0] + lined, parent.curves[1] + plain];
            parent.radius = up(parent.radius + own.radius);
        }
        flows
    }

    /// By bus: each source's W, and what follows for each other bus from its parent's figure.
    fn down(
        &self,
        given: &Given,
        next: impl Fn(&super::tree::Span, Interval) -> Interval,
    ) -> Vec<Interval> {
        let mut found = vec![given.top; self.tree.len()];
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
