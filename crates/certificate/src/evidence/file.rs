//! The bytes of each version of the evidence.

use std::cell::RefCell;
use std::path::Path;

use grid::Edition;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use summary::Digest;
use zstd::bulk::Compressor;

use super::{DAMAGED, Evidence, Kept};
use crate::Rejected;
use crate::spool::{Blob, Saved};

const MAGIC: &[u8; 4] = b"FGEV";
/// The version that is written.
const VERSION: u8 = 7;
/// The earlier ones hold no day, so each needs the meaning that its release gave to an area's files.
const EDITIONS: [(u8, Edition); 3] = [
    (4, Edition::First),
    (5, Edition::Second),
    (6, Edition::Third),
];

/// How versions 4 to 6 start. From 5 on the patterns follow, and in 6 the firm periods and the play.
type Stored = (Digest, Vec<(String, Option<usize>)>, Vec<Saved>);

impl Evidence {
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
        let header = |version: u8| [&MAGIC[..], &[version]].concat();
        let (patterns, firm, play) = (
            self.patterns.clone().unwrap_or_default(),
            &self.firm,
            &self.play,
        );
        let bytes = match &self.day {
            Kept::Edition(Edition::First) => postcard::to_extend(&stored, header(4)),
            Kept::Edition(Edition::Second) => postcard::to_extend(&(stored, patterns), header(5)),
            Kept::Edition(_) => postcard::to_extend(&(stored, patterns, firm, play), header(6)),
            Kept::Day(parts) => {
                let [wiring, cycle] = parts.each_ref().map(|it| save(it).ok_or(DAMAGED));
                let day = ([wiring?, cycle?], self.files);
                let lists = compressed(&(&self.devices, patterns, firm, play));
                let body = (self.summary, stored.2, day, lists);
                // A reader that knows of no claim stops before it.
                match &self.claim {
                    Some(claim) => postcard::to_extend(&(body, claim), header(VERSION)),
                    None => postcard::to_extend(&body, header(VERSION)),
                }
            }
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
        let (version, mut rest) = (*version, body);
        let edition = EDITIONS.iter().find(|it| it.0 == version);
        if edition.is_none() && version != VERSION {
            return Err(Rejected::Unreadable("it needs another version of flexgate"));
        }
        let is_whole = |(content, checksum): (&[u8], &_)| Digest::of(content).0 == *checksum;
        if !bytes.split_last_chunk().is_some_and(is_whole) {
            return Err(DAMAGED);
        }
        let open = |saved: Saved| saved.open(folder).map_err(Rejected::Unreadable);
        let open_all = |pages: Vec<Saved>| pages.into_iter().map(open).collect::<Result<_, _>>();
        let ((summary, pages, day, files), (devices, patterns, (firm, play))) = match edition {
            Some(&(_, edition)) => {
                let (summary, devices, pages): Stored = take(&mut rest)?;
                let patterns = (version >= 5).then(|| take(&mut rest)).transpose()?;
                let later = (version >= 6).then(|| take(&mut rest)).transpose()?;
                let lists = (devices, patterns, later.unwrap_or_default());
                (
                    (summary, open_all(pages)?, Kept::Edition(edition), None),
                    lists,
                )
            }
            None => {
                let (summary, pages, [wiring, cycle], files) = take(&mut rest)?;
                let day = Kept::Day([open(wiring)?, open(cycle)?]);
                let (devices, patterns, later) = take_compressed(&mut rest)?;
                (
                    (summary, open_all(pages)?, day, files),
                    (devices, Some(patterns), later),
                )
            }
        };
        let has_claim = edition.is_none() && rest.len() > size_of::<Digest>();
        Ok(Self {
            claim: has_claim.then(|| take(&mut rest)).transpose()?,
            day,
            files,
            summary,
            devices,
            patterns,
            firm,
            play,
            pages,
        })
    }
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Rejected> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| DAMAGED)?;
    *bytes = rest;
    Ok(value)
}

/// At the quickest level that codes single bytes too.
pub(super) fn compressed(lists: &impl Serialize) -> ByteBuf {
    thread_local! {
        static PRESS: RefCell<Compressor<'static>> = Compressor::new(1).expect("that is a level").into();
    }
    let bytes = postcard::to_stdvec(lists).expect("a vector accepts any bytes");
    PRESS
        .with_borrow_mut(|it| it.compress(&bytes))
        .expect("a vector accepts any bytes")
        .into()
}

fn take_compressed<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Rejected> {
    let bytes = zstd::decode_all(&take::<ByteBuf>(bytes)?[..]).map_err(|_| DAMAGED)?;
    take(&mut &bytes[..])
}
