"""A CSV document may have 64 MiB, a tar file 2 GiB, and a bad entry costs only its own area.

One area's forecast is a file of 3 GiB that was made at its full size and never filled, and `tar -S` packs it into 10 kB.
The machine has 2 GiB for its data. With `--control` the file has 70 MiB.
"""

import resource
import subprocess
import time
from pathlib import Path

from harness import CONTROL, main, say
from harness.pool import Pool
from harness.script import TOP

CAP = 2 << 30


def check():
    x = Pool(1, 2, buses="30-40")
    x.start("m1")
    x.expect("summaries", lambda: all(map(x.has_summary, x.areas)))
    machine = x.running["m1"]
    resource.prlimit(machine.pid, resource.RLIMIT_DATA, (CAP, CAP))
    for area in x.areas:
        (TOP / "storm" / area).mkdir(parents=True)
    (TOP / "storm/a002/meter@500.csv").write_text(x.readings("a002")["meter.csv"])
    with open(TOP / "storm/a001/profiles@500.csv", "wb") as file:
        file.write(b"time,load\n")
        file.truncate(70 << 20 if CONTROL else 3 << 30)
    tar = subprocess.run(
        ["tar", "-S", "-C", TOP / "storm", "-cf", "-", "."], capture_output=True
    ).stdout
    began = time.monotonic()
    try:
        reply = x.open("m1", "POST", "/inputs", tar, patience_s=90)
        said = f"{reply.status} {reply.read().decode()}"
    except Exception as error:
        said = repr(error)
    took = time.monotonic() - began
    time.sleep(2)
    if machine.poll() is not None:
        say((TOP / "m1.log").read_text()[-300:])
        return (
            False,
            f"a tar file of {len(tar)} bytes ended the machine with {machine.poll()} after {took:.0f} s: {said}",
        )
    peak = int(Path(f"/proc/{machine.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    line = f"{len(tar)} bytes took {took:.1f} s and {peak} MiB, and got {said}"
    return peak < 600 and ('"code":422' in said or said.startswith("400")), line


main(check)
