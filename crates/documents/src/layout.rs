//! How documents lie in `kept`.
//!
//! Each is a file with its own bytes, whose name holds its revision, arrival and digest. So each can
//! be checked alone, and a backup that is unpacked over the folder only adds documents. The index
//! says which are accepted or retired.

use std::io::{self, ErrorKind};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use disk::{Disk, Format, Log};

use crate::document::nanoseconds;
use crate::holdings::Fact;
use crate::{Document, Holdings, Id, Name};

/// The store's place in a role's folder.
pub const KEPT: &str = "kept";
pub(crate) const INDEX: &str = "kept/index";
pub(crate) const INDEX_FORMAT: Format = Format {
    name: "document index",
    version: 1,
};
/// How often a reader looks again, when a running process has retired what it was about to read.
const READS: usize = 20;

/// A network file may lie in another folder.
pub(crate) fn escape(file: &str) -> String {
    file.replace('%', "%25").replace('/', "%2F")
}

pub(crate) fn stored_name(document: &Document) -> String {
    let Id { name, digest } = &document.id;
    let (arrived, file) = (nanoseconds(document.arrived), escape(&name.file));
    format!("{}_{arrived}_{digest}_{file}", name.revision)
}

pub(crate) fn path(stored_name: &str) -> String {
    format!("{KEPT}/{stored_name}")
}

pub(crate) fn parse(stored_name: &str) -> Option<(Id, SystemTime)> {
    let mut parts = stored_name.splitn(4, '_');
    let revision = parts.next()?.parse().ok()?;
    let arrived = UNIX_EPOCH + Duration::from_nanos(parts.next()?.parse().ok()?);
    let digest = parts.next()?.parse().ok()?;
    let file = parts.next()?.replace("%2F", "/").replace("%25", "%");
    let name = Name { file, revision };
    Some((Id { name, digest }, arrived))
}

/// `None` if the file has gone or is damaged.
pub(crate) fn read_document(disk: &dyn Disk, stored_name: &str) -> io::Result<Option<Document>> {
    let Some(((id, arrived), bytes)) = parse(stored_name).zip(disk.salvage(&path(stored_name))?)
    else {
        return Ok(None);
    };
    Ok(Some(Document::new(id.name.clone(), bytes, arrived)).filter(|it| it.id == id))
}

/// Documents whose verdicts were damaged are judged again.
pub(crate) fn read_facts(disk: &dyn Disk) -> io::Result<Vec<Fact>> {
    let mut facts = match Log::read(disk, INDEX, INDEX_FORMAT) {
        Err(error) if error.kind() == ErrorKind::InvalidData => vec![Fact::Begun],
        facts => facts?,
    };
    if facts.is_empty() && Log::has_gap(disk, INDEX)? {
        facts.push(Fact::Begun);
    }
    Ok(facts)
}

impl Holdings {
    /// Reads a folder's store, and changes nothing. Its process may be running.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let mut reads = 1;
        loop {
            let (mut holdings, length) = (Self::default(), disk.length(INDEX)?);
            (read_facts(disk)?.into_iter()).for_each(|it| holdings.learn(it));
            holdings.add_stored(disk, &disk.list(KEPT)?)?;
            if disk.length(INDEX)? == length || reads == READS {
                return Ok(holdings);
            }
            reads += 1;
        }
    }

    /// Adds the sound documents among these that it lacks.
    pub(crate) fn add_stored(&mut self, disk: &dyn Disk, names: &[String]) -> io::Result<()> {
        for name in names {
            if parse(name).is_some_and(|(id, arrived)| self.wants(&id, arrived))
                && let Some(document) = read_document(disk, name)?
            {
                self.documents.insert(document.id.clone(), document);
            }
        }
        Ok(())
    }

    /// Whether a document is new, or came earlier than was known.
    pub(crate) fn wants(&self, id: &Id, arrived: SystemTime) -> bool {
        match self.get(id) {
            Some(held) => arrived < held.arrived,
            None => !self.is_retired(id),
        }
    }
}
