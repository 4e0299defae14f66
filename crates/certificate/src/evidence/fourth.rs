//! Reads the pages of evidence 4, which had one pattern and two poles or none.

use serde::Deserialize;

use super::Page;
use crate::packed::Packed;
use crate::{Corner, Edge, Frame, Triangulation};

/// Each corner was followed by its edges to both poles.
type StoredTriangulation = (
    Vec<(Corner, [Edge; 2])>,
    Vec<[u8; 3]>,
    Vec<[Edge; 3]>,
    Vec<u8>,
);

/// The frame was followed by its pattern.
type StoredPage<B> = (Frame, Vec<f32>, Packed<B>, StoredTriangulation, Vec<f32>);

/// A page without its hints, and the bytes that hold those.
pub fn page<'a, B: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Page<B>, &'a [u8])> {
    let (stored, hints): (StoredPage<B>, _) = postcard::take_from_bytes(bytes).ok()?;
    let (mut frame, pattern, witnesses, (corners, triangles, sides, poles), proved_powers) = stored;
    if !poles.is_empty() {
        frame.patterns = [pattern].into();
    }
    let to_poles = corners
        .iter()
        .flat_map(|it| it.1.into_iter().take(poles.len()));
    let triangulation = Triangulation {
        to_poles: to_poles.collect(),
        corners: corners.into_iter().map(|it| it.0).collect(),
        swings: Vec::new(),
        compared: None,
        triangles,
        sides,
        poles,
    };
    let page = Page {
        frame,
        witnesses,
        triangulation,
        hints: Vec::new(),
        proved_powers,
    };
    Some((page, hints))
}
