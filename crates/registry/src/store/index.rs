//! Says where in a range of packs each payload is, with about one read and nothing in memory.
//!
//! An index file is a title and then buckets of 512 bytes, each with its own checksum. Digests are
//! evenly spread, so a digest's value gives its bucket. A full bucket spills into the next, which
//! keeps the whole file sorted, so two files merge in one pass.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::{Buf, BufMut};
use disk::{Disk, Format};
use summary::Digest;

use super::dropped::Dropped;
use super::pack::{Entry, Place};

/// Everything in it can be made again from the packs.
pub const INDEX_FOLDER: &str = "index";
const FORMAT: Format = Format {
    name: "payload index",
    version: 1,
};
const BUCKET_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 16;
const CAPACITY: usize = 11;
/// The entries that a bucket holds on average. About one look-up in seven then reads a second.
const LOAD: usize = 7;
/// How many buckets a merge reads or writes at a time.
const STRIDE: u64 = 2048;

/// One index file. Its name says all that a look-up needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Index {
    pub first: u32,
    pub last: u32,
    pub buckets: u64,
}

impl Index {
    /// The files, in the order of their packs and widest first.
    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let names = disk.list(INDEX_FOLDER)?;
        let mut all: Vec<_> = names.iter().filter_map(|it| Self::named(it)).collect();
        all.sort_by_key(|it| (it.first, u32::MAX - it.last));
        for index in &all {
            let title = disk.read_span(&index.path(), 0..BUCKET_BYTES as u64);
            match title.and_then(|title| FORMAT.decode::<()>(&index.path(), &title)) {
                Err(error) if error.kind() == ErrorKind::Unsupported => return Err(error),
                _ => {}
            }
        }
        Ok(all)
    }

    fn named(name: &str) -> Option<Self> {
        let (first, rest) = name.split_once('-')?;
        let (last, buckets) = rest.split_once('.')?;
        Some(Self {
            first: first.parse().ok()?,
            last: last.parse().ok()?,
            buckets: buckets.parse().ok().filter(|&count| count > 0)?,
        })
    }

    pub fn path(self) -> String {
        format!(
            "{INDEX_FOLDER}/{}-{}.{}",
            self.first, self.last, self.buckets
        )
    }

    /// About how large the file is.
    pub fn bytes(self) -> u64 {
        span(0..self.buckets).end
    }

    /// Indexes one pack.
    pub fn create(disk: &dyn Disk, pack: u32, mut entries: Vec<Entry>) -> io::Result<Self> {
        entries.sort_unstable();
        let index = Self {
            first: pack,
            last: pack,
            buckets: entries.len().div_ceil(LOAD).max(1) as u64,
        };
        index.write(disk, entries.into_iter().map(Ok))
    }

    /// Writes one file in place of this one and the next. The error names the one that is damaged.
    pub fn merge(self, disk: &dyn Disk, next: Self) -> io::Result<Self> {
        let (mut ours, mut theirs) = (self.entries(disk).peekable(), next.entries(disk).peekable());
        let entries = std::iter::from_fn(|| match (ours.peek(), theirs.peek()) {
            (Some(Ok(one)), Some(Ok(other))) if one > other => theirs.next(),
            (Some(_), _) => ours.next(),
            (None, _) => theirs.next(),
        });
        let merged = Self {
            last: next.last,
            buckets: self.buckets + next.buckets,
            ..self
        };
        merged.write(disk, entries)
    }

    /// Writes one with no entries.
    pub fn empty(disk: &dyn Disk, first: u32, last: u32) -> io::Result<Self> {
        let buckets = 1;
        Self {
            first,
            last,
            buckets,
        }
        .write(disk, std::iter::empty())
    }

    /// Writes it again without the entries of dropped packs, if they take a third of it.
    pub fn thin(self, disk: &dyn Disk, dropped: &Dropped) -> io::Result<Self> {
        let is_kept = |entry: &Entry| !dropped.has(entry.1.pack);
        let (sample, _) = self.stride(disk, 0)?;
        if 3 * sample.iter().filter(|it| is_kept(it)).count() >= 2 * sample.len() {
            return Ok(self);
        }
        let kept = || (self.entries(disk)).filter(|it| it.as_ref().map_or(true, is_kept));
        let count = kept().try_fold(0_usize, |count, entry| entry.map(|_| count + 1))?;
        let buckets = count.div_ceil(LOAD).max(1) as u64;
        Self { buckets, ..self }.write(disk, kept())
    }

    /// The places of each digest, or `None` where this file is damaged.
    pub fn find(self, disk: &dyn Disk, digests: &[Digest]) -> io::Result<Vec<Option<Vec<Place>>>> {
        let homes = digests.iter().map(|it| self.home(it));
        let spans: Vec<_> = homes.clone().map(|home| span(home..home + 1)).collect();
        let buckets = self.read(disk, &spans)?;
        let search = |((digest, home), mut bucket): ((&Digest, u64), Vec<u8>)| {
            let mut places = Vec::new();
            for next in home + 1.. {
                let Some(entries) = decode(&bucket) else {
                    return Ok(None);
                };
                places.extend(entries.iter().filter(|it| it.0 == *digest).map(|it| it.1));
                if entries
                    .get(CAPACITY - 1)
                    .is_none_or(|last| last.0 > *digest)
                {
                    break;
                }
                bucket = self.read(disk, &[span(next..next + 1)])?.remove(0);
            }
            Ok(Some(places))
        };
        digests.iter().zip(homes).zip(buckets).map(search).collect()
    }

    /// A file that has gone, or has a sector that can't be read, reads as damaged.
    fn read(self, disk: &dyn Disk, spans: &[Range<u64>]) -> io::Result<Vec<Vec<u8>>> {
        match disk.read_spans(&self.path(), spans) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                Ok(vec![Vec::new(); spans.len()])
            }
            read => read,
        }
    }

    fn home(self, digest: &Digest) -> u64 {
        ((u128::from((&digest.0[..]).get_u64()) * u128::from(self.buckets)) >> 64) as u64
    }

    /// A file ends with the first bucket that isn't full, from the last home on.
    fn is_end(self, number: u64, bucket: &[Entry]) -> bool {
        number + 1 >= self.buckets && bucket.len() < CAPACITY
    }

    fn write(
        self,
        disk: &dyn Disk,
        sorted: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Self> {
        let mut sorted = sorted.peekable();
        disk::replace_with(disk, &self.path(), |draft| {
            let (mut out, mut written) = (FORMAT.encode(&())?, 0);
            out.resize(BUCKET_BYTES, 0);
            for number in 0.. {
                let is_due = |it: &io::Result<Entry>| {
                    it.as_ref().map_or(true, |it| self.home(&it.0) <= number)
                };
                let due = std::iter::from_fn(|| sorted.next_if(is_due)).take(CAPACITY);
                let bucket = due.collect::<io::Result<Vec<_>>>()?;
                encode(&bucket, &mut out);
                let is_end = self.is_end(number, &bucket);
                if is_end || (number + 1) % STRIDE == 0 {
                    disk.write(draft, written, &out)?;
                    written += out.len() as u64;
                    out.clear();
                }
                if is_end {
                    break;
                }
            }
            Ok(())
        })?;
        Ok(self)
    }

    fn entries(self, disk: &dyn Disk) -> impl Iterator<Item = io::Result<Entry>> {
        let mut next = Some(0);
        let strides = std::iter::from_fn(move || {
            let first = next.take()?;
            Some(match self.stride(disk, first) {
                Ok((entries, is_last)) => {
                    next = (!is_last).then_some(first + STRIDE);
                    entries.into_iter().map(Ok).collect()
                }
                Err(error) => vec![Err(error)],
            })
        });
        strides.flatten()
    }

    /// The entries of some buckets from `first` on, and whether they are the last.
    fn stride(self, disk: &dyn Disk, first: u64) -> io::Result<(Vec<Entry>, bool)> {
        let bytes = self.read(disk, &[span(first..first + STRIDE)])?.remove(0);
        let (mut buckets, mut entries) = (bytes.chunks(BUCKET_BYTES), Vec::new());
        for number in first..first + STRIDE {
            let bucket = buckets.next().and_then(decode);
            let bucket = bucket.ok_or_else(|| io::Error::other(Damaged(self)))?;
            entries.extend_from_slice(&bucket);
            if self.is_end(number, &bucket) {
                return Ok((entries, true));
            }
        }
        Ok((entries, false))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{} is damaged", .0.path())]
pub struct Damaged(pub Index);

fn span(buckets: Range<u64>) -> Range<u64> {
    (buckets.start + 1) * BUCKET_BYTES as u64..(buckets.end + 1) * BUCKET_BYTES as u64
}

fn encode(entries: &[Entry], out: &mut Vec<u8>) {
    let start = out.len();
    out.put_u8(entries.len() as u8);
    for (digest, place) in entries {
        out.put_slice(&digest.0);
        out.put_u32_le(place.pack);
        out.put_u32_le(place.offset);
        out.put_u32_le(place.length);
    }
    out.resize(start + BUCKET_BYTES - CHECKSUM_BYTES, 0);
    let checksum = Digest::of(&out[start..]);
    out.put_slice(&checksum.0[..CHECKSUM_BYTES]);
}

fn decode(bucket: &[u8]) -> Option<Vec<Entry>> {
    let (mut body, checksum) = bucket.split_at_checked(BUCKET_BYTES - CHECKSUM_BYTES)?;
    if Digest::of(body).0[..CHECKSUM_BYTES] != *checksum {
        return None;
    }
    let count = body.get_u8();
    let entry = |_| {
        let mut digest = Digest([0; 32]);
        body.copy_to_slice(&mut digest.0);
        let place = Place {
            pack: body.get_u32_le(),
            offset: body.get_u32_le(),
            length: body.get_u32_le(),
        };
        (digest, place)
    };
    Some((0..count).map(entry).collect())
}
