#!/usr/bin/env python3
"""The column `sun` is in percent. It scales a 5 MW park, and 1 kW of fixed rooftops. That must be refused.

In the control the rooftops have a column of their own.
"""

from lib import *


def area(folder, scale, roofs):
    park = dict(id="park", bus=3, kind="solar", p_mw=5.0, q_mvar=1.0, profile="sun")
    s = town([park, dict(id="roofs", bus=3, kind="load", p_mw=-0.001, profile=roofs)])
    s["profiles"]["sun"] = s["profiles"]["sun"] * scale
    write_area(s, folder)
    code, text = run("validate", folder)
    return code, text


def test(folder, is_control):
    roofs = "wind" if is_control else "sun"
    code, text = area(folder / "percent", 100, roofs)
    if code != 0:
        return False, f"validate says: {text.splitlines()[-1]}"
    must("summarize", folder / "percent", "--out", folder / "summary", "--threads", 1)
    summary, weights = Summary(folder / "summary"), np.zeros(96, complex)
    weights[25] = -1
    least = summary.series(summary.extreme(weights))[25].real
    return (
        least < 5,
        f"the set's least import at 06:15 is {least:.2f} MW, where the town draws 5.76 and the sun (6.5%) gives 0.33",
    )


main(test)
