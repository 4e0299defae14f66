"""Three replicas, two schedulers and one enrolled area, on a grid whose load hangs on two parallel lines."""

import os
import subprocess
import time

from harness import TOP, calls, iso, rows
from harness.documents import numbered
from harness.fleet import after_next
from harness.hand import enrol
from harness.processes import FEED
from harness.registry import PlainRegistry

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 90 5 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 0; 2 0 0 100 -100 1.02 100 1 200 0];
mpc.branch = [1 2 0.005 0.02 0 50 0 0 0 0 1 -360 360; 1 2 0.005 0.02 0 50 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0.01 90 0];
"""
NO_OUTAGES = "element,row,from,until\n"


class TwoLines(PlainRegistry):
    def __init__(self, clock=""):
        super().__init__(["--start", iso(after_next()), "--periods", 4])
        enrol(self, "a001", 1, 0, most=20)
        self.schedulers = ["scheduler-1", "scheduler-2"]
        for name in self.schedulers:
            head = f'folder = "input"\nstate = "state"\noutputs = "outputs"\n{self.listeners(name)}'
            self.configure(name, head + clock, f"scheduler:{name}", self.addresses(through=name))
            self.deliver(name, "transmission.m", CASE)
            self.deliver(name, "interfaces.csv", "area,bus\na001,2\n")
            for file in (self.folder(name) / "input").iterdir():
                os.utime(file, (time.time() - 86400,) * 2)  # These two seldom change.
        self.start(*self.schedulers)
        self.expect("inputs", lambda: self.inputs().version)
        self.expect("schedulers", lambda: all(self.health(it)[0] == 200 for it in self.schedulers))

    def inputs(self):
        return self.ask("ReadInputs", calls.ReadInputsRequest())

    def put_numbered(self, name, file, text, patience_s):
        """As the feed that `deliver` plays."""
        document = numbered(file, FEED.revision(self.folder(name) / "input", file, text))
        return self.put(name, document, text, patience_s)

    def copy_export(self, files, is_plain=False):
        """Copies an export into both running schedulers' folders, by `cp export/* input/`."""
        (export := TOP / "export").mkdir()
        for file, text in files.items():
            if is_plain:
                (export / file).write_text(text)
            else:
                FEED.send(export, file, text)
        for name in self.schedulers:
            command = ["cp", *sorted(export.iterdir()), self.folder(name) / "input"]
            subprocess.run(command, check=True)

    def deliver_inputs(self, name, text, dated):
        """As an administrator, by the API. Returns the version that it made."""
        previous, change = (
            self.inputs().version,
            calls.FileChange(content=text.encode(), dated=iso(dated)),
        )
        self.ask(
            "DeliverInputs", calls.DeliverInputsRequest(previous=previous, changes={name: change})
        )
        return previous + 1

    def first_flows(self, cycle):
        self.outputs("scheduler-1", cycle)
        flows = rows(self.folder("scheduler-1") / "outputs/flows.csv")
        return {
            it["branch"]: round(float(it["p_mw"]), 1)
            for it in flows
            if it["time"] == flows[0]["time"]
        }
