//! Numbers with a decimal point or a decimal comma.
//!
//! `1,234` and `1.234` may each be a fraction or a thousand. Such a cell is read as a fraction only
//! when the rest of the file shows which mark it uses.

use crate::limits;

/// Which marks are known to be this file's decimal mark.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Marks {
    point: bool,
    comma: bool,
}

/// Whether the cell could be digits grouped in thousands by `mark`.
fn could_be_grouped(cell: &str, mark: char) -> bool {
    let digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    cell.trim_start_matches(['+', '-'])
        .split_once(mark)
        .is_some_and(|(head, tail)| {
            (1..=3).contains(&head.len())
                && tail.len() == 3
                && !head.starts_with('0')
                && digits(head)
                && digits(tail)
        })
}

pub(crate) fn parse(cell: &str) -> Option<f64> {
    cell.parse()
        .or_else(|_| {
            cell.replacen(',', ".", 1)
                .replacen('\u{2212}', "-", 1)
                .parse()
        })
        .ok()
}

impl Marks {
    pub fn of<'a>(cells: impl Iterator<Item = &'a str>, delimiter: u8) -> Self {
        let shows = |cell: &str, mark| {
            cell.contains(mark) && !could_be_grouped(cell, mark) && parse(cell).is_some()
        };
        let (mut point, mut comma) = (false, false);
        for cell in cells {
            point = point || shows(cell, '.');
            comma = comma || shows(cell, ',');
        }
        Self {
            // Commas between cells suggest a point, unless a cell in quotes shows otherwise.
            point: (point || delimiter == b',') && !comma,
            comma: comma && !point,
        }
    }

    /// Fails with the end of a sentence that begins by quoting the cell.
    pub fn read(self, cell: &str) -> Result<f64, &'static str> {
        if (!self.point && could_be_grouped(cell, '.'))
            || (!self.comma && could_be_grouped(cell, ','))
        {
            return Err(
                "which could be a fraction or thousands: add a zero, or drop the separator",
            );
        }
        match parse(cell) {
            Some(number) if number.abs() <= limits::MAGNITUDE => Ok(number),
            Some(number) if number.is_finite() => Err("which is past the limit of 1e9"),
            _ => Err("which isn't a number"),
        }
    }
}
