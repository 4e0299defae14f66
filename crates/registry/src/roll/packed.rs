//! The form in which counts are sent and saved.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::Duration;

use ledger::Pulse;
use serde::{Deserialize, Deserializer, Serialize};

use super::register::{Silence, Silences};

/// It must end its message, so that one without `spells` can be read.
#[derive(Default, Serialize, Deserialize)]
pub struct Packed {
    counts: BTreeMap<String, (Pulse, Duration)>,
    #[serde(deserialize_with = "if_any")]
    spells: Vec<u64>,
}

fn if_any<'a, D: Deserializer<'a>>(rest: D) -> Result<Vec<u64>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

impl From<Silences> for Packed {
    fn from(all: Silences) -> Self {
        let parts = all
            .into_iter()
            .map(|(area, (pulse, it))| ((area, (pulse, it.unheard)), it.spell));
        let (counts, spells) = parts.unzip();
        Self { counts, spells }
    }
}

impl From<Packed> for Silences {
    fn from(Packed { counts, spells }: Packed) -> Self {
        let parts = counts.into_iter().zip(spells.into_iter().chain(repeat(0)));
        (parts.map(|((area, (pulse, unheard)), spell)| (area, (pulse, Silence { spell, unheard }))))
            .collect()
    }
}

#[test]
fn counts_are_read_with_or_without_spells() -> postcard::Result<()> {
    let (pulse, unheard) = (
        Pulse {
            incarnation: 1,
            counter: 2,
        },
        Duration::from_secs(30),
    );
    let with = |spell| Silences::from([("a".into(), (pulse, Silence { spell, unheard }))]);
    let bare = postcard::to_stdvec(&BTreeMap::from([("a", (pulse, unheard))]))?;
    let whole = postcard::to_stdvec(&Packed::from(with(3)))?;
    assert!(whole.starts_with(&bare));
    for (bytes, spell) in [(bare, 0), (whole, 3)] {
        assert_eq!(
            Silences::from(postcard::from_bytes::<Packed>(&bytes)?),
            with(spell)
        );
    }
    Ok(())
}
