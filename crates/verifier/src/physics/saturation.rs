//! A loss is never negative and a response has a range, so a flow may stray far less than its slopes allow.

use super::tube::Tube;
use super::{Blends, responses};
use crate::network::Part;
use crate::numbers::{Disc, Interval, max, min, most, up};

impl Blends<'_> {
    /// Lowers how far each branch's F has `reached`, for the solutions that are in a tube.
    pub(super) fn saturated(&self, Tube(widths): &Tube, Tube(mut reached): Tube) -> Tube {
        let (network, states) = (self.network, || self.states.values().flatten());
        let squares = |bus: usize| {
            let each = states().map(|it| Interval::of(it.squares[bus]));
            each.reduce(Interval::hull).unwrap_or_default()
        };
        let errors = Vec::from_iter(self.states.keys().map(|&k| {
            let [loads, plants] = self.error_terms(k).map(|it| it.flows);
            Vec::from_iter(loads.iter().zip(plants).map(|(a, b)| a.size() + b.size()))
        }));
        let own = |bus: usize| {
            let leak = network.slopes[bus].size * widths[bus].w.size();
            up(self.misfits[bus][0] + leak + most(errors.iter().map(|it| it[bus])))
        };
        let mut strays = Vec::from_iter((0..network.len()).map(own));
        for it in &self.period.responses {
            let range = responses::flow(network, it, squares(it.bus) + widths[it.bus].w);
            strays[it.bus] = up(strays[it.bus] + 2.0 * range.radius);
        }
        for &part in network.parts.iter().rev() {
            match part {
                Part::Branch { bus, parent, z, .. } => {
                    let (f, w) = (
                        min(reached[bus].f, strays[bus]),
                        Interval::of(squares(bus).low),
                    );
                    let l =
                        most(states().map(|it| (Disc::of(it.f[bus]).norm_sqr() / it.w[bus]).high));
                    let rise = ((w * l).sqrt() + f).squared() / (w + widths[bus].w.low) - l;
                    reached[bus].f = f;
                    strays[parent] = up(strays[parent] + f + z.size * max(l, rise.high));
                }
                Part::Mesh(index) => {
                    let mesh = &network.meshes[index];
                    for (place, bus) in mesh.others() {
                        strays[mesh.root()] =
                            up(strays[mesh.root()] + mesh.shares[place].size() * reached[bus].i);
                    }
                }
            }
        }
        Tube(reached)
    }
}
