"""A charger may fall 0.25 MWh behind its plan of 1 MW. Its limit_profile uses all of that in period 0."""

import lib

LEEWAY_MWH = 0.25


def check(exchange):
    cars = dict(
        id="cars", kind="charger", p_mw=2, e_mwh=LEEWAY_MWH, profile="half", limit_profile="sun"
    )
    plugged = {n: 1 for n in range(-2, lib.ROWS)}
    # In the control it is the network, not the profile, that keeps it from drawing.
    load = {n: 0.5 for n in range(-2, lib.ROWS)} | ({0: 1.9} if lib.CONTROL else {})
    x = exchange([cars], load=load, sun=plugged | ({} if lib.CONTROL else {0: 0}))
    x.pass_gate(0)
    x.go_to(0, 0.1)
    x.deliver("charge.csv", f"time,id,mwh\n{lib.iso(x.at(0))},cars,0\n")
    behind = (1 + x.orders(0)["cars"].real) / 4
    x.load[1] = 1.9
    x.forecast()
    x.read_meter()
    x.wait_for_summary(must=False)
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    then = behind + ((1 + x.orders(1)["cars"].real) / 4 if x.orders(1) else 0)
    return then <= LEEWAY_MWH + 0.002, (
        f"{behind:.3f} MWh behind after period 0; period 1 {verdict} on "
        f"{'a summary' if x.on_summary(cycle) else 'fallback'}, and its outputs leave it {then:.3f} behind, of {LEEWAY_MWH} allowed"
    )


lib.main(check)
