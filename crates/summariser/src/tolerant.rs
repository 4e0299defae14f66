//! Where nothing can make up for what curves swing by across the band, the summary declares that as its tolerance.
//!
//! The grid must keep room for a tolerance, so this comes only after all else has failed.

use certificate::Certified;

use crate::last_resort::or_refusal;
use crate::{Error, Run, WarmStart};

impl Run<'_> {
    /// Has `prove` try a run that tolerates the curves' swing, if that could mend the `refusal`. Otherwise that stands.
    pub(crate) fn or_tolerating(
        &self,
        refusal: Error,
        warm: &mut WarmStart,
        prove: impl FnOnce(&Run, &mut WarmStart) -> Result<Certified, Error>,
    ) -> Result<Certified, Error> {
        let swing = self.day.curves_swing_mva();
        let could_mend = matches!(refusal, Error::TooRigid { miss_mva, most_mva, .. }
            if swing > 0.0 && miss_mva < most_mva + swing);
        if !could_mend || self.checker.tolerates_curves() {
            return Err(refusal);
        }
        let checker = bounder::checker(self.day)?.spooling_to(self.checker.spool().clone());
        let run = Run::start(
            checker.tolerating_curves(true),
            self.meter.again().into(),
            warm,
        );
        or_refusal(run.and_then(|it| prove(&it.after(&refusal), warm)), refusal)
    }
}
