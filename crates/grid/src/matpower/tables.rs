//! Checks the tables that a case file left, and gives their cells names.

use std::collections::HashMap;

use super::matrix::Value;
use super::program::Fields;
use super::{Branch, Bus, BusKind, Case, Cost, Generator};
use crate::error::Problems;
use crate::table::whole;
use crate::{Complex, Error, Result, limits};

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
}

pub(super) fn read(file: &str, fields: &Fields) -> Result<Case> {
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
    if fields.contains_key("gencost") {
        for (generator, cost) in
            generators
                .iter_mut()
                .zip(tables.read("gencost", 2 * limits::DEVICES, cost))
        {
            generator.cost = Some(cost);
        }
    }
    if fields.contains_key("dcline") {
        tables.read("dcline", limits::BRANCHES, |row| {
            row.checked(3, "0: a DC line in service isn't modelled", |status| {
                (status == 0.0).then_some(())
            })
        });
    }
    tables.problems.or(Case {
        base_mva,
        buses,
        generators,
        branches,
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
    })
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
        ratio: row.checked(9, "0 or a tap ratio from 0.001 to 1000", fits)?,
        shift_degrees: row.finite(10)?,
        in_service: row.checked(11, "a status of 0 or 1", status)?,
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
