//! Rows of equal width in one piece of memory, and the turn from one use of lanes to the other.
//!
//! Facets go a period to a lane, since areas differ in how many they have. All else goes an area to
//! a lane, since links join the periods.

use std::ops::{Index, IndexMut, Range};

use crate::lanes::*;

#[derive(Clone, Default)]
pub struct Table<T = F64s> {
    rows: usize,
    width: usize,
    pub cells: Vec<T>,
}

impl<T> Table<T> {
    pub fn from_fn(rows: usize, width: usize, mut cell: impl FnMut(usize, usize) -> T) -> Self {
        let mut cells = Vec::with_capacity(rows * width);
        for row in 0..rows {
            cells.extend((0..width).map(|column| cell(row, column)));
        }
        Self { rows, width, cells }
    }

    pub fn zero(rows: usize, width: usize) -> Self
    where
        T: Clone + Default,
    {
        let cells = vec![T::default(); rows * width];
        Self { rows, width, cells }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = [T];

    #[inline(always)]
    fn index(&self, row: usize) -> &[T] {
        &self.cells[row * self.width..][..self.width]
    }
}

impl<T> IndexMut<usize> for Table<T> {
    #[inline(always)]
    fn index_mut(&mut self, row: usize) -> &mut [T] {
        &mut self.cells[row * self.width..][..self.width]
    }
}

impl Table {
    /// Each area's rows, an area to a lane.
    pub fn of_areas(areas: &[&Table<f64>]) -> Self {
        let mut table = Self::zero(areas[0].rows, areas[0].width);
        for (index, cell) in table.cells.iter_mut().enumerate() {
            for (lane, area) in cell.0.iter_mut().zip(areas) {
                *lane = area.cells[index];
            }
        }
        table
    }

    pub fn lane(&self, lane: usize) -> Table<f64> {
        Table::from_fn(self.rows, self.width, |row, column| {
            self[row][column].0[lane]
        })
    }

    /// One area's leading columns, a period to a lane.
    pub fn of_periods(area: &Table<f64>, width: usize) -> Self {
        let mut batches = Self::zero(area.rows.div_ceil(LANES), width);
        for period in 0..area.rows {
            for (cell, value) in batches[period / LANES].iter_mut().zip(&area[period]) {
                cell.0[period % LANES] = *value;
            }
        }
        batches
    }

    /// Sets each period's leading columns to these of the areas' batches. An empty area gives zeros.
    pub fn read_areas(&mut self, areas: &[Table], columns: Range<usize>) {
        dispatch!(simd => {
            for first in (0..self.rows).step_by(LANES) {
                let sources: [&[F64s]; LANES] = std::array::from_fn(|lane| {
                    let area = areas.get(lane).filter(|area| area.rows > 0);
                    area.map_or(&[][..], |area| &area[first / LANES][columns.clone()])
                });
                for column in 0..columns.len() {
                    let mut rows = [zero(simd); LANES];
                    for (row, source) in rows.iter_mut().zip(sources) {
                        *row = source.get(column).unwrap_or(&F64s::ZERO).load(simd);
                    }
                    for (period, row) in (first..self.rows).zip(transposed(rows)) {
                        self[period][column].store(row);
                    }
                }
            }
        });
    }

    /// The reverse: the periods' leading columns, as batches for each of the first areas.
    pub fn by_area(&self, areas: usize, width: usize) -> Vec<Table> {
        let mut tables = vec![Self::zero(self.rows.div_ceil(LANES), width); areas];
        dispatch!(simd => {
            for first in (0..self.rows).step_by(LANES) {
                for column in 0..width {
                    let mut rows = [zero(simd); LANES];
                    for (row, period) in rows.iter_mut().zip(first..self.rows) {
                        *row = self[period][column].load(simd);
                    }
                    for (table, row) in tables.iter_mut().zip(transposed(rows)) {
                        table[first / LANES][column].store(row);
                    }
                }
            }
        });
        tables
    }
}

/// Lists of any lengths, in one piece of memory.
pub struct Lists<T> {
    ends: Vec<u32>,
    pub items: Vec<T>,
}

impl<T> Lists<T> {
    pub fn new(lists: impl IntoIterator<Item = impl IntoIterator<Item = T>>) -> Self {
        let (mut ends, mut items) = (vec![0], Vec::new());
        for list in lists {
            items.extend(list);
            ends.push(items.len() as u32);
        }
        Self { ends, items }
    }

    /// Where a list lies among the items.
    #[inline(always)]
    pub fn range(&self, list: usize) -> Range<usize> {
        self.ends[list] as usize..self.ends[list + 1] as usize
    }
}

impl<T> Index<usize> for Lists<T> {
    type Output = [T];

    #[inline(always)]
    fn index(&self, list: usize) -> &[T] {
        &self.items[self.range(list)]
    }
}
