//! Cuts each mesh into strands. Any cuts are sound, but a strand's buses share some of their bounds,
//! so each spans little of a voltage.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use grid::{Bus, Day, least_fill};

use super::circuit::Link;
use super::disc::abs;
use super::layout::Layout;

/// Longer strands save little more, and their states leave the second cache.
pub const MOST_MEMBERS: usize = 16;
/// The most of a strand's impedance times the power of its devices.
const MOST_DROP: f64 = 0.03;
/// What hangs from a strand passes through it with no sign, so its devices count this many times.
const HANGING: f64 = 3.0;
/// With fewer kept buses, the network's own order is as good as any.
const MANY_KEPT: usize = 64;

/// A strand's buses in a row, with its two ends.
pub type Path = Vec<usize>;

/// Each mesh's strands, the longest first. Reorders its buses so that those follow the others, in turn.
pub fn cut(links: &[Link], layout: &mut Layout, burdens: &[Burden]) -> Vec<Vec<Path>> {
    let mut neighbours = vec![Vec::new(); layout.order.len()];
    for link in links {
        let (ends, impedance) = ([link.high, link.low], abs(link.couplings[0].centre).recip());
        let mesh = layout.mesh_of[layout.lower(ends)];
        for end in (0..2).filter(|&end| mesh.is_some() && layout.mesh_of[ends[end]] == mesh) {
            neighbours[ends[end]].push((ends[1 - end], impedance));
        }
    }
    let fits = |path: &[usize]| {
        // This counts the two branches at its ends by half.
        let impedances = inner(path).iter().flat_map(|&bus| &neighbours[bus]);
        let impedance: f64 = impedances.map(|(_, impedance)| 0.5 * impedance).sum();
        let power: f64 = inner(path)
            .iter()
            .map(|&bus| burdens[bus].power + HANGING * burdens[bus].hanging)
            .sum();
        let is_open = path[0] != path[path.len() - 1];
        is_open && inner(path).len() <= MOST_MEMBERS && impedance * power <= MOST_DROP
    };
    let mut is_taken = vec![false; neighbours.len()];
    let strands = |buses: &mut Vec<usize>| {
        let is_inner = |bus: usize| bus != buses[0] && neighbours[bus].len() == 2;
        let (mut due, mut strands) = (Vec::new(), Vec::new());
        for &bus in buses.iter().filter(|&&bus| is_inner(bus)) {
            // A walk starts next to a junction or the root.
            let start = neighbours[bus].iter().find(|next| !is_inner(next.0));
            let Some(&(start, _)) = start.filter(|_| !is_taken[bus]) else {
                continue;
            };
            let mut path = vec![start, bus];
            while let [.., before, last] = path[..]
                && is_inner(last)
            {
                is_taken[last] = true;
                path.push(neighbours[last][usize::from(neighbours[last][0].0 == before)].0);
            }
            due.push(path);
        }
        while let Some(path) = due.pop() {
            if fits(&path) {
                strands.push(path);
            } else {
                let middle = path.len() / 2;
                is_taken[path[middle]] = false;
                let halves = [&path[..=middle], &path[middle..]].into_iter();
                due.extend(halves.filter(|half| half.len() > 2).map(<[_]>::to_vec));
            }
        }
        strands.sort_by_key(|path| Reverse(path.len()));
        let kept = Vec::from_iter(buses[1..].iter().copied().filter(|&bus| !is_taken[bus]));
        let kept = ordered(buses[0], kept, &neighbours, &strands);
        let inner = strands.iter().flat_map(|path| inner(path));
        *buses = buses[..1]
            .iter()
            .chain(&kept)
            .chain(inner)
            .copied()
            .collect();
        strands
    };
    layout.meshes.iter_mut().map(strands).collect()
}

/// A mesh's `kept` buses, in an order whose elimination from the last has little fill.
fn ordered(
    root: usize,
    kept: Vec<usize>,
    neighbours: &[Vec<(usize, f64)>],
    strands: &[Path],
) -> Vec<usize> {
    if kept.len() < MANY_KEPT {
        return kept;
    }
    let places = BTreeMap::from_iter([root].iter().chain(&kept).copied().zip(0..));
    let branches = kept
        .iter()
        .flat_map(|&bus| neighbours[bus].iter().map(move |next| (bus, next.0)));
    let joined = branches.chain(strands.iter().map(|path| (path[0], path[path.len() - 1])));
    let edges = joined.filter_map(|(one, other)| Some((*places.get(&one)?, *places.get(&other)?)));
    match least_fill(places.len(), 0, edges) {
        Some(sequence) => sequence
            .iter()
            .rev()
            .filter_map(|place| Some(kept[place.checked_sub(1)?]))
            .collect(),
        None => kept,
    }
}

fn inner(path: &[usize]) -> &[usize] {
    &path[1..path.len() - 1]
}

/// What a bus carries, with every device at full power.
#[derive(Clone, Copy, Debug, Default)]
pub struct Burden {
    /// The power of its own devices, of all that hang from it, and about the losses on their way.
    pub power: f64,
    pub hanging: f64,
    pub loss: f64,
    /// Its share of the area's power, with what hangs from it.
    pub share: f64,
    pub is_host: bool,
    /// Its voltage limits.
    pub range: [f64; 2],
}

/// For each bus.
pub fn burdens(day: &Day, layout: &Layout) -> Vec<Burden> {
    let empty = |bus: &Bus| Burden {
        range: [bus.v_min, bus.v_max],
        ..Burden::default()
    };
    let mut burdens = Vec::from_iter(day.network.buses.iter().map(empty));
    for device in &day.devices {
        burdens[device.bus].power += device.size();
    }
    for &bus in layout.order[1..].iter().rev() {
        let (own, feeder) = (burdens[bus], &mut burdens[layout.feeder(bus)]);
        let flow = own.power + own.hanging;
        feeder.hanging += flow;
        feeder.loss += own.loss + abs(layout.impedances[bus].centre) * flow * flow;
        feeder.is_host = true;
    }
    let total = (burdens[0].power + burdens[0].hanging).max(f64::MIN_POSITIVE);
    burdens
        .iter_mut()
        .for_each(|it| it.share = (it.power + it.hanging) / total);
    burdens
}
