//! Step 6: how far the true solution is from a blend.
//!
//! Inside the tube, the deviation obeys linear equations whose coefficients are known to within the
//! gains. So it is the sum of one deviation for each term, one for rounding and one for forecast
//! error. A sweep carries each as a signed centre and a radius.

mod below;
mod between;
mod feedback;
mod mesh;
mod responses;
mod ring;
mod sources;
mod strand;
mod sum;
mod sweep;
#[cfg(test)]
mod tests;
mod zones;

use grid::lanes::{F32s, dispatch, prelude::*};

use super::lanes::LANES;
use super::model::Model;
use super::terms::Terms;
use super::tube::{Scene, Tube, Widths};
pub use feedback::Single;
use feedback::Unit;
use sources::{DOUBT, FIRM, GAP, Group, NOISE, Sources, only};
pub use sum::Discs;
use sum::Span;
pub use sweep::Deviations;
use sweep::Sweeper;
use zones::Zones;

/// The lane of the unit, beside [`NOISE`] and [`DOUBT`].
const UNIT: usize = 0;
/// With a stronger unit, the edges get a second sweep that has each node's own voltages.
const STRONG_UNIT: f32 = 0.07;
/// Responses behind a mesh get more such sweeps, until about this share is left of what the unit overstates.
const LEFT_OVER: f32 = 0.05;
const MOST_SWEEPS: usize = 6;

/// Call `begin`, `follow` for each group, and `strays`.
#[derive(Clone, Debug, Default)]
pub struct Follower {
    /// What rounding and the misfits do to every blend, and what forecast error does.
    pub noise: Single,
    pub doubt: Single,
    /// What is left of that while the plants keep within their firm power.
    pub firm_doubt: Single,
    /// The most that forecast error lowers and raises the real part of the interface's flow, and
    /// then its imaginary part.
    pub drift: [[f32; 2]; 2],
    /// The most that two states' squared voltages differ by, if those that move l differ by 1.
    pub contraction: f32,
    /// The group at hand.
    pub found: Deviations,
    unit: Unit,
    zones: Zones,
    sweeper: Sweeper,
    given: Vec<Span>,
    /// Over the vertices, and over the edges: the most of [`Deviations::strays`].
    most: [Vec<F32s>; 2],
    /// The same for rounding, for forecast error, and for any blend's gaps as a whole.
    steady: Vec<f32>,
    of_doubt: Vec<f32>,
    of_gaps: Vec<f32>,
}

impl Follower {
    /// Finds what all blends have alike. `None` unless the equations contract in the tube.
    pub fn begin(&mut self, scene: Scene, tube: &Tube) -> Option<()> {
        let (model, noise) = (scene.model, |size: f32| {
            F32s(only(NOISE).0.map(|it| it * size))
        });
        let [fall, rise] = scene.witnesses.misfits;
        self.sweeper.responses.misfit = (fall.max(rise) + tube.rounded) * model.round_up();
        let mut sweep = |kind, [in_trunk, in_laterals]: [Span; 2], found: &mut Deviations| {
            self.given.clear();
            self.given.resize(model.rows.len(), in_trunk);
            self.given.resize(model.nodes(), in_laterals);
            if kind == 0 {
                self.zones.give(model, &mut self.given);
            }
            let (group, given, top) = (None, Some(&self.given[..]), [noise(tube.rounded); 2]);
            self.sweeper.run(
                &Sources {
                    model,
                    tube,
                    kind,
                    group,
                    given,
                    reads_currents: kind == 0,
                    reads_doubts: false,
                    top,
                },
                found,
            );
            found.top.lane(NOISE).1.is_finite()
        };
        // Two solutions differ by less than their own greatest difference, so there is only one.
        // The noise makes up for the leaks.
        let is_finite = sweep(1, [[only(NOISE); 2]; 2], &mut self.found);
        self.contraction =
            self.found.reach[0].0[NOISE].max(self.found.reach[1].0[NOISE]) * model.round_up();
        (is_finite && self.contraction < 1.0).then_some(())?;
        self.drift = drift(&self.found, self.contraction, model.round_up());
        (self.drift.as_flattened().iter().all(|it| it.is_finite())).then_some(())?;

        // The laterals' misfits move their own losses alone. The trunk's join the reach.
        let [fall, mut rise] =
            (scene.witnesses.lateral_misfits).map(|it| noise(it * model.round_up()));
        rise.0[UNIT] = 1.0;
        sweep(0, [[F32s::ZERO, only(UNIT)], [fall, rise]], &mut self.found);
        self.unit.take(&self.found, UNIT, model.round_up())?;
        self.zones
            .take(&self.found, &tube.clusters, model.round_up());
        let misfits = scene
            .witnesses
            .misfits
            .map(|it| noise(it * model.round_up()));
        dispatch!(simd => self.unit.close(simd, &mut self.found, 0..model.nodes(), &misfits));
        self.unit.gather(&tube.clusters);
        self.noise.take(&self.found, NOISE);
        self.doubt.take(&self.found, DOUBT);
        self.firm_doubt.take(&self.found, FIRM);
        // A root's fall is against the voltage that the states took as given.
        let noise = |strays: &F32s| strays.0[NOISE] + scene.witnesses.any_misfits()[0];
        self.steady = self.found.strays(model, |it| it).map(noise).collect();
        self.of_doubt = self
            .found
            .strays(model, |it| it)
            .map(|it| it.0[DOUBT])
            .collect();
        self.of_gaps.clear();
        self.of_gaps
            .extend(self.found.strays(model, |it| it).map(|it| it.0[GAP]));
        // So is the rise. The reach has the trunk's misfit, but not the laterals'.
        self.steady[1] += scene.witnesses.lateral_misfits[1];
        self.most = [(); 2].map(|()| vec![F32s::ZERO; self.steady.len()]);
        self.is_finite().then_some(())
    }

    /// After [`Self::begin`], how many sweeps with each node's own voltages are worth their time.
    pub fn sweeps(&self, tube: &Tube) -> usize {
        if !tube.couplings.reaches_a_mesh {
            return 1;
        }
        let feedback = self.unit.resistance();
        let left = std::iter::successors(Some(1.0), |it| Some(it * feedback));
        left.take(MOST_SWEEPS)
            .take_while(|&it| it > LEFT_OVER)
            .count()
    }

    /// After [`Self::begin`], follows forecast error again with each node's own voltages. The unit
    /// counts a mesh's root's swing once for the fall and once for the rise.
    pub fn refine_doubt(&mut self, model: &Model, tube: &Tube) -> Option<()> {
        std::mem::swap(&mut self.given, &mut self.found.voltages);
        let sources = Sources {
            model,
            tube,
            kind: 0,
            group: None,
            given: Some(&self.given),
            reads_currents: true,
            reads_doubts: true,
            top: Span::default(),
        };
        self.sweeper.run(&sources, &mut self.found);
        self.doubt.take(&self.found, DOUBT);
        self.firm_doubt.take(&self.found, FIRM);
        for (place, strays) in self.found.strays(model, |it| it).enumerate() {
            self.of_doubt[place] = self.of_doubt[place].min(strays.0[DOUBT]);
            self.of_gaps[place] = self.of_gaps[place].min(strays.0[GAP]);
        }
        self.is_finite().then_some(())
    }

    /// Leaves a group's deviations in [`Self::found`]. `None` if they overflow.
    pub fn follow(
        &mut self,
        (scene, tube): (Scene, &Tube),
        terms: &Terms,
        group: usize,
        is_thorough: bool,
    ) -> Option<()> {
        if !scene.model.responders.is_empty() {
            let (responses, of_edges) = (
                &mut self.sweeper.responses,
                group >= scene.witnesses.batches(),
            );
            dispatch!(simd => responses.find_gaps(simd, (scene, tube), terms.witnesses(group), (of_edges, false)));
        }
        self.sweep_group((scene, tube), terms, group, is_thorough)
    }

    /// After [`Self::follow`] for some vertices: discs that hold what they add at the interface anywhere in the band. A knee
    /// near an end of it needs as large a term as one in the middle, but its gap never comes to that.
    pub fn peaks(&mut self, within: (Scene, &Tube), terms: &Terms, group: usize) -> Option<Discs> {
        let (mut found, responses) = (self.found.top, &mut self.sweeper.responses);
        dispatch!(simd => responses.find_gaps(simd, within, terms.witnesses(group), (false, true)));
        self.sweep_group(within, terms, group, true)?;
        let with_peaks = self.found.top;
        // The rest of the term has the weight τ, so it may be missing.
        self.sweeper.responses.leave_out_gaps();
        self.sweep_group(within, terms, group, true)?;
        for lane in 0..LANES {
            let ((centre, radius), rest) = (with_peaks.lane(lane), self.found.top.lane(lane));
            let radius = (radius + rest.0.l1_norm() + rest.1) * within.0.model.round_up();
            if radius < found.radius.0[lane] {
                found.centre.set_lane(lane, centre);
                found.radius.0[lane] = radius;
            }
        }
        Some(found)
    }

    /// Narrower [`Self::strays`]. Many edges' gaps come to far more than any blend's, so this takes those as a whole.
    pub fn narrowed(&mut self, (scene, tube): (Scene, &Tube), terms: &Terms) -> Option<Widths> {
        let mut strays = self.totals();
        self.sweeper.responses.leave_out_gaps();
        self.most.iter_mut().for_each(|it| it.fill(F32s::ZERO));
        for group in 0..terms.groups() {
            self.sweep_group((scene, tube), terms, group, false)?;
        }
        for (steady, gaps) in self.steady.iter_mut().zip(&self.of_gaps) {
            *steady += gaps;
        }
        strays.meet(&self.totals());
        strays.if_any_tube_could_hold(scene.model)
    }

    fn sweep_group(
        &mut self,
        (scene, tube): (Scene, &Tube),
        terms: &Terms,
        group: usize,
        is_thorough: bool,
    ) -> Option<()> {
        let (model, of_edges) = (scene.model, group >= scene.witnesses.batches());
        // In the middle of the band, the interface's squared voltage is below its blend.
        let dip = if of_edges {
            0.0
        } else {
            (0.25 * (model.day.band[1] - model.day.band[0]).powi(2)) as f32
        };
        let least_dip = if model.is_split() { 0.0 } else { dip };
        let reaches_a_mesh = tube.couplings.reaches_a_mesh;
        let is_twice =
            is_thorough || reaches_a_mesh || of_edges && self.unit.strength() > STRONG_UNIT;
        let tries_zones = is_twice && !is_thorough && !reaches_a_mesh && self.zones.may_close();
        let sources = Sources {
            reads_currents: !is_twice || tries_zones,
            reads_doubts: false,
            model,
            tube,
            kind: 0,
            group: Some(Group::new(terms, group)),
            given: None,
            top: [dip * model.round_up(), -least_dip / model.round_up()].map(F32s::splat),
        };
        self.sweeper.run(&sources, &mut self.found);
        let leaders = || tube.clusters.list.iter().map(|it| it.leader as usize);
        let is_closed = tries_zones
            && dispatch!(simd => self.zones.close(simd, &mut self.found, &tube.clusters));
        if !is_closed {
            dispatch!(simd => self.unit.close(simd, &mut self.found, leaders(), &[F32s::ZERO; 2]));
        }
        if is_twice && !is_closed {
            tube.clusters.spread(&mut self.found.voltages);
            for left in (0..self.sweeps(tube)).rev() {
                std::mem::swap(&mut self.given, &mut self.found.voltages);
                let given = Some(&self.given[..]);
                self.sweeper.run(
                    &Sources {
                        given,
                        reads_currents: left == 0,
                        ..sources
                    },
                    &mut self.found,
                );
            }
            dispatch!(simd => tube.clusters.gather(&mut self.found.voltages, #[inline(always)] |most, own| {
                most[0].store(most[0].load(simd).max(own[0].load(simd)));
                most[1].store(most[1].load(simd).max(own[1].load(simd)));
            }));
        }

        let found = self.found.strays(model, |it| tube.clusters.leader(it));
        for (most, found) in self.most[usize::from(of_edges)].iter_mut().zip(found) {
            *most = F32s(std::array::from_fn(|lane| most.0[lane].max(found.0[lane])));
        }
        self.is_finite().then_some(())
    }

    /// Any flow that isn't finite reaches the interface.
    fn is_finite(&self) -> bool {
        let top = (0..LANES).map(|lane| self.found.top.lane(lane));
        top.map(|(centre, radius)| centre.l1_norm() + radius)
            .sum::<f32>()
            .is_finite()
    }

    /// How far any blend strays, once every group is followed. `None` if that is above every tube.
    pub fn strays(&self, model: &Model) -> Option<Widths> {
        self.totals().if_any_tube_could_hold(model)
    }

    fn totals(&self) -> Widths {
        let most =
            |kind: usize, place: usize| self.most[kind][place].0.into_iter().fold(0.0, f32::max);
        // The vertices' weights sum to 1, and the edges' to less than a half.
        let total = |place: usize| {
            1.001
                * (self.steady[place]
                    + self.of_doubt[place]
                    + most(0, place)
                    + 0.5 * most(1, place))
        };
        Widths {
            fall: total(0),
            rise: total(1),
            meshes: (2..self.steady.len())
                .step_by(2)
                .map(|it| [total(it), total(it + 1)])
                .collect(),
        }
    }
}

/// From the sweep between two states, here one with forecast error and one without. Their squared
/// voltages differ by what that error does at first, over what the contraction leaves.
fn drift(found: &Deviations, contraction: f32, round_up: f32) -> [[f32; 2]; 2] {
    let apart = found.reach[0].0[DOUBT].max(found.reach[1].0[DOUBT]) / (1.0 - contraction);
    ways(found, apart, round_up)
}

/// What such a sweep found at the interface, with so many times the unit that it had.
fn ways(found: &Deviations, apart: f32, round_up: f32) -> [[f32; 2]; 2] {
    let (top, top_widths) = (&found.top, &found.top_widths);
    [0, 1].map(|part| {
        let [(own, spread), (unit, unit_spread)] = [DOUBT, NOISE].map(|lane| {
            let (centre, radius) = top.lane(lane);
            let spread = top_widths[part].0[lane].min(radius);
            ([centre.re, centre.im][part], spread)
        });
        let spread = spread + apart * (unit.abs() + unit_spread);
        let spread = spread * round_up + own.abs() * (round_up - 1.0);
        [spread - own, spread + own]
    })
}
