"""A console, over HTTP or in Chromium, and an exchange with a small transmission grid."""

import json
import shutil
from functools import cached_property

from harness import CLEANUP, Stuck, free_port, http, iso
from harness.fleet import after_next
from harness.hand import Hand, enrol
from harness.registry import Registry


class Console:
    def __init__(self, x, identity="viewer:desk", name="console"):
        self.port = free_port()
        x.configure(name, f'state = "state"\nlisten = "127.0.0.1:{self.port}"\n', identity)
        x.start(name)
        x.expect("the console", lambda: http(self.port, "/")[0] == 200)
        self.token = x.token(name)

    def read(self, path):
        status, text = http(self.port, f"/api/{path}", self.token, patience_s=40)
        if status != 200:
            raise Stuck(f"{path}: {status} {text}")
        return json.loads(text)

    @cached_property
    def page(self):
        from playwright.sync_api import sync_playwright

        playwright = CLEANUP.enter_context(sync_playwright())
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        CLEANUP.callback(browser.close)
        return self.log_in(browser.new_page())

    def log_in(self, page):
        page.goto(f"http://127.0.0.1:{self.port}/#token={self.token}")
        page.locator("#freshness", has_text="Updated").wait_for()
        return page

    def show(self, view, awaited):
        """The screen's text, once it has those words."""
        self.page.goto(f"http://127.0.0.1:{self.port}/#{view}")
        self.page.get_by_text(awaited).first.wait_for()
        return self.page.locator("main").inner_text()


def grid(loads, lines):
    """The only plant is at bus 1, at 40 a MWh. `loads` are the MW from bus 2 on, and a line is (from, to, rateA, rateC)."""
    buses = "".join(f"{n} 1 {mw} 0 0 0 1 1 0 110 1 1.06 0.94;\n" for n, mw in enumerate(loads, 2))
    branches = "".join(
        f"{a} {b} 0.001 0.01 0 {usual} 0 {short} 0 0 1 -360 360;\n" for a, b, usual, short in lines
    )
    return (
        "function mpc = grid\nmpc.version = '2';\nmpc.baseMVA = 100;\n"
        f"mpc.bus = [\n1 3 0 0 0 0 1 1 0 110 1 1.06 0.94;\n{buses}];\nmpc.branch = [\n{branches}];\n"
        "mpc.gen = [1 0 0 900 -900 1.02 100 1 2000 0];\nmpc.gencost = [2 0 0 2 40 0];\n"
    )


class Exchange(Registry):
    """One scheduler, and the area `t` of the operator `op`, at bus 2. `schedule` is cycle 1's schedule.json."""

    def __init__(self, files):
        super().__init__(["--start", iso(after_next())])
        self.configure(
            "scheduler",
            'folder = "input"\nstate = "state"\noutputs = "outputs"\nthreads = 1\n',
            "scheduler:s",
        )
        for name, text in {"interfaces.csv": "area,bus\nt,2\n", **files}.items():
            self.deliver("scheduler", name, text)
        enrol(self, "t", 1, 0, 100)
        area = Hand(self, "t").start()
        area.client.call("Submit", area.submission(box=(0, 2, -0.1, 0.1)))
        self.start("scheduler")
        self.schedule = self.outputs("scheduler", self.gate())
        if not self.schedule:
            raise Stuck("the scheduler wrote no outputs")


def contingencies(rows):
    return "contingency,element,row\n" + "".join(
        f"{name},branch,{row}\n" for name, row in rows.items()
    )
