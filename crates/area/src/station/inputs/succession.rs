//! What a new model or list must keep of the one that it follows.

use std::sync::OnceLock;

use grid::Standing;
use inbox::Files;

use super::{Inputs, Reader, Revision, SWITCHING};

/// The files that a process found saved, if they no longer fit its config file. New ones still follow them.
#[derive(Default)]
pub struct Displaced {
    files: OnceLock<Files>,
    inputs: OnceLock<Option<Inputs>>,
}

impl Displaced {
    /// Only the first revision counts, which is the saved one.
    pub(super) fn note(&self, revision: &Revision) {
        (self.files).get_or_init(|| {
            revision
                .value
                .as_ref()
                .map_or_else(|_| revision.files.clone(), |_| Files::new())
        });
    }

    pub(super) fn inputs(&self, reader: &Reader) -> Option<&Inputs> {
        let files = self.files.get()?;
        self.inputs
            .get_or_init(|| reader.read(files, None, &[]).ok())
            .as_ref()
    }
}

/// A model that an earlier release misread stays in force, but no other may enter.
pub(super) fn admit_model(
    name: &str,
    inputs: &Inputs,
    previous: Option<&Inputs>,
) -> Result<(), String> {
    let misread = |it: &Inputs| it.area.misread.as_ref().map(ToString::to_string);
    admit_misread(misread(inputs), previous.and_then(misread))?;
    let Some(previous) = previous else {
        return Ok(());
    };
    let (new, old) = (&inputs.area, &previous.area);
    if name == previous.network_file
        && let Some(cause) = new.lost_limits(old)
    {
        return Err(format!(
            "{name}: {cause}. If that is meant, give the file another name, in area.toml too"
        ));
    }
    let standing = [previous, inputs].map(|it| Standing {
        switched: it.switched.iter().cloned().collect(),
        outages: it.outages.clone(),
    });
    (new.check_references(old, standing.each_ref())).map_err(|cause| format!("{name}: {cause}"))
}

pub(super) fn admit_list(
    name: &str,
    inputs: &Inputs,
    previous: Option<&Inputs>,
) -> Result<(), String> {
    let misread = |it: &Inputs| it.misread_switching.clone().filter(|_| name == SWITCHING);
    admit_misread(misread(inputs), previous.and_then(misread))
}

fn admit_misread(now: Option<String>, before: Option<String>) -> Result<(), String> {
    now.filter(|it| Some(it) != before.as_ref())
        .map_or(Ok(()), Err)
}
