//! Takes a period's sketch to a proof, giving up as little of it as the checker needs.

use std::borrow::Cow;
use std::sync::OnceLock;

use certificate::physics::Prover;
use certificate::{
    Accounts, Draft, FREE_NUDGE_MVA, Facet, Frame, ProvenPeriod, ProvenTriangulation, Rejected,
    Triangulation, least_use,
};

use crate::facets::Chosen;
use crate::point::{Point, Scribe};
use crate::sketch::Sketch;
use crate::strain::Strain;
use crate::thin::{self, LEAST_WIDTH, Thin};
use crate::{Error, Run, crescent, facets, retreat};

/// The most of the day's energy that one period may need however it is scheduled.
const MOST_STANDING_USE: f64 = 0.04;
/// A lens that needs more may have this much, since the other choice is a speck or a refusal.
const LENS_STANDING_USE: f64 = 0.08;
/// To avoid a refusal, a period of a short day may need its share of this much, as its last hub does.
const LAST_STANDING_USE: f64 = 0.9;
/// What all periods together may need beyond their own shares.
pub const SPARE_USE: f64 = 0.2;
const SLIGHT_PULL: f64 = 0.001;
const STRAINED_PULL: f64 = 0.05;
/// A sketch that the physics refuses is shrunk by this factor, at most this often.
const SHRINKING: f32 = 0.7;
const MOST_SHRINKS: i32 = 11;

/// Hears of each triangulation that is proved, with its sketch.
pub type Learn<'a> = &'a mut dyn FnMut(&Sketch, &Triangulation);

/// Each period's [price](Drafts::price), once some period has needed its own. Few do.
pub type Prices = OnceLock<Vec<f64>>;

/// The attempts over a run of periods.
pub struct Attempts<'a> {
    pub drafts: Drafts<'a>,
    thin: Thin<'a>,
}

/// Proves sketches as they stand, and keeps account of the energy that they need.
pub struct Drafts<'a> {
    pub run: &'a Run<'a>,
    frames: &'a [Frame],
    prices: &'a Prices,
    pub prover: Prover<'a>,
    /// The share of the day's energy that each period may need, even on plan.
    own_use: f64,
    /// The share of the day's energy that its periods may still need beyond their own shares.
    spare_use: f64,
    /// The most that one period may need, unless its own share is more.
    most_use: f64,
    pub strain: Strain,
    pub lessons: Lessons,
}

/// What the last period with curves needed. Their proofs are slow to fail, so the next starts with that.
#[derive(Clone, Copy, Default)]
pub struct Lessons {
    pub nudge: Option<thin::Precedent>,
    /// How many steps a lens was widened by. It is one more than there are if none would do.
    pub widening: usize,
    /// Its place among the [other centres](Run::other_centres), from the last.
    centre: Option<usize>,
}

/// A period that is ready for the checker to bound.
pub struct Attempt {
    proven: ProvenTriangulation,
    facets: Vec<Facet>,
    /// Within its walls, in MVA².
    pub area: f64,
    /// That area over its diameter, in MVA.
    pub width: f64,
    /// Its diameter before any limit on the exchange cuts it.
    pub length: f64,
    /// How far it lies from the plan, in MVA, or 0 if the network can't carry that.
    pub off_plan: f64,
    /// Whether its set had no inside of its own.
    pub is_nudged: bool,
    /// Whether it compared Q(U) curves, which takes several times as long as all its period's other work.
    pub is_dear: bool,
    /// The standing use that it needs beyond its own share.
    pub spare_use: f64,
}

impl Attempt {
    pub fn triangulation(&self) -> &Triangulation {
        self.proven.triangulation()
    }

    /// Has the checker bound it.
    pub fn bound(self, run: &Run) -> Result<ProvenPeriod, Error> {
        Ok(run.checker.bound(self.proven, self.facets)?)
    }

    /// How far its sketch's boundary was pulled in, on average.
    pub fn boundary_pull(&self, sketch: &Sketch) -> f64 {
        let (Triangulation { corners, poles, .. }, boundary) =
            (self.triangulation(), &sketch.rings[sketch.rings.len() - 1]);
        let corners = corners.iter().rev().skip(poles.len()).take(boundary.len());
        corners.map(|corner| corner.pull).sum::<f64>() / boundary.len() as f64
    }

    /// Whether the proof wanted clearly more room than its witnesses had left.
    pub fn is_pulled(&self) -> bool {
        let Triangulation { corners, poles, .. } = self.triangulation();
        let of_rings = &corners[..corners.len() - poles.len()];
        of_rings.iter().map(|it| it.pull).sum::<f64>() > SLIGHT_PULL * of_rings.len() as f64
    }

    /// Its area, marked down by the share of the day's energy that it takes from other periods.
    pub fn merit(&self) -> f64 {
        self.area * (1.0 - self.spare_use)
    }
}

/// Why an attempt at a proof failed.
pub enum Setback {
    /// The set has no inside.
    Thin,
    /// The same, but after the proof had to pull the rings far in. A smaller copy strains it less.
    Strained,
    Rejected(Rejected),
}

impl<'a> Attempts<'a> {
    pub fn new(
        run: &'a Run<'a>,
        frames: &'a [Frame],
        prices: &'a Prices,
        standing_use: f64,
    ) -> Self {
        let drafts = Drafts {
            run,
            frames,
            prices,
            prover: Prover::new(run.checker.model()),
            own_use: standing_use / run.day.periods as f64,
            spare_use: SPARE_USE,
            most_use: MOST_STANDING_USE,
            strain: Strain::Ordinary,
            lessons: Lessons::default(),
        };
        let thin = Thin::new(run, frames);
        Self { drafts, thin }
    }

    /// The standing use that its periods may still draw on, beyond their own shares.
    pub fn spare_use(&mut self) -> &mut f64 {
        &mut self.drafts.spare_use
    }

    /// Settles on an attempt, and has the checker bound it.
    pub fn accept(&mut self, attempt: Attempt) -> Result<ProvenPeriod, Error> {
        self.drafts.spare_use -= attempt.spare_use;
        attempt.bound(self.drafts.run)
    }

    /// Proves a sketch. One that can't be proved is shrunk, and one with no inside is nudged.
    pub fn prove(
        &mut self,
        scribe: &mut Scribe,
        traced: &Sketch,
        learn: Learn,
    ) -> Result<Attempt, Error> {
        let (run, mut traced) = (self.drafts.run, Cow::Borrowed(traced));
        let learnt = self.drafts.lessons.centre;
        if let Some(centre) =
            learnt.and_then(|it| run.other_centres(scribe).into_iter().nth_back(it))
        {
            traced.to_mut().centre = centre;
        }
        let mut outcome = thin::widened(&mut self.drafts, scribe, &traced, learn);
        // The tracer's slack is an estimate, so its centre may have no room where another has.
        if matches!(outcome, Err(Setback::Rejected(_))) {
            self.drafts.lessons.centre = None;
            let others = run.other_centres(scribe);
            let (first, mut roomy) = (traced.centre.clone(), None);
            // A larger sketch takes more of a centre's room, so each is tried with all of it.
            for (place, other) in others.into_iter().rev().enumerate().rev() {
                if matches!(outcome, Err(Setback::Rejected(_)))
                    && other.witness != first.witness
                    && self.drafts.has_room(scribe, &other)
                {
                    roomy.get_or_insert_with(|| other.clone());
                    traced.to_mut().centre = other;
                    outcome = thin::widened(&mut self.drafts, scribe, &traced, learn);
                    let has_served = outcome.is_ok() && scribe.stage.figures().has_ramps();
                    self.drafts.lessons.centre = has_served.then_some(place);
                }
            }
            if matches!(outcome, Err(Setback::Rejected(_))) {
                traced.to_mut().centre = roomy.unwrap_or(first);
            }
        }
        let traced = &*traced;
        // A slender set that needed a tolerance before would again, however it is cut.
        if !self
            .drafts
            .lessons
            .nudge
            .is_some_and(|it| it.has_tolerance())
        {
            outcome = crescent::mend(&mut self.drafts, scribe, traced, outcome);
        }
        for step in 1..=MOST_SHRINKS {
            if matches!(outcome, Ok(_) | Err(Setback::Thin)) {
                break;
            }
            self.drafts.run.meter.pulse()?;
            let mut shrunk = traced.clone();
            retreat::draw_in(&mut shrunk, scribe, &traced.centre, SHRINKING.powi(step));
            outcome = self.drafts.attempt(scribe, &shrunk, learn);
        }
        if let Ok(attempt) = outcome
            && attempt.width > LEAST_WIDTH * FREE_NUDGE_MVA
        {
            self.drafts.lessons.nudge = None;
            return Ok(attempt);
        }
        let most = if traced.is_lens() {
            LENS_STANDING_USE
        } else {
            MOST_STANDING_USE
        };
        let last = most.max(LAST_STANDING_USE / self.drafts.run.day.periods as f64);
        let may_spend = self.drafts.spare_use.min(self.drafts.most_use) < last;
        // A lens swings about as much everywhere, so shrinking it would leave a speck at best.
        if !may_spend || !traced.is_lens() {
            match self.thin.prove(&mut self.drafts, scribe, traced) {
                Err(Error::TooRigid { .. }) if may_spend => {}
                outcome => return outcome,
            }
        }
        // Spending more of the day's energy than planned is better than having no summary.
        let usual = std::mem::replace(&mut self.drafts.most_use, last);
        self.drafts.spare_use = last;
        let outcome = self.prove(scribe, traced, learn);
        if traced.is_lens() {
            self.drafts.most_use = usual;
        }
        outcome
    }
}

impl Drafts<'_> {
    /// The share of the day's energy that a unit of a period's `energy_use` takes.
    pub fn price(&self, period: usize) -> f64 {
        let all = || {
            // Frames that overrun a store have no accounts, and the checker will say so.
            let accounts = Accounts::open(self.run.day, &Vec::from_iter(self.frames));
            let price = |period| accounts.as_ref().map_or(1.0, |it| it.price(period));
            (0..self.frames.len()).map(price).collect()
        };
        self.prices.get_or_init(all)[period]
    }

    /// Whether a point can be proved as a centre, with nothing round it.
    fn has_room(&mut self, scribe: &mut Scribe, centre: &Point) -> bool {
        let draft = Draft {
            witnesses: vec![centre.witness.clone()],
            triangles: Vec::new(),
            poles: Vec::new(),
            hints: Vec::new(),
        };
        scribe.stage.prove(&mut self.prover, draft).is_ok()
    }

    pub fn attempt(
        &mut self,
        scribe: &mut Scribe,
        sketch: &Sketch,
        learn: Learn,
    ) -> Result<Attempt, Setback> {
        let period = scribe.stage.period();
        self.run.meter.count(0, 1);
        let proven = scribe.stage.prove(&mut self.prover, sketch.draft());
        let proven = proven.map_err(Setback::Rejected)?;
        let triangulation = proven.triangulation();
        learn(sketch, triangulation);
        let of_rings =
            &triangulation.corners[..triangulation.corners.len() - triangulation.poles.len()];
        let mean_pull =
            of_rings.iter().map(|corner| corner.pull).sum::<f64>() / of_rings.len() as f64;
        let setback = || {
            if mean_pull > STRAINED_PULL {
                Setback::Strained
            } else {
                Setback::Thin
            }
        };
        // Each period has its share of the standing use, and a few may draw on the spare.
        let own_use = self.own_use;
        let most_use = (own_use + self.spare_use).min(own_use.max(self.most_use));
        let Chosen {
            facets,
            least_use: mut least,
            reach,
        } = facets::choose(triangulation, own_use, self.strain, sketch.is_lens())
            .ok_or_else(setback)?;
        // A thin set is chosen by its size, so only what the limits on the exchange leave of it counts.
        let (cut, mut left) = (self.run.checker.cut(&proven, &facets), reach.clone());
        if cut.len() > facets.len() {
            let least_left = least_use(triangulation, &cut).ok_or_else(setback)?;
            if sketch.is_nudged() {
                left = left.cut(cut[facets.len()..].iter().map(|it| it.side(1.0)));
                least = least_left;
            }
        }
        let least = if least > 0.0 {
            least * self.price(period)
        } else {
            0.0
        };
        if least > most_use {
            return Err(setback());
        }
        let planned = self.run.checker.planned(period);
        Ok(Attempt {
            is_dear: !triangulation.has_edges() && scribe.stage.figures().has_ramps(),
            proven,
            facets,
            area: left.area(),
            width: left.area() / left.diameter(),
            length: reach.diameter(),
            off_plan: f64::from(planned.is_feasible) * left.distance(planned.exchange),
            is_nudged: false,
            spare_use: (least - own_use).max(0.0),
        })
    }
}
