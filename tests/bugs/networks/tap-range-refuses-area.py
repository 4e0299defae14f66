"""A usual 40 MVA transformer (16.2%, 9 taps of 1.5% each way) feeds a town of 10 + 4j MVA and a battery of 10 MVA, from a supply of 0.9 to 1.1 pu.

On plan the taps run out at the lowest supply. With 9 Mvar from the battery they don't, so the area must get a summary, as it does when a plan breaks any other limit.
The control has those 9 Mvar in its plan.
"""

from harness import CONTROL, TOP, Stuck, main
from harness.substation import TRANSFORMER, replay, write
from harness.summaries import run

BAND, SUPPLY, HELP = [1.03, 1.05], [0.9, 1.1], 9j


def check():
    one = [TRANSFORMER | dict(vk_percent=16.2, tap_min=-9, tap_max=9)]
    town = dict(bus=1, p_mw=5.0, q_mvar=3.0 - HELP.imag * CONTROL, scaling=1)
    area = write(
        TOP / "area",
        one,
        f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n",
        10.0,
        load=[town],
    )
    needed, loading = replay(one, -9, BAND[1], 10 + 4j - HELP)
    if needed > SUPPLY[0] - 0.005 or loading > 0.9:
        raise Stuck(f"the battery is not enough: {needed} pu, {loading}")
    code, text = run("summarize", area, "--out", TOP / "summary", "--periods", 1)
    return (
        code == 0,
        f"with 9 Mvar from the battery, {needed:.3f} pu of supply lifts the busbar to the band's top at {loading:.0%} of the rating. summarize said: {text[:110]}",
    )


main(check)
