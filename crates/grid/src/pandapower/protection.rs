//! Fuses and overcurrent relays, which open their switch unless its current keeps a limit.

use std::collections::HashMap;

use super::controllers::{attributes, class, inside};
use super::json::Net;
use crate::Result;
use crate::error::quoted;
use crate::table::whole;

/// A fuse's rating and a relay's pickup currents, each with its unit in kA.
const CURRENTS: [(&str, f64); 4] = [
    ("rated_i_a", 1e-3),
    ("I_s", 1.0),
    ("I_g", 1.0),
    ("I_gg", 1.0),
];

/// The most kA, by the index of the switch.
pub(super) fn limits(net: &Net) -> Result<HashMap<u64, f64>> {
    let mut limits = HashMap::new();
    for row in net.table("protection")?.rows() {
        if row.flag("in_service") == Ok(false) {
            continue;
        }
        let saved = attributes(row.cell("object"));
        let figure = |name: &str| inside(&saved[name]).as_f64();
        let currents = CURRENTS
            .iter()
            .filter_map(|(name, unit)| Some(figure(name)? * unit));
        let least = currents.filter(|&it| it > 0.0).reduce(f64::min);
        let Some((switch, least)) = figure("switch_index").and_then(whole).zip(least) else {
            return row.refuse(format!(
                "its class is {}, and it states no switch or no current that it trips at",
                quoted(class(row))
            ));
        };
        let limit = limits.entry(switch).or_insert(least);
        *limit = least.min(*limit);
    }
    Ok(limits)
}
