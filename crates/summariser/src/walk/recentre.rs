//! Changes to another kind of centre when the proof pulls the boundary far in.
//!
//! A pull only helps where blends with the centre are safe. Where they aren't, the witness goes a
//! third of the way in, and no margin or retry can mend that.

use super::Walker;
use crate::attempt::Attempt;
use crate::centres::Centre;
use crate::point::Scribe;
use crate::sketch::Sketch;

/// A boundary that is pulled in by more, on average, may have the wrong centre. Ordinary ones stay under a fifth of it.
const FAR_PULL: f64 = 0.007;
/// A [dear](Attempt::is_dear) proof pulls for its lines, which no centre mends.
const FAR_DEAR_PULL: f64 = 0.1;
/// What another centre must gain, as a share of the area.
const WORTH_CHANGING: f64 = 0.004;
/// The periods that pass before the others are tried again, if none did better.
const REST: usize = 8;
/// A pull that has grown this many times ends that rest.
const WORSE: f64 = 2.0;

impl Walker<'_> {
    /// The best proof of a sketch round any centre. The sketch and later periods keep that centre.
    pub(super) fn recentre(
        &mut self,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
        mut best: Attempt,
    ) -> Attempt {
        let (run, period, first) = (self.job.run, scribe.stage.period(), self.leg.stance.centre);
        let (pull, (rest, borne)) = (best.boundary_pull(sketch), self.leg.stance.rest);
        let far = if best.is_dear {
            FAR_DEAR_PULL
        } else {
            FAR_PULL
        };
        if best.is_nudged || pull < far || rest > 0 && pull < WORSE * borne {
            return best;
        }
        let has_first = run.traced(period, first).is_some();
        let is_other = |&kind: &Centre| kind != if has_first { first } else { Centre::Even };
        for kind in [Centre::Low, Centre::Calm, Centre::Even]
            .into_iter()
            .filter(is_other)
        {
            if run.traced(period, kind).is_none() {
                continue;
            }
            let other = std::mem::replace(&mut sketch.centre, run.centre(scribe, kind));
            match self.attempts.drafts.attempt(scribe, sketch, &mut |_, _| ()) {
                Ok(next) if next.merit() > (1.0 + WORTH_CHANGING) * best.merit() => {
                    (best, self.leg.stance.centre) = (next, kind)
                }
                _ => sketch.centre = other,
            }
        }
        self.leg.stance.rest = if has_first && self.leg.stance.centre == first {
            (REST, pull)
        } else {
            (1, 1.0)
        };
        if self.leg.stance.centre != first {
            self.leg.stance.layout.forget_pulls();
        }
        best
    }
}
