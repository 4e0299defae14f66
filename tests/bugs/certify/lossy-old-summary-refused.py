"""A safe summary that an earlier release proved can be proved again.

$OLD_FLEXGATE (0.3.0) summarizes a very lossy feeder, with a load error and a limit on the exchange. This release
then checks it. `--control` has no such limit.
"""

import numpy as np
from harness import CONTROL, Stuck, cases, main
from harness import stored_day as stored
from harness.archived import old_program
from harness.summaries import Summary, must

IMPEDANCE, ERROR_MVA, LIMIT_MW = 0.3 + 0.15j, 0.1, 0.5
NETWORK = cases.ONE_LINE.replace("0.001 0.002 0 2", "0.3 0.15 0 3").replace("1.1 0.9", "1.3 0.7")
DEVICES = "id,bus,kind,p_mw,q_mvar,e_mwh,soc\nfactory,2,load,0.5,0,,\nstore,2,battery,0.5,1,4,0.5\n"
SETTINGS = (
    "" if CONTROL else "exchange_mw = [-0.5, 0.5]\n"
) + "[forecast_error]\nload = 0.2\nsolar = 0.3\n"


def under_error(exchange):
    drawn = (
        exchange
        - IMPEDANCE * abs(exchange) ** 2
        + ERROR_MVA * np.exp(2j * np.pi * np.arange(360) / 360)
    )
    for _ in range(200):
        exchange = drawn + IMPEDANCE * abs(exchange) ** 2
    return abs(exchange.real).max()


def check():
    area = stored.area("area", DEVICES, network=NETWORK)
    (area / "area.toml").write_text(stored.SETTINGS.replace("0.99, 1.01", "1.0, 1.0") + SETTINGS)
    summary = area.with_name("summary")
    must("summarize", area, "--out", summary, "--periods", 1, "--coarse", program=old_program())
    must("check", area, "--summary", summary, program=old_program())
    offered = Summary(summary)
    worst = max(
        under_error(offered.series(offered.extreme(np.exp([2j * np.pi * n / 72])))[0])
        for n in range(72)
    )
    if worst > LIMIT_MW and not CONTROL:
        raise Stuck(f"the set really reaches {worst} MW")
    [(code, said), _] = stored.checks(area, summary)
    return (
        code == 0,
        f"under the worst error the set reaches {worst:.4f} MW; check exits {code}: {said}",
    )


main(check)
