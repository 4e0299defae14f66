//! When a period is traced and proved again.
//!
//! A try *keeps* the share of its traced outline that the proof and its own hollows leave. One that
//! keeps clearly less than is usual has a probe astray, which another try mostly cures. Where
//! the proof costs as much in every period, another try would only waste time.

/// A try may always lose one tolerance of its outline, and this many more than is usual.
const UNUSUAL: f64 = 1.0;
/// Or this many times what periods usually differ by, if that is more. So few are tried again on any network.
const SPREADS: f64 = 1.5;
/// With each further try it may lose this many tolerances more, so only deep losses get many.
const EASING: f64 = 0.1;
/// A try that gains fewer tolerances than this is in vain.
const LEAST_GAIN: f64 = 0.15;
/// The tries in a row that may be in vain, since each may set another probe astray.
const PATIENCE: usize = 2;
/// The same for cold lanes. Where losses can be made large, they are slow to agree on which feeders
/// import and which export.
const COLD_PATIENCE: usize = 3;
/// No period has more than this many times its patience in all.
const MOST_PATIENCES: usize = 3;
/// The further tries that a leg may have in all. A walk's first, whose lanes are cold, has twice as many.
pub const LEG_RETRIES: usize = 6;
/// The weight of the last period in what is usual.
const RECENT: f64 = 0.3;

/// What the periods of a walk have lately kept.
#[derive(Clone, Copy, Debug)]
pub struct Usual {
    kept: f64,
    /// How far from that their first tries were, on average.
    spread: f64,
    /// How many periods it rests on. Legs are short, so the first few count alike.
    periods: f64,
}

impl Usual {
    /// As a guess for a period that is hours away, whose own result then replaces it.
    pub fn after_leap(self) -> Self {
        Self {
            periods: 1.0,
            ..self
        }
    }
}

/// The tries at one period.
pub struct Tries {
    usual: Option<Usual>,
    tolerance: f64,
    aim: f64,
    patience: usize,
    count: usize,
    in_vain: usize,
    /// What the first try kept, unless its lanes were cold, and the best.
    first: Option<f64>,
    best: f64,
}

impl Tries {
    /// Starts from a first try that `kept` so much.
    pub fn new(kept: f64, usual: Option<Usual>, tolerance: f64, is_cold: bool) -> Self {
        let least = |it: Usual| it.kept - (UNUSUAL * tolerance).max(SPREADS * it.spread);
        Self {
            usual,
            tolerance,
            aim: usual.map_or(1.0, least).min(1.0 - tolerance),
            patience: if is_cold { COLD_PATIENCE } else { PATIENCE },
            count: 1,
            in_vain: 0,
            first: (!is_cold).then_some(kept),
            best: kept,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_another_due(&self) -> bool {
        self.best < self.aim
            && self.in_vain < self.patience
            && self.count < MOST_PATIENCES * self.patience
    }

    /// Notes a further try. `gain` is how much better than the best before it, as a share of that.
    pub fn note(&mut self, kept: f64, gain: f64) {
        self.count += 1;
        self.in_vain = if gain > LEAST_GAIN * self.tolerance {
            0
        } else {
            self.in_vain + 1
        };
        if gain > 0.0 {
            self.best = kept;
        }
        if self.first.is_some() {
            self.aim -= EASING * self.tolerance;
        }
    }

    /// What is usual after this period. A cold first try says nothing of the spread.
    pub fn usual(&self) -> Usual {
        let kept = self.best.clamp(0.0, 1.0);
        let Some(usual) = self.usual else {
            return Usual {
                kept,
                spread: 0.0,
                periods: 1.0,
            };
        };
        let off = (self.first).map_or(usual.spread, |first| (first - usual.kept).abs());
        let weight = usual.periods.recip();
        Usual {
            periods: usual.periods + 1.0,
            kept: usual.kept + RECENT.max(weight) * (kept - usual.kept),
            spread: usual.spread
                + weight.max(RECENT / 2.0) * (off.min(self.tolerance) - usual.spread),
        }
    }
}
