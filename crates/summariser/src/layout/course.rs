//! A ring's likely *course* between its probes, and the best places along it for any number of them.
//!
//! Between two neighbours it is taken for the parabola that has their tangents. A few *stations* on each
//! are the places to choose from, and a choice is a shortest path through those.

use certificate::polygon::{cross, length};
use grid::Complex;

use super::rings::{apex, beyond, sides};
use super::steer::is_spare;
use super::{Layout, Probe};

/// The stations on a side, with its tail.
const PARTS: usize = 4;
/// A side shorter than this share of the diameter has only its tail.
const SHORTEST_PARTED: f64 = 0.01;
/// A new side passes at most this many stations, and a ring gains at most this many probes at once.
const LONGEST_SPAN: usize = 16;
const MOST_ADDED: usize = 10;
const LEAST_CORNERS: usize = 4;
/// A side of the outermost ring that is longer than this share of the diameter may hide a bulge, however flat it seems.
const LONGEST_SIDE: f64 = 0.6;
const HIDDEN_BULGE: f64 = 0.01;
/// A probe on a flat side holds no area, but shows that none lies beyond. The outer bound needs that.
const DOUBT_WEIGHT: f64 = 0.35;
/// How much more area counts where an inner ring's side faces straight towards export.
const EXPORT_DEMAND: f64 = 3.0;

/// Some probes, and the area that they would leave out.
#[derive(Default)]
pub struct Choice {
    pub probes: Vec<Probe>,
    pub loss: f64,
}

#[derive(Clone, Copy)]
struct Station {
    probe: Probe,
    /// The probe that stands there now, if any does.
    present: Option<usize>,
    /// The length of the side that it lies on.
    side: f64,
}

/// What is expected of a side from one station to a later one.
#[derive(Clone, Copy)]
struct Span {
    loss: f64,
    dent: f64,
    bulge: f64,
}

pub struct Course<'a> {
    layout: &'a Layout,
    level: usize,
    /// Anticlockwise from the probe that holds most, which stays, and is also the last.
    stations: Vec<Station>,
}

impl<'a> Course<'a> {
    pub fn new(layout: &'a Layout, level: usize, ring: &[usize]) -> Self {
        let held = |place: &usize| layout.held(layout.around(ring, *place));
        let first = (0..ring.len()).max_by(|a, b| held(a).total_cmp(&held(b)));
        let (after, before) = ring.split_at(first.unwrap_or(0));
        let mut stations = Vec::with_capacity(PARTS * ring.len() + 1);
        for ends in sides(&[before, after].concat()) {
            let [tail, head] = ends.map(|lane| &layout.probes[lane]);
            let side = length(head.point - tail.point);
            let station = |probe, present| Station {
                probe,
                present,
                side,
            };
            stations.push(station(*tail, Some(ends[0])));
            if side > SHORTEST_PARTED * layout.diameter {
                let shares = (1..PARTS).map(|part| part as f64 / PARTS as f64);
                stations.extend(shares.map(|it| station(between(level, tail, head, it), None)));
            }
        }
        stations.push(stations[0]);
        Self {
            layout,
            level,
            stations,
        }
    }

    /// The best choice for each number of probes. A probe at a new place counts as losing `inertia`.
    pub fn choices(&self, inertia: f64) -> Vec<Choice> {
        let (stations, last) = (&self.stations[..], self.stations.len() - 1);
        let counts = stations.iter().filter(|it| it.present.is_some()).count() + MOST_ADDED;
        let spans = Vec::from_iter((0..last).map(|tail| self.spans(tail)));
        // For each station and number of probes on the way, the least loss and the station before.
        let mut best = vec![(f64::INFINITY, 0); stations.len() * counts];
        best[0].0 = 0.0;
        for (tail, spans) in spans.iter().enumerate() {
            let (own, later) = best[tail * counts..].split_at_mut(counts);
            let heads = stations[tail + 1..].iter().zip(later.chunks_mut(counts));
            for (span, (head, best)) in spans.iter().zip(heads) {
                let loss = span.loss + inertia * f64::from(head.present.is_none());
                for (before, best) in own.iter().zip(&mut best[self.lanes(head)..]) {
                    if before.0 + loss < best.0 {
                        *best = (before.0 + loss, tail);
                    }
                }
            }
        }
        let choice = |mut count: usize| {
            let loss = Some(best[last * counts + count].0).filter(|it| it.is_finite())?;
            let (mut head, mut corners) = (last, Vec::with_capacity(last));
            while head > 0 {
                let tail = best[head * counts + count].1;
                let (mut corner, span) = (stations[tail], spans[tail][head - tail - 1]);
                (corner.probe.dent, corner.probe.bulge) = (span.dent, span.bulge);
                corners.push(corner);
                (count, head) = (count - self.lanes(&stations[head]), tail);
            }
            (corners.len() >= LEAST_CORNERS.min(last)).then(|| Choice {
                probes: self.probes(&corners),
                loss,
            })
        };
        (0..counts).filter_map(choice).collect()
    }

    /// A lower level's probe takes no further lane.
    fn lanes(&self, station: &Station) -> usize {
        usize::from(station.probe.level == self.level)
    }

    /// The level's probes at some corners, and those of its present ones that it can't spare.
    fn probes(&self, corners: &[Station]) -> Vec<Probe> {
        let is_left_out =
            |&(lane, _): &(usize, _)| corners.iter().all(|it| it.present != Some(lane));
        let is_own = |probe: &Probe| probe.level == self.level;
        let mut probes = Vec::with_capacity(corners.len() + self.layout.probes.len());
        probes.extend(corners.iter().map(|it| it.probe).filter(is_own));
        let (chosen, present) = (probes.len(), self.layout.probes.iter().enumerate());
        let left_out = present.filter(|it| is_own(it.1)).filter(is_left_out);
        probes.extend(left_out.map(|it| it.1));
        for place in (chosen..probes.len()).rev() {
            if is_spare(&probes, place) {
                probes.swap_remove(place);
            }
        }
        probes
    }

    /// The sides from a station to each of those after it. None passes a pinned probe.
    fn spans(&self, first: usize) -> Vec<Span> {
        let (layout, tail) = (self.layout, &self.stations[first].probe);
        let (mut cut_off, mut dents, mut way, mut spans) =
            (0.0, 0.0, 1e-12, Vec::with_capacity(LONGEST_SPAN));
        let mut is_one_side = true;
        for pair in self.stations[first..].windows(2).take(LONGEST_SPAN) {
            let (before, head) = (&pair[0].probe, &pair[1].probe);
            let (chord, step) = (head.point - tail.point, length(head.point - before.point));
            cut_off += cross(before.point - tail.point, chord) / 2.0;
            // Devices change over one after another, so a side sags by less than the square of its length.
            dents += step * before.dent * pair[0].side.sqrt();
            way += step;
            let (dent, doubt) = (dents / way / way.sqrt(), beyond(tail, head));
            let sag = layout.sag_area(chord, dent);
            let loss = if self.level + 1 == layout.levels {
                let is_long = length(chord) > LONGEST_SIDE * layout.diameter;
                let hidden = f64::from(is_long) * HIDDEN_BULGE * chord.norm_sqr();
                cut_off.min(0.0) + cut_off.max(DOUBT_WEIGHT * doubt).max(hidden) + sag
            } else {
                (cut_off + sag) * self.demand(chord)
            };
            // The stations' own polygon holds a little less than the parabolas.
            let bulge = match is_one_side {
                true => tail.bulge,
                false => (1.1 * cut_off / doubt.max(f64::MIN_POSITIVE)).clamp(0.0, 1.0),
            };
            is_one_side &= pair[1].present.is_none();
            spans.push(Span { loss, dent, bulge });
            if head.is_pinned && head.level == self.level {
                break;
            }
        }
        spans
    }

    /// What area along an inner ring's chord counts for. Stored energy is bought for its active
    /// power, so the side of most export counts most.
    fn demand(&self, chord: Complex) -> f64 {
        let squareness = (chord.im.powi(2) / chord.norm_sqr().max(f64::MIN_POSITIVE)).powi(2);
        1.0 + f64::from(chord.im < 0.0) * EXPORT_DEMAND * squareness
    }
}

/// A probe at some share of the way along a side. It starts from the end most like it.
fn between(level: usize, tail: &Probe, head: &Probe, share: f64) -> Probe {
    let (chord, apex) = (head.point - tail.point, apex(tail, head));
    let apex = Complex::new(apex.re.clamp(0.25, 0.75), apex.im * tail.bulge);
    let offset = apex * (2.0 * share * (1.0 - share)) + share * share;
    let outward = chord * (apex * (1.0 - 2.0 * share) + share) * -Complex::I;
    let like = match (head.level, share) > (tail.level, 0.5) {
        true => head,
        false => tail,
    };
    Probe {
        lane: like.lane,
        strain: like.strain,
        dent: tail.dent,
        bulge: tail.bulge,
        ..Probe::new(level, outward.arg(), tail.point + chord * offset)
    }
}
