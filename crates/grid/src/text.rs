//! From a path to bytes, and from bytes to text.

use std::borrow::Cow;
use std::io::Read;
use std::path::Path;

use crate::{Error, Result, limits};

/// Reads an input file, unless it is past the size limit.
pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    let name = path.display().to_string();
    let failed = |error| Error::new(&name, "", error);
    let file = std::fs::File::open(path).map_err(failed)?;
    let size = file.metadata().map_err(failed)?.len() as usize;
    check_size(&name, size, limits::FILE_BYTES)?;
    let mut bytes = Vec::with_capacity(size);
    file.take(limits::FILE_BYTES as u64 + 1)
        .read_to_end(&mut bytes)
        .map_err(failed)?;
    check_size(&name, bytes.len(), limits::FILE_BYTES)?;
    Ok(bytes)
}

fn check_size(file: &str, size: usize, limit: usize) -> Result<()> {
    if size > limit {
        return Err(limits::exceeded(file, limit >> 20, "MiB"));
    }
    Ok(())
}

/// UTF-8, or whatever a byte-order mark says. Other bytes become replacement characters.
pub fn decode_lossy<'a>(file: &str, bytes: &'a [u8], limit: usize) -> Result<Cow<'a, str>> {
    check_size(file, bytes.len(), limit)?;
    Ok(encoding_rs::UTF_8.decode(bytes).0)
}

/// UTF-8, or whatever a byte-order mark says. Other bytes are refused.
pub(crate) fn decode<'a>(file: &str, bytes: &'a [u8], limit: usize) -> Result<Cow<'a, str>> {
    let text = decode_lossy(file, bytes, limit)?;
    match text.find([char::REPLACEMENT_CHARACTER, '\0']) {
        None => Ok(text),
        Some(at) => Err(Error::new(
            file,
            line_at(&text, at),
            "this isn't UTF-8 text: save it as UTF-8",
        )),
    }
}

/// The line that holds a byte, as a place in a message.
pub(crate) fn line_at(text: &str, at: usize) -> String {
    format!(
        "line {}",
        1 + text.bytes().take(at).filter(|&byte| byte == b'\n').count()
    )
}

/// A name without regard to letter case, or to spaces and hyphens in place of underscores.
pub(crate) fn key(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-'], "_")
}
