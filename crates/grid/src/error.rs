//! What is wrong with an input, and where.

use std::fmt;

pub type Result<T> = std::result::Result<T, Error>;

/// One thing to say about an input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    pub file: String,
    /// A row, line or element. Empty when the whole file is meant.
    pub place: String,
    pub cause: String,
}

impl Problem {
    pub fn new(file: &str, place: impl fmt::Display, cause: impl fmt::Display) -> Self {
        Self {
            file: file.to_owned(),
            place: place.to_string(),
            cause: cause.to_string(),
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.place.as_str() {
            "" => write!(out, "{}: {}", self.file, self.cause),
            place => write!(out, "{}, {place}: {}", self.file, self.cause),
        }
    }
}

/// Every reason for which an input was refused. It prints one a line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub problems: Vec<Problem>,
}

impl Error {
    pub fn new(file: &str, place: impl fmt::Display, cause: impl fmt::Display) -> Self {
        Problem::new(file, place, cause).into()
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self {
            problems: vec![problem],
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines: Vec<String> = self.problems.iter().map(Problem::to_string).collect();
        out.write_str(&lines.join("\n"))
    }
}

impl std::error::Error for Error {}

/// Gathers problems, so that a reader can go on and report them all.
#[derive(Debug, Default)]
pub(crate) struct Problems(Vec<Problem>);

impl Problems {
    /// More than this would bury the first, and could fill memory.
    const MOST: usize = 200;

    pub fn add(&mut self, error: impl Into<Error>) {
        for problem in error.into().problems {
            match self.0.len() {
                ..Self::MOST => self.0.push(problem),
                Self::MOST => {
                    self.0
                        .push(Problem::new(&problem.file, "", "there are more problems"))
                }
                _ => {}
            }
        }
    }

    /// The value, or `None` once its error is noted.
    pub fn keep<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.add(error)).ok()
    }

    /// Whether there is no use in looking for more.
    pub fn is_full(&self) -> bool {
        self.0.len() > Self::MOST
    }

    pub fn into_error(self) -> Error {
        Error { problems: self.0 }
    }

    /// `value`, unless there is a problem.
    pub fn or<T>(self, value: T) -> Result<T> {
        if self.0.is_empty() {
            Ok(value)
        } else {
            Err(self.into_error())
        }
    }
}

/// Enough of a user's text to recognise it in a message, with control characters escaped.
pub(crate) fn quoted(text: &str) -> String {
    let start: String = text.chars().take(60).collect();
    let more = if start.len() < text.len() { "..." } else { "" };
    format!("{start:?}{more}")
}
