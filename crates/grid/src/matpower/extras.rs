//! Tables that MATPOWER doesn't define. Other programs keep equipment and limits in such tables.

use super::matrix::Value;
use super::program::Fields;
use crate::Meaning;

/// MATPOWER's own fields, with its results and the bookkeeping of its solvers.
const OWN: &str = "bus gen branch gencost dcline dclinecost areas if reserves softlims \
    user_constraints A l u N H Cw fparm z0 zl zu order om x mu var lin nle nli qdc nlc nln g dg raw";
/// A table that is named for one of these describes the network, but is no part of it.
const DESCRIPTIVE: &str = "name names id ids label labels coord coords coordinates geo geodata xy \
    lat lon latitude longitude cost costs zone zones gentype genfuel";
/// These may follow such a word, and leave its meaning as it is.
const NEUTRAL: &str = "data table list map info x y of by bus buses branch branches gen gens line lines \
    load loads node nodes area areas";
/// A table with one of these in its name holds limits, whatever else it is named for.
const LIMITING: &str = "limit limits lim lims max min rate rating ratings cap caps bound bounds constraint constraints";
/// PowerModels' tables of equipment, each with the columns of which a 0 in any means off.
const SWITCHED: [(&str, &[usize]); 2] = [("storage", &[17]), ("switch", &[5, 7])];
/// PowerModels' candidates for expansion, which aren't built.
const PLANNED: &str = "ne_branch";

/// The names of the tables that may hold equipment or limits, in order.
pub(super) fn unknown(meaning: Meaning, fields: &Fields) -> Vec<String> {
    let unknown = fields
        .iter()
        .filter(|(name, value)| may_matter(meaning, name, value));
    let mut names: Vec<String> = unknown.map(|(name, _)| name.clone()).collect();
    names.sort_unstable();
    names
}

fn has(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

/// `bus_name` and `zone_data` describe, but `zone_limits` and `zone_storage` don't.
fn describes(meaning: Meaning, name: &str) -> bool {
    let lower = name.to_lowercase();
    let words = || lower.split(['_', '.']);
    match meaning.strict_text {
        true => {
            words()
                .rfind(|it| !has(NEUTRAL, it))
                .is_some_and(|it| has(DESCRIPTIVE, it))
                && !words().any(|it| has(LIMITING, it))
        }
        false => words().any(|it| has(DESCRIPTIVE, it)),
    }
}

fn may_matter(meaning: Meaning, name: &str, value: &Value) -> bool {
    let root = name.split('.').next().unwrap_or(name);
    if has(OWN, root) || root == PLANNED || describes(meaning, name) {
        return false;
    }
    match value {
        Value::Matrix(flag) if flag.is_mask && flag.cells.len() == 1 => false,
        Value::Matrix(matrix) => {
            let switches = SWITCHED
                .iter()
                .find(|it| it.0 == name)
                .map_or(&[][..], |it| it.1);
            let is_off = |row: &[f64]| switches.iter().any(|at| row.get(at - 1) == Some(&0.0));
            !matrix.each_row().all(is_off)
        }
        Value::Cells { has_numbers, .. } => *has_numbers,
        Value::Number(_) | Value::Text(_) => false,
    }
}
