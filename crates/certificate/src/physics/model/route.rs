//! Most of a street grid's steps serve its currents, and a proof watches few of those.

use super::junctions::Junctions;
use super::outline::{Outline, Reading};
use super::steps::Steps;

/// An outline's sweep and its junctions, with only what its buses, its root and some terminals need.
#[derive(Clone, Debug)]
pub struct Route {
    pub steps: Steps,
    pub junctions: Option<Junctions>,
}

impl Route {
    pub fn new(outline: &Outline, terminals: impl Iterator<Item = usize>) -> Self {
        let mut wanted = vec![false; outline.sweep.slots];
        wanted[..=outline.kept].fill(true);
        wanted[outline.sweep.interface] = true;
        for terminal in terminals {
            wanted[match outline.readings[terminal] {
                Reading::Slot(slot) => slot,
                Reading::Strand(strand, _) => outline.strands[strand].across,
            }] = true;
        }
        Self {
            junctions: outline
                .junctions
                .as_ref()
                .map(|it| it.pruned(wanted.clone())),
            steps: outline.sweep.pruned(&mut wanted),
        }
    }
}
