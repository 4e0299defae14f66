//! The profiles that scale loads and plans, one row a period.

use jiff::Timestamp;

/// A table of consecutive periods.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// When the first row's period starts.
    pub start: Timestamp,
    /// The number of rows.
    pub periods: usize,
    pub names: Vec<String>,
    /// One series for each name.
    pub columns: Vec<Vec<f64>>,
}

impl Forecast {
    /// Reads a `profiles.csv`. `file` names it in messages.
    pub fn parse(file: &str, _bytes: &[u8]) -> crate::Result<Self> {
        Err(crate::Error::new(file, "", "not built yet"))
    }

    /// The profile `name` for `periods` periods from `start`, or `None` if there is no such profile.
    pub fn series(
        &self,
        name: &str,
        _start: Timestamp,
        _periods: usize,
    ) -> crate::Result<Option<&[f64]>> {
        Err(crate::Error::new(name, "", "not built yet"))
    }
}
