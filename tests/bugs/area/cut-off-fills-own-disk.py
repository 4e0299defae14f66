"""A cut-off area goes on getting forecasts. Once the cut is over, it must save a summary again."""

import shutil
import time

import lib

KILOBYTES = 6000


def check(exchange):
    devices = [
        lib.battery("a", 2, 2, 1),
        dict(id="pv", kind="solar", p_mw=1, q_mvar=0.3, profile="half"),
    ]
    x = exchange(devices, prepare=lib.small_disk(KILOBYTES))
    x.pass_gate(0)
    x.wait_for_summary()
    used = lambda: shutil.disk_usage(x.state).used // 1024
    usual = used()
    x.cut(not lib.CONTROL)
    for count in range(1, 17):
        x.load = {n: 1 + count / 200 for n in range(1, lib.ROWS)}
        x.forecast()
        time.sleep(1.1)
        x.say(f"{used()} kB used")
        if used() > KILOBYTES - 20:
            break
    x.cut(False)
    recovered = lib.until(lambda: x.status()["saved"] and x.has_summary(), 12)
    if not recovered:
        x.kill("area")
        x.start("area")
        time.sleep(1)
    restarted = recovered or lib.until(x.has_summary, 12)
    x.go_to(0, 9)
    x.read()
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    packs = len(list((x.state / "pages").iterdir()))
    return bool(recovered), (
        f"{count} forecasts took the state from {usual} to {used()} of {KILOBYTES} kB, in {packs} packs; a summary "
        f"after the cut: {bool(recovered)}, after a restart too: {bool(restarted)}; "
        f"next cycle {verdict} on {'a summary' if x.on_summary(cycle) else 'fallback'}, with outputs: {bool(x.orders(1))}"
    )


lib.main(check)
