"""A list that is cut short loses no row.

Battery y is out. The same list is sent again, with its marker, through `tar -x`, which removes a file before it writes it.
The stream stalls between two rows, and tar is killed. `--control` uses `tar --overwrite`, which keeps the file.
"""

import io
import subprocess
import tarfile
import time

from harness import CONTROL, Stuck, main, say
from harness.one_area import Site
from harness.plant import battery

HEAD = "id,note\nz," + "cells replaced".ljust(501) + "\n"  # One block of tar's.
LIST = HEAD + "y,inverter fault\n"


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3), battery("z", 0.1, 1, 0.5)]
    x = Site(stores, {0: 3.0, 1: 3.0}, prepare=lambda x: x.deliver("area", "outages.csv", LIST))
    told = x.plant.orders
    x.plant.orders = lambda period: {k: v for k, v in told(period).items() if k == "x"}
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    say(f"at first it uses {sorted(told(0))}, and the line is at {x.loading():.0%}")

    stream, member = io.BytesIO(), tarfile.TarInfo("outages@900.csv")
    member.size, member.mtime = len(LIST), int(time.time())
    with tarfile.open(fileobj=stream, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        archive.addfile(member, io.BytesIO(LIST.encode()))
        archive.addfile(tarfile.TarInfo("outages@900.csv.ready"))
    folder = x.folder("area") / "input"
    tar = subprocess.Popen(
        ["tar", "-x", "-b1", *["--overwrite"] * CONTROL], cwd=folder, stdin=subprocess.PIPE
    )
    tar.stdin.write(stream.getvalue()[:1024])
    tar.stdin.flush()
    time.sleep(4)
    say("while tar waits, it refuses", list(x.status("area")["refused"]))
    tar.kill()
    tar.wait()
    if (folder / "outages@900.csv").read_text() != HEAD:
        raise Stuck("tar did not stop between the rows")
    x.expect("a refusal", lambda: "no marker" in x.status("area")["refused"].get("outages.csv", ""))

    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    time.sleep(3)
    status = x.status("area")
    return "y" not in told(1), (
        f"the next result is {verdict}, with outputs for {sorted(told(1))}; the line is at {x.loading():.0%};"
        f" alarm {status['alarm']}, refused {list(status['refused'])}, /health {x.health('area')[0]}"
    )


main(check)
