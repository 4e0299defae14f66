//! The states that this gateway had points for, under this name or before its folder or its machine was renamed.
//!
//! An area must be told if their rows are gone. It takes another name for a second gateway's, and one that has
//! lost its state waits for each point that it had.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use disk::{Disk, Format};
use station::telecontrol::PointId;

use crate::hub::Hub;

const FILE: &str = "points";
const FORMAT: Format = Format {
    name: "gateway-points",
    version: 1,
};

/// By area and point, the name under which it was last read.
type Readers = BTreeMap<(String, PointId), String>;

/// Adds them to the unused points, and notes the present ones for the next start.
pub fn drop_deleted_points(hub: &mut Hub, disk: &dyn Disk, name: &str) {
    let mut readers: Readers = FORMAT.load(disk, FILE).ok().flatten().unwrap_or_default();
    for area in &mut hub.areas {
        let read = BTreeSet::from_iter(area.courier.gauges.iter().filter_map(|it| it.point.id()));
        readers.extend(
            read.iter()
                .map(|it| ((area.id.clone(), it.clone()), name.into())),
        );
        let deleted =
            (readers.iter()).filter(|(key, _)| key.0 == area.id && !read.contains(&key.1));
        let names = BTreeSet::from_iter(deleted.clone().map(|it| it.1)).into_iter();
        area.courier.former = names.filter(|it| has_moved(it, name)).cloned().collect();
        (area.courier.dropped).extend(deleted.map(|(key, _)| key.1.clone()));
    }
    if let Err(error) = FORMAT.save(disk, FILE, &readers) {
        tracing::warn!("its points can't be noted: {error}");
    }
}

/// A copy of a state folder has the same notes, so the old one must be seen to be gone.
fn has_moved(former: &str, name: &str) -> bool {
    let names = former.split_once(':').zip(name.split_once(':'));
    names.is_some_and(|((then, folder), (now, _))| {
        then == now && Path::new(folder).try_exists().is_ok_and(|it| !it)
    })
}

#[test]
fn only_a_folder_that_is_gone_from_this_machine_has_moved() {
    let top = tempfile::tempdir().unwrap();
    let top = top.path().display();
    assert!(has_moved(&format!("a:{top}/gone"), "a:/new"));
    assert!(!has_moved(&format!("a:{top}"), "a:/new"));
    assert!(!has_moved(&format!("b:{top}/gone"), "a:/new"));
}
