"""A list that is cut short loses no row, whatever is done to its mode afterwards.

A nightly job runs `export > outages@900.csv && touch outages@900.csv.ready; chmod 640 outages@900.csv`. Its export dies between two rows.
The battery `broken` must stay out. With `--control` the job has no chmod.
"""

import subprocess
import time

from harness import CONTROL, Stuck, main, yard
from harness.plant import battery

JOB = r"(printf 'id\nspare\n'; exit 1) > outages@900.csv && touch outages@900.csv.ready; sleep 0.02"


def check():
    stores = [battery(it, 1.5, 4, 3) for it in ("sound", "spare", "broken")]
    x = yard.site(stores, load={0: 3.0, 1: 3.0})
    x.deliver("area", "outages.csv", "id\nspare\nbroken\n")
    time.sleep(2)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if set(x.orders(0)) != {"sound"}:
        raise Stuck(f"at first it uses {sorted(x.orders(0))}")

    job = JOB + "; chmod 640 outages@900.csv" * (not CONTROL)
    subprocess.run(["sh", "-c", job], cwd=x.folder("area") / "input", check=True)
    x.expect("a refusal", lambda: "no marker" in x.status("area")["refused"].get("outages.csv", ""))
    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    time.sleep(3)
    x.plant.batteries = x.plant.batteries[:1]
    return "broken" not in x.orders(1), (
        f"the next result is {verdict}, with outputs for {sorted(x.orders(1))};"
        f" the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
