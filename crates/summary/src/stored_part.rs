//! A schedule's parts as they are stored. Every bit comes back, since the schedule's ID covers it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::{MISSHAPEN, Table};
use crate::{Basis, DecodeError, Part};

/// Equal numbers pack into almost nothing, so their count needs a limit of its own.
const MAX_NUMBERS: usize = 32_000_000;

#[derive(Serialize, Deserialize)]
pub struct StoredPart<'a> {
    area: String,
    basis: Basis,
    ties: BTreeMap<String, String>,
    #[serde(borrow)]
    setpoints: Setpoints<'a>,
}

#[derive(Serialize, Deserialize)]
enum Setpoints<'a> {
    Packed(#[serde(borrow)] Table<'a>),
    /// For periods of unequal widths, and numbers that packing would change.
    Plain(Vec<Vec<f64>>),
}

impl StoredPart<'_> {
    pub fn new(part: &Part) -> Self {
        let (periods, numbers) = (&part.setpoints, part.setpoints.concat());
        let width = periods.first().map_or(0, Vec::len);
        let is_kept = |x: &f64| x.is_finite() && x.to_bits() != (-0.0_f64).to_bits();
        let is_even = width >= 2 && periods.iter().all(|it| it.len() == width);
        Self {
            area: part.area.clone(),
            basis: part.basis,
            ties: part.ties.clone(),
            setpoints: match is_even && numbers.iter().all(is_kept) {
                true => Setpoints::Packed(Table::new(&numbers, width)),
                false => Setpoints::Plain(periods.clone()),
            },
        }
    }

    pub fn unpack_all(parts: Vec<Self>) -> Result<Vec<Part>, DecodeError> {
        let numbers = parts.iter().map(|part| match &part.setpoints {
            Setpoints::Packed(table) => table.numbers(),
            Setpoints::Plain(_) => 0,
        });
        if numbers.fold(0, usize::saturating_add) > MAX_NUMBERS {
            return Err(DecodeError::Malformed("they hold over 32 million numbers"));
        }
        parts.into_iter().map(Self::unpack).collect()
    }

    fn unpack(self) -> Result<Part, DecodeError> {
        let setpoints = match self.setpoints {
            Setpoints::Plain(periods) => periods,
            Setpoints::Packed(table) if table.width() < 2 => return Err(MISSHAPEN),
            Setpoints::Packed(table) => {
                let numbers = table.values(table.width())?;
                numbers.chunks(table.width()).map(Vec::from).collect()
            }
        };
        Ok(Part {
            area: self.area,
            basis: self.basis,
            ties: self.ties,
            setpoints,
        })
    }
}
