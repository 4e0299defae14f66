"""Meters, statements and the countdown, on the real quarter-hour clock."""

import csv
import re
import shutil
import signal
import time
from datetime import UTC, datetime

import pytest
from exchange import Exchange, eventually
from playwright.sync_api import expect

QUARTER = 900


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    """Its first cycle began an hour ago, and was skipped until half an hour or more from now."""
    with Exchange(flexgate, tmp_path_factory.mktemp("statements"), replicas=1) as exchange:
        exchange.began = int(time.time()) // QUARTER * QUARTER - 4 * QUARTER
        exchange.found(iso(exchange.began))
        folder = exchange.top / "one/input"
        shutil.copytree(exchange.top / "fleet/areas/a001", folder)
        rows = [
            f"{iso(exchange.began + s)},{mw},0\n"
            for s, mw in [(300, 0.3), (900, 0.6), (2700, 0.25)]
        ]
        (folder / "meter.csv").write_text("time,p_mw,q_mvar\n" + "".join(rows))
        exchange.start("area", "one", "area:a001", f"folder = 'input'\n{exchange.registry}")
        last = iso(exchange.began + 2700)
        assert eventually(lambda: exchange.status()["exchange"]["areas"][0]["metered_at"] == last)
        exchange.run("admin close 1")
        exchange.run("admin skip 1 --advance 7 --note outage")
        exchange.start_console(exchange.registry)
        yield exchange


def test_the_countdown_ends_five_minutes_before_a_quarter_hour(cluster, page):
    countdown = page.locator(".figure", has_text="Gate").locator("dd")
    expect(countdown).not_to_have_text(countdown.inner_text())
    minutes, seconds = map(int, countdown.inner_text().split(":"))
    assert abs(time.time() + 60 * minutes + seconds - (cluster.began + 7 * QUARTER - 300)) < 20


def test_the_meter_is_drawn(page):
    page.locator(".tile").click()
    chart = page.get_by_alt_text("Metered MW against")
    expect(chart).to_have_attribute("src", re.compile("Metered%20mean"))
    page.wait_for_function("() => document.querySelector('#meter img').naturalWidth > 0")


def test_an_export_is_the_commands_statement(cluster, page):
    first, until = (iso(cluster.began + days * 86400)[:10] for days in (0, 2))
    page.get_by_role("link", name="Statements").click()
    page.get_by_label("From").fill(first)
    page.get_by_label("Until").fill(until)
    page.get_by_label("Time zone").fill("Europe/Nowhere")
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_text("is not a time zone")).to_be_visible()
    page.get_by_label("Time zone").fill("UTC")
    page.get_by_role("button", name="Show").click()
    cells = page.get_by_role("row").filter(has_text="a001").get_by_role("cell")
    expect(cells).to_have_text(["op", "a001", "7", "0", "5", "0.00", "0.00"])
    cluster.run(f"statement --from {first} --until {until}")
    # That adds a line, which the screen doesn't have.
    cluster.run("admin close 2")
    cluster.run("admin skip 2 --note later")
    for name in ["statement.csv", "totals.csv"]:
        with page.expect_download() as download:
            page.get_by_role("button", name=f"Export {name}").click()
        assert download.value.path().read_text() == (cluster.top / "statement" / name).read_text()
        assert (cluster.top / "statement" / name).stat().st_mode & 0o077 == 0
    with open(cluster.top / "statement/statement.csv") as file:
        means = [row["metered_mw"] for row in csv.DictReader(file)]
    assert means == ["0.5", "", "0.25", "", "", "", ""]


def test_a_statement_is_called_old_while_the_registry_is_silent_and_then_recovers(cluster, page):
    first, until = (iso(cluster.began + days * 86400)[:10] for days in (0, 2))
    page.goto(f"{cluster.url.split('#')[0]}#statements?from={first}&until={until}&zone=UTC")
    row, warning = page.get_by_role("row").filter(has_text="a001"), page.locator("#trouble")
    expect(row).to_be_visible()
    cluster.signal(signal.SIGSTOP, "r1")
    try:
        expect(warning).to_contain_text(re.compile("This data is old.*registry is not answering"))
        page.get_by_role("button", name="Show").click()
        expect(row).to_be_hidden()
        expect(page.get_by_role("button", name="Show")).to_be_visible()
    finally:
        cluster.signal(signal.SIGCONT, "r1")
    expect(row).to_be_visible()
    expect(warning).to_be_hidden()


def test_an_old_event_leaves_the_alarms(cluster, page):
    event = page.get_by_text("every area holds: outage")
    expect(event).to_be_visible()
    (cluster.top / "offset").write_text("3700")
    expect(event).to_be_hidden()
