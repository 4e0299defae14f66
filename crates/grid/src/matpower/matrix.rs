//! The values of a MATLAB program, and their arithmetic.

use super::scanner::Step;

/// Numbers, row by row.
#[derive(Clone, Debug, Default)]
pub(super) struct Matrix {
    pub rows: usize,
    pub columns: usize,
    pub cells: Vec<f64>,
    /// Whether it holds only `true` and `false`. As a subscript, it then marks places.
    pub is_mask: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Value {
    /// Kept apart from matrices, so that a table's cells need no allocation each.
    Number(f64),
    Matrix(Matrix),
    Text(String),
    /// A cell array or a list of strings. No table that is read is one.
    Cells {
        texts: std::rc::Rc<[String]>,
        has_numbers: bool,
    },
}

impl Value {
    pub fn into_matrix(self) -> Step<Matrix> {
        match self {
            Self::Number(number) => Ok(Matrix::row(vec![number])),
            Self::Matrix(matrix) => Ok(matrix),
            Self::Text(_) | Self::Cells { .. } => Err("text is used as a number".to_owned()),
        }
    }

    pub fn as_number(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Matrix(matrix) if matrix.cells.len() == 1 => Some(matrix.cells[0]),
            _ => None,
        }
    }

    /// What it costs to make or copy.
    pub fn size(&self) -> usize {
        match self {
            Self::Matrix(matrix) => matrix.cells.len(),
            Self::Text(text) => text.len(),
            Self::Number(_) | Self::Cells { .. } => 1,
        }
    }

    pub fn map(self, function: impl Fn(f64) -> f64) -> Step<Self> {
        if let Self::Number(number) = self {
            return Ok(Self::Number(function(number)));
        }
        let mut matrix = self.into_matrix()?;
        matrix
            .cells
            .iter_mut()
            .for_each(|cell| *cell = function(*cell));
        matrix.is_mask = false;
        Ok(Self::Matrix(matrix))
    }

    /// Applies `operation` cell by cell. Either side may be a single number.
    pub fn combine(self, other: Self, operation: fn(f64, f64) -> f64) -> Step<Self> {
        match (self.as_number(), other.as_number()) {
            (_, Some(right)) => self.map(|left| operation(left, right)),
            (Some(left), _) => other.map(|right| operation(left, right)),
            _ => {
                let (mut left, right) = (self.into_matrix()?, other.into_matrix()?);
                left.check_shape(right.rows, right.columns)?;
                for (cell, &other) in left.cells.iter_mut().zip(&right.cells) {
                    *cell = operation(*cell, other);
                }
                left.is_mask = false;
                Ok(Self::Matrix(left))
            }
        }
    }
}

impl Matrix {
    pub fn row(cells: Vec<f64>) -> Self {
        Self {
            rows: 1,
            columns: cells.len(),
            cells,
            is_mask: false,
        }
    }

    pub fn check_shape(&self, rows: usize, columns: usize) -> Step<()> {
        if (self.rows, self.columns) == (rows, columns) {
            return Ok(());
        }
        Err(format!(
            "sizes differ: {} by {}, and {rows} by {columns}",
            self.rows, self.columns
        ))
    }

    pub fn each_row(&self) -> impl Iterator<Item = &[f64]> {
        self.cells.chunks(self.columns.max(1))
    }

    pub fn transposed(&self) -> Self {
        let by_column = (0..self.cells.len()).map(|at| self.cells[self.by_column(at)]);
        Self {
            rows: self.columns,
            columns: self.rows,
            cells: by_column.collect(),
            is_mask: self.is_mask,
        }
    }

    /// Where the cell lies that is `index` places along when counting down the columns.
    pub fn by_column(&self, index: usize) -> usize {
        index % self.rows * self.columns + index / self.rows
    }

    /// The cells in these rows and columns. Those beyond its own are zero.
    pub fn picked(&self, rows: &[usize], columns: &[usize]) -> Self {
        let cell = |row: usize, column: usize| match row < self.rows && column < self.columns {
            true => self.cells[row * self.columns + column],
            false => 0.0,
        };
        let cells = rows
            .iter()
            .flat_map(|&row| columns.iter().map(move |&it| cell(row, it)));
        Self {
            rows: rows.len(),
            columns: columns.len(),
            cells: cells.collect(),
            is_mask: self.is_mask,
        }
    }

    /// Adds `other`'s rows below.
    pub fn stack(&mut self, other: &Self) -> Step<()> {
        if other.cells.is_empty() {
            return Ok(());
        }
        if !self.cells.is_empty() && self.columns != other.columns {
            return Err(format!(
                "a row has {} cells, but those above have {}",
                other.columns, self.columns
            ));
        }
        self.is_mask = other.is_mask && (self.is_mask || self.cells.is_empty());
        self.cells.extend(&other.cells);
        (self.rows, self.columns) = (self.cells.len() / other.columns, other.columns);
        Ok(())
    }

    /// Adds `other` on the right.
    pub fn append(&mut self, other: Value) -> Step<()> {
        if let (Some(number), ..=1) = (other.as_number(), self.rows) {
            let is_mask = matches!(&other, Value::Matrix(it) if it.is_mask);
            self.is_mask = is_mask && (self.is_mask || self.cells.is_empty());
            self.cells.push(number);
            (self.rows, self.columns) = (1, self.cells.len());
            return Ok(());
        }
        let mut turned = self.transposed();
        turned
            .stack(&other.into_matrix()?.transposed())
            .map_err(|_| "parts of a row differ in height")?;
        *self = turned.transposed();
        Ok(())
    }
}
