"""The Statements screen reads its figures once, but its "Updated" time goes on, even when the console has stopped.

A late meter reading changes the totals. The screen must show them, or not claim a later time than the change.
In the control the reading arrives before the screen is opened, and nothing is stopped. Needs Playwright and Chromium.
"""

import re
import time

from harness import CONTROL, Stuck, iso, main, rows
from harness.one_area import Site
from harness.plant import battery
from harness.screens import Console


def claimed_after(page, moment):
    """By how many seconds the screen's "Updated" is later than that moment, after two of its updates. 0 if it has none."""
    page.wait_for_timeout(12_000)
    clock = re.search(r"Updated (\d\d):(\d\d):(\d\d)", page.locator("body").inner_text())
    if not clock:
        return 0
    hours, minutes, seconds = map(int, clock.groups())
    return (3600 * hours + 60 * minutes + seconds - moment + 43200) % 86400 - 43200


def check():
    x = Site([battery("a", 0.2, 2, 0.5)])
    x.pass_gate(0)
    x.go_to(0, 9)
    x.read_charge()
    x.pass_gate(1)
    x.go_to(1, 1)
    console = Console(x)
    span = f"from={iso(x.at(0))[:10]}&until={iso(x.at(200))[:10]}&zone=UTC"
    missing = lambda: console.read(f"statement?{span}")["rows"][-1]["counts"][2]
    before = missing()

    def late_reading():
        x.deliver("area", "meter.csv", f"time,p_mw,q_mvar\n{iso(x.at(1))},1,0\n")
        x.expect("the reading to count", lambda: missing() < before)

    if CONTROL:
        late_reading()
    console.show(f"statements?{span}", "Export totals.csv")
    if not CONTROL:
        late_reading()
    page = console.page
    late_s = claimed_after(page, time.time())
    column = page.locator("main th").all_inner_texts().index("With no reading")
    shown = int(page.locator("main tr").last.locator("td").nth(column).inner_text())
    with page.expect_download() as download:
        page.get_by_role("button", name="Export totals.csv").click()
    exported, true = int(rows(download.value.path())[-1]["missing"]), missing()
    if true == before:
        raise Stuck("the totals did not change")
    holds = shown == true or late_s < 2
    line = f'periods with no reading: {true}, in the export {exported}, and on a screen "Updated" {late_s:.0f} s after the change {shown}'
    if CONTROL:
        return holds, line
    for what, names in {"two of three replicas": (1, 2), "the console": ("console",)}.items():
        x.stop(*names)
        late_s = claimed_after(page, time.time())
        holds &= late_s < 2
        warning = page.locator("#trouble").inner_text() or "no warning"
        line += f'. "Updated" {late_s:.0f} s after {what} stopped, with {warning}'
    return holds, line


main(check)
