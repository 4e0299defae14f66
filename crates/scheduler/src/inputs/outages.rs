//! `outages.csv`, and keeping its rows pointed at the same elements when the case changes.

use std::ops::Range;

use grid::matpower::{Case, Part};
use grid::table::{Row, Table};
use grid::{Elements, Reference};
use jiff::Timestamp;

use super::OUTAGES;

const PARTS: [(&str, Part); 3] = [
    ("branch", Part::Branches),
    ("generator", Part::Generators),
    ("dc_line", Part::DcLines),
];

pub struct Outage {
    pub part: Part,
    reference: Reference,
    /// From 1.
    pub row: usize,
    pub during: Range<Timestamp>,
}

/// A case's elements, by what an outage may call them.
pub struct Catalogue([(Part, Elements); 3]);

impl Catalogue {
    pub fn new(case: &Case) -> Self {
        Self(PARTS.map(|(_, part)| (part, case.elements(part))))
    }

    fn of(&self, part: Part) -> &Elements {
        let found = self.0.iter().find(|it| it.0 == part);
        &found.expect("it has every part").1
    }
}

pub fn parse(bytes: &[u8], catalogue: &Catalogue) -> grid::Result<Vec<Outage>> {
    let part = |name: &str| PARTS.iter().find(|it| it.0.eq_ignore_ascii_case(name));
    let outage = |row: Row| {
        let &(_, part) = part(row.text("element")).ok_or_else(|| {
            row.bad_cell("element", "but must be branch or generator, or dc_line")
        })?;
        let reference = Reference::in_cell(row, "row")?;
        let number = catalogue.of(part).row(&reference);
        let time = |column, open| match row.text(column) {
            "" => Ok(open),
            _ => row.time(column),
        };
        let during = time("from", Timestamp::MIN)?..time("until", Timestamp::MAX)?;
        if during.is_empty() {
            return Err(row.bad_cell("until", "but must be after from"));
        }
        Ok(Outage {
            part,
            reference,
            row: number.map_err(|cause| row.error(cause))?,
            during,
        })
    };
    let table = Table::parse(OUTAGES, bytes, &["element", "row", "from", "until"])?;
    table.check_titles(&[("element", &|it| part(it).is_some())])?;
    table.rows().map(outage).collect()
}

/// Refuses a new case in which an outage that is still listed, and not over by `start`, would mean
/// another element.
pub fn check_kept(
    (before, earlier): (&[Outage], &Catalogue),
    (outages, catalogue): (&[Outage], &Catalogue),
    start: Timestamp,
) -> Result<(), String> {
    let stands = |it: &&Outage| it.during.end > start;
    for old in before.iter().filter(stands) {
        let meant = earlier.of(old.part).identity(old.row);
        let check = |it: &Outage| catalogue.of(it.part).check(&it.reference, &meant);
        let listed = || (outages.iter().filter(stands)).filter(|it| it.part == old.part);
        let is_renumbered = || listed().any(|it| it.during == old.during && check(it).is_ok());
        if let Some(Err(cause)) = listed().find(|it| it.reference == old.reference).map(check)
            && !is_renumbered()
        {
            return Err(cause);
        }
    }
    Ok(())
}
