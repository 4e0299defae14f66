//! Networks that the settings don't name.
//!
//! One may be on its way in, just ahead of its settings. If those don't follow, it was probably meant as
//! the network, and the one in force may no longer be true.

use std::time::Duration;

use documents::{Document, Revision};

use super::Inputs;
use super::review_list::{ReviewList, Verdict, revision};

const PATIENCE: Duration = Duration::from_secs(10);
/// Each MATPOWER case or pandapower network has all of one of these near its start.
const MARKS: [&[&str]; 4] = [
    &["baseMVA"],
    &["mpc.bus"],
    &["pandapowerNet"],
    &["\"bus\"", "vn_kv"],
];

/// Those that came after the network in force, with whether each counts as refused by now.
pub fn find<'a>(review_list: &ReviewList<'a>, inputs: &Inputs) -> Vec<(&'a Document, bool)> {
    let Some(network) = review_list.highest(&inputs.network_file) else {
        return Vec::new();
    };
    let last = review_list
        .by_file
        .values()
        .filter_map(|it| it.last().copied());
    let unread = last.filter(|it| {
        review_list.verdict(it) == Some(&Verdict::Unread)
            && revision(it) != Revision::FIRST
            && (it.arrived > network.arrived || revision(network) == Revision::FIRST)
    });
    let bare = |file: &str| file.rsplit('/').next().map(str::to_lowercase);
    let is_namesake = |it: &Document| bare(&it.id.name.file) == bare(&inputs.network_file);
    let unread = unread.filter(|it| is_namesake(it) || looks_like_network(&it.bytes));
    let is_refused = |it: &Document| {
        let age = review_list.now.files.duration_since(it.arrived);
        is_namesake(it) || age.unwrap_or_else(|it| it.duration()) >= PATIENCE
    };
    unread.map(|it| (it, is_refused(it))).collect()
}

/// Any `.m` or `.json` is kept, and so is an export's manifest. A network that is faulty or cut short must still count, so
/// this doesn't parse it.
fn looks_like_network(bytes: &[u8]) -> bool {
    let mut text = String::from_utf8_lossy(bytes);
    if text.contains('\0') {
        // It may be UTF-16.
        text = text.replace('\0', "").into();
    }
    MARKS
        .iter()
        .any(|all| all.iter().all(|it| text.contains(it)))
}

pub fn cause(document: &Document, inputs: &Inputs) -> String {
    format!(
        "{}: area.toml names {} as the network. Deliver that file, or an area.toml that names this one",
        document.id.name, inputs.network_file
    )
}
