//! A proven period's outer bound, which unlike its proof depends on what the stores can hold.

use grid::{Complex, Day, Period};
use num_complex::Complex32;
use summary::Facets;

use super::{Checker, ProvenPeriod};
use crate::evidence::Page;
use crate::outer::{Curbed, Hint};
use crate::polygon::{Polygon, dot, length};
use crate::{Decoder, Witness, first};

#[derive(Clone, Debug)]
pub(super) struct Outer {
    pub facets: Vec<[f64; 3]>,
    /// The corners of the proven polygon that the facets hold.
    hull: Vec<Complex>,
    /// The stores that it takes to have less than their power.
    pub curbed: Vec<Curbed>,
}

impl Outer {
    /// The unit normals of the `claimed` facets that cut it by more than `slack_mva` and a `share` of its size.
    fn disputed(&self, claimed: &[[f64; 3]], (slack_mva, share): (f64, f64)) -> Vec<Complex> {
        let size = self.hull.iter().map(|&it| length(it)).fold(0.0, f64::max);
        let slack_mva = slack_mva + share * size;
        let disputed = |&[p, q, bound]: &[f64; 3]| {
            let normal = Complex::new(p, q);
            let holds = |&it: &Complex| dot(normal, it) <= bound + slack_mva * length(normal);
            (!self.hull.iter().all(holds)).then(|| normal / length(normal))
        };
        claimed.iter().filter_map(disputed).collect()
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
    /// A period that was proved earlier, as one of this day's, if its proof holds there.
    pub fn carry(&self, period: usize, proven: &ProvenPeriod) -> Option<ProvenPeriod> {
        let mut proven = self.proof_holds(period, proven).then(|| proven.clone())?;
        if proven.outer.curbed != self.curbed[period] {
            proven.outer = self.outer_again(period, &proven, &[])?;
        }
        Some(proven)
    }

    /// Swaps a period's outer bound for a `claimed` one, if that can be proved to within the `slack`
    /// of [`Outer::disputed`]. Another release's search may have found better prices for some facet.
    pub(crate) fn with_outer(
        &self,
        period: usize,
        mut proven: ProvenPeriod,
        claimed: &Facets,
        slack: (f64, f64),
    ) -> Option<ProvenPeriod> {
        let claimed = claimed.values().as_chunks().0;
        let disputed = proven.outer.disputed(claimed, slack);
        if !disputed.is_empty() {
            proven.outer = self.outer_again(period, &proven, &disputed)?;
        }
        proven.outer.facets = claimed.to_vec();
        (proven.outer.disputed(claimed, slack).is_empty()).then_some(proven)
    }

    fn outer_again(
        &self,
        period: usize,
        proven: &ProvenPeriod,
        disputed: &[Complex],
    ) -> Option<Outer> {
        let (page, figures) = (Page::load(&proven.page)?, self.day.period(period));
        let proved = super::firm::figures(self.day, period, proven.is_firm);
        let mut decoder = Decoder::new(self.day, &proved, &proven.frame);
        let witnesses = page.witnesses.unpack(self.day.devices.len());
        let witness = |slot| witnesses.witness(slot);
        let hinted = hinted_outputs(self.day, &mut decoder, &page.hints, witness)?;
        let hints = (&page.hints[..], &hinted[..]);
        Some(self.outer(period, &figures, hints, proven.nudge_mva, disputed))
    }

    /// From some hints, and the outputs at which they were found.
    pub(super) fn outer(
        &self,
        period: usize,
        figures: &Period,
        (hints, outputs): (&[(u8, Hint)], &[Vec<Complex32>]),
        nudge_mva: f64,
        disputed: &[Complex],
    ) -> Outer {
        let hinted = hints.iter().zip(outputs);
        let hinted: Vec<_> = hinted
            .map(|((_, hint), outputs)| (hint, &outputs[..]))
            .collect();
        let curbed = self.curbed[period].clone();
        let (facets, mut hull) = self
            .bounder
            .enclose(figures, &curbed, &hinted, nudge_mva, disputed);
        if !disputed.is_empty() && self.model.is_first() && first::covers(self.day, figures) {
            let sides = first::outer_sides(self.day, figures, &hinted, nudge_mva);
            hull = Polygon(hull).cut(sides).0;
        }
        Outer {
            facets,
            hull,
            curbed,
        }
    }
}

#[test]
fn a_facet_may_cut_off_its_slack_and_no_more_however_it_is_scaled() {
    let outer = Outer {
        facets: Vec::new(),
        hull: vec![Complex::new(100.0, 0.0), Complex::new(90.0, 5.0)],
        curbed: Vec::new(),
    };
    for scale in [1e-6, 1.0, 1e6] {
        let may_cut = |mva: f64, share| {
            let facet = [scale, 0.0, scale * (100.0 - mva)];
            outer.disputed(&[facet], (1e-4, share)).is_empty()
        };
        assert!(may_cut(0.9e-4, 0.0) && !may_cut(1.1e-4, 0.0));
        assert!(may_cut(1.09e-3, 1e-5) && !may_cut(1.11e-3, 1e-5));
        assert!(!may_cut(f64::NAN, 1e-5));
    }
}
