//! The notes of earlier releases. Each file that those of 0.4.0 and 0.5.0 list is read as revision 0.

use std::collections::BTreeMap;

use documents::Revision;
use grid::AreaFiles;
use jiff::Timestamp;
use summary::Digest;

use super::{Citation, Note, shortened};
use crate::inputs::FORECAST;
use crate::record::Carriers;
use crate::telecontrol::LastMove;

/// All that 0.4.0 wrote. 0.5.0 wrote it too, and then the [`Rest`].
type Tags = BTreeMap<String, (Timestamp, Digest)>;
type Rest = (
    BTreeMap<String, (Timestamp, Delivery)>,
    Option<LastMove>,
    [Option<Timestamp>; 2],
    Carriers,
);
/// It only has to be read past.
type Delivery = (
    u64,
    Option<Digest>,
    [Timestamp; 2],
    Vec<u64>,
    Vec<Digest>,
    Option<Timestamp>,
);

fn first(file: String, tag: Digest) -> Citation {
    Citation {
        file,
        revision: Revision::FIRST,
        periods: None,
        salt: None,
        tag: shortened(tag),
    }
}

pub fn decode(bytes: &[u8]) -> Option<Note> {
    let (tags, rest) = postcard::take_from_bytes::<Tags>(bytes).ok()?;
    let (_, points, _, carriers) = postcard::from_bytes::<Rest>(rest).unwrap_or_default();
    Some(Note {
        cited: Vec::from_iter(tags.into_iter().map(|(file, it)| first(file, it.1))),
        points: points.map(Into::into),
        carriers,
        homes: None,
    })
}

/// A note that can't be read may be of any files. No first ones meet this.
pub fn unreadable() -> Note {
    let mut note = Note::default();
    for file in [AreaFiles::SETTINGS, AreaFiles::DEVICES, FORECAST] {
        note.cite(first(file.into(), Digest::of(&[])));
    }
    note
}

#[cfg(test)]
mod tests {
    use super::super::{FORMAT, Head};
    use super::*;

    #[derive(serde::Serialize)]
    struct DeliveryOfLastRelease {
        id: u64,
        digest: Option<Digest>,
        from: Timestamp,
        until: Timestamp,
        knew: Vec<u64>,
        former: Vec<Digest>,
        copied: Option<Timestamp>,
    }

    #[test]
    fn a_note_of_the_second_format_keeps_all_that_it_had() {
        let mut points = crate::telecontrol::Points::default();
        points.note_move(3, Timestamp::UNIX_EPOCH, None);
        let cited = vec![first(FORECAST.into(), Digest::of(b"salted"))];
        let carriers = Carriers::default().with("gateway", 3);
        let parts: Head = (cited.clone(), points.last_move, carriers.clone(), None);
        let note = Note::decode(&postcard::to_extend(&parts, FORMAT.to_vec()).unwrap());
        assert!(
            note.last_move() == points.last_move
                && note.carriers == carriers
                && note.cited == cited
        );
        let own = note.encode();
        assert!(postcard::from_bytes::<Head>(own.strip_prefix(FORMAT).unwrap()).unwrap() == parts);
        assert!(Note::decode(&own) == note);
    }

    #[test]
    fn a_note_of_the_last_release_keeps_its_gateways() {
        let (time, tag) = (Timestamp::MIN, Digest::of(b"salted"));
        let delivery = DeliveryOfLastRelease {
            id: 7,
            digest: Some(tag),
            from: time,
            until: Timestamp::MAX,
            knew: vec![5, 6],
            former: vec![tag],
            copied: None,
        };
        let carriers = Carriers::default().with("gateway", 3);
        let files = BTreeMap::from([(FORECAST, (time, delivery))]);
        let rest = (files, None::<LastMove>, [Some(time), None], &carriers);
        let bytes = postcard::to_stdvec(&(BTreeMap::from([(FORECAST, (time, tag))]), rest));
        let note = Note::decode(&bytes.unwrap());
        assert!(note.carriers == carriers && note.cited == [first(FORECAST.into(), tag)]);
    }
}
