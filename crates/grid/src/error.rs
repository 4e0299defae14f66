//! What is wrong with an input, and where.

use std::fmt;

pub type Result<T> = std::result::Result<T, Error>;

/// A line names this many further places with the same problem.
const EXAMPLES: usize = 2;

/// One thing to say about an input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    pub file: String,
    /// A row, line or element. Empty when the whole file is meant.
    pub place: String,
    pub cause: String,
    /// How many more like it were found, but not kept.
    unlisted: usize,
}

impl Problem {
    pub fn new(file: &str, place: impl fmt::Display, cause: impl fmt::Display) -> Self {
        Self {
            file: file.to_owned(),
            place: place.to_string(),
            cause: cause.to_string(),
            unlisted: 0,
        }
    }

    fn repeats(&self, earlier: &Self) -> bool {
        fn words(cause: &str) -> impl Iterator<Item = &str> {
            cause.split(' ').filter(|it| it.parse::<f64>().is_err())
        }
        (&self.file, &self.place) == (&earlier.file, &earlier.place)
            && self.unlisted <= earlier.unlisted
            && words(&self.cause).eq(words(&earlier.cause))
    }

    /// Whether the two causes differ in nothing but the values that they quote.
    fn is_like(&self, other: &Self) -> bool {
        self.file == other.file && unquoted(&self.cause).eq(unquoted(&other.cause))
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

    /// The problems that an `earlier` error lacks. Figures that were worked out may differ.
    pub fn beyond(&self, earlier: Option<&Self>) -> Option<Self> {
        let known = earlier.map_or(&[][..], |it| &it.problems);
        let mut problems = self.problems.clone();
        problems.retain(|it| !known.iter().any(|old| it.repeats(old)));
        (!problems.is_empty()).then_some(Self { problems })
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self {
            problems: vec![problem],
        }
    }
}

/// Problems with one cause share a line.
impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut groups: Vec<Vec<&Problem>> = Vec::new();
        for problem in &self.problems {
            match groups.iter_mut().find(|group| group[0].is_like(problem)) {
                Some(group) if !group.contains(&problem) => group.push(problem),
                Some(_) => {}
                None => groups.push(vec![problem]),
            }
        }
        let line = |group: &Vec<&Problem>| {
            let unlisted: usize = group.iter().map(|it| it.unlisted).sum();
            let others = group[1..].iter().take(EXAMPLES).map(|it| it.place.as_str());
            let others = others.collect::<Vec<_>>().join(", ");
            match group.len() - 1 + unlisted {
                0 => group[0].to_string(),
                1..=EXAMPLES => format!("{} (likewise {others})", group[0]),
                more => format!("{} (likewise {more} more, first {others})", group[0]),
            }
        };
        out.write_str(&groups.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}

impl std::error::Error for Error {}

/// Gathers problems, so that a reader can go on and report them all.
#[derive(Debug, Default)]
pub struct Problems {
    kept: Vec<Problem>,
    found: usize,
}

impl Problems {
    /// More than this would bury the first, and could fill memory.
    const MOST: usize = 200;
    /// Of problems that are alike, the rest are only counted.
    const MOST_ALIKE: usize = 10;
    /// A reader may stop after this many.
    const MOST_FOUND: usize = 200_000;

    pub fn add(&mut self, error: impl Into<Error>) {
        for problem in error.into().problems {
            self.found += 1;
            if self.is_full() {
                return;
            }
            let mut alike = self.kept.iter_mut().filter(|it| it.is_like(&problem));
            if let Some(last) = alike.nth(Self::MOST_ALIKE - 1) {
                last.unlisted += 1 + problem.unlisted;
            } else if self.kept.len() < Self::MOST {
                self.kept.push(problem.clone());
                continue;
            } else {
                self.found = Self::MOST_FOUND;
            }
            if self.found == Self::MOST_FOUND {
                self.kept
                    .push(Problem::new(&problem.file, "", "there are more problems"));
                self.found += 1;
            }
        }
    }

    /// The value, or `None` once its error is noted.
    pub fn keep<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.add(error)).ok()
    }

    /// Whether there is no use in looking for more.
    pub fn is_full(&self) -> bool {
        self.found > Self::MOST_FOUND
    }

    pub fn into_error(self) -> Error {
        Error {
            problems: self.kept,
        }
    }

    /// `value`, unless there is a problem.
    pub fn or<T>(self, value: T) -> Result<T> {
        if self.kept.is_empty() {
            Ok(value)
        } else {
            Err(self.into_error())
        }
    }
}

/// A cause without the value of its cell, which follows "is".
fn unquoted(cause: &str) -> impl Iterator<Item = &str> {
    let (before, rest) = cause.split_once(" is \"").unwrap_or((cause, ""));
    [before, rest.rsplit_once('"').map_or("", |it| it.1)].into_iter()
}

/// Enough of a user's text to recognise it in a message, with control characters escaped.
pub(crate) fn quoted(text: &str) -> String {
    let start: String = text.chars().take(60).collect();
    let more = if start.len() < text.len() { "..." } else { "" };
    format!("{start:?}{more}")
}

/// A list for a message: the first few, and how many more there are.
pub fn some_of(items: &[impl AsRef<str>]) -> String {
    let (first, more) = items.split_at(items.len().min(EXAMPLES + 1));
    let first = Vec::from_iter(first.iter().map(AsRef::as_ref)).join(", ");
    match more.len() {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}
