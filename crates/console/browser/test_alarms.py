"""The console's alarms and countdown, for processes that nothing restarts.

The schedulers close the gates by their own clock. The one area is enrolled but never runs.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from datetime import datetime
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect

CLOCK = "[clock]\ncycle_s = 8\n"


class Exchange:
    def __init__(self, program, top):
        self.program, self.top, self.processes = program, top, {}
        with ExitStack() as held:
            taken = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
            self.metrics, *self.addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in taken]
        self.registry = f"[registry]\nreplicas = {self.addresses}\nidentity = 'keys'\n"

    def run(self, line):
        command = [self.program, *line.split()]
        return subprocess.run(command, cwd=self.top, check=True, stdout=subprocess.PIPE).stdout

    def certify(self, identity, keys, days=365):
        self.run(f"admin request {identity} --keys {keys} --out request")
        self.run(f"admin sign {identity} request --ca ca --out signed --days {days}")
        self.run(f"admin accept signed --keys {keys}")

    def start(self, role, name, identity, config, **options):
        (self.top / name).mkdir(exist_ok=True)
        self.certify(identity, f"{name}/keys")
        (self.top / name / "config.toml").write_text(f"state = 'state'\n{config}")
        command = [self.program, role, "--config", "config.toml"]
        self.processes[name] = subprocess.Popen(command, cwd=self.top / name, **options)
        return self.processes[name]

    def status(self):
        return json.loads(self.run("status --json"))

    def gauge(self, name):
        with urlopen(f"http://{self.metrics}/metrics") as answer:
            return int(re.search(rf"\nflexgate_registry_{name} (\d+)", answer.read().decode())[1])

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def found(self):
        self.run("generate --areas 2 --buses 40 --cycles 400 --mix plain --out fleet")
        self.run("admin create-ca ca")
        self.certify("admin:a", "keys")
        (self.top / "flexgate.toml").write_text(self.registry)
        peers = ", ".join(f"{{ id = {n}, address = '{at}' }}" for n, at in self.numbered())
        for n, address in self.numbered():
            config = f"id = {n}\nlisten = '{address}'\nidentity = 'keys'\nreplicas = [{peers}]\n"
            config += f"metrics = '{self.metrics}'\n" if n == 1 else ""
            self.start("registry", f"r{n}", f"replica:{n}", config)
        self.run("admin form --start 2027-06-01T08:00:00Z")
        settings = self.top / "fleet/areas/a001/area.toml"
        text = re.sub("operator = .*", "operator = 'op'", settings.read_text())
        settings.write_text(text + "[forecast_error]\nload = 0.02\nsolar = 0.05\n")
        # No transmission grid of that size can carry this.
        self.run("admin apply fleet/areas/a001 --base 90000,0 --p-mw 0,90000 --out a001")
        self.run("admin enrol a001 --operator op")
        for name in ["s1", "s2"]:
            shutil.copytree(self.top / "fleet", self.top / name / "input")
            config = f"folder = 'input'\n{CLOCK}{self.registry}"
            self.start("scheduler", name, f"scheduler:{name}", config)
        # The console's own clock is an hour fast.
        (self.top / "offset").write_text("3600")
        fast = os.environ | {"FLEXGATE_CLOCK_OFFSET_FILE": str(self.top / "offset")}
        config = f"listen = '127.0.0.1:0'\n{CLOCK}{self.registry}"
        options = {"env": fast, "stdout": subprocess.PIPE, "text": True}
        console = self.start("console", "console", "viewer:v", config, **options)
        self.url = console.stdout.readline().split()[1]

    def numbered(self):
        return enumerate(self.addresses, 1)


def eventually(holds):
    return any(holds() or time.sleep(0.2) for _ in range(900))


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    exchange = Exchange(flexgate, tmp_path_factory.mktemp("alarms"))
    try:
        exchange.found()
        yield exchange
    finally:
        for process in exchange.processes.values():
            process.kill()
            process.communicate()


def test_a_violation_is_an_alarm(page):
    violation = re.compile(r"Cycle \d+ (fails to balance|overloads the grid) by up to [\d.]+ MW")
    expect(page.get_by_text(violation).first).to_be_visible()


def test_a_stragglers_time_survives_the_gates(page):
    # Only an area that has waited for 20 s is one, and gates are 8 s apart.
    expect(page.get_by_text(re.compile(r"no full summary for \d\d+ s"))).to_be_visible()


def test_the_countdown_ends_when_the_scheduler_closes_a_delayed_gate(cluster, page):
    cluster.signal(signal.SIGSTOP, "s1", "s2")
    try:
        cycle = cluster.status()["exchange"]["cycle"]
        if cycle["closed_at"]:
            cluster.run(f"admin skip {cycle['number']} --note test")
        number = cluster.status()["exchange"]["cycle"]["number"]
        cluster.run(f"admin delay {number} --seconds 25 --note test")
    finally:
        cluster.signal(signal.SIGCONT, "s1", "s2")
    expect(page.get_by_text("gate delayed by 25 s")).to_be_visible()
    countdown = page.locator(".figure", has_text="Gate").locator("dd")
    expect(countdown).to_have_text(re.compile("0:(09|[123].)"))
    promised = time.time() + int(countdown.inner_text()[2:])
    while (exchange := cluster.status()["exchange"])["cycle"]["number"] == number:
        time.sleep(0.2)
    ended = exchange["last_ended"]["cycle"]
    assert ended["number"] == number
    assert abs(datetime.fromisoformat(ended["closed_at"]).timestamp() - promised) < 8


def test_lost_schedulers_and_a_late_gate_are_alarms(cluster, page):
    alone, late = page.get_by_text("there is no standby"), re.compile("s late|has no schedule")
    expect(page.get_by_role("cell", name="standby")).to_be_visible()
    expect(alone).to_be_hidden()
    try:
        cluster.signal(signal.SIGSTOP, "s1")
        expect(alone).to_contain_text("Only s2 is running")
        cluster.signal(signal.SIGSTOP, "s2")
        expect(page.get_by_text("No scheduler is running")).to_be_visible()
        expect(page.get_by_text(late)).to_be_visible()
    finally:
        cluster.signal(signal.SIGCONT, "s1", "s2")
    expect(page.get_by_text(late)).to_be_hidden()


@pytest.mark.parametrize("leader_too", [True, False])
def test_three_paused_replicas_are_an_alarm(cluster, page, leader_too):
    expect(page.locator(".tile")).to_have_count(1)
    leader = cluster.status()["leader"]
    followers = [f"r{n}" for n, _ in cluster.numbered() if n != leader]
    paused = [f"r{leader}", *followers[:2]] if leader_too else followers[:3]
    alarm = page.get_by_text("The registry has no leader")
    cluster.signal(signal.SIGSTOP, *paused)
    try:
        expect(alarm).to_be_visible()
        plain = re.compile(r"^This data is old: [^.]*\. The registry is not answering\.$")
        expect(page.get_by_role("alert")).to_have_text(plain)
    finally:
        cluster.signal(signal.SIGCONT, *paused)
    expect(alarm).to_be_hidden()


def test_a_certificates_end_is_foretold(cluster, page):
    for identity, name in [("scheduler:s2", "s2"), ("replica:3", "r3")]:
        cluster.certify(identity, f"{name}/keys", days=9)
        warning = f"The certificate of {identity} ends at"
        expect(page.get_by_text(warning)).to_be_visible()
        assert warning in cluster.run("status").decode()
        assert eventually(lambda: cluster.gauge("certificates_ending"))
        cluster.certify(identity, f"{name}/keys")
        expect(page.get_by_text(warning)).to_be_hidden()


def test_an_enrolment_without_limits_is_an_alarm(cluster, page):
    assert cluster.gauge("areas_in_alarm") == 0
    application = (cluster.top / "a001").read_text().replace("90000", "9")
    (cluster.top / "old").write_text(
        re.sub(r"\[terms.limits\][^[]*(\[-?\d[^[]*)*", "", application)
    )
    cluster.run("admin enrol old --operator op")
    expect(page.get_by_text("its enrolment states no limits")).to_be_visible()
    assert eventually(lambda: cluster.gauge("areas_in_alarm") == 1)
