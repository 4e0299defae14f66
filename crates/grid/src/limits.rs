//! The most input that the readers accept. All are far above real use.

use crate::Error;

/// Any file. pandapower's can be this large, since they may hold a year of profiles.
pub const FILE_BYTES: usize = 256 << 20;
pub const CSV_BYTES: usize = 64 << 20;
pub const MATPOWER_BYTES: usize = 32 << 20;
pub const TOML_BYTES: usize = 1 << 20;
pub const BUSES: usize = 100_000;
pub const BRANCHES: usize = 200_000;
pub const DEVICES: usize = 200_000;
/// Columns of a CSV file.
pub const COLUMNS: usize = 50_000;
/// Columns of a pandapower table that is modelled.
pub const ELEMENT_COLUMNS: usize = 500;
/// Periods of one day: a week.
pub const PERIODS: usize = 672;
/// Brackets within brackets, in a MATPOWER case.
pub const NESTING: usize = 64;
/// Numbers that a MATPOWER case's statements may compute or copy in all.
pub const COMPUTED_NUMBERS: usize = 20_000_000;
/// Cells of one CSV file or pandapower table.
pub const CELLS: usize = 20_000_000;
/// Statements of a MATPOWER case.
pub const STATEMENTS: usize = 200_000;
/// Multiplications in factoring the admittance matrix, which only loops need.
pub const ELIMINATION_WORK: usize = 5_000_000;
/// The size of a rating, a profile's value or any other figure of a device.
pub const MAGNITUDE: f64 = 1e9;
/// Wider voltage limits are narrowed to these.
pub const VOLTAGE: [f64; 2] = [0.5, 1.5];
/// Converters write 9900 MVA, or 99999 kA, for no rating.
pub(crate) const PLACEHOLDER_MVA: f64 = 9000.0;

pub(crate) fn exceeded(file: &str, limit: usize, what: &str) -> Error {
    Error::new(file, "", format!("it is past the limit of {limit} {what}"))
}

/// From here up, a bus may be the transmission grid's, and a transformer's taps move under load.
pub(crate) const HIGH_KILOVOLTS: f64 = 60.0;
/// Low voltage ends here.
pub(crate) const LOW_KILOVOLTS: f64 = 1.0;

/// Whether each of a bus's voltage limits is tighter than [`VOLTAGE`].
pub(crate) fn are_real([v_min, v_max]: [f64; 2]) -> [bool; 2] {
    [v_min > VOLTAGE[0], v_max < VOLTAGE[1]]
}
