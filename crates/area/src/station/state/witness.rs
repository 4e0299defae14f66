//! What the active copy has the registry keep of its inputs. So a copy knows that it is behind, whatever
//! its disk says and though the other is dead.

use std::collections::BTreeMap;

use grid::AreaFiles;
use inbox::{Absence, Delivery};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use crate::station::inputs::{FORECAST, OUTAGES, SWITCHING, absence};
use crate::station::record::Carriers;
use crate::station::telecontrol::LastMove;

/// How many earlier deliveries of each file it names.
const KEPT: usize = 8;

/// A file's digest is given only as its [`tag`].
#[derive(Clone, Default, PartialEq)]
pub struct Witnessed {
    /// Each has a date, which only rises, and tells the later of two views.
    files: BTreeMap<String, (Timestamp, Delivery)>,
    pub points: Option<LastMove>,
    pub carriers: Carriers,
    /// When a copy first vouched for its files.
    pub began: Option<Timestamp>,
    /// When one last took over with no record, as after a restore of the registry.
    pub resumed: Option<Timestamp>,
}

/// All that 0.4.0 writes and reads. It goes first, so either copy may be upgraded first.
type Tags = BTreeMap<String, (Timestamp, Digest)>;

/// Readings carry their own times, and the registry has the switches of ties.
pub fn is_witnessed(name: &str) -> bool {
    matches!(absence(name), Absence::Meaningful | Absence::Mistaken)
}

/// It is salted with the network, since the registry could guess a short list from its plain digest.
fn tag(name: &str, network: Option<Digest>, file: Option<Digest>) -> Digest {
    Digest::of(&postcard::to_stdvec(&(name, [network, file])).expect("it is plain data"))
}

impl Witnessed {
    pub fn new() -> Self {
        Self::default()
    }

    /// A lone copy needs only this, since its files outlast its `state`.
    pub fn only_points(&self) -> Self {
        Self {
            points: self.points,
            carriers: self.carriers.clone(),
            ..Self::new()
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let files = self.files.iter();
        let tags = files.filter_map(|(name, (at, it))| Some((name.clone(), (*at, it.digest?))));
        let bytes = match *self == Self::new() {
            true => postcard::to_stdvec(&Tags::new()),
            false => {
                let times = [self.began, self.resumed];
                let rest = (&self.files, self.points, times, &self.carriers);
                postcard::to_stdvec(&(Tags::from_iter(tags), rest))
            }
        };
        bytes.expect("it is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let Ok((tags, rest)) = postcard::take_from_bytes::<Tags>(bytes) else {
            return Self::unknown(bytes);
        };
        let (files, points, [began, resumed], carriers) = postcard::from_bytes(rest)
            .unwrap_or_else(|_| {
                let file = |(name, (at, tag))| (name, (at, Delivery::at(Some(tag), at)));
                (
                    tags.into_iter().map(file).collect(),
                    None,
                    [None; 2],
                    Carriers::default(),
                )
            });
        Self {
            files,
            points,
            began,
            resumed,
            carriers,
        }
    }

    /// One that can't be read may be of any files, so each must be delivered again.
    fn unknown(bytes: &[u8]) -> Self {
        let any = Delivery {
            id: 0,
            until: Timestamp::MAX,
            ..Delivery::at(Some(Digest::of(bytes)), Timestamp::MIN)
        };
        let names = [
            AreaFiles::SETTINGS,
            AreaFiles::DEVICES,
            FORECAST,
            SWITCHING,
            OUTAGES,
        ];
        let names = names.into_iter().filter(|_| !bytes.is_empty());
        Self {
            files: (names.map(|it| (it.into(), (Timestamp::MIN, any.clone())))).collect(),
            ..Self::new()
        }
    }

    /// Views may come out of order.
    pub fn hear(&mut self, other: Self) {
        for (name, change) in other.files {
            if self.files.get(&name).is_none_or(|it| it.0 <= change.0) {
                self.files.insert(name, change);
            }
        }
        self.points = self.points.max(other.points);
        self.carriers = other.carriers.max(self.carriers.clone());
        self.began = self.began.into_iter().chain(other.began).min();
        self.resumed = self.resumed.max(other.resumed);
    }

    /// A restored registry may not know that the pair had begun.
    pub fn resume(&mut self, time: Timestamp) {
        self.resumed = self.resumed.max(Some(time));
        self.began.get_or_insert(Timestamp::MIN);
    }

    /// 0.4.0 noted no beginning, but had begun by its earliest date.
    pub fn begin_by(&mut self, time: Timestamp) {
        let dates = self.files.values().map(|it| it.0);
        self.began = dates.chain(self.began).chain([time]).min();
    }

    /// Its delivery of a file, with the plain digest of whatever the `own` one has held. The `network` too
    /// may have been another.
    pub fn of(&self, name: &str, own: &Delivery, network: &Delivery) -> Option<Delivery> {
        let mut seen = self.files.get(name)?.1.clone();
        let held = |it: &Delivery| {
            let former = it.former.iter().copied().map(Some);
            Vec::from_iter([it.digest].into_iter().chain(former))
        };
        let (files, networks) = (held(own), held(network));
        let plain = |tagged: Digest| {
            let fits = |file: &_| networks.iter().any(|it| tag(name, *it, *file) == tagged);
            files.iter().copied().find(fits).unwrap_or(Some(tagged))
        };
        seen.digest = seen.digest.and_then(plain);
        seen.former = seen.former.into_iter().filter_map(plain).collect();
        Some(seen)
    }

    pub fn retain(&mut self, is_read: impl Fn(&str) -> bool) {
        self.files.retain(|name, _| is_read(name));
    }

    /// To deliver the same bytes again costs the registry nothing, while the standby hears of that.
    pub fn vouch(
        &mut self,
        name: &str,
        own: &Delivery,
        network: &Delivery,
        time: Timestamp,
        is_heard: bool,
    ) {
        let (tag, last) = (|it| tag(name, network.digest, it), self.files.get(name));
        let digest = Some(tag(own.digest));
        let stands = |it: &Delivery| it.until <= own.until && (is_heard || it.id == own.id);
        if last.is_some_and(|it| it.1.digest == digest && stands(&it.1)) {
            return;
        }
        let at = last.map_or(time, |it| time.max(it.0 + SignedDuration::from_micros(1)));
        // Only a forecast leaves anything behind: the rows that the next one drops.
        let former = own
            .former
            .iter()
            .take(if name == FORECAST { KEPT } else { 0 });
        let seen = Delivery {
            digest,
            knew: own.knew.iter().take(KEPT).copied().collect(),
            former: former.map(|it| tag(Some(*it))).collect(),
            ..*own
        };
        self.files.insert(name.into(), (at, seen));
    }
}
