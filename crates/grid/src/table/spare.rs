//! Refuses a list's spare columns that may say whether, when or how much a row counts.
//!
//! Nothing reads a spare column, so its row would count now and in full, whatever its writer meant.
//! A column is judged by the words of its name and by its cells. One that changes nothing passes,
//! such as an `in_service` that is true in every row, and so does a label.

use super::{Table, any_number};
use crate::error::{Problems, quoted};
use crate::{Error, Result};

/// A name that starts or ends with one of these is a label, whatever it holds.
const NOTES: &str =
    "note notes comment comments remark remarks label description info bemerkung kommentar";
/// So is one that ends with one of these.
const NAMES: &str = "name id index ref reference reason cause by owner operator bus node station substation \
    feeder zone region phase phases ticket country land county province city town address";
/// These say when a row was written, and not when it counts.
const HISTORY: &str = "created updated modified changed edited exported received recorded entered \
    inspected inspection serviced last submitted reported logged issued";
/// These say nothing by themselves.
const FILLERS: &str = "is in of at for the flag code row device element unit utc local";

/// A row counts where these are true.
const YES: &str = "active aktiv enabled enable valid used use include included confirmed approved applied \
    apply counts status stat state quality ok";
/// The same, but they are said of the equipment, which a list of outages says the opposite of.
const RUNNING: &str = "service inservice inserv betrieb online available connected energised energized \
    operational operating running committed commitment controllable dispatchable on closed";
/// A row counts where these are false.
const NO: &str = "not out outserv outage inactive disabled invalid offline unavailable disconnected off open \
    cancelled canceled deleted removed withdrawn retired decommissioned mothballed ignore ignored skip \
    exclude excluded broken faulty fault failed tripped blocked locked maintenance tentative draft \
    planned pending provisional test oos rejected inaktiv stillgelegt must";
const SPANS: &str = "from until till to since start starts starting begin begins end ends ending stop finish \
    after before during when effective expires expiry expiration duration hours minutes periods window \
    weekday weekdays days season lifetime return returns restored scheduled schedule due von bis ab \
    daily weekly monthly recurring recurrence";
/// Beside a list's own `time`, these only repeat it.
const MOMENTS: &str = "time date datetime timestamp day hour period cycle datum zeit";
/// Equipment that was built before this release has counted ever since.
const BUILDING: &str = "commissioned commissioning installed installation built build year install \
    construction constructed manufacture manufactured purchase purchased cod inbetriebnahme \
    inbetriebnahmedatum baujahr";
const RELEASE_YEAR: f64 = 2027.0;
/// A row counts in full where these are 1.
const FACTORS: &str = "scaling scale factor faktor multiplier mult count anzahl quantity qty units num parallel \
    share fraction ratio weight weighting probability availability sign df coincidence \
    simultaneity diversity gleichzeitigkeit gleichzeitigkeitsfaktor";
/// Beside a reading, these are only other readings.
const LIMITS: &str = "max min maximum minimum pmax pmin qmax qmin limit limits cap derate derated derating \
    reserve ramp price prices cost costs plan profile";
/// The same, and a spreadsheet may have filled their empty cells with 0.
const SIZES: &str = "mw kw mva kva mvar kvar percent pct capacity rating nom remaining";
/// Cells that say how to read a row's figures.
const OTHER_UNITS: &str = "w kw gw wh kwh gwh var kvar kva % export import";

const TRUE: &str = "true yes y on wahr ja active enabled valid good ok confirmed approved online available \
    in_service inservice operational operating in_operation in_use running connected energised energized \
    existing commissioned installed aktiv in_betrieb executed done completed successful";
const FALSE: &str = "false no n off falsch nein inactive disabled invalid bad cancelled canceled deleted offline \
    unavailable out out_of_service retired decommissioned broken planned";
/// One such cell, under any name, says that its row is not in force.
const VOID: &str = "cancelled canceled deleted invalid rejected denied refused declined withdrawn aborted \
    revoked superseded expired draft proposed requested pending tentative postponed not_executed \
    not_approved storniert abgelehnt";
/// The same, except in a list of outages, where it only says why, or in one of readings.
const STOPPED: &str = "off inactive disabled offline unavailable out out_of_service not_in_service oos \
    out_of_order disconnected not_connected isolated de_energised de_energized retired decommissioned \
    dismantled removed mothballed shut_down shutdown stopped suspended broken defective faulty failed \
    tripped maintenance under_maintenance in_maintenance planned scheduled future construction \
    under_construction aus inaktiv stillgelegt außer_betrieb ausser_betrieb defekt geplant in_planung im_bau";
/// In a list of outages, these say that one is over.
const OVER: &str = "online available in_service inservice operational operating in_operation in_use running \
    connected energised energized in_betrieb executed done completed finished ended restored";
/// A switch's positions: open, and closed.
const POSITIONS: [&str; 2] = [
    "open opened off out disconnected tripped offen aus",
    "closed close on in connected geschlossen ein",
];
const NORMAL: &str = "normal normally default previous old was";
const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec";

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

/// In lower case. `validFrom` and `Valid from` have the same.
fn words(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    for (own, before) in name.chars().zip(" ".chars().chain(name.chars())) {
        let is_unit = before == 'k' && "WV".contains(own);
        spaced.extend((own.is_uppercase() && before.is_lowercase() && !is_unit).then_some(' '));
        spaced.extend(own.to_lowercase());
    }
    let words = spaced.split(|it: char| !it.is_alphabetic());
    words.filter(|it| !it.is_empty()).map(Into::into).collect()
}

fn flag(cell: &str) -> Option<bool> {
    let word = crate::text::key(cell);
    match any_number(cell) {
        Some(number) => [0.0, 1.0].contains(&number).then_some(number == 1.0),
        None => (is_among(TRUE, &word) || is_among(FALSE, &word)).then(|| is_among(TRUE, &word)),
    }
}

fn year(cell: &str) -> Option<f64> {
    let mut parts = cell.split(|it: char| !it.is_ascii_digit());
    let digits = parts.find(|it| it.len() == 4 || is_packed_date(it))?;
    digits[..4].parse().ok()
}

/// Such as `20300101`.
fn is_packed_date(cell: &str) -> bool {
    let is_recent = cell.len() == 8 && (cell.starts_with("19") || cell.starts_with("20"));
    is_recent && cell.parse::<jiff::civil::Date>().is_ok()
}

/// Such as `Q3 2028` or `June 2028`, unless that is past.
fn is_coming_season(cell: &str) -> bool {
    let is_season = |word: &str| {
        let month = word.get(..3).filter(|it| is_among(MONTHS, it));
        word == "q" || month.is_some()
    };
    let digits = cell.bytes().filter(u8::is_ascii_digit).count();
    year(cell).is_some_and(|it| (RELEASE_YEAR..2100.0).contains(&it))
        && digits <= 6
        && matches!(&words(cell)[..], [word] if is_season(word))
}

/// Such as `NY`.
fn is_region(cell: &str) -> bool {
    cell.len() == 2 && cell.bytes().all(|it| it.is_ascii_uppercase()) && flag(cell) != Some(false)
}

/// Such as `2027-06-01T10:00Z`, `1.6.2027`, `6/1/27` or `08:00`.
fn is_time(cell: &str) -> bool {
    let first = cell.split([' ', 'T']).next().unwrap_or_default();
    let is_number =
        |it: &str| (1..=4).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_digit());
    let is_date = |mark: char| {
        let parts = Vec::from_iter(first.split(mark));
        let has_year = year(first).is_some_and(|it| (1900.0..2200.0).contains(&it));
        parts.len() == 3 && parts.iter().all(|it| is_number(it)) && (has_year || mark == '/')
    };
    let hour = first.split('-').next().unwrap_or_default();
    let is_hour = hour.contains(':') && format!("{hour:0>5}").parse::<jiff::civil::Time>().is_ok();
    // A range of hours under an unknown name is more likely a shop's than a switch's.
    ['-', '.', '/'].into_iter().any(is_date) || is_hour && hour == cell
}

/// What sort of list a column is in.
#[derive(Clone, Copy)]
struct List {
    rows: usize,
    has_times: bool,
    is_of_outages: bool,
    /// Whether each row says when it counts, so that a planned one counts then.
    has_spans: bool,
}

impl List {
    /// What a column may say of a row, given its name and the cells that aren't empty.
    fn question(self, name: &str, cells: &[&str]) -> Option<&'static str> {
        let [whether, when, how_much] = ["whether", "when", "how much"].map(Some);
        let mut words = words(name);
        let is_label = match (words.first(), words.last()) {
            (Some(first), Some(last)) => {
                is_among(NOTES, first) || is_among(NOTES, last) || is_among(NAMES, last)
            }
            // A data frame's index has no name.
            _ => cells.iter().all(|it| any_number(it).is_some()),
        };
        let is_counted = words.len() > 1 && (words[0] == "n" || words[..2] == ["number", "of"]);
        let is_place = words == ["state"] && cells.iter().all(|it| is_region(it));
        if is_label || is_place || cells.is_empty() || words == ["unnamed"] {
            return None;
        }
        words.retain(|it| !is_among(FILLERS, it));

        let has = |known: &str| words.iter().any(|it| is_among(known, it));
        let all = |holds: &dyn Fn(&str) -> bool| cells.iter().all(|it| holds(it));
        let are = |value: f64| all(&|it| any_number(it) == Some(value));
        let has_times = cells.iter().any(|it| is_time(it) || is_coming_season(it));
        let holds = |known: &str| {
            cells
                .iter()
                .any(|it| is_among(known, &crate::text::key(it)))
        };
        let is_off = holds(VOID)
            || match self.is_of_outages {
                true => holds(OVER),
                false => !self.has_times && holds(STOPPED),
            };
        let has_values = has_times || !all(&|it| any_number(it).is_none() && flag(it).is_none());
        // `service_company` holds names. `status` and `valid_from` count whatever they hold.
        let kinds = [YES, RUNNING, NO, SPANS, MOMENTS, FACTORS, LIMITS];
        let is_plain = words
            .iter()
            .all(|word| kinds.iter().any(|it| is_among(it, word)));
        let says = |known: &str| has(known) && (is_plain || has_values);

        if has(HISTORY) && !has(SPANS) {
            None
        } else if has(BUILDING)
            && !(has(SPANS) || has(NO) || has(SIZES))
            && !all(&|it| flag(it).is_some())
        {
            let is_past = all(&|it| year(it).is_none_or(|it| it < RELEASE_YEAR));
            when.filter(|_| !is_past).or(whether.filter(|_| is_off))
        } else if says(SPANS) || !self.has_times && (says(MOMENTS) || has_times) {
            when
        } else if says(NO) {
            whether.filter(|_| !all(&|it| flag(it) == Some(false)))
        } else if !self.has_times && (says(LIMITS) || says(SIZES) && !are(0.0)) {
            how_much
        } else if says(YES) || says(RUNNING) {
            let contradicts = self.is_of_outages && (has(RUNNING) || is_off);
            // An empty cell among true ones is how some exports write false.
            let has_gaps = !self.has_times && cells.len() < self.rows;
            let counts = |cell: &str| {
                flag(cell) == Some(true)
                    || self.has_spans && is_among("planned scheduled", &cell.to_lowercase())
            };
            whether.filter(|_| contradicts || has_gaps || !all(&counts))
        } else if (says(FACTORS) || is_counted) && words != ["power", "factor"] {
            how_much.filter(|_| !are(1.0))
        } else if is_off {
            whether
        } else if all(&|it| flag(it).is_some()) {
            // Under an unknown name, a flag passes only if it is set in every row. A column of zeros is a figure.
            let is_set = cells.len() == self.rows && all(&|it| flag(it) == Some(true));
            let is_why =
                self.is_of_outages && all(&|it| is_among("planned broken", &it.to_lowercase()));
            whether.filter(|_| !(is_set || is_why || are(0.0)))
        } else {
            how_much.filter(|_| {
                cells
                    .iter()
                    .any(|it| is_among(OTHER_UNITS, &it.to_lowercase()))
            })
        }
    }
}

impl Table {
    /// [`Self::parse`] for a list of which only these columns are read. It refuses any other that may
    /// say whether, when or how much a row counts.
    pub fn parse_list(
        file: &str,
        bytes: &[u8],
        required: &[&str],
        optional: &[&str],
    ) -> Result<Self> {
        let table = Self::parse(file, bytes, required)?;
        table.check_spare(&[required, optional].concat())?;
        Ok(table)
    }

    /// The positions of the columns that aren't among those that are `read`.
    pub(crate) fn spare_columns(&self, read: &[&str]) -> impl Iterator<Item = usize> {
        (0..self.keys.len()).filter(|&at| !read.contains(&&*self.keys[at]))
    }

    /// If a column holds only switches' positions, whether those are the ones in `closed`.
    fn repeats_closed(&self, at: usize) -> Option<bool> {
        let position = |cell: &str| {
            let word = crate::text::key(cell);
            Some(POSITIONS.iter().position(|it| is_among(it, &word))? == 1)
        };
        // A switch's normal position may differ from its present one.
        let words = words(&self.names[at]);
        let is_normal = words.iter().any(|it| is_among(NORMAL, it));
        let mut agrees = true;
        for row in self.rows().filter(|row| !row.text(at).is_empty()) {
            let closed = row.text("closed");
            agrees &=
                (Some(position(row.text(at))?) == flag(closed).or(position(closed))) || is_normal;
        }
        Some(agrees)
    }

    /// The check of [`Self::parse_list`] alone.
    pub fn check_spare(&self, read: &[&str]) -> Result<()> {
        let list = List {
            rows: self.lines.len(),
            has_times: read.contains(&"time"),
            has_spans: read.contains(&"until"),
            is_of_outages: self.file.starts_with("outages"),
        };
        let mut problems = Problems::default();
        for at in self.spare_columns(read) {
            let cells = self.rows().map(|row| row.text(at));
            let cells = Vec::from_iter(cells.filter(|it| !["", "-"].contains(it)));
            let question = match self.repeats_closed(at).filter(|_| read.contains(&"closed")) {
                Some(true) => None,
                // It is then as doubtful as a flag that is off.
                Some(false) => list.question(&self.names[at], &["cancelled"]),
                None => list.question(&self.names[at], &cells),
            };
            if let Some(question) = question {
                let cause = format!(
                    "{} is unknown, and would be ignored, yet may say {question} a row counts: \
                     list only what holds as it stands, without that column. If it is only a label, start its name with note_",
                    quoted(&self.names[at])
                );
                problems.add(Error::new(&self.file, "header", cause));
            }
        }
        problems.or(())
    }
}
