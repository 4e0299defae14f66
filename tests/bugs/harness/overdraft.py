"""Whether the area of `one_area` asks more of its battery than that holds."""

import signal
import time


def judge_overdraft(x, period):
    x.wait_for_summary(must=False)
    cycle = x.gate(period)
    verdict = x.verdict(cycle)
    time.sleep(1)
    basis = "a summary" if x.on_summary(cycle) else "fallback"
    short = x.plant.overdraft(period)
    x.go_to(period, 0)
    held, asked = sum(x.plant.energy.values()), sum(it.real for it in x.orders(period).values()) / 4
    x.send("scheduler", signal.SIGSTOP)  # So that the period can be watched to its end.
    x.go_to(period, 14.5)
    return short < 0.005, (
        f"{verdict} on {basis}: the outputs ask {asked:.3f} MWh of a battery that holds {held:.3f}; "
        f"line at {x.loading():.0%} late in the period, alarm: {x.status('area')['alarm']}"
    )
