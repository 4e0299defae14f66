//! What an area keeps to itself, and its stored form.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::outer::Hint;
use crate::witness::Packed;
use crate::{Frame, Rejected, Sheet};

const MAGIC: &[u8; 4] = b"FGEV";
const VERSION: u8 = 1;

/// What an area needs to prove its summary again, and to follow setpoints within it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) summary: Digest,
    /// The id of each flexible device, and its index among the stores.
    pub(crate) devices: Vec<(String, Option<usize>)>,
    pub(crate) pages: Vec<Arc<Page>>,
}

/// One period's evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub frame: Frame,
    pub witnesses: Packed,
    pub sheet: Sheet,
    pub hints: Vec<(u8, Hint)>,
}

impl Evidence {
    /// The digest of the summary that this proves.
    pub fn summary_digest(&self) -> Digest {
        self.summary
    }

    /// A header with the format's version, the body, and a checksum of both.
    pub fn to_bytes(&self) -> Vec<u8> {
        if std::env::var("TM").is_ok() {
            let f =
                |g: &dyn Fn(&Page) -> usize| self.pages.iter().map(|p| g(p)).sum::<usize>() / 1000;
            println!(
                "frame {} wit {} sheet {} hints {}",
                f(&|p| postcard::to_stdvec(&p.frame).unwrap().len()),
                f(&|p| postcard::to_stdvec(&p.witnesses).unwrap().len()),
                f(&|p| postcard::to_stdvec(&p.sheet).unwrap().len()),
                f(&|p| postcard::to_stdvec(&p.hints).unwrap().len())
            );
        } //DBG
        let header = [&MAGIC[..], &[VERSION]].concat();
        let mut bytes = postcard::to_extend(self, header).expect("a vector accepts any bytes");
        bytes.extend(Digest::of(&bytes).0);
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejected> {
        let body = match bytes.strip_prefix(MAGIC) {
            Some([VERSION, body @ ..]) => body,
            Some([_, ..]) => return Err(Rejected::Unreadable("it needs a newer flexgate")),
            _ => return Err(Rejected::Unreadable("it is another kind of file")),
        };
        let damaged = Rejected::Unreadable("it is damaged");
        match bytes.split_last_chunk() {
            Some((content, checksum)) if Digest::of(content).0 == *checksum => {
                postcard::from_bytes(body).map_err(|_| damaged)
            }
            _ => Err(damaged),
        }
    }
}
