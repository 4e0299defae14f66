//! A mesh's *outline* is the network that is left among its kept buses, once its strands are eliminated.

use std::ops::Range;

use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::circuit::{Pivot, Terminal};
use super::cuts::MOST_MEMBERS;
use super::disc::Disc;
use super::junctions::{Junctions, LEAST_SHARE};
use super::strand::{Gauge, Member, Response, Strand};
use super::sweep::Sweep;
use crate::physics::error::Unproven;
use crate::physics::lanes::{LANES, UNIT};

/// The roundings in a strand's weights and sums, and in reading a current from those.
const STRAND_ROUNDING: f32 = (32 + 12 * MOST_MEMBERS) as f32 * UNIT as f32;

/// Where a terminal's current is found.
#[derive(Clone, Copy, Debug)]
pub enum Reading {
    Slot(usize),
    Strand(usize, Gauge),
}

#[derive(Clone, Debug)]
pub struct Outline {
    /// The number of its buses, but for the root. They are the mesh's first.
    pub kept: usize,
    /// The longest come first.
    pub strands: Vec<Strand>,
    /// For each of the mesh's terminals.
    pub readings: Vec<Reading>,
    /// One sweep with the terminals, and a shorter one without.
    pub sweep: Sweep,
    pub bare_sweep: Sweep,
    /// A sharper bound than the first of those, if there is one.
    pub junctions: Option<Junctions>,
}

impl Outline {
    /// Buses go by their pivots. Each strand is given as its ends and its own buses, which are the mesh's last.
    pub fn new(
        (pivots, rated): (&[Pivot], &[Terminal]),
        strands: &[([usize; 2], Range<usize>)],
        is_sharp: bool,
    ) -> Result<Self, Unproven> {
        let count = strands
            .first()
            .map_or(pivots.len(), |(_, buses)| buses.start);
        let respond = |(ends, buses): &(_, Range<_>)| Response::new(pivots, *ends, buses.clone());
        let responses = Vec::from_iter(strands.iter().map(respond));
        let across = |&([near, far], _): &([usize; 2], _)| Terminal {
            near,
            far,
            through: Disc::ONE,
            idle: Disc::default(),
        };
        let mut terminals = Vec::from_iter(strands.iter().map(across));
        let first_terminal = count.next_multiple_of(LANES);
        let reading = |terminal: &Terminal| {
            let bus = terminal.near.max(terminal.far);
            if bus < count {
                terminals.push(*terminal);
                return Reading::Slot(first_terminal + terminals.len() - 1);
            }
            let strand = strands.partition_point(|(_, buses)| buses.end <= bus);
            Reading::Strand(strand, responses[strand].gauge(terminal))
        };
        let readings = rated.iter().map(reading).collect();
        let (kept, sweep) = (&pivots[..count], Sweep::new(&pivots[..count], &terminals)?);
        assert_eq!(sweep.first_terminal, first_terminal);
        let strand = |(response, across): (&Response, usize)| Strand {
            across,
            ..response.strand(pivots)
        };
        let junctions = || Junctions::new(kept, &terminals, sweep.rounding as f32);
        let (junctions, bare_sweep) = (is_sharp.then(junctions).flatten(), Sweep::new(kept, &[])?);
        let room = junctions.as_ref().map_or(0, Junctions::slots);
        Ok(Self {
            kept: count - 1,
            strands: responses.iter().zip(first_terminal..).map(strand).collect(),
            readings,
            junctions,
            sweep: sweep.with_room(room.max(bare_sweep.slots)),
            bare_sweep,
        })
    }

    pub fn sweep_with(&self, has_terminals: bool) -> &Sweep {
        if has_terminals {
            &self.sweep
        } else {
            &self.bare_sweep
        }
    }

    /// Bounds each terminal's current, given a bound on that of each of the mesh's buses but the root.
    #[inline(always)]
    pub fn bound_terminals<S: Simd>(&self, simd: S, currents: &[F32s]) -> Vec<F32s> {
        self.bound_by(simd, self.junctions.as_ref(), currents)
    }

    /// The same, for the terminals that some of its `junctions` serve.
    #[inline(always)]
    pub fn bound_by<S: Simd>(
        &self,
        simd: S,
        junctions: Option<&Junctions>,
        currents: &[F32s],
    ) -> Vec<F32s> {
        let mut slots = vec![F32s::ZERO; self.sweep.slots];
        slots[1..=self.kept].copy_from_slice(&currents[..self.kept]);
        let mut sums = Vec::with_capacity(self.strands.len());
        for strand in &self.strands {
            let [mut a, mut b, mut total] = [F32::splat(simd, 0.0); 3];
            for Member { bus, shares, .. } in &strand.members {
                let current = currents[*bus].load(simd);
                a += current * shares[0].size;
                b += current * shares[1].size;
                total += current;
            }
            slots[strand.ends[0]].accumulate(a);
            slots[strand.ends[1]].accumulate(b);
            sums.push([a, b, total]);
        }
        match junctions {
            Some(junctions) => junctions.bound(simd, &mut slots),
            None => self.sweep.bound(simd, &mut slots),
        }
        let mut found = Vec::with_capacity(self.readings.len());
        for reading in &self.readings {
            found.push(match reading {
                &Reading::Slot(slot) => slots[slot],
                Reading::Strand(index, gauge) => {
                    let (strand, [a, b, total]) = (&self.strands[*index], sums[*index]);
                    let sum = slots[strand.across].load(simd) * gauge.weights[0].size
                        + a * gauge.weights[1].size
                        + b * gauge.weights[2].size
                        + total * gauge.per_current
                        + slots[strand.ends[1]].load(simd) * gauge.per_rise;
                    sum.into()
                }
            });
        }
        found
    }

    /// The same for one case.
    pub fn bound_terminals_once(&self, currents: impl Iterator<Item = f32>) -> Vec<f32> {
        let currents = Vec::from_iter(currents.map(F32s::splat));
        let found = dispatch!(simd => self.bound_terminals(simd, &currents));
        found.iter().map(|it| it.0[0]).collect()
    }

    pub fn rounding(&self) -> f32 {
        let of_strands = STRAND_ROUNDING * f32::from(!self.strands.is_empty());
        self.sweep.rounding.max(self.bare_sweep.rounding) as f32 + of_strands
    }

    /// The share of each current's centre that covers a sweep's rounding, if it passes the junctions' bound.
    pub fn sharp_rounding(&self) -> f32 {
        self.junctions
            .as_ref()
            .map_or(0.0, |_| 2.0 * self.rounding() / LEAST_SHARE)
    }
}
