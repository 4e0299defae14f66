//! Checks the tables that a case file left, and gives their cells names.

use std::collections::HashMap;

use super::matrix::Value;
use super::program::Fields;
use super::{Branch, Bus, BusKind, Case, Cost, DcLine, Generator};
use crate::error::Problems;
use crate::table::whole;
use crate::{Complex, Error, Result, limits};

/// MATPOWER's optional fields that hold limits or costs.
const UNREAD: [(&str, &str); 6] = [
    ("if.lims", "interface limits"),
    ("reserves.req", "reserve requirements"),
    ("A", "a user's linear constraints"),
    ("N", "a user's costs"),
    ("user_constraints", "a user's nonlinear constraints"),
    ("softlims", "soft limits"),
];

/// One row of a table. Columns count from 1, as in MATPOWER's manual.
struct Row<'a> {
    file: &'a str,
    table: &'a str,
    number: usize,
    cells: &'a [f64],
}

impl Row<'_> {
    fn error(&self, cause: String) -> Error {
        Error::new(
            self.file,
            format!("{} row {}", self.table, self.number),
            cause,
        )
    }

    fn checked<T>(
        &self,
        column: usize,
        wanted: &str,
        read: impl Fn(f64) -> Option<T>,
    ) -> Result<T> {
        let Some(&cell) = self.cells.get(column - 1) else {
            return Err(self.error(format!("it has no column {column}")));
        };
        read(cell)
            .ok_or_else(|| self.error(format!("column {column} is {cell}, but must be {wanted}")))
    }

    fn finite(&self, column: usize) -> Result<f64> {
        self.checked(column, "a number within 1e9 of zero", |cell| {
            (cell.abs() <= limits::MAGNITUDE).then_some(cell)
        })
    }

    /// A limit, which may be infinite.
    fn bound(&self, column: usize) -> Result<f64> {
        self.checked(column, "a number", |cell| (!cell.is_nan()).then_some(cell))
    }

    fn range(&self, column: usize) -> Result<[f64; 2]> {
        Ok([self.bound(column)?, self.bound(column + 1)?])
    }

    /// A limit in a column that may be left out, and is then zero.
    fn optional(&self, column: usize) -> Result<f64> {
        if column > self.cells.len() {
            return Ok(0.0);
        }
        self.bound(column)
    }

    fn complex(&self, column: usize) -> Result<Complex> {
        Ok(Complex::new(self.finite(column)?, self.finite(column + 1)?))
    }

    fn bus(&self, column: usize, positions: &HashMap<u64, usize>) -> Result<usize> {
        self.checked(column, "a bus of the bus table", |cell| {
            positions.get(&whole(cell)?).copied()
        })
    }
}

struct Tables<'a> {
    file: &'a str,
    fields: &'a Fields,
    problems: Problems,
}

impl Tables<'_> {
    fn read<T>(
        &mut self,
        table: &str,
        most: usize,
        mut read: impl FnMut(&Row) -> Result<T>,
    ) -> Vec<T> {
        let file = self.file;
        match self.fields.get(table) {
            Some(Value::Matrix(matrix)) if matrix.rows <= most => {
                let rows = matrix.each_row().zip(1..).map(|(cells, number)| Row {
                    file,
                    table,
                    number,
                    cells,
                });
                return rows
                    .filter_map(|row| self.problems.keep(read(&row)))
                    .collect();
            }
            Some(Value::Matrix(_)) => {
                self.problems
                    .add(limits::exceeded(file, most, &format!("{table} rows")))
            }
            _ => self.problems.add(Error::new(
                file,
                "",
                format!("mpc.{table} is missing, or isn't a table of numbers"),
            )),
        }
        Vec::new()
    }

    fn optional<T>(
        &mut self,
        table: &str,
        most: usize,
        read: impl FnMut(&Row) -> Result<T>,
    ) -> Vec<T> {
        match self.fields.get(table) {
            Some(_) => self.read(table, most, read),
            None => Vec::new(),
        }
    }
}

pub(super) fn read(meaning: crate::Meaning, file: &str, fields: &Fields) -> Result<Case> {
    let mut tables = Tables {
        file,
        fields,
        problems: Problems::default(),
    };
    let base_mva = tables
        .problems
        .keep(base_mva(file, fields))
        .unwrap_or_default();
    let mut positions = HashMap::new();
    let buses = tables.read("bus", limits::BUSES, |row| {
        let id = row.checked(1, "a whole number", whole)?;
        if positions.insert(id, row.number - 1).is_some() {
            return Err(row.error(format!("bus {id} is a duplicate")));
        }
        bus(row, id)
    });
    if positions.is_empty() {
        tables
            .problems
            .add(Error::new(file, "", "the case has no buses"));
        return Err(tables.problems.into_error());
    }
    let mut generators = tables.read("gen", limits::DEVICES, |row| generator(row, &positions));
    let branches = tables.read("branch", limits::BRANCHES, |row| branch(row, &positions));
    let mut costs = tables
        .optional("gencost", 2 * limits::DEVICES, cost)
        .into_iter();
    for generator in &mut generators {
        generator.cost = costs.next();
    }
    let mut unread = unread(fields);
    if costs.len() == generators.len() {
        for generator in &mut generators {
            generator.reactive_cost = costs.next();
        }
    } else if costs.len() > 0 {
        unread.push((
            "gencost",
            "more rows than generators, but not a reactive cost for each",
        ));
    }
    let mut dc_lines = tables.optional("dcline", limits::BRANCHES, |row| dc_line(row, &positions));
    let costs = tables.optional("dclinecost", limits::BRANCHES, cost);
    for (line, cost) in dc_lines.iter_mut().zip(costs) {
        line.cost = Some(cost);
    }
    let bus_names = match fields.get("bus_name") {
        Some(Value::Cells { texts, .. }) if texts.len() == buses.len() => texts.to_vec(),
        _ => Vec::new(),
    };
    tables.problems.or(Case {
        bus_names,
        base_mva,
        buses,
        generators,
        branches,
        dc_lines,
        unread,
        other_tables: super::extras::unknown(meaning, fields),
    })
}

fn base_mva(file: &str, fields: &Fields) -> Result<f64> {
    match fields.get("version") {
        None => {}
        Some(Value::Text(version)) if version == "2" => {}
        Some(version) if version.as_number() == Some(2.0) => {}
        Some(_) => return Err(Error::new(file, "", "mpc.version must be '2'")),
    }
    let base = fields
        .get("baseMVA")
        .and_then(Value::as_number)
        .filter(|base| (1e-6..=1e6).contains(base));
    base.ok_or_else(|| Error::new(file, "", "mpc.baseMVA must be a number from 1e-6 to 1e6"))
}

fn bus(row: &Row, id: u64) -> Result<Bus> {
    let kinds = [
        BusKind::Load,
        BusKind::VoltageControlled,
        BusKind::Reference,
        BusKind::Isolated,
    ];
    let kind = |cell| {
        kinds
            .into_iter()
            .find(|&kind| f64::from(kind as u8) == cell)
    };
    Ok(Bus {
        id,
        kind: row.checked(2, "a bus type from 1 to 4", kind)?,
        load: row.complex(3)?,
        shunt: row.complex(5)?,
        vm: row.finite(8)?,
        va_degrees: row.finite(9)?,
        base_kv: row.finite(10)?,
        v_max: row.bound(12)?,
        v_min: row.bound(13)?,
    })
}

fn generator(row: &Row, positions: &HashMap<u64, usize>) -> Result<Generator> {
    Ok(Generator {
        bus: row.bus(1, positions)?,
        power: row.complex(2)?,
        q_max: row.bound(4)?,
        q_min: row.bound(5)?,
        vg: row.finite(6)?,
        in_service: row.finite(8)? > 0.0,
        p_max: row.bound(9)?,
        p_min: row.bound(10)?,
        cost: None,
        reactive_cost: None,
        capability: capability(row)?,
        ramps: [17, 18, 19, 20].map(|column| {
            row.optional(column)
                .ok()
                .filter(|it| *it > 0.0 && it.is_finite())
        }),
    })
}

fn capability(row: &Row) -> Result<Option<[[f64; 3]; 2]>> {
    let point = |p, q| Result::<_>::Ok([row.optional(p)?, row.optional(q)?, row.optional(q + 1)?]);
    let points = [point(11, 13)?, point(12, 15)?];
    Ok((points[0][0] != 0.0 || points[1][0] != 0.0).then_some(points))
}

fn dc_line(row: &Row, positions: &HashMap<u64, usize>) -> Result<DcLine> {
    if row.finite(3)? <= 0.0 {
        // Nothing in it is a cause for refusal, but an outage may still name it.
        return Ok(DcLine {
            buses: [1, 2].map(|it| row.bus(it, positions).unwrap_or_default()),
            ..DcLine::default()
        });
    }
    if row.cells.len() < 17 {
        return Err(row.error("a DC line in service needs 17 columns".to_owned()));
    }
    Ok(DcLine {
        buses: [row.bus(1, positions)?, row.bus(2, positions)?],
        in_service: true,
        p_range: row.range(10)?,
        q_ranges: [row.range(12)?, row.range(14)?],
        losses: [row.finite(16)?, row.finite(17)?],
        cost: None,
    })
}

/// Two zeros mean no limits, and so does a whole turn.
fn angle_limits(row: &Row) -> Result<[Option<f64>; 2]> {
    let limits = [row.optional(12)?, row.optional(13)?];
    Ok(limits.map(|limit| (limits != [0.0; 2] && limit.abs() < 360.0).then_some(limit)))
}

fn unread(fields: &Fields) -> Vec<(&'static str, &'static str)> {
    let is_stated = |wanted: &str| {
        fields.iter().any(|(name, value)| {
            let rest = name.strip_prefix(wanted);
            rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
                && !matches!(value, Value::Matrix(matrix) if matrix.cells.is_empty())
        })
    };
    UNREAD.into_iter().filter(|it| is_stated(it.0)).collect()
}

fn branch(row: &Row, positions: &HashMap<u64, usize>) -> Result<Branch> {
    let rate = row.checked(6, "a rating of 0 or more", |rate| {
        (rate >= 0.0).then_some(rate)
    })?;
    let fits = |ratio: f64| (ratio == 0.0 || (1e-3..=1e3).contains(&ratio)).then_some(ratio);
    let status = |status: f64| [0.0, 1.0].contains(&status).then_some(status == 1.0);
    Ok(Branch {
        from: row.bus(1, positions)?,
        to: row.bus(2, positions)?,
        impedance: row.complex(3)?,
        charging: row.finite(5)?,
        rate_mva: if rate.is_finite() { rate } else { 0.0 },
        rate_b_mva: row.cells.get(6).copied().filter(|it| *it > 0.0),
        rate_c_mva: row.cells.get(7).copied().filter(|it| *it > 0.0),
        ratio: row.checked(9, "0 or a tap ratio from 0.001 to 1000", fits)?,
        shift_degrees: row.finite(10)?,
        in_service: row.checked(11, "a status of 0 or 1", status)?,
        angle_limits_degrees: angle_limits(row)?,
    })
}

fn cost(row: &Row) -> Result<Cost> {
    let count = row.checked(4, "a whole number", whole)? as usize;
    let figures = |count| {
        (5..5 + count)
            .map(|column| row.finite(column))
            .collect::<Result<Vec<f64>>>()
    };
    Ok(
        match row.checked(1, "a cost model of 1 or 2", |model| {
            whole(model).filter(|it| (1..=2).contains(it))
        })? {
            1 => Cost::Piecewise(
                figures(2 * count)?
                    .chunks(2)
                    .map(|pair| (pair[0], pair[1]))
                    .collect(),
            ),
            _ => Cost::Polynomial(figures(count)?.into_iter().rev().collect()),
        },
    )
}
