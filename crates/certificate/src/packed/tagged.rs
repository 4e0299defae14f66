//! Reads the bundles of evidence 4 to 6. Each column has a tag, which names a column seen lately or says how
//! many bytes a new one has. The new ones' bytes follow the tags.

use super::BUNDLE;

/// The tags of a new column, without and with its low bytes. Each lower tag is a hash of the high ones.
const NARROW: u8 = 254;
const WIDE: u8 = 255;

/// Each column's high bytes, and then its low ones. `None` unless there are exactly `count` columns.
pub fn words(bytes: &[u8], count: usize) -> Option<Vec<u64>> {
    let (tags, news) = bytes.split_at_checked(count)?;
    let (news, []) = news.as_chunks::<BUNDLE>() else {
        return None;
    };
    let mut news = news.iter().map(|&it| u64::from_le_bytes(it));
    let (mut recent, mut words) = ([[0; 2]; NARROW as usize], Vec::with_capacity(2 * count));
    for &tag in tags {
        let mut place = tag;
        if tag >= NARROW {
            let high = news.next()?;
            place = ((high.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).min(NARROW - 1);
            recent[usize::from(place)] = [high, if tag == WIDE { news.next()? } else { 0 }];
        }
        words.extend(recent[usize::from(place)]);
    }
    news.next().is_none().then_some(words)
}

/// Those of one of a bundle's dispatches.
pub fn positions(words: &[u64], place: usize) -> Vec<i16> {
    let position =
        |column: &[u64; 2]| i16::from_be_bytes(column.map(|it| (it >> (8 * place)) as u8));
    words.as_chunks().0.iter().map(position).collect()
}
