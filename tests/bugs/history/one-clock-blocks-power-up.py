"""Every replica loses power. All five start again with intact disks, but one machine's clock has gone back by three days.

The certificates are new, as after a rotation. --control leaves the clock right.
With --ahead that clock is past the certificates' end.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=5, hands=1)
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            top / "shift.so",
            HERE.parent / "gate/shift_clock.c",
        ],
        check=True,
    )
    (top / "shift").write_bytes(
        struct.pack("l", 0 if control else (400 if "--ahead" in sys.argv else -3) * 86400)
    )
    c.wait_healthy()
    for n in c.members:
        c.kill(n)
    c.environment[5] = {"LD_PRELOAD": str(top / "shift.so"), "SHIFT_FILE": str(top / "shift")}
    c.start(*c.members)
    serves = until(lambda: any(c.health(n).serving for n in c.members), 40)
    return (
        bool(serves),
        "the cluster came back"
        if serves
        else f"no replica serves after 40 s: {c.log(1).splitlines()[-1][28:150]}",
    )


run_check(check)
