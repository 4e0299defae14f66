"""Makes each bound of the network proof unsound in turn, and requires a test to fail.

Each list here names expressions and what replaces them. One copy of the crate holds them all, and
an environment variable switches one on. Give some words to run only the mutants that have one.
With --verifier first, it runs that crate's lists and tests.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
COPY = ROOT / "target" / "mutants"
IS_VERIFIER = sys.argv[1:2] == ["--verifier"]
CRATE, FOLDER, TESTS = (
    ("verifier", "", ["claims"])
    if IS_VERIFIER
    else ("certificate", "physics", ["physics", "exclusion", "shapes", "split"])
)
JOBS = 4
SWITCH = """
fn mutant(number: usize) -> bool {
    static ON: std::sync::LazyLock<Option<usize>> =
        std::sync::LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());
    *ON == Some(number)
}
"""


def plant(mutants: list[tuple[str, list[str]]]) -> None:
    """Copies the workspace, with each mutant behind its switch."""
    shutil.copytree(ROOT / "crates", COPY / "crates", dirs_exist_ok=True)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, COPY)
    source = COPY / "crates" / CRATE / "src"
    for number, (name, (file, sound, unsound)) in enumerate(mutants):
        path = source / FOLDER / file
        # The formatter may break a line anywhere, and end a list with a comma.
        tokens = (re.escape(token) for token in re.findall(r"\w+|\S", sound))
        found = re.search(r"\s*,?\s*".join(tokens), text := path.read_text())
        if found is None:
            sys.exit(f"{file} no longer has the expression of '{name}'")
        both = f"(if crate::mutant({number}) {{ {unsound} }} else {{ {found[0]} }})"
        path.write_text(text[: found.start()] + both + text[found.end() :])
    library = source / "lib.rs"
    library.write_text("#![allow(unused_parens, unused_braces)]\n" + library.read_text() + SWITCH)


def build() -> list[tuple[str, str]]:
    """Each test of the proof, with its program. The sharpest come first."""
    command = f"cargo test -p flexgate-{CRATE} --lib --test {' --test '.join(TESTS)}"
    command += " --no-run --message-format json-render-diagnostics"
    built = subprocess.run(command.split(), cwd=COPY, stdout=subprocess.PIPE, check=True)
    programs = [json.loads(line).get("executable") for line in built.stdout.splitlines()]
    tests = []
    for program in filter(None, programs):
        listed = subprocess.check_output([program, "--list"], text=True)
        names = re.findall(r"^(\S+): test$", listed, re.MULTILINE)
        tests += [(program, it) for it in names if "::" not in it or it.startswith(FOLDER)]
    return sorted(tests, key=lambda it: ("::" not in it[1], it[1].count("::"), it[1]))


def first_failure(tests: list[tuple[str, str]], mutant: int | None) -> str | None:
    environment = os.environ | {"MUTANT": str(mutant)}
    for program, name in tests:
        command = [program, "--exact", name]
        if subprocess.run(command, cwd=COPY, env=environment, capture_output=True).returncode:
            return name
    return None


def main() -> None:
    paths = sorted((ROOT / "crates" / CRATE / "mutants").glob("*.toml"))
    lists = [tomllib.loads(path.read_text()) for path in paths]
    mutants = [mutant for own in lists for mutant in own.items()]
    plant(mutants)
    tests = build()
    words = sys.argv[1 + IS_VERIFIER :] or [""]
    chosen = [it for it, (name, _) in enumerate(mutants) if any(word in name for word in words)]
    survivors = 0
    with ThreadPoolExecutor(JOBS) as pool:
        unchanged = pool.submit(first_failure, tests, None)
        failures = pool.map(lambda number: first_failure(tests, number), chosen)
        for number, failure in zip(chosen, failures, strict=True):
            print(f"{mutants[number][0]}: {failure or 'SURVIVED'}", flush=True)
            survivors += failure is None
        if failure := unchanged.result():
            sys.exit(f"{failure} fails with no mutant")
    print(f"{len(chosen) - survivors} of {len(chosen)} were caught")
    sys.exit(survivors > 0)


if __name__ == "__main__":
    main()
