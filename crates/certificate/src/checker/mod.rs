//! The only way to a [`Certified`](crate::Certified) summary. Whatever it is given is a claim until proved here.
//!
//! On its [`Stage`], a period goes from a [`Draft`] to a [`ProvenTriangulation`] (the physics), and with its
//! facets to a [`ProvenPeriod`] (the geometry). [`Checker::certify`] then joins the periods (the energy).

mod certify;
mod draft;
pub(crate) mod firm;
mod interface;
mod miss;
mod outer;
mod plan;
mod receipt;
mod stage;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use grid::Day;
use summary::Digest;
use verifier::Budget;

use crate::energy::Gains;
use crate::evidence::Page;
use crate::outer::{Bounds, CHARGE_NOISE, Curbed, StoredHint, curbed};
use crate::packed::Packed;
use crate::physics::Model;
use crate::spool::Blob;
use crate::{Facet, Frame, Rejected, Spool};
pub use certify::least_use;
pub(crate) use certify::rows;
pub use draft::Draft;
use outer::Outer;
pub(crate) use outer::hinted_outputs;
pub use plan::{KnownPlans, Planned};
pub(crate) use plan::{most_nudge_mva, plans};
pub use receipt::Receipt;
pub use stage::{ProvenTriangulation, Stage};

/// A nudge up to this size, in MVA, fits within the 1 kVA by which any exchange may miss.
pub const FREE_NUDGE_MVA: f64 = 8e-4;

/// A proven period. [`Checker::carry`] takes it to any period of any day that has the same inputs.
#[derive(Clone, Debug)]
pub struct ProvenPeriod {
    inputs: Digest,
    frame: Frame,
    is_firm: bool,
    page: Blob,
    /// The stored wiring of its day and its hash, if that was written while it was part of a summary.
    wiring: Arc<OnceLock<([u8; 32], Blob)>>,
    facets: Vec<Facet>,
    outer: Outer,
    /// For each pole.
    gains: Vec<Gains>,
    least_use: f64,
    nudge_mva: f64,
    tolerance_mva: Option<f64>,
    miss: Option<summary::Miss>,
}

/// Checks claims about one day. Threads share it, each with a prover of its own.
pub struct Checker<'a> {
    day: &'a Day,
    /// What the outer bound is of.
    uncut: Cow<'a, Day>,
    model: Model<'a>,
    bounder: Box<dyn Bounds + 'a>,
    /// By period.
    curbed: Vec<Vec<Curbed>>,
    plans: Vec<Planned>,
    /// Empty if no limit on the exchange is ever within reach.
    band_rooms: Vec<OnceLock<[[f64; 2]; 2]>>,
    /// For each period, a hash of all that its proof depends on.
    inputs: Vec<Digest>,
    /// Each period's [`Day::band_bend`], with its plants free and held firm. A coarse summary leaves those to the full one.
    bends: Vec<[OnceLock<Option<[f64; 2]>>; 2]>,
    /// For each period, whether its plants are held firm.
    firm: Vec<bool>,
    spool: Spool,
}

impl ProvenPeriod {
    pub fn frame(&self) -> &Frame {
        &self.frame
    }

    /// As in [`period_inputs`].
    pub fn inputs(&self) -> Digest {
        self.inputs
    }
}

/// For each period, a hash of all that its proof depends on.
pub fn period_inputs(day: &Day) -> Vec<Digest> {
    let efficiencies = day.stores.iter().flat_map(|it| it.efficiency.to_le_bytes());
    let efficiencies = Digest::of(&Vec::from_iter(efficiencies));
    let input = |figures| Digest::of([efficiencies.0, figures].as_flattened());
    day.period_digests().into_iter().map(input).collect()
}

impl<'a> Checker<'a> {
    pub fn new(day: &'a Day, bounder: impl Bounds + 'a) -> Result<Self, Rejected> {
        Self::after(day, bounder, &mut KnownPlans::default())
    }

    /// The same, with no power flow for a plan that is `known`. Those then become this day's.
    pub fn after(
        day: &'a Day,
        bounder: impl Bounds + 'a,
        known: &mut KnownPlans,
    ) -> Result<Self, Rejected> {
        Ok(Self {
            day,
            uncut: day.uncut(),
            model: Model::new(day)?,
            bounder: Box::new(bounder),
            curbed: curbed(day, CHARGE_NOISE),
            plans: known.move_to(day),
            band_rooms: vec![
                OnceLock::new();
                day.periods * usize::from(day.may_ever_near_exchange_limit())
            ],
            inputs: period_inputs(day),
            bends: vec![Default::default(); day.periods],
            firm: vec![false; day.periods],
            spool: Spool::default(),
        })
    }

    /// Sends each period's evidence there as soon as it is proved.
    pub fn spooling_to(self, spool: Spool) -> Self {
        Self { spool, ..self }
    }

    /// With a `budget`, its provers use a model of [last resort](Model::as_last_resort).
    pub fn appealing(mut self, budget: Option<Budget>) -> Self {
        if let Some(budget) = budget {
            self.model = self.model.as_last_resort(budget);
        }
        self
    }

    pub fn spool(&self) -> &Spool {
        &self.spool
    }

    pub fn day(&self) -> &'a Day {
        self.day
    }

    pub fn model(&self) -> &Model<'a> {
        &self.model
    }

    pub fn planned(&self, period: usize) -> Planned {
        self.plans[period]
    }

    /// The largest nudge that a summary may have, in MVA: the free one, and the largest tolerance.
    pub fn most_nudge_mva(&self) -> f64 {
        most_nudge_mva(&self.plans)
    }

    /// Whether the proof of an earlier period holds for this period too.
    pub fn proof_holds(&self, period: usize, proven: &ProvenPeriod) -> bool {
        proven.inputs == self.inputs[period] && proven.nudge_mva <= self.most_nudge_mva()
    }

    /// Checks a period's facets against its cells, and works out its outer bound from the hints.
    pub fn bound(
        &self,
        proven: ProvenTriangulation,
        facets: Vec<Facet>,
    ) -> Result<ProvenPeriod, Rejected> {
        let (cut, nudge_mva) = (self.cut(&proven, &facets), proven.draft.nudge_mva());
        if self.inputs.get(proven.period) != Some(&proven.inputs) {
            return Err(Rejected::Foreign("triangulation"));
        }
        let bend = &self.bends[proven.period][usize::from(proven.is_firm)];
        let bend = *bend.get_or_init(|| self.day.band_bend(&proven.figures));
        let (tolerance_mva, miss) = (proven.tolerance_mva(), miss::miss(self.day, &proven, bend));
        let ProvenTriangulation {
            period,
            figures,
            inputs,
            frame,
            mut draft,
            triangulation,
            is_firm,
            gains,
            hinted,
            ..
        } = proven;
        triangulation
            .supports(&facets)
            .map_err(|cause| Rejected::period(period, cause))?;
        let least_use =
            least_use(&triangulation, &cut).ok_or(Rejected::period(period, "its set is empty"))?;
        // So `check` finds the same bound from the evidence.
        for (_, hint) in &mut draft.hints {
            *hint = StoredHint::new(hint).read();
        }
        // The outer bound is of all that the plants could give.
        let is_cut = matches!(self.uncut, Cow::Owned(_)) || !self.day.caps(period).is_empty();
        let unheld = (is_firm || is_cut).then(|| self.uncut.period(period));
        let (stated, hints) = (
            unheld.as_ref().unwrap_or(&figures),
            (&draft.hints[..], &hinted[..]),
        );
        let outer = self.outer(period, stated, hints, (&cut, nudge_mva));
        let witnesses = Packed::new(&draft.witnesses);
        let page = Page {
            proved_powers: proved_powers(self.day, &figures),
            frame,
            witnesses,
            triangulation,
            hints: draft.hints,
        };
        Ok(ProvenPeriod {
            inputs,
            page: page.store(&self.spool),
            wiring: Arc::default(),
            frame: page.frame,
            is_firm,
            facets: cut,
            outer,
            gains,
            least_use,
            nudge_mva,
            tolerance_mva,
            miss,
        })
    }
}

pub(crate) fn proved_powers(day: &Day, figures: &grid::Period) -> Vec<f32> {
    let least = day.stores.iter().map(|it| &figures.p_min[it.device]);
    let powers = figures.p_max.iter().chain(least);
    powers.map(|&power| power as f32).collect()
}
