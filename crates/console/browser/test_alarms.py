"""The console's alarms and countdown, for processes that nothing restarts.

The schedulers close the gates by their own clock. The one area is enrolled but never runs.
"""

import re
import shutil
import signal
import time
from datetime import datetime

import pytest
from exchange import Exchange, deliver, eventually
from playwright.sync_api import expect

CLOCK = "[clock]\ncycle_s = 8\n"


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    with Exchange(flexgate, tmp_path_factory.mktemp("alarms"), replicas=5) as exchange:
        exchange.found("2027-06-01T08:00:00Z")
        # A weak line, and a voltage that no dispatch reaches.
        grid = exchange.top / "fleet/transmission.m"
        text = re.sub(
            r"(?m)^(\t\d+\t\d+(\t[\d.]+){3})\t[\d.]+((\t0){4}\t1\t-360)",
            r"\1\t0.1\3",
            grid.read_text(),
        )
        grid.write_text(text.replace("1.06\t0.95;\n];", "1.9\t1.8;\n];"))
        for name in ["s1", "s2"]:
            exchange.start_scheduler(name, CLOCK)
        exchange.start_console(CLOCK + exchange.registry)
        yield exchange


@pytest.fixture(scope="module")
def twins(flexgate, tmp_path_factory):
    """Another exchange, whose area runs twice."""
    with Exchange(flexgate, tmp_path_factory.mktemp("twins"), replicas=1) as exchange:
        exchange.found("2027-06-01T08:00:00Z")
        for name in ["one", "two"]:
            shutil.copytree(exchange.top / "fleet/areas/a001", exchange.top / name / "input")
            config = f"folder = 'input'\noutputs = 'outputs'\n{exchange.registry}"
            exchange.start("area", name, "area:a001", config)
        exchange.start_console(exchange.registry)
        yield exchange


def test_a_waiting_twin_is_an_alarm(twins, page):
    other = page.context.browser.new_page()
    other.goto(twins.url)
    expect(other.get_by_text("⚠ a001: A second copy of it is running")).to_be_visible()
    twins.signal(signal.SIGKILL, "one", "two")


def test_each_violation_is_an_alarm(page):
    for what, unit in [
        ("fails to balance", "MW"),
        ("fails to balance", "Mvar"),
        ("overloads the grid", "MVA"),
        ("takes a voltage out of its range", "pu"),
    ]:
        alarm = re.compile(rf"Cycle \d+ {what} by up to [\d.]+ {unit}")
        expect(page.get_by_text(alarm)).to_be_visible()
    page.locator(".figure", has_text="In force").get_by_role("link").click()
    for name in ["Unserved (MW)", "Unserved (Mvar)", "Overload (MVA)", "Version of the inputs"]:
        expect(page.locator(".figure", has_text=name)).to_contain_text(re.compile("[1-9]"))
    expect(page.get_by_text("Proved nearby")).to_be_visible()


@pytest.mark.parametrize("width", [1024, 400])
def test_no_figure_loses_a_digit(page, width):
    page.set_viewport_size({"width": width, "height": 800})
    page.locator(".figure", has_text="In force").get_by_role("link").click()
    expect(page.locator(".figure", has_text="Cost (")).to_contain_text(
        re.compile(r"\d{3}(,\d{3}){2}")
    )
    cut = "all => all.filter(it => it.scrollWidth > it.clientWidth).map(it => it.innerText)"
    assert page.locator(".figure dd").evaluate_all(cut) == []


def test_it_says_that_no_outage_was_studied_and_then_names_the_worst(cluster, page):
    expect(page.get_by_text("No outage was studied")).to_be_visible()
    page.locator(".figure", has_text="In force").get_by_role("link").click()
    assert "None was studied" in page.locator("section", has_text="Worst outages").inner_text()
    page.go_back()
    listed = "contingency,element,row\nnorth-ring,branch,2\n"
    deliver(cluster.top / "s1/input", "contingencies.csv", listed)
    expect(page.get_by_text("in force: Not secure against 1 of 1")).to_be_visible()
    page.locator(".figure", has_text="In force").get_by_role("link").click()
    expect(page.locator("section", has_text="Worst outages")).to_contain_text("north-ring")
    expect(page.locator("section", has_text="that bind")).to_contain_text("lowest voltage")


def test_what_both_schedulers_doubt_is_one_alarm(page):
    expect(page.get_by_text("s1 and s2: interfaces.csv: the flows leave out a002")).to_be_visible()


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
        expect(page.get_by_text("Scheduler s1 is no longer heard")).to_be_visible()
        cluster.signal(signal.SIGSTOP, "s2")
        expect(page.get_by_text("No scheduler is running")).to_be_visible()
        expect(page.get_by_text(late)).to_be_visible()
    finally:
        cluster.signal(signal.SIGCONT, "s1", "s2")
    expect(page.get_by_text(late)).to_be_hidden()


@pytest.mark.parametrize("leader_too", [True, False])
def test_three_paused_replicas_are_an_alarm(cluster, page, leader_too):
    expect(page.locator(".tile")).to_have_count(1)
    owing = page.get_by_text(re.compile(r"It owes \d+ results"))
    expect(owing).to_be_visible()
    leader = cluster.status()["leader"]
    followers = [f"r{n}" for n, _ in cluster.numbered() if n != leader]
    paused = [f"r{leader}", *followers[:2]] if leader_too else followers[:3]
    alarm = page.get_by_text("The registry has no leader")
    cluster.signal(signal.SIGSTOP, *paused)
    try:
        expect(alarm).to_be_visible()
        plain = re.compile(r"^This data is old: [^.]*\. The registry is not answering\.$")
        expect(page.get_by_role("alert")).to_have_text(plain)
        assert owing.count() == 1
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


@pytest.fixture
def fresh(flexgate, tmp_path):
    """An exchange whose area hasn't yet been unheard for a minute."""
    with Exchange(flexgate, tmp_path, replicas=1) as exchange:
        exchange.found("2027-06-01T08:00:00Z")
        exchange.start_console(exchange.registry)
        yield exchange


def test_an_enrolment_without_limits_is_an_alarm(fresh, page):
    cluster, page = fresh, page.context.browser.new_page()
    page.goto(cluster.url)
    assert cluster.gauge("areas_in_alarm") == 0
    application = (cluster.top / "a001").read_text().replace("90000", "9")
    (cluster.top / "old").write_text(
        re.sub(r"\[terms.limits\][^[]*(\[-?\d[^[]*)*", "", application)
    )
    cluster.run("admin enrol old --operator op")
    expect(page.get_by_text("its enrolment states no limits")).to_be_visible()
    assert eventually(lambda: cluster.gauge("areas_in_alarm") == 1)


def test_only_what_concerns_its_reader_is_an_alarm_and_the_unlisted_are_counted(fresh, page):
    page = page.context.browser.new_page()
    for identity in ["operator:op", "operator:rival", "area:a001", "area:b002"]:
        fresh.certify(identity, identity)
        fresh.run(f"admin revoke {identity} --ca ca --keep signed --note of-{identity}")
    for _ in range(12):
        fresh.run("admin hold a001 --note again")
    fresh.run("admin delay 1 --seconds 1 --note last")
    for name, identity, count in [("all", "viewer:all", 4), ("own", "operator:op", 2)]:
        fresh.start_console(fresh.registry, name, identity)
        page.goto(fresh.url)
        expect(page.get_by_text("gate delayed by 1 s")).to_be_visible()
        notes = page.get_by_text("revoked: of-").all_inner_texts()
        assert len(notes) == count
    assert sorted(it.split("of-")[1] for it in notes) == ["area:a001", "operator:op"]
    assert page.get_by_text("changed nothing").count() == 0
    for seconds in range(2, 13):
        fresh.run(f"admin delay 1 --seconds {seconds} --note more")
    expect(page.get_by_text("4 more of the last hour are not listed")).to_be_visible()


def test_a_silent_area_is_an_alarm(twins, page):
    """It comes last, so that its minute passes while the others run."""
    twins.signal(signal.SIGKILL, "one", "two")
    other = page.context.browser.new_page()
    other.goto(twins.url)
    expect(other.get_by_text("⚠ a001: no replica has heard from it")).to_be_visible()
