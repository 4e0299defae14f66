//! Which generator of an earlier case each one is, so that its ramp starts from what that was told.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::matpower::Part;
use grid::{PERIOD, Renumbering};
use jiff::Timestamp;

use super::{CASE, Inputs, METER};
use crate::Earlier;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// Its earlier row, from 0.
    Row(usize),
    /// Every generator that ran is found elsewhere, so this one didn't.
    New,
    Unknown,
}

/// What a generator may have in common with one of another case.
#[derive(Clone, Copy)]
enum Trait {
    Bus,
    Limits,
    Cost,
    /// What `units.csv` says of it.
    Listing,
    /// Whether it was in service in the period before.
    State,
}

use Trait::{Bus, Cost, Limits, Listing, State};

/// The most telling first. Those that are alike in all keep their order, even if their number changes.
const LIKENESSES: [&[Trait]; 8] = [
    &[Bus, Limits, Cost, Listing, State],
    &[Bus, Limits, Listing, State],
    &[Bus, Limits, Cost, State],
    &[Bus, Limits, State],
    &[Bus, Cost, Listing, State],
    &[Bus, Listing, State],
    &[Limits, Cost, Listing, State],
    &[Limits, Listing, State],
];

impl Inputs {
    /// That of each generator, in the inputs of `then`, for a cycle from `start`.
    pub(crate) fn origins(&self, then: &Self, start: Timestamp) -> Vec<Origin> {
        let [old, new] = [then, self].map(|it| it.grid.case());
        if Arc::ptr_eq(&self.grid, &then.grid) || old == new {
            return (0..new.generators.len()).map(Origin::Row).collect();
        }
        let renumbering = new.renumbering(old);
        let [were, are] = [then, self].map(|it| it.catalogue.of(Part::Generators));
        let (mut rows, mut is_found) = (
            vec![None; new.generators.len()],
            vec![false; old.generators.len()],
        );
        for (row, is_found) in is_found.iter_mut().enumerate() {
            let moved = renumbering.apply(&were.identity(row + 1));
            if let Some(at) = moved
                .and_then(|it| are.find(&it))
                .filter(|&it| rows[it].is_none())
            {
                (rows[at], *is_found) = (Some(row), true);
            }
        }
        let traits = [
            then.traits(&renumbering, start),
            self.traits(&Renumbering::default(), start),
        ];
        for (rank, likeness) in LIKENESSES.iter().enumerate() {
            let mut groups = BTreeMap::<_, [Vec<usize>; 2]>::new();
            let old = (0..is_found.len())
                .filter(|&it| !is_found[it])
                .map(|it| (0, it));
            let new = (0..rows.len())
                .filter(|&it| rows[it].is_none())
                .map(|it| (1, it));
            for (side, row) in old.chain(new) {
                let key =
                    Vec::from_iter(likeness.iter().map(|&it| &traits[side][row][it as usize]));
                groups.entry(key).or_default()[side].push(row);
            }
            for [old, new] in groups
                .values()
                .filter(|[old, new]| rank == 0 || old.len() == new.len())
            {
                for (&old, &new) in old.iter().zip(new) {
                    (rows[new], is_found[old]) = (Some(old), true);
                }
            }
        }
        let has_lost_one = (old.generators.iter().zip(is_found)).any(|it| it.0.in_service && !it.1);
        let other = if has_lost_one {
            Origin::Unknown
        } else {
            Origin::New
        };
        (rows.into_iter().map(|it| it.map_or(other, Origin::Row))).collect()
    }

    /// Each generator's, in the order of [`Trait`].
    fn traits(&self, renumbering: &Renumbering, start: Timestamp) -> Vec<[String; 5]> {
        let case = self.grid.case();
        let mut all = Vec::from_iter(case.generators.iter().map(|it| {
            [
                format!("{:?}", renumbering.number(case.buses[it.bus].id)),
                format!("{:?}", [it.p_min, it.p_max, it.q_min, it.q_max]),
                format!("{:?}", it.cost),
                String::new(),
                it.in_service.to_string(),
            ]
        }));
        for unit in &self.units {
            all[unit.named.row][Listing as usize] = unit.mention().says;
        }
        for row in self.out(Part::Generators, start - PERIOD) {
            all[row][State as usize] = false.to_string();
        }
        all
    }

    /// All of `units.csv` that [`Self::origins`] goes by.
    pub(crate) fn listings(&self) -> Vec<(usize, String)> {
        (self
            .units
            .iter()
            .map(|it| (it.named.row, it.mention().says)))
        .collect()
    }

    /// Refuses a case after which nothing would say where a generator's ramp starts.
    pub(super) fn check_ramps_kept(&self, before: &Self, start: Timestamp) -> Result<(), String> {
        if !(self.has_ramps() && before.has_ramps()) {
            return Ok(());
        }
        let origins = self.origins(before, start);
        let mut ramps = self.rules(start, &Earlier::default()).ramps.into_iter();
        match ramps.find(|it| it.before_mw.is_none() && origins[it.generator] == Origin::Unknown) {
            Some(ramp) => Err(format!(
                "{CASE}: generator {} has a ramp, and nothing shows which of the last case's it is: \
                 give its output in {METER}, dated in the period before {start}",
                ramp.generator + 1
            )),
            None => Ok(()),
        }
    }
}
