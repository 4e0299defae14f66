//! A limit on the intact grid that stands for one after a contingency.

use grid::Complex;
use serde::{Deserialize, Serialize};

use crate::margin::{Margin, Margins, Sway};
use crate::outage::{Pair, Point, apply};

/// A limit on a transfer is rough, and often can't be kept, so it has this share of the penalty.
const TRANSFER_WEIGHT: f64 = 0.3;

/// A [conceded](super::concede) guard has this share, or less.
pub const CONCEDED_WEIGHT: f64 = 0.05;

/// A power in the intact grid. Branches are by their places in the grid's list, and the rest by row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// What enters this end of a branch.
    End(usize, usize),
    Generator(usize),
    /// The MW that it gives to its from bus.
    DcLine(usize),
    /// The response that every generator has room for: upwards, and as the imaginary part, downwards.
    Reserve,
}

impl Source {
    pub fn at(self, point: &Point) -> Complex {
        match self {
            Self::End(place, end) => point.flow(place)[end],
            Self::Generator(row) => point.state.generation[row],
            Self::DcLine(row) => (-point.state.dc_flows[row][0].re).into(),
            Self::Reserve => Complex::ZERO,
        }
    }
}

/// A sum of shares of sources.
#[derive(Clone, Debug, Default)]
pub struct Fit {
    pub terms: Vec<(Source, Pair)>,
    pub offset: Complex,
}

pub const WHOLE: Pair = [Complex::ONE, Complex::I];

impl Fit {
    pub fn at(&self, point: &Point) -> Complex {
        let terms = self
            .terms
            .iter()
            .map(|(source, shares)| apply(shares, source.at(point)));
        self.offset + terms.sum::<Complex>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    Up,
    Down,
}

impl Side {
    pub fn sign(self) -> f64 {
        match self {
            Self::Up => 1.0,
            Self::Down => -1.0,
        }
    }
}

/// What a guard limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The power into this end of a branch.
    Flow(usize, usize),
    /// What trips, to as much as still leaves a power flow.
    Transfer(Source),
    /// The response, to the reserve.
    Need(Side),
    /// One generator's output with its share of the response, or with no contingency, of the reserve.
    Room(Side, usize),
    /// The reserve, from this side.
    Reserve(Side, Side),
}

/// A contingency's place in the list, and a subject.
pub type Key = (usize, Subject);
/// In the keys of guards that are for no one contingency.
pub const ANY: usize = usize::MAX;

#[derive(Clone, Debug)]
pub struct Guard {
    pub key: Key,
    pub fit: Fit,
    /// The most that the sum's size may be. With none, its real part may not be positive.
    pub radius: Option<f64>,
    /// What misses may add to the sum within that radius.
    pub sway: Sway,
    /// How much nearer to its limit the room for the areas' misses puts it.
    pub margin: f64,
    /// The least room in MVA that [power flows](super::misses) have shown it to need.
    pub least_room: f64,
    /// Its share of the penalty for insecurity.
    pub weight: f64,
    /// The least share of its radius that it has had at any dispatch.
    pub least_share: f64,
}

impl Guard {
    pub fn new(key: Key, fit: Fit, radius: Option<f64>) -> Self {
        Self {
            key,
            fit,
            radius,
            sway: Sway::default(),
            margin: 0.0,
            least_room: 0.0,
            weight: Self::whole_weight(key.1),
            least_share: f64::INFINITY,
        }
    }

    pub fn whole_weight(subject: Subject) -> f64 {
        match subject {
            Subject::Transfer(_) => TRANSFER_WEIGHT,
            _ => 1.0,
        }
    }

    /// What the areas' misses may add to its sum, as far as room is kept for that.
    pub fn margin(&self, margins: &Margins, point: &Point) -> Margin {
        let place = match self.key.1 {
            Subject::Flow(place, _) => Some(place).filter(|it| margins.is_kept(*it)),
            _ => None,
        };
        let each = self.fit.terms.iter().map(|(source, shares)| {
            let own = match *source {
                Source::End(place, end) => margins.kept(place).at_end(end),
                Source::Generator(row) if place.is_some() => margins.of_generator(point, row),
                _ => Margin::default(),
            };
            own.through(shares)
        });
        let (mut margin, sum) = (each.sum::<Margin>(), self.fit.at(point));
        let least = place.map_or(0.0, |it| {
            margins.after_trip(self.key.0, it).max(self.least_room)
        });
        if least > 0.0 {
            margin.spread += (sum.norm() + least - margin.worst(sum)).max(0.0);
        }
        margin
    }

    /// The same, with room for what the areas' misses may add to the flows in its sum.
    pub fn within(&self, margins: &Margins, point: &Point) -> Self {
        let mut within = self.clone();
        if let Some(radius) = self.radius.filter(|_| margins.exist()) {
            let margin = self.margin(margins, point).capped(radius);
            let sum = self.fit.at(point);
            within.radius = Some(radius - margin.spread);
            within.fit.offset += margin.shift;
            within.sway = margin.sway;
            within.margin = margin.worst(sum) - sum.norm();
        }
        within
    }

    pub fn is_for_one(&self) -> bool {
        self.key.0 != ANY
    }

    pub fn is_of_transfer(&self) -> bool {
        matches!(self.key.1, Subject::Transfer(_))
    }

    pub fn comes_first(&self) -> bool {
        self.weight > 1.0
    }

    pub fn is_conceded(&self) -> bool {
        self.weight <= CONCEDED_WEIGHT
    }

    /// Of its radius, or 0 if it has none.
    pub fn share(&self, point: &Point) -> f64 {
        self.radius
            .map_or(0.0, |radius| self.sway.loading(self.fit.at(point)) / radius)
    }

    /// How far this sum is past the limit. Within a radius it is a parabola, which is smooth at zero.
    pub fn excess(&self, sum: Complex) -> f64 {
        match self.radius.map(|it| (it, self.sway.loading(sum))) {
            None => sum.re,
            Some((radius, size)) if size > radius => size - radius,
            Some((radius, size)) => 0.5 * (size * size / radius - radius),
        }
    }
}
