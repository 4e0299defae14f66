//! The two ways to change a sketch that can't be proved as it stands: shrink it, and nudge it.

use certificate::Role;
use certificate::polygon::{Polygon, dot, length};
use grid::Complex;

use crate::point::{Point, Scribe};
use crate::sketch::Sketch;

/// A ring with this much area for its squared radius needs no nudge, unless it has shrunk.
const WIDE_SHARE: f64 = 0.3;
/// The nudges' directions on half of a ring, in degrees from the set's long axis. The two in the
/// middle go to the two ends of a long side.
const NUDGES: [f64; 7] = [0.0, 30.0, 60.0, 88.0, 92.0, 120.0, 150.0];

/// Leaves each point only a share of its distance from `hub`.
pub fn draw_in(sketch: &mut Sketch, scribe: &mut Scribe, hub: &Point, keep: f32) {
    let points = sketch.points.iter_mut().chain(&mut sketch.poles);
    draw_each(points, scribe, hub, keep);
}

/// The same for one point.
pub fn drawn_in(point: &Point, scribe: &mut Scribe, hub: &Point, keep: f32) -> Point {
    let mut point = point.clone();
    draw_each([&mut point], scribe, hub, keep);
    point
}

fn draw_each<'a>(
    points: impl IntoIterator<Item = &'a mut Point>,
    scribe: &mut Scribe,
    hub: &Point,
    keep: f32,
) {
    let ranges = scribe.stage.ranges(hub.witness.role);
    let central: Vec<_> = (hub.witness.ends.iter())
        .map(|end| ranges.decode(end))
        .collect();
    let hubs_level = hub.witness.role.energy_use() as f32;
    for point in points {
        let (before, ends) = (point.witness.role, &point.witness.ends);
        let role = match before {
            Role::Share(level) => Role::Share(hubs_level + (level - hubs_level) * keep),
            Role::Pole(rates) => Role::Pole(rates.map(|rate| rate * keep)),
        };
        let drawn = |end: usize| {
            let own = scribe.stage.ranges(before).decode(&ends[end % ends.len()]);
            let pairs = own.into_iter().zip(&central[end % central.len()]);
            let outputs = pairs.map(|(own, central)| central + (own - central) * keep);
            let outputs: Vec<_> = outputs.map(|output| [output.re, output.im]).collect();
            scribe.exact_positions(role, &outputs)
        };
        point.witness.ends = (0..ends.len().max(central.len())).map(drawn).collect();
        point.witness.role = role;
        point.exchange = hub.exchange + (point.exchange - hub.exchange) * f64::from(keep);
    }
}

/// The longest way across a sketch.
pub fn span(sketch: &Sketch) -> Complex {
    let exchanges = || sketch.points.iter().map(|point| point.exchange);
    let spans = exchanges().flat_map(|one| exchanges().map(move |other| one - other));
    let longest = spans.max_by(|a, b| a.norm_sqr().total_cmp(&b.norm_sqr()));
    longest.unwrap_or_default()
}

/// Replaces each thin ring by its farthest points in several directions, pushed `mva` further by
/// an imaginary device. With `spare_wide`, a ring that has an inside of its own stays as it is.
pub fn nudged(sketch: &Sketch, axis: Complex, mva: f64, spare_wide: bool) -> Sketch {
    let half = NUDGES.map(|degrees| axis * Complex::cis(degrees.to_radians()));
    let (mut points, mut rings) = (Vec::new(), Vec::new());
    for ring in &sketch.rings {
        let own = || ring.iter().map(|&index| &sketch.points[index]);
        let level = own()
            .map(|it| it.witness.role.energy_use())
            .fold(0.0, f64::max);
        let outline = Polygon(own().map(|point| point.exchange).collect());
        let reaches = own().map(|point| length(point.exchange - sketch.centre.exchange));
        let pushed = |direction: Complex| {
            // Any point that needs no more energy will do, though it is in no ring.
            let farthest = (sketch
                .points
                .iter()
                .filter(|it| it.witness.role.energy_use() <= level))
            .max_by(|a, b| dot(direction, a.exchange - b.exchange).total_cmp(&0.0));
            let mut point = farthest.unwrap_or(&sketch.centre).clone();
            point.aside = 0.0;
            point.witness.nudge = [direction.re, direction.im].map(|part| (part * mva) as f32);
            point
        };
        let first = points.len();
        if spare_wide && outline.area() > WIDE_SHARE * reaches.fold(0.0, f64::max).powi(2) {
            points.extend(own().cloned());
        } else {
            points.extend(half.into_iter().chain(half.map(|it| -it)).map(pushed));
        }
        rings.push((first..points.len()).collect());
    }
    Sketch {
        centre: sketch.centre.clone(),
        points,
        rings,
        poles: sketch.poles.clone(),
    }
}
