"""The console says what it leaves out, and shows nothing as what it is not.

The schedule is overloaded and insecure. In the control it is sound, and only its page is looked at.
Needs Playwright and Chromium.
"""

import re
import time

from harness import CONTROL, iso, main, until
from harness.hand import enrol
from harness.screens import Console, Exchange, contingencies, grid

OVERFLOWS = "document.documentElement.scrollWidth > innerWidth"


def as_viewer(console):
    page, seen = console.page, {}
    console.show("now", "is not secure against")
    box = page.locator("section", has_text="Alarms").last
    seen["no routine delivery is an alarm"] = "delivered version" not in box.inner_text()
    seen["alarms are counted"] = until(
        lambda: str(box.locator("li").count()) in box.locator("h2").inner_text(), 3
    )
    seen["the list marks it"] = "overloads the grid" in console.show("schedules", "First period")
    text = console.show("schedule?cycle=1", "Schedule for cycle 1")
    seen["the worst outages are only some"] = "10 of 11" in text
    seen["Q limits don't count"] = "Q limits" in text

    def statement(since, end):
        query = f"statements?from={since}&until={end}&zone=UTC"
        console.show("schedules", "First period")
        return console.show(query, re.compile("Late readings|lines|overflow|No period"))

    today, later = (iso(time.time() + it * 86400)[:10] for it in (-1, 3))
    seen["a part of the span"] = "only part of the span" in statement(today, later)
    page.set_viewport_size({"width": 360, "height": 700})
    seen["it fits a phone"] = not page.evaluate(OVERFLOWS)
    seen["an early start"] = "Late readings" in statement("1900-01-01", later)
    seen["no end"] = "Late readings" in statement(today, "9999-12-31")
    page.evaluate("sessionStorage.clear()")
    seen["the login"] = "Log in" in console.show("statements", re.compile("Log in|Time zone"))
    return seen


def as_operator(x, page):
    x.stop("console")
    enrol(x, "u", 1, 0, 100, operator="other")
    console = Console(x, "operator:other", "console-2")
    console.page = console.log_in(page)
    text = console.show("schedule?cycle=1", "What it named")
    return {
        "no link to another's area": not console.page.get_by_role(
            "link", name="t", exact=True
        ).count(),
        "another's result is withheld": "not shown to you" in text,
    }


def check():
    lines = [(1, 2, 200, 0) if CONTROL else (1, 2, 4, 4)] * 11
    listed = contingencies({f"line-{it}": it for it in range(1, 12)})
    x = Exchange({"transmission.m": grid([50], lines), "contingencies.csv": listed})
    console = Console(x)
    if CONTROL:
        text = console.show("schedules", "First period")
        return "⚠" not in text, f"the list says {text!r}"
    seen = as_viewer(console) | as_operator(x, console.page)
    wrong = [what for what, holds in seen.items() if not holds]
    return not wrong, f"of {len(seen)} things, these are not so: {wrong}"


main(check)
