//! Copies what a published schedule was made from out of the registry.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use protocol::calls::MAX_FETCH;
use protocol::{Client, Span};

use super::{FORMAT, GATE, Gate, INPUTS, LAST, LAST_INPUTS, SAVED_INPUTS, SUMMARIES};
use crate::earlier::last_published;
use crate::inputs::{Inputs, PROFILES};
use crate::solver::digest;

/// With no cycle, it takes the last that was published. Returns which it took.
pub async fn save(client: &Client, cycle: Option<u64>, folder: &Path) -> Result<u64> {
    check_free(folder)?;
    let number = match cycle {
        Some(number) => number,
        None => {
            last_published(client, &client.overview().await?.cycle)
                .await?
                .context("no schedule has been published lately")?
                .0
        }
    };
    let ended = client.cycles(Span::cycles(number, number)).await?.pop();
    let ended = ended.with_context(|| format!("cycle {number} has not ended"))?;
    let version = ended.schedule.and_then(|it| it.inputs);
    let version = version
        .with_context(|| format!("cycle {number} has no schedule whose inputs were kept"))?;
    let (schedule, inputs) = (
        client.schedule(number).await?,
        client.inputs_at(version).await?,
    );
    // A summary that its scheduler couldn't use is saved too, since an edit may mend the cause.
    let frozen = client.frozen(number).await?;
    let digests = Vec::from_iter(frozen.areas.values().filter_map(|it| digest(it.basis)));
    for some in digests.chunks(MAX_FETCH) {
        for (digest, bytes) in some.iter().zip(client.fetch(some).await?) {
            write(&folder.join(SUMMARIES).join(digest.to_string()), &bytes)?;
        }
    }
    // Inputs that this release can't read are still saved, so that they can be mended.
    let forecast = match Inputs::of(client.fetch_inputs(&inputs).await?) {
        Ok(read) => (read.completed_forecast(client, &inputs, &ended.cycle)).await?,
        Err(_) => None,
    };
    for name in [SAVED_INPUTS, INPUTS] {
        save_inputs(client, &inputs, &folder.join(name)).await?;
        if let Some(bytes) = &forecast {
            write(&folder.join(name).join(PROFILES), bytes)?;
        }
    }
    let last = last_published(client, &ended.cycle).await?;
    if let Some((number, published)) = &last
        && let last = client.schedule(*number).await?
        && last.grid_or_extract().is_some()
    {
        write(&folder.join(LAST), &last.encode())?;
        if let Some(version) = published.inputs {
            save_inputs(
                client,
                &client.inputs_at(version).await?,
                &folder.join(LAST_INPUTS),
            )
            .await?;
        }
    }
    let gate = Gate {
        format: FORMAT,
        frozen,
        published_cost: schedule.header().costs.cost,
        has_last: last.is_some(),
    };
    write(&folder.join(GATE), &serde_json::to_vec_pretty(&gate)?)?;
    Ok(number)
}

/// A file of another version, left in the folder, would pass for one of this.
pub async fn save_inputs(client: &Client, inputs: &ledger::Inputs, folder: &Path) -> Result<()> {
    check_free(folder)?;
    for (name, bytes) in client.fetch_inputs(inputs).await? {
        let is_plain = Path::new(&name).file_name() == Some(name.as_ref());
        ensure!(is_plain, "{name:?} can't be a file's name");
        write(&folder.join(name), &bytes)?;
    }
    Ok(())
}

fn check_free(folder: &Path) -> Result<()> {
    let is_free = folder.read_dir().map_or(true, |mut it| it.next().is_none());
    ensure!(
        is_free,
        "{} isn't empty: name a new folder",
        folder.display()
    );
    Ok(())
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let folder = path.with_file_name("");
    std::fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
    protocol::pki::write_private(path, bytes)
}
