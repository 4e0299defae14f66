"""Runs each script of `lists/` on the real program. README.md has the rules."""

import csv
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
CORES_EACH = 3
PATIENCE_S = 600


class BugShown(AssertionError):
    """The script ran to its end, and saw the promise broken."""


def cases():
    for file in sorted(HERE.glob("lists/*.csv")):
        for row in csv.DictReader(file.read_text().splitlines()):
            is_sure = row["state"] == "open"
            expected = pytest.mark.xfail(reason=row["bug"], raises=BugShown, strict=is_sure)
            marks = {"open": [expected], "timed": [expected], "fixed": []}[row["state"]]
            yield pytest.param(row["script"], id=f"{file.stem}:{row['script']}", marks=marks)


def own_cores():
    """Areas on the same set of cores share a board, so each of pytest's workers has another set."""
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    cores = sorted(os.sched_getaffinity(0))
    step = 2 + worker // len(cores)
    return {cores[(worker * CORES_EACH + n * step) % len(cores)] for n in range(CORES_EACH)}


def can_mount():
    unshared = subprocess.run(["unshare", "--mount", "true"], capture_output=True)
    return unshared.returncode == 0 and os.access("/dev/loop-control", os.W_OK)


def play(script, log):
    name, *flags = script.split()
    environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "OMP_NUM_THREADS": "1"}
    environment.setdefault("FLEXGATE", str(ROOT / "target/debug/flexgate"))
    environment["PYTHONPATH"] = str(HERE)
    cores = ",".join(map(str, own_cores()))
    command = ["taskset", "-c", cores, sys.executable, HERE / f"{name}.py", *flags]
    with log.open("w") as out:
        process = subprocess.Popen(
            command, cwd=ROOT, env=environment, stdout=out, stderr=out, start_new_session=True
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE_S)
        code = process.poll()
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    return code, log.read_text(errors="replace")


@pytest.mark.parametrize("script", list(cases()))
def test_the_promise_holds(script, tmp_path):
    code, said = play(script, tmp_path / "log")
    last = (said.strip().splitlines() or ["no output"])[-1]
    # Python also exits 1 when a script itself breaks.
    if code == 1 and "Traceback (most recent" not in said:
        raise BugShown(last)
    if code and "mount" in last and not can_mount():
        pytest.skip(f"it can't mount here: {last}")
    if code and ("network namespace could not" in last or "must be run as root" in last):
        pytest.skip(f"it lacks the right or the tools here: {last}")
    if code and re.search(r"set \w*FLEXGATE", last):
        pytest.skip(f"it needs an earlier release: {last}")
    assert code == 0, f"no verdict:\n{said[-4000:]}"
