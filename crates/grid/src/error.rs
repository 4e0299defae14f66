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
