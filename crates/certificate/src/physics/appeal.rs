//! Where forecast error leaves a centre no room by this prover's bounds, the verifier's sharper ones may find some.
//!
//! The limits that it misses are then waived here, and only guide the pulls. The proof stands only if the verifier
//! confirms every limit for the pulled witnesses. The tube and the exchange are still this prover's.

use std::sync::OnceLock;

use grid::{Day, Period, widen};
use num_complex::Complex32;
use verifier::{Appeal, Budget, Cells, Witness};

use super::skeleton::Skeleton;
use super::{CENTRE, Claim, Outputs, Proof, Prover, Unproven, enclose};

/// The room that the centre is taken to have at a waived limit, in turn, as a share of what it misses that by.
const ROOMS: [f32; 5] = [1.0, 0.25, 0.06, 0.015, 0.001];
/// The verifier gains nothing inside a mesh, and takes minutes on a large one.
const MOST_LOOPS: usize = 50;
/// The visits of one try: in any network, and for each bus. A large area can then afford only a few witnesses.
const VISITS_OF_A_TRY: [usize; 2] = [2_000_000, 3_500];
/// A day gets so many such tries beyond one for each period, and at most so many visits. Five million take about a second.
const SPARE_TRIES: usize = 5;
const MOST_VISITS: usize = 150_000_000;
/// What this prover's own work on an appeal counts as, at each bus, beyond one visit for each witness.
const OWN_VISITS: usize = 100;
/// The verifier visits each bus at least so often for each edge.
const EDGE_VISITS: usize = 12;

fn visits_of_a_try(day: &Day) -> usize {
    VISITS_OF_A_TRY[0].max(VISITS_OF_A_TRY[1] * day.network.buses.len())
}

/// For a day's appeals, and as much again for the check of its summary.
pub fn budget(day: &Day) -> Budget {
    let each = visits_of_a_try(day);
    let all = MOST_VISITS.min(each * (day.periods + SPARE_TRIES));
    Budget::new(all, each.min(all))
}

/// What the provers of one day share.
#[derive(Debug)]
pub struct Appeals {
    verifier: OnceLock<Option<Appeal>>,
    pub budget: Budget,
}

impl Appeals {
    pub fn new(day: &Day, budget: Budget) -> Self {
        let is_meshed = day.network.branches.len() >= day.network.buses.len() + MOST_LOOPS;
        Self {
            verifier: if is_meshed {
                None.into()
            } else {
                OnceLock::new()
            },
            budget,
        }
    }
}

impl Prover<'_> {
    /// [`Self::prove`] for the period with this `index`. In a model of [last resort](super::Model::as_last_resort), it may appeal.
    pub fn prove_period<const N: usize>(
        &mut self,
        (index, period): (usize, &Period),
        outputs: Outputs,
        (faces, poles): (&[[usize; N]], &[usize]),
    ) -> Result<Proof, Unproven> {
        match self.prove(period, outputs, faces, poles) {
            Err(refusal @ Unproven::Centre { .. }) => self
                .appeal((index, period), outputs, (faces, poles))
                .ok_or(refusal),
            found => found,
        }
    }

    fn appeal<const N: usize>(
        &mut self,
        period: (usize, &Period),
        outputs: Outputs,
        (faces, poles): (&[[usize; N]], &[usize]),
    ) -> Option<Proof> {
        let (model, day) = (self.model, self.model.day);
        let Appeals { verifier, budget } = model.appeal.as_deref()?;
        model.compares(period.1).is_none().then_some(())?;
        (!budget.is_spent() && !matches!(verifier.get(), Some(None))).then_some(())?;
        let skeleton = &Skeleton::new(faces, poles);
        let buses = day.network.buses.len();
        (EDGE_VISITS * skeleton.edges.len() * buses <= visits_of_a_try(day)).then_some(())?;
        budget.spend((OWN_VISITS + skeleton.vertices.len()) * buses);
        let claim = Claim {
            model,
            period: period.1,
            skeleton,
            is_thorough: false,
        };
        // Naming the limit that was missed has spoilt the states.
        (enclose(&mut self.space, claim, outputs, &|slot| {
            self.least_pulls[slot]
        })
        .ok()?)
        .then_some(())?;
        let is_lone = skeleton.vertices == [CENTRE];
        let triangles = faces
            .iter()
            .filter(|_| !is_lone)
            .map(|it| it[..].try_into().ok());
        let triangles: Vec<[usize; 3]> = triangles.collect::<Option<_>>()?;
        let mut given = |slot: usize| {
            [0, 1].map(|end| {
                let mut own = vec![Complex32::ZERO; day.devices.len()];
                outputs(slot, end, &mut own);
                own
            })
        };
        let centre = given(CENTRE);
        for &room in &ROOMS[..if is_lone { 1 } else { ROOMS.len() }] {
            let mut judge = self.space.judge.clone();
            judge.waive(room)?;
            let odds = judge.odds(
                (skeleton, &self.space.witnesses),
                &self.space.tube.watchlist,
            );
            let odds = odds.ok()?.ok()?;
            let proof = Proof::new(
                model,
                skeleton,
                &self.space.exchanges(model, skeleton),
                &odds,
            )
            .with_pulls(|slot| self.least_pulls[slot]);
            let witness = |(slot, place): (usize, &Option<usize>)| {
                let slot = place.map_or(CENTRE, |_| slot);
                let (own, pull) = (given(slot), proof.vertex(slot).pull);
                let pulled = |(&own, &central)| widen(own) * (1.0 - pull) + widen(central) * pull;
                Witness {
                    outputs: [0, 1]
                        .map(|end| own[end].iter().zip(&centre[end]).map(pulled).collect()),
                    energy_use: 0.0,
                    nudge_mva: Default::default(),
                }
            };
            let cells = Cells {
                witnesses: skeleton.places.iter().enumerate().map(witness).collect(),
                triangles: triangles.clone(),
                poles: poles.to_vec(),
            };
            let appeal = verifier.get_or_init(|| Appeal::new(day).ok()).as_ref()?;
            if appeal.confirm(day, period, &cells, budget).is_ok() {
                return Some(proof);
            }
        }
        None
    }
}
