//! Solves for the responses along the branches, where they damp a deviation that a bound on magnitudes would magnify.
//!
//! A row's y_F is A + B y_w, where B is the slope of all that responds at it or below. If A alone makes the step s, then
//! y_w = κ (y_p + s), and the row passes on C (y_p + s) more. `docs/internals/responses.md` derives κ and C.

use grid::{Complex, narrow, widen};
use num_complex::Complex32;

use super::Gain;
use super::responses::ResponseGain;
use crate::physics::lanes::{FORMULA_ROUNDING, refill};
use crate::physics::model::{Model, Part, Row};

/// Below this, 1/κ is too near a runaway for its rounding to be small.
const LEAST_STIFFNESS: f64 = 0.5;

/// A box.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slope {
    pub centre: Complex32,
    pub half_widths: [f32; 2],
}

impl Slope {
    fn new([low, high]: [Complex; 2]) -> Self {
        let (centre, half) = (narrow(0.5 * (high + low)), narrow(0.5 * (high - low)));
        let rounded = FORMULA_ROUNDING * (centre.l1_norm() + half.l1_norm());
        let half_widths = [half.re + rounded, half.im + rounded];
        Self {
            centre,
            half_widths,
        }
    }

    /// The greatest size of each part.
    #[inline(always)]
    pub fn most(&self) -> [f32; 2] {
        let [re, im] = self.half_widths;
        [self.centre.re.abs() + re, self.centre.im.abs() + im]
    }
}

/// What a row's y_w comes from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Above {
    /// A branch's row, which takes C into its own B.
    Branch,
    /// A mesh's row, whose y_w must be given. Its root takes C, unless that is in a mesh too.
    Mesh,
    /// It is the interface's, or a regulator holds it.
    Nothing,
}

#[derive(Clone, Copy, Debug)]
pub struct Coupling {
    /// B, C, and the most of |C|.
    pub own: Slope,
    pub passed: Slope,
    pub size: f32,
    /// The least and the most κ, with 1 between them.
    pub damping: [f32; 2],
    /// The most that each part of A counts in the same part of what the row passes on.
    pub kept: [f32; 2],
    pub above: Above,
}

#[derive(Clone, Debug, Default)]
pub struct Couplings {
    /// For each row. It is empty if nothing responds.
    rows: Vec<Option<Coupling>>,
    /// The corners of each row's B.
    below: Vec<Option<[Complex; 2]>>,
    /// For each mesh whose root takes them into its B: each C that reaches one of its rows, with that row.
    behind: Vec<Vec<(usize, Slope)>>,
    pub reaches_a_mesh: bool,
}

impl Couplings {
    #[inline(always)]
    pub fn of(&self, node: usize) -> Option<&Coupling> {
        self.rows.get(node)?.as_ref()
    }

    #[inline(always)]
    pub fn behind(&self, mesh: usize) -> &[(usize, Slope)] {
        self.behind.get(mesh).map_or(&[], |it| it)
    }

    /// The `gains` are those between any two states of the tube. `None` if a voltage might run away.
    pub fn find(
        &mut self,
        model: &Model,
        responses: &[ResponseGain],
        gains: &[Gain],
    ) -> Option<()> {
        if responses.is_empty() {
            return Some(());
        }
        refill(&mut self.rows, model.rows.len());
        refill(&mut self.below, model.rows.len());
        self.behind.resize(model.meshes.len(), Vec::new());
        self.behind.iter_mut().for_each(Vec::clear);
        for (it, gain) in model.responders.iter().zip(responses) {
            self.below[it.row] = Some(gain.per_square);
        }
        let first_meshed = model.axes.len() * crate::physics::lanes::LANES;
        for part in &model.parts {
            let Part::Branches(indices) = part else {
                continue;
            };
            for index in indices.clone().rev() {
                let Some(own) = self.below[index] else {
                    continue;
                };
                let (row, parent) = (&model.rows[index], model.rows[index].parent as usize);
                let above = match index == 0 || row.play.is_some() {
                    true => Above::Nothing,
                    false if model.rows[parent].place as usize >= first_meshed => Above::Mesh,
                    false => Above::Branch,
                };
                let (coupling, [low, high]) = couple((row, &gains[index]), own, above)?;
                let taker = match above {
                    Above::Branch => Some(parent),
                    Above::Nothing => None,
                    Above::Mesh => {
                        let mesh = model.meshes.partition_point(|it| it.rows.end <= parent);
                        let root = model.meshes[mesh].root;
                        ((model.rows[root].place as usize) < first_meshed).then(|| {
                            self.behind[mesh].push((parent, coupling.passed));
                            root
                        })
                    }
                };
                if let Some(taker) = taker {
                    // Each split busbar has its own share of the interface's y_w, so their slopes don't cancel.
                    let [low, high] = match taker == 0 && model.is_split() {
                        true => [
                            Complex::new(low.re.min(0.0), low.im.min(0.0)),
                            Complex::new(high.re.max(0.0), high.im.max(0.0)),
                        ],
                        false => [low, high],
                    };
                    let sum = self.below[taker].get_or_insert_default();
                    *sum = [sum[0] + low, sum[1] + high];
                }
                self.reaches_a_mesh |= above == Above::Mesh;
                self.rows[index] = Some(coupling);
            }
        }
        Some(())
    }
}

/// With it come the corners of C. For each γ, κ and C are ratios of linear functions of B, so their extremes are at its corners.
fn couple(
    (row, gain): (&Row, &Gain),
    own: [Complex; 2],
    above: Above,
) -> Option<(Coupling, [Complex; 2])> {
    let (z, [low, high], rounding) = (widen(row.z.value), own, f64::from(FORMULA_ROUNDING));
    let size = Complex::new(high.re.max(-low.re), high.im.max(-low.im))
        .norm_sqr()
        .sqrt();
    let ([along, across], widths) = (gain.centre.map(f64::from), gain.half_widths.map(f64::from));
    let (in_disc, far) = (
        size * f64::from(gain.per_flow),
        Complex::new(f64::MAX, f64::MAX),
    );
    let (mut damping, mut passed) = ([1.0_f64; 2], [far, -far]);
    for b in [
        low,
        high,
        Complex::new(low.re, high.im),
        Complex::new(high.re, low.im),
    ] {
        let turned = widen(row.axis).conj() * b;
        let middle = turned.re * along + turned.im * across;
        let half = turned.re.abs() * widths[0] + turned.im.abs() * widths[1];
        for loss in [(middle - half).max(-in_disc), (middle + half).min(in_disc)] {
            let stiffness = match above {
                Above::Nothing => 1.0,
                _ => 1.0 - 2.0 * (z * b).re - f64::from(row.bow) * loss,
            };
            let kappa = (stiffness > LEAST_STIFFNESS).then(|| stiffness.recip())?;
            let c = (b - z.conj() * loss) * kappa;
            damping = [damping[0].min(kappa), damping[1].max(kappa)];
            passed = [
                Complex::new(passed[0].re.min(c.re), passed[0].im.min(c.im)),
                Complex::new(passed[1].re.max(c.re), passed[1].im.max(c.im)),
            ];
        }
    }
    // The row's own figures are off by a few units, and so is all that they add.
    let lost = f64::from(row.z.size) * in_disc;
    let off = rounding * f64::from(row.z.size) * (2.0 * size + lost);
    let blur =
        Complex::new(1.0, 1.0) * (2.0 * off * (size + lost) + rounding * lost + 1e-12 * size);
    let corners = [passed[0] - blur, passed[1] + blur];
    let kept = |part: fn(Complex) -> f64, factor: f64| {
        let [a, b] = corners.map(|it| (1.0 + factor * part(it)).abs());
        ((a.max(b) + off) as f32).next_up()
    };
    let passed = Slope::new(corners);
    let [re, im] = passed.most();
    let coupling = Coupling {
        own: Slope::new(own),
        passed,
        size: (re * re + im * im).sqrt(),
        damping: [
            ((damping[0] * (1.0 - off)) as f32).next_down(),
            ((damping[1] * (1.0 + off)) as f32).next_up(),
        ],
        kept: [kept(|it| it.re, 2.0 * z.re), kept(|it| it.im, -2.0 * z.im)],
        above,
    };
    Some((coupling, corners))
}
