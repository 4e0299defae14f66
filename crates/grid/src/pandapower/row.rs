//! One row of a pandapower table, and the ways to read its cells.

use std::fmt::Display;

use serde_json::Value;

use super::json::Table;
use crate::error::quoted;
use crate::table::whole;
use crate::{Problem, Result, limits};

/// One element. A column that its table lacks reads as null.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub table: &'a Table<'a>,
    pub index: &'a Value,
    pub cells: &'a [Value],
}

impl<'a> Row<'a> {
    pub fn name(self) -> String {
        format!("{} {}", self.table.name, self.index)
    }

    /// The id of the device that it is.
    pub fn id(self) -> String {
        format!("{}:{}", self.table.name, self.index)
    }

    /// What its `name` column calls it, which may be a number.
    pub fn own_name(self) -> String {
        match self.cell("name") {
            Value::Number(number) => number.to_string(),
            _ => self.text("name").to_owned(),
        }
    }

    pub fn problem(self, cause: impl Display) -> Problem {
        Problem::new(self.table.file, self.name(), cause)
    }

    pub fn refuse<T>(self, cause: impl Display) -> Result<T> {
        Err(self.problem(cause).into())
    }

    pub fn bad_cell<T>(self, column: &str, wanted: &str) -> Result<T> {
        let cell = self.cell(column).to_string();
        self.refuse(format!(
            "{column} is {}, but must be {wanted}",
            quoted(cell.trim_matches('"'))
        ))
    }

    pub fn index(self) -> Result<u64> {
        self.index
            .as_f64()
            .and_then(whole)
            .map_or_else(|| self.refuse("its index isn't a whole number"), Ok)
    }

    pub fn cell(self, column: &str) -> &'a Value {
        self.table
            .columns()
            .position(|name| name == column)
            .map_or(&Value::Null, |at| &self.cells[at])
    }

    pub fn text(self, column: &str) -> &'a str {
        self.cell(column).as_str().unwrap_or_default()
    }

    pub fn optional(self, column: &str) -> Result<Option<f64>> {
        match (self.cell(column), self.cell(column).as_f64()) {
            (Value::Null, _) => Ok(None),
            (_, Some(number)) if number.abs() <= limits::MAGNITUDE => Ok(Some(number)),
            _ => self.bad_cell(column, "a number within 1e9 of zero"),
        }
    }

    /// A limit, which may be of any size.
    pub fn bound(self, column: &str) -> Result<Option<f64>> {
        self.cell(column)
            .as_f64()
            .map_or_else(|| self.optional(column), |it| Ok(Some(it)))
    }

    pub fn number(self, column: &str) -> Result<f64> {
        self.optional(column)?
            .map_or_else(|| self.bad_cell(column, "a number"), Ok)
    }

    /// A figure that others are divided by.
    pub fn positive(self, column: &str) -> Result<f64> {
        let number = self.number(column)?;
        if number >= 1.0 / limits::MAGNITUDE {
            Ok(number)
        } else {
            self.bad_cell(column, "above zero")
        }
    }

    /// A positive figure, where null has a meaning of its own.
    pub fn positive_or(self, column: &str, null: f64) -> Result<f64> {
        if self.cell(column).is_null() {
            Ok(null)
        } else {
            self.positive(column)
        }
    }

    /// A figure that older files lack. Where the column is there, null is an error, as in pandapower.
    pub fn number_or(self, column: &str, absent: f64) -> Result<f64> {
        if self.table.has(column) {
            self.number(column)
        } else {
            Ok(absent)
        }
    }

    pub fn reference(self, column: &str) -> Result<u64> {
        self.cell(column)
            .as_f64()
            .and_then(whole)
            .map_or_else(|| self.bad_cell(column, "an index"), Ok)
    }

    /// A flag that must be given.
    pub fn flag(self, column: &str) -> Result<bool> {
        match (self.cell(column).as_bool(), self.cell(column).as_f64()) {
            (Some(flag), _) => Ok(flag),
            (_, Some(number @ (0.0 | 1.0))) => Ok(number == 1.0),
            _ => self.bad_cell(column, "true or false"),
        }
    }

    /// A flag that is off where it is null.
    pub fn is_set(self, column: &str) -> Result<bool> {
        if self.cell(column).is_null() {
            Ok(false)
        } else {
            self.flag(column)
        }
    }

    /// Refuses an element that turns on a feature with no model here.
    pub fn forbid(self, flag: &str) -> Result<()> {
        if self.is_set(flag)? {
            self.refuse(format!("{flag} is set, which isn't modelled"))
        } else {
            Ok(())
        }
    }
}
