"""In a pool of two, `pool drain` lets a machine go that has the only copy of the archive.

An operator moves from one machine to a new one by docs/pool.md: add m2, drain m1, stop it, and take it out of
`pool.toml`. The archive takes a while to cross the link, and m1 reboots meanwhile, so m2 takes the area over.
Each proof that a schedule names must be on m2 once the steps are done. In the control m1 doesn't reboot.
"""

import os
import re
import threading
import time

from harness import CONTROL, TOP, Stuck, iso, main, say, until
from harness.pool import Pool

AREA, CYCLES = "a001", 12


def list_through_links(x, *names):
    for own in x.machines:
        reach = lambda it: (
            f"127.0.0.1:{x.doors[it]}" if it == own else x.links.address(own, it, x.doors[it])
        )
        lines = "".join(f'{it} = "{reach(it)}"\n' for it in names)
        (TOP / own / ".draft").write_text(f"[machines]\n{lines}")
        (TOP / own / ".draft").rename(TOP / own / "pool.toml")


def set_offset(seconds):
    (TOP / "offset.new").write_text(str(seconds))
    (TOP / "offset.new").rename(TOP / "offset")


def check():
    set_offset(0)
    os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
    x = Pool(1, 1, buses="40", spares=1, generate=["--mix=plain"])
    own = lambda machine: x.state_of(machine)["areas"].get(AREA, {})
    archive = lambda machine: TOP / machine / AREA / "archive"
    x.start("m1")
    header, *lines = x.dated(x.fleet / "areas" / AREA / "profiles.csv").splitlines()
    for n in range(CYCLES):
        # Each cycle has a new forecast, so its proof has pages of its own.
        scaled = lambda cells: [cells[0], *(f"{float(it) * (1 - n / 100):.5f}" for it in cells[1:])]
        forecast = "\n".join([header, *(",".join(scaled(it.split(","))) for it in lines), ""])
        x.expect("the area", lambda: own("m1").get("active"))
        now = max(int(time.time()), x.first + 900 * n - 600)
        set_offset(max(0, now - time.time()))
        time.sleep(1.5)
        redated = lambda text: re.sub(r"(?m)^\d{4}-[^,]*", iso(now), text)
        files = {name: redated(text) for name, text in x.readings(AREA).items()}
        x.post(x.pack({AREA: files | {"profiles.csv": forecast}}))
        time.sleep(0.7)
        x.cycle_passes()
    names = [f"cycle-{n}.proof" for n in range(1, CYCLES + 1)]
    x.expect("the archive", lambda: all((archive("m1") / it).exists() for it in names))
    size = sum(it.stat().st_size for it in archive("m1").rglob("*") if it.is_file())
    say(f"the archive has {size} bytes")

    # The archive needs a minute, as a year's would on a fast link.
    list_through_links(x, "m1", "m2")
    x.links.set([("m1", "m2"), ("m2", "m1")], rate=size / 60)
    x.start("m2")
    x.STEP_S = 90
    x.expect("a standby", lambda: own("m2").get("standby") == "m2")
    if all((archive("m2") / it).exists() for it in names):
        raise Stuck("the archive has crossed already")
    if not CONTROL:
        x.stop("m1")
        x.expect("the takeover", lambda: own("m2").get("active") == "m2")
        x.start("m1")
        is_back = lambda: x.state_of("m2")["machines"]["m1"]["up"] and own("m2")["standby"] == "m1"
        x.expect("a standby", lambda: is_back() and own("m2")["has_summary"])
    say(x.pool("m2", "status").stdout)
    # A command that waits for the archive gets a fast link.
    threading.Timer(10, x.links.heal).start()
    done = x.pool("m2", "--patience=100", "drain", "m1", check=False)
    if done.returncode:
        raise Stuck(done.stderr)
    x.stop("m1")
    list_through_links(x, "m2")
    x.expect("the area", lambda: own("m2").get("has_summary") and not own("m2")["standby"])

    lost = lambda: [it for it in names if not (archive("m2") / it).exists()]
    holds = until(lambda: not lost(), 5, 1)
    return bool(holds), (
        f"the command said {done.stdout.strip()!r}. Of {CYCLES} proofs the pool now lacks {lost()}. "
        f"The area's trouble is {own('m2')['trouble']!r}"
    )


main(check)
