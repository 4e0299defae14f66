"""The manual's route, on IEEE's 9 buses in each format, as far as a published schedule."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pypowsybl
import pytest

HERE = Path(__file__).resolve().parent
FLEXGATE = Path(os.environ.get("FLEXGATE", HERE / "../../target/debug/flexgate")).resolve()
GENERATE = ["generate", "--areas=1", "--buses=30", "--cycles=1", "--mix=plain", "--out=fleet"]


@pytest.mark.parametrize(
    ("name", "form"), [("grid.raw", "PSS/E"), ("grid.zip", "CGMES"), ("grid.xiidm", "XIIDM")]
)
def test_a_grid_is_refused_by_name_and_scheduled_once_converted(tmp_path, name, form):
    def run(*command, status=0):
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
        assert done.returncode == status, done.stderr
        return done.stderr

    source = pypowsybl.network.create_ieee9()
    # CGMES must state one, and the exporter would make up 100 MVA.
    source.update_2_windings_transformers(
        source.get_2_windings_transformers()[[]].assign(rated_s=300.0)
    )
    source.save(tmp_path / name, form)
    assert form in run(FLEXGATE, *GENERATE, "--transmission", name, status=1)

    convert = [sys.executable, HERE / "to_matpower.py", name, "transmission.m"]
    [refusal] = run(*convert, status=1).splitlines()
    assert "Fill in" in refusal
    assert "true limit" in run(*convert, status=1)
    costs = tmp_path / "costs.csv"
    costs.write_text(costs.read_text().replace("-9999,9999", "0,300"))
    assert "needs a number" in run(*convert, status=1)
    costs.write_text(costs.read_text().replace(",\n", ",30\n"))
    run(*convert)

    run(FLEXGATE, *GENERATE, "--transmission=transmission.m")
    (tmp_path / "fleet/profiles.csv").unlink()
    run(FLEXGATE, "drill", "fleet", "--out=out", "--replicas=1", "--export")
    schedule = json.loads((tmp_path / "out/schedules/1/schedule.json").read_text())
    areas = json.loads((tmp_path / "out/final.json").read_text())["schedules"][0]["areas"]
    generated = sum(unit["p_mw"][0] for unit in schedule["generators"])
    assert (schedule["alarms"], len(schedule["buses"]), len(schedule["flows"])) == ([], 9, 9)
    assert 315 < generated - areas["a001"]["setpoints"][0][0] < 320
