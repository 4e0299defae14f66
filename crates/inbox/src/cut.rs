//! A file that is written in place may have been cut short.
//!
//! Nothing tells a writer that has finished from one that has paused or died. So such a file may add
//! and change rows, but what it leaves out is not believed.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use grid::table::{Cell, Row, Table, Writer};
use toml::Value;

use crate::{Absence, Reader};

/// Why a file may be only part of what its writer meant.
pub struct Cut {
    pub cause: String,
    /// For a list: its own rows, and those that it has lost. A new outage must not wait either.
    pub mended: Option<Arc<[u8]>>,
}

/// Compares a file that was written in place with the one in force `before` it.
pub fn find(reader: &impl Reader, name: &str, bytes: &[u8], before: &[u8]) -> Option<Cut> {
    let cut = |sign: &str, mended| {
        let cause = format!(
            "{name}: it was written in place and {sign}, so it may have been cut short. If it is \
             whole, write it under another name and rename it, or send it to the API"
        );
        Some(Cut { cause, mended })
    };
    // Part of a number is a number too. But an event that is refused is not sent again.
    let last = bytes.iter().rfind(|it| **it != 0);
    if is_unended(bytes, before)
        && last.is_some_and(|it| it.is_ascii_digit() || *it == b'.')
        && reader.absence(name) != Absence::Usual
    {
        return cut("its last line has no end", None);
    }
    let subject = reader.subject(name);
    if let Some((new, old)) = list(reader, name, bytes).zip(list(reader, name, before)) {
        let about = |row: Row| Vec::from_iter(subject.iter().map(|it| row.text(*it).to_owned()));
        let kept = HashSet::<_>::from_iter(new.rows().map(about));
        let lost = Vec::from_iter(old.rows().filter(|row| !kept.contains(&about(*row))));
        if let Some(mut first) = lost.first().copied().map(about) {
            first.retain(|cell| !cell.is_empty());
            let sign = format!("has lost its row for {}", first.join(" ").escape_debug());
            let mended = joined(&new, &old, &lost).filter(|_| !is_unended(bytes, before));
            return cut(&sign, mended.map(Into::into));
        }
    }
    if name.ends_with(".toml")
        && let Some(key) = settings(bytes)
            .zip(settings(before))
            .and_then(|(new, old)| lost_key(&new, &old))
    {
        return cut(&format!("has lost {}", key.escape_debug()), None);
    }
    let [bytes, before] = [bytes, before].map(<[u8]>::trim_ascii_end);
    let is_beginning = bytes.len() < before.len() && before.starts_with(bytes);
    match is_beginning && !bytes.is_empty() && !reader.absence(name).is_harmless() {
        true => cut("is only the beginning of the last one", None),
        false => None,
    }
}

fn list(reader: &impl Reader, name: &str, bytes: &[u8]) -> Option<Table> {
    (reader.subject(name).iter()).find_map(|it| Table::parse(name, bytes, &[it]).ok())
}

/// A list with the rows of both, if the `new` one adds any. It is that one itself if it lacks none.
pub fn add_rows(
    reader: &impl Reader,
    name: &str,
    new: &Arc<[u8]>,
    old: Option<&[u8]>,
) -> Option<Arc<[u8]>> {
    fn only_in<'a>(one: &'a Table, other: &Table) -> Vec<Row<'a>> {
        let cells = |table: &Table, row: Row| {
            let named = table.names().iter().enumerate();
            let cells = named.map(|(at, name)| (name.clone(), row.text(at).to_owned()));
            BTreeSet::from_iter(cells.filter(|it| !it.1.is_empty()))
        };
        let others = HashSet::<_>::from_iter(other.rows().map(|it| cells(other, it)));
        (one.rows().filter(|it| !others.contains(&cells(one, *it)))).collect()
    }
    let own = list(reader, name, new)?;
    let Some(old) = old else {
        return own.rows().next().map(|_| new.clone());
    };
    let old = list(reader, name, old)?;
    match (&only_in(&own, &old)[..], &only_in(&old, &own)[..]) {
        ([], _) => None,
        (_, []) => Some(new.clone()),
        (_, lacking) => joined(&own, &old, lacking).map(Into::into),
    }
}

fn settings(bytes: &[u8]) -> Option<Value> {
    toml::from_str(&String::from_utf8_lossy(bytes)).ok()
}

/// The first key that only the `old` settings have, in any table. An array may have lost its last tables.
fn lost_key(new: &Value, old: &Value) -> Option<String> {
    old.as_table()?
        .iter()
        .find_map(|(key, old)| match (new.get(key), old) {
            (None, _) => Some(key.clone()),
            (Some(new), Value::Array(tables)) if tables.iter().all(Value::is_table) => tables
                .iter()
                .enumerate()
                .find_map(|(at, old)| match new.get(at) {
                    Some(new) => lost_key(new, old),
                    None => Some(format!("one of its {key}")),
                }),
            (Some(new), _) => lost_key(new, old),
        })
}

/// Whether it stops within a line, though the file `before` it didn't.
pub fn is_unended(bytes: &[u8], before: &[u8]) -> bool {
    let ends_row = |bytes: &[u8]| bytes.ends_with(b"\n") || bytes.ends_with(b"\n\0");
    bytes.is_empty() || ends_row(before) && !ends_row(bytes)
}

/// `None` if their columns differ.
fn joined(new: &Table, old: &Table, lost: &[Row]) -> Option<Vec<u8>> {
    let names = Vec::from_iter(new.names().iter().map(String::as_str));
    let mut csv = Writer::new(Vec::new(), (names == old.names()).then_some(&names)?).ok()?;
    for row in new.rows().chain(lost.iter().copied()) {
        (csv.row((0..names.len()).map(|at| Cell::Text(row.text(at))))).ok()?;
    }
    csv.finish().ok()
}
