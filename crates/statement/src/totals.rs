//! A statement's sums, for each area, each operator and all.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::AddAssign;

use grid::table::{Cell, Writer};
use ledger::{Course, Line};

/// By operator, and then by area.
#[derive(Default)]
pub struct Totals(BTreeMap<String, BTreeMap<String, Total>>);

#[derive(Clone, Copy, Default)]
pub struct Total {
    pub periods: u64,
    pub passed: u64,
    /// Those with no reading.
    pub missing: u64,
    /// For P and for Q. Whole numbers, so that no sum depends on its order.
    cents: [i128; 2],
}

impl Total {
    pub fn payments(&self) -> [f64; 2] {
        self.cents.map(|it| it as f64 / 100.0)
    }
}

impl AddAssign for Total {
    fn add_assign(&mut self, other: Self) {
        self.periods += other.periods;
        self.passed += other.passed;
        self.missing += other.missing;
        self.cents = [0, 1].map(|axis| self.cents[axis] + other.cents[axis]);
    }
}

impl Totals {
    pub fn add(&mut self, line: Line) {
        let cents = |payment: Option<f64>| (100.0 * payment.unwrap_or(0.0)).round() as i128;
        let areas = self.0.entry(line.operator).or_default();
        *areas.entry(line.area).or_default() += Total {
            periods: 1,
            passed: (line.course == Course::Passed).into(),
            missing: line.metered.is_none().into(),
            cents: [line.payment, line.payment_q].map(cents),
        };
    }

    /// Operator, area and total. Each operator's areas are followed by their sum, with no area, and
    /// the sum of all comes last, with neither name.
    pub fn rows(&self) -> Vec<(&str, &str, Total)> {
        let (mut rows, mut all) = (Vec::new(), Total::default());
        for (operator, areas) in &self.0 {
            let mut sum = Total::default();
            for (area, &total) in areas {
                rows.push((operator.as_str(), area.as_str(), total));
                sum += total;
            }
            rows.push((operator, "", sum));
            all += sum;
        }
        rows.push(("", "", all));
        rows
    }

    pub fn write(&self, out: impl Write) -> io::Result<()> {
        let columns = [
            "operator",
            "area",
            "periods",
            "passed",
            "missing",
            "payment",
            "payment_q",
        ];
        let mut csv = Writer::new(out, &columns)?;
        for (operator, area, it) in self.rows() {
            let counts = [it.periods, it.passed, it.missing].map(|count| count as f64);
            let numbers = counts.into_iter().chain(it.payments()).map(Cell::Number);
            csv.row(
                [operator, area]
                    .map(Cell::Foreign)
                    .into_iter()
                    .chain(numbers),
            )?;
        }
        csv.finish()?.flush()
    }
}
