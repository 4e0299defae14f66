//! Chooses the sectors and their lines, and pulls the witnesses until all are lawful.

use grid::Limit;

use super::Prover;
use super::inputs::{Fit, SLICES};
use super::limits::Trial;
use super::plan::{Patch, pulled};
use super::rim::round_the_rim;
use super::tree::Tree;
use crate::physics::CENTRE;

/// A sector's slices and rounds.
const USUAL: (u8, u8) = (1, 3);
/// If its members' mean pull is over this, lines that lean so far towards the centre are tried too.
const FAR_PULL: f64 = 0.1;
const LEANS: [f64; 2] = [0.3, 0.6];
/// The weight of the poles in that mean.
const POLE_COST: f64 = 0.1;
/// A witness that is pulled further than this is judged again from this share of its pull.
const EASED_PULL: f64 = 0.03;
const EASED_SHARE: f64 = 0.6;
/// A centre that has no room under its own lines gets these slices and rounds in turn.
const EFFORTS: [(u8, u8); 2] = [(2, 4), (8, 12)];

/// Some witnesses that share their lines, with the centre and the poles.
struct Sector {
    /// Its own witnesses, and then the poles.
    members: Vec<usize>,
    own: usize,
    /// The best lines so far, and the pull that they need of each member.
    best: Option<(Patch, Vec<f64>)>,
}

/// What proves the limits.
pub struct Pulled {
    /// By slot.
    pub pulls: Vec<f64>,
    pub sectors: Vec<Patch>,
}

impl Sector {
    /// Lines for its own witnesses, once they `lean` so far towards the centre.
    fn patch(&self, lean: f64, (slices, rounds): (u8, u8)) -> Patch {
        let own = &self.members[..self.own];
        let mut guides = Vec::from_iter(own.iter().map(|&slot| pulled(slot, lean)));
        if own.is_empty() || lean == 1.0 {
            guides = vec![pulled(CENTRE, 0.0)];
        }
        let points = [CENTRE].iter().chain(own).map(|&it| it as u16);
        Patch {
            points: points.collect(),
            guides,
            fit: Fit::Limits,
            slices,
            rounds,
        }
    }

    /// What some pulls of its members take from the set and from the stores' value.
    fn cost(&self, pulls: &[f64]) -> f64 {
        let mean = |pulls: &[f64]| pulls.iter().sum::<f64>() / pulls.len().max(1) as f64;
        mean(&pulls[..self.own]) + POLE_COST * mean(&pulls[self.own..])
    }

    fn best_cost(&self) -> f64 {
        (self.best.as_ref()).map_or(f64::INFINITY, |it| self.cost(&it.1))
    }
}

/// Neighbouring faces, in about equal numbers.
fn divide(faces: &[Vec<usize>], poles: &[usize]) -> Vec<Sector> {
    let order = round_the_rim(faces);
    let count = order.len().clamp(1, SLICES);
    let sector = |index: usize| {
        let own = &order[index * order.len() / count..(index + 1) * order.len() / count];
        let mut members = Vec::from_iter(own.iter().flat_map(|&it| &faces[it]).copied());
        members.retain(|it| *it != CENTRE && !poles.contains(it));
        members.sort_unstable();
        members.dedup();
        Sector {
            own: members.len(),
            members: [&members, poles].concat(),
            best: None,
        }
    };
    (0..count).map(sector).collect()
}

impl Prover {
    /// Every witness gets at least the `least` pull. The error names a limit that leaves the centre no room, if one does.
    pub(super) fn pull(
        &mut self,
        (tree, band): (&Tree, [f64; 2]),
        (faces, poles): (&[Vec<usize>], &[usize]),
        least: &[f64],
    ) -> Result<Pulled, Option<Limit>> {
        let mut sectors = divide(faces, poles);
        let mut tries = vec![(vec![0.0], USUAL, f64::INFINITY)];
        if sectors.iter().any(|it| it.own > 0) {
            tries.push((LEANS.to_vec(), USUAL, FAR_PULL));
            tries.push((vec![1.0], USUAL, f64::INFINITY));
        }
        tries.extend(EFFORTS.map(|effort| (vec![1.0], effort, f64::INFINITY)));
        let mut refusal = None;
        for (leans, effort, enough) in tries {
            let open = (0..sectors.len()).filter(|&it| sectors[it].best_cost() >= enough);
            let open = open.flat_map(|it| leans.iter().map(move |&lean| (it, lean)));
            let patches =
                Vec::from_iter(open.map(|(it, lean)| (it, sectors[it].patch(lean, effort))));
            let trials = patches.iter().map(|(index, patch)| {
                let slots = [CENTRE].iter().chain(&sectors[*index].members);
                let points = slots.map(|&it| pulled(it, least[it])).collect();
                Trial { patch, points }
            });
            let verdicts = self.judge(tree, band, &Vec::from_iter(trials));
            for ((index, patch), verdict) in patches.into_iter().zip(verdicts) {
                let sector = &mut sectors[index];
                match verdict {
                    Ok(further) => {
                        let pairs = sector.members.iter().zip(&further[1..]);
                        let pulls =
                            Vec::from_iter(pairs.map(|(&it, pull)| onwards(least[it], *pull)));
                        if sector.cost(&pulls) < sector.best_cost() {
                            sector.best = Some((patch, pulls));
                        }
                    }
                    Err(limit) => refusal = limit,
                }
            }
        }
        let proven = sectors.into_iter().map(|it| Some((it.members, it.best?)));
        let mut proven: Vec<_> = proven.collect::<Option<_>>().ok_or(refusal)?;
        self.ease((tree, band), &mut proven, least);
        Ok(Pulled {
            pulls: most_pulls(&proven, least),
            sectors: proven.into_iter().map(|it| it.1.0).collect(),
        })
    }

    /// A long chord overstates a pull. So each witness that is pulled far is judged again from part of the way.
    fn ease(&mut self, (tree, band): (&Tree, [f64; 2]), sectors: &mut [Proven], least: &[f64]) {
        let most = most_pulls(sectors, least);
        let start =
            Vec::from_iter(
                (0..most.len()).map(|it| match most[it] - least[it] > EASED_PULL {
                    true => least[it] + EASED_SHARE * (most[it] - least[it]),
                    false => most[it],
                }),
            );
        let open = |(members, (_, pulls)): &Proven| {
            Vec::from_iter((0..members.len()).filter(|&it| pulls[it] > start[members[it]]))
        };
        // Even a sector with none open keeps its lanes, so that the lines needn't be fitted again.
        let open = Vec::from_iter(sectors.iter().map(open).enumerate());
        if open.iter().all(|it| it.1.is_empty()) {
            return;
        }
        let trials = open.iter().map(|(index, places)| {
            let (members, (patch, _)) = &sectors[*index];
            let own = places
                .iter()
                .map(|&it| pulled(members[it], start[members[it]]));
            let points = [pulled(CENTRE, 0.0)].into_iter().chain(own).collect();
            Trial { patch, points }
        });
        let verdicts = self.judge(tree, band, &Vec::from_iter(trials));
        for ((index, places), further) in open.into_iter().zip(verdicts) {
            let (members, (_, pulls)) = &mut sectors[index];
            for (place, &further) in places.into_iter().zip(further.iter().flatten().skip(1)) {
                pulls[place] = pulls[place].min(onwards(start[members[place]], further));
            }
        }
    }
}

/// A sector's members, its lines, and the pull that those need of each.
type Proven = (Vec<usize>, (Patch, Vec<f64>));

/// Every sector has the centre, so a witness that is lawful in one stays so when another pulls it further.
fn most_pulls(sectors: &[Proven], least: &[f64]) -> Vec<f64> {
    let mut most = least.to_vec();
    for (members, (_, pulls)) in sectors {
        for (&slot, &pull) in members.iter().zip(pulls) {
            most[slot] = most[slot].max(pull);
        }
    }
    most
}

/// One pull after another.
fn onwards(first: f64, further: f64) -> f64 {
    (first + (1.0 - first) * further).min(1.0)
}
