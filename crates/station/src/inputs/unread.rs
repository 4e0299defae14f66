//! Networks that the settings don't name.
//!
//! One may be on its way in, just ahead of its settings. If those don't follow, it was probably meant as
//! the network, and the one in force may no longer be true.

use std::time::Duration;

use documents::{Document, Revision};

use super::Inputs;
use super::review_list::{ReviewList, Verdict, revision};

const PATIENCE: Duration = Duration::from_secs(10);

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
    let is_refused = |it: &Document| {
        let age = review_list.now.files.duration_since(it.arrived);
        bare(&it.id.name.file) == bare(&inputs.network_file)
            || age.unwrap_or_else(|it| it.duration()) >= PATIENCE
    };
    unread.map(|it| (it, is_refused(it))).collect()
}

pub fn cause(document: &Document, inputs: &Inputs) -> String {
    format!(
        "{}: area.toml names {} as the network. Deliver that file, or an area.toml that names this one",
        document.id.name, inputs.network_file
    )
}
