//! `flexgate deliver`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anstream::println;
use anyhow::{Context, Result, ensure};
use disk::RealDisk;
use documents::{Answer, Holdings, KEPT, Name, Revision, check_size};

#[derive(clap::Args)]
pub struct Args {
    /// Files that are judged together. A plain name gets the next amendment of its file
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The area's or the scheduler's config [default: config.toml, unless the files lie in its input folder]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Its input folder, in place of its config
    #[arg(long, value_name = "FOLDER", conflicts_with = "config")]
    to: Option<PathBuf>,
    /// Give plain names this revision, [EPOCH-]NUMBER[.AMENDMENT]
    #[arg(long)]
    revision: Option<Revision>,
}

pub fn run(args: Args) -> Result<()> {
    let folder = args.folder()?;
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    // The process may run as another user. The folder's own mode keeps everybody else out.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    let disk = RealDisk::open(&folder)?;
    let holdings = Holdings::read(&disk)?;
    let read = |path: &PathBuf| {
        read(path, args.revision, &holdings).with_context(|| path.display().to_string())
    };
    let files = args.files.iter().map(read).collect::<Result<Vec<_>>>()?;
    let answers = documents::deliver(&disk, &files)?;
    let mut refused = 0;
    for ((name, answer), (path, (_, bytes))) in answers.iter().zip(args.files.iter().zip(&files)) {
        println!("{name}: {answer}");
        if !matches!(answer, Answer::Accepted | Answer::Pending(_)) {
            refused += 1;
        } else if lies_in(path, &folder)
            && !path.is_symlink()
            && !(path.ends_with(name) && is_marked(path))
            && fs::read(path).is_ok_and(|it| *it == **bytes)
        {
            // Left in the folder, it would count as a refused file.
            _ = fs::remove_file(path);
        }
    }
    ensure!(refused == 0, "{refused} of {} not delivered", files.len());
    Ok(())
}

impl Args {
    fn folder(&self) -> Result<PathBuf> {
        let beside = std::path::absolute(&self.files[0])?.with_file_name("");
        let config = match (&self.to, &self.config) {
            (Some(folder), _) => return Ok(folder.clone()),
            (_, Some(config)) => config,
            _ if beside.join(KEPT).is_dir() => return Ok(beside),
            _ => Path::new("config.toml"),
        };
        crate::config::input_folder(config).context("name its config with --config")
    }
}

/// The name that a file is sent under, and its bytes.
fn read(path: &Path, revision: Option<Revision>, held: &Holdings) -> Result<(String, Arc<[u8]>)> {
    let own = path.file_name().and_then(|it| it.to_str());
    let own = own.context("it has no usable name")?;
    // The settings may name a network in another folder.
    let ids = held.documents().map(|it| &it.id);
    let alike = ids.filter(|it| Path::new(&it.name.file).ends_with(own));
    let known = alike.max_by_key(|it| (held.is_accepted(it), path.ends_with(&it.name.file)));
    let known = known.map(|it| &*it.name.file);
    let name = match (known, revision) {
        (None, _) if own.contains('@') => own.into(),
        (file, Some(revision)) => Name::new(file.unwrap_or(own), revision).to_string(),
        (file, None) => file.unwrap_or(own).into(),
    };
    check_size(own, fs::metadata(path)?.len()).map_err(anyhow::Error::msg)?;
    Ok((name, fs::read(path)?.into()))
}

fn lies_in(path: &Path, folder: &Path) -> bool {
    std::path::absolute(path).is_ok_and(|it| disk::is_same_folder(&it.with_file_name(""), folder))
}

fn is_marked(path: &Path) -> bool {
    Path::new(&format!("{}{}", path.display(), documents::MARKER)).exists()
}
