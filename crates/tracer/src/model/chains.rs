//! Shortens the chains of the core: runs of buses with two lines each, and nothing hanging from them.
//!
//! A node of the core costs many times what a bus of a tree does. So each stretch of a chain keeps
//! only its middle bus as a node. The others share that node's price, and lie along its two **spans**.

use grid::{Branch, Complex, Day};

/// The most that a stretch's impedance times its power may be, per unit. Sharing its buses' power
/// between the nodes errs by about a thirtieth of that, as a share of the power.
const MOST_SWING: f64 = 0.05;
/// The same, times the percentage of the area's flexibility that it holds. That is the cost of one price.
const MOST_SHARED_SWING: f64 = 0.024;
/// A span has one multiplier, which serves only lines whose ratings are this alike.
const ALIKE: f64 = 2.0;
/// A bus is a node if its devices can move this share of its lines' rating. Inside a span they would
/// get the price from beyond the line that they overload, so its multiplier would push them the wrong way.
const MOST_OF_RATING: f64 = 0.5;
/// The periods whose powers size the stretches.
const SAMPLED_PERIODS: usize = 8;

/// Some branches in a row, from one node of the core to another.
pub struct Span {
    /// From end to end.
    pub buses: Vec<usize>,
    pub branches: Vec<usize>,
}

pub struct Chains {
    pub spans: Vec<Span>,
    /// For each bus, the one whose price it shares. Only a bus inside a span has another's.
    pub owners: Vec<usize>,
}

/// The most power that a bus draws or gives, and the part of that which is flexible.
#[derive(Clone, Copy, Default)]
pub struct Size {
    power: f64,
    /// Half of its devices' range.
    reach: f64,
    pub flexibility: f64,
}

impl Chains {
    pub fn new(day: &Day, in_core: &[bool], sizes: &[Size]) -> Self {
        let branches = &day.network.branches;
        let mut touching = vec![Vec::new(); in_core.len()];
        for (index, branch) in branches.iter().enumerate() {
            touching[branch.from].push(index);
            touching[branch.to].push(index);
        }
        let is_looped = |index: usize| in_core[branches[index].from] && in_core[branches[index].to];
        let is_link = |(bus, touching): (usize, &Vec<usize>)| match touching[..] {
            [one, other] if bus > 0 && is_looped(one) && is_looped(other) => {
                let (one, other) = (&branches[one], &branches[other]);
                are_alike(one, other)
                    && sizes[bus].reach <= MOST_OF_RATING * rating(one).min(rating(other))
            }
            _ => false,
        };
        let mut is_inside: Vec<bool> = touching.iter().enumerate().map(is_link).collect();
        let mut owners = Vec::from_iter(0..in_core.len());
        let spans = |is_inside: &[bool]| spans(branches, &touching, is_inside, is_looped);
        if is_inside.contains(&true) {
            for chain in spans(&is_inside) {
                for stretch in chain.stretches(branches, sizes) {
                    let middle = middle(stretch, sizes);
                    stretch.iter().for_each(|&bus| owners[bus] = middle);
                    is_inside[middle] = false;
                }
            }
        }
        let spans = spans(&is_inside);
        Self { spans, owners }
    }
}

fn rating(branch: &Branch) -> f64 {
    branch.limits[0].min(branch.limits[1])
}

/// Lines that oppose each other, as a capacitor does, could cancel within a span.
fn are_alike(one: &Branch, other: &Branch) -> bool {
    let [first, second] = [one, other].map(rating);
    [one.tap, other.tap] == [Complex::ONE; 2]
        && (one.impedance * other.impedance.conj()).re > 0.0
        && first.max(second) <= ALIKE * first.min(second)
}

/// Every branch of the core is in one. A span of one branch runs as that branch does.
fn spans(
    branches: &[Branch],
    touching: &[Vec<usize>],
    is_inside: &[bool],
    is_looped: impl Fn(usize) -> bool,
) -> Vec<Span> {
    let (mut is_taken, mut spans) = (vec![false; branches.len()], Vec::new());
    for (index, branch) in branches.iter().enumerate() {
        let start = [branch.from, branch.to]
            .into_iter()
            .find(|&bus| !is_inside[bus]);
        let Some(mut bus) = start.filter(|_| is_looped(index) && !is_taken[index]) else {
            continue;
        };
        let (mut span, mut next) = (
            Span {
                buses: vec![bus],
                branches: Vec::new(),
            },
            Some(index),
        );
        while let Some(index) = next {
            is_taken[index] = true;
            bus = branches[index].from + branches[index].to - bus;
            span.branches.push(index);
            span.buses.push(bus);
            next = is_inside[bus].then(|| touching[bus][0] + touching[bus][1] - index);
        }
        spans.push(span);
    }
    spans
}

impl Span {
    /// The buses between its ends, in as few equal stretches as will do.
    fn stretches(&self, branches: &[Branch], sizes: &[Size]) -> Vec<&[usize]> {
        let inside = &self.buses[1..self.branches.len()];
        let fits = |length: &usize| {
            let stretch = |(place, buses): (usize, &[usize])| {
                let lines = &self.branches[place * length..][..=buses.len()];
                let impedance: f64 = lines.iter().map(|&it| branches[it].impedance.norm()).sum();
                let swing = impedance * buses.iter().map(|&bus| sizes[bus].power).sum::<f64>();
                let percent: f64 = buses.iter().map(|&bus| sizes[bus].flexibility).sum();
                swing <= MOST_SWING && swing * percent <= MOST_SHARED_SWING
            };
            inside.chunks(*length).enumerate().all(stretch)
        };
        let mut lengths = (1..inside.len()).map(|count| inside.len().div_ceil(count));
        inside.chunks(lengths.find(fits).unwrap_or(1)).collect()
    }
}

/// The bus of a stretch with about half of its flexibility on either side, but not one at its end.
fn middle(stretch: &[usize], sizes: &[Size]) -> usize {
    let weighted = stretch.iter().enumerate().map(|(place, &bus)| {
        let weight = sizes[bus].flexibility + f64::EPSILON;
        Complex::new(place as f64 * weight, weight)
    });
    let sum: Complex = weighted.sum();
    let place = (sum.re / sum.im).midpoint((stretch.len() - 1) as f64 / 2.0);
    stretch[place.round() as usize]
}

/// By bus. Flexibility is in percent of the area's.
pub fn sizes(day: &Day) -> Vec<Size> {
    let mut sizes = vec![Size::default(); day.network.buses.len()];
    let mut ranges = vec![0.0; day.devices.len()];
    for period in (0..day.periods).step_by(day.periods.div_ceil(SAMPLED_PERIODS)) {
        let period = day.period(period);
        for (size, fixed) in sizes.iter_mut().zip(&period.fixed) {
            size.power = size.power.max(fixed.l1_norm());
        }
        for ((range, least), most) in ranges.iter_mut().zip(&period.p_min).zip(&period.p_max) {
            *range = (most - least).max(*range);
        }
    }
    for (range, device) in ranges.iter_mut().zip(&day.devices) {
        *range = range
            .hypot(device.q_max - device.q_min)
            .min(2.0 * device.s_max)
            / 2.0;
    }
    let whole = ranges.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    for (range, device) in ranges.iter().zip(&day.devices) {
        sizes[device.bus].power += range;
        sizes[device.bus].reach += range;
        sizes[device.bus].flexibility += 100.0 * range / whole;
    }
    sizes
}
