//! The only way to a [`Certified`](crate::Certified) summary. Whatever it is given is a claim until proved here.
//!
//! A period goes from a [`Draft`] to a [`ProvenSheet`] (the physics), and with its facets to a
//! [`ProvenPeriod`] (the geometry). [`Checker::certify`] then joins the periods (the energy).

mod certify;
mod draft;

use grid::{Complex, Day};
use num_complex::Complex32;
use summary::Digest;

use crate::evidence::Page;
use crate::flows::{Flows, LANES};
use crate::outer::Bounder;
use crate::packed::Packed;
use crate::physics::{Model, Prover};
use crate::spool::Blob;
use crate::{Corner, Decoder, Edge, Facet, Frame, Rejected, Sheet, Spool, Witness};
pub use certify::least_use;
pub use draft::Draft;

/// A nudge up to this size, in MVA, fits within the 1 kVA by which any exchange may miss.
pub const FREE_NUDGE_MVA: f64 = 8e-4;
/// A tolerance may be this share of the largest planned exchange at most.
const MOST_TOLERANCE: f64 = 0.01;

/// A draft whose every blend keeps the network's limits.
#[derive(Clone, Debug)]
pub struct ProvenSheet {
    period: usize,
    figures: grid::Period,
    inputs: Digest,
    draft: Draft,
    sheet: Sheet,
    gains: Vec<[f64; 2]>,
    /// Each witness's, for one end of the band or both.
    outputs: Vec<Vec<Vec<Complex32>>>,
}

/// A proven period. It stays valid for any period of any day that has the same inputs.
#[derive(Clone, Debug)]
pub struct ProvenPeriod {
    inputs: Digest,
    frame: Frame,
    page: Blob,
    facets: Vec<Facet>,
    outer: Vec<[f64; 3]>,
    /// The least and most share of the pattern gained at each pole.
    gains: Vec<[f64; 2]>,
    least_use: f64,
    nudge_mva: f64,
}

/// The plan's power flow at the middle of the band.
#[derive(Clone, Copy, Debug)]
pub struct Planned {
    /// In MVA. Where the flow has no solution, it leaves out the losses.
    pub exchange: Complex,
    pub is_feasible: bool,
}

/// Checks claims about one day. Threads share it, each with a [`Prover`] of its own.
pub struct Checker<'a> {
    day: &'a Day,
    model: Model<'a>,
    bounder: Bounder<'a>,
    plans: Vec<Planned>,
    /// For each period, a hash of all that its proof depends on.
    inputs: Vec<Digest>,
    spool: Spool,
}

impl ProvenSheet {
    pub fn sheet(&self) -> &Sheet {
        &self.sheet
    }
}

impl ProvenPeriod {
    pub fn frame(&self) -> &Frame {
        &self.frame
    }
}

impl<'a> Checker<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Rejected> {
        let efficiencies: Vec<f64> = day.stores.iter().map(|store| store.efficiency).collect();
        let lasting = postcard::to_stdvec(&(&day.network, day.band, &day.devices, efficiencies));
        let lasting = Digest::of(&lasting.expect("a vector accepts any bytes"));
        let mut flows = Flows::new(day, day.middle_voltage());
        let (mut plans, mut inputs) = (Vec::new(), Vec::new());
        for first in (0..day.periods).step_by(LANES) {
            let batch: Vec<_> = (first..day.periods.min(first + LANES))
                .map(|at| day.period(at))
                .collect();
            inputs.extend(batch.iter().map(|period| fingerprint(lasting, period)));
            let cases: Vec<_> = batch.iter().map(|it| (it, &it.plan[..])).collect();
            for ((period, exchange), worst) in batch
                .iter()
                .zip(flows.solve(&cases))
                .zip(flows.worst_limits())
            {
                let lossless = -period.fixed.iter().chain(&period.plan).sum::<Complex>();
                plans.push(Planned {
                    exchange: exchange.unwrap_or(lossless * day.network.base_mva),
                    is_feasible: exchange.is_some() && worst.amount < 0.0,
                });
            }
        }
        let (model, bounder) = (Model::new(day)?, Bounder::new(day)?);
        Ok(Self {
            day,
            model,
            bounder,
            plans,
            inputs,
            spool: Spool::default(),
        })
    }

    /// Sends each period's evidence there as soon as it is proved.
    pub fn spooling_to(self, spool: Spool) -> Self {
        Self { spool, ..self }
    }

    pub fn model(&self) -> &Model<'a> {
        &self.model
    }

    pub fn planned(&self, period: usize) -> Planned {
        self.plans[period]
    }

    /// The largest nudge that a summary may declare as its tolerance, in MVA.
    pub fn most_nudge_mva(&self) -> f64 {
        let peak = self
            .plans
            .iter()
            .map(|plan| plan.exchange.norm())
            .fold(0.0, f64::max);
        FREE_NUDGE_MVA.max(MOST_TOLERANCE * peak)
    }

    /// Whether a period proved earlier holds for this period too.
    pub fn still_holds(&self, period: usize, proven: &ProvenPeriod) -> bool {
        proven.inputs == self.inputs[period] && proven.nudge_mva <= self.most_nudge_mva()
    }

    /// Proves the network's limits over every cell of a draft.
    pub fn prove(
        &self,
        prover: &mut Prover,
        period: usize,
        draft: Draft,
    ) -> Result<ProvenSheet, Rejected> {
        let (day, figures) = (self.day, self.day.period(period));
        if !(draft.is_well_formed(day) && draft.frame.fits(day, &figures)) {
            return Err(Rejected::period(
                period,
                "its witnesses don't fit the area's devices",
            ));
        }
        let mut decoder = Decoder::new(day, &figures, &draft.frame);
        let decode = |witness: &Witness| {
            let ranges = decoder.ranges(witness.role);
            witness.ends.iter().map(|end| ranges.decode(end)).collect()
        };
        let outputs: Vec<_> = draft.witnesses.iter().map(decode).collect();
        let faces: Vec<[usize; 3]> = draft
            .triangles
            .iter()
            .map(|face| face.map(usize::from))
            .collect();
        let poles: Vec<usize> = draft.poles.iter().map(|&pole| pole.into()).collect();
        let used = draft.used();
        let slots: Vec<_> = used
            .iter()
            .map(|&slot| (slot, at_ends(&outputs, slot)))
            .collect();
        let proof = prover.prove(&figures, &slots, &faces, &poles);
        let proof = proof.map_err(|cause| Rejected::period(period, cause))?;

        let edge = |j: usize, k: usize| {
            let edge = proof.edge(j, k);
            Edge::new(edge.bend, edge.error_mva)
        };
        let mut corners = vec![Corner::default(); draft.witnesses.len()];
        for slot in used {
            let (witness, vertex) = (&draft.witnesses[slot], proof.vertex(slot));
            corners[slot] = Corner {
                exchange: vertex
                    .exchange
                    .map(|exchange| exchange + witness.nudge_mva()),
                error: vertex.error_mva,
                share: (1.0 - vertex.pull) * witness.role.energy_use(),
                pull: vertex.pull,
                to_poles: [0, 1].map(|side| match poles.get(side) {
                    Some(&pole) if pole != slot => edge(slot, pole),
                    _ => Edge::default(),
                }),
            };
        }
        let sides = |&[a, b, c]: &[usize; 3]| [edge(b, c), edge(c, a), edge(a, b)];
        let sheet = Sheet {
            corners,
            triangles: draft.triangles.clone(),
            poles: draft.poles.clone(),
            sides: faces.iter().map(sides).collect(),
        };
        let gains = draft.poles.iter().map(|&pole| {
            let gains = (decoder.leeway()).gains(draft.witnesses[usize::from(pole)].role);
            gains.map(|gain| gain * (1.0 - sheet.corners[usize::from(pole)].pull))
        });
        Ok(ProvenSheet {
            period,
            inputs: self.inputs[period],
            gains: gains.collect(),
            figures,
            draft,
            sheet,
            outputs,
        })
    }

    /// Checks a period's facets against its cells, and works out its outer bound from the hints.
    pub fn bound(&self, proven: ProvenSheet, facets: Vec<Facet>) -> Result<ProvenPeriod, Rejected> {
        let ProvenSheet {
            period,
            figures,
            inputs,
            draft,
            sheet,
            gains,
            outputs,
        } = proven;
        sheet
            .supports(&facets)
            .map_err(|cause| Rejected::period(period, cause))?;
        let least_use = least_use(&facets).ok_or(Rejected::period(period, "its set is empty"))?;
        let nudges = draft
            .witnesses
            .iter()
            .map(|witness| witness.nudge_mva().norm());
        let nudge_mva = nudges.fold(0.0, f64::max);
        let hinted = draft
            .hints
            .iter()
            .map(|(slot, hint)| (hint, at_ends(&outputs, usize::from(*slot))[hint.end]));
        let outer = (self.bounder).facets(&figures, &hinted.collect::<Vec<_>>(), nudge_mva);
        let witnesses = Packed::new(&draft.witnesses);
        let is_firm = self.day.forecast_error.solar > 0.0;
        let firm_powers = if is_firm { figures.p_max } else { Vec::new() };
        let page = Page {
            firm_powers: firm_powers.iter().map(|&power| power as f32).collect(),
            frame: draft.frame,
            witnesses,
            sheet,
            hints: draft.hints,
        };
        Ok(ProvenPeriod {
            inputs,
            page: page.store(&self.spool),
            frame: page.frame,
            facets,
            outer,
            gains,
            least_use,
            nudge_mva,
        })
    }
}

/// A witness's outputs at the low and the high end of the band.
fn at_ends(outputs: &[Vec<Vec<Complex32>>], slot: usize) -> [&[Complex32]; 2] {
    let ends = &outputs[slot];
    [&ends[0], &ends[ends.len() - 1]]
}

fn fingerprint(lasting: Digest, period: &grid::Period) -> Digest {
    let mut bytes = lasting.0.to_vec();
    bytes.extend(
        period
            .fixed
            .iter()
            .flat_map(|power| [power.re, power.im])
            .flat_map(f64::to_le_bytes),
    );
    for numbers in [&period.uncertainty, &period.p_min, &period.p_max] {
        bytes.extend(numbers.iter().flat_map(|number| number.to_le_bytes()));
    }
    Digest::of(&bytes)
}
