"""Area u is given t's `outputs` by mistake, and starts while t is being restarted. It must touch nothing."""

import time

from harness import CONTROL, TOP, main
from harness.documents import write_plain
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0, 1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 9)
    x.read()
    x.pass_gate(1)
    outputs = "" if CONTROL else f'outputs = "{x.plant.outputs}"\n'
    x.configure("area-u", f'folder = "input"\nstate = "state"\n{outputs}', "area:u")
    write_plain(TOP / "area/input", TOP / "area-u/input")
    x.stop("area")
    files = lambda: {it.name: it.read_bytes() for it in x.plant.outputs.iterdir()}
    before = files()
    x.start("area-u")
    time.sleep(3)
    after, said = files(), (TOP / "area-u/log").read_text().strip().splitlines()[-1]
    removed = sorted(before.keys() - after.keys())
    changed = sorted(name for name in after if before.get(name) != after[name])
    return before == after, (
        f"u removed {removed} and rewrote {changed} of t's; line at {x.loading():.0%}; u said ...{said[-55:]}"
    )


main(check)
