"""A slow area gets a charge reading every 2 s, each within 0.01% of the last. It must still get its full summary.

It needs $SHARED/strained/city-mesh, whose summary takes about 8 s on one thread.
"""

import os
import random
import threading
import time

import lib

SOURCE = lib.Path(os.environ["SHARED"]) / "strained/city-mesh"
EVERY_S, NOISE = float(os.environ.get("EVERY_S", 2)), 0 if lib.CONTROL else 1e-4
FORECAST, DEVICES = lib.rows(SOURCE / "profiles.csv"), lib.rows(SOURCE / "devices.csv")


def charge(x):
    share = lambda it: min(max(float(it["soc"]) + random.uniform(-NOISE, NOISE) / 2, 0), 1)
    lines = (
        f"{lib.iso(x.now())},{it['id']},{float(it['e_mwh']) * share(it):.7f}\n"
        for it in DEVICES
        if it["kind"] == "battery"
    )
    x.deliver("charge.csv", "time,id,mwh\n" + "".join(lines))


def forecast(x, scale):
    names = [name for name in FORECAST[0] if name != "time"]
    loads = {it["profile"] for it in DEVICES if it["kind"] == "load"}
    row = lambda n: ",".join(
        f"{float(FORECAST[n % 96][it]) * (scale if it in loads else 1):.6f}" for it in names
    )
    x.deliver(
        "profiles.csv",
        f"time,{','.join(names)}\n"
        + "".join(f"{lib.iso(x.at(n))},{row(n)}\n" for n in range(-2, 110)),
    )


def check(exchange):
    def prepare(x):
        for name in ("devices.csv", "network.m"):
            x.deliver(name, (SOURCE / name).read_text())
        x.deliver(
            "area.toml", (x.input / "area.toml").read_text().replace("[0.99, 1.01]", "[1.02, 1.03]")
        )
        forecast(x, 1)
        charge(x)

    x = exchange([], prepare=prepare, area_config="threads = 1")
    x.pass_gate(0)
    x.wait_for_summary()
    x.go_to(0, -4)

    def feed():
        while True:
            time.sleep(EVERY_S)
            charge(x)

    threading.Thread(target=feed, daemon=True).start()
    version = x.view().status.last_version.number
    time.sleep(3 * EVERY_S)
    calm = x.view().status.last_version.number == version
    forecast(x, 0.99)  # A weather update, 14 minutes before the gate.
    time.sleep(1)
    began, qualities = time.monotonic(), []
    while time.monotonic() - began < 50 and lib.records.QUALITY_FULL not in qualities:
        qualities.append(x.view().status.basis.summary.quality)
        time.sleep(0.2)
    is_full, saved = (
        lib.records.QUALITY_FULL in qualities,
        x.view().status.last_version.number - version,
    )
    return is_full, (
        f"{'a' if is_full else 'no'} full summary {time.monotonic() - began + 1:.0f} s after the forecast; {saved} versions "
        f"saved, and none current for {qualities.count(0) / len(qualities):.0%} of that time; "
        f"before the forecast such readings withdrew {'nothing' if calm else 'the summary'}"
    )


lib.main(check)
