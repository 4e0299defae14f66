//! The order of a triangulation's faces round its boundary. It needs no exchanges, which say little in a thin set.

use std::collections::{BTreeMap, BTreeSet};

use crate::physics::CENTRE;

/// The directed edges that no face has the other way round.
pub fn boundary(faces: &[impl AsRef<[usize]>]) -> Vec<[usize; 2]> {
    let mut surplus = BTreeMap::new();
    for face in faces.iter().map(AsRef::as_ref) {
        for (&tail, &head) in face.iter().zip(face.iter().cycle().skip(1)) {
            *surplus.entry([tail, head]).or_insert(0) += 1;
            *surplus.entry([head, tail]).or_insert(0) -= 1;
        }
    }
    Vec::from_iter(surplus.into_iter().filter(|it| it.1 > 0).map(|it| it.0))
}

/// The faces' places, with neighbours close together.
pub fn round_the_rim(faces: &[impl AsRef<[usize]>]) -> Vec<usize> {
    let slots = || faces.iter().flat_map(AsRef::as_ref);
    let next = BTreeMap::from_iter(boundary(faces).into_iter().map(|[tail, head]| (tail, head)));
    let (mut rim, mut seen) = (Vec::new(), BTreeSet::new());
    let mut at = next.keys().next();
    while let Some(slot) = at.filter(|it| seen.insert(**it)) {
        rim.push(*slot);
        at = next.get(slot);
    }
    // Each corner of the boundary gets a point on a circle, and each other corner those of its neighbours further out.
    let mut places = vec![None; slots().max().map_or(0, |it| it + 1)];
    for (index, &slot) in rim.iter().enumerate() {
        let turns = index as f64 / rim.len() as f64;
        places[slot] = Some(on_a_square(turns));
    }
    let sum = |places: &[Option<[f64; 2]>], face: &[usize]| {
        let known = face.iter().filter_map(|&it| places[it]);
        known.reduce(|one, other| [one[0] + other[0], one[1] + other[1]])
    };
    loop {
        let mut further = places.clone();
        for face in faces.iter().map(AsRef::as_ref) {
            let open = face
                .iter()
                .filter(|&&it| it != CENTRE && places[it].is_none());
            for (&slot, [x, y]) in open.flat_map(|it| Some((it, sum(&places, face)?))) {
                let [known_x, known_y] = further[slot].unwrap_or_default();
                further[slot] = Some([known_x + x, known_y + y]);
            }
        }
        if further == places {
            break;
        }
        for (own, new) in places.iter_mut().zip(further).filter(|it| it.0.is_none()) {
            *own = new.map(|it| on_a_square(turns(it)));
        }
    }
    let bearing = |face: usize| sum(&places, faces[face].as_ref()).map_or(0.0, turns);
    let mut order = Vec::from_iter((0..faces.len()).map(|it| (bearing(it), it)));
    order.sort_by(|one, other| one.0.total_cmp(&other.0));
    order.into_iter().map(|it| it.1).collect()
}

/// A square on its corner stands in for the circle, since processors differ in their sines.
fn on_a_square(turns: f64) -> [f64; 2] {
    let x = (4.0 * turns - 2.0).abs() - 1.0;
    [x, (1.0 - x.abs()).copysign(0.5 - turns)]
}

/// The inverse of that, at any distance.
fn turns([x, y]: [f64; 2]) -> f64 {
    let half = (1.0 - x / (x.abs() + y.abs()).max(f64::MIN_POSITIVE)) / 4.0;
    if y >= 0.0 { half } else { 1.0 - half }
}
