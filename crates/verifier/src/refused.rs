//! Why a claim is not confirmed. That needn't mean that it is false.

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
}

impl Refused {
    pub(crate) fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}
