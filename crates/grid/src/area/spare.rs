//! Accounts for the columns of `devices.csv` that nothing reads.

use super::DEVICES;
use super::devices::known_columns;
use crate::error::{Problems, quoted, some_of};
use crate::table::{Row, Table, any_number};
use crate::{Curve, Error, Law, Problem, Result};

/// These words say nothing of what a column holds.
const FILLERS: [&str; 11] = [
    "of",
    "pu",
    "curve",
    "characteristic",
    "percent",
    "mw",
    "kw",
    "mvar",
    "kvar",
    "kv",
    "share",
];

/// Refuses each that says how a device sets its own power, and warns of the rest.
pub(super) fn check(table: &Table) -> Result<Option<Problem>> {
    let (mut ignored, mut problems) = (Vec::new(), Problems::default());
    for at in table.spare_columns(&known_columns()) {
        let name = &table.names()[at];
        let filled = || table.rows().filter(|row| is_filled(row.text(at)));
        let meant = match &*gist(name) {
            _ if filled().next().is_none() => continue,
            "qu" | "qv" | "voltvar" => "q_of_u",
            "pu" | "pv" | "voltwatt" if filled().any(|it| it.text(at).contains(':')) => "p_of_u",
            "qp" | "wattvar" | "cosphip" => "q_of_p",
            "cosphi" | "cosφ" | "powerfactor" | "pf"
                if filled().any(|it| is_only_word_on_q(it, at)) =>
            {
                "q_of_p"
            }
            "constz" => "const_z_p and const_z_q",
            "consti" => "const_i_p and const_i_q",
            _ if filled().any(|it| is_curve(it.text(at))) => "q_of_p, q_of_u or p_of_u",
            _ => {
                ignored.push(quoted(name));
                continue;
            }
        };
        let cause = format!(
            "{} is unknown, and would be ignored, yet seems to say how a device sets its power: state that as {meant}, or remove it",
            quoted(name)
        );
        problems.add(Error::new(DEVICES, "header", cause));
    }
    let cause = || format!("these columns are ignored: {}", some_of(&ignored));
    problems.or((!ignored.is_empty()).then(|| Problem::new(DEVICES, "header", cause())))
}

fn gist(name: &str) -> String {
    let name = name.to_lowercase();
    let words = name.split(|it: char| !it.is_alphanumeric());
    words.filter(|it| !FILLERS.contains(it)).collect()
}

fn is_filled(cell: &str) -> bool {
    any_number(cell) != Some(0.0)
        && !["", "-", "no", "none", "false"].contains(&&*cell.to_lowercase())
}

/// A power factor beside a stated Q only repeats it.
fn is_only_word_on_q(row: Row, at: usize) -> bool {
    let stated = [
        "q_mvar",
        "q_min_mvar",
        "q_max_mvar",
        "q_plan_mvar",
        "q_of_p",
        "q_of_u",
    ];
    any_number(row.text(at)) != Some(1.0) && !stated.iter().any(|&it| is_filled(row.text(it)))
}

/// Opening hours, such as `08:00 17:30`, would parse too.
fn is_curve(cell: &str) -> bool {
    let is_time = |word: &str| format!("{word:0>5}").parse::<jiff::civil::Time>().is_ok();
    let words = Vec::from_iter(cell.split_whitespace());
    words.len() > 1
        && !words.iter().all(|it| is_time(it))
        && Curve::parse(cell, Law::QOfP, 1.0).is_ok()
}
