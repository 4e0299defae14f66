//! A proven period's outer bound, which unlike its proof depends on what the stores can hold.

use grid::{Complex, Day, Period};
use num_complex::Complex32;
use summary::Facets;

use super::{Checker, ProvenPeriod};
use crate::evidence::Page;
use crate::outer::{Bounder, Curbed, Hint};
use crate::polygon::{dot, length};
use crate::{Decoder, Rejected, Witness};

#[derive(Clone, Debug)]
pub(super) struct Outer {
    pub facets: Vec<[f64; 3]>,
    /// The corners of the proven polygon that the facets hold.
    hull: Vec<Complex>,
    /// The stores that it takes to have less than their power.
    pub curbed: Vec<Curbed>,
}

impl ProvenPeriod {
    /// Swaps its outer bound for a `claimed` one, if that holds all of it to within `slack_mva` and a `share` of its size.
    pub(crate) fn with_outer(
        mut self,
        claimed: &Facets,
        slack_mva: f64,
        share: f64,
    ) -> Option<Self> {
        let size = self
            .outer
            .hull
            .iter()
            .map(|&it| length(it))
            .fold(0.0, f64::max);
        let slack_mva = slack_mva + share * size;
        self.outer.facets = claimed.values().as_chunks().0.to_vec();
        let holds = |&[p, q, bound]: &[f64; 3]| {
            let normal = Complex::new(p, q);
            (self.outer.hull.iter())
                .all(|&it| dot(normal, it) <= bound + slack_mva * length(normal))
        };
        self.outer.facets.iter().all(holds).then_some(self)
    }
}

/// The outputs at which each hint was found. `None` if a hint names no witness.
pub(super) fn hinted_outputs(
    day: &Day,
    decoder: &mut Decoder,
    hints: &[(u8, Hint)],
    witness: impl Fn(usize) -> Option<Witness>,
) -> Option<Vec<Vec<Complex32>>> {
    let outputs = |(slot, hint): &(u8, Hint)| {
        let mut outputs = vec![Complex32::ZERO; day.devices.len()];
        decoder.decode_into(&witness((*slot).into())?, hint.end, &mut outputs);
        Some(outputs)
    };
    hints.iter().map(outputs).collect()
}

impl Checker<'_> {
    /// One that finds the outer bounds that go with evidence 4.
    pub(crate) fn without_laterals(self) -> Result<Self, Rejected> {
        let bounder = Bounder::whole(self.day)?;
        Ok(Self { bounder, ..self })
    }

    /// A period that was proved earlier, as one of this day's, if its proof holds there.
    pub fn carry(&self, period: usize, proven: &ProvenPeriod) -> Option<ProvenPeriod> {
        let mut proven = self.proof_holds(period, proven).then(|| proven.clone())?;
        if proven.outer.curbed != self.curbed[period] {
            let (page, figures) = (Page::load(&proven.page)?, self.day.period(period));
            let mut decoder = Decoder::new(self.day, &figures, &proven.frame);
            let witnesses = page.witnesses.unpack(self.day.devices.len());
            let witness = |slot| witnesses.witness(slot);
            let hinted = hinted_outputs(self.day, &mut decoder, &page.hints, witness)?;
            proven.outer = self.outer(period, &figures, (&page.hints, &hinted), proven.nudge_mva);
        }
        Some(proven)
    }

    /// From some hints, and the outputs at which they were found.
    pub(super) fn outer(
        &self,
        period: usize,
        figures: &Period,
        (hints, outputs): (&[(u8, Hint)], &[Vec<Complex32>]),
        nudge_mva: f64,
    ) -> Outer {
        let hinted = hints.iter().zip(outputs);
        let hinted: Vec<_> = hinted
            .map(|((_, hint), outputs)| (hint, &outputs[..]))
            .collect();
        let curbed = self.curbed[period].clone();
        let (facets, hull) = self.bounder.enclose(figures, &curbed, &hinted, nudge_mva);
        Outer {
            facets,
            hull,
            curbed,
        }
    }
}
