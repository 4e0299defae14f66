//! Orders the trunk's rows, so that a sweep up them meets each mesh after all that hangs from it.

use std::ops::Range;

use super::layout::Layout;
use super::mesh::Mesh;
use super::row::{Row, Slots};
use crate::physics::lanes::{LANES, UNIT};

/// One step of a sweep up the trunk.
#[derive(Clone, Debug)]
pub enum Part {
    /// Rows of branches, to be taken from the last to the first.
    Branches(Range<usize>),
    Mesh(usize),
}

/// The buses that aren't in a lateral, depth first. Those of a mesh come together, and in order.
pub fn order(layout: &Layout, is_lateral: impl Fn(usize) -> bool) -> Vec<usize> {
    let mut below: Vec<Vec<&[usize]>> = vec![Vec::new(); layout.order.len()];
    for bus in &layout.order[1..] {
        if !is_lateral(*bus) && layout.mesh_of[*bus].is_none() {
            below[layout.parents[*bus]].push(std::slice::from_ref(bus));
        }
    }
    for mesh in &layout.meshes {
        below[mesh[0]].push(&mesh[1..]);
    }
    let (mut order, mut due) = (Vec::new(), vec![&layout.order[..1]]);
    while let Some(buses) = due.pop() {
        order.extend(buses);
        due.extend(buses.iter().flat_map(|&bus| &below[bus]));
    }
    order
}

/// The steps of a sweep up the rows. The meshes are in order of their rows.
pub fn parts(rows: usize, meshes: &[Mesh]) -> Vec<Part> {
    let (mut parts, mut end) = (Vec::new(), rows);
    for (index, mesh) in meshes.iter().enumerate().rev() {
        parts.extend([Part::Branches(mesh.rows.end..end), Part::Mesh(index)]);
        end = mesh.rows.start;
    }
    parts.push(Part::Branches(0..end));
    parts
}

/// Gives the rows and meshes their slots, and returns how many there are. The interface's row
/// passes its flow to a slot of its own.
pub fn allocate(parts: &[Part], rows: &mut [Row], meshes: &mut [Mesh]) -> usize {
    let beyond = rows.len();
    let mut slots = Slots::new(beyond + 1);
    for part in parts {
        match part {
            Part::Branches(indices) => {
                for index in indices.clone().rev() {
                    let row = &mut rows[index];
                    row.from = slots.read(index);
                    row.outlet = slots.add_to(if index > 0 {
                        row.parent as usize
                    } else {
                        beyond
                    });
                }
            }
            &Part::Mesh(mesh) => {
                for index in meshes[mesh].rows.clone() {
                    rows[index].from = slots.read(index);
                }
                meshes[mesh].outlet = slots.add_to(meshes[mesh].root);
            }
        }
    }
    slots.count
}

/// Bounds the roundings on the way from any row up to the interface, and down to any other.
pub fn rounding(rows: &[Row], meshes: &[Mesh]) -> f32 {
    let mut above = vec![0.0; rows.len()];
    for mesh in meshes {
        above[mesh.rows.clone()].fill(mesh.rounding() + 8.0 * UNIT as f32);
    }
    for (index, row) in rows.iter().enumerate().skip(1) {
        above[index] += above[row.parent as usize] + row.slack + 10.0 * UNIT as f32;
    }
    2.0 * (rows[0].slack + above.into_iter().fold(0.0, f32::max))
}

/// Gives each row its [`Row::place`]. Returns the branches' rows.
pub fn place(rows: &mut [Row], meshes: &[Mesh]) -> Vec<Row> {
    let meshed: usize = meshes.iter().map(|it| it.rows.len()).sum();
    let (first, mut branches) = ((rows.len() - meshed).next_multiple_of(LANES), Vec::new());
    for (row, place) in meshes.iter().flat_map(|it| it.rows.clone()).zip(first..) {
        rows[row].place = place as u32;
    }
    for row in rows.iter_mut().filter(|it| it.place == 0) {
        row.place = branches.len() as u32;
        branches.push(row.clone());
    }
    branches
}
