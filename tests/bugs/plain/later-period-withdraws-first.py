"""After a pass, one forecast takes a little sun from the running period, within the stated error, and
also raises a load 15 hours later. --control leaves the later period as it was."""

import time

import lib

ERROR, LOST, LATER = 0.2, 0.15, 60


def check(exchange):
    devices = [dict(id="pv", kind="solar", p_mw=0.5, profile="sun"), lib.battery("a", 0.65, 8, 6)]
    x = exchange(devices, load={0: 3.0}, sun={0: 1}, errors=(0, ERROR))
    x.pass_gate(0)
    x.go_to(0, 1)
    if not x.orders(0) or x.loading() > 1:
        raise lib.Stuck("the first outputs were not right")
    x.sun[0] = 1 - LOST
    kept = x.loading()  # What the outputs that passed do under that sun.
    if not lib.CONTROL:
        x.load[LATER] = 1.9
    x.forecast()
    time.sleep(5)
    alarm, periods = x.status()["alarm"], len(lib.rows(x.outputs / "setpoints.csv"))
    held = bool(x.orders(0)) and x.loading() <= 1.001
    return held, (
        f"the outputs that passed keep the line at {kept:.0%} under the new sun; now {periods} periods have "
        f"outputs, the line is at {x.loading():.0%}, alarm: {alarm and alarm['limit']}"
    )


lib.main(check)
