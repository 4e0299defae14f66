//! A proven period as bytes, so that the program that proved it needn't do so again after a restart.
//!
//! Unlike evidence, a receipt is believed. So it is for the same build alone, and its keeper must guard it
//! with a checksum. Like any carried period, it then counts only where [`Checker::carry`](super::Checker::carry)
//! finds the same inputs.

use std::path::Path;

use grid::Complex;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::ProvenPeriod;
use super::outer::Outer;
use crate::energy::{Gains, PerPole};
use crate::evidence::Page;
use crate::outer::Curbed;
use crate::spool::Saved;
use crate::{Facet, Frame, Patterns};

/// What the checker found of a period, beyond its page.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    inputs: Digest,
    /// All periods share them, so they are stored apart.
    patterns: Digest,
    play: Vec<f32>,
    is_firm: bool,
    page: Saved,
    facets: Vec<([f64; 4], PerPole)>,
    outer: Vec<[f64; 3]>,
    curbed: Vec<(usize, [f32; 2])>,
    gains: Vec<Gains>,
    least_use: f64,
    nudge_mva: f64,
    tolerance_mva: Option<f64>,
    miss: Option<summary::Miss>,
}

impl ProvenPeriod {
    /// It refers to the file that its page is in. `None` if that page is lost.
    pub fn receipt(&self) -> Option<Receipt> {
        let facet = |it: &Facet| ([it.normal.re, it.normal.im, it.slope, it.bound], it.poles);
        Some(Receipt {
            inputs: self.inputs,
            patterns: digest(&self.frame.patterns),
            play: self.frame.play.to_vec(),
            is_firm: self.is_firm,
            page: self.page.referred_to()?,
            facets: self.facets.iter().map(facet).collect(),
            outer: self.outer.facets.clone(),
            curbed: Vec::from_iter(self.outer.curbed.iter().map(|it| (it.device, it.powers))),
            gains: self.gains.clone(),
            least_use: self.least_use,
            nudge_mva: self.nudge_mva,
            tolerance_mva: self.tolerance_mva,
            miss: self.miss,
        })
    }
}

impl Receipt {
    /// `None` unless it was proved with these `patterns`, and its page is in `folder` with the hash that it had.
    pub fn redeem(self, patterns: &Patterns, folder: &Path) -> Option<ProvenPeriod> {
        let page = self.page.open(Some(folder)).ok()?;
        (self.patterns == digest(patterns) && page.is_intact()).then_some(())?;
        let facet = |([p, q, slope, bound], poles): ([f64; 4], _)| Facet {
            normal: Complex::new(p, q),
            slope,
            poles,
            bound,
        };
        let curbed = |(device, powers)| Curbed { device, powers };
        Some(ProvenPeriod {
            inputs: self.inputs,
            frame: Frame {
                patterns: patterns.clone(),
                play: self.play.into(),
                ..Page::load(&page)?.frame
            },
            is_firm: self.is_firm,
            page,
            wiring: Default::default(),
            facets: self.facets.into_iter().map(facet).collect(),
            outer: Outer {
                facets: self.outer,
                curbed: self.curbed.into_iter().map(curbed).collect(),
            },
            gains: self.gains,
            least_use: self.least_use,
            nudge_mva: self.nudge_mva,
            tolerance_mva: self.tolerance_mva,
            miss: self.miss,
        })
    }
}

fn digest(patterns: &Patterns) -> Digest {
    let energies = Vec::from_iter(patterns.iter().flatten().map(|it| it.to_le_bytes()));
    Digest::of(energies.as_flattened())
}
