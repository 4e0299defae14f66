//! A triangulation as the evidence has it. No proof reads its edges, so those have 16 bits a number.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Corner, Edge, Triangulation};
use crate::halves::{halved, whole};

#[derive(Serialize, Deserialize)]
pub struct StoredTriangulation {
    corners: Vec<Corner>,
    triangles: ByteBuf,
    sides: ByteBuf,
    poles: Vec<u8>,
    to_poles: ByteBuf,
}

impl StoredTriangulation {
    pub fn new(triangulation: &Triangulation) -> Self {
        Self {
            corners: triangulation.corners.clone(),
            triangles: triangulation.triangles.as_flattened().to_vec().into(),
            sides: stored(triangulation.sides.as_flattened()),
            poles: triangulation.poles.clone(),
            to_poles: stored(&triangulation.to_poles),
        }
    }

    pub fn read(self) -> Triangulation {
        Triangulation {
            corners: self.corners,
            triangles: self.triangles.as_chunks().0.to_vec(),
            sides: edges(&self.sides).as_chunks().0.to_vec(),
            poles: self.poles,
            to_poles: edges(&self.to_poles),
            swings: Vec::new(),
            compared: None,
        }
    }
}

fn stored(edges: &[Edge]) -> ByteBuf {
    let halves = |&Edge {
                      bend: [p, q],
                      error,
                  }: &Edge| {
        let error = 1.004 * (error + 0.004 * (p.abs() + q.abs()));
        [halved(p), halved(q), halved(error)]
    };
    let halves = Vec::from_iter(edges.iter().map(halves));
    halves.into_flattened().into_flattened().into()
}

fn edges(bytes: &[u8]) -> Vec<Edge> {
    let edge = |&[p, q, error]: &[[u8; 2]; 3]| Edge {
        bend: [whole(p), whole(q)],
        error: whole(error),
    };
    bytes.as_chunks().0.as_chunks().0.iter().map(edge).collect()
}
