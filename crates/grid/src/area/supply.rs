//! The transmission voltages for which an area's sets hold.

use super::{Area, SETTINGS};
use crate::{Error, Result, limits};

/// What a tap changer that is in nobody's file is taken to cope with, unless its area says.
const OUTSIDE_SUPPLY: [f64; 2] = [0.9, 1.1];

impl Area {
    /// The lowest and the highest voltage of its transmission bus that its proofs assume, per unit.
    /// Whoever schedules it must keep them. Live switching doesn't change them.
    pub fn supply(&self) -> [f64; 2] {
        if let Some(supply) = self.regulated_supply() {
            return supply;
        }
        let [bottom, top] = self.band();
        // A stated range says that some tap changer keeps the band, perhaps one above the file's substation.
        let is_denied = self.settings.regulated_substation == Some(false);
        match self.settings.supply_voltage {
            Some([low, high]) if is_denied && self.has_fixed_substation() => {
                [low.max(bottom), high.min(top)]
            }
            Some(stated) => stated,
            None if self.has_high_interface() || self.has_fixed_substation() => [bottom, top],
            None => OUTSIDE_SUPPLY,
        }
    }

    /// The same, if the tap changers that keep its band are in its network file.
    pub(crate) fn regulated_supply(&self) -> Option<[f64; 2]> {
        self.regulation().map(|it| it.supply)
    }

    /// Whether the interface may be a bus of the transmission grid, with no transformer between.
    fn has_high_interface(&self) -> bool {
        self.circuit.interface_kilovolts >= limits::HIGH_KILOVOLTS
    }

    /// Whether the substation is in the network file, so that no tap changer outside it keeps the band.
    fn has_fixed_substation(&self) -> bool {
        let states = self.circuit.saved_states();
        let [transformers, others] = self.scene(&states).count_feeds();
        let is_denied = self.settings.regulated_substation == Some(false);
        match self.has_high_interface() {
            true => is_denied || (transformers > 0 && others == 0),
            false => is_denied && transformers > 0,
        }
    }

    pub(super) fn check_supply(&self) -> Result<()> {
        let Some(stated) = self.settings.supply_voltage else {
            return Ok(());
        };
        let [bottom, top] = self.band();
        if (stated[1] < bottom || top < stated[0]) && !self.supply().is_sorted() {
            let cause = "no tap changer lies between the supply and the interface, so it must overlap interface_voltage_pu";
            return Err(Error::new(SETTINGS, "supply_voltage_pu", cause));
        }
        Ok(())
    }
}
