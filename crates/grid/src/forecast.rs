//! The profiles that scale loads and plans, one row a period.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use jiff::Timestamp;

use crate::error::{Problems, quoted};
use crate::table::{Row, Table};
use crate::text::key;
use crate::{Device, Error, Meaning, PERIOD, Profile, Result};

type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);

/// A table of consecutive periods.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// When the first row's period starts.
    pub start: Timestamp,
    /// The number of rows.
    pub periods: usize,
    file: String,
    lines: Vec<u64>,
    columns: Vec<Column>,
    by_key: HashMap<String, Vec<usize>>,
}

/// A column's faults count only once it is used, so that notes and spare columns do no harm.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Column {
    name: String,
    pub values: Vec<f64>,
    faults: Vec<crate::Problem>,
}

impl Column {
    const MOST_FAULTS: usize = 5;

    fn read(table: &Table, position: usize) -> Self {
        let mut column = Self {
            name: table.names()[position].clone(),
            values: Vec::new(),
            faults: Vec::new(),
        };
        for row in table.rows() {
            match row.number(position) {
                Ok(value) => column.values.push(value),
                Err(error) => column.faults.extend(error.problems),
            }
            if column.faults.len() >= Self::MOST_FAULTS {
                break;
            }
        }
        column
    }
}

impl Forecast {
    /// Reads a `profiles.csv`. `file` names it in messages.
    pub fn parse(file: &str, bytes: &[u8]) -> Result<Self> {
        Self::parse_as(Meaning::default(), file, bytes)
    }

    pub(crate) fn parse_as(meaning: Meaning, file: &str, bytes: &[u8]) -> Result<Self> {
        let table = Table::parse_as(meaning, file, bytes, &["time"])?;
        if meaning.strict_text {
            table.check_titles_by_values(&["time"])?;
        }
        let start = first_time(file, &table)?;
        let profiles = (0..table.names().len()).filter(|&at| key(&table.names()[at]) != "time");
        let columns: Vec<Column> = profiles.map(|at| Column::read(&table, at)).collect();
        let mut by_key = HashMap::<String, Vec<usize>>::new();
        for (index, column) in columns.iter().enumerate() {
            by_key.entry(key(&column.name)).or_default().push(index);
        }
        let lines: Vec<u64> = table.rows().map(Row::line).collect();
        Ok(Self {
            start,
            periods: lines.len(),
            file: file.to_owned(),
            lines,
            columns,
            by_key,
        })
    }

    /// The profile `name` for `periods` periods from `start`, or `None` if there is no such profile.
    pub fn series(&self, name: &str, start: Timestamp, periods: usize) -> Result<Option<&[f64]>> {
        let rows = self.rows(start, periods)?;
        Ok(self.column(name)?.map(|column| &column.values[rows]))
    }

    /// What is the same in every spelling by which a profile may name a column.
    pub fn key(name: &str) -> String {
        key(name)
    }

    /// The largest magnitude of a profile, or 1 if it has no column.
    pub fn peak(&self, profile: &Profile) -> f64 {
        let peak = |column: &Column| column.values.iter().fold(0.0, |most, x| x.abs().max(most));
        self.profile(profile).ok().flatten().map_or(1.0, peak)
    }

    /// The rows of `periods` periods from `start`.
    pub fn rows(&self, start: Timestamp, periods: usize) -> Result<Range<usize>> {
        let refuse = |cause: String| Err(Error::new(&self.file, "", cause));
        let (offset, period) = (
            start.duration_since(self.start).as_nanos(),
            PERIOD.as_nanos(),
        );
        if offset < 0 || offset % period != 0 {
            return refuse(format!(
                "no row has the time {start}: the forecast starts at {}",
                self.start
            ));
        }
        let first = (offset / period) as usize;
        let left = self.periods.saturating_sub(first);
        if left < periods.max(1) {
            return refuse(format!(
                "the forecast is too short: it has {left} periods from {start}, but needs {periods}"
            ));
        }
        Ok(first..first + periods)
    }

    /// The rows that start within `span`: the first one's time, and each sound column by name.
    pub fn excerpt(&self, span: Range<Timestamp>) -> Option<Excerpt> {
        let time = |row: usize| self.start + PERIOD * row as i32;
        let rows = Vec::from_iter((0..self.periods).filter(|&row| span.contains(&time(row))));
        let rows = *rows.first()?..=*rows.last()?;
        let sound = self.columns.iter().filter(|it| it.faults.is_empty());
        let columns = sound.map(|it| (it.name.clone(), it.values[rows.clone()].to_vec()));
        Some((time(*rows.start()), columns.collect()))
    }

    /// This forecast, led by the rows that it has dropped, if an earlier one's reach up to it.
    pub fn after(&self, (start, earlier): &Excerpt) -> Option<Self> {
        let count = self.start.duration_since(*start).div_duration_f64(PERIOD) as usize;
        let reaches = earlier.values().all(|values| values.len() >= count);
        if count == 0 || *start + PERIOD * count as i32 != self.start || !reaches {
            return None;
        }
        let mut longer = self.clone();
        (longer.start, longer.periods) = (*start, count + self.periods);
        longer.lines.splice(..0, vec![0; count]);
        for column in &mut longer.columns {
            match earlier.get(&column.name) {
                Some(values) => drop(column.values.splice(..0, values[..count].to_vec())),
                None => column.faults.push(crate::Problem::new(
                    &self.file,
                    "",
                    format!("{} has no row before {}", quoted(&column.name), self.start),
                )),
            }
        }
        Some(longer)
    }

    /// This forecast, with the values of a `newer` one in each column and row that both have.
    /// `renamed` gives, by [`Self::key`], the newer names of columns that it may lack.
    pub(crate) fn updated_by(&self, newer: &Self, renamed: &HashMap<String, &str>) -> Self {
        let ahead = (newer.start.duration_since(self.start)).div_duration_f64(PERIOD);
        let mut updated = self.clone();
        for column in &mut updated.columns {
            let find = |name: &str| newer.column(name).ok().flatten();
            let successor = || find(renamed.get(&key(&column.name))?);
            if let Some(new) = find(&column.name).or_else(successor) {
                let own = column.values.iter_mut().skip(ahead.max(0.0) as usize);
                let pairs = own.zip(new.values.iter().skip((-ahead).max(0.0) as usize));
                (pairs.filter(|it| !it.1.is_nan())).for_each(|(own, new)| *own = *new);
            }
        }
        updated
    }

    pub(crate) fn profile(&self, profile: &Profile) -> Result<Option<&Column>> {
        match profile {
            Profile::Constant => Ok(None),
            Profile::Load => self.column("load"),
            Profile::Named(name) => self.column(name),
        }
    }

    /// The one column of that name, in any letter case unless that leaves a choice.
    fn column(&self, name: &str) -> Result<Option<&Column>> {
        let alike = self.by_key.get(&key(name)).into_iter().flatten();
        let mut alike: Vec<&Column> = alike.map(|&index| &self.columns[index]).collect();
        if alike.iter().any(|column| column.name == name) {
            alike.retain(|column| column.name == name);
        }
        match alike[..] {
            [] => Ok(None),
            [column] if column.faults.is_empty() => Ok(Some(column)),
            [column] => Err(Error {
                problems: column.faults.clone(),
            }),
            _ => Err(Error::new(
                &self.file,
                "header",
                format!("two columns are named {}", quoted(name)),
            )),
        }
    }

    /// The names of the columns that are none of the `used` profiles.
    pub(crate) fn unused(&self, used: HashSet<&Profile>) -> impl Iterator<Item = &String> {
        let used = used
            .into_iter()
            .filter_map(|profile| self.profile(profile).ok()?);
        let used: HashSet<&String> = used.map(|column| &column.name).collect();
        self.columns
            .iter()
            .map(|column| &column.name)
            .filter(move |name| !used.contains(name))
    }

    pub(crate) fn check_share(
        &self,
        column: &Column,
        [least, most]: [f64; 2],
        user: &Device,
    ) -> Result<()> {
        let Some(row) = column
            .values
            .iter()
            .position(|it| !(least..=most).contains(it))
        else {
            return Ok(());
        };
        let cause = format!(
            "{} is {}, but the {} {} needs a share of its rating, from {} to 1, not percent or MW",
            quoted(&column.name),
            column.values[row],
            user.kind,
            quoted(&user.id),
            least.ceil() + 0.0
        );
        Err(Error::new(
            &self.file,
            format!("row {}", self.lines[row]),
            cause,
        ))
    }
}

/// The first row's time, if every other row follows the one above by a period.
fn first_time(file: &str, table: &Table) -> Result<Timestamp> {
    let mut problems = Problems::default();
    let (mut first, mut before) = (None, None::<Timestamp>);
    for row in table.rows() {
        let time = problems.keep(row.time("time"));
        if let (Some(time), Some(before)) = (time, before) {
            let step = time.duration_since(before);
            if step.is_zero() {
                problems.add(row.bad_cell("time", "a duplicate of the row above"));
            } else if step != PERIOD {
                let cause = format!(
                    "{step:#} from the row above: rows must be 15 minutes apart, with no gap"
                );
                problems.add(row.bad_cell("time", cause));
            }
        }
        (first, before) = (first.or(time), time);
        if problems.is_full() {
            break;
        }
    }
    problems
        .or(first)?
        .ok_or_else(|| Error::new(file, "", "the forecast has no rows"))
}
