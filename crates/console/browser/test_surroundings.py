"""A console on the quarter-hour clock, with relays between it and the replicas.

The tests close the gates. They run in order, on one exchange.
"""

import asyncio
import json
import re
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from urllib.request import Request, urlopen

import pytest
from exchange import Exchange, eventually
from playwright.sync_api import expect


class Relay:
    """Passes TCP on, or with `tls` ends it first. While it is not `up`, bytes wait."""

    def __init__(self, target, tls=None):
        host, port = target.split(":")
        self.target, self.tls, self.up = (host, int(port)), tls, threading.Event()
        self.up.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=asyncio.run, args=[self.serve()], daemon=True).start()

    async def serve(self):
        server = await asyncio.start_server(self.join, sock=self.listener, ssl=self.tls)
        await server.serve_forever()

    async def join(self, reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(self.pump(reader, far_writer), self.pump(far_reader, writer))
        writer.close()

    async def pump(self, reader, writer):
        while data := await reader.read(1 << 16):
            while not self.up.is_set():
                await asyncio.sleep(0.05)
            writer.write(data)
        writer.close()


@pytest.fixture(scope="module")
def cluster(flexgate, tmp_path_factory):
    with Exchange(flexgate, tmp_path_factory.mktemp("surroundings"), replicas=3) as exchange:
        exchange.start_s = (int(time.time()) // 900 + 3) * 900
        exchange.found(f"{datetime.fromtimestamp(exchange.start_s, UTC):%FT%TZ}")
        exchange.relays = [Relay(address) for address in exchange.addresses]
        addresses = [relay.address for relay in exchange.relays]
        exchange.start_console(f"[registry]\nreplicas = {addresses}\nidentity = 'keys'\n")
        yield exchange


def set_clock(cluster, after_start_s):
    (cluster.top / "new").write_text(str(cluster.start_s + after_start_s - time.time()))
    (cluster.top / "new").replace(cluster.top / "offset")


def stamp(cluster, address):
    """The time that this replica gives a write. Each follows a jump in its own time."""
    (cluster.top / "one.toml").write_text(
        f"[registry]\nreplicas = ['{address}']\nidentity = 'keys'"
    )
    for order in ["hold", "release"]:
        cluster.run(f"admin {order} a001 --note test --config one.toml")
    return datetime.fromisoformat(
        cluster.status()["exchange"]["areas"][0]["changed_at"]
    ).timestamp()


def read(cluster, path):
    origin, token = cluster.url.split("#token=")
    with urlopen(
        Request(f"{origin}api/{path}", headers={"Authorization": f"Bearer {token}"})
    ) as it:
        return json.load(it)


def test_the_countdown_follows_the_quarter_hours(cluster, page):
    countdown = page.locator(".figure", has_text="Gate").locator("dd")
    set_clock(cluster, -900)
    expect(countdown).to_have_text(re.compile(r"^[7-9]:\d\d$"))
    assert page.get_by_text("s late").count() == 0
    set_clock(cluster, -200)
    expect(page.get_by_text(re.compile(r"The gate of cycle 1 is [12]\d\d s late"))).to_be_visible()

    # The next gate is overdue as it opens, so it stays open for a minute.
    set_clock(cluster, 620)
    assert eventually(
        lambda: all(stamp(cluster, at) >= cluster.start_s + 620 for at in cluster.addresses)
    )
    cluster.run("admin close 1")
    cluster.run("admin skip 1 --note test")
    expect(page.get_by_role("heading", level=1)).to_contain_text("Cycle 2")
    assert eventually(
        lambda: (exchange := read(cluster, "now")["exchange"]) and wait_s(exchange) == 60
    )


def wait_s(exchange):
    gate, opened = map(datetime.fromisoformat, [exchange["gate"], exchange["cycle"]["opened_at"]])
    return (gate - opened).total_seconds()


def test_after_a_skip_every_area_is_shown_to_hold(cluster, page):
    expect(page.locator(".tile")).to_have_attribute("title", re.compile("as cycle 1 was skipped"))
    page.locator(".tile").click()
    expect(page.locator(".figure", has_text="Now")).to_contain_text("On fallback")


MISLEADS = pytest.mark.xfail(reason="console-words-mislead", raises=AssertionError, strict=True)


@MISLEADS
def test_a_skipped_cycles_address_says_that_it_was_skipped(cluster, page):
    page.goto(cluster.url.split("#")[0] + "#schedule?cycle=1")
    said = page.get_by_text(re.compile("no such record|Cycle 1 was skipped")).first
    said.wait_for()
    assert "skipped" in said.inner_text()


@MISLEADS
def test_the_timeline_calls_a_release_a_release(cluster, page):
    page.locator(".tile").click()
    page.locator("#timeline").get_by_text("by an administrator").first.wait_for()
    assert "active by an administrator" not in page.locator("#timeline").inner_text()


def test_a_cut_from_one_replica_is_an_alarm_and_the_page_goes_on(cluster, page):
    relay = cluster.relays[0]
    alarm = page.get_by_text(f"Replica {relay.address} is not answering")
    relay.up.clear()
    try:
        expect(alarm).to_be_visible()
        cluster.run("admin delay 2 --seconds 7 --note cut")
        expect(page.get_by_text("gate delayed by 7 s")).to_be_visible()
    finally:
        relay.up.set()
    expect(alarm).to_be_hidden()


def test_it_works_behind_a_tls_proxy(cluster, page):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.top / "r1/keys/identity.pem")
    host = cluster.url.split("/")[2]
    proxied = page.context.browser.new_page(ignore_https_errors=True)
    proxied.goto(cluster.url.replace(f"http://{host}", f"https://{Relay(host, tls).address}"))
    proxied.locator(".tile").click(timeout=180_000)
    expect(proxied.get_by_role("heading", level=1)).to_contain_text("a001")


def test_many_pages_stay_within_a_viewers_allowance(cluster):
    with ThreadPoolExecutor(40) as pages:
        seen = list(pages.map(lambda _: read(cluster, "now"), range(200)))
    assert len({it["now"] for it in seen}) < 100
    assert not any(
        it["state"] == "turns the console away" for one in seen for it in one["replicas"]
    )


def test_a_replica_that_was_added_since_its_start_is_watched(cluster, page):
    cluster.start_replica(4, {**dict(cluster.numbered()), 4: cluster.spare})
    cluster.run(f"admin add-replica 4 {cluster.spare} --timeout 180")
    row = page.get_by_role("row").filter(has_text=cluster.spare)
    expect(row.get_by_role("cell", name="follower")).to_be_visible()
    expect(page.get_by_text("is a member, but not in the")).to_have_count(0)


def test_one_missing_result_is_an_alarm_once_it_is_due(cluster, page):
    (cluster.top / "fleet/profiles.csv").unlink()
    cluster.start_scheduler("s1", clock="")
    cluster.run("admin close 2")
    assert eventually(lambda: cluster.status()["exchange"]["cycle"]["number"] == 3)
    set_clock(cluster, 1300)
    expect(page.get_by_text("It owes a result")).to_be_visible()


def test_a_retired_area_is_on_no_fallback(cluster, page):
    cluster.run("admin retire a001 --note test")
    cluster.run("admin close 3")
    expect(page.locator(".tile")).to_have_attribute("title", "a001: Retired")
    expect(page.get_by_text("It owes")).to_have_count(0)
    expect(page.locator(".figure", has_text="✕ On fallback").locator("dd")).to_have_text("0")
    assert "0 on fallback if the gate closed now (0.0 MW)" in cluster.run("status").decode()
    assert "a001 is retired" in cluster.run("explain a001").decode()


def test_a_revoked_console_says_so_and_blames_no_replica(cluster, page):
    expect(page.locator(".tile")).to_have_count(1)
    cluster.run("admin revoke viewer:v --ca ca --note test")
    expect(page.get_by_text("The registry refuses the console's certificate")).to_be_visible()
    expect(page.get_by_role("cell", name="turns the console away")).to_have_count(4)
    expect(page.get_by_text(re.compile("no leader|not answering"))).to_have_count(0)
