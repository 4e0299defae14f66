//! How exact the Newton steps are. Damping the areas, or cutting a search short, saves rounds of
//! the coupling but costs steps.

/// The areas' damping: at first, at least and at most.
const DAMPINGS: [f64; 3] = [1e-3, 1e-5, 0.1];
/// Where the grid is concave, areas swing from step to step unless they are damped this much.
const CONCAVE_DAMPING: f64 = 3e-3;
/// The least damping, times the gap as a multiple of the wanted one. Near the end, areas would
/// otherwise still trade whole MW between periods of equal price.
const LAST_DAMPING: f64 = 0.05;
/// The damping changes by a factor in this range, to bring a step to this many rounds.
const DAMPING_CHANGES: [f64; 2] = [0.3, 3.0];
const WANTED_ROUNDS: f64 = 4.0;
/// How many barriers' worth of error the coupling may have.
const ERROR: f64 = 30.0;
/// A larger fleet than this gets that much for each such part of it, or rounds would grow with it.
const AREAS_AN_ERROR: f64 = 250.0;
/// The leeway is this share of the gap over the wanted one, up to the second.
const LEEWAY_SHARE: f64 = 0.3;
const MOST_LEEWAY: f64 = 10.0;
/// A failed proof divides the error by this.
const TIGHTENING: f64 = 5.0;
/// An exact search may leave this share of it.
const EXACT_SHARE: f64 = 1e-5;
/// The most rounds in one search: at first, near the end, and after a failed proof. The next step
/// mends what a short search leaves, so only the last few need long ones.
const MOST_ROUNDS: [usize; 3] = [14, 30, 60];
/// The end is near at this multiple of the wanted gap.
const NEAR_THE_END: f64 = 100.0;

#[derive(Clone)]
pub struct Pace {
    pub damping: f64,
    pub most_rounds: usize,
    /// In barriers.
    pub error: f64,
    /// How many times that a step may leave, where rounds are dear.
    pub leeway: f64,
}

impl Pace {
    pub fn new(areas: usize) -> Self {
        Self {
            damping: DAMPINGS[0],
            most_rounds: MOST_ROUNDS[0],
            leeway: MOST_LEEWAY,
            error: ERROR * (areas as f64 / AREAS_AN_ERROR).max(1.0),
        }
    }

    /// For searches that miss nothing. A store that is a few kWh short looks elastic in each period, so
    /// a usual search leaves that out of balance, and the barrier falls before the price has risen.
    pub fn make_exact(&mut self) {
        self.error *= EXACT_SHARE;
        self.most_rounds = MOST_ROUNDS[2];
    }

    /// Follows the rounds that a step took.
    pub fn follow(&mut self, rounds: usize, is_concave: bool) {
        let [slowest, fastest] = DAMPING_CHANGES;
        let mut damping = self.damping * (rounds as f64 / WANTED_ROUNDS).clamp(slowest, fastest);
        if is_concave {
            damping = damping.max((fastest * self.damping).min(CONCAVE_DAMPING));
        }
        self.damping = damping.clamp(DAMPINGS[1], DAMPINGS[2]);
    }

    /// Takes the gap, as a multiple of the wanted one.
    pub fn approach(&mut self, distance: f64) {
        self.damping = self.damping.max(LAST_DAMPING / distance.max(2.0));
        self.leeway = (LEEWAY_SHARE * distance).clamp(1.0, MOST_LEEWAY);
        if distance <= NEAR_THE_END {
            self.most_rounds = self.most_rounds.max(MOST_ROUNDS[1]);
        }
    }

    pub fn tighten(&mut self) {
        self.error /= TIGHTENING;
        self.most_rounds = MOST_ROUNDS[2];
    }
}
