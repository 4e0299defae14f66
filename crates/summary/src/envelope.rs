//! What every binary form shares: four letters for its kind, a version, and then postcard.

use serde::{Deserialize, Serialize};

use crate::{Invalid, MAX_SUMMARY_BYTES};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("the summary has {0} bytes, and the limit is {MAX_SUMMARY_BYTES}")]
    TooLarge(usize),
    #[error("format {0} is from another release of flexgate")]
    Version(u8),
    #[error("the bytes are malformed: {0}")]
    Malformed(&'static str),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

pub struct Envelope {
    pub magic: [u8; 4],
    pub version: u8,
}

impl Envelope {
    pub fn seal(&self, value: &impl Serialize) -> Vec<u8> {
        to_bytes(&(self.magic, self.version, value))
    }

    pub fn contents<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let Some([version, contents @ ..]) = bytes.strip_prefix(&self.magic) else {
            return Err(DecodeError::Malformed("they are of another kind"));
        };
        if *version != self.version {
            return Err(DecodeError::Version(*version));
        }
        Ok(contents)
    }

    pub fn open<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T, DecodeError> {
        match postcard::take_from_bytes(self.contents(bytes)?) {
            Ok((value, [])) => Ok(value),
            Ok(_) => Err(DecodeError::Malformed("they go on past the end")),
            Err(_) => Err(DecodeError::Malformed("they are damaged or cut short")),
        }
    }
}

pub fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types always encode")
}
