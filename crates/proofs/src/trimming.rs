//! Keeps the archive of an area that has named none within a bound. It blocks.

use std::io;
use std::path::Path;

use disk::{Disk, RealDisk};
use summary::Digest;

use crate::archive::{PAGES, in_turn, is_proof, note_pruned, refers_to};

fn cycle_of(name: &str) -> Option<u64> {
    name.split(['-', '.']).nth(1)?.parse().ok()
}

/// Once it has over `most` bytes, the earliest cycles' proofs go until a quarter of that is free. The last stays.
pub fn trim(archive: &Path, most: u64) -> io::Result<()> {
    let (disk, pages) = (
        RealDisk::open(archive)?,
        RealDisk::open(archive.join(PAGES))?,
    );
    let sized = |disk: &RealDisk, is_wanted: fn(&str) -> bool| {
        let names = disk.list("")?.into_iter().filter(|it| is_wanted(it));
        let sized = names.map(|it| Ok((disk.length(&it)?.unwrap_or(0), it)));
        sized.collect::<io::Result<Vec<_>>>()
    };
    in_turn(archive, || {
        let mut proofs = sized(&disk, is_proof)?;
        let mut spare = sized(&pages, |it| !it.contains('.'))?;
        if proofs.iter().chain(&spare).map(|it| it.0).sum::<u64>() <= most {
            return Ok(());
        }
        proofs.sort_by_key(|it| std::cmp::Reverse(cycle_of(&it.1)));
        let mut kept = 0;
        for (place, (length, name)) in proofs.into_iter().enumerate() {
            let proof = disk.read(&name)?.unwrap_or_default();
            // Pages that no proof refers to stay, since the other copy sends them first.
            let own = Vec::from_iter(spare.extract_if(.., |it| refers_to(&proof, &it.1)));
            kept += length + own.iter().map(|it| it.0).sum::<u64>();
            if place > 0 && kept > most / 4 * 3 {
                note_pruned(&disk, Digest::of(&proof))?;
                own.iter().try_for_each(|it| pages.remove(&it.1))?;
                disk.remove(&name)?;
            }
        }
        Ok(())
    })
}

#[test]
fn the_earliest_proofs_go_with_the_pages_that_only_they_need() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    let pages = RealDisk::open(folder.path().join(PAGES)).unwrap();
    let proofs = [(8, "old"), (9, "old mid both"), (10, "both"), (11, "new")];
    for (cycle, packs) in proofs {
        (disk.write(&format!("cycle-{cycle}.proof"), 0, packs.as_bytes())).unwrap();
    }
    for pack in ["old", "mid", "both", "new", "arriving"] {
        pages.write(pack, 0, &[0; 1000]).unwrap();
    }
    let after = |most| {
        trim(folder.path(), most).unwrap();
        let mut names = disk.list("").unwrap();
        names.retain(|it| is_proof(it));
        names.extend(pages.list("").unwrap());
        names.sort();
        names.join(" ")
    };
    assert_eq!(after(5100).split(' ').count(), 9);
    assert_eq!(
        after(5000),
        "arriving both cycle-10.proof cycle-11.proof new"
    );
    assert_eq!(after(10), "arriving cycle-11.proof new");
    assert_eq!(crate::archive::pruned(folder.path()).unwrap().len(), 3);
}
