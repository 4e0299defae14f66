//! The commands that need no cluster, as a user runs them.

use std::path::Path;
use std::process::Command;

/// Whether it succeeded, and everything that it printed.
fn flexgate(folder: &Path, arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
    let output = command
        .current_dir(folder)
        .args(arguments.split(' '))
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn a_generated_area_is_valid_until_its_files_are_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    assert!(flexgate(folder, "generate --areas 1 --buses 40 --out fleet").0);
    let (is_valid, report) = flexgate(folder, "validate fleet/areas/a001");
    assert!(is_valid && report.contains("40 on, 0 off"), "{report}");

    let area = folder.join("fleet/areas/a001");
    std::fs::write(
        area.join("devices.csv"),
        "id;bus;kind;p_mw\npump;41;load;0,5\n",
    )
    .unwrap();
    std::fs::write(area.join("profiles.csv"), "time\n2027-06-01 10:00\n").unwrap();
    let (is_valid, report) = flexgate(folder, "validate fleet/areas/a001");
    assert!(
        !is_valid && report.contains("devices.csv, row 2: bus"),
        "{report}"
    );
    assert!(report.contains("profiles.csv, row 2: time"), "{report}");
}

#[test]
fn a_size_that_cannot_be_generated_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    for (option, words) in [
        ("--areas 0", "1 to 20000 areas"),
        ("--buses 60-40", "30 to 30000 buses"),
    ] {
        let (succeeded, message) =
            flexgate(folder.path(), &format!("generate --out fleet {option}"));
        assert!(!succeeded && message.contains(words), "{message}");
    }
}

/// A folder with a fleet of two small areas.
fn with_fleet() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    assert!(flexgate(folder.path(), "generate --areas 2 --buses 30 --out fleet").0);
    folder
}

#[test]
fn a_summary_is_checked_only_against_its_own_area() {
    let folder = with_fleet();
    let run = |arguments| flexgate(folder.path(), arguments);
    assert!(run("summarize fleet/areas/a001 --periods 2 --out saved").0);
    assert!(run("check fleet/areas/a001 --summary saved").0);
    let (succeeded, message) = run("check fleet/areas/a002 --summary saved");
    assert!(
        !succeeded && message.contains("of area \"a001\""),
        "{message}"
    );
}

#[test]
fn an_application_needs_one_finite_figure_for_each_part() {
    let folder = with_fleet();
    for (figures, words) in [
        ("--base nan,1", "finite"),
        ("--base 1,1 --section t=1,1 --section t=2,2", "tie t twice"),
    ] {
        let apply = format!("admin apply fleet/areas/a001 --out application {figures}");
        let (succeeded, message) = flexgate(folder.path(), &apply);
        assert!(!succeeded && message.contains(words), "{message}");
    }
}

#[test]
fn a_folder_is_explained_with_no_cluster_and_no_reader() {
    let folder = with_fleet();
    std::fs::write(folder.path().join("flexgate.toml"), "").unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = Command::new(env!("CARGO_BIN_EXE_flexgate"))
        .current_dir(&folder)
        .args(["explain", "fleet/areas/a001"])
        .stdout(writer)
        .status();
    assert!(status.unwrap().success());
}

/// `first-reading/saved` is what release fc1ba1d's `summarize` wrote.
#[test]
fn a_summary_of_files_that_now_read_differently_still_checks_but_is_not_dispatched() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/first-reading");
    let (is_proved, said) = flexgate(&folder, "check area --summary saved");
    assert!(
        is_proved && said.contains("as an earlier release read them"),
        "{said}"
    );
    let (succeeded, said) = flexgate(
        &folder,
        "dispatch area --summary saved --setpoints x --out y",
    );
    assert!(!succeeded && said.contains("mpc.branch_currents"), "{said}");
}

#[test]
fn check_refuses_a_summary_once_the_files_state_a_limit_that_it_passes() {
    let folder = tempfile::tempdir().unwrap();
    let run = |arguments: &str| flexgate(folder.path(), arguments);
    assert!(run("generate --areas 1 --buses 40 --out fleet").0);
    assert!(run("summarize fleet/areas/a001 --periods 1 --out saved").0);
    let check = || run("check fleet/areas/a001 --summary saved");
    assert!(check().0);
    // The first release passed over the reference generator's limits.
    let case = folder.path().join("fleet/areas/a001/network.m");
    let limited = std::fs::read_to_string(&case).unwrap() + "mpc.gen(1, 9:10) = [0.01 -0.01];\n";
    std::fs::write(case, limited).unwrap();
    assert!(run("validate fleet/areas/a001").0);
    let (is_proved, said) = check();
    assert!(!is_proved, "{said}");
}

#[test]
fn a_pandapower_file_becomes_an_area_and_then_a_fleet() {
    let folder = tempfile::tempdir().unwrap();
    let network =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../grid/tests/data/pandapower/0.json");
    std::fs::copy(network, folder.path().join("grid.json")).unwrap();
    let run = |arguments: &str| flexgate(folder.path(), arguments);
    let import = "import grid.json --out east --start 2027-06-01T00:00:00Z --band 1.01 1.03";
    let (succeeded, said) = run(import);
    assert!(succeeded && said.contains("at 1.01 to 1.03 pu"), "{said}");
    assert!(run("validate east").1.contains("east, run by op01"));
    assert!(run(import).1.contains("isn't empty"));

    assert!(
        run("generate --out twice --around east east")
            .1
            .contains("same id")
    );
    assert!(run("generate --out fleet --around east").0);
    let read = |path: &str| std::fs::read_to_string(folder.path().join(path)).unwrap();
    assert_eq!(
        read("fleet/areas/east/devices.csv"),
        read("east/devices.csv")
    );
    assert!(read("fleet/interfaces.csv").contains("\neast,"));
}

#[test]
fn a_log_that_cannot_be_written_harms_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let code = |arguments: &str| {
        let full = std::fs::File::options().write(true).open("/dev/full");
        let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
        let command = command.current_dir(&folder).args(arguments.split(' '));
        command
            .stderr(full.unwrap())
            .output()
            .unwrap()
            .status
            .code()
    };
    assert_eq!(code("validate nowhere"), Some(1));
    assert_eq!(code("generate --areas 2 --buses 40 --out fleet"), Some(0));
    assert_eq!(code("drill fleet --replicas 1"), Some(0));
}

#[test]
fn a_proof_of_an_easier_day_is_refused_though_it_claims_these_files() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    assert!(flexgate(folder, "generate --areas 1 --buses 40 --out fleet").0);
    assert!(flexgate(folder, "summarize fleet/areas/a001 --periods 2 --out saved").0);
    let (area, file) = (
        folder.join("fleet/areas/a001"),
        folder.join("saved/evidence.bin"),
    );
    let settings = std::fs::read_to_string(area.join("area.toml")).unwrap();
    assert!(settings.contains("forecast_error = { load = 0.05, solar = 0.1 }"));
    std::fs::write(
        area.join("area.toml"),
        settings.replace("load = 0.05", "load = 0.9"),
    )
    .unwrap();
    let evidence = certificate::Evidence::from_bytes(&std::fs::read(&file).unwrap(), None).unwrap();
    let forged = evidence.read_from(&grid::AreaFiles::read(&area).unwrap());
    std::fs::write(file, forged.to_bytes().unwrap()).unwrap();
    let (is_proved, said) = flexgate(folder, "check fleet/areas/a001 --summary saved");
    assert!(
        !is_proved && said.contains("but not for the area's files"),
        "{said}"
    );
    assert!(!said.contains("Proved"), "{said}");
}
