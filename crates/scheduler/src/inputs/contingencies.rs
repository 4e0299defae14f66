//! `contingencies.csv`: what may trip, and what trips together.

use std::collections::{HashMap, HashSet};

use grid::matpower::{Case, Part};
use grid::table::Row;
use grid::{Forecast, Mention};
use optimiser::Contingency;

use super::CONTINGENCIES;
use super::rows::{self, Catalogue, Named};

pub const COLUMNS: [&str; 3] = ["contingency", "element", "row"];

/// As a name and a row, it stands for each element of a kind, on its own.
const EACH: &str = "*";
/// Names go into alarms, which the registry keeps.
const MOST_NAME_BYTES: usize = 200;

#[derive(Clone, Default)]
pub struct Contingencies {
    pub all: Vec<Contingency>,
    /// Each with its contingency's place.
    named: Vec<(usize, Named)>,
    /// By what is the same in every spelling of a name.
    places: HashMap<String, usize>,
}

impl Contingencies {
    pub fn parse(bytes: &[u8], case: &Case, catalogue: &Catalogue) -> grid::Result<Self> {
        let table = rows::table_of_elements(CONTINGENCIES, bytes, &COLUMNS)?;
        let (mut it, mut kinds) = (Self::default(), Vec::new());
        for row in table.rows() {
            let (kind, name) = (rows::part(row)?, row.text("contingency"));
            match (name, row.text("row")) {
                (EACH, EACH) => kinds.push((row, kind)),
                (EACH, _) | (_, EACH) => {
                    return Err(row.error(format_args!("to list each {0}, write *,{0},*", kind.0)));
                }
                _ if name.is_empty()
                    || name.len() > MOST_NAME_BYTES
                    || name.contains(char::is_control) =>
                {
                    let cause =
                        format!("but needs a name, on one line of up to {MOST_NAME_BYTES} bytes");
                    return Err(row.bad_cell("contingency", cause));
                }
                _ => {
                    let named = catalogue.in_cell(kind.1, row, "row")?;
                    let place = it.add(name, named.part, named.row);
                    let first = &it.all[place].name;
                    if first != name {
                        let cause = format!(
                            "which is nearly {first:?}: spell them alike if they trip together, or else less so"
                        );
                        return Err(row.bad_cell("contingency", cause));
                    }
                    it.named.push((place, named));
                }
            }
        }
        for (row, kind) in kinds {
            it.add_each(row, kind, case)?;
        }
        Ok(it)
    }

    pub fn mentions(&self) -> impl Iterator<Item = Mention> {
        (self.named.iter()).map(|(place, named)| named.mention(&self.all[*place].name, ""))
    }

    /// One that is already listed on its own keeps its name.
    fn add_each(
        &mut self,
        source: Row,
        (noun, part): (&str, Part),
        case: &Case,
    ) -> grid::Result<()> {
        let in_service: Vec<_> = match part {
            Part::Branches => case.branches.iter().map(|it| it.in_service).collect(),
            Part::Generators => case.generators.iter().map(|it| it.in_service).collect(),
            Part::DcLines => case.dc_lines.iter().map(|it| it.in_service).collect(),
        };
        let single = (self.all.iter_mut())
            .filter(|it| it.branches.len() + it.generators.len() + it.dc_lines.len() == 1);
        let listed: HashSet<_> = single
            .filter_map(|it| rows_of(it, part).first().copied())
            .collect();
        for row in (0..in_service.len()).filter(|row| in_service[*row] && !listed.contains(row)) {
            let name = format!("{noun}-{}", row + 1);
            if self.places.contains_key(&Forecast::key(&name)) {
                return Err(source.error(format_args!(
                    "it needs the name {name}, which another row has"
                )));
            }
            self.add(&name, part, row);
        }
        Ok(())
    }

    fn add(&mut self, name: &str, part: Part, row: usize) -> usize {
        let place = *self.places.entry(Forecast::key(name)).or_insert_with(|| {
            let name = name.into();
            self.all.push(Contingency {
                name,
                ..Contingency::default()
            });
            self.all.len() - 1
        });
        let rows = rows_of(&mut self.all[place], part);
        if !rows.contains(&row) {
            rows.push(row);
        }
        place
    }
}

fn rows_of(contingency: &mut Contingency, part: Part) -> &mut Vec<usize> {
    match part {
        Part::Branches => &mut contingency.branches,
        Part::Generators => &mut contingency.generators,
        Part::DcLines => &mut contingency.dc_lines,
    }
}
