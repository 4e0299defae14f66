//! The scheduler's input files: its grid, where areas connect, the load forecast and outages.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;

use grid::matpower::Case;
use grid::table::{Row, Table};
use grid::{Error, Forecast, PERIOD};
use inbox::{Absence, Files, Inbox, Reader};
use jiff::Timestamp;
use optimiser::{Bus, Outlook, Transmission};

const CASE: &str = "transmission.m";
const INTERFACES: &str = "interfaces.csv";
const PROFILES: &str = "profiles.csv";
const OUTAGES: &str = "outages.csv";
const LOAD: &str = "load";

pub struct Inputs {
    pub grid: Transmission,
    interfaces: HashMap<String, Bus>,
    forecast: Option<Forecast>,
    outages: Vec<Outage>,
}

struct Outage {
    element: Element,
    /// From 0.
    row: usize,
    during: Range<Timestamp>,
}

#[derive(Clone, Copy, PartialEq)]
enum Element {
    Branch,
    Generator,
    DcLine,
}

impl Inputs {
    /// Reads a scheduler's folder, or a fleet's, once.
    pub fn read(folder: &Path) -> anyhow::Result<std::sync::Arc<Self>> {
        let snapshot = Inbox::glance(folder, None, InputReader).snapshot();
        let refusal = snapshot.refused.values().next().cloned();
        refusal
            .map_or(snapshot.value.clone(), Err)
            .map_err(anyhow::Error::msg)
    }

    /// Where an area connects.
    pub fn bus(&self, area: &str) -> Option<Bus> {
        self.interfaces.get(area).copied()
    }

    /// An element is out in every period that its outage touches.
    pub fn outlooks(&self, start: Timestamp, periods: usize) -> grid::Result<Vec<Outlook>> {
        let loads = match &self.forecast {
            Some(forecast) => forecast.series(LOAD, start, periods)?,
            None => None,
        };
        let outlook = |index: usize| {
            let from = start + PERIOD * index as i32;
            let touches =
                |outage: &&Outage| outage.during.start < from + PERIOD && from < outage.during.end;
            let out = |element| {
                let outages = self.outages.iter().filter(touches);
                outages
                    .filter(|outage| outage.element == element)
                    .map(|outage| outage.row)
                    .collect()
            };
            Outlook {
                load: loads.map_or(1.0, |loads| loads[index]),
                branches_out: out(Element::Branch),
                generators_out: out(Element::Generator),
                dc_lines_out: out(Element::DcLine),
            }
        };
        Ok((0..periods).map(outlook).collect())
    }

    fn parse(files: &Files) -> grid::Result<Self> {
        let bytes = |name: &str| files.get(name).map(|file| &file.bytes[..]);
        let required =
            |name: &str| bytes(name).ok_or_else(|| Error::new(name, "", "it is missing"));
        let grid = Transmission::new(CASE, Case::parse(CASE, required(CASE)?)?)?;
        let outages = bytes(OUTAGES).map(|bytes| outages(bytes, grid.case()));
        Ok(Self {
            interfaces: interfaces(required(INTERFACES)?, &grid)?,
            forecast: bytes(PROFILES).map(forecast).transpose()?,
            outages: outages.transpose()?.unwrap_or_default(),
            grid,
        })
    }
}

fn interfaces(bytes: &[u8], grid: &Transmission) -> grid::Result<HashMap<String, Bus>> {
    let mut interfaces = HashMap::new();
    for row in Table::parse(INTERFACES, bytes, &["area", "bus"])?.rows() {
        let bus = grid.bus(row.whole_number("bus")?);
        let bus = bus.ok_or_else(|| {
            row.bad_cell("bus", format_args!("which is not a live bus of {CASE}"))
        })?;
        if interfaces
            .insert(row.text("area").to_owned(), bus)
            .is_some()
        {
            return Err(row.bad_cell("area", "which is listed twice"));
        }
    }
    Ok(interfaces)
}

fn forecast(bytes: &[u8]) -> grid::Result<Forecast> {
    let forecast = Forecast::parse(PROFILES, bytes)?;
    match forecast.series(LOAD, forecast.start, forecast.periods)? {
        Some(_) => Ok(forecast),
        None => Err(Error::new(
            PROFILES,
            "",
            format_args!("it has no column {LOAD}"),
        )),
    }
}

fn outages(bytes: &[u8], case: &Case) -> grid::Result<Vec<Outage>> {
    let element = |name: &str| match name.to_lowercase().as_str() {
        "branch" => Some((Element::Branch, case.branches.len())),
        "generator" => Some((Element::Generator, case.generators.len())),
        "dc_line" => Some((Element::DcLine, case.dc_lines.len())),
        _ => None,
    };
    let outage = |row: Row| {
        let (element, rows) = element(row.text("element")).ok_or_else(|| {
            row.bad_cell("element", "but must be branch or generator, or dc_line")
        })?;
        let number = row.whole_number("row")? as usize;
        if !(1..=rows).contains(&number) {
            return Err(row.bad_cell("row", format_args!("but must be from 1 to {rows}")));
        }
        let time = |column, open| {
            if row.text(column).is_empty() {
                Ok(open)
            } else {
                row.time(column)
            }
        };
        let during = time("from", Timestamp::MIN)?..time("until", Timestamp::MAX)?;
        if during.is_empty() {
            return Err(row.bad_cell("until", "but must be after from"));
        }
        Ok(Outage {
            element,
            row: number - 1,
            during,
        })
    };
    let table = Table::parse(OUTAGES, bytes, &["element", "row", "from", "until"])?;
    table.check_titles(&[("element", &|it| element(it).is_some())])?;
    table.rows().map(outage).collect()
}

pub(crate) struct InputReader;

impl Reader for InputReader {
    type Value = Inputs;

    fn names(&self, _: &Files) -> Vec<String> {
        [CASE, INTERFACES, PROFILES, OUTAGES]
            .map(String::from)
            .to_vec()
    }

    fn absence(&self, name: &str) -> Absence {
        match name {
            PROFILES | OUTAGES => Absence::Meaningful,
            _ => Absence::Mistaken,
        }
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &Inputs)>) -> Result<Inputs, String> {
        Inputs::parse(files).map_err(|error| error.to_string())
    }
}

#[cfg(test)]
const GRID: &str = "mpc.version = '2'; mpc.baseMVA = 100;
    mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 5 0 0 0 1 1 0 110 1 1.1 0.9];
    mpc.gen = [1 0 0 99 -99 1 100 1 99 0; 2 0 0 99 -99 1 100 1 99 0];
    mpc.branch = [1 2 0.01 0.1 0 90 0 0 0 0 1 -360 360];
    mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 10 0];";

#[test]
fn an_outage_above_the_header_is_refused_and_a_title_is_not() {
    let case = Case::parse(CASE, GRID.as_bytes()).unwrap();
    let below = |row| {
        outages(
            format!("{row}\nelement,row,from,until\ngenerator,2,,").as_bytes(),
            &case,
        )
    };
    assert_eq!(below("Week,23,,").unwrap().len(), 1);
    assert!(below("Branch,1,,").is_err_and(|it| it.to_string().contains("above")));
}

#[test]
fn a_restart_after_any_refused_file_finds_the_same_inputs_in_force() {
    let good = [
        (CASE, GRID),
        (INTERFACES, "area,bus\na,2"),
        (PROFILES, "time,load\n2027-06-01T12:00:00Z,0.5"),
        (OUTAGES, "element,row,from,until\ngenerator,2,,"),
    ];
    let start = "2027-06-01T12:00:00Z".parse().unwrap();
    for (name, text) in good {
        let mistyped = format!("{text}\noops,(");
        for bad in [Some(&*mistyped), Some(""), Some("\0\0\0"), None] {
            let [folder, state, lost] = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let path = |name| folder.path().join(name);
            let open =
                |state: &tempfile::TempDir| Inbox::open(folder.path(), state.path(), InputReader);
            for (name, text) in good {
                std::fs::write(path(name), text).unwrap();
            }
            open(&state).sync().unwrap();
            std::fs::remove_file(path(name)).unwrap();
            if let Some(bad) = bad {
                std::fs::write(path(name), bad).unwrap();
                assert!(open(&lost).snapshot().value.is_err(), "{name}: {bad}");
            }
            let snapshot = open(&state).snapshot();
            assert_eq!(Vec::from_iter(snapshot.refused.keys()), [name]);
            let inputs = snapshot.value.clone().unwrap();
            let outlook = inputs.outlooks(start, 1).unwrap().remove(0);
            assert!(inputs.bus("a").is_some());
            assert_eq!((outlook.load, outlook.generators_out), (0.5, vec![1]));
        }
    }
}
