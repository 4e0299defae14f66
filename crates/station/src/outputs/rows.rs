//! Renders device outputs as CSV and JSON.
//!
//! A large area's day is 100,000 rows, written twice. So ids and times are rendered once, and each
//! output once for both files, with no branch that depends on it.

use std::io;

use grid::Complex;
use grid::lanes::dispatch;
use grid::table::Writer;
use jiff::Timestamp;

/// Outputs are written to the milliwatt, so the rounding of every device in every period stays far
/// below what an exchange or a store may miss by.
const STEPS_PER_MW: u64 = 1_000_000_000;
/// Text is copied in pieces of this size, and the next overwrites what is left over.
const PIECE: usize = 16;
/// The room that a number or a time needs, with what follows it.
const MOST_NUMBER: usize = 2 * PIECE;
const MOST_TIME: usize = 3 * PIECE;

pub struct Rows {
    /// Each device's id as CSV, between commas.
    ids: Vec<Text>,
    table: Vec<u8>,
    json: Vec<u8>,
}

impl Rows {
    pub fn new(devices: &[String]) -> io::Result<Self> {
        let cell = |id: &String| {
            if id.starts_with(char::is_alphanumeric) && !id.contains([',', '"', '\n', '\r']) {
                return Ok(Text::new([b",", id.as_bytes(), b","].concat()));
            }
            let row = Writer::new(Vec::new(), &[id])?.finish()?;
            Ok(Text::new([b",", &row[..row.len() - 1], b","].concat()))
        };
        let ids: Vec<Text> = devices.iter().map(cell).collect::<io::Result<_>>()?;
        let row = |id: &Text| MOST_TIME + id.padded.len() + 2 * MOST_NUMBER;
        Ok(Self {
            table: vec![0; ids.iter().map(row).sum()],
            json: vec![0; (ids.len() + 1) * 2 * MOST_NUMBER],
            ids,
        })
    }

    /// The most bytes that a period takes in each form, if no device gives 10 MW.
    pub fn usual_most(&self) -> [usize; 2] {
        let pair = "-0.123456789,-0.123456789".len();
        let row = |id: &Text| "2000-01-01T00:00:00Z\n".len() + id.length + pair;
        [
            self.ids.iter().map(row).sum(),
            (self.ids.len() + 1) * (pair + 3),
        ]
    }

    /// One period's rows of the table, and its list in JSON after a comma.
    pub fn render(&mut self, time: Timestamp, outputs: &[Complex]) -> [&[u8]; 2] {
        let (time, ids) = (Text::new(time.to_string().into()), &self.ids);
        let (table, json) = (&mut self.table[..], &mut self.json[..]);
        dispatch!(_simd => {
            let (mut table, mut json) = (Pen(table, 0), Pen(json, 0));
            json.put(*b",[", 2);
            for (id, output) in ids.iter().zip(outputs) {
                let (p, q) = (Number::new(output.re), Number::new(output.im));
                table.text(&time);
                table.text(id);
                table.pair(p, q);
                table.put(*b"\n", 1);
                json.put(*b"[", 1);
                json.pair(p, q);
                json.put(*b"],", 2);
            }
            json.1 -= usize::from(json.1 > 2);
            json.put(*b"]", 1);
            [table.written(), json.written()]
        })
    }
}

struct Text {
    padded: Vec<u8>,
    length: usize,
}

impl Text {
    fn new(mut padded: Vec<u8>) -> Self {
        let length = padded.len();
        padded.resize(length.next_multiple_of(PIECE), 0);
        Self { padded, length }
    }
}

#[derive(Clone, Copy)]
struct Number {
    is_negative: bool,
    tens: u64,
    /// The units, a place for the point, and the decimals: one to a byte, with the first in the lowest.
    digits: u128,
}

impl Number {
    #[inline(always)]
    fn new(mw: f64) -> Self {
        let steps = (mw.abs() * STEPS_PER_MW as f64 + 0.5) as i64 as u64;
        let (whole, fraction) = (steps / STEPS_PER_MW, steps % STEPS_PER_MW);
        Self {
            is_negative: (mw < 0.0) & (steps > 0),
            tens: whole / 10,
            digits: u128::from(whole % 10)
                | u128::from(fraction / 100_000_000) << 16
                | u128::from(eight_digits(fraction % 100_000_000)) << 24,
        }
    }
}

/// A number's decimal digits, one to a byte, with the first in the lowest. It splits all parts of
/// the word at once: in fours, in pairs, then singly.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x7f_0000_007f;
    let pairs = hundreds | ((fours - 100 * hundreds) << 16);
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((pairs - 10 * tens) << 8)
}

/// Room for text, and how much of it is written.
struct Pen<'a>(&'a mut [u8], usize);

impl<'a> Pen<'a> {
    /// Only the first `length` bytes count.
    #[inline(always)]
    fn put<const N: usize>(&mut self, bytes: [u8; N], length: usize) {
        self.0[self.1..][..N].copy_from_slice(&bytes);
        self.1 += length;
    }

    #[inline(always)]
    fn text(&mut self, text: &Text) {
        let end = self.1 + text.length;
        for &piece in text.padded.as_chunks::<PIECE>().0 {
            self.put(piece, PIECE);
        }
        self.1 = end;
    }

    /// With no zeros at its end, and no point if nothing follows it.
    #[inline(always)]
    fn number(
        &mut self,
        Number {
            is_negative,
            tens,
            digits,
        }: Number,
    ) {
        self.put(*b"-", is_negative.into());
        if tens > 0 {
            self.text(&Text::new(tens.to_string().into()));
        }
        let length = (PIECE - digits.leading_zeros() as usize / 8).max(1);
        self.put(
            (digits | u128::from_le_bytes(*b"0.00000000000000")).to_le_bytes(),
            length,
        );
    }

    #[inline(always)]
    fn pair(&mut self, p: Number, q: Number) {
        self.number(p);
        self.put(*b",", 1);
        self.number(q);
    }

    fn written(self) -> &'a [u8] {
        &self.0[..self.1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_written_as_the_library_would() {
        for index in 1..200_000_i64 {
            let mw = (index.pow(3) % 10_i64.pow(1 + index as u32 % 13)) as f64 / -1e9 - 1e-9;
            let mut room = [0; MOST_NUMBER];
            let mut pen = Pen(&mut room, 0);
            pen.number(Number::new(mw));
            let text = pen.written();
            let expected = format!("{mw:.9}");
            assert_eq!(
                text,
                expected
                    .trim_end_matches('0')
                    .trim_end_matches('.')
                    .as_bytes()
            );
        }
    }
}
