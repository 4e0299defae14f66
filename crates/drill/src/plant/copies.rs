//! Which of an area's two copies its control system follows.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::layout::{Layout, OUTPUTS, STATE};
use crate::takeovers::Turn;

#[derive(Default)]
pub struct Copies {
    /// The copy that has named each incarnation.
    writers: BTreeMap<u64, usize>,
    pub followed: usize,
    /// Whether the last outputs that it could read had rows. It keeps to those.
    had_rows: bool,
}

fn saved_version(home: &Path) -> Option<u64> {
    let bytes = fs::read(station::status_path(&home.join(STATE))).ok()?;
    Some(
        serde_json::from_slice::<station::Status>(&bytes)
            .ok()?
            .saved?
            .version,
    )
}

/// `None` if it has been wiped.
fn has_rows(home: &Path) -> Option<bool> {
    let folder = home.join(OUTPUTS);
    match fs::read_to_string(folder.join("now.csv")) {
        Ok(text) => Some(text.lines().count() > 1),
        Err(_) => folder.join("incarnation").exists().then_some(false),
    }
}

impl Copies {
    /// Follows the one that has named the highest incarnation. Says how they break promise 9, if they do.
    pub fn look(&mut self, layout: &Layout, area: usize) -> Result<Option<String>> {
        let homes = Vec::from_iter(layout.fleet.copies(area).map(|it| layout.folder(it)));
        let breach = self.note_writers(&homes);
        if let Some(turn) = self.follow(&homes, &layout.fleet.areas[area].id) {
            turn.record(&layout.evidence())?;
        }
        Ok(breach)
    }

    fn note_writers(&mut self, homes: &[PathBuf]) -> Option<String> {
        let mut breach = None;
        for (copy, home) in homes.iter().enumerate() {
            let text = fs::read_to_string(home.join(OUTPUTS).join("incarnation"));
            if let Ok(incarnation) = text.unwrap_or_default().trim().parse()
                && *self.writers.entry(incarnation).or_insert(copy) != copy
            {
                breach = Some(format!("name incarnation {incarnation} on both machines"));
            }
        }
        breach
    }

    fn follow(&mut self, homes: &[PathBuf], area: &str) -> Option<Turn> {
        let before = self.followed;
        // Until a cycle has ended there are no outputs, and only its status shows which copy is at work.
        let last_saved = || {
            (0..2)
                .filter_map(|it| Some((saved_version(&homes[it])?, it)))
                .max()
        };
        let highest = self.writers.last_key_value().map(|it| (*it.0, *it.1));
        self.followed = highest.or_else(last_saved).map_or(before, |it| it.1);
        self.had_rows = has_rows(&homes[before]).unwrap_or(self.had_rows);
        let (incarnation, _) = highest.filter(|it| it.1 != before)?;
        let has_rows = has_rows(&homes[self.followed]) == Some(true);
        Some(Turn {
            at_ns: crate::unix_ns(),
            area: area.into(),
            incarnation,
            has_gap: std::mem::replace(&mut self.had_rows, has_rows) != has_rows,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: Option<&str> = Some("id,p_mw\nshed,1\n");

    fn write_outputs(home: &Path, incarnation: u64, table: Option<&str>) {
        let folder = home.join(OUTPUTS);
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("incarnation"), incarnation.to_string()).unwrap();
        if let Some(table) = table {
            fs::write(folder.join("now.csv"), table).unwrap();
        }
    }

    #[test]
    fn a_wiped_machine_leaves_a_gap_unless_its_standby_has_outputs() {
        for (table, has_gap) in [(ROWS, false), (Some("id,p_mw\n"), true), (None, true)] {
            let (top, mut copies) = (tempfile::tempdir().unwrap(), Copies::default());
            let homes = ["first", "second"].map(|it| top.path().join(it));
            let mut look = || {
                assert_eq!(copies.note_writers(&homes), None);
                copies.follow(&homes, "a").map(|it| it.has_gap)
            };
            write_outputs(&homes[0], 1, ROWS);
            assert_eq!(look(), None);
            fs::remove_dir_all(&homes[0]).unwrap();
            assert_eq!(look(), None);
            write_outputs(&homes[1], 2, table);
            assert_eq!(look(), Some(has_gap), "{table:?}");
        }
    }
}
