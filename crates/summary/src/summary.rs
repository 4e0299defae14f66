//! What an area publishes. Its serde form is `summary.json`.

use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Facets, MAX_PERIODS, Miss, PERIOD};

pub const MAX_COLUMNS: usize = 32;
/// Far past any real exchange, and small enough that no dot product overflows.
const MAX_MAGNITUDE: f64 = 1e12;
const MAX_NAME_BYTES: usize = u8::MAX as usize;

/// The series of exchanges that an area has proved it can carry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(default)]
    pub format: JsonFormat,
    pub area: String,
    pub quality: Quality,
    pub interface_voltage_pu: [f64; 2],
    pub periods: Vec<Period>,
    pub links: Vec<Link>,
}

/// The version of `summary.json`. Reading any other version fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub struct JsonFormat;

impl From<JsonFormat> for u32 {
    fn from(_: JsonFormat) -> u32 {
        1
    }
}

impl TryFrom<u32> for JsonFormat {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        if version == u32::from(Self) {
            Ok(Self)
        } else {
            Err(format!("summary format {version} needs a newer flexgate"))
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quality {
    /// An early answer, equally certified, that a `Full` one will follow.
    Coarse,
    /// The area's final answer to its present input.
    Full,
}

impl fmt::Display for Quality {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Coarse => "coarse",
            Self::Full => "full",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    pub start: Timestamp,
    /// The exchange with every device on its plan. It may lie outside the set.
    pub plan: [f64; 2],
    /// Starts with `p_mw` and `q_mvar`.
    pub columns: Vec<String>,
    pub facets: Facets,
    /// Over (P, Q) alone. No exchange that the area could carry lies outside these.
    pub outer: Facets,
    /// At least the distance from any point within `outer` to the certified (P, Q) range.
    pub error_mva: f64,
    /// How far the exchange may miss, in a period too rigid to hold it across the voltage band.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tolerance_mva: Option<f64>,
    /// How far the stated forecast errors may move it besides. Every period has one, or none does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub miss: Option<Miss>,
}

/// Joins periods: the sum of its terms is at most `max`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub terms: Vec<Term>,
    pub max: f64,
}

/// `(period, column, coefficient)`.
pub type Term = (usize, usize, f64);

/// Why a summary is malformed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Invalid {
    #[error("the summary {0}")]
    Whole(&'static str),
    #[error("period {0} {1}")]
    Period(usize, &'static str),
    #[error("link {0} {1}")]
    Link(usize, &'static str),
}

const BAD_NUMBER: &str = "holds a number that is not finite, or is beyond 1e12";

impl Summary {
    /// Checks shapes, limits and numbers, so that later code can index without looking.
    /// It says nothing about whether the set is safe.
    pub fn validate(&self) -> Result<(), Invalid> {
        self.check_whole().map_err(Invalid::Whole)?;
        let mut start = Some(self.periods[0].start);
        for (index, period) in self.periods.iter().enumerate() {
            check_period(period, start).map_err(|cause| Invalid::Period(index, cause))?;
            start = period.start.checked_add(PERIOD).ok();
        }
        for (index, link) in self.links.iter().enumerate() {
            self.check_link(link)
                .map_err(|cause| Invalid::Link(index, cause))?;
        }
        Ok(())
    }

    fn check_whole(&self) -> Result<(), &'static str> {
        let [low, high] = self.interface_voltage_pu;
        require(is_name(&self.area), "needs an area ID of 1 to 255 bytes")?;
        require(
            0.0 < low && low <= high && high.is_finite(),
            "has no valid voltage band",
        )?;
        require(
            (1..=MAX_PERIODS).contains(&self.periods.len()),
            "needs 1 to 672 periods",
        )?;
        let has_miss = self.periods[0].miss.is_some();
        require(
            self.periods.iter().all(|it| it.miss.is_some() == has_miss),
            "must state a miss in every period, or in none",
        )
    }

    fn check_link(&self, link: &Link) -> Result<(), &'static str> {
        require(is_sane(&link.max), BAD_NUMBER)?;
        link.terms
            .iter()
            .try_for_each(|(period, column, coefficient)| {
                let columns = self.periods.get(*period).map_or(0, |p| p.columns.len());
                require(*column < columns, "names a column that doesn't exist")?;
                require(is_sane(coefficient), BAD_NUMBER)
            })
    }
}

fn check_period(period: &Period, start: Option<Timestamp>) -> Result<(), &'static str> {
    let columns = &period.columns;
    require(
        Some(period.start) == start && period.start.subsec_nanosecond() == 0,
        "doesn't start on a whole second, 15 minutes after the one before",
    )?;
    require(
        columns.len() >= 2 && columns[..2] == ["p_mw", "q_mvar"],
        "must have p_mw and q_mvar as its first columns",
    )?;
    require(
        columns.len() <= MAX_COLUMNS && columns.iter().all(|name| is_name(name)),
        "may have 32 columns at most, with names of 1 to 255 bytes",
    )?;
    require(!period.facets.is_empty(), "has no facets")?;
    require(
        period.facets.columns() == columns.len() && period.outer.columns() == 2,
        "has facets that don't match its columns",
    )?;
    let errors = [period.error_mva, period.tolerance_mva.unwrap_or(0.0)];
    let misses = period.miss.unwrap_or_default().numbers();
    let numbers = [
        &period.plan[..],
        &errors,
        &misses,
        period.facets.values(),
        period.outer.values(),
    ];
    require(numbers.into_iter().all(are_sane), BAD_NUMBER)?;
    require(
        errors.iter().chain(&misses).all(|error| *error >= 0.0),
        "has a negative error, tolerance or miss",
    )
}

fn require(holds: bool, cause: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(cause) }
}

fn is_sane(number: &f64) -> bool {
    number.abs() <= MAX_MAGNITUDE
}

/// It doesn't stop at the first that fails, so that it vectorises.
fn are_sane(numbers: &[f64]) -> bool {
    numbers.iter().fold(true, |all, x| all & is_sane(x))
}

fn is_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
}
