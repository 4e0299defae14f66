//! Limits on the exchange itself, such as a connection agreement sets.

use serde::Serialize;

use crate::Complex;

/// The outward normals of the least P, the most P, the least Q and the most Q.
const NORMALS: [Complex; 4] = [
    Complex::new(-1.0, 0.0),
    Complex::new(1.0, 0.0),
    Complex::new(0.0, -1.0),
    Complex::new(0.0, 1.0),
];

/// In MW and Mvar. A side with no limit is infinite.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ExchangeLimits {
    /// The least and most P, then the least and most Q.
    pub ranges: [[f64; 2]; 2],
    /// Where each range is stated, as a message names it.
    pub sources: [String; 2],
}

impl Default for ExchangeLimits {
    fn default() -> Self {
        Self::new([[f64::NEG_INFINITY, f64::INFINITY]; 2], "")
    }
}

impl ExchangeLimits {
    /// The keys of `area.toml` that replace the two ranges.
    pub const KEYS: [&str; 2] = ["exchange_mw", "exchange_mvar"];

    pub(crate) fn new(ranges: [[f64; 2]; 2], source: &str) -> Self {
        Self {
            ranges,
            sources: [source.to_owned(), source.to_owned()],
        }
    }

    /// Each limit as `normal · exchange <= bound`, whether or not it is finite.
    fn all_sides(&self) -> impl Iterator<Item = (Complex, f64)> + use<> {
        let [[p_min, p_max], [q_min, q_max]] = self.ranges;
        NORMALS.into_iter().zip([-p_min, p_max, -q_min, q_max])
    }

    /// Whether each exchange that these allow, the `other` ones do too.
    pub fn is_within(&self, other: &Self) -> bool {
        let mut ranges = self.ranges.iter().zip(&other.ranges);
        ranges.all(|(own, other)| other[0] <= own[0] && own[1] <= other[1])
    }

    /// Each finite limit as `normal · exchange <= bound`.
    pub fn sides(&self) -> impl Iterator<Item = (Complex, f64)> + use<> {
        self.all_sides().filter(|side| side.1.is_finite())
    }

    /// The same with each limit moved in by its own `room`, in the order of the ranges.
    pub fn narrowed(&self, room: [[f64; 2]; 2]) -> Self {
        let range = |axis: usize| {
            let ([least, most], [below, above]) = (self.ranges[axis], room[axis]);
            [least + below, most - above]
        };
        Self {
            ranges: [0, 1].map(range),
            sources: self.sources.clone(),
        }
    }

    /// How far an exchange is past the limit that it keeps worst, and that limit's normal.
    pub fn worst(&self, exchange: Complex) -> (f64, Complex) {
        let excess =
            |(normal, bound): (Complex, f64)| ((normal.conj() * exchange).re - bound, normal);
        let worst = self
            .all_sides()
            .map(excess)
            .max_by(|a, b| a.0.total_cmp(&b.0));
        worst.expect("there are four")
    }

    /// The nearest exchange that keeps `room` from each limit, or a quarter of a narrow range.
    pub fn nearest(&self, exchange: Complex, room: f64) -> Complex {
        let within = |part: f64, [least, most]: [f64; 2]| {
            let room = room.min((most - least) / 4.0);
            part.max(least + room).min(most - room)
        };
        let [p, q] = self.ranges;
        Complex::new(within(exchange.re, p), within(exchange.im, q))
    }

    /// The limit with this normal in words: "the least exchange of 0.5 MW (network.json, ext_grid 0)".
    pub fn describe(&self, normal: Complex) -> String {
        let (axis, end) = (
            usize::from(normal.im != 0.0),
            usize::from(normal.re + normal.im > 0.0),
        );
        format!(
            "the {} exchange of {} {} ({})",
            ["least", "greatest"][end],
            (self.ranges[axis][end] * 1e4).round() / 1e4,
            ["MW", "Mvar"][axis],
            self.sources[axis]
        )
    }
}
