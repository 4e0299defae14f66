//! The states that this gateway had points for under another name, before its folder or its machine was renamed.
//!
//! An area takes those for a second gateway's, so it must be told if their rows are gone.

use std::collections::BTreeMap;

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
    readers.retain(|_, it| it != name);
    for area in &mut hub.areas {
        let read = area.courier.gauges.iter().filter_map(|it| it.point.id());
        readers.extend(read.map(|it| ((area.id.clone(), it), name.into())));
        let deleted = readers
            .iter()
            .filter(|(key, reader)| key.0 == area.id && *reader != name);
        (area.courier.dropped).extend(deleted.map(|(key, _)| key.1.clone()));
    }
    if let Err(error) = FORMAT.save(disk, FILE, &readers) {
        tracing::warn!("its points can't be noted: {error}");
    }
}
