//! A fleet folder, read and checked before any process starts.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use grid::table::{Row, Table};
use jiff::Timestamp;
use protocol::calls::MAX_LISTED;

use crate::events::{Action, Awaited, Blow, Event, Node, Target};
use crate::files;

pub const SCHEDULERS: usize = 2;

pub struct Fleet {
    pub folder: PathBuf,
    pub replicas: usize,
    /// In order of name.
    pub areas: Vec<Area>,
    pub ties: Vec<Tie>,
    /// Those that have two machines, since an event names one, each with its areas.
    pub operators: Vec<(String, Vec<usize>)>,
    /// In the order that they are played.
    pub events: Vec<Event>,
}

pub struct Area {
    pub id: String,
    pub folder: PathBuf,
}

pub struct Tie {
    pub id: String,
    /// The end that feeds it at first, then the other.
    pub ends: [End; 2],
}

pub struct End {
    pub area: usize,
    /// The row in that area's network, from 1.
    pub branch: usize,
}

impl Fleet {
    /// Reads the fleet's own tables. Its areas' files are left to [`crate::enrolment`].
    pub fn read(folder: &Path, replicas: usize) -> Result<Self> {
        let folder = folder.canonicalize().with_context(files::name(folder))?;
        let mut fleet = Self {
            areas: list_areas(&folder.join("areas"))?,
            ties: Vec::new(),
            operators: Vec::new(),
            events: Vec::new(),
            replicas,
            folder,
        };
        fleet.ties = fleet.read_ties()?;
        fleet.operators = fleet.read_operators()?;
        fleet.events = fleet.read_events()?;
        Ok(fleet)
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let replicas = (0..self.replicas).map(Node::Replica);
        let schedulers = (0..SCHEDULERS).map(Node::Scheduler);
        replicas
            .chain(schedulers)
            .chain((0..self.areas.len()).map(Node::Area))
            .chain(Vec::from_iter(
                (0..self.operators.len()).flat_map(|it| self.machine(it, 1)),
            ))
    }

    pub fn machine(&self, operator: usize, copy: usize) -> Vec<Node> {
        let areas = self.operators[operator].1.iter().copied();
        areas.map([Node::Area, Node::Copy][copy]).collect()
    }

    /// An area's one or two processes.
    pub fn copies(&self, area: usize) -> impl Iterator<Item = Node> + use<> {
        let has_two = self.operators.iter().any(|it| it.1.contains(&area));
        std::iter::once(Node::Area(area)).chain(has_two.then_some(Node::Copy(area)))
    }

    /// As `events.csv` names it.
    pub fn name(&self, node: Node) -> String {
        match node {
            Node::Replica(index) => format!("registry-{}", index + 1),
            Node::Scheduler(index) => format!("scheduler-{}", index + 1),
            Node::Area(index) | Node::Copy(index) => self.areas[index].id.clone(),
        }
    }

    pub fn area(&self, id: &str) -> Option<usize> {
        let found = self.areas.binary_search_by(|area| area.id.as_str().cmp(id));
        found.ok()
    }

    /// The area that a cell names.
    pub fn area_in(&self, row: Row, column: &str) -> grid::Result<usize> {
        let missing = || row.bad_cell(column, "but the fleet has no such area");
        self.area(row.text(column)).ok_or_else(missing)
    }

    pub fn target(&self, name: &str) -> Result<Target, String> {
        if let Some((operator, number @ ("1" | "2"))) = name.split_once('@')
            && let Some(operator) = self.operators.iter().position(|it| it.0 == operator)
        {
            return Ok(Target::Machine(operator, usize::from(number == "2")));
        }
        let mut servers = self.nodes().take(self.replicas + SCHEDULERS);
        let server = servers.find(|&node| self.name(node) == name);
        match (name, server.or(self.area(name).map(Node::Area))) {
            ("leader", _) => Ok(Target::Leader),
            ("active-scheduler", _) => Ok(Target::ActiveScheduler),
            ("*", _) => Ok(Target::All),
            (_, Some(node)) => Ok(Target::Node(node)),
            ("areas", _) => Ok(Target::Areas),
            (_, None) => Err(format!(
                "the target {name:?} is not an area, registry-1 to registry-{}, scheduler-1, \
                 scheduler-2, leader, active-scheduler, OPERATOR@1, OPERATOR@2, areas or *",
                self.replicas
            )),
        }
    }

    /// Every fault that the events hold.
    pub fn strikes(&self) -> impl Iterator<Item = (Target, Blow)> {
        self.events.iter().filter_map(|event| match event.action {
            Action::Strike { target, blow } => Some((target, blow)),
            _ => None,
        })
    }

    /// Each of an area's ties, by its place in the fleet, with the branch that it stands behind.
    pub fn ends_of(&self, area: usize) -> impl Iterator<Item = (usize, usize)> {
        self.ties
            .iter()
            .enumerate()
            .filter_map(move |(index, tie)| {
                let end = tie.ends.iter().find(|end| end.area == area)?;
                Some((index, end.branch))
            })
    }

    /// The same, as its config lists them.
    pub fn ties_of(&self, area: usize) -> Vec<agent::Tie> {
        let ties = self.ends_of(area).map(|(tie, branch)| agent::Tie {
            tie: self.ties[tie].id.clone(),
            branch: branch.into(),
        });
        ties.collect()
    }

    /// Whether it has gates, and each waits for the full summaries.
    pub fn gates_wait(&self) -> bool {
        let mut gates = self.events.iter().filter_map(|event| match event.action {
            Action::Gate(awaited) => Some(matches!(awaited, Awaited::All | Awaited::Unharmed)),
            _ => None,
        });
        gates.next() == Some(true) && gates.all(|waits| waits)
    }

    /// The first row of the forecasts, where the first cycle starts.
    pub fn start(&self) -> Result<Timestamp> {
        let first = &self.areas[0].folder;
        let area = grid::Area::read(first).with_context(files::name(first))?;
        Ok(area.forecast.start)
    }

    fn read_ties(&self) -> Result<Vec<Tie>> {
        let file = self.folder.join("ties.csv");
        let rows = read_table(&file, &["tie", "area", "branch", "closed"], |row| {
            ledger::check_name(row.text("tie")).map_err(|cause| row.error(cause))?;
            let closed = match row.whole_number("closed")? {
                0 => false,
                1 => true,
                _ => return Err(row.bad_cell("closed", "but must be 0 or 1")),
            };
            let end = End {
                area: self.area_in(row, "area")?,
                branch: row.whole_number("branch")? as usize,
            };
            Ok((row.text("tie").to_owned(), closed, end))
        })?;
        let mut ends: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for (tie, closed, end) in rows.unwrap_or_default() {
            ends.entry(tie).or_default().push((closed, end));
        }
        let ties = ends.into_iter().map(|(id, mut ends)| {
            ends.sort_by_key(|(closed, _)| !closed);
            match <[_; 2]>::try_from(ends) {
                Ok([(true, feeder), (false, other)]) if feeder.area != other.area => Ok(Tie {
                    id,
                    ends: [feeder, other],
                }),
                _ => bail!(
                    "{}, tie {id}: it needs one closed row and one open row, in two areas",
                    file.display()
                ),
            }
        });
        ties.collect()
    }

    fn read_operators(&self) -> Result<Vec<(String, Vec<usize>)>> {
        let named = read_table(&self.folder.join("events.csv"), &Event::COLUMNS, |row| {
            let machines = row
                .text("target")
                .split('/')
                .filter_map(|it| it.split_once('@'));
            Ok(Vec::from_iter(machines.map(|it| it.0.to_owned())))
        })?;
        let (named, mut operators) = (
            named.unwrap_or_default().concat(),
            BTreeMap::<_, Vec<_>>::new(),
        );
        for (index, area) in self.areas.iter().enumerate().filter(|_| !named.is_empty()) {
            let file = area.folder.join(grid::AreaFiles::SETTINGS);
            let settings = grid::Settings::parse(&grid::read_file(&file)?);
            let operator = settings.with_context(files::name(&file))?.operator;
            if named.contains(&operator) {
                operators.entry(operator).or_default().push(index);
            }
        }
        Ok(operators.into_iter().collect())
    }

    fn read_events(&self) -> Result<Vec<Event>> {
        let file = self.folder.join("events.csv");
        let events = read_table(&file, &Event::COLUMNS, |row| Event::parse(row, self))?;
        let mut events = events.unwrap_or_else(|| vec![Event::only_gate()]);
        events.sort_by_key(|event| event.at);
        Ok(events)
    }
}

fn list_areas(folder: &Path) -> Result<Vec<Area>> {
    let mut areas = Vec::new();
    for entry in fs::read_dir(folder).with_context(files::name(folder))? {
        let entry = entry.with_context(files::name(folder))?;
        let id = entry.file_name().to_string_lossy().into_owned();
        let folder = entry.path();
        if folder.is_dir() {
            ledger::check_name(&id).with_context(files::name(&folder))?;
            areas.push(Area { id, folder });
        }
    }
    // A cycle's results are read back as one list.
    ensure!(
        (1..=MAX_LISTED as usize).contains(&areas.len()),
        "{}: a drill takes 1 to {MAX_LISTED} areas, not {}",
        folder.display(),
        areas.len()
    );
    areas.sort_by(|a, b| a.id.cmp(&b.id));
    Ok(areas)
}

/// None if there is no such file. A blank one has no rows.
pub fn read_table<T>(
    file: &Path,
    columns: &[&str],
    parse: impl FnMut(Row) -> grid::Result<T>,
) -> grid::Result<Option<Vec<T>>> {
    read_rows(
        file,
        |name, bytes| Table::parse_list(name, bytes, columns, &[]),
        parse,
    )
}

/// The same for a file that the product wrote, which may have any other columns.
pub fn read_output<T>(
    file: &Path,
    columns: &[&str],
    parse: impl FnMut(Row) -> grid::Result<T>,
) -> grid::Result<Option<Vec<T>>> {
    read_rows(
        file,
        |name, bytes| Table::parse(name, bytes, columns),
        parse,
    )
}

fn read_rows<T>(
    file: &Path,
    table: impl FnOnce(&str, &[u8]) -> grid::Result<Table>,
    parse: impl FnMut(Row) -> grid::Result<T>,
) -> grid::Result<Option<Vec<T>>> {
    if !file.exists() {
        return Ok(None);
    }
    let bytes = grid::read_file(file)?;
    if bytes.trim_ascii().is_empty() {
        return Ok(Some(Vec::new()));
    }
    let table = table(&file.to_string_lossy(), &bytes)?;
    table.rows().map(parse).collect::<Result<_, _>>().map(Some)
}
