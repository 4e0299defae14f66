//! Reads `devices.csv`.

use std::collections::{HashMap, HashSet};

use super::DEVICES;
use crate::circuit::Circuit;
use crate::error::{Problems, quoted};
use crate::table::{Row, Table, any_number, whole};
use crate::text::key;
use crate::{
    Complex, Curve, Device, Error, Kind, Law, Meaning, Problem, Profile, Result, Rule, limits,
};

/// The header of `devices.csv`.
pub const COLUMNS: [&str; 11] = [
    "id",
    "bus",
    "kind",
    "p_mw",
    "q_mvar",
    "s_mva",
    "e_mwh",
    "soc",
    "efficiency",
    "profile",
    "limit_profile",
];

/// Columns that few devices need, so that a file without them is still whole.
pub const RARE_COLUMNS: [&str; 16] = [
    "q_profile",
    "p_min_mw",
    "p_charge_mw",
    "p_max_mw",
    "q_min_mvar",
    "q_max_mvar",
    "q_plan_mvar",
    "e_min_mwh",
    "firm",
    "q_of_p",
    "q_of_u",
    "p_of_u",
    "const_i_p",
    "const_i_q",
    "const_z_p",
    "const_z_q",
];
/// The last of those, by which a device sets its own power.
pub const CONTROL_COLUMNS: [&str; 7] = *RARE_COLUMNS.last_chunk().unwrap();
/// The shares of a load's P and Q that go with its voltage, and then with the square of that.
pub const SHARE_COLUMNS: [&str; 4] = *RARE_COLUMNS.last_chunk().unwrap();

pub(super) fn known_columns() -> Vec<&'static str> {
    [&COLUMNS[..], &RARE_COLUMNS].concat()
}

/// Adds the file's good rows to `devices`, and the rest to `problems`. Without a circuit, it can
/// still find every problem but an unknown bus.
pub(super) fn read(
    bytes: &[u8],
    (meaning, circuit): (Meaning, Option<&Circuit>),
    devices: &mut Vec<Device>,
    problems: &mut Problems,
    warnings: &mut Vec<Problem>,
) {
    let Some(table) = problems.keep(Table::parse_as(meaning, DEVICES, bytes, &COLUMNS[..4])) else {
        return;
    };
    if problems
        .keep(table.check_distinct(&known_columns()))
        .is_none()
    {
        return;
    }
    let nodes = circuit.map(Circuit::nodes_by_number);
    if meaning.strict_text {
        problems.keep(check_spelling(&table, meaning));
        problems.keep(check_titles(&table, nodes.as_ref()));
        warnings.extend(table.doubtful_titles());
    }
    let mut is_header_sound = check_spelling(&table, meaning).is_ok();
    if meaning.spare_curves && is_header_sound {
        let ignored = problems.keep(super::spare::check(&table));
        is_header_sound = ignored.is_some();
        warnings.extend(ignored.flatten());
    }
    if meaning.spare_conditions && is_header_sound {
        problems.keep(table.spare(&known_columns()).check());
    }
    let has_controls =
        meaning.controls && CONTROL_COLUMNS.iter().any(|it| table.column(it).is_some());
    let mut ids: HashSet<&str> = HashSet::new();
    let taken: HashSet<String> = devices.iter().map(|device| device.id.clone()).collect();
    for row in table.rows().take(limits::DEVICES + 1) {
        let id = row.text("id");
        if id.is_empty() || id.contains(char::is_control) {
            problems.add(row.bad_cell("id", "but a device needs an id of one line"));
        } else if taken.contains(id) || !ids.insert(id) {
            problems.add(row.bad_cell("id", "a duplicate of another device's"));
        }
        let node = problems.keep(node(row, nodes.as_ref())).unwrap_or(0);
        if let Some(kind) = problems.keep(kind(row)) {
            let mut cells = Cells { row, problems };
            let mut device = cells.device(kind, node);
            if meaning.device_ranges {
                cells.own_ranges(&mut device);
            }
            if meaning.stated_limits {
                cells.rare(&mut device);
            }
            if has_controls {
                cells.controls(&mut device);
            }
            if has_controls && meaning.curve_slips {
                cells.check_units(&device);
            }
            devices.push(device);
        }
    }
}

/// A row above the header is a device if at most one of its required cells is wrong.
fn check_titles(table: &Table, nodes: Option<&HashMap<u64, usize>>) -> Result<()> {
    let is_bus = |cell: &str| {
        let number = any_number(cell).and_then(whole);
        number.is_some_and(|it| nodes.is_some_and(|nodes| nodes.contains_key(&it)))
    };
    table.check_titles(&[
        ("id", &|it| !it.is_empty()),
        ("bus", &is_bus),
        ("kind", &|it| named_kind(it).is_some()),
        ("p_mw", &|it| any_number(it).is_some()),
    ])
}

/// A rare column is seldom there, so only a spare one's name can show that a limit would be lost.
fn check_spelling(table: &Table, meaning: Meaning) -> Result<()> {
    let is_known = |name: &str| COLUMNS.contains(&name) || RARE_COLUMNS.contains(&name);
    for name in table.names().iter().filter(|it| !is_known(&key(it))) {
        let mut meant = RARE_COLUMNS.to_vec();
        meant.retain(|it| table.column(it).is_none() && resembles(&key(name), it, meaning));
        meant.retain(|&it| meaning.controls || !CONTROL_COLUMNS.contains(&it));
        if !meant.is_empty() {
            let cause = format!(
                "{} is unknown, and would be ignored: if it doesn't mean {}, give it a name less like that",
                quoted(name),
                meant.join(" or ")
            );
            return Err(Error::new(DEVICES, "header", cause));
        }
    }
    Ok(())
}

/// Whether a name is one slip from a column's, or has its words in any order, with any unit or none.
fn resembles(name: &str, column: &str, meaning: Meaning) -> bool {
    const UNITS: [&str; 6] = ["mw", "kw", "mvar", "kvar", "mwh", "kwh"];
    let counts_percent = meaning.percent_slips || CONTROL_COLUMNS.contains(&column);
    let is_unit = |word: &str| UNITS.contains(&word) || (counts_percent && word == "percent");
    let words = |name: &str| {
        let words = name.split(|it: char| !it.is_alphanumeric());
        let words = words.filter(|it| !it.is_empty() && !is_unit(it));
        Vec::from_iter(words.map(str::to_owned))
    };
    let (own, mut known) = (words(name), words(column));
    let forwards = known.concat();
    known.reverse();
    // A word as short as `firm` is one slip from many others.
    let is_slip = column.contains('_') && strsim::osa_distance(name, column) <= 1;
    is_slip || [forwards, known.concat()].contains(&own.concat())
}

fn node(row: Row, nodes: Option<&HashMap<u64, usize>>) -> Result<usize> {
    let number = row.whole_number("bus")?;
    let node = nodes.map_or(Some(0), |nodes| nodes.get(&number).copied());
    node.ok_or_else(|| row.bad_cell("bus", "which the network doesn't have"))
}

fn named_kind(name: &str) -> Option<Kind> {
    (Kind::ALL.into_iter()).find(|kind| kind.name().eq_ignore_ascii_case(name))
}

fn kind(row: Row) -> Result<Kind> {
    named_kind(row.text("kind")).ok_or_else(|| {
        row.bad_cell(
            "kind",
            "but must be load, solar, wind, battery, charger or chp",
        )
    })
}

/// Reads a row's cells. A bad one is noted and reads as empty, so that the rest are checked too.
struct Cells<'a> {
    row: Row<'a>,
    problems: &'a mut Problems,
}

impl Cells<'_> {
    fn optional(&mut self, column: &str, fits: fn(f64) -> bool, wanted: &str) -> Option<f64> {
        let number = self.problems.keep(self.row.optional_number(column))??;
        if !fits(number) {
            self.problems
                .add(self.row.bad_cell(column, format!("but must be {wanted}")));
        }
        Some(number)
    }

    fn any(&mut self, column: &str) -> Option<f64> {
        self.optional(column, |_| true, "")
    }

    fn size(&mut self, column: &str) -> Option<f64> {
        self.optional(column, |size| size >= 0.0, "0 or more")
    }

    fn require(&mut self, kind: Kind, columns: &[&str]) {
        for column in columns
            .iter()
            .filter(|&&column| self.row.text(column).is_empty())
        {
            self.problems
                .add(self.row.error(format!("a {kind} needs {column}")));
        }
    }

    /// A figure that would be ignored is a sign of a wrong kind or a shifted cell. A zero is not.
    fn forbid(&mut self, kind: Kind, columns: &[&str]) {
        for &column in columns {
            if self
                .row
                .optional_number(column)
                .map_or(true, |number| number.unwrap_or(0.0) != 0.0)
            {
                self.problems.add(self.row.bad_cell(
                    column,
                    format!("but a {kind} doesn't use it: leave it empty"),
                ));
            }
        }
    }

    fn profile(&self, column: &str) -> Profile {
        match self.row.text(column) {
            "" => Profile::Constant,
            name => Profile::Named(name.to_owned()),
        }
    }

    fn device(&mut self, kind: Kind, node: usize) -> Device {
        let mut device = Device::fixed(self.row.text("id").to_owned(), node, Complex::ZERO);
        device.kind = kind;
        device.profile = self.profile("profile");
        self.require(kind, &["p_mw"]);
        match kind {
            Kind::Load => {
                self.forbid(
                    kind,
                    &["s_mva", "e_mwh", "soc", "efficiency", "limit_profile"],
                );
                let [p, q] = ["p_mw", "q_mvar"].map(|column| self.any(column));
                device.power = -Complex::new(p.unwrap_or(0.0), q.unwrap_or(0.0));
            }
            Kind::Solar | Kind::Wind => {
                self.forbid(kind, &["e_mwh", "soc", "efficiency", "limit_profile"]);
                device.power.re = self.inverter(&mut device);
                device.p_max = f64::INFINITY;
            }
            Kind::Chp => {
                self.forbid(kind, &["e_mwh", "soc", "efficiency"]);
                device.p_max = self.inverter(&mut device);
                device.power.re = device.p_max;
                device.limit_profile = self.profile("limit_profile");
            }
            Kind::Battery => self.battery(&mut device),
            Kind::Charger => {
                self.require(kind, &["e_mwh"]);
                self.forbid(kind, &["q_mvar", "s_mva", "soc", "efficiency"]);
                device.power.re = -self.size("p_mw").unwrap_or(0.0);
                device.p_min = device.power.re;
                device.limit_profile = self.profile("limit_profile");
                device.energy_max = self.size("e_mwh").unwrap_or(0.0);
                device.energy_min = -device.energy_max;
            }
        }
        device
    }

    fn rare(&mut self, device: &mut Device) {
        let kind = device.kind;
        if kind == Kind::Load || !self.row.text("q_plan_mvar").is_empty() {
            device.q_profile =
                Some(self.profile("q_profile")).filter(|it| *it != Profile::Constant);
        } else {
            self.forbid(kind, &["q_profile"]);
        }
        if kind != Kind::Chp {
            return;
        }
        self.require(kind, &["p_min_mw"]);
        device.p_min = self.size("p_min_mw").unwrap_or(0.0);
        if device.p_min > device.p_max.min(device.power.re).min(device.s_max) {
            let cause = "but must be at most p_mw and s_mva";
            self.problems.add(self.row.bad_cell("p_min_mw", cause));
        }
    }

    /// Reads all by which it sets its own power.
    fn controls(&mut self, device: &mut Device) {
        let (is_load, fits) = (device.kind == Kind::Load, |it: f64| {
            it.abs() <= Rule::MOST_SHARE
        });
        if is_load {
            let [a, b, c, d] = SHARE_COLUMNS.map(|it| {
                self.optional(it, fits, "a share, such as 0.4 for 40%")
                    .unwrap_or(0.0)
            });
            device.rule = Rule::of_shares([a, b], [c, d]);
        } else {
            self.forbid(device.kind, &SHARE_COLUMNS);
        }
        for law in Law::ALL {
            let text = self.row.text(law.column());
            // A spreadsheet may fill empty cells with zeros.
            if text.is_empty() || any_number(text) == Some(0.0) {
                continue;
            }
            let followed = match Curve::parse(text, law, if is_load { -1.0 } else { 1.0 }) {
                Ok(curve) => device.follow(law, curve).map_err(|it| self.row.error(it)),
                Err(cause) => Err(self.row.bad_cell(law.column(), format!("but {cause}"))),
            };
            self.problems.keep(followed);
        }
    }

    /// A curve in other units would never act, or always.
    fn check_units(&mut self, device: &Device) {
        let knees = |law| {
            Vec::from_iter(
                device
                    .curve_of(law)
                    .into_iter()
                    .flat_map(Curve::knees)
                    .filter(|it| *it != 0.0),
            )
        };
        let are_all = |law, is_off: &dyn Fn(f64) -> bool| {
            let knees = knees(law);
            !knees.is_empty() && knees.into_iter().all(is_off)
        };
        // Only a plant has a rating: a load's profile may have any size.
        let rating = Some(device.power.re).filter(|it| device.kind != Kind::Load && *it > 0.0);
        if rating.is_some_and(|rating| are_all(Law::QOfP, &|mw| mw >= 10.0_f64.max(5.0 * rating))) {
            let cause =
                "whose bends lie far beyond p_mw: its points must be in MW, not in percent or kW";
            self.problems
                .add(self.row.bad_cell(Law::QOfP.column(), cause));
        }
        for law in [Law::QOfU, Law::POfU] {
            if are_all(law, &|pu| pu < limits::VOLTAGE[0]) {
                let cause = "whose bends lie below 0.5 pu: its points must be in pu, not in kV";
                self.problems.add(self.row.bad_cell(law.column(), cause));
            }
        }
    }

    /// Reads the limits that differ with direction, and the rest of what a network file can state.
    fn own_ranges(&mut self, device: &mut Device) {
        const OF_INVERTERS: [&str; 5] = [
            "p_min_mw",
            "p_max_mw",
            "q_min_mvar",
            "q_max_mvar",
            "q_plan_mvar",
        ];
        let kind = device.kind;
        match (kind, self.row.text("firm").to_lowercase().as_str()) {
            (_, "" | "0" | "false") => {}
            (Kind::Load, "1" | "true") => device.is_firm = true,
            _ => self.problems.add(
                self.row
                    .bad_cell("firm", "but must be true or false, and only a load uses it"),
            ),
        }
        if kind == Kind::Battery {
            self.forbid(kind, &["p_min_mw"]);
            device.p_min = self.size("p_charge_mw").map_or(device.p_min, |it| -it);
            device.energy_min = self.any("e_min_mwh").unwrap_or(0.0);
        } else {
            self.forbid(kind, &["e_min_mwh", "p_charge_mw"]);
        }
        if matches!(kind, Kind::Load | Kind::Charger) {
            return self.forbid(kind, &OF_INVERTERS);
        }
        let [p_min, p_max, q_min, q_max, q_plan] = OF_INVERTERS.map(|column| self.any(column));
        device.p_min = p_min.filter(|_| kind.is_weather()).unwrap_or(device.p_min);
        device.p_max = p_max.unwrap_or(device.p_max);
        (device.q_min, device.q_max) =
            (q_min.unwrap_or(device.q_min), q_max.unwrap_or(device.q_max));
        device.power.im = q_plan.unwrap_or(0.0);
        let cause = if device.p_min > device.p_max || device.q_min > device.q_max {
            "its least P or Q is above its most"
        } else if kind == Kind::Battery && device.p_max < 0.0 {
            "a battery must be able to stand idle, but its p_max_mw is below 0"
        } else if device.energy_min > device.energy_max {
            "e_min_mwh is above e_mwh"
        } else {
            return;
        };
        self.problems.add(self.row.error(cause));
    }

    /// Sets the reactive and apparent limits, and returns the rated power.
    fn inverter(&mut self, device: &mut Device) -> f64 {
        device.q_max = self.size("q_mvar").unwrap_or(0.0);
        device.q_min = -device.q_max;
        device.s_max = self.size("s_mva").unwrap_or(f64::INFINITY);
        self.size("p_mw").unwrap_or(0.0)
    }

    fn battery(&mut self, device: &mut Device) {
        self.require(Kind::Battery, &["e_mwh", "soc"]);
        self.forbid(Kind::Battery, &["limit_profile"]);
        device.p_max = self.inverter(device);
        device.p_min = -device.p_max;
        if device.profile != Profile::Constant {
            device.power.re = device.p_max;
        }
        device.energy_max = self.size("e_mwh").unwrap_or(0.0);
        let soc = self.optional(
            "soc",
            |soc| (0.0..=1.0).contains(&soc),
            "a share from 0 to 1",
        );
        device.energy = soc.unwrap_or(0.0) * device.energy_max;
        let fits = |efficiency| (0.01..=1.0).contains(&efficiency);
        device.efficiency = self
            .optional("efficiency", fits, "a share from 0.01 to 1")
            .unwrap_or(1.0);
    }
}
