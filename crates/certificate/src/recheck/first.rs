//! Hands the periods of evidence 4 to the prover that made them.
//!
//! Neither prover is always the tighter, so only that one is sure to find its proofs again.

use first_prover::physics as first;
pub use first_prover::physics::Model;
use grid::{Day, Period};

use crate::physics::{EdgeProof, Outputs, Proof, Unproven, VertexProof};

/// Whether the first release's prover knows all that a period asks.
pub fn is_first_provers(day: &Day, period: &Period) -> bool {
    let needs_drifts = day.covers_drift
        && day.forecast_error != Default::default()
        && day.exchange.sides().next().is_some();
    day.split_busbars.is_empty()
        && !day.network.has_play()
        && !day.responds()
        && !day.devices.iter().any(|device| device.stops)
        && period.shortfall.iter().all(|&lack| lack == 0.0)
        && period.surplus.is_empty()
        && !needs_drifts
}

/// As [`crate::physics::Prover::prove`], for a period that [it knows](is_first_provers).
pub fn prove(
    (day, model): (&Day, &Model),
    period: &Period,
    outputs: Outputs,
    (faces, poles): (&[impl AsRef<[usize]>], &[usize]),
) -> Result<Proof, Unproven> {
    let found = first::Prover::new(model).prove(period, outputs, faces, poles)?;
    let vertex = |slot| {
        let own = found.vertex(slot);
        VertexProof {
            pull: own.pull,
            exchange: own.exchange,
            error_mva: own.error_mva,
        }
    };
    let edge = |one, other| {
        let own = found.edge(one, other);
        EdgeProof {
            bend: own.bend,
            error_mva: own.error_mva,
        }
    };
    let mut proof = Proof::of_parts((faces, poles), vertex, edge);
    // It has no bound on the drifts, so they leave no room at any limit on the exchange.
    if day.forecast_error != Default::default() {
        (proof.drift_mva, proof.drifts) = (found.drift_mva, [[f64::MAX; 2]; 2]);
    }
    Ok(proof)
}

impl From<first::Unproven> for Unproven {
    fn from(cause: first::Unproven) -> Self {
        match cause {
            first::Unproven::IllConditioned => Self::IllConditioned,
            first::Unproven::NoPowerFlow(slot) => Self::NoPowerFlow(slot),
            first::Unproven::NearCollapse => Self::NearCollapse,
            first::Unproven::Centre { limit, name } => Self::Centre { limit, name },
        }
    }
}
