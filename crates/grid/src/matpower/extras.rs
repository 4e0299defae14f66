//! Tables that MATPOWER doesn't define. Other programs keep equipment and limits in such tables.

use super::matrix::Value;
use super::program::Fields;

/// MATPOWER's own fields, with its results and the bookkeeping of its solvers.
const OWN: &str = "bus gen branch gencost dcline dclinecost areas if reserves softlims \
    user_constraints A l u N H Cw fparm z0 zl zu order om x mu var lin nle nli qdc nlc nln g dg raw";
/// A table with one of these words in its name describes the network, but is no part of it.
const DESCRIPTIVE: &str = "name names id ids label labels coord coords coordinates geo geodata xy \
    lat lon latitude longitude cost costs zone zones gentype genfuel";
/// PowerModels' tables of equipment, each with the columns of which a 0 in any means off.
const SWITCHED: [(&str, &[usize]); 2] = [("storage", &[17]), ("switch", &[5, 7])];
/// PowerModels' candidates for expansion, which aren't built.
const PLANNED: &str = "ne_branch";

/// The names of the tables that may hold equipment or limits, in order.
pub(super) fn unknown(fields: &Fields) -> Vec<String> {
    let unknown = fields
        .iter()
        .filter(|(name, value)| may_matter(name, value));
    let mut names: Vec<String> = unknown.map(|(name, _)| name.clone()).collect();
    names.sort_unstable();
    names
}

fn may_matter(name: &str, value: &Value) -> bool {
    let has = |list: &str, word: &str| list.split(' ').any(|it| it == word);
    let (root, lower) = (name.split('.').next().unwrap_or(name), name.to_lowercase());
    if has(OWN, root) || root == PLANNED || lower.split(['_', '.']).any(|it| has(DESCRIPTIVE, it)) {
        return false;
    }
    match value {
        Value::Matrix(matrix) => {
            let switches = SWITCHED
                .iter()
                .find(|it| it.0 == name)
                .map_or(&[][..], |it| it.1);
            let is_off = |row: &[f64]| switches.iter().any(|at| row.get(at - 1) == Some(&0.0));
            !matrix.each_row().all(is_off)
        }
        Value::Cells { has_numbers } => *has_numbers,
        Value::Number(_) | Value::Text(_) => false,
    }
}
