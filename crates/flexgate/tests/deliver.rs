//! `flexgate deliver` and the offline commands, at a folder whose process is stopped.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::SystemTime;

use disk::RealDisk;
use documents::{Document, Kept};

async fn begun(folder: &Path) -> Arc<Kept> {
    let kept = Kept::open(
        Arc::new(RealDisk::open(folder).unwrap()),
        station::inputs::RULES,
    );
    let (kept, name) = (kept.await.unwrap(), "outages@7.csv".parse().unwrap());
    let list = Document::new(name, *b"id\n", SystemTime::now());
    kept.begin(vec![list]).await.unwrap();
    kept
}

/// Delivers a plain list that lies in the folder.
fn deliver(folder: &Path, text: &str, options: &[&str]) -> (bool, String) {
    let path = folder.join("outages.csv");
    fs::write(&path, text).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
    let output = command.arg("deliver").arg(&path).args(options).output();
    let output = output.unwrap();
    assert_eq!(path.exists(), !output.status.success());
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

#[tokio::test]
async fn a_lone_copy_gets_amendments_that_rise() {
    let folder = tempfile::tempdir().unwrap();
    begun(folder.path()).await;
    for (text, name) in [
        ("id\na\n", "outages@7.1.csv"),
        ("id\nb\n", "outages@7.2.csv"),
    ] {
        let (is_done, said) = deliver(folder.path(), text, &[]);
        assert!(
            is_done && said.starts_with(&format!("{name}: 202")),
            "{said}"
        );
        assert_eq!(fs::read_to_string(folder.path().join(name)).unwrap(), text);
        assert!(folder.path().join(format!("{name}.ready")).exists());
    }
}

#[tokio::test]
async fn one_of_several_copies_needs_a_free_number() {
    let folder = tempfile::tempdir().unwrap();
    begun(folder.path()).await.mark_shared().await.unwrap();
    for (options, expected) in [
        (&[][..], (false, "--revision")),
        (&["--revision", "7"], (false, "409")),
        (&["--revision", "7.5"], (true, "outages@7.5.csv: 202")),
    ] {
        let (is_done, said) = deliver(folder.path(), "id\na\n", options);
        assert!(is_done == expected.0 && said.contains(expected.1), "{said}");
    }
}

#[tokio::test]
async fn offline_commands_read_a_folder_that_an_area_has_run_on() {
    let root = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
        let output = command
            .args(words.split(' '))
            .current_dir(&root)
            .output()
            .unwrap();
        (
            output.status.success(),
            String::from_utf8(output.stdout).unwrap(),
        )
    };
    assert!(run("generate --areas 2 --seed 1 --out fleet").0);
    let (folder, validate) = (
        root.path().join("fleet/areas/a001"),
        "validate fleet/areas/a001",
    );
    let (plain, devices) = (run(validate), fs::read(folder.join("devices.csv")).unwrap());
    let kept = Kept::open(
        Arc::new(RealDisk::open(&folder).unwrap()),
        station::inputs::RULES,
    )
    .await
    .unwrap();
    let first = documents::read_plain(
        kept.disk(),
        kept.disk().list("").unwrap(),
        SystemTime::now(),
    );
    kept.begin(first.await.unwrap()).await.unwrap();
    assert!(plain.0 && !folder.join("area.toml").exists());
    assert_eq!(run(validate), plain);

    fs::write(
        root.path().join("config.toml"),
        "folder = 'fleet/areas/a001'",
    )
    .unwrap();
    assert!(
        run("inputs --config config.toml --out copy")
            .1
            .contains("devices@0.csv")
    );
    assert_eq!(
        fs::read(root.path().join("copy/devices.csv")).unwrap(),
        devices
    );
    assert_eq!(run("validate copy"), plain);

    fs::write(folder.join("outages.csv"), "id\nno-such-device\n").unwrap();
    assert!(!run(validate).0);
}
