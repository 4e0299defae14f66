//! The vertices and edges of the cells, and their ranks.
//!
//! The faces are a triangulation of the region, and a cell is one of them joined with the centre and
//! every pole. A pull shrinks whatever rests on its vertex. The boundary sets the region's size, and
//! the faces its shape. So an edge between two ranks pulls its higher end.

/// The slot of the witness that the others are pulled towards. It needs room at every limit.
pub const CENTRE: usize = 0;
/// A byte names any vertex.
pub const MOST_VERTICES: usize = 256;

/// Ranks change how tight a proof is, but any ranks give a valid one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// On an edge that only one face has.
    Boundary,
    Inner,
    Centre,
    Pole,
}

pub struct Skeleton {
    /// Each vertex's slot, in order, so the centre is first.
    pub vertices: Vec<usize>,
    /// For each slot, its position among those, if it is a vertex.
    pub places: Vec<Option<usize>>,
    /// The *spokes* are first: the centre's edge to each other vertex, in order. Then come the poles' edges.
    pub edges: Vec<Edge>,
    /// For each two vertices, their place in `edges`.
    pub pairs: Vec<u32>,
    pub ranks: Vec<Rank>,
    /// Each cell's vertices by rank, with the centre last.
    cells: Vec<usize>,
}

/// Vertices are named by their position in [`Skeleton::vertices`].
pub struct Edge {
    /// The end of lower rank is first.
    pub ends: [usize; 2],
    pub ranks: [Rank; 2],
    /// The share of the room at its ends that it may use. That is none if they differ in rank, and
    /// otherwise one over the most other vertices of that rank in a cell.
    pub share: f64,
}

impl Edge {
    fn new([low, high]: [usize; 2], ranks: &[Rank], peers: u32) -> Self {
        let ends = if ranks[high] < ranks[low] {
            [high, low]
        } else {
            [low, high]
        };
        let ranks = ends.map(|end| ranks[end]);
        let share = match ranks[0] == ranks[1] {
            true => 1.0 / f64::from(peers - 1),
            false => 0.0,
        };
        Self { ends, ranks, share }
    }

    /// Its other end, if one is the centre.
    pub fn spoke(&self) -> Option<usize> {
        match self.ends {
            [CENTRE, other] | [other, CENTRE] => Some(other),
            _ => None,
        }
    }
}

impl Skeleton {
    pub fn new(faces: &[impl AsRef<[usize]>], poles: &[usize]) -> Self {
        let slots = || faces.iter().flat_map(AsRef::as_ref).chain(poles);
        let mut places = vec![None; 1 + slots().max().unwrap_or(&CENTRE)];
        for &slot in slots().chain(&[CENTRE]) {
            places[slot] = Some(0);
        }
        let vertices: Vec<usize> = (0..places.len())
            .filter(|&it| places[it].is_some())
            .collect();
        assert!(vertices.len() <= MOST_VERTICES, "too many witnesses");
        for (place, &slot) in vertices.iter().enumerate() {
            places[slot] = Some(place);
        }
        let (count, mut cell) = (vertices.len(), Vec::new());
        let fill = |cell: &mut Vec<usize>, parts: &[&[usize]]| {
            cell.clear();
            cell.extend(
                parts
                    .iter()
                    .copied()
                    .flatten()
                    .filter_map(|&slot| places[slot]),
            );
            cell.sort_unstable();
            cell.dedup();
        };

        let mut ranks = vec![Rank::Inner; count];
        let mut faces_of_pair = vec![0_u8; count * count];
        for face in faces {
            fill(&mut cell, &[face.as_ref()]);
            for [low, high] in pairs(&cell) {
                let faces = &mut faces_of_pair[low * count + high];
                *faces = faces.saturating_add(1);
            }
        }
        for pair in (0..count * count).filter(|&pair| faces_of_pair[pair] == 1) {
            (ranks[pair / count], ranks[pair % count]) = (Rank::Boundary, Rank::Boundary);
        }
        for pole in poles.iter().filter_map(|&slot| places[slot]) {
            ranks[pole] = Rank::Pole;
        }
        ranks[CENTRE] = Rank::Centre;

        // For each pair of vertices in a cell, the most of its higher end's rank in any such cell.
        let (mut peers, mut cells) = (vec![0_u32; count * count], Vec::new());
        for face in faces.iter().map(AsRef::as_ref).chain([&[][..]]) {
            fill(&mut cell, &[&[CENTRE], face, poles]);
            let mut alike = [0; Rank::Pole as usize + 1];
            for &vertex in &cell {
                alike[ranks[vertex] as usize] += 1;
            }
            for [low, high] in pairs(&cell) {
                let peers = &mut peers[low * count + high];
                *peers = alike[ranks[high] as usize].max(*peers);
            }
            cell.sort_by_key(|&vertex| (vertex == CENTRE, ranks[vertex]));
            cells.extend(&cell);
        }
        let (mut edges, mut of_faces) = (Vec::new(), Vec::new());
        for (low, peers) in peers.chunks_exact(count).enumerate() {
            for high in (low + 1..count).filter(|&high| peers[high] > 0) {
                let edge = Edge::new([low, high], &ranks, peers[high]);
                match low == CENTRE || edge.ranks[1] == Rank::Pole {
                    true => edges.push(edge),
                    false => of_faces.push(edge),
                }
            }
        }
        edges.append(&mut of_faces);
        let mut pairs = vec![u32::MAX; count * count];
        for (&Edge { ends: [j, k], .. }, index) in edges.iter().zip(0..) {
            [pairs[j * count + k], pairs[k * count + j]] = [index; 2];
        }
        Self {
            vertices,
            places,
            edges,
            pairs,
            ranks,
            cells,
        }
    }

    /// Each cell's vertices by rank, without the centre.
    pub fn cells(&self) -> impl Iterator<Item = &[usize]> {
        self.cells.split(|&vertex| vertex == CENTRE)
    }

    /// The place in `edges` of two vertices of one cell.
    pub fn edge(&self, one: usize, other: usize) -> usize {
        self.pairs[one * self.vertices.len() + other] as usize
    }
}

/// Every two of some vertices, in their order.
fn pairs(vertices: &[usize]) -> impl Iterator<Item = [usize; 2]> {
    let with_earlier = |(place, &high)| vertices[..place].iter().map(move |&low| [low, high]);
    vertices.iter().enumerate().flat_map(with_earlier)
}
