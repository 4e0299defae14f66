//! Why there is no proof.

use grid::Limit;

/// Why there is no proof.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unproven {
    #[error("the network is too ill-conditioned to bound its rounding errors")]
    IllConditioned,
    #[error("witness {0} has no power flow solution")]
    NoPowerFlow(usize),
    #[error("the network is too near voltage collapse")]
    NearCollapse,
    #[error(
        "the Q(U) and P(U) curves in or behind its loops are too steep to prove, or it is too near voltage collapse"
    )]
    TooSteep,
    #[error("the central dispatch leaves no room at {name}")]
    Centre { limit: Limit, name: String },
    #[error("witness {0} is not pulled far enough towards the centre")]
    Unpulled(usize),
    #[error("only the verifier confirms the pulls of a proof by comparison networks")]
    Compared,
}
