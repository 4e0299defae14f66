//! Which lane of the tracer each probe runs in, and what the probes cost.
//!
//! A batch costs as much for one probe as for sixteen, and as much as its slowest lane. So the
//! boundary's fine probes come first, and the inner rings' rough ones fill up the lanes after them.

use std::sync::Arc;

use tracer::{LANES, Ring};

use super::{Layout, Probe};

/// Witnesses are numbered in one byte.
const MOST_BATCHES: usize = 14;
/// What a batch takes, against one more witness in it: to trace, to trace at the band's other end, and to prove.
const LEADING_TIME: f64 = 12.0;
const FOLLOWING_TIME: f64 = 22.0;
const PROVING_TIME: f64 = 11.0;
/// The share of its time that a batch must gain by opening or closing, so that none comes and goes.
const RELUCTANCE: f64 = 0.05;

/// The lanes' warm state. A probe's index is its lane, counted through all batches. Legs that wait share theirs.
#[derive(Clone, Default)]
pub struct Batches([Arc<Ring>; MOST_BATCHES]);

impl Layout {
    /// Each batch's warm state and probes, in the order of the probes.
    pub fn batches(&mut self) -> impl Iterator<Item = (&mut Ring, &mut [Probe])> {
        let batches = self.batches.0.iter_mut().zip(self.probes.chunks_mut(LANES));
        batches.map(|(ring, probes)| (Arc::make_mut(ring), probes))
    }

    pub fn boundary(&self) -> &[Probe] {
        let count = (self.probes).partition_point(|probe| probe.level + 1 == self.levels);
        &self.probes[..count]
    }

    /// What a period takes with so many probes, in witnesses.
    pub(super) fn time(&self, boundary: usize, inner: usize) -> f64 {
        let (probes, present) = (boundary + inner, self.probes.len());
        // With the centre and the plan.
        let others = self.poles + 2;
        let kinds = [
            (LEADING_TIME, [probes, present]),
            (FOLLOWING_TIME, [boundary, self.boundary().len()]),
            (PROVING_TIME, [probes + others, present + others]),
        ];
        let times = kinds.map(|(time, counts)| {
            let [batches, present] = counts.map(|it| it.div_ceil(LANES) as f64);
            time * (batches + RELUCTANCE * (batches - present).abs())
        });
        match probes <= MOST_BATCHES * LANES {
            true => probes as f64 + times.iter().sum::<f64>(),
            false => f64::INFINITY,
        }
    }

    /// Takes up other probes, with the boundary's first. As many as can stay in the lanes that they start from.
    pub(super) fn replace(&mut self, mut probes: Vec<Probe>) {
        let boundary = probes.partition_point(|probe| probe.level + 1 == self.levels);
        let mut place = 0..;
        let mut lanes = vec![None; probes.len()];
        probes.retain(|probe| match (lanes.get_mut(probe.lane), place.next()) {
            (Some(own @ None), Some(place)) if (place < boundary) == (probe.lane < boundary) => {
                own.replace(*probe).is_some()
            }
            _ => true,
        });
        let seed = |probe: &Probe| self.batches.0[probe.lane / LANES].seed(probe.lane % LANES);
        let seeds = Vec::from_iter(probes.iter().map(seed));
        let free = lanes.iter_mut().enumerate().filter(|it| it.1.is_none());
        for ((lane, free), (probe, seed)) in free.zip(probes.into_iter().zip(seeds)) {
            Arc::make_mut(&mut self.batches.0[lane / LANES]).set(lane % LANES, &seed);
            *free = Some(Probe { lane, ..probe });
        }
        self.probes = lanes.into_iter().flatten().collect();
    }
}
