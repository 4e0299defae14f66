//! How exact the Newton steps are. Damping the areas, or cutting a search short, saves rounds of
//! the coupling but costs steps.

/// The areas' damping: at first, at least and at most.
const DAMPINGS: [f64; 3] = [1e-3, 1e-5, 0.3];
/// Where the grid is concave, areas swing from step to step unless they are damped this much.
const CONCAVE_DAMPING: f64 = 3e-3;
/// The damping changes by a factor in this range, to bring a step to this many rounds.
const DAMPING_CHANGES: [f64; 2] = [0.3, 3.0];
const WANTED_ROUNDS: f64 = 6.0;
/// How many barriers' worth of error the predictor's and the corrector's coupling may have.
const ERRORS: [f64; 2] = [200.0, 30.0];
/// A larger fleet than this gets that much for each such part of it, or rounds would grow with it.
const AREAS_AN_ERROR: f64 = 250.0;
/// A failed proof divides the corrector's error by this.
const TIGHTENING: f64 = 5.0;
/// The most rounds in one search: at first, near the end, and after a failed proof. The next step
/// mends what a short search leaves, so only the last few need long ones.
const MOST_ROUNDS: [usize; 3] = [14, 30, 60];
/// The end is near at this multiple of the wanted gap.
const NEAR_THE_END: f64 = 100.0;
/// From this multiple on, the predictor is the whole day's.
const TOGETHER_FROM: f64 = 12.0;
/// The least damping, times that multiple. Areas would otherwise still trade whole MW between
/// periods of equal price, and what their unequal steps leave unbalanced is dear to settle.
const LAST_DAMPING: f64 = 0.15;

pub struct Pace {
    pub damping: f64,
    pub most_rounds: usize,
    errors: [f64; 2],
}

impl Pace {
    pub fn new(areas: usize) -> Self {
        let scale = (areas as f64 / AREAS_AN_ERROR).max(1.0);
        Self {
            damping: DAMPINGS[0],
            most_rounds: MOST_ROUNDS[0],
            errors: ERRORS.map(|error| scale * error),
        }
    }

    pub fn predictor_error(&self) -> f64 {
        self.errors[0]
    }

    pub fn corrector_error(&self) -> f64 {
        self.errors[1]
    }

    /// Follows the rounds that a step's predictor, if it searched, and its corrector took.
    pub fn follow(&mut self, predicting: Option<usize>, correcting: usize, is_concave: bool) {
        let [slowest, fastest] = DAMPING_CHANGES;
        let predicting = predicting.unwrap_or(correcting / 2);
        let excess = (predicting + correcting) as f64 / WANTED_ROUNDS;
        let mut damping = self.damping * excess.clamp(slowest, fastest);
        if is_concave {
            damping = damping.max((fastest * self.damping).min(CONCAVE_DAMPING));
        }
        self.damping = damping.clamp(DAMPINGS[1], DAMPINGS[2]);
    }

    /// Whether the areas' predictor may take prices as fixed, at this multiple of the wanted gap.
    /// That spares a search, and reading every team from memory once more.
    pub fn may_predict_alone(distance: f64) -> bool {
        distance > TOGETHER_FROM
    }

    /// Takes the gap, as a multiple of the wanted one.
    pub fn approach(&mut self, distance: f64) {
        self.damping = self.damping.max(LAST_DAMPING / distance.max(2.0));
        if distance <= NEAR_THE_END {
            self.most_rounds = self.most_rounds.max(MOST_ROUNDS[1]);
        }
    }

    pub fn tighten(&mut self) {
        self.errors[1] /= TIGHTENING;
        self.most_rounds = MOST_ROUNDS[2];
    }
}
