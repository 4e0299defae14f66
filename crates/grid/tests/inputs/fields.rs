//! Every field of a pandapower file changes the model, or has it refused, or is known to be harmless.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::net::{Net, data};
use crate::sample::whole_day;

/// Columns of any table, or of one, each with why no set depends on it.
const HARMLESS: [(&str, &str); 6] = [
    (
        "name std_type geo zone bus.type line.type load.type load.sn_mva storage.type switch.type",
        "it only describes",
    ),
    (
        "ext_grid.controllable ext_grid.slack_weight ext_grid.va_degree",
        "an area has one interface, and no angle to keep there",
    ),
    (
        "motor.cos_phi_n motor.efficiency_n_percent motor.lrc_pu motor.rx motor.vn_kv sgen.current_source vector_group \
      vk0_hv_percent vk0_mv_percent vk0_lv_percent vkr0_hv_percent vkr0_mv_percent vkr0_lv_percent",
        "it is for short circuits",
    ),
    (
        "id_characteristic_table sgen.id_q_capability_characteristic sgen.curve_style",
        "it counts only under a flag that is refused",
    ),
    (
        "shunt.max_step trafo.oltc trafo.tap_min trafo.tap_max",
        "it counts only where steps move, and in these files none do",
    ),
    (
        "sgen.type",
        "it counts only if it names water, wind or a fuel",
    ),
];

fn is_harmless(table: &str, column: &str) -> bool {
    let mut listed = HARMLESS.iter().flat_map(|it| it.0.split_whitespace());
    listed.any(|it| it == column || it.split_once('.') == Some((table, column)))
}

/// With the substation as saved, and as regulating.
fn models(net: &Net) -> [Option<[u8; 32]>; 2] {
    [net.area(), crate::controls::banded(net)]
        .map(|it| whole_day(&it.files()).ok().map(|it| it.digest()))
}

#[test]
fn no_field_of_a_network_is_dropped_unless_it_is_harmless() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut counts = BTreeMap::new();
    for file in 0..12 {
        let net = Net(serde_json::from_str(&data(&format!("{file}.json"))).unwrap());
        let before = models(&net);
        for (table, entry) in net.0["_object"].as_object().unwrap() {
            let Some(split) = entry["_object"]
                .as_str()
                .filter(|_| !table.starts_with("res_"))
            else {
                continue;
            };
            let split: Value = serde_json::from_str(split).unwrap();
            let mut rows =
                Vec::from_iter(split["data"].as_array().into_iter().flatten().enumerate());
            for (at, column) in split["columns"]
                .as_array()
                .into_iter()
                .flatten()
                .enumerate()
            {
                let column = column.as_str().unwrap();
                rows.shuffle(&mut random);
                for &(row, cells) in rows.iter().take(4).filter(|_| !is_harmless(table, column)) {
                    let other = match &cells[at] {
                        Value::Bool(flag) => json!(!flag),
                        Value::Number(number) if number.is_i64() => {
                            json!(number.as_i64().unwrap() + 1)
                        }
                        Value::String(_) => json!("other"),
                        cell => json!(
                            cell.as_f64().unwrap_or(0.0) * 0.5 + random.random_range(0.001..0.01)
                        ),
                    };
                    let has_counted = counts.entry(format!("{table}.{column}")).or_insert(false);
                    *has_counted = *has_counted
                        || models(&net.clone().edit(table, |it| it["data"][row][at] = other))
                            != before;
                }
            }
        }
    }
    let dropped = Vec::from_iter(counts.iter().filter(|it| !it.1).map(|it| it.0));
    assert!(
        dropped.is_empty() && counts.len() > 100,
        "{dropped:?} of {}",
        counts.len()
    );
}
