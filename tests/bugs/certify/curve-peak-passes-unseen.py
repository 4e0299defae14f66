"""Roofs have the usual Q(U) curve, and above it a P(U) curve, so the line's current peaks inside the band.

The area is too rigid for a summary, so it verifies its fallback. Outputs that pass must keep the rating across the whole band.
It states forecast errors of 0. With `--control` it states 0.01%.
"""

import time
from functools import partial

from harness import CONTROL, main, yard
from harness.formats import iso, meter_text, rows
from harness.plant import battery

BAND = (0.98, 1.06)


def check():
    roofs = dict(
        id="roofs", kind="load", p_mw=-2.1, q_of_u="1.025:0 1.04:1.2", p_of_u="1.04:-2.1 1.06:-1.2"
    )
    error = 0.0001 if CONTROL else 0
    x = yard.site(
        [battery("a", 1, 4, 2)],
        load={0: 0.2},
        toml=yard.settings(BAND, error, error),
        fixed=[roofs],
        prepare=lambda x: setattr(x, "wait_for_summary", partial(x.wait_for_summary, must=False)),
    )
    metered = x.plant.flow(0, sum(BAND) / 2)[0]
    x.deliver(
        "area", "meter.csv", meter_text(iso(x.now()), f"{metered.real:.6f}", f"{metered.imag:.6f}")
    )
    time.sleep(1.5)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    time.sleep(3)
    voltages = [BAND[0] + (BAND[1] - BAND[0]) * n / 40 for n in range(41)]
    worst, at = max((x.plant.flow(0, it)[1], it) for it in voltages)
    return verdict != "passed" or worst < 1.001, (
        f"{verdict}; now.csv {rows(x.plant.outputs / 'now.csv')}; the line reaches {worst:.1%} at {at:.3f} pu, "
        f"in a band of {BAND}; {yard.signs(x)}; warnings {x.status('area')['warnings']}"
    )


main(check)
