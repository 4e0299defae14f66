"""Between the gate and its verification, a forecast starts a chp whose least output is 0.8 MW."""

import signal
import time

import lib

LEAST_MW = 0.8


def check(exchange):
    chp = dict(id="chp", kind="chp", p_mw=1, p_min_mw=LEAST_MW, profile="sun")
    # In the control it was to run all along, and only its plan changes.
    plan = {n: 0.9 for n in range(4)} if lib.CONTROL else {}
    x = exchange([chp, lib.battery("a", 0.2, 2, 1)], sun=plan, errors=(0.02, 0.05))
    x.signal("area", signal.SIGSTOP)
    cycle = x.gate(0)
    x.sun = {n: 1.0 for n in range(4)}
    x.forecast()
    x.signal("area", signal.SIGCONT)
    verdict = x.verdict(cycle)
    time.sleep(1)
    told, setpoint = x.orders(0).get("chp"), x.admin.setpoints("t", cycle).periods[0].p_mw
    if told is None:
        return verdict != "passed", f"{verdict}, with no outputs"
    exchange_mw = lib.flow(1 - max(told.real, LEAST_MW) - x.orders(0)["a"])[0].real
    return told.real >= LEAST_MW - 1e-6, (
        f"{verdict}; the running chp is told {told.real:.3f} MW, and its least is {LEAST_MW}; at no less "
        f"than that, the exchange is {exchange_mw:.3f} MW for a setpoint of {setpoint:.3f}; alarm: {x.status()['alarm']}"
    )


lib.main(check)
