//! A second copy of the hours, beside the documents in the input folder.
//!
//! That folder remembers which documents were accepted long after their bytes have gone. So their rows must
//! not be lost with the state folder alone.

use std::collections::BTreeSet;
use std::io;

use disk::Disk;
use jiff::Timestamp;

use super::book::Stored;
use super::{FORMAT, MeterLog, lock};

const FOLDER: &str = "kept/meter";

impl MeterLog {
    /// Takes the rows that only the input `folder` has. It writes nothing. It blocks.
    pub fn with_copy(self, folder: &dyn Disk) -> Self {
        let mut copied = BTreeSet::new();
        let mut book = lock(&self.book);
        for name in folder.list(FOLDER).unwrap_or_default() {
            let hour = name
                .parse()
                .ok()
                .and_then(|it| Timestamp::from_second(it).ok());
            let rows = FORMAT.load::<Stored>(folder, &format!("{FOLDER}/{name}"));
            let Some(hour) = hour else { continue };
            let rows = rows.ok().flatten().unwrap_or_default();
            book.merge(rows.clone());
            let own = book.hour(hour);
            let is_same = own.len() == rows.len()
                && !own.is_empty()
                && (own.iter().zip(&rows)).all(|(own, it)| own.0 == it.0 && own.1.says_as(&it.1));
            book.uncopied.insert(hour);
            copied.extend(is_same.then_some(hour));
        }
        book.uncopied.retain(|it| !copied.contains(it));
        drop(book);
        self
    }

    /// Returns once the `folder` has every row so far. The newest document's repeats are in that document.
    /// It blocks.
    pub fn save_copy(&self, folder: &dyn Disk) -> io::Result<()> {
        let _copying = lock(&self.copying);
        // This fails if the folder has gone. Making it again could get in the way of a restore.
        folder.free_bytes()?;
        let hours = lock(&self.book).uncopied.clone();
        for hour in hours {
            let rows = {
                let book = &mut *lock(&self.book);
                book.uncopied.remove(&hour);
                book.hour(hour)
            };
            let path = format!("{FOLDER}/{}", hour.as_second());
            let saved = match rows.is_empty() {
                true => folder.remove(&path),
                false => FORMAT.save(folder, &path, &rows),
            };
            saved.inspect_err(|_| _ = lock(&self.book).uncopied.insert(hour))?;
        }
        Ok(())
    }
}
