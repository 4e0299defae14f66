"""Files that `flexgate deliver` leaves for a stopped area are taken once it starts.

It is given a valid `outages.csv` and a valid `meter.csv`, and answers 202. With `--control` the second is `switching.csv`.
"""

import time

from harness import CONTROL, TOP, Stuck, main, say, until
from harness.formats import iso, meter_text
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)], {0: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.expect("outputs", lambda: x.orders(0).get("far"))
    x.stop("area")
    with x.plant.lock:
        x.plant.energy["far"] = 0  # It has tripped.
    files = {"outages.csv": "id\nfar\n"}
    files |= (
        {"switching.csv": "branch,closed\n"}
        if CONTROL
        else {"meter.csv": meter_text(iso(int(x.now())), 2, 0)}
    )
    for name, text in files.items():
        (TOP / name).write_text(text)
    if x.run("deliver", "--config", "area/config.toml", *files)[0]:
        raise Stuck("deliver failed")
    folder = x.folder("area") / "input"
    acks = [folder / it.name.replace(".ready", ".ack") for it in folder.glob("*.ready")]
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > 1)
    began = time.monotonic()
    until(lambda: not x.orders(0).get("far"), 30)
    say(
        f"it gave outputs to the tripped battery for {time.monotonic() - began:.0f} s after its start"
    )
    is_taken = until(lambda: all(it.read_text().startswith("200") for it in acks), 30)
    said = [it.read_text() if it.exists() else None for it in acks]
    return bool(
        is_taken
    ), f"the answers are {said}; summary: {x.has_summary('t')}; outputs: {x.orders(0)}"


main(check)
