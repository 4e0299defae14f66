//! The rows that one period's outputs must keep: the exchange, and the limits that its power flows have met.

use grid::{Complex, Excess, Limit};

use super::market::Row;
use super::slopes::{Edge, Point};

/// How far inside a limit it first aims: per unit for a voltage, and as a share of a current.
const MARGINS: [f64; 2] = [2e-5, 4e-4];
/// That one power flow may add, and that there may be in all.
const MOST_ROWS: [usize; 2] = [48, 200];

/// What a limit's row stands for.
struct Source {
    edge: Edge,
    /// Which of the period's power flows it is judged by.
    flow: usize,
    /// The excess that a unit of the row stands for.
    scale: f64,
}

/// The exchange's P and Q come first, and then a row for each source.
pub struct Limits {
    pub rows: Vec<Row>,
    sources: Vec<Source>,
}

impl Limits {
    pub fn new() -> Self {
        let row = |_| Row {
            weights: Vec::new(),
            value: 0.0,
            is_equation: true,
            multiplier: 0.0,
        };
        Self {
            rows: (0..2).map(row).collect(),
            sources: Vec::new(),
        }
    }

    /// Takes the exchange less its setpoint, per unit, and the slopes at a `point` if there is one.
    pub fn note_exchange(&mut self, miss: Complex, point: Option<&Point>) {
        [self.rows[0].value, self.rows[1].value] = [miss.re, miss.im];
        let slopes = point.into_iter().flat_map(Point::of_exchange);
        (self.rows.iter_mut().zip(slopes)).for_each(|(row, weights)| row.weights = weights);
    }

    /// Brings the rows of one power flow up to date, and adds some for the `broken` limits, whose amounts
    /// include their `room`. The margins count so many `times`.
    pub fn note_flow(
        &mut self,
        (flow, point): (usize, &Point),
        broken: &[Excess],
        room: impl Fn(Limit) -> f64,
        times: f64,
    ) {
        let (day, voltages) = (point.day, point.voltages);
        let margin = |limit| times * MARGINS[usize::from(matches!(limit, Limit::Current(_)))];
        let excess = |edge: &Edge| edge.excess(day, voltages) + room(edge.limit);
        let is_new = |it: &&Excess| {
            let same = |own: &&Source| (own.flow, own.edge.limit) == (flow, it.limit);
            let mut sources = self.sources.iter().filter(same);
            sources.all(|own| excess(&own.edge) < it.amount - margin(it.limit) / 2.0)
        };
        let mut new = Vec::from_iter(peaks(point, broken).filter(is_new));
        new.sort_by(|a, b| b.amount.total_cmp(&a.amount));
        new.truncate(MOST_ROWS[0].min(MOST_ROWS[1] - self.sources.len()));
        for edge in new.into_iter().map(|it| Edge::new(day, it.limit, voltages)) {
            if let Some((weights, scale)) = point.of_edge(&edge) {
                self.sources.push(Source { edge, flow, scale });
                self.rows.push(Row {
                    weights,
                    value: 0.0,
                    is_equation: false,
                    multiplier: 0.0,
                });
            }
        }
        let all = self.sources.iter().zip(&mut self.rows[2..]);
        for (source, row) in all.filter(|it| it.0.flow == flow) {
            row.value = (excess(&source.edge) + margin(source.edge.limit)) / source.scale;
        }
    }
}

/// The broken limits that have no worse one of their kind beside them. Mending those mends most of the rest.
fn peaks<'a>(
    point: &Point<'a>,
    broken: &'a [Excess],
) -> impl Iterator<Item = &'a Excess> + use<'a> {
    let network = &point.day.network;
    let place = move |limit| match limit {
        Limit::LowVoltage(bus) => (0, [bus; 2]),
        Limit::HighVoltage(bus) => (1, [bus; 2]),
        Limit::Current(index) => (
            2,
            [network.branches[index].from, network.branches[index].to],
        ),
    };
    let buses = if broken.is_empty() {
        0
    } else {
        network.buses.len()
    };
    let mut own = vec![[0.0_f64; 3]; buses];
    for it in broken {
        let (kind, buses) = place(it.limit);
        for bus in buses {
            own[bus][kind] = own[bus][kind].max(it.amount);
        }
    }
    let mut near = own.clone();
    for branch in network.branches.iter().filter(|_| !broken.is_empty()) {
        for (bus, other) in [(branch.from, branch.to), (branch.to, branch.from)] {
            (0..2).for_each(|kind| near[bus][kind] = near[bus][kind].max(own[other][kind]));
        }
    }
    broken.iter().filter(move |it| {
        let (kind, buses) = place(it.limit);
        buses.iter().all(|&bus| near[bus][kind] <= it.amount)
    })
}
