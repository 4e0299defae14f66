"""A document with no marker is never believed.

`area.toml` is written in place with a new price, and its writer dies before the last line, `exchange_mw = [-1.5, 1.5]`.
With `--control` the price is unchanged.
"""

import time

from harness import CONTROL, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery

HEAD = SETTINGS.split("[forecast_error]")[0] + "forecast_error.load = 0\nforecast_error.solar = 0\n"
LIMIT_MW = 1.5


def check():
    whole = HEAD + f"exchange_mw = [-{LIMIT_MW}, {LIMIT_MW}]\n"
    x = Site(
        [battery("x", 2, 4, 3)], {0: 3.0}, prepare=lambda x: x.deliver("area", "area.toml", whole)
    )
    (x.folder("area") / "input/area@900.toml").write_text(
        HEAD if CONTROL else HEAD.replace("= 500", "= 450")
    )
    time.sleep(4)
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    told, exchange = x.orders(0), x.plant.flow()[0].real
    x.expect("a refusal", lambda: "no marker" in x.status("area")["refused"].get("area.toml", ""))
    return exchange < LIMIT_MW + 0.002 or not told, (
        f"the result is {verdict}, with outputs {told} that exchange {exchange:.2f} MW;"
        f" refused {x.status('area')['refused']}, /health {x.health('area')[0]}"
    )


main(check)
