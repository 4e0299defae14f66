//! One pack: a file of payloads that only grows. Each record can be found and checked by itself.
//!
//! ```text
//! "FGPL" | its own offset, u32 | length, u32 | when it was written, i64 ns | digest | the bytes
//! ```
//!
//! Numbers are little-endian. A record that was removed keeps its head, marked "FGRM", so zeros
//! anywhere else are damage.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use disk::{Disk, Format};
use jiff::Timestamp;
use planted::Bug;
use summary::Digest;

use super::{Holding, PAYLOAD_FOLDER, Payload, Source};

const FORMAT: Format = Format {
    name: "payload pack",
    version: 1,
};
const MARK: &[u8; 4] = b"FGPL";
const REMOVED: &[u8; 4] = b"FGRM";
const HEAD_BYTES: usize = 52;
/// Records are written in pieces of about this size, which stay in the processor's cache.
const PIECE_BYTES: usize = 1 << 20;

/// Where a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
    /// Of the payload. It is 0 for one that was found damaged, which therefore never passes.
    pub length: u32,
}

pub type Entry = (Digest, Place);

pub fn path(pack: u32) -> String {
    format!("{PAYLOAD_FOLDER}/{pack:08}.pack")
}

/// The numbers of the packs that are there.
pub fn all(disk: &dyn Disk) -> io::Result<impl Iterator<Item = u32>> {
    let number = |name: String| name.strip_suffix(".pack")?.parse().ok();
    Ok(disk.list(PAYLOAD_FOLDER)?.into_iter().filter_map(number))
}

/// The number of the last pack, or 0 if there is none.
pub fn last(disk: &dyn Disk) -> io::Result<u32> {
    Ok(all(disk)?.max().unwrap_or(0))
}

/// Whether a pack of this length has no record but those at these places. It reads only heads, and
/// any that is damaged may have been another record's.
pub fn has_only(disk: &dyn Disk, pack: u32, length: u32, places: &BTreeSet<Place>) -> bool {
    let mut at = FORMAT.encode(&()).map_or(0, |it| it.len() as u64);
    while at < length.into()
        && let Ok(head) = disk.read_span(&path(pack), at..at + HEAD_BYTES as u64)
        && head.len() == HEAD_BYTES
        && let (_, place) = parse_head(&head, pack, at as u32)
        && (places.contains(&place) || is_removed(&head, place.offset))
    {
        at = place.span().end;
    }
    at == u64::from(length)
}

/// Starts an empty pack, and returns its length.
pub fn create(disk: &dyn Disk, pack: u32) -> io::Result<u32> {
    let title = FORMAT.encode(&())?;
    disk::replace(disk, &path(pack), &title)?;
    Ok(title.len() as u32)
}

/// Where the next record goes.
pub struct End {
    pub pack: u32,
    /// `None` until the pack has been created. No pack is added to after a start or a failed write,
    /// since its end may be torn.
    pub length: Option<u32>,
    piece: Vec<u8>,
}

impl End {
    pub fn at(pack: u32) -> Self {
        let (length, piece) = (None, Vec::new());
        Self {
            pack,
            length,
            piece,
        }
    }

    pub fn close(&mut self) {
        self.pack += u32::from(self.length.take().is_some());
    }

    /// Writes records from `start` on, and syncs them.
    pub fn append<'a>(
        &mut self,
        disk: &dyn Disk,
        start: u32,
        payloads: impl Iterator<Item = &'a Payload>,
        source: Source,
        now: Timestamp,
    ) -> io::Result<Vec<Entry>> {
        let (path, mut payloads) = (path(self.pack), payloads.peekable());
        let (mut entries, mut end) = (Vec::new(), start);
        let evict = |span| (source == Source::History).then(|| disk.evict(&path, span));
        while payloads.peek().is_some() {
            let written = u64::from(end);
            self.piece.clear();
            while let Some(payload) = payloads.next_if(|_| self.piece.len() < PIECE_BYTES) {
                let (pack, offset, length) = (self.pack, end, payload.bytes.len() as u32);
                let place = Place {
                    pack,
                    offset,
                    length,
                };
                push(&mut self.piece, offset, payload, now);
                entries.push((payload.digest, place));
                end = place.span().end.try_into().map_err(io::Error::other)?;
            }
            disk.extend(&path, written, &self.piece)?;
            // The disk then works on this piece while the next is being copied.
            evict(written..end.into());
        }
        if !Bug::PayloadAcknowledgedBeforeSync.is_planted() {
            disk.sync(&path)?;
        }
        evict(0..end.into());
        self.length = Some(end);
        Ok(entries)
    }
}

/// Adds the record that belongs at `offset` to `out`.
fn push(out: &mut Vec<u8>, offset: u32, payload: &Payload, now: Timestamp) {
    out.put_slice(MARK);
    out.put_u32_le(offset);
    out.put_u32_le(payload.bytes.len() as u32);
    out.put_i64_le(now.as_nanosecond() as i64);
    out.put_slice(&payload.digest.0);
    out.put_slice(&payload.bytes);
}

/// What a whole pack was found to hold.
pub struct Scan {
    pub entries: Vec<Entry>,
    /// Where the first bytes are that belong to no sound record.
    pub first_gap: Option<u32>,
}

/// Reads a whole pack, past holes, tears, damage and sectors that can't be read.
pub fn scan(disk: &dyn Disk, pack: u32) -> io::Result<Scan> {
    let bytes = disk.salvage(&path(pack))?.unwrap_or_default();
    match FORMAT.decode::<()>(&path(pack), &bytes) {
        Err(error) if error.kind() == ErrorKind::Unsupported => return Err(error),
        _ => {}
    }
    let (mut entries, mut first_gap, mut at) = (Vec::new(), None, FORMAT.encode(&())?.len());
    while let Some(head) = bytes.get(at..at + HEAD_BYTES) {
        let offset = at as u32;
        let signs = signs_of_a_record(head, offset);
        if signs > 0 {
            let (digest, place) = parse_head(head, pack, offset);
            let end = place.span().end as usize;
            let body = bytes.get(at + HEAD_BYTES..end);
            // Until its bytes are zeros, the length of a removed record can't be trusted.
            if is_removed(head, offset) && body.is_some_and(|it| it.iter().all(|&it| it == 0)) {
                at = end;
                continue;
            }
            let actual = body.filter(|_| signs == 2).map(Digest::of);
            if actual == Some(digest) {
                entries.push((digest, place));
                at = end;
                continue;
            }
            // The damage may be in the digest itself. Either way, the replica mustn't deny it.
            let damaged = Place { length: 0, ..place };
            entries.extend(actual.into_iter().chain([digest]).map(|it| (it, damaged)));
        }
        first_gap.get_or_insert(offset);
        at += 1;
    }
    let first_gap = first_gap.or((at != bytes.len()).then_some(at.min(bytes.len()) as u32));
    Ok(Scan { entries, first_gap })
}

/// [`scan`], of what is really on the disk.
///
/// A killed process may have left writes in the page cache. If their sync failed in an earlier
/// start, they can still be read from there, and later syncs succeed without them.
pub fn scan_durable(disk: &dyn Disk, pack: u32) -> io::Result<Scan> {
    if disk.exists(&path(pack))? {
        disk.sync(&path(pack))?;
        disk.uncache(&path(pack))?;
    }
    scan(disk, pack)
}

fn is_removed(head: &[u8], offset: u32) -> bool {
    head.len() >= HEAD_BYTES && head.starts_with(REMOVED) && head[4..8] == offset.to_le_bytes()
}

/// A sound record has both. The offset keeps a payload's own bytes from passing for one.
fn signs_of_a_record(head: &[u8], offset: u32) -> u8 {
    u8::from(head[..4] == *MARK) + u8::from(head[4..8] == offset.to_le_bytes())
}

fn parse_head(head: &[u8], pack: u32, offset: u32) -> Entry {
    let mut digest = Digest([0; 32]);
    digest.0.copy_from_slice(&head[20..HEAD_BYTES]);
    let place = Place {
        pack,
        offset,
        length: (&head[8..]).get_u32_le(),
    };
    (digest, place)
}

impl Place {
    /// The part of the pack that the record takes.
    pub fn span(self) -> Range<u64> {
        let start = u64::from(self.offset);
        start..start + HEAD_BYTES as u64 + u64::from(self.length)
    }

    pub fn read(self, disk: &dyn Disk, digest: Digest) -> Holding {
        let Ok(record) = disk.read_span(&path(self.pack), self.span()) else {
            return Holding::Damaged;
        };
        if is_removed(&record, self.offset) {
            Holding::Nothing
        } else if self.heads(&record, digest) && Digest::of(&record[HEAD_BYTES..]) == digest {
            Holding::Intact(Bytes::from(record).slice(HEAD_BYTES..))
        } else {
            Holding::Damaged
        }
    }

    /// Whether the record is still there. Its bytes are not checked.
    pub fn has(self, disk: &dyn Disk, digest: Digest) -> bool {
        let head = Self { length: 0, ..self }.span();
        (disk.read_span(&path(self.pack), head)).is_ok_and(|head| self.heads(&head, digest))
    }

    /// Gives the record's space back.
    pub fn remove(self, disk: &dyn Disk) -> io::Result<()> {
        let Range { start, end } = self.span();
        disk.extend(&path(self.pack), start, REMOVED)?;
        // A hole of no length is refused.
        if self.length == 0 {
            return Ok(());
        }
        match disk.erase(&path(self.pack), start + HEAD_BYTES as u64..end) {
            // With no holes, the space comes back once the whole pack is spent.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            erased => erased,
        }
    }

    fn heads(self, record: &[u8], digest: Digest) -> bool {
        record.len() >= HEAD_BYTES
            && signs_of_a_record(record, self.offset) == 2
            && parse_head(record, self.pack, self.offset) == (digest, self)
    }
}
