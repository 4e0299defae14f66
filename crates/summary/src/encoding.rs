//! The binary form of a summary, which the registry stores and addresses by its digest.
//!
//! It is lossless and little-endian. A list of numbers takes four bytes each where every one is
//! exactly an `f32`, so a producer that rounds inwards to `f32` halves its size.

use bytes::{Buf, BufMut};
use jiff::Timestamp;

use crate::{
    Facets, Invalid, JsonFormat, Link, MAX_COLUMNS, MAX_PERIODS, Period, Quality, Summary,
};

pub const MAX_SUMMARY_BYTES: usize = 4_000_000;
const MAGIC: [u8; 4] = *b"FGSM";
const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("the summary has {0} bytes, and the limit is {MAX_SUMMARY_BYTES}")]
    TooLarge(usize),
    #[error("format {0} needs a newer flexgate")]
    Version(u8),
    #[error("the bytes are malformed: {0}")]
    Malformed(&'static str),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

const CUT_SHORT: DecodeError = DecodeError::Malformed("they end too soon");

impl From<bytes::TryGetError> for DecodeError {
    fn from(_: bytes::TryGetError) -> Self {
        CUT_SHORT
    }
}

impl Summary {
    /// Encodes a summary that passes [`Summary::validate`].
    pub fn encode(&self) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        out.put_u8(VERSION);
        put_name(&mut out, &self.area);
        out.put_u8(u8::from(self.quality == Quality::Full));
        put_numbers(&mut out, &self.interface_voltage_pu);
        out.put_u32_le(self.periods.len() as u32);
        for period in &self.periods {
            put_period(&mut out, period);
        }
        out.put_u32_le(self.links.len() as u32);
        for link in &self.links {
            put_link(&mut out, link);
        }
        out
    }

    /// Decodes and validates untrusted bytes, in time and memory proportional to their length.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_SUMMARY_BYTES {
            return Err(DecodeError::TooLarge(bytes.len()));
        }
        let input = &mut bytes;
        expect_format(input, MAGIC, VERSION)?;
        let summary = Self {
            format: JsonFormat,
            area: get_name(input)?,
            quality: match input.try_get_u8()? {
                0 => Quality::Coarse,
                1 => Quality::Full,
                _ => return Err(DecodeError::Malformed("the quality is unknown")),
            },
            interface_voltage_pu: get_numbers(input)?.try_into().map_err(|_| MISCOUNTED)?,
            periods: get_list(input, MAX_PERIODS, get_period)?,
            links: get_list(input, usize::MAX, get_link)?,
        };
        if !input.is_empty() {
            return Err(DecodeError::Malformed("they go on past the end"));
        }
        summary.validate()?;
        Ok(summary)
    }
}

const MISCOUNTED: DecodeError = DecodeError::Malformed("a list has the wrong length");

pub(crate) fn expect_format(
    input: &mut &[u8],
    magic: [u8; 4],
    version: u8,
) -> Result<(), DecodeError> {
    if take(input, magic.len())? != magic {
        return Err(DecodeError::Malformed("they are of another kind"));
    }
    match input.try_get_u8()? {
        found if found == version => Ok(()),
        found => Err(DecodeError::Version(found)),
    }
}

fn put_period(out: &mut Vec<u8>, period: &Period) {
    out.put_i64_le(period.start.as_second());
    let mut scalars = vec![period.plan[0], period.plan[1], period.error_mva];
    scalars.extend(period.tolerance_mva);
    put_numbers(out, &scalars);
    out.put_u32_le(period.columns.len() as u32);
    for name in &period.columns {
        put_name(out, name);
    }
    put_numbers(out, period.facets.values());
    put_numbers(out, period.outer.values());
}

fn get_period(input: &mut &[u8]) -> Result<Period, DecodeError> {
    let start = Timestamp::from_second(input.try_get_i64_le()?)
        .map_err(|_| DecodeError::Malformed("a time is out of range"))?;
    let (plan, error_mva, tolerance_mva) = match get_numbers(input)?[..] {
        [p, q, error] => ([p, q], error, None),
        [p, q, error, tolerance] => ([p, q], error, Some(tolerance)),
        _ => return Err(MISCOUNTED),
    };
    let columns = get_list(input, MAX_COLUMNS, get_name)?;
    Ok(Period {
        start,
        plan,
        facets: get_facets(input, columns.len())?,
        outer: get_facets(input, 2)?,
        columns,
        error_mva,
        tolerance_mva,
    })
}

fn get_facets(input: &mut &[u8], columns: usize) -> Result<Facets, DecodeError> {
    let values = get_numbers(input)?;
    if values.len() % (columns + 1) != 0 {
        return Err(MISCOUNTED);
    }
    Ok(Facets::from_values(columns, values))
}

fn put_link(out: &mut Vec<u8>, link: &Link) {
    out.put_f64_le(link.max);
    let coefficients: Vec<f64> = link.terms.iter().map(|term| term.2).collect();
    put_numbers(out, &coefficients);
    for &(period, column, _) in &link.terms {
        out.put_u16_le(period as u16);
        out.put_u8(column as u8);
    }
}

fn get_link(input: &mut &[u8]) -> Result<Link, DecodeError> {
    let max = input.try_get_f64_le()?;
    let terms = get_numbers(input)?
        .into_iter()
        .map(|a| {
            Ok((
                input.try_get_u16_le()?.into(),
                input.try_get_u8()?.into(),
                a,
            ))
        })
        .collect::<Result<_, DecodeError>>()?;
    Ok(Link { terms, max })
}

fn put_numbers(out: &mut Vec<u8>, numbers: &[f64]) {
    let narrow = numbers.iter().all(|&x| f64::from(x as f32) == x);
    out.put_u32_le(numbers.len() as u32);
    if narrow {
        out.put_u8(4);
        out.extend(numbers.iter().flat_map(|&x| (x as f32).to_le_bytes()));
    } else {
        out.put_u8(8);
        out.extend(numbers.iter().flat_map(|x| x.to_le_bytes()));
    }
}

fn get_numbers(input: &mut &[u8]) -> Result<Vec<f64>, DecodeError> {
    let count = input.try_get_u32_le()? as usize;
    let width = input.try_get_u8()?;
    let bytes = take(input, count.saturating_mul(width.into()))?;
    match width {
        4 => Ok(from_chunks(bytes, |x| f32::from_le_bytes(x).into())),
        8 => Ok(from_chunks(bytes, f64::from_le_bytes)),
        _ => Err(DecodeError::Malformed("a number has an unknown width")),
    }
}

fn from_chunks<const N: usize>(bytes: &[u8], read: impl Fn([u8; N]) -> f64) -> Vec<f64> {
    bytes.as_chunks().0.iter().copied().map(read).collect()
}

fn put_name(out: &mut Vec<u8>, name: &str) {
    out.put_u8(name.len() as u8);
    out.put_slice(name.as_bytes());
}

fn get_name(input: &mut &[u8]) -> Result<String, DecodeError> {
    let length = input.try_get_u8()?;
    String::from_utf8(take(input, length.into())?.to_vec())
        .map_err(|_| DecodeError::Malformed("a name is not UTF-8"))
}

fn get_list<T>(
    input: &mut &[u8],
    limit: usize,
    get: fn(&mut &[u8]) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let count = input.try_get_u32_le()? as usize;
    if count > limit {
        return Err(DecodeError::Malformed("it has too many periods or columns"));
    }
    (0..count).map(|_| get(input)).collect()
}

fn take<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
    input.split_off(..length).ok_or(CUT_SHORT)
}
