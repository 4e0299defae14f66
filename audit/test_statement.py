"""A real drill's statement is the one that its record gives, and any changed cell is noticed.

Run with `pytest`, after `cargo build`. FLEXGATE names another binary.
"""

import os
import subprocess
from pathlib import Path

import pytest
from fleet import build
from record import Record
from statement import differences, expected, written

FLEXGATE = os.environ.get("FLEXGATE", Path(__file__).parents[1] / "target/debug/flexgate")
# n002's forecast turns impossible after gate 3 has named its summary, and stays so for gate 4.
EVENTS = """at_s,event,target,value
0,gate,,ready
0,wait,,results
0,switch,t0,n002
0,kill,leader,0
0,kill,n003,0
0,wait,,healed
0,gate,,ready
0,wait,,results
0,wait,,shipped
0,pause,n002,60
0,gate,,
0,wait,,published
0,kill,n002,60
0,weather,n002,weather/n002-impossible.csv
0,heal,,
0,wait,,results
0,gate,,
0,wait,,results
0,weather,n002,weather/n002-0.csv
0,kill,*,0
0,wait,,healed
0,gate,,ready
0,wait,,results
0,gate,,ready
"""


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    root = tmp_path_factory.mktemp("statement")
    fleet, run = build(root / "fleet", 4, 1, [], None).folder, root / "run"
    (fleet / "events.csv").write_text(EVENTS)
    command = [FLEXGATE, "drill", fleet, "--out", run, "--replicas", "3", "--export"]
    subprocess.run(command, check=True)
    return Record.read(fleet, run)


def test_the_record_gives_the_statement(record):
    assert list(differences(expected(record), written(record))) == []


def test_the_drill_has_payments_a_fallback_and_a_failure(record):
    rows = written(record)
    assert {row["result"] for row in rows} >= {"passed", "fallback", "failed"}
    assert len({row["area"] for row in rows if float(row["payment"] or 0) > 0}) == 4


def test_any_changed_cell_or_lost_row_is_noticed(record):
    ours, theirs = expected(record), written(record)
    for index, row in enumerate(theirs):
        for column in row:
            changed = [*theirs[:index], row | {column: row[column] + "1"}, *theirs[index + 1 :]]
            (finding,) = differences(ours, changed)
            assert f": {column} is" in finding
    assert list(differences(ours, theirs[:-1]))
