//! What each column of the forecast scales. A column has no unit of its own, so its old rows say
//! nothing once that changes. Even a share can be of another rating: `import` rates a plant at its peak.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use grid::{Area, Device, Forecast, Kind, Profile};
use summary::Digest;

/// By [`Forecast::key`].
pub type Columns = BTreeSet<String>;
/// A digest of all that each column scales.
pub type Digests = BTreeMap<String, Digest>;

/// By device and by which of its profiles it is: the column, and the figures that it multiplies.
pub struct Scales<'a>(BTreeMap<(&'a str, usize), (String, [f64; 2])>);

impl<'a> Scales<'a> {
    pub fn of(area: &'a Area) -> Self {
        let of_device = |device: &'a Device| {
            let uses = columns(device).into_iter().zip(figures(device)).enumerate();
            uses.filter_map(|(role, (column, figures))| {
                Some(((&*device.id, role), (Forecast::key(column?), figures)))
            })
        };
        Self(area.devices.iter().flat_map(of_device).collect())
    }

    pub fn digests(&self) -> Digests {
        let mut uses = BTreeMap::<_, String>::new();
        for (user, (column, figures)) in &self.0 {
            *uses.entry(column).or_default() += &format!("{user:?}{figures:?}");
        }
        let digest =
            |(column, uses): (&String, String)| (column.clone(), Digest::of(uses.as_bytes()));
        uses.into_iter().map(digest).collect()
    }

    /// The columns that may mean something else than they did under `old`.
    pub fn restated_since(&self, old: &Self) -> Columns {
        let mut gone = HashMap::<_, Vec<_>>::new();
        for (_, (column, figures)) in old.0.iter().filter(|it| !self.0.contains_key(it.0)) {
            gone.entry(column).or_default().push(figures);
        }
        // One that is left unused may come back with any figures.
        let used = BTreeSet::from_iter(self.0.values().map(|it| &it.0));
        let mut restated = Vec::from_iter(gone.keys().copied().filter(|it| !used.contains(it)));
        for (user, new @ (column, figures)) in &self.0 {
            match old.0.get(user) {
                Some(before) if before != new => restated.extend([column, &before.0]),
                // A new id may be that of any device that has left its column.
                None if gone.get(column).is_some_and(|it| !it.contains(&figures)) => {
                    restated.push(column);
                }
                _ => {}
            }
        }
        restated.into_iter().cloned().collect()
    }
}

/// The columns that have changed in any way, for when only the digests are known.
pub fn differing(one: &Digests, other: &Digests) -> Columns {
    let columns = one.keys().chain(other.keys());
    columns
        .filter(|it| one.get(*it) != other.get(*it))
        .cloned()
        .collect()
}

/// Those of its plan, its planned reactive power and its limit.
pub fn columns(device: &Device) -> [Option<&str>; 3] {
    let (plan, limit) = (Some(&device.profile), Some(&device.limit_profile));
    [plan, device.q_profile.as_ref(), limit].map(|profile| match profile? {
        Profile::Constant => None,
        Profile::Load => Some("load"),
        Profile::Named(name) => Some(&**name),
    })
}

/// In the order of [`columns`].
fn figures(device: &Device) -> [[f64; 2]; 3] {
    let (p, q) = (device.power.re, device.power.im);
    let scales_q = device.kind == Kind::Load && device.q_profile.is_none();
    let limit = match device.kind {
        Kind::Charger => device.p_min,
        _ => device.p_max,
    };
    [[p, if scales_q { q } else { 0.0 }], [0.0, q], [limit, 0.0]]
}
