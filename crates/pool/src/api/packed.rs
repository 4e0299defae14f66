//! Splits a tar file of documents by area.

use std::collections::BTreeMap;
use std::path::Component;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;

use crate::routes::Files;

pub const MOST_BYTES: usize = 2 << 30;
/// A tar file ends with blocks of zeros.
const END: [u8; 1024] = [0; 1024];

/// One area's entries, or why none of them can be taken.
#[derive(Default)]
pub struct Lot {
    pub files: Files,
    pub flaw: Option<String>,
}

impl Lot {
    pub fn bytes(&self) -> usize {
        self.files.iter().map(|it| it.1.len()).sum()
    }
}

/// What tools leave beside files, and what a folder's feed would add. An area passes over more, by what it reads.
fn is_litter(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    path.split('/')
        .any(|it| it.starts_with('.') && it != ".." || it == "__MACOSX")
        || ["~", ".part", documents::MARKER, documents::ACK]
            .iter()
            .any(|it| name.ends_with(it))
        || ["Thumbs.db", "desktop.ini"].contains(&name)
}

fn plain(path: &std::path::Path) -> String {
    let parts = path.components().filter(|it| *it != Component::CurDir);
    Vec::from_iter(parts.map(|it| it.as_os_str().to_string_lossy())).join("/")
}

/// By area. An entry that is in no area's folder goes under an empty name.
pub fn unpack(tar: &Bytes) -> Result<BTreeMap<String, Lot>> {
    let (mut archive, mut all) = (tar::Archive::new(&tar[..]), BTreeMap::<String, Lot>::new());
    for entry in archive.entries()? {
        let entry = entry?;
        let (kind, path) = (entry.header().entry_type(), plain(&entry.path()?));
        if kind.is_dir() || kind.is_pax_global_extensions() || is_litter(&path) {
            continue;
        }
        let (area, name) = path.split_once('/').unwrap_or(("", &path));
        // `tar` packs a file with several names once.
        let bytes = match entry.link_name()?.map(|it| plain(&it)) {
            Some(first) => (first.split_once('/').filter(|_| kind.is_hard_link()))
                .and_then(|(area, name)| all.get(area)?.files.iter().find(|it| it.0 == name))
                .map(|it| it.1.clone()),
            None if kind.is_gnu_sparse() => None,
            None => {
                let start = entry.raw_file_position() as usize;
                let own = tar.get(start..start.saturating_add(entry.size() as usize));
                Some(tar.slice_ref(own.with_context(|| format!("it ends within {path}"))?))
            }
        };
        let lot = all.entry(area.into()).or_default();
        let size = bytes.as_ref().map_or(entry.size(), |it| it.len() as u64);
        let flaw = match documents::check_size(name, size.max(1)) {
            _ if area.is_empty() => Some("its path must be AREA/NAME".into()),
            Err(cause) => Some(cause),
            _ if kind.is_gnu_sparse() => Some(format!("{name}: it is sparse, so it is no text")),
            _ if bytes.is_none() => Some(format!("{name}: it is a link, so pack it with tar -h")),
            _ if lot.bytes() + size as usize > MOST_BYTES => Some("they have over 2 GiB".into()),
            _ => None,
        };
        lot.flaw = lot.flaw.take().or(flaw);
        let file = (name.into(), bytes.unwrap_or_default());
        if !lot.files.contains(&file) {
            lot.files.push(file);
        }
    }
    let is_blank = archive.into_inner().iter().all(|it| *it == 0);
    ensure!(is_blank, "it is damaged, or goes on after its end");
    ensure!(tar.ends_with(&END), "it is cut short");
    ensure!(!all.is_empty(), "it has no files");
    Ok(all)
}

#[test]
fn a_tar_file_is_split_by_area_and_one_that_is_cut_anywhere_delivers_nothing() {
    let mut tar = tar::Builder::new(Vec::new());
    for path in [
        "./a/meter@1.csv",
        "b/grid/network@2.m",
        "a/charge@1.csv",
        "stray",
        "a/._meter@1.csv",
        "a/meter@1.csv.ready",
        "a/meter@1.csv",
    ] {
        let mut header = tar::Header::new_gnu();
        header.set_size(600);
        tar.append_data(&mut header, path, &[b'x'; 600][..])
            .unwrap();
    }
    let mut link = tar::Header::new_gnu();
    link.set_entry_type(tar::EntryType::Link);
    link.set_size(0);
    tar.append_link(&mut link, "c/meter@1.csv", "./a/meter@1.csv")
        .unwrap();
    let tar = Bytes::from(tar.into_inner().unwrap());
    let all = unpack(&tar).unwrap();
    let names = all.iter().flat_map(|(area, lot)| {
        lot.files
            .iter()
            .map(move |it| format!("{area} {} {}", it.0, it.1.len()))
    });
    let expected = [
        " stray 600",
        "a meter@1.csv 600",
        "a charge@1.csv 600",
        "b grid/network@2.m 600",
        "c meter@1.csv 600",
    ];
    assert_eq!(Vec::from_iter(names), expected);
    assert!(unpack(&[&tar[..], &tar].concat().into()).is_err());
    for end in (0..tar.len() - END.len()).step_by(128) {
        assert!(unpack(&tar.slice(..end)).is_err(), "{end}");
    }
}

#[test]
fn an_entry_that_is_too_large_or_sparse_costs_only_its_area() {
    use tar::EntryType;
    let mut tar = tar::Builder::new(Vec::new());
    for (path, kind, size) in [
        (
            "a/area@1.toml",
            EntryType::Regular,
            grid::limits::TOML_BYTES + 1,
        ),
        ("b/meter@1.csv", EntryType::GNUSparse, 0),
        ("c/meter@1.csv", EntryType::Regular, 9),
    ] {
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(kind);
        header.set_size(size as u64);
        header.as_gnu_mut().unwrap().set_real_size(size as u64);
        (tar.append_data(&mut header, path, &vec![b'x'; size][..])).unwrap();
    }
    let all = unpack(&tar.into_inner().unwrap().into()).unwrap();
    assert!(all["a"].flaw.as_ref().unwrap().contains("past the limit"));
    assert!(all["b"].flaw.as_ref().unwrap().contains("sparse"));
    assert_eq!((&all["c"].flaw, all["c"].bytes()), (&None, 9));
}
