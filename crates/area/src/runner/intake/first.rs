//! The plain files that an area starts with, and what releases up to 0.5.0 kept of their inputs.
//!
//! The files that were in force become revision 0, and are not judged again. One in the folder that differs
//! may have come during the stop, but it may also be cut short, or older than what the other copy has. So it stays
//! there, with an alarm. Only where neither can do harm does it become revision 0.1, and is judged as any other.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use disk::{Disk, Format};
use documents::{Document, File, Files, Name, Revision, earlier};
use grid::AreaFiles;
use station::inputs::{
    AGEING, CHARGE, FIXED_NAMES, FORECAST, First, METER, Switch, TIE_SWITCHES, is_noted,
    meant_input, meter, ties,
};
use station::{Config, past};

use crate::runner::{StationRunner, Surroundings};

/// In the input folder, the model that a refused network was judged by.
const LAST_GOOD: &str = ".last-good";
/// In the input folder, each tie's last switch. The second file's rows are the later.
const RECEIPTS: [&str; 2] = ["ties.earlier.csv", "ties.saved.csv"];

/// Failing the files in force, some older model that the folder's can be judged by. Its forecast has no
/// date, and so is never used.
fn last_good(folder: &dyn Disk, state: &Path) -> Option<Files> {
    let format = Format {
        name: "last good inputs",
        version: 1,
    };
    let beside: Option<BTreeMap<String, Vec<u8>>> = format.load(folder, LAST_GOOD).ok().flatten();
    let file = |(name, bytes): (String, Vec<u8>)| (name, File::new(bytes.into(), UNIX_EPOCH));
    let beside = beside.map(|all| all.into_iter().map(file).collect());
    let mut files: Files = beside.or_else(|| earlier::outdated(state))?;
    files.retain(|name, _| is_noted(name));
    files.values_mut().for_each(|it| it.delivered = UNIX_EPOCH);
    Some(files)
}

struct Reading<'a> {
    folder: &'a dyn Disk,
    now: SystemTime,
    first: First,
    /// Whether another copy may have had later files.
    is_paired: bool,
    /// Whether the earlier files are those that were in force, and not merely some that were valid.
    knows_in_force: bool,
}

impl Reading<'_> {
    fn plain(&mut self, name: &str) -> Option<File> {
        let read = || {
            let length = self.folder.length(name)?.filter(|it| *it > 0);
            let fits = length.map_or(Ok(()), |it| documents::check_size(name, it));
            fits.map_err(std::io::Error::other)?;
            let date = (self.folder.modified(name)?).map_or(self.now, |it| it.min(self.now));
            Ok(self.folder.read(name)?.map(|it| File::new(it.into(), date)))
        };
        let doubt =
            |error: std::io::Error| (name.into(), format!("{name}: it can't be read: {error}"));
        let file = read().map_err(|it| self.first.doubts.extend([doubt(it)]));
        file.ok().flatten()
    }

    fn add(&mut self, name: &str, revision: Revision, file: File, is_accepted: bool) {
        let document = Document::new(Name::new(name, revision), file.bytes, file.delivered);
        (self.first.accepted).extend(is_accepted.then(|| document.id.clone()));
        self.first.documents.push(document);
    }

    fn may_follow(&self, name: &str, found: &File, earlier: &File) -> bool {
        let last_date = |it: &File| meter::parse(&it.bytes).ok()?.into_keys().next_back();
        match name {
            // An old one would undo corrections.
            METER => found.delivered >= earlier.delivered && last_date(found) >= last_date(earlier),
            CHARGE => true,
            FORECAST => !self.is_paired,
            _ => !self.is_paired && !self.knows_in_force,
        }
    }

    fn add_file(&mut self, name: &str, earlier: Option<File>) {
        let (found, later) = (self.plain(name), Revision::FIRST.amended());
        let Some(mut earlier) = earlier else {
            return found
                .into_iter()
                .for_each(|it| self.add(name, Revision::FIRST, it, false));
        };
        match found {
            Some(same) if same.bytes == earlier.bytes => {
                earlier.delivered = earlier.delivered.max(same.delivered);
            }
            Some(other) if self.may_follow(name, &other, &earlier) => {
                self.add(name, later, other, false);
            }
            Some(_) => {
                let cause = format!(
                    "{name}: the one in the folder is not the one that was in force before the upgrade. If it \
                     is whole and up to date, run `flexgate deliver FOLDER/{name}`. Otherwise remove it"
                );
                self.first.strays.insert(name.into(), cause);
            }
            None if AGEING.contains(&name) && name != FORECAST => {}
            // No input can be empty, so this stands refused until another is delivered.
            None => self.add(name, later, File::new([].into(), earlier.delivered), false),
        }
        self.add(name, Revision::FIRST, earlier, true);
    }

    /// `kept` were beside the key, for a folder that couldn't be written.
    fn add_switches(&mut self, earlier: &Files, kept: Vec<Switch>) {
        let (mut last, mut came) = (BTreeMap::new(), UNIX_EPOCH);
        for name in RECEIPTS {
            // A power cut could blank one, which said nothing that the registry lacks.
            let is_written = |it: &File| it.bytes.iter().any(|byte| *byte != 0);
            let found = self.plain(name).filter(is_written);
            let Some(file) = found.or(earlier.get(name).cloned()).filter(is_written) else {
                continue;
            };
            came = came.max(file.delivered);
            match ties::parse(&file.bytes, |_| true) {
                Ok(rows) => last.extend(rows.into_iter().map(|it| (it.tie.clone(), it))),
                Err(cause) => (self.first.doubts)
                    .extend([(TIE_SWITCHES.into(), format!("{name}, read as {cause}"))]),
            }
        }
        for switch in kept {
            if last
                .get(&switch.tie)
                .is_none_or(|it: &Switch| it.at < switch.at)
            {
                last.insert(switch.tie.clone(), switch);
            }
        }
        let mut revision = Revision::FIRST;
        if !last.is_empty() {
            let file = File::new(ties::write(last.values()).into(), came);
            self.add(TIE_SWITCHES, revision, file, true);
            revision = revision.amended();
        }
        if let Some(file) = self.plain(TIE_SWITCHES) {
            self.add(TIE_SWITCHES, revision, file, false);
        }
    }

    /// A file that is missing while another is named like it would be taken to list nothing.
    fn doubt_namesakes(&mut self, config: &Config) {
        for other in self.folder.list("").unwrap_or_default() {
            let is_plain = !other.contains('@') && other != AreaFiles::DEVICES;
            let devices =
                (is_plain && AreaFiles::may_hold_devices(&other)).then_some(AreaFiles::DEVICES);
            let is_missing = |name: &&str| {
                self.first
                    .documents
                    .iter()
                    .all(|it| it.id.name.file != *name)
                    && (is_noted(name) || *name == TIE_SWITCHES && !config.ties.is_empty())
            };
            if let Some(name) = meant_input(&other).or(devices).filter(is_missing) {
                let cause = format!(
                    "{name}: it is missing, and {other} is named like it: rename or remove that"
                );
                self.first.doubts.insert(name.into(), cause);
            }
        }
    }
}

/// It blocks.
pub fn read(folder: &dyn Disk, config: &Config, around: &Surroundings) -> First {
    let mut reading = Reading {
        folder,
        now: (around.clocks)().files,
        first: First::default(),
        is_paired: around.other.is_some(),
        knows_in_force: false,
    };
    // A standby is upgraded with an empty folder, and is filled by the other copy.
    let settings = reading.plain(AreaFiles::SETTINGS);
    let is_emptied = settings.is_none() && around.other.is_some();
    let in_force = (!is_emptied)
        .then(|| earlier::in_force(&config.state))
        .flatten();
    reading.knows_in_force = in_force.is_some();
    let older = || {
        (!is_emptied)
            .then(|| last_good(folder, &config.state))
            .flatten()
    };
    let earlier = in_force.or_else(older).unwrap_or_default();
    let network = |it: Option<&File>| AreaFiles::network_file(&it?.bytes).ok();
    let [new, old] = [settings.as_ref(), earlier.get(AreaFiles::SETTINGS)].map(network);
    let mut names = Vec::from_iter(FIXED_NAMES.into_iter().filter(|it| *it != TIE_SWITCHES));
    names.extend(new.as_deref().filter(|it| !FIXED_NAMES.contains(it)));
    for name in &names {
        reading.add_file(name, earlier.get(*name).cloned());
    }
    if let Some(name) = old.as_deref().filter(|it| !names.contains(it)) {
        let file = earlier.get(name).cloned();
        file.into_iter()
            .for_each(|it| reading.add(name, Revision::FIRST, it, true));
    }
    let kept = (!is_emptied).then(|| past::PastFile::new(config).read().switches);
    reading.add_switches(&earlier, kept.unwrap_or_default());
    reading.doubt_namesakes(config);
    reading.first
}

/// Removes the files of documents that are kept.
pub fn remove_plain(folder: &dyn Disk, documents: &[Document]) -> std::io::Result<()> {
    (documents.iter()).try_for_each(|it| documents::remove_plain(folder, &it.id).map(drop))
}

impl StationRunner {
    /// Once `kept` has it all, so that a folder which is made anew isn't judged by it. It blocks.
    pub(super) fn remove_earlier_inputs(&self) {
        earlier::remove(&self.config.state);
        let is_link = |it: &String| it.starts_with(".profiles.csv.seen");
        for disk in [&self.around.disk, self.kept.disk()] {
            for name in disk
                .list("")
                .unwrap_or_default()
                .into_iter()
                .filter(is_link)
            {
                disk.remove(&name).ok();
            }
        }
        for name in RECEIPTS.into_iter().chain([LAST_GOOD]) {
            self.kept.disk().remove(name).ok();
        }
        self.past.forget_switches();
    }
}
