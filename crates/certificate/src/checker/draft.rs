//! What the checker is asked to prove about one period.

use grid::Day;

use crate::energy::Gains;
use crate::outer::Hint;
use crate::{Leeway, MOST_POLES, Role, Triangulation, Witness};

/// One period's witnesses and how they join.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The first is the centre: it uses no energy, and has slack on every limit.
    pub witnesses: Vec<Witness>,
    pub triangles: Vec<[u8; 3]>,
    pub poles: Vec<u8>,
    /// For the outer bound, each with the witness at which it was found.
    pub hints: Vec<(u8, Hint)>,
}

impl Draft {
    /// The slots of the centre and of every cell's corners, in order.
    pub(crate) fn used(&self) -> impl Iterator<Item = usize> {
        let mut is_used = [false; 256];
        for &slot in [&[0], self.triangles.as_flattened(), &self.poles]
            .into_iter()
            .flatten()
        {
            is_used[usize::from(slot)] = true;
        }
        (0..is_used.len()).filter(move |&slot| is_used[slot])
    }

    /// The largest of its witnesses'.
    pub(crate) fn nudge_mva(&self) -> f64 {
        let nudges = self.witnesses.iter().map(|it| it.nudge_mva().norm());
        nudges.fold(0.0, f64::max)
    }

    /// Those of each pole, once it is pulled as in a triangulation.
    pub(crate) fn gains(&self, leeway: &Leeway, triangulation: &Triangulation) -> Vec<Gains> {
        let gains = |&pole: &u8| {
            let Role::Pole(rates) = self.witnesses[usize::from(pole)].role else {
                unreachable!("the draft is well formed");
            };
            let kept = 1.0 - triangulation.corner(pole).pull;
            leeway.gains(rates).map(|side| side.map(|gain| gain * kept))
        };
        self.poles.iter().map(gains).collect()
    }

    pub(crate) fn is_well_formed(&self, day: &Day) -> bool {
        let role = |corner: &u8| Some(self.witnesses.get(usize::from(*corner))?.role);
        let is_whole = |witness: &Witness| {
            (1..=2).contains(&witness.ends.len())
                && witness
                    .ends
                    .iter()
                    .all(|end| end.len() == 2 * day.devices.len())
                && witness.nudge_mva().is_finite()
        };
        let is_triangle = |&[a, b, c]: &[u8; 3]| {
            let is_corner = |k| matches!(role(&k), Some(Role::Share(0.0..=1.0)));
            a != b && b != c && c != a && [a, b, c].into_iter().all(is_corner)
        };
        let is_pole = |(place, slot): (usize, &u8)| {
            let is_rate = |rate: &f32| (-1.0..=1.0).contains(rate);
            !self.poles[..place].contains(slot)
                && matches!(role(slot), Some(Role::Pole(rates)) if rates.iter().all(is_rate))
        };
        role(&0) == Some(Role::Share(0.0))
            && self.witnesses.iter().all(is_whole)
            && self.triangles.iter().all(is_triangle)
            && self
                .hints
                .iter()
                .all(|(slot, hint)| role(slot).is_some() && hint.end < 2)
            && self.poles.len() <= MOST_POLES
            && self.poles.iter().enumerate().all(is_pole)
    }
}
