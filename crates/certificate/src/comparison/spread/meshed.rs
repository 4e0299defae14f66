//! The same in a mesh, where each L and each loop's Φ has a guess of its own.

use super::super::mesh::Mesh;
use super::{GROWTH, LEAST, ROUNDING, Spread};

impl Spread<'_> {
    /// Steps 1 and 2 for the mesh of a block that starts at the row `first`, and a guess at η.
    /// Gives what its losses add to P and Q, and whether its guesses held their images.
    pub(super) fn up_mesh(&mut self, mesh: &Mesh, first: usize) -> ([f64; 2], bool) {
        let (rows, slopes) = (&self.tree.rows[first..], &self.slopes[first..]);
        let (states, mut added, mut holds) = (&mut self.rows[first..], [0.0; 2], true);
        let own = |part: usize| {
            mesh.members
                .iter()
                .map(|it| states[it.row].injected[part])
                .collect::<Vec<_>>()
        };
        let (radii, curves) = (own(2), own(3));
        let mut powers = Vec::from_iter(own(0).into_iter().zip(own(1)).map(<[f64; 2]>::from));
        let lost = Vec::from_iter(
            mesh.members
                .iter()
                .map(|it| [it.z.re, it.z.im].map(|part| 0.5 * part.abs() * states[it.row].loss)),
        );
        for (index, (member, [p, q])) in mesh.members.iter().zip(&lost).enumerate() {
            added = [added[0] + 2.0 * p, added[1] + 2.0 * q];
            for end in [Some(index), member.parent].into_iter().flatten() {
                powers[end] = [powers[end][0] + p, powers[end][1] + q];
            }
        }
        let areas = Vec::from_iter(
            mesh.loops
                .iter()
                .map(|it| states[mesh.members[it.copy].row].area),
        );
        let steps = (mesh.steps).sizes(&[powers.as_flattened(), &areas, &curves].concat());
        for (power, curves) in powers.iter_mut().zip(&curves) {
            power[1] += curves;
        }
        let flows = mesh.flows.sizes(&[powers.as_flattened(), &areas].concat());
        let [radii, wobbles] = mesh.discs.each_ref().map(|it| it.sizes(&radii));
        let mut renew = |guess: &mut f64, image: f64| {
            holds &= image * ROUNDING < *guess;
            *guess = image * GROWTH + LEAST;
        };
        let mut sizes = Vec::new();
        for (index, member) in mesh.members.iter().enumerate() {
            let (state, [by_p, by_q, by_radius, by_w]) =
                (&mut states[member.row], slopes[member.row].loss);
            let [p, q] = [0, 1].map(|part| flows[2 * index + part] + lost[index][part]);
            let loss = by_p * p + by_q * q + by_radius * radii[index] + by_w * state.apart;
            renew(&mut state.loss, loss);
            state.step = (steps[index] + wobbles[index]) * ROUNDING;
            sizes.push((p * p + q * q).sqrt() + radii[index]);
        }
        for round in &mesh.loops {
            let (mut length, mut moved, mut least) = (0.0, 0.0, f64::MAX);
            for &(index, _) in &round.members {
                let row = mesh.members[index].row;
                let ([current, voltage], size) = (slopes[row].extremes, f64::from(rows[row].size));
                length += size * current;
                moved += size * sizes[index] / voltage;
                least = least.min(voltage);
            }
            let copy = &mut states[mesh.members[round.copy].row];
            let (share, start) = (ROUNDING * length / least, 0.5 * copy.apart / least);
            let sides = (moved + share * start) / (1.0 - share).max(0.0);
            renew(&mut copy.area, ROUNDING * length * sides);
        }
        let lines = Vec::from_iter(mesh.members.iter().map(|it| {
            let state = &states[it.row];
            [state.constant + state.slope * state.step, state.slope]
        }));
        let rises = mesh.ladder.potentials(lines.iter().copied());
        let flows = lines
            .iter()
            .zip(rises)
            .map(|([it, slope], y)| (it - slope * y).max(0.0));
        let flows = Vec::from_iter(flows);
        for ((member, y), flow) in mesh.members.iter().zip(mesh.rises.sizes(&flows)).zip(flows) {
            let state = &mut states[member.row];
            (state.constant, state.met) = (flow, state.step - y / ROUNDING);
        }
        (added, holds)
    }

    /// Adds 2X̂η to each member's step, once η is repaired.
    pub(super) fn rise_mesh(&mut self, mesh: &Mesh, first: usize) {
        let states = &mut self.rows[first..];
        let flows = Vec::from_iter(mesh.members.iter().map(|it| states[it.row].constant));
        for (member, y) in mesh.members.iter().zip(mesh.rises.sizes(&flows)) {
            states[member.row].step += y;
        }
    }
}
