//! Lists that an earlier release took, and that are refused today.
//!
//! One that is stored in the registry stays in force under an alarm, since refusing it would stop the whole exchange.

use std::collections::BTreeMap;

use grid::matpower::Case;
use grid::table::Table;

use super::rows::Catalogue;
use super::{CONTINGENCIES, INTERFACES, LOADS, METER, OUTAGES, UNITS};
use super::{INTERFACE_COLUMNS, contingencies, market, outages, profiles, units};

/// Each list, with the columns that it must have and those that it may.
const LISTS: [(&str, &[&str], &[&str]); 6] = [
    (INTERFACES, &INTERFACE_COLUMNS, &[]),
    (OUTAGES, &outages::COLUMNS, &[]),
    (LOADS, &profiles::LOAD_COLUMNS, &[]),
    (UNITS, &["generator"], &units::COLUMNS),
    (METER, &units::METER_COLUMNS, &[]),
    (CONTINGENCIES, &contingencies::COLUMNS, &[]),
];

/// By list, why a new one like it is refused.
pub fn find<'f>(
    bytes: impl Fn(&str) -> Option<&'f [u8]>,
    case: &Case,
    catalogue: &Catalogue,
) -> BTreeMap<&'static str, String> {
    let refusal = |(name, required, optional)| {
        let bytes = bytes(name)?;
        let of_plans: &[&str] = if name == UNITS { &market::COLUMNS } else { &[] };
        let optional = [optional, of_plans].concat();
        let checked =
            Table::parse_list(name, bytes, required, &optional).and_then(|_| match name {
                METER => units::check_meter(bytes, case, catalogue),
                _ => Ok(()),
            });
        Some((name, checked.err()?.to_string()))
    };
    LISTS.into_iter().filter_map(refusal).collect()
}
