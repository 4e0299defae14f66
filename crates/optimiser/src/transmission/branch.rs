//! The branches in service. Power enters an end as `own · V_near² + across · U_near · conj(U_far)`.

use grid::{Complex, matpower};

use crate::lanes::*;
use crate::sparse::Pattern;

/// A coupler has no impedance. It gets an admittance of this many times its rating, so its ends are
/// 0.006° apart at most, and it keeps its own flow, rating and outages. More would drown in rounding.
const COUPLER_STIFFNESS: f64 = 1e4;
const UNRATED_COUPLER_MVA: f64 = 1e3;
/// A branch with more admittance than this, in MVA, is a coupler.
const MOST_ADMITTANCE: f64 = 1e8;

/// Its first end is at the bus that is eliminated later.
pub struct Branch {
    pub row: usize,
    pub buses: [usize; 2],
    /// Whether the first end is the case's to end.
    pub is_reversed: bool,
    pub rating: Option<f64>,
    /// The least and the most that the first end may lead by, in radians.
    angle_limits: [Option<f64>; 2],
    /// Whether the solve can do without them.
    pub are_angles_implied: bool,
    /// The logarithm of the first end's voltage over the second's, when it carries nothing.
    pub log_tap: Complex,
    pub own: [Complex; 2],
    pub across: [Complex; 2],
}

/// `slope · angle ≤ most`, in MW. The slope is zero where there is no limit.
pub struct AngleLimits {
    pub slope: F64s,
    pub most: F64s,
}

/// Eight branches. One with no rating has a limit that doesn't depend on its power, and is never met.
pub struct Branches {
    pub buses: [Places; 2],
    /// Where the Newton matrix joins the two buses.
    pub positions: Places,
    pub own: [C64s; 2],
    pub across: [C64s; 2],
    pub half_rating: F64s,
    pub per_rating: F64s,
    /// The lower and the upper ones, or none if no branch here has either.
    pub angle_limits: Vec<AngleLimits>,
}

impl Branch {
    pub fn new(
        row: usize,
        buses: [usize; 2],
        branch: &matpower::Branch,
        base_mva: f64,
    ) -> Result<Self, &'static str> {
        let mut branch = branch.clone();
        let rating = Some(branch.rate_mva).filter(|mva| *mva > 0.0 && mva.is_finite());
        if branch.impedance.norm() * MOST_ADMITTANCE < base_mva {
            let admittance = COUPLER_STIFFNESS * rating.unwrap_or(UNRATED_COUPLER_MVA);
            branch.impedance = Complex::I * base_mva / admittance.min(MOST_ADMITTANCE);
        }
        if let [Some(least), Some(most)] = branch.angle_limits_degrees
            && least > most
        {
            return Err("angmin must not pass angmax");
        }
        let (port, is_reversed) = (branch.two_port(), buses[0] < buses[1]);
        let sign = if is_reversed { -1.0 } else { 1.0 };
        let radians = |degrees: f64| sign * degrees.to_radians();
        let ends = if is_reversed { [1, 0] } else { [0, 1] };
        let scaled = |admittances: [Complex; 2]| ends.map(|end| admittances[end].conj() * base_mva);
        Ok(Self {
            row,
            buses: ends.map(|end| buses[end]),
            is_reversed,
            rating,
            angle_limits: ends.map(|end| branch.angle_limits_degrees[end].map(radians)),
            are_angles_implied: false,
            log_tap: Complex::new(
                sign * branch.tap().norm().ln(),
                radians(branch.shift_degrees),
            ),
            own: scaled([port.ff, port.tt]),
            across: scaled([port.ft, port.tf]),
        })
    }

    /// About the MW that it carries for each radian across it.
    pub fn stiffness(&self) -> f64 {
        self.across[0].norm()
    }

    /// Whether it must be overloaded, or a voltage out of these ranges, before its angle can pass a limit.
    pub fn rating_implies_angles(&self, ranges: [[f64; 2]; 2]) -> bool {
        let rooms = self.angle_limits.iter().zip([-1.0, 1.0]);
        let rooms = rooms.filter_map(|(limit, sign)| Some(sign * ((*limit)? - self.log_tap.im)));
        let chord = 2.0 * (0.5 * rooms.fold(1.0, f64::min)).sin();
        let idle = |(end, sign): (usize, f64)| {
            (self.own[end] + self.across[end] * (sign * self.log_tap).exp().conj()).norm()
                * ranges[end][1].powi(2)
        };
        let least = self.stiffness() * ranges[0][0] * ranges[1][0] * chord
            - idle((0, -1.0)).max(idle((1, 1.0)));
        self.rating.is_some_and(|mva| least > mva)
    }

    /// The MW that it drives past its limits when its first end leads by this much.
    pub fn angle_excess_mw(&self, angle: f64) -> f64 {
        let [least, most] = self.angle_limits.map(|it| it.unwrap_or(angle));
        self.stiffness() * (least - angle).max(angle - most)
    }

    /// The MW that it loses with 1 pu across it.
    pub fn conductance(&self) -> f64 {
        self.own[0].re.max(self.own[1].re)
    }

    pub fn is_loop(&self) -> bool {
        self.buses[0] == self.buses[1]
    }
}

impl Branches {
    pub fn new(branches: &[Branch], spare_bus: usize, pattern: &Pattern) -> Self {
        let buses = |lane: usize| branches.get(lane).map_or([spare_bus; 2], |b| b.buses);
        let rating = |lane: usize| branches.get(lane).and_then(|branch| branch.rating);
        let admittances = |of: fn(&Branch) -> [Complex; 2]| {
            let at = |lane: usize| branches.get(lane).map_or([Complex::ZERO; 2], of);
            [0, 1].map(|end| pairs_by_lane(|lane| at(lane)[end]))
        };
        let angle_limits = |(side, sign): (usize, f64)| {
            let slope = |b: &Branch| b.angle_limits[side].map_or(0.0, |_| sign * b.stiffness());
            AngleLimits {
                slope: of_each(branches, slope),
                most: of_each(branches, |b| slope(b) * b.angle_limits[side].unwrap_or(0.0)),
            }
        };
        let is_limited = branches
            .iter()
            .any(|b| b.angle_limits != [None; 2] && !b.are_angles_implied);
        let sides = [(0, -1.0), (1, 1.0)].into_iter().filter(|_| is_limited);
        Self {
            angle_limits: sides.map(angle_limits).collect(),
            buses: [0, 1].map(|end| std::array::from_fn(|lane| buses(lane)[end] as u32)),
            positions: std::array::from_fn(|lane| {
                let [first, second] = buses(lane);
                pattern.position(first, second) as u32
            }),
            own: admittances(|branch| branch.own),
            across: admittances(|branch| branch.across),
            half_rating: by_lane(|lane| rating(lane).map_or(1.0, |mva| 0.5 * mva)),
            per_rating: by_lane(|lane| rating(lane).map_or(0.0, f64::recip)),
        }
    }
}

#[test]
fn a_rating_that_implies_the_angles_is_passed_wherever_they_are() {
    use rand::{Rng, SeedableRng};
    let (mut random, mut implied) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
    for ends in [[0, 1], [1, 0]].repeat(1000) {
        let mut any = |least: f64, most: f64| random.random_range(least..most);
        let row = matpower::Branch {
            impedance: Complex::new(any(0.0, 0.1), any(0.01, 0.3)),
            charging: any(0.0, 1.0),
            ratio: any(0.9, 1.1),
            shift_degrees: any(-20.0, 20.0),
            rate_mva: any(10.0, 400.0),
            angle_limits_degrees: [Some(any(-50.0, -1.0)), Some(any(1.0, 50.0))],
            ..Default::default()
        };
        let it = Branch::new(0, ends, &row, 100.0).unwrap();
        for angle in it
            .angle_limits
            .into_iter()
            .flatten()
            .filter(|_| it.rating_implies_angles([[0.9, 1.1]; 2]))
        {
            let at = [
                Complex::from_polar(any(0.9, 0.95), angle),
                any(0.9, 0.95).into(),
            ];
            let mva = |end: usize| {
                (it.own[end] * at[end].norm_sqr() + it.across[end] * at[end] * at[1 - end].conj())
                    .norm()
            };
            assert!(mva(0).max(mva(1)) > row.rate_mva, "{row:?}");
            implied += 1;
        }
    }
    assert!((500..3500).contains(&implied), "{implied}");
}
