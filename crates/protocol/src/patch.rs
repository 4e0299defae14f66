//! Bytes as a zstd frame against a base, as `zstd --patch-from` makes it.
//!
//! A calm cycle's summary repeats all but a period or two of the last, so its patch is about 1% of it.

use std::io;

use zstd::zstd_safe::{
    CCtx, CParameter, DCtx, compress_bound, get_error_name, get_frame_content_size,
};

/// Level 19 saves only 3% more.
const LEVEL: i32 = 1;

/// With an empty base, it only compresses.
pub fn make(base: &[u8], bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut patch = Vec::with_capacity(compress_bound(bytes.len()));
    let reach = (base.len() + bytes.len()).max(1 << 10).next_power_of_two();
    let mut context = CCtx::create();
    for parameter in [
        CParameter::CompressionLevel(LEVEL),
        CParameter::WindowLog(reach.ilog2()),
        CParameter::HashLog(reach.ilog2() - 4),
        CParameter::ChecksumFlag(true),
    ] {
        context.set_parameter(parameter).map_err(explain)?;
    }
    context.ref_prefix(base).map_err(explain)?;
    context.compress2(&mut patch, bytes).map_err(explain)?;
    Ok(patch)
}

/// The length that it states for what it gives, which may be `limit` at most.
pub fn length(patch: &[u8], limit: usize) -> io::Result<usize> {
    let length = get_frame_content_size(patch).ok().flatten();
    let length = length.filter(|&it| it <= limit as u64);
    let wrong = || io::Error::other(format!("a patch must state a length of {limit} at most"));
    Ok(length.ok_or_else(wrong)? as usize)
}

/// The patch needn't be trusted. It gives no more than its [`length`].
pub fn apply(base: &[u8], patch: &[u8], limit: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length(patch, limit)?);
    let mut context = DCtx::create();
    context.ref_prefix(base).map_err(explain)?;
    context.decompress(&mut bytes, patch).map_err(explain)?;
    Ok(bytes)
}

fn explain(code: usize) -> io::Error {
    io::Error::other(format!("the patch fails: {}", get_error_name(code)))
}

#[test]
fn a_patch_is_small_and_gives_the_very_bytes_or_an_error() {
    use rand::{RngCore, SeedableRng};
    let mut day = vec![0; 3_000_000];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut day);
    for length in [170_000, day.len()] {
        // zstd ignores a base that shares its memory with the input.
        let copy = day.clone();
        let (old, new) = (&copy[..length - 2000], &day[2000..length]);
        let patch = make(old, new).unwrap();
        assert!(patch.len() < length / 20, "{} of {length}", patch.len());
        assert!(apply(old, &patch, new.len()).unwrap() == new);
        assert!(apply(old, &patch, new.len() - 1).is_err());
        assert!(apply(new, &patch, new.len()).is_err());
        assert!(apply(old, &patch[..patch.len() - 1], new.len()).is_err());
    }
}
