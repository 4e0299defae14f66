"""Outputs must keep every limit if the sun gives less than forecast, within the stated error of 20%."""

import time

import lib

ERROR = 0.2


def check(exchange):
    devices = [
        dict(id="pv", kind="solar", p_mw=3, q_mvar=0.3, profile="sun"),
        lib.battery("a", 2, 8, 6),
    ]
    x = exchange(devices, load={0: 4.95}, sun={0: 1}, errors=(0, ERROR))
    if not lib.CONTROL:
        x.deliver("meter.csv", f"time,p_mw,q_mvar\n{lib.iso(x.now())},1.95,0\n")
        time.sleep(1)
        x.flexgate("admin", "hold", "t", "--note", "any reason for a fallback will do")
    cycle = x.gate(0)
    verdict = x.verdict(cycle)
    x.go_to(0, 1)
    as_forecast = x.loading()
    x.sun[0] = 1 - ERROR
    loading = x.loading() if x.orders(0) else 0
    return loading <= 1.001, (
        f"{verdict} on {'a summary' if x.on_summary(cycle) else 'fallback'}; the line is at "
        f"{as_forecast:.0%} with the forecast sun, and {loading:.0%} with {ERROR:.0%} less"
    )


lib.main(check)
