//! Evaluates MATLAB expressions as it reads them.
//!
//! From the loosest to the tightest: ranges, sums, products, signs, then powers and transposes.
//! Within square brackets a space can end an element, so `[1 -2]` is two numbers and `[1 - 2]` one.

use std::collections::HashMap;

use super::constants;
use super::matrix::{Matrix, Value};
use super::scanner::{Scanner, Step};
use crate::error::quoted;
use crate::table::whole;
use crate::{Meaning, limits};

pub(super) type Variables<'a> = HashMap<&'a str, Value>;

/// Where an expression stands.
#[derive(Clone, Copy, Default)]
struct Context {
    in_brackets: bool,
    /// What `end` means.
    end: Option<usize>,
    depth: usize,
}

impl Context {
    fn nested(self, in_brackets: bool) -> Step<Self> {
        if self.depth >= limits::NESTING {
            return Err(format!(
                "it is past the limit of {} nested brackets",
                limits::NESTING
            ));
        }
        Ok(Self {
            in_brackets,
            depth: self.depth + 1,
            ..self
        })
    }
}

/// Some rows and some columns of a matrix, by position from 0.
pub(super) type Selection = [Vec<usize>; 2];

pub(super) struct Evaluator<'a, 'b> {
    pub scanner: &'b mut Scanner<'a>,
    pub variables: &'b Variables<'a>,
    pub meaning: Meaning,
    /// Numbers computed or copied so far, which bounds both time and memory.
    pub work: &'b mut usize,
}

impl Evaluator<'_, '_> {
    pub fn expression(&mut self) -> Step<Value> {
        self.range(Context::default())
    }

    /// The cells of `matrix` that the subscripts pick, from after the opening parenthesis. They may
    /// lie beyond it.
    pub fn subscripts(&mut self, matrix: &Matrix) -> Step<Selection> {
        self.selection(matrix, Context::default())
    }

    pub fn spend(&mut self, numbers: usize) -> Step<()> {
        *self.work = self.work.saturating_add(numbers);
        if *self.work > limits::COMPUTED_NUMBERS {
            return Err(format!(
                "it is past the limit of {} computed numbers",
                limits::COMPUTED_NUMBERS
            ));
        }
        Ok(())
    }

    /// Passes the next operator, if it is one of these and doesn't start a new element.
    fn operator(&mut self, operators: &[&'static str], context: Context) -> Option<&'static str> {
        let mut ahead = *self.scanner;
        let spaced = ahead.skip_spaces();
        let found = operators.iter().find(|operator| ahead.eat(operator))?;
        let is_sign = matches!(*found, "+" | "-") && !ahead.skip_spaces();
        if context.in_brackets && spaced && (is_sign || *found == "'") {
            return None;
        }
        *self.scanner = ahead;
        Some(found)
    }

    fn range(&mut self, context: Context) -> Step<Value> {
        let first = self.sum(context)?;
        if self.operator(&[":"], context).is_none() {
            return Ok(first);
        }
        let (mut step, mut last) = (Value::Number(1.0), self.sum(context)?);
        if self.operator(&[":"], context).is_some() {
            (step, last) = (last, self.sum(context)?);
        }
        let [Some(first), Some(step), Some(last)] = [first, step, last].map(|it| it.as_number())
        else {
            return Err("a range needs single numbers".to_owned());
        };
        let count = if step == 0.0 {
            0
        } else {
            ((last - first) / step + 1.0 + 1e-10) as usize
        };
        self.spend(count)?;
        Ok(Value::Matrix(Matrix::row(
            (0..count).map(|at| first + step * at as f64).collect(),
        )))
    }

    fn sum(&mut self, context: Context) -> Step<Value> {
        let mut value = self.product(context)?;
        while let Some(operator) = self.operator(&["+", "-"], context) {
            let right = self.product(context)?;
            value = self.apply(value, operator, right)?;
        }
        Ok(value)
    }

    fn product(&mut self, context: Context) -> Step<Value> {
        let mut value = self.signed(context, Self::power)?;
        while let Some(operator) = self.operator(&["*", "/", ".*", "./"], context) {
            let right = self.signed(context, Self::power)?;
            value = self.apply(value, operator, right)?;
        }
        Ok(value)
    }

    fn signed(
        &mut self,
        context: Context,
        operand: fn(&mut Self, Context) -> Step<Value>,
    ) -> Step<Value> {
        let mut negative = false;
        loop {
            self.scanner.skip_spaces();
            if self.scanner.eat("-") {
                negative = !negative;
            } else if !self.scanner.eat("+") {
                let value = operand(self, context)?;
                return if negative {
                    self.apply(value, "*", Value::Number(-1.0))
                } else {
                    Ok(value)
                };
            }
        }
    }

    fn power(&mut self, context: Context) -> Step<Value> {
        let mut value = self.operand(context)?;
        while let Some(operator) = self.operator(&["^", ".^", "'", ".'"], context) {
            value = if operator.ends_with('^') {
                let exponent = self.signed(context, Self::operand)?;
                self.apply(value, operator, exponent)?
            } else {
                self.spend(value.size())?;
                Value::Matrix(value.into_matrix()?.transposed())
            };
        }
        Ok(value)
    }

    fn apply(&mut self, left: Value, operator: &str, right: Value) -> Step<Value> {
        self.spend(left.size().max(right.size()))?;
        let single = [&left, &right].map(|side| side.as_number().is_some());
        let operation: fn(f64, f64) -> f64 = match (operator, single) {
            ("+", _) => |a, b| a + b,
            ("-", _) => |a, b| a - b,
            (".*", _) | ("*", [true, _] | [_, true]) => |a, b| a * b,
            ("./", _) | ("/", [_, true]) => |a, b| a / b,
            (".^", _) | ("^", [true, true]) => f64::powf,
            _ => {
                return Err(format!(
                    "{operator} on these sizes is matrix algebra, which isn't supported"
                ));
            }
        };
        left.combine(right, operation)
    }

    fn operand(&mut self, context: Context) -> Step<Value> {
        match self.scanner.peek(0) {
            b'0'..=b'9' | b'.' => self.scanner.number().map(Value::Number),
            b'\'' | b'"' => self.scanner.string().map(Value::Text),
            _ if self.scanner.eat("(") => self.parenthesised(context),
            _ if self.scanner.eat("[") => self.brackets("]", context.nested(true)?),
            _ if self.scanner.eat("{") => self.brackets("}", context.nested(true)?),
            _ => self.named(context),
        }
    }

    fn parenthesised(&mut self, context: Context) -> Step<Value> {
        let value = self.range(context.nested(false)?)?;
        self.scanner.expect(")")?;
        Ok(value)
    }

    fn named(&mut self, context: Context) -> Step<Value> {
        let name = self
            .scanner
            .name()
            .ok_or_else(|| self.scanner.unexpected())?;
        if !context.in_brackets {
            self.scanner.skip_spaces();
        }
        let called = self.scanner.eat("(");
        let variables = self.variables;
        match (variables.get(name), called) {
            (Some(value), false) => self.spend(value.size()).map(|()| value.clone()),
            (Some(Value::Matrix(matrix)), true) => {
                let [rows, columns] = self.selection(matrix, context)?;
                for (positions, size) in [(&rows, matrix.rows), (&columns, matrix.columns)] {
                    if let Some(outside) = positions.iter().find(|&&it| it >= size) {
                        return Err(format!("the index {} is outside 1 to {size}", outside + 1));
                    }
                }
                Ok(Value::Matrix(matrix.picked(&rows, &columns)))
            }
            (Some(_), true) => Err(format!("{} isn't a table of numbers", quoted(name))),
            (None, true) => {
                let function = constants::function(name)
                    .ok_or_else(|| format!("the function {} is unknown", quoted(name)))?;
                let argument = self.parenthesised(context)?;
                self.spend(argument.size())?;
                argument.map(function)
            }
            (None, false) if ["true", "false"].contains(&name) && self.meaning.strict_text => {
                let cells = Matrix::row(constants::number(name).into_iter().collect());
                Ok(Value::Matrix(Matrix {
                    is_mask: true,
                    ..cells
                }))
            }
            (None, false) => {
                let end = context.end.filter(|_| name == "end").map(|end| end as f64);
                let number = end.or(constants::number(name));
                number
                    .map(Value::Number)
                    .ok_or_else(|| format!("{} is unknown", quoted(name)))
            }
        }
    }

    fn selection(&mut self, matrix: &Matrix, context: Context) -> Step<Selection> {
        let context = context.nested(false)?;
        if matrix.rows == 1 && !self.has_second_subscript() {
            let positions = self.subscript(matrix.columns, context)?;
            self.scanner.expect(")")?;
            return Ok([vec![0], positions]);
        }
        let rows = self.subscript(matrix.rows, context)?;
        self.scanner.skip_spaces();
        let columns = if matrix.columns == 1 && self.scanner.peek(0) == b')' {
            vec![0]
        } else {
            self.scanner.expect(",")?;
            self.subscript(matrix.columns, context)?
        };
        self.scanner.expect(")")?;
        self.spend(rows.len().saturating_mul(columns.len()))?;
        Ok([rows, columns])
    }

    /// Looks for a comma before the closing parenthesis. A wrong answer ends in a syntax error.
    fn has_second_subscript(&self) -> bool {
        let mut depth = 0_usize;
        let mut rest = self.scanner.rest().as_bytes();
        while let [byte, after @ ..] = rest {
            let is_continued = rest.starts_with(b"...");
            rest = after;
            match *byte {
                // The rest of the line is a comment, whose brackets would send this to the file's end.
                _ if is_continued || b"%#".contains(byte) => {
                    let comment = rest.iter().take_while(|it| !b"\r\n".contains(it));
                    rest = &rest[comment.count()..];
                }
                b'(' | b'[' => depth += 1,
                b',' | b')' | b']' if depth == 0 => return *byte == b',',
                b')' | b']' => depth -= 1,
                _ => {}
            }
        }
        false
    }

    /// Positions from 0 along a dimension of `size`.
    fn subscript(&mut self, size: usize, context: Context) -> Step<Vec<usize>> {
        self.scanner.skip_spaces();
        if self.scanner.eat(":") {
            return self.spend(size).map(|()| (0..size).collect());
        }
        let indices = self
            .range(Context {
                end: Some(size),
                ..context
            })?
            .into_matrix()?
            .transposed();
        if indices.is_mask {
            let set = indices.cells.iter().enumerate().filter(|it| *it.1 != 0.0);
            return Ok(set.map(|it| it.0).collect());
        }
        let position = |&index: &f64| match whole(index) {
            Some(whole @ 1..) => Ok(whole as usize - 1),
            _ => Err(format!("the index {index} is outside 1 to {size}")),
        };
        indices.cells.iter().map(position).collect()
    }

    /// A matrix or a cell array, from after its opening bracket.
    fn brackets(&mut self, close: &str, context: Context) -> Step<Value> {
        let mut texts = Vec::new();
        let (mut matrix, mut row) = (Matrix::default(), Matrix::default());
        let (mut numeric, mut separated, mut has_numbers) = (close == "]", true, false);
        loop {
            let spaced = self.scanner.skip_spaces();
            let closed = self.scanner.eat(close);
            if closed || [";", "\n", "\r"].iter().any(|end| self.scanner.eat(end)) {
                if numeric {
                    matrix.stack(&row)?;
                }
                if closed {
                    return Ok(if numeric {
                        Value::Matrix(matrix)
                    } else {
                        Value::Cells {
                            has_numbers,
                            texts: texts.into(),
                        }
                    });
                }
                row.cells.clear();
                (row.rows, row.columns, separated) = (0, 0, true);
            } else if !separated && self.scanner.eat(",") {
                separated = true;
            } else if separated || spaced {
                let element = self.element(context)?;
                let is_numeric = matches!(element, Value::Number(_) | Value::Matrix(_));
                (numeric, has_numbers) = (numeric & is_numeric, has_numbers | is_numeric);
                if let Value::Text(text) = &element {
                    self.spend(text.len())?;
                    texts.push(text.to_string());
                }
                if numeric {
                    let simple = element.as_number().is_some() && row.rows <= 1;
                    self.spend(if simple {
                        1
                    } else {
                        row.cells.len() + element.size()
                    })?;
                    row.append(element)?;
                }
                separated = false;
            } else {
                return Err(self.scanner.unexpected());
            }
        }
    }

    /// Nearly every element is a plain number followed by another, which needs no grammar.
    fn element(&mut self, context: Context) -> Step<Value> {
        let mut ahead = *self.scanner;
        if ahead.peek(0).is_ascii_digit()
            && let Ok(number) = ahead.number()
            && matches!(
                (ahead.peek(0), ahead.peek(1)),
                (b' ' | b'\t', b'0'..=b'9') | (b';' | b',', _)
            )
        {
            *self.scanner = ahead;
            return Ok(Value::Number(number));
        }
        self.range(context)
    }
}
