//! Releases before 0.3.0 kept no copy of their inputs. Only their proofs show that a list was in force.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use disk::Disk;
use proofs::archive::PrivateProof;
use proofs::store::{PROOFS, decode_proof, is_proof};

use super::Refusals;
use crate::Config;
use crate::inputs::{OUTAGES, SWITCHING};

/// Folders that were made within this time were moved together.
const TOGETHER: Duration = Duration::from_secs(5);

/// Each list that such a state may have had. It stands refused for as long as the folder lacks it.
pub fn awaited_lists(disk: &dyn Disk, config: &Config) -> Option<Refusals> {
    let names = disk
        .list(PROOFS)
        .ok()?
        .into_iter()
        .filter(|it| is_proof(it));
    let dated = |path: String| Some((config.state.join(&path).metadata().ok()?, path));
    let proofs = names.filter_map(|it| dated(format!("{PROOFS}/{it}")));
    let (file, path) = proofs.max_by_key(|it| (it.0.modified().ok(), it.1.clone()))?;
    let proof = PrivateProof::decode(&path, &decode_proof(&disk.read(&path).ok()??)?).ok()?;
    let had = match proof.origin.map(|it| it.conditions) {
        // Each tie's branch is among these.
        Some(it) => [
            !it.out_of_service.is_empty(),
            it.branches.len() > config.ties.len(),
        ],
        // With no archive it doesn't say, so a folder that has been replaced since may have lost either.
        None => {
            let proved =
                UNIX_EPOCH + Duration::new(file.ctime().unsigned_abs(), file.ctime_nsec() as u32);
            let [folder, state] =
                [&config.folder, &config.state].map(|it| it.metadata().ok()?.created().ok());
            [folder? > proved.max(state? + TOGETHER); 2]
        }
    };
    let refusal = |(name, _): (&str, bool)| {
        let cause = format!(
            "{name}: it may have gone missing at the upgrade: put it back, or deliver only its header"
        );
        (name.into(), (cause, None))
    };
    Some(
        [OUTAGES, SWITCHING]
            .into_iter()
            .zip(had)
            .filter(|it| it.1)
            .map(refusal)
            .collect(),
    )
}
