//! Why a claim is not confirmed. That needn't mean that it is false.

use crate::skeleton::Edges;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refused {
    #[error("the summary doesn't fit its day or its evidence: {0}")]
    Malformed(String),
    #[error("the network's impedances are too far apart to bound its rounding")]
    IllConditioned,
    #[error("the links grant more energy than store {0} has")]
    Energy(String),
    #[error("period {period} is not confirmed: {cause}")]
    Period { period: usize, cause: Cause },
}

/// What is wrong with one period.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Cause {
    #[error("{0}")]
    Malformed(&'static str),
    #[error("a witness takes device {0} past its limits")]
    Device(String),
    #[error("a witness moves more of store {0}'s energy than the links book")]
    Store(String),
    #[error("a witness has no power flow")]
    NoPowerFlow,
    #[error("its blends come too near voltage collapse")]
    NearCollapse,
    #[error("a blend may break {0}")]
    Limit(String),
    #[error("{0}")]
    Facets(&'static str),
    #[error("its proof would take too long")]
    TooCostly,
}

/// Why one try didn't confirm a period, and which edges the next might halve.
#[derive(Debug)]
pub struct Setback {
    pub cause: Cause,
    pub edges: Edges,
}

impl From<Cause> for Setback {
    fn from(cause: Cause) -> Self {
        cause.at(Edges::new())
    }
}

impl Cause {
    pub(crate) fn at(self, edges: Edges) -> Setback {
        Setback { cause: self, edges }
    }
}

impl Setback {
    /// The first cause, with the edges of all. If any has no edges, no halving will do.
    pub fn of_all(mut each: impl Iterator<Item = Self>) -> Result<(), Self> {
        let Some(mut first) = each.next() else {
            return Ok(());
        };
        while !first.edges.is_empty()
            && let Some(mut other) = each.next()
        {
            match other.edges.is_empty() {
                true => first = other,
                false => first.edges.append(&mut other.edges),
            }
        }
        Err(first)
    }
}

impl Refused {
    pub(crate) fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}
