//! Counts the files that are renamed to each name.
//!
//! inotify joins like events, so two files that come from another folder to a vacant name are heard as one.
//! fanotify says which file each was, and keeps them apart. Since Linux 5.17, that needs no privilege.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::fs::File;
use std::io::Read;
use std::os::fd::{AsRawFd, FromRawFd};
use std::path::Path;

pub struct Tally {
    events: File,
    /// Since each name was last vacant, or asked about.
    renames: BTreeMap<String, u32>,
}

impl Tally {
    /// `None` if the kernel or the file system won't have it.
    #[allow(unsafe_code)]
    pub fn of(folder: &Path) -> Option<Self> {
        let folder = File::open(folder).ok()?;
        let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_REPORT_DFID_NAME_TARGET;
        let kinds = libc::FAN_MOVE | libc::FAN_DELETE;
        // SAFETY: the new descriptor has no other owner, and with no path the folder itself is marked.
        let events = unsafe {
            let fd = libc::fanotify_init(flags, 0);
            let events = (fd >= 0).then(|| File::from_raw_fd(fd))?;
            let (add, path) = (libc::FAN_MARK_ADD, std::ptr::null());
            (libc::fanotify_mark(fd, add, kinds, folder.as_raw_fd(), path) == 0)
                .then_some(events)?
        };
        Some(Self {
            events,
            renames: BTreeMap::new(),
        })
    }

    pub fn listen(&mut self, is_wanted: impl Fn(&str) -> bool) {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = self.events.read(&mut buffer) {
            let mut rest = &buffer[..length];
            while let Some((kinds, name)) = next_event(&mut rest) {
                if kinds == libc::FAN_MOVED_TO && is_wanted(name) {
                    *self.renames.entry(name.into()).or_default() += 1;
                } else {
                    self.renames.remove(name);
                }
            }
        }
    }

    pub fn take(&mut self, name: &str) -> u32 {
        self.renames.remove(name).unwrap_or(0)
    }
}

/// Reads a `fanotify_event_metadata`, and the records that follow it.
fn next_event<'a>(bytes: &mut &'a [u8]) -> Option<(u64, &'a str)> {
    let length = u32::from_ne_bytes(field(bytes, 0)?);
    let event = bytes.split_off(..length as usize)?;
    let records = event.get(u16::from_ne_bytes(field(event, 6)?).into()..)?;
    let kinds = u64::from_ne_bytes(field(event, 8)?);
    Some((kinds, name(records).unwrap_or_default()))
}

/// It follows the folder's handle, in a `fanotify_event_info_fid`.
fn name(mut records: &[u8]) -> Option<&str> {
    loop {
        let length = u16::from_ne_bytes(field(records, 2)?);
        let record = records.split_off(..usize::from(length))?;
        if *record.first()? == libc::FAN_EVENT_INFO_TYPE_DFID_NAME {
            let handle = u32::from_ne_bytes(field(record, 12)?) as usize;
            let name = CStr::from_bytes_until_nul(record.get(20 + handle..)?);
            return name.ok()?.to_str().ok();
        }
    }
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}
