//! Step 4: what a blend of states misses the equations by, and what forecast error adds.
//!
//! That is a sum of *terms*, each with a weight. At the share t of the way up the band, τ is 4t(1 - t).
//!
//! | term | weight |
//! | --- | --- |
//! | an edge's, at each end of the band | λ_j λ_k (1 - t), and λ_j λ_k t |
//! | a vertex's | τ λ_k |
//! | a witness's forecast error, of the loads with the dead bands, and of the plants | λ_k |
//! | the misfits | 1 |

use grid::Complex;

use super::Blends;
use super::gains::Ranges;
use super::state::State;
use crate::numbers::{Disc, Interval, Region, max, min, up};

/// What joins the equations, for each bus.
#[derive(Clone)]
pub struct Term {
    /// V, by which it lowers the row's l.
    pub variances: Vec<Interval>,
    /// What it adds to the flow that the bus injects.
    pub flows: Vec<Region>,
    /// What it adds to the step of the squared voltage.
    pub steps: Vec<Interval>,
    /// Whether most of it is radius, so that a loose bound on |Z| would count in full.
    pub is_wide: bool,
}

impl Term {
    pub fn none(buses: usize) -> Self {
        Self {
            is_wide: false,
            variances: vec![Interval::ZERO; buses],
            flows: vec![Region::default(); buses],
            steps: vec![Interval::ZERO; buses],
        }
    }
}

/// The e, w, i and G of a mesh's bus, or a change in them.
#[derive(Clone, Copy)]
struct Meshed([Disc; 4]);

impl Meshed {
    fn of(state: &State, (mesh, place, bus): (usize, usize, usize)) -> Self {
        let [i, g] = state.currents[mesh][place];
        Self([state.f[bus].into(), state.w[bus].into(), i, g])
    }

    fn less(self, other: Self) -> Self {
        Self(std::array::from_fn(|part| self.0[part] - other.0[part]))
    }

    /// The quadratic form that is 0 in every state.
    fn q(self) -> Disc {
        let [e, w, i, g] = self.0;
        e.conj() * i - w * (g - i)
    }
}

impl Blends<'_> {
    pub fn edge_terms(&self, [j, k]: [usize; 2], ranges: &[Ranges]) -> [Term; 2] {
        let (one, other) = (&self.states[&j], &self.states[&k]);
        let mut terms = [(); 2].map(|()| Term::none(ranges.len()));
        for (bus, ranges) in ranges.iter().enumerate() {
            let variances = [0, 1].map(|end| {
                let w = Interval::of(one[end].w[bus]).hull(other[end].w[bus].into());
                w * (one[end].u(bus) - other[end].u(bus)).norm_sqr()
            });
            let rho = ranges.rho();
            let inside =
                up(0.25 * rho * (1.0 + rho) * max(ranges.swings.high, 1.0) * variances[0].high);
            for (term, variance) in terms.iter_mut().zip(variances) {
                term.variances[bus] = variance + Interval::new(0.0, inside);
            }
        }
        for at @ (.., bus) in self.meshed() {
            let changes =
                [0, 1].map(|end| Meshed::of(&one[end], at).less(Meshed::of(&other[end], at)));
            let inside = changes[1].less(changes[0]).q() * Interval::new(0.0, 0.25);
            for (term, change) in terms.iter_mut().zip(changes) {
                term.flows[bus] =
                    ((change.q() - inside) * (Interval::of(1.0) / ranges[bus].w)).into();
            }
        }
        terms
    }

    pub fn vertex_term(&self, k: usize, ranges: &[Ranges]) -> Term {
        let ([low, high], mut term) = (&self.states[&k], Term::none(ranges.len()));
        for (bus, ranges) in ranges.iter().enumerate() {
            let spread = high.w[bus] * (high.u(bus) - low.u(bus)).norm_sqr().high;
            let most = up(0.25 * (1.0 + ranges.rho()) * spread / min(ranges.swings.low, 1.0));
            term.variances[bus] = Interval::new(0.0, most);
        }
        for at @ (.., bus) in self.meshed() {
            let q = Meshed::of(high, at).less(Meshed::of(low, at)).q();
            term.flows[bus] = (q * (Interval::of(0.25) / ranges[bus].w)).into();
        }

        // A busbar's voltage is interpolated, and not its square.
        for &busbar in &self.network.busbars {
            term.steps[busbar] = (self.voltage(1) - self.voltage(0)).squared() * -0.25;
        }
        term
    }

    /// Of the loads, and of the plants. One region round a disc plus a segment would be looser than both.
    ///
    /// What a plant may lack is convex in what it is asked, so a blend lacks at most the blend of these.
    /// The last resort takes the Q that curves move only one way out of each disc, as a segment.
    pub fn error_terms(&self, k: usize) -> [Term; 2] {
        let (radii, one_way) = (&self.period.uncertainty, &self.period.one_way_q);
        if one_way.is_empty() || !self.skeleton.is_last_resort {
            return self.doubts(radii, &self.lacks(k));
        }
        let rest = |(&radius, q): (&f64, &f64)| max((Interval::of(radius) - q.abs()).high, 0.0);
        let radii = Vec::from_iter(radii.iter().zip(one_way).map(rest));
        let [mut loads, plants] = self.doubts(&radii, &self.lacks(k));
        for (bus, &q) in one_way.iter().enumerate().filter(|it| *it.1 != 0.0) {
            // A flow is the conjugate of a power.
            let lengths = Interval::new(min(q, 0.0), max(q, 0.0));
            let moved = Region::segment(Disc::of(-Complex::I), lengths);
            loads.flows[bus] += moved.times(self.network.twists[bus]);
            loads.is_wide = true;
        }
        [loads, plants]
    }

    /// The part of the loads' term that comes of the regulators' dead bands.
    pub fn play_term(&self) -> Term {
        let mut radii = vec![0.0; self.network.len()];
        for (bus, _, radius) in self.day.network.regulated_powers() {
            radii[bus] = up(radii[bus] + radius);
        }
        let [term, _] = self.doubts(&radii, &[]);
        term
    }

    fn doubts(&self, radii: &[f64], lacks: &[Interval]) -> [Term; 2] {
        let [mut loads, mut plants] = [(); 2].map(|()| Term::none(self.network.len()));
        let twists = &self.network.twists;
        for (bus, &radius) in radii.iter().enumerate() {
            loads.flows[bus] = Region::from(Disc::new(Complex::ZERO, radius)).times(twists[bus]);
            loads.is_wide |= radius > 0.0;
        }
        for (step, held) in loads.steps.iter_mut().zip(&self.network.held) {
            *step = held.map_or(*step, |it| it.play);
        }
        for (bus, &lack) in lacks.iter().enumerate() {
            plants.flows[bus] = Region::segment(-Disc::ONE, lack).times(twists[bus]);
            plants.is_wide |= lack.high > lack.low;
        }
        [loads, plants]
    }

    /// By bus, all that a witness's plants may lack. A surplus is a lack below zero.
    pub fn lacks(&self, k: usize) -> Vec<Interval> {
        let asked = |end: usize, device: usize| self.output(k, end, device).re().high;
        let most = (self.day).shortfall_within(self.index, |it| max(asked(0, it), asked(1, it)));
        let least = |bus: usize| self.period.surplus.get(bus).map_or(0.0, |it| -it);
        let lack = |(bus, most)| Interval::new(least(bus), most);
        most.into_iter().enumerate().map(lack).collect()
    }

    pub fn misfit_term(&self) -> Term {
        let mut term = Term::none(self.network.len());
        for (bus, &[balance, step]) in self.misfits.iter().enumerate() {
            term.flows[bus] = Disc::new(Complex::ZERO, balance).into();
            term.steps[bus] = Interval::within(step);
        }
        term
    }

    /// The mesh, the place and the number of each bus in a mesh, but its root.
    pub fn meshed(&self) -> impl Iterator<Item = (usize, usize, usize)> {
        let meshes = self.network.meshes.iter().enumerate();
        meshes.flat_map(|(index, mesh)| mesh.others().map(move |(place, bus)| (index, place, bus)))
    }
}
