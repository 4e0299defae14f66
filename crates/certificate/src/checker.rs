//! The only way to a [`Certified`] summary. Whatever it is given is a claim until proved here.
//!
//! A period goes from a [`Draft`] to a [`ProvenSheet`] (the physics), and with its facets to a
//! [`ProvenPeriod`] (the geometry). [`Checker::certify`] then joins the periods (the energy).

use std::collections::BTreeSet;

use grid::{Complex, Day};
use num_complex::Complex32;
use summary::{Digest, Facets, JsonFormat, Quality, Summary};

use crate::energy::{BANKED, CHARGE, COLUMNS, FILLED, RELEASE, USE, Weights};
use crate::evidence::Page;
use crate::flows::{Flows, LANES};
use crate::outer::{Bounder, Hint};
use crate::physics::{CENTRE, Model, Prover};
use crate::polygon::Polygon;
use crate::spool::Blob;
use crate::witness::Packed;
use crate::{
    Certified, Corner, Decoder, Edge, Evidence, Facet, Frame, Rejected, Role, Sheet, Spool, Witness,
};

/// A nudge up to this size, in MVA, fits within the 1 kVA by which any exchange may miss.
pub const FREE_NUDGE_MVA: f64 = 8e-4;
/// A tolerance may be this share of the largest planned exchange at most.
const MOST_TOLERANCE: f64 = 0.01;

/// One period's witnesses and how they join.
#[derive(Clone, Debug)]
pub struct Draft {
    pub frame: Frame,
    /// The first is the centre: it uses no energy, and has slack on every limit.
    pub witnesses: Vec<Witness>,
    pub triangles: Vec<[u8; 3]>,
    pub poles: Vec<u8>,
    /// For the outer bound, each with the witness at which it was found.
    pub hints: Vec<(u8, Hint)>,
}

/// A draft whose every blend keeps the network's limits.
#[derive(Clone, Debug)]
pub struct ProvenSheet {
    period: usize,
    inputs: Digest,
    draft: Draft,
    sheet: Sheet,
    gains: Vec<[f64; 2]>,
    /// Each witness's, at each end of the band.
    outputs: Vec<[Vec<Complex32>; 2]>,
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
            for (lane, period) in batch.iter().enumerate() {
                flows.load(lane, period, &period.plan);
                inputs.push(fingerprint(lasting, period));
            }
            for ((period, exchange), worst) in
                batch.iter().zip(flows.solve()).zip(flows.worst_limits())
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
        proven.inputs == self.inputs[period]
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
        let outputs: Vec<_> = draft
            .witnesses
            .iter()
            .map(|witness| decoder.outputs(witness))
            .collect();
        let faces: Vec<[usize; 3]> = draft
            .triangles
            .iter()
            .map(|face| face.map(usize::from))
            .collect();
        let poles: Vec<usize> = draft.poles.iter().map(|&pole| pole.into()).collect();
        let used: BTreeSet<usize> = [&[CENTRE], faces.as_flattened(), &poles]
            .concat()
            .into_iter()
            .collect();
        let slots: Vec<_> = used
            .iter()
            .map(|&slot| (slot, outputs[slot].each_ref().map(|end| &end[..])))
            .collect();
        prover.begin(period);
        let proof = prover
            .solve(&slots)
            .and_then(|()| prover.prove(&faces, &poles));
        let proof = proof.map_err(|cause| Rejected::period(period, cause))?;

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
            };
        }
        let edges = draft.edges().into_iter().map(|[j, k]| {
            let edge = proof.edge(j.into(), k.into());
            ([j, k], Edge::new(edge.bend, edge.error_mva))
        });
        let sheet = Sheet {
            corners,
            triangles: draft.triangles.clone(),
            poles: draft.poles.clone(),
            edges: edges.collect(),
        };
        let gains = draft.poles.iter().map(|&pole| {
            let gains = draft
                .frame
                .gains(day, &figures, draft.witnesses[usize::from(pole)].role);
            gains.map(|gain| gain * (1.0 - sheet.corners[usize::from(pole)].pull))
        });
        Ok(ProvenSheet {
            period,
            inputs: self.inputs[period],
            gains: gains.collect(),
            draft,
            sheet,
            outputs,
        })
    }

    /// Checks a period's facets against its cells, and works out its outer bound from the hints.
    pub fn bound(&self, proven: ProvenSheet, facets: Vec<Facet>) -> Result<ProvenPeriod, Rejected> {
        let ProvenSheet {
            period,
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
            .map(|(slot, hint)| (hint, &outputs[usize::from(*slot)][hint.end][..]));
        let outer = self.bounder.facets(period, &hinted.collect::<Vec<_>>());
        let witnesses = Packed::new(&draft.witnesses);
        let is_firm = self.day.forecast_error.solar > 0.0;
        let firm_powers = is_firm
            .then(|| self.day.period(period).p_max)
            .unwrap_or_default();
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

    /// Joins the day's periods with the links that keep the stores within their limits.
    pub fn certify(
        &self,
        quality: Quality,
        periods: &[ProvenPeriod],
    ) -> Result<Certified, Rejected> {
        let day = self.day;
        if periods.len() != day.periods {
            return Err(Rejected::Differs("it covers other periods"));
        }
        for (index, proven) in periods.iter().enumerate() {
            if !self.still_holds(index, proven) || proven.gains.len() != periods[0].gains.len() {
                return Err(Rejected::period(index, "it was proved for other inputs"));
            }
            if proven.nudge_mva > self.most_nudge_mva() {
                return Err(Rejected::period(
                    index,
                    "its tolerance is over 1% of the largest planned exchange",
                ));
            }
        }
        let frames: Vec<&Frame> = periods.iter().map(ProvenPeriod::frame).collect();
        let weights = Weights::new(day, &frames)?;
        let least: Vec<f64> = periods.iter().map(|proven| proven.least_use).collect();
        let publish = |(index, proven): (usize, &ProvenPeriod)| {
            let most_use = weights.most_use(index, &least).ok_or(Rejected::Overdrawn)?;
            Ok(self.publish(index, proven, most_use))
        };
        let poles: Vec<_> = periods
            .iter()
            .filter_map(|proven| proven.gains[..].try_into().ok())
            .collect();
        let summary = Summary {
            format: JsonFormat,
            area: day.area.clone(),
            quality,
            interface_voltage_pu: day.band,
            periods: periods
                .iter()
                .enumerate()
                .map(publish)
                .collect::<Result<_, Rejected>>()?,
            links: weights.links(&poles),
        };
        summary.validate()?;
        let evidence = Evidence {
            summary: Digest::of(&summary.encode()),
            devices: day
                .devices
                .iter()
                .map(|device| (device.id.clone(), device.store))
                .collect(),
            pages: periods.iter().map(|proven| proven.page.clone()).collect(),
        };
        Ok(Certified { summary, evidence })
    }

    fn publish(&self, index: usize, proven: &ProvenPeriod, most_use: f64) -> summary::Period {
        let columns = if proven.gains.is_empty() {
            &COLUMNS[..=USE]
        } else {
            &COLUMNS
        };
        let mut facets = Facets::new(columns.len());
        for facet in proven.facets.iter().chain([&Facet::GROUND]) {
            facets.push(&facet.row()[..columns.len()], facet.bound);
        }
        let mut limit = |terms: &[usize], sign: f64, bound: f64| {
            let mut row = [0.0; COLUMNS.len()];
            terms.iter().for_each(|&column| row[column] = sign);
            if terms[0] < columns.len() {
                facets.push(&row[..columns.len()], bound);
            }
        };
        limit(&[USE], 1.0, 1.0);
        limit(&[CHARGE, RELEASE], 1.0, 1.0);
        limit(&[FILLED], 1.0, 1.0);
        for column in [CHARGE, RELEASE, BANKED, FILLED] {
            limit(&[column], -1.0, 0.0);
        }

        let reach = slice(&proven.facets, most_use);
        let outer = Polygon::within(
            proven
                .outer
                .iter()
                .map(|&[p, q, bound]| (Complex::new(p, q), bound)),
        );
        let error_mva = outer
            .0
            .iter()
            .map(|&corner| reach.distance(corner))
            .fold(0.0, f64::max);
        let plan = self.plans[index].exchange;
        summary::Period {
            start: self.day.time(index),
            plan: [plan.re, plan.im].map(|part| (part as f32).into()),
            columns: columns.iter().map(|&name| name.into()).collect(),
            facets,
            outer: Facets::from_values(2, proven.outer.concat()),
            error_mva: (error_mva as f32).next_up().into(),
            tolerance_mva: (proven.nudge_mva > FREE_NUDGE_MVA).then_some(proven.nudge_mva),
        }
    }
}

impl Draft {
    /// Every pair of witnesses that share a cell, the lower first, in order.
    fn edges(&self) -> Vec<[u8; 2]> {
        let mut edges = Vec::new();
        for triangle in &self.triangles {
            let cell = [&triangle[..], &self.poles].concat();
            for (place, &j) in cell.iter().enumerate() {
                edges.extend(cell[..place].iter().map(|&k| [j.min(k), j.max(k)]));
            }
        }
        edges.sort_unstable();
        edges.dedup();
        edges
    }

    fn is_well_formed(&self, day: &Day) -> bool {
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
        let poles: Vec<_> = self.poles.iter().map(role).collect();
        role(&0) == Some(Role::Share(0.0))
            && self.witnesses.iter().all(is_whole)
            && self.triangles.iter().all(is_triangle)
            && self
                .hints
                .iter()
                .all(|(slot, hint)| role(slot).is_some() && hint.end < 2)
            && match poles[..] {
                [Some(Role::Pole(0.0..=1.0)), Some(Role::Pole(-1.0..=0.0))] => {
                    self.poles[0] != self.poles[1]
                }
                _ => poles.is_empty(),
            }
    }
}

fn fingerprint(lasting: Digest, period: &grid::Period) -> Digest {
    let fixed = period.fixed.iter().flat_map(|power| [&power.re, &power.im]);
    let mut bytes = lasting.0.to_vec();
    for number in fixed
        .chain(&period.uncertainty)
        .chain(&period.p_min)
        .chain(&period.p_max)
    {
        bytes.extend(number.to_le_bytes());
    }
    Digest::of(&bytes)
}

/// The exchanges that the facets allow at one `energy_use`, with neither pole in play.
pub fn slice(facets: &[Facet], energy_use: f64) -> Polygon {
    Polygon::within(facets.iter().map(|facet| facet.side(energy_use)))
}

/// An `energy_use` whose slice isn't empty, and hardly more than the least such.
pub fn least_use(facets: &[Facet]) -> Option<f64> {
    let is_enough = |energy_use| !slice(facets, energy_use).0.is_empty();
    if is_enough(0.0) {
        return Some(0.0);
    }
    let (mut low, mut high) = (0.0, 1.0);
    for _ in 0..20 {
        let middle = f64::midpoint(low, high);
        *(if is_enough(middle) {
            &mut high
        } else {
            &mut low
        }) = middle;
    }
    is_enough(high).then_some(high)
}
