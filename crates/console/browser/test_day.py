"""The day's page, on a grid whose limits and prices can be worked out by hand.

Two lines of 70 MVA feed bus 2. Its load is 45 MW, and 150 MW from 17:00 to 20:00. The market
plans it all on the plant at bus 1, which pays back 10 for a MWh less. Bus 2's asks 90 for one more.
"""

import csv
import os
import re
import signal
import subprocess
import tomllib
from contextlib import contextmanager
from urllib.parse import unquote
from xml.etree import ElementTree

import pytest
from exchange import Exchange, eventually
from playwright.sync_api import expect
from test_console import MARKUP, Cluster, rename

GRID = """mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.06 0.95; 2 2 150 0 0 0 1 1 0 220 1 1.06 0.95];
mpc.gen = [1 0 0 99 -99 1 100 1 200 0; 2 0 0 99 -99 1 100 1 200 0];
mpc.branch = [1 2 0 0.001 0 70 0 0 0 0 1; 1 2 0 0.001 0 70 0 0 0 0 1];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 90 0];
"""
OUTAGE = "<b>north</b> & co"
FILES = {
    "transmission.m": GRID,
    "interfaces.csv": f"area,bus\n{MARKUP},2\na002,2\na003,1\na004,2\n",
    "units.csv": "generator,plan_profile,price_up,price_down\n1,plan,30,-10\n2,idle,90,0\n",
    "contingencies.csv": f"contingency,element,row\n{OUTAGE},branch,2\n",
    "orders.csv": "area,from,until,min_mw,max_mw\n"
    f"{MARKUP},2027-06-01T12:00:00Z,2027-06-01T12:15:00Z,,-500\n"
    "a002,2027-06-01T17:00:00Z,2027-06-01T19:00:00Z,-4,4\n",
}
# The period from 18:00, in a day that starts at 08:00.
PEAK = "40"


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    with one_cycle(flexgate, tmp_path_factory.mktemp("day"), FILES) as cluster:
        yield cluster


@contextmanager
def one_cycle(flexgate, folder, files):
    fleet, root = folder / "fleet", folder / "up"
    size = ["--areas", "4", "--buses", "30-40", "--cycles", "4", "--mix", "plain"]
    subprocess.run([flexgate, "generate", *size, "--seed", "8", "--out", fleet], check=True)
    (fleet / "events.csv").unlink()
    rename(fleet, "a001", MARKUP)
    times = re.findall(r"(?m)^\d[^,]+", (fleet / "profiles.csv").read_text())
    loads = [1 if "17" <= it[11:13] < "20" else 0.3 for it in times]
    rows = [f"{time},{load},{0.75 * load},0\n" for time, load in zip(times, loads, strict=True)]
    for name, text in (files | {"profiles.csv": "time,load,plan,idle\n" + "".join(rows)}).items():
        (fleet / name).write_text(text)
    command = [flexgate, "up", fleet, "--out", root, "--every", "3600", "--replicas", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            url = next(line.split()[1] for line in up.stdout if line.startswith("Console:"))
            next(line for line in up.stdout if line.startswith("Cycle 1:"))
            yield Cluster(flexgate, url, root, up.pid)
        finally:
            up.send_signal(signal.SIGINT)


def written(cluster, file):
    """The rows of a scheduler's output file."""
    pattern = f"cluster/scheduler-*/**/{file}"
    assert eventually(lambda: any(cluster.root.glob(pattern)))
    return list(csv.DictReader(next(cluster.root.glob(pattern)).read_text().splitlines()))


def figure(page, name):
    return page.locator(".figure", has_text=name).locator("dd")


def value(cell):
    return float(cell.inner_text().replace(",", ""))


def cells(section, text):
    return section.get_by_role("row").filter(has_text=text).get_by_role("cell")


def drawing(page, name):
    source = page.locator(f"img#{name}").get_attribute("src")
    page.wait_for_function(f"() => document.querySelector('img#{name}').naturalWidth > 0")
    return ElementTree.fromstring(unquote(source.split(",", 1)[1]))


def words(page, name):
    return [it.strip() for it in drawing(page, name).itertext()]


def open_peak(page):
    page.get_by_role("link", name="Day", exact=True).click()
    page.get_by_label("Period").fill(PEAK)
    expect(page.locator("#when")).to_have_text("2027-06-01 18:00 UTC")


def test_it_shows_when_the_grid_binds_and_what_that_costs(page):
    open_peak(page)
    expect(figure(page, "Periods at a limit")).to_have_text("12 of 96")
    limit = cells(page.locator("section", has_text="At a limit, "), "1 (bus 1 to 2)")
    assert [limit.nth(at).inner_text() for at in (1, 3)] == [OUTAGE, "70.0"]
    assert value(limit.nth(4)) == pytest.approx(80, abs=0.5)
    expect(page.locator("section", has_text="plans alone").get_by_role("row")).to_have_count(3)
    assert {"Branch 1", "80"} <= set(words(page, "binding"))
    # The first row's bars stand from 17:00 to 20:00, and nowhere else.
    bars = drawing(page, "binding").find("{*}polygon[@fill='#2a6fb0']").get("points").split()
    heights = [it.split(",")[1] for it in bars]
    assert [at for at in range(96) if heights[2 * at] != heights[-1]] == list(range(36, 48))

    page.get_by_label("Period").fill("0")
    expect(page.locator("section", has_text="At a limit, 2027-06-01 08:00")).to_contain_text("None")


def test_moves_and_room_are_those_of_the_schedulers_files(cluster, page):
    open_peak(page)
    areas, moves = written(cluster, "areas.csv"), written(cluster, "moves.csv")
    for name, total in [
        ("Areas moved", sum(abs(float(it["setpoint_mw"]) - float(it["plan_mw"])) for it in areas)),
        ("Generators moved", sum(abs(float(it["move_mw"])) for it in moves)),
    ]:
        assert total > 1 and value(figure(page, name)) == pytest.approx(total / 4, abs=0.1)
    cost = sum(float(it["cost"]) for it in moves)
    assert value(figure(page, "Their cost")) == pytest.approx(cost, abs=1)
    peak = {it["area"]: it for it in areas if it["time"] == "2027-06-01T18:00:00Z"}
    columns = {1: "plan_mw", 2: "setpoint_mw", 6: "bus"}
    for area, row in peak.items():
        shown = cells(page.locator("#listed"), area)
        assert [value(shown.nth(at)) for at in columns] == [
            float(row[it]) for it in columns.values()
        ]
        for at, side in [(4, "less"), (5, "more")]:
            firm, reach = (float(row[f"{it}_{side}_mw"]) for it in ["room", "reach"])
            expect(shown.nth(at)).to_have_text(f"{firm:.3f} ({reach:.3f})")
        assert value(shown.nth(7)) == pytest.approx(10 if area == "a003" else 90, abs=0.1)
    assert {"Bus 1", "Bus 2"} <= set(words(page, "places"))

    page.get_by_label("First").select_option("more")
    page.get_by_label("Find").press_sequentially("Bus 2")
    there = sorted(
        (-float(it["room_more_mw"]), -float(it["reach_more_mw"]), area)
        for area, it in peak.items()
        if area != "a003"
    )
    for _ in ["as chosen", "from the address"]:
        expect(page.locator("#listed a")).to_have_text([area for *_, area in there])
        expect(page.locator("#sums")).to_contain_text(f"{-sum(it[1] for it in there):.3f}) MW more")
        expect(page.get_by_label("Find")).to_have_value("Bus 2")
        expect(page.get_by_label("Period")).to_have_value(PEAK)
        page.reload()
    page.get_by_label("Find").fill("bus 3")
    expect(page.get_by_text("No area matches.")).to_be_visible()


def test_areas_are_sorted_by_their_room_and_not_by_their_reach(cluster, page):
    areas = written(cluster, "areas.csv")

    def ranked(time, side, *figures):
        own = [it for it in areas if it["time"] == time]
        own.sort(key=lambda it: [-float(it[f"{figure}_{side}_mw"]) for figure in figures])
        return [it["area"] for it in own]

    time, side = next(
        (it["time"], side)
        for it in areas
        for side in ["more", "less"]
        if ranked(it["time"], side, "room", "reach") != ranked(it["time"], side, "reach")
    )
    page.goto(cluster.at(f"day?at={time}&by={side}"))
    expect(page.locator("#listed a")).to_have_text(ranked(time, side, "room", "reach"))


def test_a_pinned_day_is_called_old_while_the_registry_is_silent(cluster, page):
    page.goto(cluster.at("day?cycle=1"))
    expect(page.locator("#listed")).to_be_visible()
    replica = cluster.process("/registry-")
    os.kill(replica, signal.SIGSTOP)
    try:
        expect(page.get_by_role("alert")).to_contain_text("This data is old")
    finally:
        os.kill(replica, signal.SIGCONT)
    expect(page.get_by_role("alert")).to_be_hidden()


def test_an_overload_is_an_alarm_and_its_penalty_is_no_price(flexgate, page, tmp_path):
    # Bus 2's plant can give only 20 MW, so its peak needs more than both lines carry.
    weak = GRID.replace("100 1 200 0];", "100 1 20 0];").replace(" 70 ", " 45 ")
    files = FILES | {"transmission.m": weak}
    with one_cycle(flexgate, tmp_path, files) as overloaded:
        page = page.context.browser.new_page()
        page.set_default_timeout(180_000)
        page.goto(overloaded.url)
        open_peak(page)
        expect(page.locator("#alarms")).to_contain_text("It overloads the grid by up to")
        assert int(figure(page, "Periods overloaded").inner_text().split()[0]) >= 12
        limits = page.locator("section", has_text="At a limit, ")
        first = limits.get_by_role("row").nth(1).get_by_role("cell")
        expect(first.nth(2)).to_contain_text("overloaded")
        expect(first.nth(4)).to_contain_text("penalty")
        # The first row's bars have their full height throughout the peak.
        bars = drawing(page, "binding").find("{*}polygon[@fill='#b5d3ef']").get("points").split()
        heights = [float(it.split(",")[1]) for it in bars]
        assert all(heights[-1] - heights[2 * at] > 20 for at in range(36, 48))


def test_an_areas_page_has_its_room_price_and_orders(page):
    open_peak(page)
    row = cells(page.locator("#listed"), "a002").all_inner_texts()
    page.get_by_role("link", name="a002").click()
    expect(page.locator("#left dd")).to_have_text(row[1:])
    assert row[-1] == "-4.000 to 4.000"
    assert {"Order: at least", "Order: at most", "Plan"} <= set(words(page, "room"))
    assert "Price" in words(page, "price")
    page.get_by_label("Period").fill("0")
    expect(figure(page, "Order (MW)")).to_have_text("\N{EN DASH}")


def test_an_order_that_cannot_be_kept_is_an_alarm_and_names_stay_text(page):
    alarms = page.locator("section", has_text="Alarms")
    expect(alarms).to_contain_text(f"can't keep an order: {MARKUP} is to import at most -500 MW")
    open_peak(page)
    miss = "it is to import at most -500.000 MW at 2027-06-01 12:00 UTC, but gets"
    expect(page.locator("#missed li")).to_contain_text([f"{MARKUP}: {miss}"])
    expect(page.locator("img[src=x], main b")).to_have_count(0)
    page.locator("#missed a").click()
    expect(page.locator("#left")).to_contain_text(miss)
    expect(figure(page, "Order (MW)")).to_have_text("at most -500.000")
    assert f"{MARKUP}: room left" in words(page, "room")


def test_an_operator_sees_only_its_own_areas(cluster, page, tmp_path):
    open_peak(page)
    row = cells(page.locator("#listed"), "a004").all_inner_texts()
    admin = cluster.root / "cluster/admin"
    replicas = tomllib.loads((admin / "config.toml").read_text())["registry"]["replicas"]
    issue = ["admin", "issue", "operator:op02", "--ca", admin / "authority", "--keys", "keys"]
    subprocess.run([cluster.program, *issue], cwd=tmp_path, check=True)
    (tmp_path / "config.toml").write_text(
        "state = 'state'\nlisten = '127.0.0.1:0'\n"
        f"[registry]\nreplicas = {replicas}\nidentity = 'keys'\n"
    )
    command = [cluster.program, "console", "--config", tmp_path / "config.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
        try:
            url = console.stdout.readline().split()[1]
            origin, token = url.split("#token=")
            own = page.context.browser.new_page()
            own.goto(url)
            open_peak(own)
            expect(own.locator("#listed td")).to_have_text(row[:6])
            assert "a004" in words(own, "places")
            assert not re.search("At a limit|Generators|Order", own.locator("main").inner_text())

            def get(path):
                headers = {"Authorization": f"Bearer {token}"}
                return own.request.get(f"{origin}api/{path}", headers=headers)

            assert not re.search(
                "a002|a003|onerror|north|Bus", get("day?at=2027-06-01T18:00Z").text()
            )
            assert get("area/day?cycle=1&id=a002").status == 404
            own.get_by_role("link", name="a004").click()
            expect(own.locator("#left dd")).to_have_text(row[1:6])
            assert own.locator("#price").count() == 0

            cluster.run("admin", "revoke", *issue[2:5], "--note", "test")
            assert eventually(lambda: get("day?cycle=1").status == 403)
            assert get("area/day?cycle=1&id=a004").status == 403
        finally:
            console.kill()


def test_failures_are_told_in_plain_words(cluster, page):
    for view, told in [
        ("day?cycle=99999", "The registry has no such record."),
        ("day?at=noon", "This address names nothing."),
    ]:
        page.goto(cluster.at(view))
        expect(page.get_by_role("alert")).to_have_text(told)
    page.goto(cluster.at("day?at=2099-01-01T00:00:00Z"))
    expect(page.get_by_label("Period")).to_have_value("95")
    page.route("**/api/day?*", lambda route: route.abort())
    page.get_by_label("Period").fill("3")
    expect(page.locator("#when")).to_contain_text("The page is of an earlier choice.")
    expect(page.get_by_role("alert")).to_contain_text("This data is old")
    page.route("**/api/area/day?*", lambda route: route.abort())
    page.get_by_role("link", name="a003").click()
    expect(page.get_by_text("They can't be shown for cycle 1.")).to_be_visible()
    expect(page.locator("#region")).to_be_visible()


def test_it_follows_the_cycles_and_says_why_it_has_nothing_to_draw(flexgate, page, tmp_path):
    with Exchange(flexgate, tmp_path, replicas=1) as exchange:
        exchange.found("2027-06-01T08:00:00Z")
        exchange.start_console(exchange.registry)
        page = page.context.browser.new_page()
        page.goto(exchange.url)
        page.get_by_role("link", name="Day").click()
        expect(page.get_by_text("No cycle has ended yet.")).to_be_visible()
        exchange.run("admin close 1")
        exchange.run("admin skip 1 --note test")
        expect(page.get_by_text("This cycle was skipped")).to_be_visible()
        exchange.start_scheduler("s1", "")
        exchange.run("admin close 2")
        for text in ["No area is moved", "No generator has a plan", "No area has any room"]:
            expect(page.get_by_text(text)).to_be_visible()
        expect(cells(page.locator("#listed"), "a001").nth(1)).to_have_text("on fallback")

        # The chosen time stays as the day moves on.
        page.get_by_label("Period").fill("8")
        expect(page.locator("#when")).to_have_text("2027-06-01 10:15 UTC")
        exchange.run("admin close 3")
        expect(page.get_by_role("heading", level=1)).to_contain_text("cycle 3")
        expect(page.get_by_label("Period")).to_have_value("7")
        expect(page.locator("#when")).to_have_text("2027-06-01 10:15 UTC")
        page.get_by_role("link", name="a001").click()
        expect(figure(page, "Plan (MW)")).to_have_text("on fallback")
        expect(page.locator("#left h2")).to_contain_text("2027-06-01 10:15 UTC")
