"""On a busy machine, a forecast that can't be carried comes after a pass, in the last seconds of the period before.
`now.csv` must be withdrawn in 3 s. --control sends it just after that period has ended.

It needs $SHARED/strained/city-mesh.
"""

import os
import subprocess
import time

import lib

SOURCE = lib.Path(os.environ["SHARED"]) / "strained/city-mesh"
FORECAST, DEVICES = lib.rows(SOURCE / "profiles.csv"), lib.rows(SOURCE / "devices.csv")
BUSY_LOOPS, ALLOWED_S, FIRST_ROW = 16, 6, 44


def forecast(x, load, sun):
    names = [name for name in FORECAST[0] if name != "time"]
    scale = {it["profile"]: sun for it in DEVICES if it["kind"] in ("solar", "wind")}
    scale |= {it["profile"]: load for it in DEVICES if it["kind"] == "load"}
    row = lambda n: ",".join(
        f"{float(FORECAST[(n + FIRST_ROW) % 96][it]) * scale.get(it, 1):.6f}" for it in names
    )
    x.deliver(
        "profiles.csv",
        f"time,{','.join(names)}\n"
        + "".join(f"{lib.iso(x.at(n))},{row(n)}\n" for n in range(-2, 110)),
    )


def crowd(x):
    """Puts the area on one core, beside other programs."""
    core = {min(os.sched_getaffinity(0))}
    for thread in os.listdir(f"/proc/{x.running['area'].pid}/task"):
        with lib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), core)
    for _ in range(BUSY_LOOPS):
        loop = subprocess.Popen(
            ["sh", "-c", "while kill -0 $PPID; do :; done"], stderr=subprocess.DEVNULL
        )
        x.cleanup.callback(loop.kill)
        os.sched_setaffinity(loop.pid, core)


def check(exchange):
    def prepare(x):
        for name in ("devices.csv", "network.m"):
            x.deliver(name, (SOURCE / name).read_text())
        x.deliver(
            "area.toml", (x.input / "area.toml").read_text().replace("[0.99, 1.01]", "[1.02, 1.03]")
        )
        forecast(x, 1, 1)
        lines = (
            f"{lib.iso(x.now())},{it['id']},{float(it['e_mwh']) * float(it['soc']):.7f}\n"
            for it in DEVICES
            if it["kind"] == "battery"
        )
        x.deliver("charge.csv", "time,id,mwh\n" + "".join(lines))

    x = exchange([], prepare=prepare, errors=(0.02, 0.05))
    x.pass_gate(0)
    x.pass_gate(1)
    x.wait_for_summary()
    x.go_to(1, (3 if lib.CONTROL else -3) / 60)
    time.sleep(1.5 if lib.CONTROL else 0)
    if not x.orders(1) or (x.outputs / "running.csv").exists() == lib.CONTROL:
        raise lib.Stuck("the outputs were not as planned")
    crowd(x)
    forecast(x, 2.5, 0.2)
    began = time.monotonic()
    lib.until(lambda: not x.orders(1), 60)
    stood, in_force = time.monotonic() - began, x.now() - x.at(1)
    is_final = lambda: (alarm := x.status()["alarm"]) and alarm["shortfall_mw"] > 0 and alarm
    alarm = lib.expect("the alarm's shortfall", is_final, 90)
    return stood <= ALLOWED_S, (
        f"now.csv stood for {stood:.1f} s after the forecast, until {in_force:.1f} s into its own period; "
        f"the area's own verdict: {alarm['limit']}, {alarm['shortfall_mw']:.1f} MW short"
    )


lib.main(check)
