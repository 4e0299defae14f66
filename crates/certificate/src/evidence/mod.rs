//! What an area keeps to itself, and its stored form.

mod fourth;

use std::path::Path;
use std::sync::Arc;

use grid::{Day, Edition};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use summary::Digest;

use crate::outer::Hint;
use crate::packed::Packed;
use crate::spool::{Blob, Saved};
use crate::{Frame, Patterns, Rejected, Spool, Triangulation};

const MAGIC: &[u8; 4] = b"FGEV";
/// Each version that can be read, with the meaning that its release gave to an area's files.
const VERSIONS: [(u8, Edition); 3] = [
    (4, Edition::First),
    (5, Edition::Second),
    (6, Edition::Current),
];
const DAMAGED: Rejected = Rejected::Unreadable("it is damaged");

/// What an area needs to prove its summary again, and to follow setpoints within it.
#[derive(Clone, Debug)]
pub struct Evidence {
    edition: Edition,
    pub(crate) summary: Digest,
    pub(crate) devices: Vec<(String, Option<usize>)>,
    /// `None` if its pages are of version 4, and each has its own.
    patterns: Option<Patterns>,
    pub(crate) pages: Vec<Blob>,
    /// For each period, whether its plants were held firm. It is empty before version 6.
    firm: Vec<bool>,
    /// The frames' play. So is this.
    play: Arc<[f32]>,
}

/// From version 5 on, the patterns follow, and from version 6 on, the firm periods and the play.
type Stored = (Digest, Vec<(String, Option<usize>)>, Vec<Saved>);

/// One period's evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page<B = ByteBuf> {
    pub frame: Frame,
    pub witnesses: Packed<B>,
    pub triangulation: Triangulation,
    /// Stored last, since only `check` reads them.
    #[serde(skip)]
    pub hints: Vec<(u8, Hint)>,
    /// Each device's most power in the proof, and then each store's least. Before version 6 it has
    /// only the first part, and that only under a solar error.
    pub proved_powers: Vec<f32>,
}

impl<'a, B: Deserialize<'a>> Page<B> {
    /// A page of version 4 has its own patterns, and is given none.
    fn decode(bytes: &'a [u8], patterns: Option<&Patterns>, with_hints: bool) -> Option<Self> {
        let (mut page, rest) = match patterns {
            None => fourth::page(bytes)?,
            Some(patterns) => {
                let (mut page, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
                page.frame.patterns = patterns.clone();
                (page, rest)
            }
        };
        if with_hints {
            page.hints = postcard::from_bytes(rest).ok()?;
        }
        Some(page)
    }
}

impl Page {
    /// One that [`Self::store`] wrote, with no patterns in its frame. `None` if it is lost or damaged.
    pub(crate) fn load(blob: &Blob) -> Option<Self> {
        Self::decode(&blob.read()?, Some(&Patterns::default()), true)
    }

    pub(crate) fn store(&self, spool: &Spool) -> Blob {
        let room = Vec::with_capacity(self.witnesses.size() * 3 / 2);
        let bytes = postcard::to_extend(&(self, &self.hints), room);
        spool.put(bytes.expect("a vector accepts any bytes"))
    }
}

impl Evidence {
    pub(crate) fn new(
        day: &Day,
        summary: Digest,
        frame: &Frame,
        (pages, firm): (Vec<Blob>, Vec<bool>),
    ) -> Self {
        Self {
            edition: Edition::Current,
            summary,
            devices: day
                .devices
                .iter()
                .map(|it| (it.id.clone(), it.store))
                .collect(),
            patterns: Some(frame.patterns.clone()),
            play: frame.play.clone(),
            pages,
            firm,
        }
    }

    /// That of the summary that it proves.
    pub fn digest(&self) -> Digest {
        self.summary
    }

    /// The id of each flexible device, and its index among the stores.
    pub fn devices(&self) -> &[(String, Option<usize>)] {
        &self.devices
    }

    pub fn periods(&self) -> usize {
        self.pages.len()
    }

    /// The same with only its first page, to follow that period's setpoint with.
    pub fn first_period(&self) -> Self {
        let mut first = self.clone();
        first.pages.truncate(1);
        first
    }

    /// Whether a period's proof held plants below their forecast, and so left no room for them to lack any.
    pub fn is_firm(&self, period: usize) -> bool {
        self.firm.get(period) == Some(&true)
    }

    /// How the release that made it read an area's files, and so by whose rules it is judged.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Whether its proof held plants below their forecast, as that of version 4 did.
    pub fn is_held_firm(&self) -> bool {
        self.edition == Edition::First
    }

    /// Whether the day has the proof's devices, and as many periods.
    pub fn is_for(&self, day: &Day) -> bool {
        let now = day.devices.iter().map(|device| (&device.id, &device.store));
        self.pages.len() == day.periods
            && now.eq(self.devices.iter().map(|(id, store)| (id, store)))
    }

    /// `None` if it is lost or damaged.
    pub(crate) fn page(&self, period: usize, with_hints: bool) -> Option<Page> {
        let bytes = self.pages[period].read()?;
        self.decode(&bytes, with_hints)
    }

    /// The same with no hints, and with its witnesses left in `buffer`.
    pub fn page_in<'a>(
        &'a self,
        period: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Page<&'a Bytes>> {
        let bytes = self.pages[period].read_into(buffer)?;
        self.decode(bytes, false)
    }

    fn decode<'a, B: Deserialize<'a>>(&self, bytes: &'a [u8], with_hints: bool) -> Option<Page<B>> {
        let mut page = Page::decode(bytes, self.patterns.as_ref(), with_hints)?;
        page.frame.play = self.play.clone();
        Some(page)
    }

    /// Each period's frame, unless a page is lost or doesn't fit the day.
    pub(crate) fn frames(&self, day: &Day) -> Option<Vec<Frame>> {
        let frame =
            |period| Some(self.page(period, false)?.frame).filter(|it| it.is_for(day.stores.len()));
        (0..self.pages.len()).map(frame).collect()
    }

    /// The spool files that its pages are in.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        self.pages.iter().filter_map(Blob::file)
    }

    /// Whether every page can still be read.
    pub fn is_intact(&self) -> bool {
        self.pages.iter().all(Blob::is_intact)
    }

    /// Each spooled page that can still be read: its file's name, its offset there, and its bytes.
    pub fn intact_pages(&self) -> impl Iterator<Item = (&str, u64, Vec<u8>)> {
        self.pages.iter().filter_map(Blob::placed)
    }

    /// The whole of it.
    pub fn to_bytes(&self) -> Result<Vec<u8>, Rejected> {
        self.encode(Blob::copied)
    }

    /// Like [`Self::to_bytes`], but leaves the pages in [`Self::files`], for the caller to remove.
    pub fn to_index(&self) -> Result<Vec<u8>, Rejected> {
        self.encode(Blob::referred_to)
    }

    /// A header with the format's version, the body, and a checksum of both.
    fn encode(&self, save: fn(&Blob) -> Option<Saved>) -> Result<Vec<u8>, Rejected> {
        let pages: Option<_> = self.pages.iter().map(save).collect();
        let stored: Stored = (self.summary, self.devices.clone(), pages.ok_or(DAMAGED)?);
        let version = VERSIONS.iter().find(|it| it.1 == self.edition);
        let header = [&MAGIC[..], &[version.expect("each edition has one").0]].concat();
        let bytes = match &self.patterns {
            Some(patterns) if self.edition > Edition::Second => {
                postcard::to_extend(&(stored, patterns, &self.firm, &self.play), header)
            }
            Some(patterns) => postcard::to_extend(&(stored, patterns), header),
            None => postcard::to_extend(&stored, header),
        };
        let mut bytes = bytes.expect("a vector accepts any bytes");
        bytes.extend(Digest::of(&bytes).0);
        Ok(bytes)
    }

    /// Reads either form. An index needs the `folder` that its pages were spooled to.
    pub fn from_bytes(bytes: &[u8], folder: Option<&Path>) -> Result<Self, Rejected> {
        let Some([version, body @ ..]) = bytes.strip_prefix(MAGIC) else {
            return Err(Rejected::Unreadable("it is another kind of file"));
        };
        let Some(&(_, edition)) = VERSIONS.iter().find(|it| it.0 == *version) else {
            return Err(Rejected::Unreadable("it needs another version of flexgate"));
        };
        let ((summary, devices, pages), rest): (Stored, _) = match bytes.split_last_chunk() {
            Some((content, checksum)) if Digest::of(content).0 == *checksum => {
                postcard::take_from_bytes(body).map_err(|_| DAMAGED)?
            }
            _ => return Err(DAMAGED),
        };
        let (patterns, (firm, play)) = match edition {
            Edition::First => Ok((None, Default::default())),
            Edition::Second => postcard::from_bytes(rest).map(|it| (Some(it), Default::default())),
            _ => postcard::from_bytes(rest).map(|(it, rest)| (Some(it), rest)),
        }
        .map_err(|_| DAMAGED)?;
        let pages: Result<_, _> = pages.into_iter().map(|page| page.open(folder)).collect();
        Ok(Self {
            edition,
            summary,
            devices,
            patterns,
            firm,
            play,
            pages: pages.map_err(Rejected::Unreadable)?,
        })
    }
}
