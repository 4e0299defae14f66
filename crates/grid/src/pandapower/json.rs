//! pandapower's JSON: an object of settings and tables, each table a JSON text within a string.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

pub(super) use super::row::Row;
use crate::error::quoted;
use crate::{Error, Result, limits};

/// A Python object, as pandapower saves one.
#[derive(Deserialize)]
struct Saved<'a> {
    #[serde(rename = "_class")]
    class: String,
    #[serde(rename = "_object", borrow)]
    object: &'a RawValue,
}

/// A saved network. Each entry is parsed only when asked for, since most are results or profiles.
pub(super) struct Net<'a> {
    pub file: &'a str,
    pub is_version_2: bool,
    pub entries: BTreeMap<String, &'a RawValue>,
}

/// Python writes `NaN` and `Infinity` where JSON has no such words. Outside strings, they become `null`.
pub(super) fn without_python_words(text: &str) -> String {
    let mut clean = String::with_capacity(text.len());
    let (mut copied, mut in_string, mut escaped) = (0, false, false);
    for (at, byte) in text.bytes().enumerate() {
        in_string ^= byte == b'"' && !escaped;
        escaped = in_string && byte == b'\\' && !escaped;
        if !in_string && at >= copied && b"NI-".contains(&byte) {
            let words = ["NaN", "Infinity", "-Infinity"];
            if let Some(word) = words.iter().find(|word| text[at..].starts_with(**word)) {
                clean.extend([&text[copied..at], "null"]);
                copied = at + word.len();
            }
        }
    }
    clean + &text[copied..]
}

impl<'a> Net<'a> {
    pub fn parse(file: &'a str, text: &'a str) -> Result<Self> {
        let refuse = |cause: &dyn Display| {
            Error::new(
                file,
                "",
                format!("this isn't a network saved by pandapower version 2 or 3: {cause}"),
            )
        };
        let saved: Saved = serde_json::from_str(text).map_err(|error| refuse(&error))?;
        if saved.class != "pandapowerNet" || !saved.object.get().starts_with('{') {
            return Err(refuse(
                &"load it in a current pandapower, and save it again",
            ));
        }
        let entries = serde_json::from_str(saved.object.get()).map_err(|error| refuse(&error))?;
        let mut net = Self {
            file,
            is_version_2: false,
            entries,
        };
        let version = net
            .setting("format_version")
            .or_else(|| net.setting("version"))
            .unwrap_or_default();
        if !version
            .as_str()
            .is_some_and(|text| text.starts_with("2.") || text.starts_with("3."))
        {
            return Err(refuse(&format!(
                "its version is {}",
                quoted(&version.to_string())
            )));
        }
        net.is_version_2 = version.as_str().is_some_and(|text| text.starts_with("2."));
        Ok(net)
    }

    /// A value that isn't a table. A NumPy number comes wrapped as an object.
    pub fn setting(&self, name: &str) -> Option<Value> {
        let value: Value = serde_json::from_str(self.entries.get(name)?.get()).ok()?;
        Some(value.get("_object").cloned().unwrap_or(value))
    }

    pub fn table_names(&self) -> impl Iterator<Item = &str> {
        let is_table = |raw: &RawValue| {
            serde_json::from_str(raw.get()).is_ok_and(|it: Saved| it.class.ends_with("DataFrame"))
        };
        self.entries
            .iter()
            .filter(move |(_, raw)| is_table(raw))
            .map(|(name, _)| name.as_str())
    }

    /// Those of a table in either layout. One with an index of several levels is saved by column.
    pub fn column_names(&self, name: &str) -> Option<Vec<String>> {
        let saved: Saved = serde_json::from_str(self.entries.get(name)?.get()).ok()?;
        let text: String = serde_json::from_str(saved.object.get()).ok()?;
        let parts: BTreeMap<String, &RawValue> = serde_json::from_str(&text).ok()?;
        let listed = parts
            .get("columns")
            .map(|it| serde_json::from_str::<Vec<&RawValue>>(it.get()));
        Some(match listed {
            Some(Ok(names)) => names
                .iter()
                .filter_map(|it| serde_json::from_str(it.get()).ok())
                .collect(),
            _ => parts.into_keys().collect(),
        })
    }

    /// A table that the file lacks is empty.
    pub fn table(&self, name: &'a str) -> Result<Table<'a>> {
        match self.entries.get(name) {
            Some(saved) => Table::parse(self.file, name, saved.get()),
            None => Ok(Table {
                file: self.file,
                name,
                split: Split::default(),
            }),
        }
    }
}

impl<'a> Table<'a> {
    /// Reads a saved data frame.
    pub fn parse(file: &'a str, name: &'a str, saved: &str) -> Result<Self> {
        let parse = || {
            let text: String =
                serde_json::from_str(serde_json::from_str::<Saved>(saved)?.object.get())?;
            // Every cell but the last is followed by a comma, so this bounds memory before it is spent.
            let is_small = text.bytes().filter(|&byte| byte == b',').count() <= limits::CELLS;
            is_small.then(|| serde_json::from_str(&text)).transpose()
        };
        let refuse = |cause: &dyn Display| Error::new(file, format!("table {name}"), cause);
        let split: Option<Split> = parse().map_err(|error| refuse(&error))?;
        let split =
            split.ok_or_else(|| limits::exceeded(file, limits::CELLS, "cells in a table"))?;
        let width = split.columns.len();
        if split.index.len() != split.data.len() || split.data.iter().any(|it| it.len() != width) {
            return Err(refuse(&"its rows, index and columns differ in length"));
        }
        Ok(Self { file, name, split })
    }
}

#[derive(Default, Deserialize)]
struct Split {
    /// Each label's first column. A time series may have one for every load.
    #[serde(skip)]
    places: OnceCell<HashMap<Value, usize>>,
    columns: Vec<Value>,
    index: Vec<Value>,
    data: Vec<Vec<Value>>,
}

pub(super) struct Table<'a> {
    pub file: &'a str,
    pub name: &'a str,
    split: Split,
}

impl Table<'_> {
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let rows = self.split.index.iter().zip(&self.split.data);
        rows.map(|(index, cells)| Row {
            table: self,
            index,
            cells,
        })
    }

    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.split
            .columns
            .iter()
            .map(|name| name.as_str().unwrap_or_default())
    }

    pub fn len(&self) -> usize {
        self.split.index.len()
    }

    /// A column's place, by its name or its number.
    pub fn position(&self, label: &Value) -> Option<usize> {
        let places = || {
            self.split
                .columns
                .iter()
                .cloned()
                .zip(0..self.split.columns.len())
                .rev()
                .collect()
        };
        self.split.places.get_or_init(places).get(label).copied()
    }

    pub fn label(&self, column: usize) -> String {
        let label = &self.split.columns[column];
        label
            .as_str()
            .map_or_else(|| label.to_string(), str::to_owned)
    }

    pub fn number_at(&self, row: usize, column: usize) -> Option<f64> {
        self.split.data[row][column]
            .as_f64()
            .filter(|it| it.abs() <= limits::MAGNITUDE)
    }

    /// Some of its rows, as pandapower saves them.
    pub fn text_of(&self, is_kept: impl Fn(Row) -> bool) -> String {
        let kept = self.rows().filter(|row| is_kept(*row));
        let (index, data): (Vec<_>, Vec<_>) = kept.map(|row| (row.index, row.cells)).unzip();
        serde_json::json!({"columns": self.split.columns, "index": index, "data": data}).to_string()
    }

    pub fn has(&self, column: &str) -> bool {
        self.columns().any(|name| name == column)
    }
}
