//! Rows of numbers, packed column by column.

use serde::{Deserialize, Serialize};

use crate::packing::Packed;
use crate::{DecodeError, Facets};

#[derive(Serialize, Deserialize)]
pub struct Table<'a> {
    rows: usize,
    #[serde(borrow)]
    columns: Vec<Packed<'a>>,
}

pub const MISSHAPEN: DecodeError = DecodeError::Malformed("a table has the wrong shape");

impl Table<'_> {
    /// Takes rows of `width` numbers, laid end to end.
    pub fn new(values: &[f64], width: usize) -> Self {
        let mut numbers = Vec::new();
        let column = |index: usize| {
            numbers.clear();
            numbers.extend(values.chunks_exact(width).map(|row| row[index]));
            Packed::new(&numbers)
        };
        Self {
            rows: values.len() / width,
            columns: (0..width).map(column).collect(),
        }
    }

    pub fn of_facets(facets: &Facets) -> Self {
        Self::new(facets.values(), facets.columns() + 1)
    }

    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// How many it holds. Check that before unpacking any.
    pub fn numbers(&self) -> usize {
        self.rows.saturating_mul(self.width())
    }

    pub fn values(&self, width: usize) -> Result<Vec<f64>, DecodeError> {
        if self.columns.len() != width {
            return Err(MISSHAPEN);
        }
        let mut values = vec![0.0; self.rows * width];
        for (index, column) in self.columns.iter().enumerate() {
            column.unpack_into(values.get_mut(index..).unwrap_or_default(), width)?;
        }
        Ok(values)
    }

    /// Fills `sums` with each row's product with `weights`, which has one for each column.
    pub fn products(
        &self,
        weights: impl Iterator<Item = f64>,
        sums: &mut Vec<f64>,
    ) -> Result<(), DecodeError> {
        sums.clear();
        sums.resize(self.rows, 0.0);
        for (column, weight) in self.columns.iter().zip(weights) {
            column.unpack(sums, 1, |sum, number| *sum += number * weight)?;
        }
        Ok(())
    }

    pub fn facets(&self, columns: usize) -> Result<Facets, DecodeError> {
        Ok(Facets::from_values(columns, self.values(columns + 1)?))
    }
}
