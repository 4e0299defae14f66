//! pandapower networks, with the meaning that its `runpp` gives them under its default options.
//!
//! Whatever would change that power flow is modelled, or refused by name.

mod branches;
mod controllers;
mod curves;
mod devices;
mod elements;
mod import;
mod json;
mod locks;
mod options;
mod protection;
mod row;
mod series;
mod transformers;

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::circuit::{Bank, Circuit, IgnoredTap, Node};
use crate::elements::Label;
use crate::error::Problems;
use crate::{Elements, Error, ExchangeLimits, Meaning, Problem, Result, limits, text};
use branches::{IMPEDANCE, LINE, TRAFO, TRAFO3W};
pub use import::Import;
use json::{Net, Row};

const DEFAULT_VOLTAGE_LIMITS: [f64; 2] = [0.9, 1.1];
/// What pandapower fills in for a bus that states none, once another bus does.
const FILLED_VOLTAGE_LIMITS: [f64; 2] = [0.0, 2.0];

type Step = fn(&mut Reader, Row) -> Result<()>;

/// The tables that are modelled, in the order in which they are read. Branches are numbered in this order too.
const TABLES: [(&str, Step); 14] = [
    ("bus", Reader::bus),
    ("ext_grid", Reader::external_grid),
    ("line", |it, row| it.links(row, &LINE, Reader::line)),
    ("trafo", |it, row| {
        it.links(row, &TRAFO, Reader::transformer)
    }),
    ("trafo3w", |it, row| {
        it.links(row, &TRAFO3W, Reader::three_windings)
    }),
    ("impedance", |it, row| {
        it.links(row, &IMPEDANCE, Reader::impedance)
    }),
    ("switch", Reader::switch),
    ("shunt", |it, row| it.at_bus(row, Reader::shunt)),
    ("ward", |it, row| it.at_bus(row, Reader::ward)),
    ("load", |it, row| it.at_bus(row, Reader::load)),
    ("motor", |it, row| it.at_bus(row, Reader::motor)),
    ("sgen", |it, row| it.at_bus(row, Reader::element)),
    ("storage", |it, row| it.at_bus(row, Reader::element)),
    ("controller", Reader::controller),
];

#[derive(Default)]
struct Reader {
    circuit: Circuit,
    hertz: f64,
    is_version_2: bool,
    /// Whether a saved option makes every load one of constant power.
    has_steady_loads: bool,
    /// Each bus's position among the nodes, by its index.
    positions: HashMap<u64, usize>,
    kilovolts: Vec<f64>,
    /// Where a switch can be, by its `et`, its element and its node: a link, and which end of it.
    ends: BTreeMap<(&'static str, u64, usize), (usize, usize)>,
    external_grids: usize,
    /// The first links of the transformers whose taps can't change a voltage.
    voltage_blind: HashSet<usize>,
    /// That of the transformer which is being read.
    ignored_tap: Option<IgnoredTap>,
    /// The most kA of each protected switch, by its index.
    protected: HashMap<u64, f64>,
    /// What each controller that follows a characteristic does, by its index.
    curves: HashMap<u64, curves::Effect>,
    /// The shunts that are in service, by their indices, each with its last step if that is known.
    banks: HashMap<u64, Option<(f64, Bank)>>,
    /// The standard types of lines, by name.
    line_types: serde_json::Value,
}

pub(crate) fn read(file: &str, bytes: &[u8], meaning: Meaning) -> Result<Circuit> {
    let text = json::without_python_words(&text::decode(file, bytes, limits::FILE_BYTES)?);
    let net = Net::parse(file, &text)?;
    if meaning.stated_limits {
        series::refuse_any(&net)?;
    }
    circuit(&net, meaning)
}

fn circuit(net: &Net, meaning: Meaning) -> Result<Circuit> {
    let file = net.file;
    let positive = |name: &str| {
        let number = net
            .setting(name)
            .and_then(|it| it.as_f64())
            .filter(|it| (1e-6..=1e6).contains(it));
        number.ok_or_else(|| Error::new(file, name, "it must be a number from 1e-6 to 1e6"))
    };
    let circuit = Circuit {
        file: file.to_owned(),
        meaning,
        base_mva: positive("sn_mva")?,
        ..Circuit::default()
    };
    let mut reader = Reader {
        circuit,
        hertz: positive("f_hz")?,
        is_version_2: net.is_version_2,
        has_steady_loads: options::saved(net)["voltage_depend_loads"] == false,
        ..Reader::default()
    };
    let mut problems = Problems::default();
    if meaning.indirect_limits {
        reader.protected = problems.keep(protection::limits(net)).unwrap_or_default();
        reader.line_types = net.setting("std_types").unwrap_or_default()["line"].clone();
    }
    if meaning.controls {
        reader.curves = problems.keep(curves::read(net)).unwrap_or_default();
    }
    for (name, step) in TABLES {
        let mut indices = HashSet::new();
        let table = net.table(name)?;
        if table.columns().count() > limits::ELEMENT_COLUMNS {
            return Err(limits::exceeded(
                file,
                limits::ELEMENT_COLUMNS,
                "columns in a table",
            ));
        }
        if table.rows().count() > limits::DEVICES {
            return Err(limits::exceeded(file, limits::DEVICES, "rows in a table"));
        }
        for row in table.rows() {
            let is_new = row.index().map(|index| indices.insert(index));
            problems.keep(is_new.and_then(|is_new| {
                if is_new {
                    reader.labelled(row, step)
                } else {
                    row.refuse("its index is a duplicate")
                }
            }));
        }
    }
    for name in net
        .table_names()
        .filter(|name| TABLES.iter().all(|(known, _)| known != name))
    {
        problems.keep(check_unused(net, name, &reader));
    }
    problems.keep(reader.circuit.check_links());
    problems.keep(options::check(net, &reader));
    problems.keep(reader.finish());
    let mut circuit = problems.or(reader.circuit)?;
    circuit.lockable = Elements::new("lock", locks::read(net)?);
    Ok(circuit)
}

/// An element is anything that is in service and joined to a bus, so this also catches tables that
/// later versions add.
fn check_unused<'a>(net: &Net<'a>, name: &'a str, reader: &Reader) -> Result<()> {
    if name.starts_with("res_") || name.ends_with("geodata") {
        return Ok(());
    }
    let columns = net.column_names(name);
    let is_bus = |column: &String| column.split('_').any(|word| word == "bus");
    if columns.is_some_and(|it| !it.iter().any(|it| it == "in_service") || !it.iter().any(is_bus)) {
        return Ok(());
    }
    let table = net.table(name)?;
    match table
        .rows()
        .find(|&row| !matches!(reader.place(row), Ok(None)))
    {
        Some(row) if name == "gen" => {
            row.refuse("a generator that controls its voltage isn't modelled: make it an sgen, with its droop as a Q(U) curve")
        }
        Some(row) => row.refuse(format!("the table {} isn't modelled", name.escape_debug())),
        None => Ok(()),
    }
}

impl Reader {
    /// Reads a row, and gives its index and its name to whatever it adds.
    fn labelled(&mut self, row: Row, step: Step) -> Result<()> {
        let (links, devices) = (self.circuit.links.len(), self.circuit.devices.len());
        self.ignored_tap = None;
        step(self, row)?;
        let (id, name) = (row.id(), row.own_name());
        if self.circuit.devices.len() > devices && !name.is_empty() {
            self.circuit.device_names.insert(id.clone(), name.clone());
        }
        match &mut self.circuit.links[links..] {
            [link] => link.label = Label { id, name },
            windings => {
                for (link, side) in windings.iter_mut().zip(transformers::SIDES) {
                    link.label.id = format!("{id}:{side}");
                    if !name.is_empty() {
                        link.label.name = format!("{name}:{side}");
                    }
                }
            }
        }
        Ok(())
    }

    fn node(&self, row: Row, column: &str) -> Result<usize> {
        let position = self.positions.get(&row.reference(column)?);
        position.map_or_else(
            || row.bad_cell(column, "a bus of the bus table"),
            |&node| Ok(node),
        )
    }

    /// The element's node, if both are in service.
    fn place(&self, row: Row) -> Result<Option<usize>> {
        if !row.flag("in_service")? {
            return Ok(None);
        }
        Ok(Some(self.node(row, "bus")?).filter(|&it| self.circuit.nodes[it].in_service))
    }

    fn add_node(&mut self, node: Node, kilovolts: f64) -> usize {
        self.circuit.nodes.push(node);
        self.kilovolts.push(kilovolts);
        self.kilovolts.len() - 1
    }

    fn warn(&mut self, problem: Problem) {
        self.circuit.warnings.push(problem);
    }

    fn bus(&mut self, row: Row) -> Result<()> {
        // The bus is listed first, so that a fault here doesn't also fault everything joined to it.
        let position = self.add_node(
            Node::new(row.name(), Some(row.index()?), DEFAULT_VOLTAGE_LIMITS),
            1.0,
        );
        self.positions.insert(row.index()?, position);
        if !row.own_name().is_empty() {
            self.circuit.bus_names.insert(row.index()?, row.own_name());
        }
        if !row.flag("in_service")? {
            self.circuit.nodes[position].in_service = false;
            self.kilovolts[position] = row.positive("vn_kv").unwrap_or(1.0);
            return Ok(());
        }
        self.kilovolts[position] = row.positive("vn_kv")?;
        let mut stated = [row.optional("min_vm_pu")?, row.optional("max_vm_pu")?];
        if self.circuit.meaning.stated_limits {
            stated = [0, 1].map(|end| stated[end].filter(|&it| it != FILLED_VOLTAGE_LIMITS[end]));
        }
        let limits = [0, 1].map(|end| stated[end].unwrap_or(DEFAULT_VOLTAGE_LIMITS[end]));
        let mut node = Node::new(row.name(), Some(row.index()?), limits);
        node.has_limits = [0, 1].map(|end| node.has_limits[end] && stated[end].is_some());
        self.circuit.nodes[position] = node;
        Ok(())
    }

    fn external_grid(&mut self, row: Row) -> Result<()> {
        let Some(node) = self.place(row)? else {
            return Ok(());
        };
        self.external_grids += 1;
        self.circuit.interface_kilovolts = self.kilovolts[node];
        if self.circuit.meaning.stated_limits {
            let range = |name: &str| {
                let least = row
                    .bound(&format!("min_{name}"))?
                    .unwrap_or(f64::NEG_INFINITY);
                Result::Ok([
                    least,
                    row.bound(&format!("max_{name}"))?.unwrap_or(f64::INFINITY),
                ])
            };
            let source = format!("{}, {}", self.circuit.file, row.name());
            self.circuit.exchange =
                ExchangeLimits::new([range("p_mw")?, range("q_mvar")?], &source);
        }
        (self.circuit.interface, self.circuit.setpoint) = (node, row.number("vm_pu")?);
        let is_sane = (limits::VOLTAGE[0]..=limits::VOLTAGE[1]).contains(&self.circuit.setpoint);
        if is_sane {
            Ok(())
        } else {
            row.bad_cell("vm_pu", "within 0.5 and 1.5")
        }
    }

    fn finish(&mut self) -> Result<()> {
        let file = self.circuit.file.clone();
        if self.circuit.nodes.len() > limits::BUSES {
            return Err(limits::exceeded(&file, limits::BUSES, "buses"));
        }
        if self.circuit.links.len() > limits::BRANCHES {
            return Err(limits::exceeded(&file, limits::BRANCHES, "branches"));
        }
        if self.external_grids != 1 {
            let cause = format!(
                "an area has one interface, but {} ext_grid rows are in service",
                self.external_grids
            );
            return Err(Error::new(&file, "", cause));
        }
        Ok(())
    }
}
