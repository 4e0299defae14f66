//! How documents lie in `kept`.
//!
//! Each is a file with its own bytes, whose name holds its revision, arrival and digest. So each can
//! be checked alone, and a backup that is unpacked over the folder only adds documents. The index
//! says which are accepted or retired, and what each was written for. A retired model that is still
//! needed for that lies in `kept/bases`.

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
    version: 2,
};
/// Release 0.6.0's had fewer kinds of facts.
const EARLIER_INDEX_FORMAT: Format = Format {
    version: 1,
    ..INDEX_FORMAT
};
pub(crate) const BASES: &str = "kept/bases";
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
pub(crate) fn read_document(
    disk: &dyn Disk,
    folder: &str,
    stored_name: &str,
) -> io::Result<Option<Document>> {
    let bytes = disk.salvage(&format!("{folder}/{stored_name}"))?;
    let Some(((id, arrived), bytes)) = parse(stored_name).zip(bytes) else {
        return Ok(None);
    };
    Ok(Some(Document::new(id.name.clone(), bytes, arrived)).filter(|it| it.id == id))
}

/// Documents whose verdicts were damaged are judged again.
pub(crate) fn read_facts(disk: &dyn Disk) -> io::Result<Vec<Fact>> {
    let facts = Log::read(disk, INDEX, INDEX_FORMAT).or_else(|error| match error.kind() {
        ErrorKind::Unsupported => Log::read(disk, INDEX, EARLIER_INDEX_FORMAT).or(Err(error)),
        _ => Err(error),
    });
    let mut facts = match facts {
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
            let is_wanted =
                |(id, at): (Id, _)| self.wants(&id, at) && !self.unfinished.contains(&id);
            if parse(name).is_some_and(is_wanted)
                && let Some(document) = read_document(disk, KEPT, name)?
            {
                self.hold(document);
            }
        }
        let mut lacking = self.needed();
        lacking.retain(|it| self.basis(it).is_none());
        let mut found = Vec::new();
        // A crash may have come between a model's retirement and its move.
        for folder in [KEPT, BASES].into_iter().filter(|_| !lacking.is_empty()) {
            for name in disk.list(folder)? {
                if parse(&name).is_some_and(|it| lacking.contains(&it.0)) {
                    found.extend(read_document(disk, folder, &name)?);
                }
            }
        }
        (self.bases).extend(found.into_iter().map(|it| (it.id.clone(), it)));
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
