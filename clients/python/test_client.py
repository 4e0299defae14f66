"""The client against a live cluster. FLEXGATE names the program to test."""

import os
import socket
import subprocess
import tomllib
from pathlib import Path
from unittest.mock import Mock

import grpc
import pytest
import records_pb2 as records
import registry_pb2 as calls
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from flexgate_channels import Channels, revokes
from flexgate_client import Client, RegistryError
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

PROGRAM = os.environ.get("FLEXGATE", Path(__file__).parents[2] / "target/debug/flexgate")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The folder of a running cluster of two areas, once it has published a schedule."""
    top = tmp_path_factory.mktemp("live")
    generate = ["generate", "--areas", "2", "--buses", "40", "--cycles", "500", "--out", "fleet"]
    subprocess.run([PROGRAM, *generate, "--mix", "plain"], cwd=top, check=True)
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
    line = next(admin.statement(setpoints.start, "9000-01-01T00:00:00Z", "a001"))
    assert line.cycle == report.cycle
    assert line.setpoint.p_mw == pytest.approx(setpoints.periods[0].p_mw, abs=1e-6)


def test_an_order_reaches_the_schedule(admin):
    hold = calls.SetStandingRequest(area="a002", standing=records.STANDING_HELD, note="a test")
    admin.call("SetStanding", hold, calls.Done)
    report = next_result(admin, "a002", after=admin.overview().cycle.number)
    setpoints = admin.setpoints("a002", report.cycle)
    assert setpoints.basis.fallback == records.FALLBACK_REASON_MANUAL
    assert len({(it.p_mw, it.q_mvar) for it in setpoints.periods}) == 1


def test_an_area_beyond_its_limits_is_in_alarm_until_it_is_enrolled_again(admin):
    status = admin.overview().areas[0]
    roomy = calls.EnrolRequest(area="a001", operator=status.operator, terms=status.terms)
    roomy.fallback.base.SetInParent()
    roomy.fallback.metered_at = status.metered_at
    tight = calls.EnrolRequest.FromString(roomy.SerializeToString())
    tight.terms.limits.q_mvar.CopyFrom(records.Range(low=100, high=101))
    tight.fallback.base.q_mvar = 100

    def is_refused():
        return "its fallback was refused" in str(admin.alarms().get("a001"))

    admin.call("Enrol", tight, calls.Done)
    next(view for view in admin.watch("a001") if is_refused())
    assert not admin.overview().areas[0].basis.HasField("summary")
    admin.call("Enrol", roomy, calls.Done)
    assert not is_refused()
    next(view for view in admin.watch("a001") if view.status.basis.HasField("summary"))


def test_failures_are_typed(admin, cluster):
    with pytest.raises(RegistryError) as refused:
        admin.call("Close", calls.CloseRequest(cycle=1), records.Frozen)
    assert refused.value.failure.refused.rule == records.RULE_CYCLE
    with Client(cluster / "area-a001/config.toml") as area, pytest.raises(RegistryError) as denied:
        next(area.watch("a002"))
    assert denied.value.failure.WhichOneof("kind") == "denied"


def test_a_failure_reads_as_the_standard_status_too(admin):
    with pytest.raises(grpc.RpcError) as raised:
        channel = admin._channels.get(admin._addresses[0], 60)
        channel.unary_unary("/flexgate.v1.Registry/Close")(
            calls.CloseRequest(cycle=1).SerializeToString(), 60
        )
    details = dict(raised.value.trailing_metadata())["grpc-status-details-bin"]
    code, message, *_ = UnknownFieldSet(Empty.FromString(details))
    assert (code.field_number, code.data) == (1, raised.value.code().value[0])
    assert (message.field_number, message.data.decode()) == (2, raised.value.details())
    assert calls.Failure.FromString(details).refused.rule == records.RULE_CYCLE


def test_a_long_cause_is_cut_to_fit_the_headers(admin):
    with pytest.raises(RegistryError) as raised:
        next(admin.watch("ü" * 20_000))
    assert raised.value.failure.WhichOneof("kind") == "not_found"


def test_a_timeline_is_whole_however_many_calls_it_takes(admin, monkeypatch):
    whole = admin.timeline("a001", 1)
    monkeypatch.setattr("flexgate_client.MAX_LISTED", 2)
    assert len(whole) > 4
    assert admin.timeline("a001", 1) == whole


def test_a_wait_may_outlast_the_clients_patience(admin, monkeypatch):
    limits = []
    channel = Mock()
    channel.unary_unary.return_value = lambda _, limit_s: limits.append(limit_s) or b""
    monkeypatch.setattr(admin._channels, "get", lambda *_: channel)
    admin.call("Watch", calls.WatchRequest(area="a001", wait_ms=60_000), records.AreaView)
    assert limits[0] > 60


def test_a_watch_reports_a_delay_of_the_gate_though_the_revision_stays(admin, monkeypatch):
    states = [(5, 0), (5, 0), (5, 30), (5, 30), (6, 30)]
    views = [records.AreaView(revision=it, cycle=records.Cycle(delay_s=s)) for it, s in states]
    monkeypatch.setattr(admin, "call", Mock(side_effect=views))
    watch = admin.watch("a001")
    assert [next(watch) for _ in range(3)] == views[::2]


class Failed(grpc.RpcError):
    """A replica's answer or, with no failure, a broken connection."""

    def __init__(self, **failure):
        details = calls.Failure(**failure).SerializeToString()
        self.trailing_metadata = lambda: [("grpc-status-details-bin", details)] if failure else []
        self.code, self.details = lambda: grpc.StatusCode.UNAVAILABLE, lambda: "it failed"


@pytest.mark.parametrize(
    ("first", "kind"),
    [(Failed(), "unknown"), (Failed(unknown="?"), "unknown"), (OSError("no route"), "unavailable")],
)
def test_a_doubt_outlasts_later_attempts(admin, monkeypatch, first, kind):
    monkeypatch.setattr(admin._channels, "get", Mock(side_effect=[first, Failed(unavailable="no")]))
    clock = Mock(monotonic=Mock(side_effect=[0, 1, 1000]))
    monkeypatch.setattr("flexgate_client.time", clock)
    with pytest.raises(RegistryError) as raised:
        admin.call("Close", calls.CloseRequest(cycle=1), records.Frozen)
    assert raised.value.failure.WhichOneof("kind") == kind


def test_a_busy_replica_is_given_the_pause_that_it_asks_for(admin, monkeypatch):
    busy = Failed(unavailable="no room")
    trailers = [*busy.trailing_metadata(), ("grpc-retry-pushback-ms", "1000")]
    busy.trailing_metadata = lambda: trailers
    monkeypatch.setattr(admin._channels, "get", Mock(side_effect=busy))
    clock = Mock(monotonic=Mock(side_effect=[0, 1, 1000]))
    monkeypatch.setattr("flexgate_client.time", clock)
    with pytest.raises(RegistryError):
        admin.overview()
    assert 1 <= clock.sleep.call_args.args[0] <= 1.5


def test_a_call_that_runs_out_of_time_still_leaves_its_replica(cluster, monkeypatch):
    with Client(cluster / "admin/config.toml", timeout_s=0) as client:
        get = Mock(side_effect=Failed())
        monkeypatch.setattr(client._channels, "get", get)
        for _ in replicas(cluster):
            with pytest.raises(RegistryError):
                client.overview()
    assert {it.args[0] for it in get.call_args_list} == set(replicas(cluster))


def test_a_second_silent_replica_costs_no_more_than_the_first(admin, monkeypatch):
    late = Failed()
    late.code = lambda: grpc.StatusCode.DEADLINE_EXCEEDED
    channel = Mock()
    channel.unary_unary.return_value = Mock(side_effect=[late, b""])
    get = Mock(side_effect=[channel, TimeoutError(), channel])
    monkeypatch.setattr(admin._channels, "get", get)
    admin.overview()
    assert [it.args[1] for it in get.call_args_list] == [3, 3, 3]
    # A replica that has just shaken hands isn't silent, so the call itself may be slow.
    assert [it.args[1] for it in channel.unary_unary.return_value.call_args_list] == [3, 6]


def replicas(cluster):
    return tomllib.loads((cluster / "admin/config.toml").read_text())["registry"]["replicas"]


def client_of(addresses, cluster, folder):
    config = folder / "flexgate.toml"
    config.write_text(f"[registry]\nreplicas = {addresses}\nidentity = '{cluster}/admin/keys'\n")
    return Client(config)


def test_it_passes_over_addresses_that_fail(cluster, tmp_path):
    # A port that is taken but not listening fails as a dead replica's does.
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{dead.getsockname()[1]}"] * 9 + replicas(cluster)[:1]
        with client_of(addresses, cluster, tmp_path) as client:
            assert client.overview().cycle.number > 1


def test_a_channel_takes_only_the_certificate_that_was_vetted(cluster, monkeypatch):
    first, second = replicas(cluster)[1:3]
    channels = Channels([first], cluster / "admin/keys")
    shown = channels._certificate_at(second, 60)
    monkeypatch.setattr(channels, "_certificate_at", lambda *_: shown)
    other = shown.serial_number
    with pytest.raises(grpc.RpcError, match=f"{other:x}.registry.flexgate|Hostname Verification"):
        channels.get(first, 60).unary_unary("/flexgate.v1.Registry/Ping")(b"", 60)
    channels.close()


def test_it_leaves_a_replica_whose_certificate_is_revoked(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("random.shuffle", lambda _: None)
    monkeypatch.setattr("flexgate_channels.ASK_EVERY_S", 0)
    monkeypatch.setattr("flexgate_channels.ASK_PATIENCE_S", 60)
    monkeypatch.setattr("flexgate_client.FIRST_ATTEMPT_S", 60)
    with client_of(replicas(cluster), cluster, tmp_path) as client:
        assert client.call("Ping", calls.PingRequest(), calls.Health).id == 1
        revoke = ["admin", "revoke", "replica:registry-1", "--ca", "authority", "--note", "a test"]
        options = ["--config", "config.toml", "--timeout", "120"]
        subprocess.run([PROGRAM, *revoke, *options], cwd=cluster / "admin", check=True)
        with client_of(replicas(cluster)[1:2], cluster, tmp_path) as honest:
            # After a linearizable read, that replica knows of the revocation.
            honest.overview()
            asked = calls.ListRevocationsRequest()
            [notice, whole] = honest.call("ListRevocations", asked, calls.Revocations).notices
        assert client.call("Ping", calls.PingRequest(), calls.Health).id == 2

    # A notice counts only with the authority's signature, which is at its end.
    channels = Channels([], cluster / "admin/keys")
    assert len(channels.revoked_by(notice)) == 1
    # The second notice needs no serial number.
    shown = [channels._certificate_at(at, 60) for at in replicas(cluster)[:2]]
    verdicts = [revokes(x509.load_pem_x509_crl(whole.encode()), it) for it in shown]
    assert verdicts == [True, False]
    signed = x509.load_pem_x509_crl(notice.encode()).public_bytes(Encoding.DER)
    forged = x509.load_der_x509_crl(signed[:-1] + bytes([signed[-1] ^ 1]))
    assert channels.revoked_by(forged.public_bytes(Encoding.PEM).decode()) == []
    assert channels.revoked_by("not a notice") == []


def test_it_reads_the_inputs_that_a_schedule_names_and_an_area_may_not(admin, cluster):
    version = admin.overview().last_ended.schedule.inputs
    assert b"a001" in admin.inputs(version)["interfaces.csv"]
    with Client(cluster / "area-a001/config.toml") as area, pytest.raises(RegistryError) as denied:
        area.inputs()
    assert denied.value.failure.WhichOneof("kind") == "denied"
