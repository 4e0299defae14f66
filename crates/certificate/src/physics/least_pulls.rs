//! The pulls that witnesses get while no tube holds their blends. Any pulls are sound, since the proof starts from them.
//!
//! A tube fails for the witnesses whose voltages lie furthest from the centre's, so the nearer ones are spared.

use grid::{Complex, widen};
use num_complex::Complex32;

use super::enclosure::Claim;
use super::skeleton::CENTRE;
use super::states::Outputs;

/// The furthest witness's pulls, in turn.
pub const LEAST_PULLS: [f64; 9] = [0.0, 0.04, 0.125, 0.25, 0.375, 0.5, 0.75, 0.875, 1.0];
/// Distances are rounded to this many steps.
const STEPS: f64 = 256.0;

/// For each slot, how far any voltage lies from the centre's, as a share of the furthest. By default all are alike.
#[derive(Clone, Debug, Default)]
pub struct Distances(Vec<f64>);

impl Distances {
    /// `None` if a power flow fails, or if curves may be to blame, which any witness can reach.
    pub fn measure(claim: Claim, outputs: Outputs) -> Option<Self> {
        (!claim.period.has_ramps()).then_some(())?;
        let day = claim.model.day;
        let mut own = vec![Complex32::ZERO; day.devices.len()];
        let mut voltages = |slot: usize| {
            outputs(slot, 0, &mut own);
            let own = Vec::from_iter(own.iter().copied().map(widen));
            Some(day.solve(claim.period, &own, day.band[0])?.1)
        };
        let (central, mut distances) = (voltages(CENTRE)?, vec![0.0; claim.skeleton.places.len()]);
        for &slot in &claim.skeleton.vertices[1..] {
            let apart = |(own, central): (Complex, &Complex)| (own - central).norm_sqr();
            let squares = voltages(slot)?.into_iter().zip(&central).map(apart);
            distances[slot] = squares.fold(0.0, f64::max).sqrt();
        }
        let furthest = distances.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        // Processors may round a power flow differently, and a proof's bits must not depend on that.
        let share = |distance: f64| (distance / furthest * STEPS).round() / STEPS;
        Some(Self(distances.into_iter().map(share).collect()))
    }

    /// The pull that leaves a slot no further out than the `furthest` witness's pull leaves that.
    pub fn pull(&self, slot: usize, furthest: f64) -> f64 {
        match self.0.get(slot) {
            Some(share) if furthest < 1.0 => (1.0 - (1.0 - furthest) / share).max(0.0),
            _ => furthest,
        }
    }
}
