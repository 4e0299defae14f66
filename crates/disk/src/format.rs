//! The layout of stored files: checksummed frames, of which the first names the format and version.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Disk;

const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 16;

/// A kind of file and the version of its contents.
///
/// A damaged file gives an error of kind [`io::ErrorKind::InvalidData`], and an intact one of
/// another kind or version gives [`io::ErrorKind::Unsupported`].
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub version: u32,
}

impl Format {
    /// Replaces the file with `value`, atomically and durably.
    pub fn save<T: Serialize>(self, disk: &dyn Disk, path: &str, value: &T) -> io::Result<()> {
        crate::replace(disk, path, &self.encode(value)?)
    }

    /// What [`Format::save`] last wrote, or `None` if there is no such file.
    pub fn load<T: DeserializeOwned>(self, disk: &dyn Disk, path: &str) -> io::Result<Option<T>> {
        let bytes = disk.read(path)?;
        bytes.map(|bytes| self.decode(path, &bytes)).transpose()
    }

    /// The bytes of a file that holds `value`.
    pub fn encode<T: Serialize>(self, value: &T) -> io::Result<Vec<u8>> {
        let mut bytes = self.header()?;
        push_frame(&mut bytes, value)?;
        Ok(bytes)
    }

    /// The value in a file's bytes. `path` names the file in errors.
    pub fn decode<T: DeserializeOwned>(self, path: &str, bytes: &[u8]) -> io::Result<T> {
        let mut rest = self.skip_header(path, bytes)?;
        let frame = take_frame(&mut rest).ok_or_else(|| damaged(path))?;
        parse(path, frame)
    }

    fn title(self) -> String {
        format!("flexgate {} version {}", self.name, self.version)
    }

    pub(crate) fn header(self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        push_frame(&mut bytes, &self.title())?;
        Ok(bytes)
    }

    pub(crate) fn skip_header<'a>(self, path: &str, mut bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        let frame = take_frame(&mut bytes).ok_or_else(|| damaged(path))?;
        let (found, expected) = (parse::<String>(path, frame)?, self.title());
        if found != expected {
            let message =
                format!("{path} holds \"{found}\", but this program reads \"{expected}\"");
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(bytes)
    }
}

pub(crate) fn push_frame<T: Serialize>(bytes: &mut Vec<u8>, value: &T) -> io::Result<()> {
    let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    bytes.extend(length.to_le_bytes());
    bytes.extend(&blake3::hash(&body).as_bytes()[..CHECKSUM_BYTES]);
    bytes.extend(body);
    Ok(())
}

/// Takes the body of the next frame off `bytes`, if it is whole and its checksum is right.
pub(crate) fn take_frame<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
    let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    if !blake3::hash(body).as_bytes().starts_with(checksum) {
        return None;
    }
    *bytes = rest;
    Some(body)
}

/// The checksum was right, so a body that doesn't parse was written by another program.
pub(crate) fn parse<T: DeserializeOwned>(path: &str, body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(|error| {
        let message = format!("{path} is intact, but not in the layout expected: {error}");
        io::Error::new(io::ErrorKind::Unsupported, message)
    })
}

fn damaged(path: &str) -> io::Error {
    let message = format!("{path} is damaged: its checksum is wrong");
    io::Error::new(io::ErrorKind::InvalidData, message)
}
