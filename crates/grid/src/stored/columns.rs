//! Named columns, packed into bytes.

use std::collections::BTreeMap;
use std::io::Read;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::limits;

/// Each column's values, encoded. One that has only defaults is left out.
#[derive(Default)]
pub struct Columns(BTreeMap<String, ByteBuf>);

/// One part of a stored day, before it is compressed. That is most of the work.
pub struct StoredPart(Vec<u8>);

impl StoredPart {
    pub fn digest(&self) -> [u8; 32] {
        blake3::hash(&self.0).into()
    }

    pub fn compressed(&self) -> Vec<u8> {
        zstd::bulk::compress(&self.0, zstd::DEFAULT_COMPRESSION_LEVEL)
            .expect("a vector accepts any bytes")
    }
}

impl Columns {
    pub fn put<T: Serialize + Default + PartialEq>(&mut self, name: &str, values: &[&T]) {
        if values.iter().any(|&it| *it != T::default()) {
            let bytes = postcard::to_stdvec(values).expect("a vector accepts any bytes");
            self.0.insert(name.into(), bytes.into());
        }
    }

    /// `None` unless it has `count` values of that type.
    pub fn take<T: DeserializeOwned + Default>(
        &mut self,
        name: &str,
        count: usize,
    ) -> Option<Vec<T>> {
        let values: Vec<T> = match self.0.remove(name) {
            Some(bytes) => postcard::from_bytes(&bytes).ok()?,
            None => (0..count).map(|_| T::default()).collect(),
        };
        (values.len() == count).then_some(values)
    }

    pub fn take_one<T: DeserializeOwned + Default>(&mut self, name: &str) -> Option<T> {
        self.take(name, 1)?.pop()
    }

    /// One that hasn't been taken.
    pub fn left(&self) -> Option<&str> {
        self.0.keys().next().map(String::as_str)
    }

    /// The names of those that aren't the same in `parts`.
    pub fn differences(mut self, parts: [Self; 2]) -> Vec<String> {
        let others = parts.into_iter().flat_map(|it| it.0);
        let changed = others.filter(|(name, bytes)| self.0.remove(name).as_ref() != Some(bytes));
        let mut names = Vec::from_iter(changed.map(|it| it.0));
        names.extend(self.0.into_keys());
        names
    }

    pub fn pack(&self) -> StoredPart {
        StoredPart(postcard::to_stdvec(&self.0).expect("a vector accepts any bytes"))
    }

    /// Those of all the parts together.
    pub fn unpack(parts: &[Vec<u8>]) -> Option<Self> {
        let mut all = Self::default();
        for part in parts {
            let (reader, mut bytes) = (zstd::Decoder::with_buffer(&part[..]).ok()?, Vec::new());
            reader
                .take(limits::FILE_BYTES as u64)
                .read_to_end(&mut bytes)
                .ok()?;
            all.0.append(&mut postcard::from_bytes(&bytes).ok()?);
        }
        Some(all)
    }
}
