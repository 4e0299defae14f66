//! A power flow, by sweeping up and down. It isn't trusted: `state` bounds what it misses by.

use grid::{Complex, Response};

use super::responses;
use crate::network::{Network, Part};
use crate::numbers::{Disc, max};

const MOST_SWEEPS: usize = 300;
/// The change in any squared voltage or e at which it stops.
const SETTLED: f64 = 1e-13;

/// Each row's F and each squared voltage, given the flow that each bus injects.
pub fn estimate(
    network: &Network,
    (injected, responses): (&[Disc], &[Response]),
    voltage: f64,
) -> (Vec<Complex>, Vec<f64>) {
    let mut f = vec![Complex::ZERO; network.len()];
    let mut squares = vec![voltage * voltage; network.len()];
    let mut sensed = squares.clone();
    for _ in 0..MOST_SWEEPS {
        let own =
            |bus: usize| injected[bus].centre + network.slopes[bus].disc.centre * squares[bus];
        let (mut flows, mut change) = (Vec::from_iter((0..network.len()).map(own)), 0.0);
        for it in responses {
            flows[it.bus] += responses::flow(network, it, sensed[it.bus]).centre;
        }
        for &part in network.parts.iter().rev() {
            match part {
                Part::Branch { bus, parent, z, .. } => {
                    let own = flows[bus];
                    flows[parent] += own - z.disc.centre.conj() * (own.norm_sqr() / squares[bus]);
                }
                Part::Mesh(mesh) => {
                    let mesh = &network.meshes[mesh];
                    let i = mesh
                        .gather(|bus| flows[bus] / (1.0 + f[bus] / squares[mesh.root()]).conj());
                    let e = mesh.guess(i);
                    flows[mesh.root()] -= mesh.current(0, &e).centre;
                    for (place, bus) in mesh.others() {
                        change = max(change, (e[place] - f[bus]).l1_norm());
                        flows[bus] = e[place];
                    }
                }
            }
        }
        f = flows;
        for &part in &network.parts {
            match part {
                Part::Branch { bus, parent, z, .. } => {
                    let drop = z.disc.centre * f[bus];
                    let square = squares[parent] + 2.0 * drop.re - drop.norm_sqr() / squares[bus];
                    let square = network.held[bus].map_or(square, |it| it.square.low);
                    change = max(change, (square - squares[bus]).abs());
                    squares[bus] = square;
                }
                Part::Mesh(mesh) => {
                    let w = squares[network.meshes[mesh].root()];
                    for (_, bus) in network.meshes[mesh].others() {
                        squares[bus] = (w + f[bus]).norm_sqr() / w;
                    }
                }
            }
        }
        for it in responses {
            let lag = squares[it.bus] - sensed[it.bus];
            change = max(change, lag.abs());
            sensed[it.bus] += it.pace() * lag;
        }
        if change < SETTLED || change.is_nan() {
            break;
        }
    }
    (f, squares)
}
