//! Whether one spare column has a reason to pass.

use super::words::*;
use crate::table::{Table, any_number};
use crate::text::key;

const RELEASE_YEAR: u32 = 2027;
/// How exports write an empty cell.
const BLANKS: [&str; 6] = ["", "-", "nan", "null", "none", "n/a"];

/// Why a column doesn't pass. Only the advice depends on which it is, and whether a file in force excuses it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    Unknown,
    /// "whether", "when" or "how much".
    Says(&'static str),
    Misspelt(String),
    Joined,
}

impl Doubt {
    /// Whether nothing is known against it but its name.
    pub fn is_of_name(&self) -> bool {
        !matches!(self, Self::Says(_))
    }
}

pub struct List<'a> {
    table: &'a Table,
    read: &'a [&'a str],
    is_of_readings: bool,
    is_of_outages: bool,
}

/// A name's words.
struct Name(Vec<String>);

impl Name {
    fn has(&self, known: &str) -> bool {
        self.0.iter().any(|it| is_among(known, it))
    }

    /// Whether it has one of the `known` words, and otherwise only those `beside` them.
    fn is(&self, known: &str, beside: &[&str]) -> bool {
        let fits = |word: &String| [known].iter().chain(beside).any(|it| is_among(it, word));
        self.has(known) && self.0.iter().all(fits)
    }

    fn is_label(&self) -> bool {
        let is_end =
            |(end, place): (&String, &String)| is_among(ENDS[0], end) && is_among(ENDS[1], place);
        let has_end = self.0.iter().zip(self.0.iter().skip(1)).take(1).any(is_end);
        let (rest, last) = (Self(self.0[usize::from(has_end)..].into()), self.0.last());
        let ends_in = |known: &str| last.is_some_and(|it| is_among(known, it));
        // `service` is a flag where it ends a name.
        rest.is(LABELS, &[QUALIFIERS, THINGS]) && !ends_in("service") && !ends_in(THINGS)
            || rest.is(THINGS, &[NUMBERS]) && ends_in(NUMBERS)
            || PHRASES.contains(&&*self.0.join(" "))
            || self.is(HISTORY, &[MOMENTS])
    }

    /// If it names a flag: the value at which its row counts, and whether it is said of the equipment.
    fn flag(&self) -> Option<(bool, bool)> {
        let negations = self
            .0
            .iter()
            .filter(|it| *it == "not" || is_among(COUNTS[1], it) || is_among(RUNS[1], it));
        let all = [COUNTS[0], COUNTS[1], RUNS[0], RUNS[1], FILLERS, "not"];
        let is_flag = all[..4].iter().any(|it| self.is(it, &all));
        let is_of_equipment = RUNS.iter().any(|it| self.has(it));
        match negations.count() {
            count @ (0 | 1) if is_flag => Some((count == 0, is_of_equipment)),
            _ => None,
        }
    }
}

fn flag(cell: &str) -> Option<bool> {
    match any_number(cell) {
        Some(number) => [0.0, 1.0].contains(&number).then_some(number == 1.0),
        None => Some(is_among(TRUE, &key(cell))).filter(|&it| it || is_among(FALSE, &key(cell))),
    }
}

/// Of a date such as `2019-05-01`, `1.5.2019` or `20190501`, or of a year alone.
fn year(cell: &str) -> Option<u32> {
    let mut parts = cell.split(|it: char| !it.is_ascii_digit());
    let year = parts.find(|it| [4, 8].contains(&it.len()))?[..4]
        .parse()
        .ok();
    year.filter(|it| (1800..=9999).contains(it))
}

fn is_date(cell: &str) -> bool {
    let first = cell.split([' ', 'T']).next().unwrap_or_default();
    let is_parted = |mark: char| {
        first
            .split(mark)
            .filter(|it| it.parse::<u16>().is_ok())
            .count()
            == 3
    };
    ['-', '.', '/'].into_iter().any(is_parted) && year(first).is_some()
}

/// Such as `kW`, `Mvar` or `%`.
fn is_measure(cell: &str) -> bool {
    let cell = cell.to_lowercase();
    let word = cell.split(['_', ' ']).next().unwrap_or_default();
    let base = word.strip_prefix(['k', 'm', 'g']).unwrap_or(word);
    is_among(MEASURES, word)
        || is_among(MEASURES, base)
        || ["%", "pu", "p.u.", "percent"].contains(&&*cell)
}

impl<'a> List<'a> {
    pub fn of(table: &'a Table, read: &'a [&'a str]) -> Self {
        Self {
            table,
            read,
            is_of_readings: read.contains(&"time"),
            is_of_outages: table.file.starts_with("outages"),
        }
    }

    pub fn doubt(&self, at: usize) -> Option<Doubt> {
        let (text, name) = (&self.table.names[at], Name(words(&self.table.names[at])));
        if self.table.lines.is_empty() {
            return (!self.is_plain(at, &name)).then_some(Doubt::Joined);
        }
        if name.0.first().is_some_and(|it| it == "note") || name.is_label() {
            return None;
        }
        let cells = self.table.rows().map(|row| row.text(at));
        let is_blank = |cell: &&str| BLANKS.iter().any(|it| it.eq_ignore_ascii_case(cell));
        let cells = Vec::from_iter(cells.filter(|it| !is_blank(it)));
        let passes = cells.is_empty()
            || self.is_label_by_its_cells((text, &name), &cells)
            || self.changes_nothing(&name, &cells)
            || self.repeats_closed(&name, at);
        (!passes).then(|| self.advice(at, &name, &cells))
    }

    /// Whether some cells would let it pass.
    fn is_known(&self, name: &Name) -> bool {
        name.is_label()
            || name.flag().is_some()
            || name.is(FACTORS, &[FILLERS])
            || name.is(
                "type kind category unit state phase phases position",
                &[LABELS, QUALIFIERS, THINGS],
            )
            || self.read.contains(&"closed") && name.is(POSITION, &[NORMAL, LABELS, THINGS])
            || name.is("const", &[RESPONSES])
            || self.is_of_readings && (name.is(MOMENTS, &[]) || name.is(READINGS, &[]))
            || name.is(THINGS, &[LABELS])
            || name.is(BUILDING, &[MOMENTS])
    }

    /// With no rows, the header may be a whole file that has lost its line ends. Its first row's first cell
    /// then ends a name, and the other cells are names too.
    fn is_plain(&self, at: usize, name: &Name) -> bool {
        let text = &*self.table.names[at];
        let is_note = name.0.first().is_some_and(|it| it == "note");
        let is_known = self.is_known(name);
        let is_index = ["", "#", "Unnamed: 0"].contains(&text);
        let is_spelt_plainly = name.0.join("_") == key(text);
        // Anything may stand in a line end's place, so only the marks that names have are listed.
        let has_only = |marks: &str| {
            let inner = text.trim_end_matches([':', '*', '?']).replace(" & ", " ");
            (inner.chars()).all(|it| it.is_alphanumeric() || marks.contains(it))
        };
        let (before, after) = (&self.table.names[..at], &self.table.names[at + 1..]);
        // A cell that is a number adds no word. But `address_1` beside `address_2` is a name.
        let may_end_in_number = text.ends_with(|it: char| it.is_numeric())
            && !before.iter().chain(after).any(|it| words(it) == name.0);
        // A device may be called `farm`, and hardly a name goes on with such a word.
        let may_end_in_thing = (1..name.0.len()).any(|split| {
            let is_thing = [THINGS, PLACES]
                .iter()
                .any(|it| is_among(it, &name.0[split]));
            is_thing && self.is_known(&Name(name.0[..split].into()))
        });
        let may_end_in_cell = may_end_in_number || may_end_in_thing;
        // The header goes on at least as far as the last column that is read.
        let is_within = self.table.keys[at..]
            .iter()
            .any(|it| self.read.contains(&&**it));
        let is_whole = is_index
            || is_within && (is_known || is_note)
            || is_note && has_only("_-.")
            || is_known && has_only("_-. ()[]/#%°") && !may_end_in_cell;
        is_known && is_spelt_plainly && !may_end_in_thing || self.table.has_line_end && is_whole
    }

    /// These names are labels in one export, and qualify their rows in another.
    fn is_label_by_its_cells(&self, (text, name): (&str, &Name), cells: &[&str]) -> bool {
        let all = |holds: &dyn Fn(&str) -> bool| cells.iter().all(|it| holds(it));
        let is = |word: &str| name.is(word, &[LABELS, QUALIFIERS, THINGS]);
        let is_type = |word: &String| {
            is_among(TYPES, word) || self.is_of_outages && is_among(OUTAGE_TYPES, word)
        };
        // `IN` and `ON` would say the opposite of an outage's row, or of an open switch's.
        let is_of_states = self.is_of_outages || self.read.contains(&"closed");
        let is_region =
            |it: &str| is_among(REGIONS, it) && !(is_of_states && is_among("IN ON OK NC", it));
        // A data frame's index has no name.
        let is_index = ["", "#"].contains(&text) || name.0 == ["unnamed"];
        is_index && all(&|it| it.parse::<u64>().is_ok())
            || name.is(THINGS, &[LABELS])
                && all(&|it| it.contains(|it: char| it.is_ascii_digit()))
                && !all(&|it| flag(it).is_some())
            || is("unit") && all(&|it| !is_measure(it))
            || is("state") && all(&is_region)
            || is("phase phases") && all(&|it| it.chars().all(|it| "ABCLNabcln123 -".contains(it)))
            || is("type kind category")
                && all(&|it| any_number(it).is_none() && words(it).iter().all(is_type))
            || name.is(BUILDING, &[MOMENTS])
                && all(&|it| year(it).is_some_and(|it| it < RELEASE_YEAR))
            || self.is_of_readings && name.is(MOMENTS, &[])
            || self.is_of_readings
                && name.is(READINGS, &[])
                && name.flag().is_none()
                && all(&|it| any_number(it).is_some())
    }

    fn changes_nothing(&self, name: &Name, cells: &[&str]) -> bool {
        let are = |value: f64| cells.iter().all(|it| any_number(it) == Some(value));
        if name.is(FACTORS, &[FILLERS]) {
            return are(1.0);
        }
        let Some((counts_at, is_of_equipment)) = name.flag() else {
            return name.is("const", &[RESPONSES]) && are(0.0);
        };
        let counts_at = counts_at != (is_of_equipment && self.is_of_outages);
        // A row that says when it counts is rightly planned.
        let has_spans = self.read.contains(&"until");
        let is_true = |cell: &str| {
            !self.is_of_outages && is_among(RUNNING, &key(cell))
                || has_spans && is_among("planned scheduled", &key(cell))
        };
        let counts =
            |cell: &&str| flag(cell).map_or(counts_at && is_true(cell), |it| it == counts_at);
        // An empty cell among true ones is how some exports write false.
        let has_gaps = counts_at && !self.is_of_readings && cells.len() < self.table.lines.len();
        !has_gaps && cells.iter().all(counts)
    }

    /// Whether it holds the switches' positions that `closed` does, or their normal ones.
    fn repeats_closed(&self, name: &Name, at: usize) -> bool {
        let position =
            |cell: &str| Some(POSITIONS.iter().position(|it| is_among(it, &key(cell)))? == 1);
        let is_normal = name.is(NORMAL, &[POSITION]);
        let mut rows = self.table.rows().filter(|row| !row.text(at).is_empty());
        self.read.contains(&"closed")
            && rows.all(|row| {
                let closed = flag(row.text("closed")).or(position(row.text("closed")));
                position(row.text(at)).is_some_and(|it| is_normal || Some(it) == closed)
            })
    }

    fn advice(&self, at: usize, name: &Name, cells: &[&str]) -> Doubt {
        let is_false = |it: &&str| any_number(it).is_none() && flag(it) == Some(false);
        let own = &self.table.keys[at];
        let is_near = |it: &&&str| {
            let is_like =
                it.starts_with(&format!("{own}_")) || strsim::osa_distance(it, own) <= it.len() / 5;
            is_like && self.table.column(it).is_none()
        };
        let flags = Option::<Vec<_>>::from_iter(cells.iter().map(|it| flag(it)));
        let is_mixed = flags.is_some_and(|it| it.contains(&true) && it.contains(&false));
        if name.flag().is_some() || is_mixed || cells.iter().any(is_false) {
            Doubt::Says("whether")
        } else if !(self.is_of_readings || name.has(HISTORY) || name.has("last"))
            && cells.iter().any(|it| is_date(it))
        {
            Doubt::Says("when")
        } else if name.is(FACTORS, &[FILLERS]) || cells.iter().any(|it| is_measure(it)) {
            Doubt::Says("how much")
        } else {
            let meant = self.read.iter().find(is_near);
            meant.map_or(Doubt::Unknown, |it| Doubt::Misspelt((*it).into()))
        }
    }
}
