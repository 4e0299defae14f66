//! Entries that 0.4.0 and 0.5.0 wrote of how files came. They are only read past, so only their shapes matter.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

pub type Marks = BTreeMap<
    String,
    (
        Option<(Digest, SystemTime)>,
        Option<Timestamp>,
        Option<SystemTime>,
    ),
>;
pub type Doubts = [BTreeSet<String>; 2];
pub type Logged = (Arrival, [Delivery; 2], Option<u64>);

type Delivery = (
    u64,
    Option<Digest>,
    [Timestamp; 2],
    Vec<u64>,
    Vec<Digest>,
    Option<Timestamp>,
);
type Arrival = (
    Content,
    u32,
    [SystemTime; 2],
    Option<[SystemTime; 2]>,
    bool,
    Option<Digest>,
    bool,
);

#[derive(Clone, Serialize, Deserialize)]
pub enum Content {
    File(Digest),
    Unreadable,
    Removed,
    Missing,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sheet {
    forecast: Digest,
    figures: Digest,
    rows: Option<super::recall::Excerpt>,
}

impl From<Sheet> for super::recall::Sheet {
    fn from(old: Sheet) -> Self {
        Self {
            forecast: old.forecast,
            revision: None,
            figures: old.figures,
            rows: old.rows,
        }
    }
}
