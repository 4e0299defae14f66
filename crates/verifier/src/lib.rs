//! Confirms that a summary is safe, plainly and whichever prover made it.

mod claim;
mod refused;

pub use claim::{Cells, Claim, Witness};
pub use refused::{Cause, Refused};

/// Confirms a whole day, on rayon's threads.
///
/// `cells` gives a period's evidence, or `None` if that is lost. `progress` is called once for each
/// period that is confirmed.
pub fn verify(
    _claim: &Claim,
    _cells: impl Fn(usize) -> Option<Cells> + Sync,
    _progress: impl Fn() + Sync,
) -> Result<(), Refused> {
    Err(Refused::Malformed(
        "the verifier confirms nothing yet".into(),
    ))
}
