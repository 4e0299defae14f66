"""The client against a live cluster. FLEXGATE names the program to test."""

import os
import subprocess
import tomllib
from pathlib import Path

import pytest
import records_pb2 as records
import registry_pb2 as calls
from flexgate_client import Client, RegistryError

PROGRAM = os.environ.get("FLEXGATE", Path(__file__).parents[2] / "target/debug/flexgate")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The folder of a running cluster of two areas, once it has published a schedule."""
    top = tmp_path_factory.mktemp("live")
    generate = ["generate", "--areas", "2", "--buses", "40", "--cycles", "500", "--out", "fleet"]
    subprocess.run([PROGRAM, *generate], cwd=top, check=True)
    command = [PROGRAM, "up", "fleet", "--out", "up", "--every", "2"]
    with subprocess.Popen(command, cwd=top, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout.readline(), "the cluster didn't start"
            with Client(top / "up/cluster/admin/config.toml") as admin:
                next(view for view in admin.watch("a001") if view.cycle.number > 1)
            yield top / "up/cluster"
        finally:
            up.terminate()


@pytest.fixture
def admin(cluster):
    with Client(cluster / "admin/config.toml") as client:
        yield client


def next_result(client, area, after=0):
    views = client.watch(area)
    return next(it for it in views if it.status.last_report.cycle > after).status.last_report


def test_it_reads_the_schedule_that_an_area_verified(admin):
    assert [area.area for area in admin.overview().areas] == ["a001", "a002"]
    report = next_result(admin, "a001")
    setpoints = admin.setpoints("a001", report.cycle)
    assert setpoints.schedule_id == report.schedule_id
    assert len(setpoints.periods) == 96
    published = admin.timeline("a001", report.cycle)[-1]
    assert published.kind == records.EVENT_KIND_PUBLISHED
    assert report.schedule_id in published.detail


def test_an_order_reaches_the_schedule(admin):
    hold = calls.SetStandingRequest(area="a002", standing=records.STANDING_HELD, note="a test")
    admin.call("SetStanding", hold, calls.Done)
    report = next_result(admin, "a002", after=admin.overview().cycle.number)
    setpoints = admin.setpoints("a002", report.cycle)
    assert setpoints.basis.fallback == records.FALLBACK_REASON_MANUAL
    assert len({(it.p_mw, it.q_mvar) for it in setpoints.periods}) == 1


def test_failures_are_typed(admin, cluster):
    with pytest.raises(RegistryError) as refused:
        admin.call("Close", calls.CloseRequest(cycle=1), records.Frozen)
    assert refused.value.failure.refused.rule == records.RULE_CYCLE
    with Client(cluster / "area-a001/config.toml") as area, pytest.raises(RegistryError) as denied:
        next(area.watch("a002"))
    assert denied.value.failure.WhichOneof("kind") == "denied"


def test_it_passes_over_addresses_that_fail(cluster, tmp_path):
    table = tomllib.loads((cluster / "admin/config.toml").read_text())["registry"]
    # A path where nothing listens fails as a dead replica's address does.
    replicas = [f"unix:{tmp_path}/{n}" for n in range(9)] + table["replicas"][:1]
    keys = cluster / "admin" / table["identity"]
    config = tmp_path / "flexgate.toml"
    config.write_text(f"[registry]\nreplicas = {replicas}\nidentity = '{keys}'\n")
    with Client(config) as client:
        assert client.overview().cycle.number > 1
