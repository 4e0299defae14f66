//! Shows a later process since when the output files have stood.
//!
//! Nothing on the disk can, since an old disk looks like that of a process that was killed earlier. So the
//! timestamp is in the machine's memory, which a rollback of the disk leaves alone, and a boot clears.

use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use station::clock::Moment;
use station::outputs::{NOW, RUNNING};
use summary::Digest;

use crate::turns::open_own;

pub struct OutputsTimestamp {
    file: PathBuf,
    outputs: PathBuf,
    boot: String,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Fingerprint {
    boot: String,
    /// Each file's inode, and its times of change and of modification.
    files: [Option<(u64, [i64; 4])>; 2],
}

impl OutputsTimestamp {
    pub fn new(memory: &Path, outputs: &Path, boot: &str) -> Self {
        let outputs = std::path::absolute(outputs).unwrap_or_else(|_| outputs.into());
        let name = Digest::of(outputs.as_os_str().as_encoded_bytes());
        Self {
            file: memory.join(format!("flexgate-seal-{name}")),
            outputs,
            boot: boot.into(),
        }
    }

    fn fingerprint(&self) -> Fingerprint {
        let of_file = |name| {
            let it = self.outputs.join(name).metadata().ok()?;
            let times = [it.ctime(), it.ctime_nsec(), it.mtime(), it.mtime_nsec()];
            Some((it.ino(), times))
        };
        Fingerprint {
            boot: self.boot.clone(),
            files: [RUNNING, NOW].map(of_file),
        }
    }

    /// Call before the files change.
    pub fn remove(&self) {
        std::fs::remove_file(&self.file).ok();
    }

    pub fn set(&self, at: Moment) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&(at, self.fingerprint())).expect("it is plain data");
        open_own(&self.file)?.write_all(&bytes)
    }

    /// When it was set, if the files are as they were then.
    pub fn unbroken_since(&self) -> Option<Moment> {
        let (file, mut bytes) = (Some(&self.file).filter(|it| it.exists())?, Vec::new());
        open_own(file).ok()?.read_to_end(&mut bytes).ok()?;
        let (at, fingerprint) = postcard::from_bytes(&bytes).ok()?;
        (self.fingerprint() == fingerprint).then_some(at)
    }
}
