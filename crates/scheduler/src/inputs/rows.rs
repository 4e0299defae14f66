//! How a list names the case's elements, and keeps meaning the same ones when the case changes.

use std::collections::{HashMap, HashSet};

use grid::matpower::{Case, Part};
use grid::table::{Row, Table};
use grid::{Elements, Reference, Renumbering};
use jiff::Timestamp;

const PARTS: [(&str, Part); 3] = [
    ("branch", Part::Branches),
    ("generator", Part::Generators),
    ("dc_line", Part::DcLines),
];

/// A case's elements, by what a list may call them.
pub struct Catalogue([(Part, Elements); 3]);

/// An element, as a list calls it.
#[derive(Clone)]
pub struct Named {
    pub part: Part,
    reference: Reference,
    /// From 0.
    pub row: usize,
}

/// A row of a list.
pub struct Mention<'a> {
    pub named: &'a Named,
    /// What tells it from other rows for that element, and the rest of what it says.
    pub about: String,
    pub says: String,
    /// No cycle that starts from then on uses it.
    pub until: Timestamp,
}

impl Catalogue {
    pub fn new(case: &Case) -> Self {
        Self(PARTS.map(|(_, part)| (part, case.elements(part))))
    }

    pub fn of(&self, part: Part) -> &Elements {
        let found = self.0.iter().find(|it| it.0 == part);
        &found.expect("it has every part").1
    }

    pub fn in_cell(&self, part: Part, row: Row, column: &str) -> grid::Result<Named> {
        let reference = Reference::in_cell(row, column)?;
        let number = self.of(part).row(&reference);
        let row = number.map_err(|cause| row.error(cause))? - 1;
        Ok(Named {
            part,
            reference,
            row,
        })
    }
}

fn part_called(name: &str) -> Option<(&'static str, Part)> {
    PARTS.into_iter().find(|it| it.0.eq_ignore_ascii_case(name))
}

/// A table that has an `element` among these columns.
pub fn table_of_elements(file: &str, bytes: &[u8], columns: &[&str]) -> grid::Result<Table> {
    let table = Table::parse(file, bytes, columns)?;
    table.check_titles(&[("element", &|it| part_called(it).is_some())])?;
    Ok(table)
}

/// Its `element`, and the name of that.
pub fn part(row: Row) -> grid::Result<(&'static str, Part)> {
    part_called(row.text("element"))
        .ok_or_else(|| row.bad_cell("element", "but must be branch or generator, or dc_line"))
}

/// Refuses a new case in which a row that is still listed, and still counts at `start`, would mean
/// another element.
pub fn check_kept(
    (before, earlier): (Vec<Mention>, &Catalogue),
    (mentions, catalogue): (Vec<Mention>, &Catalogue),
    renumbering: &Renumbering,
    start: Timestamp,
) -> Result<(), String> {
    let stands = |it: &&Mention| it.until > start;
    let (mut listed, mut said) = (HashSet::new(), HashSet::new());
    for it in mentions.iter().filter(stands) {
        listed.insert((it.named.part, &it.about, &it.named.reference));
        said.insert((it.named.part, &it.about, &it.says, it.named.row));
    }
    // For each reference that has moved, why, and the row that its element has now.
    let mut moves = HashMap::new();
    for old in before.iter().filter(stands) {
        let (part, reference) = (old.named.part, &old.named.reference);
        if !listed.contains(&(part, &old.about, reference)) {
            continue;
        }
        let moved = moves.entry((part, reference)).or_insert_with(|| {
            let (meant, now) = (
                earlier.of(part).identity(old.named.row + 1),
                catalogue.of(part),
            );
            let cause = renumbering.check_reference(reference, &meant, now).err()?;
            Some((
                cause,
                renumbering.apply(&meant).and_then(|it| now.find(&it)),
            ))
        });
        if let Some((cause, row)) = moved
            && !row.is_some_and(|row| said.contains(&(part, &old.about, &old.says, row)))
        {
            return Err(cause.clone());
        }
    }
    Ok(())
}

/// Whether a list has dropped an element for another, whose reference means the first in the `next` case.
pub fn follows(
    (before, catalogue): (Vec<Mention>, &Catalogue),
    mentions: Vec<Mention>,
    (next, renumbering): (&Catalogue, &Renumbering),
) -> bool {
    let key = |it: &Mention| (it.named.part, it.named.row);
    let [then, now] = [&before, &mentions].map(|it| HashSet::<_>::from_iter(it.iter().map(key)));
    let added = mentions.iter().filter(|it| !then.contains(&key(it)));
    let in_next = |it: &Named| Some((it.part, next.of(it.part).row(&it.reference).ok()? - 1));
    let added = HashSet::<_>::from_iter(added.filter_map(|it| in_next(it.named)));
    then.difference(&now).any(|&(part, row)| {
        let meant = renumbering.apply(&catalogue.of(part).identity(row + 1));
        (meant.and_then(|it| next.of(part).find(&it))).is_some_and(|it| added.contains(&(part, it)))
    })
}
