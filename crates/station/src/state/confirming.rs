//! After a restore, an area confirms its ties with whatever it offers. Only one of two copies may have had
//! a lost switch, so one that can't show that it ran the area last offers nothing until the other has answered.

use super::State;
use crate::inputs::TIE_SWITCHES;

impl State {
    /// Whether the registry waits for this area to confirm a tie.
    pub(super) fn take_unconfirmed(&mut self, is_awaited: bool) {
        self.role.may_lack_switches &= is_awaited && !self.role.is_alone;
        self.withhold(self.role.may_lack_switches);
    }

    /// The other copy has no switch that the registry lacks.
    pub(super) fn take_all_switches(&mut self) {
        self.role.may_lack_switches = false;
        self.withhold(false);
    }

    pub fn awaits_other_copy(&self) -> bool {
        self.role.withholds
    }

    fn withhold(&mut self, withholds: bool) {
        if std::mem::replace(&mut self.role.withholds, withholds) != withholds {
            self.change();
        }
    }

    pub(super) fn wait_for_other_copy(&self) -> Option<String> {
        (self.role.withholds && !self.is_waiting()).then(|| {
            format!(
                "{TIE_SWITCHES}: the registry may have lost a switch that only the other copy has had: \
                 start that copy, or report each tie's feeder with the present time"
            )
        })
    }
}
