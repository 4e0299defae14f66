//! Runs the statements of a case file in order. One that can't be run is refused, never skipped.

use std::collections::{HashMap, HashSet};

use super::constants::INDICES;
use super::expression::{Evaluator, Selection, Variables};
use super::matrix::{Matrix, Value};
use super::scanner::{Scanner, Step};
use crate::error::quoted;
use crate::{Error, Meaning, Result, limits, text};

/// The fields of the structure that the case returns.
pub(super) type Fields = HashMap<String, Value>;

struct Program<'a> {
    scanner: Scanner<'a>,
    variables: Variables<'a>,
    meaning: Meaning,
    work: usize,
    /// The variable that the function returns, once its heading is read.
    output: Option<&'a str>,
    ended: bool,
}

pub(super) fn run(meaning: Meaning, file: &str, text: &str) -> Result<Fields> {
    let mut program = Program {
        scanner: Scanner::new(text),
        variables: Variables::new(),
        meaning,
        work: 0,
        output: None,
        ended: false,
    };
    let mut statements = 0;
    while program.find_statement() {
        statements += 1;
        if statements > limits::STATEMENTS {
            return Err(limits::exceeded(file, limits::STATEMENTS, "statements"));
        }
        let mut start = program.scanner;
        if let Err(cause) = program.statement() {
            let cause = format!("can't evaluate {}: {cause}", quoted(start.line().trim()));
            return Err(Error::new(
                file,
                text::line_at(text, program.scanner.at),
                cause,
            ));
        }
    }
    let prefix = format!("{}.", program.output.unwrap_or("mpc"));
    let fields = program.variables.into_iter();
    Ok(fields
        .filter_map(|(name, value)| Some((name.strip_prefix(&prefix)?.to_owned(), value)))
        .collect())
}

impl<'a> Program<'a> {
    fn pass_separator(&mut self) -> bool {
        self.scanner.skip_spaces();
        [";", ",", "\n", "\r"]
            .iter()
            .any(|end| self.scanner.eat(end))
    }

    fn find_statement(&mut self) -> bool {
        while self.pass_separator() {}
        !self.scanner.rest().is_empty()
    }

    fn evaluator(&mut self) -> Evaluator<'a, '_> {
        Evaluator {
            scanner: &mut self.scanner,
            variables: &self.variables,
            meaning: self.meaning,
            work: &mut self.work,
        }
    }

    fn name(&mut self) -> Step<&'a str> {
        self.scanner.skip_spaces();
        self.scanner.name().ok_or_else(|| self.scanner.unexpected())
    }

    fn pass_empty_arguments(&mut self) -> Step<()> {
        self.scanner.skip_spaces();
        if self.scanner.eat("(") {
            self.scanner.expect(")")
        } else {
            Ok(())
        }
    }

    fn statement(&mut self) -> Step<()> {
        if self.scanner.eat("[") {
            self.check_running()?;
            self.column_names()?;
        } else {
            match self.name()? {
                "end" | "endfunction" | "return" => self.ended = true,
                name => {
                    self.check_running()?;
                    self.named_statement(name)?;
                }
            }
        }
        if self.pass_separator() || self.scanner.rest().is_empty() {
            Ok(())
        } else {
            Err(self.scanner.unexpected())
        }
    }

    fn check_running(&self) -> Step<()> {
        if self.ended {
            Err("it comes after the end of the function".to_owned())
        } else {
            Ok(())
        }
    }

    fn named_statement(&mut self, name: &'a str) -> Step<()> {
        match name {
            "function" if self.output.is_none() && self.variables.is_empty() => self.heading(),
            "define_constants" => {
                let constants = INDICES.iter().flat_map(|indices| indices.named());
                self.variables
                    .extend(constants.map(|(name, value)| (name, Value::Number(value))));
                self.pass_empty_arguments()
            }
            _ => {
                self.scanner.skip_spaces();
                if self.scanner.eat("=") {
                    self.assign(name)
                } else if self.variables.contains_key(name) && self.scanner.eat("(") {
                    self.assign_cells(name)
                } else {
                    Err(format!("{} isn't supported", quoted(name)))
                }
            }
        }
    }

    fn heading(&mut self) -> Step<()> {
        self.scanner.skip_spaces();
        let bracketed = self.scanner.eat("[");
        self.output = Some(self.name()?);
        if bracketed {
            self.scanner
                .expect("]")
                .map_err(|_| "only version 2 cases, with one output, are supported")?;
        }
        self.scanner.expect("=")?;
        // The function's own name is never used, and is often a file's name that isn't a valid one.
        self.scanner.at += self
            .scanner
            .rest()
            .find(['\n', '\r', ';', '%'])
            .unwrap_or(self.scanner.rest().len());
        Ok(())
    }

    /// `[F_BUS, T_BUS, ...] = idx_brch`, from after the bracket. The names take the values in order.
    fn column_names(&mut self) -> Step<()> {
        let mut names = Vec::new();
        loop {
            self.scanner.skip_spaces();
            if self.scanner.eat("]") {
                break;
            } else if self.scanner.eat("~") {
                names.push("~");
            } else if !self.scanner.eat(",") {
                names.push(self.name()?);
            }
        }
        self.scanner.expect("=")?;
        let function = self.name()?;
        let indices = INDICES.iter().find(|indices| indices.function == function);
        let values = indices
            .ok_or_else(|| format!("the function {} is unknown", quoted(function)))?
            .values;
        if names.len() > values.len() {
            return Err(format!("{function} has only {} outputs", values.len()));
        }
        self.variables.extend(
            names
                .into_iter()
                .zip(values.iter().map(|&value| Value::Number(value.into()))),
        );
        self.pass_empty_arguments()
    }

    fn assign(&mut self, name: &'a str) -> Step<()> {
        let value = self.evaluator().expression()?;
        if name == self.output.unwrap_or("mpc") {
            return Err("it replaces the whole case".to_owned());
        }
        self.variables.insert(name, value);
        Ok(())
    }

    /// `table(rows, columns) = value`, from after the parenthesis. The table grows to fit.
    fn assign_cells(&mut self, name: &str) -> Step<()> {
        let not_a_table = || format!("{} isn't a table of numbers", quoted(name));
        let Some(Value::Matrix(table)) = self.variables.get(name) else {
            return Err(not_a_table());
        };
        let mut evaluator = Evaluator {
            scanner: &mut self.scanner,
            variables: &self.variables,
            meaning: self.meaning,
            work: &mut self.work,
        };
        let selection = evaluator.subscripts(table)?;
        evaluator.scanner.expect("=")?;
        let value = evaluator.expression()?.into_matrix()?;
        let sizes = [table.rows, table.columns];
        let needed =
            [0, 1].map(|at| (selection[at].iter()).fold(sizes[at], |most, it| most.max(it + 1)));
        let is_deletion = value.cells.is_empty() && selection.iter().all(|it| !it.is_empty());
        if is_deletion || needed != sizes {
            evaluator.spend(needed[0].max(1).saturating_mul(needed[1].max(1)))?;
        }
        let Some(Value::Matrix(table)) = self.variables.get_mut(name) else {
            return Err(not_a_table());
        };
        if is_deletion {
            return delete(table, &selection, needed == sizes);
        }
        let [rows, columns] = selection;
        let both_vectors = value.rows.min(value.columns) == 1 && rows.len().min(columns.len()) == 1;
        if value.cells.len() != 1
            && !(both_vectors && value.cells.len() == rows.len() * columns.len())
        {
            value.check_shape(rows.len(), columns.len())?;
        }
        // An empty table takes the kind of what it is given.
        table.is_mask |= table.cells.is_empty();
        if needed != sizes {
            *table = table.picked(&Vec::from_iter(0..needed[0]), &Vec::from_iter(0..needed[1]));
        }
        table.is_mask &= value.is_mask;
        let positions = rows
            .iter()
            .flat_map(|row| columns.iter().map(move |it| row * needed[1] + it));
        for (position, &cell) in positions.zip(value.cells.iter().cycle()) {
            table.cells[position] = cell;
        }
        Ok(())
    }
}

/// `table(rows, :) = []` or `table(:, columns) = []`.
fn delete(table: &mut Matrix, selection: &Selection, is_within: bool) -> Step<()> {
    let left = |at: usize, size: usize| -> Vec<usize> {
        let gone: HashSet<&usize> = selection[at].iter().collect();
        (0..size).filter(|it| !gone.contains(it)).collect()
    };
    let (rows, columns) = (left(0, table.rows), left(1, table.columns));
    *table = match (is_within, &rows[..], &columns[..]) {
        (true, _, []) => table.picked(&rows, &Vec::from_iter(0..table.columns)),
        (true, [], _) => table.picked(&Vec::from_iter(0..table.rows), &columns),
        _ => return Err("only a table's whole rows or columns can be deleted".to_owned()),
    };
    Ok(())
}
