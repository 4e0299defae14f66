//! Lists that an earlier release took, and that are refused today.
//!
//! One that is stored in the registry stays in force under an alarm, since refusing it would stop the whole exchange.

use std::collections::BTreeMap;

use grid::matpower::Case;
use grid::table::{Spare, Table};

use super::rows::Catalogue;
use super::{CONTINGENCIES, INTERFACES, LOADS, METER, ORDERS, OUTAGES, UNITS};
use super::{INTERFACE_COLUMNS, contingencies, market, orders, outages, profiles, units};

/// Each list, with the columns that it must have and those that it may.
const LISTS: [(&str, &[&str], &[&str]); 7] = [
    (INTERFACES, &INTERFACE_COLUMNS, &[]),
    (OUTAGES, &outages::COLUMNS, &[]),
    (LOADS, &profiles::LOAD_COLUMNS, &[]),
    (UNITS, &["generator"], &units::COLUMNS),
    (METER, &units::METER_COLUMNS, &[]),
    (CONTINGENCIES, &contingencies::COLUMNS, &[]),
    (ORDERS, &orders::COLUMNS, &[]),
];

/// Why a new list like one of these is refused.
#[derive(Clone, Debug, Default)]
pub struct Misread {
    spare: BTreeMap<&'static str, Spare>,
    pub others: BTreeMap<&'static str, String>,
}

impl Misread {
    pub fn find<'f>(
        bytes: impl Fn(&str) -> Option<&'f [u8]>,
        case: &Case,
        catalogue: &Catalogue,
    ) -> Self {
        let mut found = Self::default();
        for (name, required, optional) in LISTS {
            let Some(bytes) = bytes(name) else { continue };
            let of_plans: &[&str] = if name == UNITS { &market::COLUMNS } else { &[] };
            let checked = Table::parse(name, bytes, required).and_then(|table| {
                let spare = table.spare(&[required, optional, of_plans].concat());
                found.spare.insert(name, spare);
                match name {
                    METER => units::check_meter(bytes, case, catalogue),
                    OUTAGES | ORDERS => table.rows().try_for_each(outages::check_offsets),
                    _ => Ok(()),
                }
            });
            found
                .others
                .extend(checked.err().map(|it| (name, it.to_string())));
        }
        found
    }

    /// Takes over what was found in a list that hasn't changed.
    pub fn keep(&mut self, name: &'static str, earlier: &Self) {
        (self.spare).extend(earlier.spare.get(name).map(|it| (name, it.clone())));
        (self.others).extend(earlier.others.get(name).map(|it| (name, it.clone())));
    }

    pub fn admit(&self, name: &str, in_force: Option<&Self>) -> Result<(), String> {
        if let Some(spare) = self.spare.get(name) {
            let in_force = in_force.and_then(|it| it.spare.get(name));
            spare.check_after(in_force).map_err(|it| it.to_string())?;
        }
        self.others.get(name).cloned().map_or(Ok(()), Err)
    }

    pub fn causes(&self) -> impl Iterator<Item = String> {
        LISTS.iter().filter_map(|it| self.admit(it.0, None).err())
    }
}
