"""The console's pages, under `flexgate up`."""

import csv
import io
import json
import os
import re
import signal
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

import pytest
from exchange import deliver, eventually
from playwright.sync_api import expect

MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(1+1)"


@dataclass
class Cluster:
    program: str
    url: str
    root: Path
    pid: int

    def run(self, *args, cwd=None):
        config = self.root / "cluster/admin/config.toml"
        command = [self.program, *args, "--config", config]
        return subprocess.run(command, cwd=cwd, check=True, capture_output=True, text=True).stdout

    def process(self, text):
        """The ID of the process whose config file or folder has this text."""
        for children in Path(f"/proc/{self.pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                if text in Path(f"/proc/{pid}/cwd/config.toml").read_text() + os.readlink(
                    f"/proc/{pid}/cwd"
                ):
                    return int(pid)
        raise LookupError(text)

    def first_text(self, file):
        return (self.root.parent / "fleet" / file).read_text()

    def deliver(self, process, file, text):
        deliver(self.root / "cluster" / process / "input", file, text)

    def at(self, view):
        return f"{self.url.split('#')[0]}#{view}"


def rename(fleet, old, new):
    (fleet / "areas" / old).rename(fleet / "areas" / new)
    for file in [*fleet.glob("*.csv"), fleet / "areas" / new / "area.toml"]:
        file.write_text(file.read_text().replace(old, new))


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    folder = tmp_path_factory.mktemp("console")
    fleet, root = folder / "fleet", folder / "up"
    size = ["--areas", "4", "--buses", "30-40", "--cycles", "400", "--mix", "plain"]
    subprocess.run([flexgate, "generate", *size, "--seed", "8", "--out", fleet], check=True)
    (fleet / "events.csv").unlink()
    rename(fleet, "a001", MARKUP)
    rename(fleet, "a002", FORMULA)
    command = [flexgate, "up", fleet, "--out", root, "--every", "6"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            url = next(line.split()[1] for line in up.stdout if line.startswith("Console:"))
            next(line for line in up.stdout if line.startswith("Cycle 1:"))
            yield Cluster(flexgate, url, root, up.pid)
        finally:
            up.send_signal(signal.SIGINT)


def tile(page, area):
    return page.locator(".tile", has_text=area)


def test_nothing_is_shown_without_the_token(cluster, page):
    origin, token = cluster.url.split("#token=")
    assert page.request.get(f"{origin}api/now").status == 401
    page.goto(f"{origin}#token=wrong")
    expect(page.get_by_text("That token was refused.")).to_be_visible()
    expect(page.get_by_text("in the file api-token")).to_be_visible()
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

    page.goto(cluster.at("schedule?cycle=1"))
    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
    with open(download.value.path(), newline="") as file:
        rows = list(csv.DictReader(file))
    assert len(rows) == 4 * 96
    assert {row["area"] for row in rows} == {MARKUP, f"'{FORMULA}", "a003", "a004"}


def test_the_address_keeps_the_period_and_the_version(cluster, page):
    tile(page, "a004").click()
    day = page.locator("#day")
    first = day.get_attribute("src")
    assert "Chosen%20period" in first
    page.get_by_label("Period").fill("37")
    assert "period=37" in page.locator("td a[href*=version]").first.get_attribute("href")
    expect(day).not_to_have_attribute("src", first)
    assert re.search(r"version=\d+.*period=37", page.url)
    numbers = page.locator("#numbers").inner_text()
    assert re.search(r"Plan: \S+ MW, \S+ Mvar\. Setpoint: \S+ MW, \S+ Mvar", numbers)
    page.reload()
    expect(page.get_by_label("Period")).to_have_value("37")
    expect(page.locator("#numbers")).to_have_text(numbers)
    # Its text is 14 px high at a width of 640.
    assert day.bounding_box()["width"] >= 560


def test_shares_and_mwh_have_a_chart_each(cluster, page):
    tile(page, "a004").click()
    shares, mwh = (page.locator(it).get_attribute("src") for it in ["#energy", "#stored"])
    assert "Free%20to%20move" in shares and "pole" not in shares and "can%20give" not in shares
    assert "can%20give" in mwh and "Free%20to%20move" not in mwh and "(MWh)" in mwh


def test_the_focus_stays_on_its_row(cluster, page):
    page.goto(cluster.at("schedules"))
    page.get_by_role("link", name="1", exact=True).focus()
    rows = page.get_by_role("row")
    expect(rows).not_to_have_count(rows.count())
    expect(page.locator(":focus")).to_have_text("1")


def test_an_old_schedule_leads_to_its_version_and_the_timeline_pages_back(cluster, page):
    text = re.sub(r"price_per_mwh.*\n", "", cluster.first_text("areas/a004/area.toml"))

    def status():
        return json.loads(cluster.run("status", "--json"))["exchange"]["areas"][-1]

    for price in range(101, 123):
        cluster.deliver("area-a004", "area.toml", f"price_per_mwh = {price}\n{text}")
        while status()["terms"]["price_per_mwh"] != price:
            time.sleep(0.1)
    page.goto(cluster.at("schedule?cycle=1"))
    expect(page.get_by_text("Cost (currency units)")).to_be_visible()
    page.get_by_role("link", name="a004").click()
    expect(page.get_by_text("for cycle 1, which its schedule named")).to_be_visible()
    expect(page.locator("#numbers")).not_to_contain_text("Setpoint: none")

    timeline, older = page.locator("#timeline"), page.get_by_role("link", name="Older")
    pages = [timeline.inner_text()]
    assert "enrolled" not in pages[0]
    while older.count():
        assert re.search(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d", pages[-1])
        assert not re.search("[0-9a-f]{12}", page.locator("main").inner_text())
        with page.expect_response(lambda it: "api/area/charts" in it.url):
            href = older.get_attribute("href")
            older.click()
        expect(page.locator(f'a[href="{href}"]', has_text="Older")).to_have_count(0)
        pages.append(timeline.inner_text())
    # The number of events varies, so the last page may hold only the very first.
    assert "".join(pages).count("enrolled under operator") == 1
    assert "cycle 1 opened" in pages[-1].strip().splitlines()[-1]


def test_failures_are_told_in_plain_words(cluster, page):
    page.goto(cluster.at("schedule?cycle=1"))
    page.route("**/csv", lambda route: route.abort())
    page.get_by_role("button", name="Export CSV").click()
    expect(page.get_by_role("status")).to_contain_text("The export failed")
    for view, words in [
        ("schedule?cycle=99999", "The registry has no such record."),
        ("area?id=a004&version=x", "This address names nothing."),
    ]:
        page.goto(cluster.at(view))
        expect(page.get_by_role("alert")).to_have_text(words)


def test_a_paused_area_shows_the_fallback_in_force(cluster, page):
    pid = cluster.process("area-a004")
    os.kill(pid, signal.SIGSTOP)
    try:
        expect(tile(page, "a004")).to_have_attribute("title", re.compile("On fallback, as.*Stale"))
        expect(tile(page, "a004")).to_have_text("○ a004 ✕")
        expect(page.locator(".figure", has_text="✕ On fallback")).not_to_contain_text("0")
        tile(page, "a004").click()
        expect(page.get_by_text("holds it on fallback at")).to_be_visible()
        expect(page.locator("#numbers")).to_contain_text("Setpoint: none")
        # The newest version is that of an earlier schedule, whose setpoints are superseded.
        cycle, version = re.search(
            r"version (\d+) .* for cycle (\d+)",
            caption := page.get_by_text("The charts show").inner_text(),
        ).group(2, 1)
        origin, token = cluster.url.split("#token=")
        parts = page.request.get(
            f"{origin}api/schedules/{cycle}", headers={"Authorization": f"Bearer {token}"}
        ).json()["parts"]
        used = next(it["basis"] for it in parts if it["area"] == "a004").get("summary", {})
        was_used = used.get("version") == int(version)
        assert ("that cycle's schedule used" if was_used else "no schedule has used") in caption
        other = page.context.browser.new_page()
        other.goto(cluster.url)
        other.goto(page.url)
        other.get_by_label("Period").fill("37", timeout=180_000)
        other.reload()
        expect(other.get_by_label("Period")).to_have_value("37")
        assert "holds it on fallback at" in other.locator("main").inner_text()
        assert "Setpoint: none" in other.locator("#numbers").inner_text()
    finally:
        os.kill(pid, signal.SIGCONT)
    expect(page.locator("#numbers")).not_to_contain_text("Setpoint: none")


def test_what_the_registry_refuses_is_an_alarm(cluster, page):
    text = cluster.first_text("areas/a004/area.toml")
    for changed in [re.sub(r"price_per_mwh.*", "price_per_mwh = 1e8", text), text]:
        cluster.deliver("area-a004", "area.toml", changed)
        alarm = page.get_by_text("its summary was refused: it asks a price of 100000000")
        expect(alarm.first).to_be_visible(visible=changed != text)
        assert ("ALARM: its summary was refused" in cluster.run("status")) == (changed != text)


def test_a_refused_file_is_an_alarm_until_it_is_mended(cluster, page):
    text = cluster.first_text("areas/a004/profiles.csv")
    for changed in [text + "abc\n", text]:
        cluster.deliver("area-a004", "profiles.csv", changed)
        alarm = page.get_by_text("profiles.csv was refused")
        expect(alarm).to_be_visible(visible=changed != text)


def test_a_schedulers_refused_file_is_an_alarm_and_no_schedule_uses_it(cluster, page, tmp_path):
    text = cluster.first_text("interfaces.csv")
    for changed in [text.replace("a004", "a04"), text]:
        cluster.deliver("scheduler-2", "interfaces.csv", changed)
        alarm = "scheduler-2: interfaces.csv: it has no row for a004"
        expect(page.get_by_text(alarm)).to_be_visible(visible=changed != text)
        assert (alarm in cluster.run("status")) == (changed != text)
        last = json.loads(cluster.run("status", "--json"))["exchange"]["last_ended"]
        used = tmp_path / str(len(changed))
        cluster.run("inputs", last["schedule"]["id"], "--out", used)
        assert (used / "interfaces.csv").read_text() == text


def test_a_warning_of_a_generous_set_is_an_alarm(cluster, page):
    text = cluster.first_text("areas/a004/devices.csv")
    rows = list(csv.DictReader(text.splitlines()))
    with io.StringIO() as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        for row in rows:
            writer.writerow(row | {it: "1" for it in row if "efficiency" in it and row[it]})
        cluster.deliver("area-a004", "devices.csv", file.getvalue())
    alarm = page.get_by_text(re.compile("⚠ a004: its sets may be generous.*with no losses"))
    expect(alarm).to_be_visible()
    cluster.deliver("area-a004", "devices.csv", text)
    expect(alarm).to_be_hidden()


def test_explain_asks_the_cluster_beside_a_folder_of_the_areas_name(cluster):
    areas = cluster.root.parent / "fleet/areas"
    assert "on fallback in cycle" in cluster.run("explain", "a004", cwd=areas)


def test_a_fallback_is_shown_and_explained(cluster, page):
    cluster.deliver("area-a003", "outages.csv", "id\nno-such-device\n")
    expect(tile(page, "a003")).to_have_text("⊘ a003 ✕")
    expect(page.get_by_text("It can't certify its input")).to_be_visible()
    alarm = page.get_by_text(re.compile(r"Cycle \d+ put \d of 4 areas on fallback"))
    expect(alarm).to_be_visible()
    cycle = int(re.search(r"\d+", alarm.inner_text())[0]) + 1

    page.get_by_role("link", name="Schedules").click()
    page.get_by_role("link", name=str(cycle), exact=True).click()
    expect(page.get_by_text("it could not certify a summary for its input")).to_be_visible()
    assert "no-such-device" in cluster.run("explain", "a003")
    page.get_by_role("link", name="a003").first.click()
    expect(page.get_by_text(f"The schedule of cycle {cycle} holds it on fallback")).to_be_visible()
    assert page.locator("#region").count() == 0


def test_a_killed_leader_is_replaced(cluster, page):
    leader = page.get_by_role("row").filter(has=page.get_by_text("leader", exact=True))
    address = re.search(r"Replica (\S+)", leader.inner_text())[1]
    pid = cluster.process(f'listen = "{address}"')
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
        tile(page, "a004").click()
        page.wait_for_timeout(1500)
        assert "This data is old" in page.locator("#trouble").inner_text()
    finally:
        os.kill(cluster.pid, signal.SIGCONT)
    expect(page.get_by_role("alert")).to_be_hidden()


def test_a_revoked_console_serves_no_chart_that_it_has_kept(cluster, page, tmp_path):
    admin = cluster.root / "cluster/admin"
    authority = ["viewer:v", "--ca", admin / "authority"]
    issue = [cluster.program, "admin", "issue", *authority, "--keys", tmp_path / "keys"]
    subprocess.run(issue, check=True)
    replicas = tomllib.loads((admin / "config.toml").read_text())["registry"]["replicas"]
    config = tmp_path / "config.toml"
    config.write_text(
        "state = 'state'\nlisten = '127.0.0.1:0'\n"
        f"[registry]\nreplicas = {replicas}\nidentity = 'keys'\n"
    )
    command = [cluster.program, "console", "--config", config]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
        try:
            origin, token = console.stdout.readline().split()[1].split("#token=")

            def get(path):
                return page.request.get(
                    f"{origin}api/{path}", headers={"Authorization": f"Bearer {token}"}
                )

            area = json.loads(cluster.run("status", "--json"))["exchange"]["areas"][-1]
            chart = f"area/charts?period=0&digest={area['last_version']['digest']}"
            assert eventually(lambda: get(chart).ok)
            cluster.run("admin", "revoke", *authority, "--note", "test")
            assert eventually(lambda: get(chart).status == 403)
        finally:
            console.kill()
