"""The meter stops while no replica answers. In the control the replicas run."""

import os
import signal
import time
import urllib.error
import urllib.request
from pathlib import Path

from lib import CONTROL, Exchange, NoVerdict, main, small_area, stamp, until


class Watched(Exchange):
    def start(self, name, role, identity, config):
        if role == "area":
            self.metrics = self.port()
            config = f'metrics = "127.0.0.1:{self.metrics}"\nmax_age.meter_s = 6\n' + config
        super().start(name, role, identity, config)

    def health(self):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://127.0.0.1:{self.metrics}/health", timeout=5)
                .status
            )
        except urllib.error.HTTPError as error:
            return error.code


def check(folder, cleanup):
    exchange = Watched(folder, cleanup, small_area(folder))
    exchange.put("area", "meter.csv", f"time,p_mw,q_mvar\n{stamp(0)},0,0\n")
    if not until(lambda: exchange.health() == 200, 3):
        raise NoVerdict("it isn't healthy at first")
    for child in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        if not CONTROL and b"\0registry\0" in Path(f"/proc/{child}/cmdline").read_bytes():
            os.kill(int(child), signal.SIGKILL)
    began = time.monotonic()
    if until(lambda: exchange.health() == 503, 45):
        return (
            [],
            f"/health fails after {time.monotonic() - began:.0f} s: {exchange.status()['uncertified']}",
        )
    now = exchange.status()
    return [
        f"45 s after the last reading, with a limit of 6, /health is {exchange.health()}, saved is {now['saved']} and uncertified is {now['uncertified']}"
    ], ""


main(check)
