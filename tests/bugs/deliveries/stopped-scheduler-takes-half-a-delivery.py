"""Files that are given to one `flexgate deliver` are judged together, and either all are taken or none is.

A wind farm is restated: its `Pmax` falls from 200 to 100 MW, and its share in the forecast doubles. The case has a typo.
Both go to a scheduler that is being restarted. With `--control` it is running.
"""

import time
from signal import SIGTERM

from harness import CONTROL, TOP, Stuck, iso, main, rows, two_lines, unix


def check():
    x = two_lines.TwoLines()
    start = unix(x.cycle().start)
    forecast = lambda share: (
        "time,load,wind\n" + "".join(f"{iso(start + 900 * n)},1,{share}\n" for n in range(12))
    )
    for file, text in (
        ("profiles.csv", forecast(0.1)),
        ("units.csv", "generator,limit_profile\n1,wind\n"),
    ):
        if (answer := x.ack("scheduler-1", x.deliver("scheduler-1", file, text)))[0] != 200:
            raise Stuck(f"{file} got {answer}")
    (TOP / "profiles.csv").write_text(forecast(0.2))
    (TOP / "transmission.m").write_text(two_lines.CASE.replace("1 200 0; 2", "1 1OO 0; 2"))
    if not CONTROL:
        x.stop("scheduler-1", how=SIGTERM)
    config = "--config", "scheduler-1/config.toml", "--revision", 100
    code, _ = x.run("deliver", *config, "transmission.m", "profiles.csv")
    if not CONTROL:
        x.start("scheduler-1")
    time.sleep(6)
    x.outputs("scheduler-1", x.gate())
    told = rows(x.folder("scheduler-1") / "outputs/generators.csv")
    wind = next(float(it["p_mw"]) for it in told if it["generator"] == "1")
    return (
        wind < 20.1,
        f"deliver exits {code}, and the wind farm, which has 20 MW, is scheduled at {wind:.1f} MW",
    )


main(check)
