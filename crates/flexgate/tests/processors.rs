//! A summary made on one processor is proved on any other.

use std::process::Command;

#[test]
fn check_accepts_a_summary_from_another_instruction_set() {
    let folder = tempfile::tempdir().unwrap();
    let run = |level: &str, arguments: &str| {
        let output = Command::new(env!("CARGO_BIN_EXE_flexgate"))
            .current_dir(folder.path())
            .env("FLEXGATE_SIMD", level)
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{level} {arguments}: {message}");
    };
    run("best", "generate --areas 4 --buses 100-300 --out fleet");
    // Their outer bounds take a search, which magnifies any difference in rounding.
    for mix in ["weak-feeders", "city-mesh"] {
        run(
            "best",
            &format!("generate --areas 2 --buses 200-400 --mix {mix} --out {mix}"),
        );
        let area = format!("{mix}/areas/a002");
        run("best", &format!("summarize {area} --periods 12 --out made"));
        run("baseline", &format!("check {area} --summary made"));
    }
    let area = "fleet/areas/a002";
    for (maker, checker) in [("best", "baseline"), ("baseline", "best"), ("best", "avx2")] {
        run(maker, &format!("summarize {area} --periods 12 --out made"));
        run(checker, &format!("check {area} --summary made"));
    }
}
