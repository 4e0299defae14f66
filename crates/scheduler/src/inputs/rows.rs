//! How a list names the case's elements.

use std::sync::OnceLock;

use grid::matpower::{Case, Part};
use grid::table::{Row, Table};
use grid::{Elements, Layout, Mention, Reference, Target};

const PARTS: [(&str, Part); 3] = [
    ("branch", Part::Branches),
    ("generator", Part::Generators),
    ("dc_line", Part::DcLines),
];

/// A case's elements, by what a list may call them.
pub struct Catalogue([(Part, Elements); 3], OnceLock<Layout>);

/// An element, as a list calls it.
#[derive(Clone)]
pub struct Named {
    pub part: Part,
    reference: Reference,
    /// From 0.
    pub row: usize,
}

impl Named {
    pub fn mention(&self, about: impl Into<String>, says: impl Into<String>) -> Mention {
        let target = Target::Element(self.part as usize, self.reference.clone());
        Mention::new(target, about, says)
    }
}

impl Catalogue {
    pub fn new(case: &Case) -> Self {
        Self(
            PARTS.map(|(_, part)| (part, case.elements(part))),
            OnceLock::new(),
        )
    }

    /// Takes the case that it was made from.
    pub fn layout(&self, case: &Case) -> &Layout {
        self.1.get_or_init(|| case.layout())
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
