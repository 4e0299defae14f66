//! A view of the model, from which a search may estimate what a proof will need. No proof reads it.

use grid::lanes::{F32s, dispatch, prelude::*};

use super::{Mesh, Model, Part, Rating, Row, places};

/// A branch, or a mesh, with all that hangs from one bus by it.
pub struct Piece<'a> {
    /// The bus that it hangs from.
    pub root: usize,
    /// A proof judges its ratings by the greatest fall of voltage among the buses of one node. This is the
    /// node's first bus, and only a lateral has more.
    pub node: usize,
    /// One for a branch.
    pub rows: &'a [Row],
    pub ratings: &'a [Rating],
    mesh: Option<&'a Mesh>,
}

impl Piece<'_> {
    pub fn is_mesh(&self) -> bool {
        self.mesh.is_some()
    }

    /// For a mesh, takes bounds on its buses' currents. Gives those on what reaches its root, then on
    /// each row's F, and then on each rating's. Forecast error gets sharper ones, as in a proof.
    pub fn bounds(&self, currents: &[F32s], is_error: bool) -> Vec<F32s> {
        let mesh = self.mesh.expect("it is a mesh");
        let (sweep, rows) = (&mesh.whole.sweep, self.rows.len());
        let mut slots = vec![F32s::ZERO; sweep.slots];
        slots[1..=rows].copy_from_slice(currents);
        dispatch!(simd => sweep.bound(simd, &mut slots));
        let mut found = vec![slots[sweep.interface]];
        found.extend(&slots[1..=rows]);
        found.extend(&slots[sweep.first_terminal..][..self.ratings.len()]);
        if mesh.outline.junctions.is_some() {
            dispatch!(simd => {
                let sharp = mesh.outline.bound_terminals(simd, currents);
                for (plain, sharp) in found[1 + rows..].iter_mut().zip(sharp) {
                    plain.store(plain.load(simd).min(sharp.load(simd)));
                }
            });
        }
        if is_error {
            for (terminal, bounds) in found[1 + rows..].iter_mut().enumerate() {
                mesh.sharpen_roughly(terminal, bounds, currents);
            }
        }
        found
    }
}

impl Model<'_> {
    /// Whether those have most of its buses.
    pub fn is_mostly_street_grids(&self) -> bool {
        let grids = self.meshes.iter().filter(|it| it.is_street_grid());
        2 * grids.map(|it| it.rows.len()).sum::<usize>() > self.day.network.buses.len()
    }

    /// The whole network. Each piece is before the one that it hangs from.
    pub fn pieces(&self) -> Vec<Piece<'_>> {
        let (bus_of, mut pieces) = (|row: usize| self.rows[row].bus as usize, Vec::new());
        for lateral in &self.laterals {
            let lines = &self.lines[lateral.rows.clone()];
            for (line, row) in lines
                .iter()
                .zip(&self.lateral_rows[lateral.rows.clone()])
                .rev()
            {
                let above = line
                    .parent
                    .checked_sub(1)
                    .map(|it| lines[usize::from(it)].bus);
                let root = above.map_or(bus_of(lateral.parent), |it| it as usize);
                pieces.push(Piece {
                    node: lines[0].bus as usize,
                    ..self.branch(row, root)
                });
            }
        }
        for part in &self.parts {
            match part {
                Part::Branches(rows) => {
                    let rows = self.rows[rows.clone()].iter().filter(|row| row.bus > 0);
                    pieces.extend(
                        rows.rev()
                            .map(|it| self.branch(it, bus_of(it.parent as usize))),
                    );
                }
                &Part::Mesh(mesh) => {
                    let mesh = &self.meshes[mesh];
                    pieces.push(Piece {
                        root: bus_of(mesh.root),
                        node: bus_of(mesh.root),
                        rows: &self.rows[mesh.rows.clone()],
                        ratings: &self.ratings[mesh.ratings.clone()],
                        mesh: Some(mesh),
                    });
                }
            }
        }
        pieces
    }

    fn branch<'a>(&'a self, row: &'a Row, root: usize) -> Piece<'a> {
        Piece {
            root,
            node: row.bus as usize,
            rows: std::slice::from_ref(row),
            ratings: &self.ratings[places(&row.ratings)],
            mesh: None,
        }
    }
}
