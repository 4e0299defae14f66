//! `switching.csv` and `outages.csv`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use documents::Files;
use grid::table::{Row, Spare, Table};
use grid::{Area, Conditions, Error, Reference, Result};

use super::offline::{read_files, read_lists};
use super::{OUTAGES, SWITCHING, TIE_SWITCHES, keyed};

const COLUMNS: [&str; 2] = ["branch", "closed"];

/// Of each list. They are judged when a list is admitted, so that one in force goes on counting.
pub(super) fn spare(files: &Files) -> Result<BTreeMap<&'static str, Spare>> {
    let lists = [(SWITCHING, &COLUMNS[..]), (OUTAGES, &["id"])].into_iter();
    let tables = lists.filter_map(|(name, read)| {
        let table = Table::parse(name, &files.get(name)?.bytes, read);
        Some(table.map(|it| (name, it.spare(read))))
    });
    tables.collect()
}

/// Adds what the lists in an area's folder say.
pub fn with_lists(folder: &Path, mut conditions: Conditions) -> Result<Conditions> {
    let files = read_lists(folder)?;
    if files.is_empty() {
        return Ok(conditions);
    }
    spare(&files)?.values().try_for_each(Spare::check)?;
    let area = Area::parse_in_force(&read_files(folder)?)?;
    let (switching, misread) = switching(&files, &area, &BTreeMap::new())?;
    conditions.branches = switching.iter().map(|(row, it)| (*row, it.1)).collect();
    conditions.out_of_service = outages(&files, &area)?;
    misread.map_or(Ok(conditions), Err)
}

pub(super) fn outages(files: &Files, area: &Area) -> Result<BTreeSet<String>> {
    let ids = LazyCell::new(|| HashSet::<_>::from_iter(area.devices.iter().map(|it| &*it.id)));
    let Some(file) = files.get(OUTAGES) else {
        return Ok(BTreeSet::new());
    };
    Table::parse(OUTAGES, &file.bytes, &["id"])?.check_titles(&[("id", &|it| ids.contains(it))])?;
    let outages = keyed((OUTAGES, &file.bytes), &["id"], |row| {
        match ids.contains(row.text("id")) {
            true => Ok((row.text("id").to_owned(), ())),
            false => Err(row.bad_cell("id", "which is not a device of this area")),
        }
    })?;
    Ok(outages.into_keys().collect())
}

type Switching = BTreeMap<usize, (Reference, bool)>;

/// The list, and [`super::Inputs::misread_switching`].
pub(super) fn switching(
    files: &Files,
    area: &Area,
    ties: &BTreeMap<String, usize>,
) -> Result<(Switching, Option<Error>)> {
    let Some(file) = files.get(SWITCHING) else {
        return Ok(Default::default());
    };
    let read = |name: &dyn Fn(Row) -> Result<Reference>| {
        keyed((SWITCHING, &file.bytes), &COLUMNS, |row| {
            branch((row, name(row)?), area, ties)
        })
    };
    let is_branch = |it: &str| area.branches().row(&it.into()).is_ok();
    let titles = Table::parse(SWITCHING, &file.bytes, &COLUMNS)?
        .check_titles(&[("branch", &is_branch), ("closed", &|it| !it.is_empty())]);
    match titles.and_then(|()| read(&|row| area.branches().reference_in(row, "branch"))) {
        Ok(list) => Ok((list, None)),
        Err(cause) => Ok((read(&|row| Reference::in_cell(row, "branch"))?, Some(cause))),
    }
}

/// A row of `switching.csv`: the branch's row number, what it is called there, and whether it is closed.
fn branch(
    (row, name): (Row, Reference),
    area: &Area,
    ties: &BTreeMap<String, usize>,
) -> Result<(usize, (Reference, bool))> {
    let branch = area.branches().row(&name).map_err(|it| row.error(it))?;
    if let Some((tie, _)) = ties.iter().find(|it| *it.1 == branch) {
        let cause = format!("which is tie {tie} and is switched through {TIE_SWITCHES}");
        return Err(row.bad_cell("branch", cause));
    }
    match row.whole_number("closed")? {
        closed @ (0 | 1) => Ok((branch, (name, closed == 1))),
        _ => Err(row.bad_cell("closed", "but must be 1 or 0")),
    }
}
