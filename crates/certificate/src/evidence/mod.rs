//! What an area keeps to itself.

mod file;
mod fourth;
mod page;

use std::path::Path;
use std::sync::Arc;

use grid::{AreaFiles, Basis, Day, Edition, StoredDay};
use serde::Deserialize;
use serde_bytes::Bytes;
use summary::Digest;

use crate::spool::Blob;
use crate::{Claim, Frame, Patterns, Rejected};
pub use page::Page;

const DAMAGED: Rejected = Rejected::Unreadable("it is damaged");

/// What an area needs to prove its summary again, and to follow setpoints within it.
#[derive(Clone, Debug)]
pub struct Evidence {
    day: Kept,
    /// The digest of the files that its day was read from, if it was told.
    files: Option<Digest>,
    pub(crate) summary: Digest,
    pub(crate) devices: Vec<(String, Option<usize>)>,
    /// `None` if its pages are of version 4, and each has its own.
    patterns: Option<Patterns>,
    pub(crate) pages: Vec<Blob>,
    /// For each period, whether its plants were held firm. It is empty before version 6.
    firm: Vec<bool>,
    /// The frames' play. So is this.
    play: Arc<[f32]>,
    /// That of its summary's first period. Releases before 0.7.0 kept none.
    claim: Option<Claim>,
}

/// What it has of the day that it was proved for.
#[derive(Clone, Debug)]
enum Kept {
    Edition(Edition),
    /// The parts of a [`StoredDay`].
    Day([Blob; 2]),
}

impl Evidence {
    pub(crate) fn new(
        day: &Day,
        summary: Digest,
        frame: &Frame,
        (pages, firm): (Vec<Blob>, Vec<bool>),
        claim: Claim,
        stored_day: [Blob; 2],
    ) -> Self {
        Self {
            day: Kept::Day(stored_day),
            files: None,
            claim: Some(claim),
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

    pub fn claim(&self) -> Option<Claim> {
        self.claim
    }

    /// The id of each flexible device, and its index among the stores.
    pub fn devices(&self) -> &[(String, Option<usize>)] {
        &self.devices
    }

    pub fn periods(&self) -> usize {
        self.pages.len()
    }

    /// It stays the same while a period is carried from one summary to the next.
    pub fn page_digest(&self, period: usize) -> Option<Digest> {
        self.pages[period].digest()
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

    /// The day that it was proved for, or else how to read that from the area's files.
    pub fn basis(&self) -> Result<Basis, Rejected> {
        match &self.day {
            Kept::Edition(edition) => Ok(Basis::Reading(*edition)),
            Kept::Day(parts) => {
                let [wiring, cycle] = parts.each_ref().map(|it| it.read().ok_or(DAMAGED));
                Ok(Basis::Day(StoredDay([wiring?.into(), cycle?.into()])))
            }
        }
    }

    /// Notes which files its day was read from, where no archive keeps them beside it.
    pub fn read_from(self, files: &AreaFiles) -> Self {
        let files = Some(Digest(files.digest()));
        Self { files, ..self }
    }

    /// Like [`Self::basis`], for files that may have been edited since it was [read from](Self::read_from)
    /// them. Its own day says nothing of such files.
    pub fn basis_for(&self, files: &AreaFiles) -> Result<Basis, Rejected> {
        match self.day {
            Kept::Day(_) if self.files != Some(Digest(files.digest())) => {
                Ok(Edition::Current.into())
            }
            _ => self.basis(),
        }
    }

    /// Its pages, and then its day.
    fn blobs(&self) -> impl Iterator<Item = &Blob> {
        let day = match &self.day {
            Kept::Day(parts) => &parts[..],
            Kept::Edition(_) => &[],
        };
        self.pages.iter().chain(day)
    }

    /// Whether its proof held plants below their forecast, as that of version 4 did.
    pub fn is_held_firm(&self) -> bool {
        matches!(self.day, Kept::Edition(Edition::First))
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
        self.blobs().filter_map(Blob::file)
    }

    /// Whether every page can still be read, and has its checksum.
    pub fn is_readable(&self) -> bool {
        let mut buffer = Vec::new();
        self.blobs().all(|it| it.read_into(&mut buffer).is_some())
    }

    /// Whether each has its hash too, which can't be forged.
    pub fn is_intact(&self) -> bool {
        self.blobs().all(Blob::is_intact)
    }

    /// How many of its pages are in files.
    pub fn spooled_pages(&self) -> usize {
        self.blobs().filter_map(Blob::file).count()
    }

    /// Each spooled page that can still be read: its file's name, its offset there, and its bytes.
    pub fn intact_pages(&self) -> impl Iterator<Item = (&str, u64, Vec<u8>)> {
        self.blobs().filter_map(Blob::placed)
    }
}
