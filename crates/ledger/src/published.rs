//! The record of a published schedule.

use planted::Bug;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use summary::{Digest, ScheduleId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Published {
    pub id: ScheduleId,
    /// The digest of the encoded schedule, or of its [`summary::Head`].
    pub payload: Digest,
    /// Those that the head names, which must be kept with it. Only replicas are told them.
    #[serde(skip)]
    pub pieces: Vec<Digest>,
    pub scheduler: String,
    pub areas: u32,
    pub on_fallback: u32,
    /// The [`crate::Inputs::version`] that it was made from, if its scheduler said.
    pub inputs: Option<u64>,
    /// What it admits to be wrong with it.
    pub alarms: Vec<String>,
}

impl Published {
    /// All that it is stored as.
    pub fn payloads(&self) -> impl Iterator<Item = Digest> {
        let pieces = self
            .pieces
            .iter()
            .filter(|_| !Bug::PiecesUnnamed.is_planted());
        [self.payload].into_iter().chain(pieces.copied())
    }
}

type First = (ScheduleId, Digest, String, u32, u32);

/// The binary form of a cycle's schedule. It is inside archive pages, which are named by their hash,
/// so the first two variants have the bytes of the `Option` that log version 5 held.
#[derive(Serialize, Deserialize)]
enum Stored {
    Skipped,
    Bare(First),
    Whole(First, Option<u64>, Vec<String>),
    InPieces(First, Option<u64>, Vec<String>, Vec<Digest>),
}

pub fn serialize<S: Serializer>(schedule: &Option<Published>, to: S) -> Result<S::Ok, S::Error> {
    let Some(it) = schedule.clone().filter(|_| !to.is_human_readable()) else {
        return schedule.serialize(to);
    };
    let first = (it.id, it.payload, it.scheduler, it.areas, it.on_fallback);
    match it.inputs.is_none() && it.alarms.is_empty() {
        _ if !it.pieces.is_empty() => {
            Stored::InPieces(first, it.inputs, it.alarms, it.pieces).serialize(to)
        }
        true => Stored::Bare(first).serialize(to),
        false => Stored::Whole(first, it.inputs, it.alarms).serialize(to),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Published>, D::Error> {
    if from.is_human_readable() {
        return Option::deserialize(from);
    }
    let (first, inputs, alarms, pieces) = match Stored::deserialize(from)? {
        Stored::Skipped => return Ok(None),
        Stored::Bare(first) => (first, None, Vec::new(), Vec::new()),
        Stored::Whole(first, inputs, alarms) => (first, inputs, alarms, Vec::new()),
        Stored::InPieces(first, inputs, alarms, pieces) => (first, inputs, alarms, pieces),
    };
    let (id, payload, scheduler, areas, on_fallback) = first;
    Ok(Some(Published {
        id,
        payload,
        pieces,
        scheduler,
        areas,
        on_fallback,
        inputs,
        alarms,
    }))
}
