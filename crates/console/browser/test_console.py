"""The console in real Chromium, against a live cluster.

Run with `pytest`, after `cargo build`. FLEXGATE names another binary.
"""

import csv
import os
import re
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

FLEXGATE = os.environ.get("FLEXGATE", Path(__file__).parents[3] / "target/debug/flexgate")
MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(1+1)"
expect.set_options(timeout=180_000)


@dataclass
class Cluster:
    url: str
    root: Path
    pid: int

    def run(self, *args):
        config = self.root / "cluster/admin/config.toml"
        command = [FLEXGATE, *args, "--config", config]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def replica_at(self, address):
        """The process ID of the replica that listens there."""
        for children in Path(f"/proc/{self.pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                config = Path(f"/proc/{pid}/cwd/config.toml").read_text()
                if f'listen = "{address}"' in config:
                    return int(pid)
        raise LookupError(address)


def rename(fleet, old, new):
    (fleet / "areas" / old).rename(fleet / "areas" / new)
    for file in [*fleet.glob("*.csv"), fleet / "areas" / new / "area.toml"]:
        file.write_text(file.read_text().replace(old, new))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("console")
    fleet, root = folder / "fleet", folder / "up"
    size = ["--areas", "4", "--buses", "30-40", "--cycles", "400", "--mix", "plain"]
    subprocess.run([FLEXGATE, "generate", *size, "--seed", "8", "--out", fleet], check=True)
    (fleet / "events.csv").unlink()
    rename(fleet, "a001", MARKUP)
    rename(fleet, "a002", FORMULA)
    command = [FLEXGATE, "up", fleet, "--out", root, "--every", "6"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            url = next(line.split()[1] for line in up.stdout if line.startswith("Console:"))
            next(line for line in up.stdout if line.startswith("Cycle 1:"))
            yield Cluster(url, root, up.pid)
        finally:
            up.send_signal(signal.SIGINT)


@pytest.fixture
def page(cluster):
    """Fails a test whose page ran a name, hit an error, or called anywhere but the console."""
    origin, mishaps = cluster.url.split("#")[0], []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        page.on("dialog", mishaps.append)
        page.on("pageerror", mishaps.append)
        page.on("request", lambda it: it.url.startswith(origin) or mishaps.append(it))
        page.goto(cluster.url)
        yield page
        browser.close()
    assert mishaps == []


def tile(page, area):
    return page.locator(".tile", has_text=area)


def test_nothing_is_shown_without_the_token(cluster, page):
    origin, token = cluster.url.split("#token=")
    assert page.request.get(f"{origin}api/now").status == 401
    page.goto(f"{origin}#token=wrong")
    expect(page.get_by_text("That token was refused.")).to_be_visible()
    expect(page.locator(".tile")).to_have_count(0)
    page.get_by_label("Login token").fill(token)
    page.keyboard.press("Enter")
    expect(page.locator(".tile")).to_have_count(4)


def test_the_keyboard_reaches_an_area_and_its_periods(page):
    expect(page.locator(".tile")).to_have_count(4)
    for _ in range(10):
        page.keyboard.press("Tab")
        if page.locator(".tile:focus").count():
            break
    # The focus must survive the page's live updates.
    freshness = page.locator("#freshness")
    expect(freshness).not_to_have_text(freshness.inner_text())
    page.keyboard.press("Enter")
    region = page.locator("#region")
    first = region.get_attribute("src")
    assert "Setpoint" in first and "Outer" in first
    page.get_by_label("Period").press("End")
    expect(region).not_to_have_attribute("src", first)
    expect(page.get_by_role("cell", name="passed", exact=True).first).to_be_visible()


def test_names_stay_text(cluster, page):
    tile(page, MARKUP).click()
    expect(page.get_by_role("heading", level=1)).to_contain_text(MARKUP)
    page.wait_for_function("() => document.querySelector('#region')?.naturalWidth > 0")
    expect(page.locator("img[src=x]")).to_have_count(0)

    page.goto(cluster.url.split("#")[0] + "#schedule?cycle=1")
    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
    with open(download.value.path(), newline="") as file:
        rows = list(csv.DictReader(file))
    assert len(rows) == 4 * 96
    assert {row["area"] for row in rows} == {MARKUP, f"'{FORMULA}", "a003", "a004"}


def test_a_fallback_is_shown_and_explained(cluster, page):
    (cluster.root / "cluster/area-a003/input/outages.csv").write_text("id\nno-such-device\n")
    expect(tile(page, "a003")).to_have_text("✕ a003")
    expect(page.get_by_text("It can't certify its input")).to_be_visible()
    alarm = page.get_by_text(re.compile(r"Cycle \d+ put \d of 4 areas on fallback"))
    expect(alarm).to_be_visible()
    cycle = int(re.search(r"\d+", alarm.inner_text())[0]) + 1

    page.get_by_role("link", name="Schedules").click()
    page.get_by_role("link", name=str(cycle), exact=True).click()
    expect(page.get_by_text("it could not certify a summary for its input")).to_be_visible()
    assert "no-such-device" in cluster.run("explain", "a003")


def test_a_killed_leader_is_replaced(cluster, page):
    leader = page.get_by_role("row").filter(has=page.get_by_text("leader", exact=True))
    address = re.search(r"Replica (\S+)", leader.inner_text())[1]
    pid = cluster.replica_at(address)
    # `up` restarts a dead replica at once, and it may win the election. A pipe in place of
    # its config holds it back.
    config = Path(f"/proc/{pid}/cwd/config.toml").resolve()
    hidden = config.rename(config.with_suffix(".hidden"))
    os.mkfifo(config)
    os.kill(pid, signal.SIGKILL)
    alarm = page.get_by_text(f"Replica {address} is not answering")
    expect(alarm).to_be_visible()
    expect(leader).not_to_contain_text(address)
    heading = page.get_by_role("heading", level=1)
    expect(heading).not_to_have_text(heading.inner_text())

    config.write_text(hidden.read_text())
    hidden.rename(config)
    expect(page.get_by_role("row").filter(has_text=address)).to_contain_text("follower")
    expect(alarm).to_be_hidden()


def test_old_data_says_so(cluster, page):
    expect(page.locator(".tile")).to_have_count(4)
    os.kill(cluster.pid, signal.SIGSTOP)
    try:
        expect(page.get_by_role("alert")).to_contain_text("This data is old")
        expect(page.locator(".tile")).to_have_count(4)
    finally:
        os.kill(cluster.pid, signal.SIGCONT)
    expect(page.get_by_role("alert")).to_be_hidden()
