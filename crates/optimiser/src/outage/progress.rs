//! How one trial's chord steps are going. Mismatches are in tolerances.

/// A step is taken to leave this multiple of the share that the last did, and at least this share.
const SHARE_LEFT: (f32, f32) = (2.0, 0.05);
/// The mismatch may rise and fall by turns, so its trend is judged over so many steps.
const TREND_STEPS: usize = 4;
const NEAR_SHARE: f32 = 0.1;

#[derive(Clone, Copy)]
pub struct Progress {
    /// The mismatches that the last steps set out from, the latest first.
    recent: [f32; TREND_STEPS + 1],
    first: f32,
    steps: usize,
}

impl Progress {
    pub const NONE: Self = Self {
        recent: [0.0; TREND_STEPS + 1],
        first: 0.0,
        steps: 0,
    };

    /// Takes the mismatch that a step set out from, and returns what it has likely left.
    pub fn follow(&mut self, mismatch: f32) -> f32 {
        self.recent.rotate_right(1);
        (self.recent[0], self.steps) = (mismatch, self.steps + 1);
        let share = mismatch / self.recent[1].max(f32::MIN_POSITIVE);
        // The first step is linear, and says nothing of its own error.
        if self.steps == 1 {
            self.first = mismatch;
            return f32::INFINITY;
        }
        mismatch * (SHARE_LEFT.0 * share).clamp(SHARE_LEFT.1, 1.0).max(share)
    }

    pub fn has_neared(&self) -> bool {
        self.recent[0] < NEAR_SHARE * self.first
    }

    /// Whether its trend would solve it in so many more steps.
    pub fn is_hopeful(&self, steps: usize) -> bool {
        let [now, .., then] = self.recent;
        let is_early = self.steps <= self.recent.len();
        now.is_finite()
            && (is_early || now * (now / then).powf(steps as f32 / TREND_STEPS as f32) <= 1.0)
    }
}
