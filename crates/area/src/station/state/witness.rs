//! What the active copy has the registry keep of its inputs.

use std::collections::BTreeMap;

use super::State;
use crate::station::record::Carriers;
use crate::station::telecontrol::LastMove;

#[derive(Clone, Default, PartialEq)]
pub struct Witnessed {
    pub points: Option<LastMove>,
    pub carriers: Carriers,
}

impl Witnessed {
    pub fn encode(&self) -> Vec<u8> {
        match *self == Self::default() {
            true => Vec::new(),
            false => postcard::to_stdvec(&(self.points, &self.carriers)).expect("it is plain data"),
        }
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let (points, carriers) = postcard::from_bytes(bytes).unwrap_or_default();
        Self { points, carriers }
    }
}

#[derive(Default)]
pub struct Witness {
    pub note: Witnessed,
    missed: BTreeMap<String, String>,
}

impl Witness {
    pub fn hear(&mut self, other: Witnessed) {
        self.note.points = self.note.points.max(other.points);
        self.note.carriers = other.carriers.max(self.note.carriers.clone());
    }
}

impl State {
    pub(super) fn review_note(&mut self) {}

    pub(super) fn missed(&self) -> &BTreeMap<String, String> {
        &self.witness.missed
    }

    pub fn has_missed_input(&self) -> bool {
        !self.missed().is_empty()
    }

    pub fn to_witness(&self) -> Option<Witnessed> {
        self.role.is_confirmed.then(|| self.witness.note.clone())
    }
}
