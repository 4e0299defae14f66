//! A proven period's outer bound, which unlike its proof depends on what the stores can hold.

use grid::{Day, Period};
use num_complex::Complex32;

use super::{Checker, ProvenPeriod};
use crate::evidence::Page;
use crate::outer::{Curbed, Hint, offered};
use crate::{Decoder, Facet, Witness};

#[derive(Clone, Debug)]
pub(super) struct Outer {
    pub facets: Vec<[f64; 3]>,
    /// The stores that it takes to have less than their power.
    pub curbed: Vec<Curbed>,
}

/// The outputs at which each hint was found. `None` if a hint names no witness.
pub fn hinted_outputs(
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
    /// A period that was proved earlier, as one of this day's, if its proof holds there.
    pub fn carry(&self, period: usize, proven: &ProvenPeriod) -> Option<ProvenPeriod> {
        let mut proven = self.proof_holds(period, proven).then(|| proven.clone())?;
        if proven.outer.curbed != self.curbed[period] {
            proven.outer = self.outer_again(period, &proven)?;
        }
        Some(proven)
    }

    fn outer_again(&self, period: usize, proven: &ProvenPeriod) -> Option<Outer> {
        let (page, figures) = (Page::load(&proven.page)?, self.uncut.period(period));
        let proved = super::firm::figures(self.day, period, proven.is_firm);
        let mut decoder = Decoder::new(self.day, &proved, &proven.frame);
        let witnesses = page.witnesses.unpack(self.day.devices.len());
        let witness = |slot| witnesses.witness(slot);
        let hinted = hinted_outputs(self.day, &mut decoder, &page.hints, witness)?;
        let hints = (&page.hints[..], &hinted[..]);
        Some(self.outer(period, &figures, hints, (&proven.facets, proven.nudge_mva)))
    }

    /// From some hints, and the outputs at which they were found.
    pub(super) fn outer(
        &self,
        period: usize,
        figures: &Period,
        (hints, outputs): (&[(u8, Hint)], &[Vec<Complex32>]),
        (facets, nudge_mva): (&[Facet], f64),
    ) -> Outer {
        let hinted = hints.iter().zip(outputs);
        let hinted: Vec<_> = hinted
            .map(|((_, hint), outputs)| (hint, &outputs[..]))
            .collect();
        let curbed = self.curbed[period].clone();
        let guide = (&hinted[..], &offered(facets.iter().copied()));
        let facets = self.bounder.bound(figures, &curbed, guide, nudge_mva);
        Outer { facets, curbed }
    }
}
