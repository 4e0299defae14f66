//! `ties.csv`. For each tie the highest revision with such a row stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use agent::Tie;
use documents::{Document, Id, Revision};
use grid::table::{Cell, Table};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::review_list::{ReviewList, Verdict, revision};
use super::{TIE_SWITCHES, keyed, table};

const COLUMNS: [&str; 3] = ["time", "tie", "feeder"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Switch {
    pub tie: String,
    pub at: Timestamp,
    pub feeder: String,
    /// Whether it may have been reported long ago, and is only repeated for a registry that has lost it.
    pub is_receipt: bool,
}

pub fn parse(bytes: &[u8], is_tie: impl Fn(&str) -> bool) -> grid::Result<Vec<Switch>> {
    let rows = keyed((TIE_SWITCHES, bytes), &COLUMNS, |row| {
        if !is_tie(row.text("tie")) {
            return Err(row.bad_cell("tie", "which is not in this area's config file"));
        }
        let switch = Switch {
            tie: row.text("tie").into(),
            at: row.time("time")?,
            feeder: row.text("feeder").into(),
            is_receipt: false,
        };
        Ok((switch.tie.clone(), switch))
    });
    Ok(rows?.into_values().collect())
}

pub fn write<'a>(switches: impl IntoIterator<Item = &'a Switch>) -> Vec<u8> {
    let row = |it: &'a Switch| {
        [
            Cell::Time(it.at),
            Cell::Text(&it.tie),
            Cell::Text(&it.feeder),
        ]
    };
    table(&COLUMNS, switches.into_iter().map(row))
}

/// Of the first document that has it. Revision 0 may be a copy of any age.
pub fn first_arrival(all: &documents::Holdings, switch: &Switch) -> Option<std::time::SystemTime> {
    let is_it =
        |it: &Switch| (&it.tie, it.at, &it.feeder) == (&switch.tie, switch.at, &switch.feeder);
    let has_it =
        |it: &&Document| parse(&it.bytes, |_| true).is_ok_and(|rows| rows.iter().any(is_it));
    let numbered = all
        .of(TIE_SWITCHES)
        .filter(|it| revision(it) > Revision::FIRST);
    numbered.filter(has_it).map(|it| it.arrived).min()
}

fn is_among(ties: &[Tie], id: &str) -> bool {
    ties.iter().any(|it| it.tie == id)
}

/// The ties that a file names, valid or not. `None` if some row may be about any of them.
fn named(bytes: &[u8], ties: &[Tie]) -> Option<BTreeSet<String>> {
    if let Ok(table) = Table::parse(TIE_SWITCHES, bytes, &COLUMNS) {
        let cells = table.rows().map(|it| it.text("tie"));
        return (cells.map(|it| is_among(ties, it).then(|| it.into()))).collect();
    }
    let (text, mut named) = (String::from_utf8_lossy(bytes), BTreeSet::new());
    let lines = text.split(['\r', '\n']).filter(|it| !it.trim().is_empty());
    for (place, line) in lines.enumerate() {
        let cells = line
            .split([',', ';', '\t'])
            .map(|it| it.trim().trim_matches('"'));
        let own = Vec::from_iter(cells.filter(|it| is_among(ties, it)));
        // The first may be a header.
        (place == 0 || !own.is_empty()).then_some(())?;
        named.extend(own.into_iter().map(String::from));
    }
    (!named.is_empty()).then_some(named)
}

/// The accepted documents.
#[derive(Clone, Default)]
pub struct Switches(BTreeMap<Id, Arc<[Switch]>>);

impl Switches {
    pub fn follow(&mut self, review_list: &ReviewList) {
        let mut known = std::mem::take(&mut self.0);
        for document in review_list.accepted(TIE_SWITCHES) {
            // It may name a tie that has since left the config file.
            let read = || parse(&document.bytes, |_| true).unwrap_or_default().into();
            let rows = known.remove(&document.id).unwrap_or_else(read);
            self.0.insert(document.id.clone(), rows);
        }
    }

    pub fn judge(&mut self, review_list: &mut ReviewList, ties: &[Tie]) {
        for document in review_list.unjudged(TIE_SWITCHES) {
            let rows = review_list
                .check_spare(document, &COLUMNS)
                .and_then(|()| parse(&document.bytes, |id| is_among(ties, id)));
            let rows = rows.map_err(|it| it.to_string());
            let rows = rows.and_then(|it| review_list.arrivals.admit_switches(&it).map(|()| it));
            let verdict = match rows {
                Err(cause) => Verdict::Refused(cause),
                Ok(rows) if self.is_passed(document, ties) && !self.has_past(document, &rows) => {
                    Verdict::Replaced
                }
                Ok(rows) => {
                    self.0.insert(document.id.clone(), rows.into());
                    Verdict::Accepted
                }
            };
            review_list.rule(document, verdict);
        }
    }

    /// Whether higher revisions have a row for each tie that it may be about. An invalid one may have had news
    /// of those, which a file about another tie doesn't make up for.
    pub fn is_passed(&self, document: &Document, ties: &[Tie]) -> bool {
        self.higher(document).next().is_some() && self.awaited(document, ties).is_empty()
    }

    /// Whether some row is of a switch that higher revisions only undo later, so that readings may have seen it.
    fn has_past(&self, document: &Document, rows: &[Switch]) -> bool {
        rows.iter().any(|own| {
            let higher = self.higher(document).flat_map(|it| it.iter());
            let higher = Vec::from_iter(higher.filter(|it| it.tie == own.tie));
            higher.iter().all(|it| it.at > own.at)
                && higher.last().is_some_and(|it| it.feeder != own.feeder)
        })
    }

    fn higher(&self, document: &Document) -> impl Iterator<Item = &Arc<[Switch]>> {
        let higher = (self.0.iter()).filter(|it| it.0.name.revision > revision(document));
        higher.map(|it| it.1)
    }

    /// The ties that it may be about, and that no higher revision has a row for.
    fn awaited<'a>(&self, document: &Document, ties: &'a [Tie]) -> Vec<&'a str> {
        let named = named(&document.bytes, ties);
        let has_row =
            |id: &str| (self.higher(document)).any(|all| all.iter().any(|it| it.tie == id));
        let all = ties.iter().map(|it| &*it.tie);
        all.filter(|id| named.as_ref().is_none_or(|it| it.contains(*id)) && !has_row(id))
            .collect()
    }

    /// Says which ties are awaited, where the file doesn't.
    pub fn with_cure(&self, cause: String, document: &Document, ties: &[Tie]) -> String {
        match self.awaited(document, ties).join(", ") {
            all if all.is_empty() || named(&document.bytes, ties).is_some() => cause,
            all => format!("{cause}. It may be about any tie, so deliver a row for each of {all}"),
        }
    }

    pub fn rows(&self, ties: &[Tie]) -> Vec<(Revision, Switch)> {
        let all =
            (self.0.iter()).flat_map(|(id, rows)| rows.iter().map(|it| (id.name.revision, it)));
        let known = all.filter(|it| is_among(ties, &it.1.tie));
        known.map(|it| (it.0, it.1.clone())).collect()
    }

    /// Those of which a row stands, and the highest. Also those with a tie's latest date, which a higher one may retract.
    pub fn used(&self) -> impl Iterator<Item = &Id> {
        let rows = (self.0.iter()).flat_map(|(id, rows)| rows.iter().map(move |it| (it, id)));
        let mut rows = Vec::from_iter(rows);
        let last_of_each = |rows: &[(&Switch, _)]| {
            let last = BTreeMap::from_iter(rows.iter().map(|(it, id)| (&it.tie, *id)));
            Vec::from_iter(last.into_values())
        };
        let standing = last_of_each(&rows);
        rows.sort_by_key(|it| it.0.at);
        (standing.into_iter().chain(last_of_each(&rows))).chain(self.0.keys().next_back())
    }
}

#[test]
fn an_invalid_file_is_about_any_tie_unless_each_row_names_one() {
    let ties = ["t1", "t2"].map(|it| Tie {
        tie: it.into(),
        branch: 1.into(),
    });
    let wide = Vec::from_iter("time,tie,feeder\nnoon,t1,a".bytes().flat_map(|it| [it, 0]));
    for (text, is_known) in [
        (&b"time,tie,feeder\nnoon,t1,a"[..], true),
        (b"time,tie,feeder\nnoon,t1,a,by hand\n", true),
        (b"when;what;who\r\nnoon;\"t1\";a\r\n", true),
        (b"noon,t1,a", true),
        (b"time,tie,feeder\nnoon,t1,a\nnoon,T2,a", false),
        (b"time,tie,feeder\nnoon,t1,a\nnoo", false),
        (&wide, false),
        (b"", false),
    ] {
        let expected = is_known.then(|| BTreeSet::from(["t1".into()]));
        assert_eq!(named(text, &ties), expected, "{}", text.escape_ascii());
    }
}
