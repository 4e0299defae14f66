//! The devices' figures that a forecast's columns scale.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Device, Forecast, Profile};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

/// The columns that scale a device, by [`Forecast::key`], and its plan's P and Q and its range of P.
pub(crate) type Scaled = ([Option<String>; 3], [f64; 4]);

/// Each device that has a profile, by id. It stays encoded, since it is seldom needed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Figures {
    pub digest: Digest,
    encoded: Arc<ByteBuf>,
}

impl Figures {
    pub fn of(devices: &[Device]) -> Self {
        let own = |it: &Device| Some((it.id.clone(), scaled(it)?));
        Self::encode(&devices.iter().filter_map(own).collect())
    }

    pub(crate) fn decode(&self) -> Option<BTreeMap<String, Scaled>> {
        postcard::from_bytes(&self.encoded).ok()
    }

    pub(crate) fn has_devices_of(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| it.decode().unwrap_or_default());
        other.keys().all(|it| own.contains_key(it))
    }

    pub(crate) fn encode(all: &BTreeMap<String, Scaled>) -> Self {
        let encoded = postcard::to_stdvec(all).expect("it is plain data");
        Self {
            digest: Digest::of(&encoded),
            encoded: Arc::new(encoded.into()),
        }
    }
}

pub(crate) fn scaled(device: &Device) -> Option<Scaled> {
    let keys = columns(device).map(|it| it.map(Forecast::key));
    let figures = [device.power.re, device.power.im, device.p_min, device.p_max];
    keys.iter().any(Option::is_some).then_some((keys, figures))
}

/// Those of its plan, its planned reactive power and its limit.
pub(crate) fn columns(device: &Device) -> [Option<&str>; 3] {
    let (plan, limit) = (Some(&device.profile), Some(&device.limit_profile));
    [plan, device.q_profile.as_ref(), limit].map(|profile| match profile? {
        Profile::Constant => None,
        Profile::Load => Some("load"),
        Profile::Named(name) => Some(&**name),
    })
}
