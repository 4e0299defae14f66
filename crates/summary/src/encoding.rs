//! The binary form of a summary, which the registry stores and addresses by its digest.
//!
//! It is lossless. Each column of a period's facets is packed on its own, so a producer that
//! rounds a column inwards to multiples of a power of two makes it several times smaller.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::table::{MISSHAPEN, Table};
use crate::{
    DecodeError, Digest, JsonFormat, Link, MAX_COLUMNS, MAX_PERIODS, Miss, Period, Quality, Summary,
};

pub const MAX_SUMMARY_BYTES: usize = 4_000_000;
/// Equal numbers pack into almost nothing, so their count needs a limit of its own.
const MAX_NUMBERS: usize = 1_000_000;
/// A long summary may have this many for each period instead. One with four classes of store has 1,500.
const MAX_NUMBERS_EACH: usize = 4_000;

/// What stands before and after a [`StoredSummary`].
#[derive(Clone, Copy)]
struct Form {
    /// The digest of its proof comes first.
    names_proof: bool,
    /// A table of each period's [`Miss`] comes last.
    has_misses: bool,
}

impl Form {
    const FIRST_VERSION: u8 = 2;

    fn envelope(self) -> Envelope {
        Envelope {
            magic: *b"FGSM",
            version: Self::FIRST_VERSION
                + u8::from(self.names_proof)
                + 2 * u8::from(self.has_misses),
        }
    }

    /// By the version that the bytes give. Opening them shows whether they are of it.
    fn of(bytes: &[u8]) -> Self {
        let version = bytes
            .get(4)
            .map_or(0, |it| it.saturating_sub(Self::FIRST_VERSION));
        Self {
            names_proof: version & 1 != 0,
            has_misses: version & 2 != 0,
        }
    }

    fn open<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, DecodeError> {
        match self.names_proof {
            true => Ok(self.envelope().open::<(Digest, T)>(bytes)?.1),
            false => self.envelope().open(bytes),
        }
    }
}

/// A summary whose tables are still packed.
#[derive(Serialize, Deserialize)]
pub struct StoredSummary<'a> {
    area: String,
    quality: Quality,
    interface_voltage_pu: [f64; 2],
    #[serde(borrow)]
    pub(crate) periods: Vec<StoredPeriod<'a>>,
    /// Each link's number of terms, and its `max`.
    pub(crate) links: Table<'a>,
    /// Every link's terms, end to end.
    pub(crate) terms: Table<'a>,
    #[serde(skip)]
    misses: Option<Table<'a>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPeriod<'a> {
    start_s: i64,
    plan: [f64; 2],
    /// Empty if they are the last period's.
    columns: Vec<String>,
    #[serde(borrow)]
    pub facets: Table<'a>,
    outer: Table<'a>,
    error_mva: f64,
    tolerance_mva: Option<f64>,
}

/// A summary that has been packed, for a caller that needs both of its forms.
#[derive(Clone, Debug)]
pub struct Encoded(Vec<u8>);

impl Encoded {
    pub fn new(summary: &Summary) -> Self {
        Self(summary.encode())
    }

    /// Of what [`Summary::encode`] gives.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.0)
    }

    /// As [`Summary::encode_naming`].
    pub fn naming(&self, proof: Digest) -> Vec<u8> {
        let plain = Form::of(&self.0);
        let contents = plain
            .envelope()
            .contents(&self.0)
            .expect("it was sealed here");
        let naming = Form {
            names_proof: true,
            ..plain
        };
        [&naming.envelope().seal(&proof), contents].concat()
    }
}

impl Summary {
    /// Encodes a summary that passes [`Summary::validate`]. Its evidence names these bytes.
    pub fn encode(&self) -> Vec<u8> {
        let stored = self.stored();
        let envelope = Form {
            names_proof: false,
            has_misses: stored.misses.is_some(),
        }
        .envelope();
        match &stored.misses {
            Some(misses) => envelope.seal(&(&stored, misses)),
            None => envelope.seal(&stored),
        }
    }

    /// The form that the registry takes. `proof` is a digest of its evidence and its inputs.
    pub fn encode_naming(&self, proof: Digest) -> Vec<u8> {
        Encoded::new(self).naming(proof)
    }

    /// The digest that [`Self::encode_naming`] was given, if these bytes are of that form.
    pub fn named_proof(bytes: &[u8]) -> Option<Digest> {
        let form = Some(Form::of(bytes)).filter(|it| it.names_proof)?;
        Some(Digest(
            *form.envelope().contents(bytes).ok()?.first_chunk()?,
        ))
    }

    fn stored(&self) -> StoredSummary<'static> {
        let mut last_columns = &[][..];
        let periods = self.periods.iter().map(|period| {
            let is_new = std::mem::replace(&mut last_columns, &period.columns) != period.columns;
            StoredPeriod {
                start_s: period.start.as_second(),
                plan: period.plan,
                columns: if is_new {
                    period.columns.clone()
                } else {
                    Vec::new()
                },
                facets: Table::of_facets(&period.facets),
                outer: Table::of_facets(&period.outer),
                error_mva: period.error_mva,
                tolerance_mva: period.tolerance_mva,
            }
        });
        let links = self.links.iter();
        let heads = (links.clone()).map(|link| [link.terms.len() as f64, link.max]);
        let terms = links.flat_map(|link| &link.terms);
        let terms = terms.map(|&(period, column, a)| [period as f64, column as f64, a]);
        let misses = self.periods.iter().filter_map(|it| it.miss);
        let misses = Vec::from_iter(misses.flat_map(Miss::numbers));
        StoredSummary {
            misses: (!misses.is_empty()).then(|| Table::new(&misses, Miss::NUMBERS)),
            area: self.area.clone(),
            quality: self.quality,
            interface_voltage_pu: self.interface_voltage_pu,
            periods: periods.collect(),
            links: Table::new(heads.collect::<Vec<_>>().as_flattened(), 2),
            terms: Table::new(terms.collect::<Vec<_>>().as_flattened(), 3),
        }
    }

    /// Decodes and validates untrusted bytes, in bounded time and memory.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let stored = StoredSummary::open(bytes)?;
        let summary = Self {
            format: JsonFormat,
            area: stored.area,
            quality: stored.quality,
            interface_voltage_pu: stored.interface_voltage_pu,
            periods: periods(stored.periods, stored.misses)?,
            links: links(&stored.links, &stored.terms)?,
        };
        summary.validate()?;
        Ok(summary)
    }
}

impl<'a> StoredSummary<'a> {
    /// It bounds the time and memory that unpacking can take, and validates nothing else.
    pub fn open(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_SUMMARY_BYTES {
            return Err(DecodeError::TooLarge(bytes.len()));
        }
        let form = Form::of(bytes);
        let stored: Self = if form.has_misses {
            let (stored, misses) = form.open(bytes)?;
            Self {
                misses: Some(misses),
                ..stored
            }
        } else {
            form.open(bytes)?
        };
        stored.check_size().map(|()| stored)
    }

    pub fn area(&self) -> &str {
        &self.area
    }

    /// The first period's `plan` and `tolerance_mva`.
    pub fn first_plan(&self) -> Option<([f64; 2], Option<f64>)> {
        self.periods.first().map(|it| (it.plan, it.tolerance_mva))
    }

    fn check_size(&self) -> Result<(), DecodeError> {
        let of_periods = self.periods.iter().flat_map(|p| [&p.facets, &p.outer]);
        let tables = of_periods
            .chain([&self.links, &self.terms])
            .chain(&self.misses);
        let most = MAX_NUMBERS.max(MAX_NUMBERS_EACH * self.periods.len().min(MAX_PERIODS));
        if tables.map(Table::numbers).fold(0, usize::saturating_add) > most {
            return Err(DecodeError::Malformed(
                "they hold over a million numbers, and over 4,000 a period",
            ));
        }
        let name_bytes = |period: &StoredPeriod| period.columns.iter().map(String::len).sum();
        let most_name_bytes = self.periods.iter().map(name_bytes).fold(0, usize::max);
        if self.periods.len() > MAX_PERIODS || most_name_bytes > MAX_COLUMNS * usize::from(u8::MAX)
        {
            return Err(DecodeError::Malformed(
                "they hold too many periods or columns",
            ));
        }
        Ok(())
    }
}

fn periods(stored: Vec<StoredPeriod>, misses: Option<Table>) -> Result<Vec<Period>, DecodeError> {
    let misses = misses.map(|it| it.values(Miss::NUMBERS)).transpose()?;
    if misses
        .as_ref()
        .is_some_and(|it| it.len() != Miss::NUMBERS * stored.len())
    {
        return Err(MISSHAPEN);
    }
    let mut misses = misses.iter().flat_map(|it| it.as_chunks().0);
    let mut columns = Vec::new();
    let period = |stored: StoredPeriod| {
        if !stored.columns.is_empty() {
            columns = stored.columns;
        }
        Ok(Period {
            start: Timestamp::from_second(stored.start_s)
                .map_err(|_| DecodeError::Malformed("a time is out of range"))?,
            plan: stored.plan,
            facets: stored.facets.facets(columns.len())?,
            outer: stored.outer.facets(2)?,
            columns: columns.clone(),
            error_mva: stored.error_mva,
            tolerance_mva: stored.tolerance_mva,
            miss: misses.next().copied().map(Miss::from_numbers),
        })
    };
    stored.into_iter().map(period).collect()
}

fn links(heads: &Table, terms: &Table) -> Result<Vec<Link>, DecodeError> {
    let (heads, terms) = (heads.values(2)?, terms.values(3)?);
    let mut terms: &[[f64; 3]] = terms.as_chunks().0;
    let link = |&[count, max]: &[f64; 2]| {
        let own = terms.split_off(..count as usize).ok_or(MISSHAPEN)?;
        let term = |&[period, column, a]: &[f64; 3]| (period as usize, column as usize, a);
        let terms = own.iter().map(term).collect();
        Ok(Link { terms, max })
    };
    heads.as_chunks().0.iter().map(link).collect()
}
