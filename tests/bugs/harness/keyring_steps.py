"""An administrator's steps with certificates, as docs/operations.md gives them."""

import os
import struct
import subprocess

from harness import TOP, Stuck, calls, free_port, processes
from harness.script import HERE

DAY_S = 86400


def certify(c, who, identity, days_ago=0, *life):
    """`request`, `sign` and `accept`. Only `sign` sees the earlier date, as if it had run back then."""
    keys, name = c.folder(who) / "keys", identity.replace(":", "-")
    c.flexgate("admin", "request", identity, "--keys", keys, "--out", f"{name}.csr")
    shim, shift = TOP / "earlier.so", TOP / "earlier"
    if not shim.exists():
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", shim, HERE / "shift_clock.c"], check=True
        )
    shift.write_bytes(struct.pack("l", -int(days_ago * DAY_S)))
    words = ["admin", "sign", identity, f"{name}.csr", "--ca", "ca", "--out", f"{name}.crt", *life]
    done = subprocess.run(
        [processes.FLEXGATE, *map(str, words)],
        cwd=TOP,
        env=os.environ | {"LD_PRELOAD": str(shim), "SHIFT_FILE": str(shift)},
        capture_output=True,
        text=True,
    )
    if done.returncode:
        raise Stuck(done.stderr)
    c.flexgate("admin", "accept", f"{name}.crt", "--keys", keys)
    return f"{name}.crt"


def rotate_replicas(c):
    for n in c.members:
        new = certify(c, n, f"replica:{n}")
        c.flexgate(
            "admin", "revoke", f"replica:{n}", "--ca", "ca", "--keep", new, "--note", "rotated"
        )


def key_of(c, who):
    return (c.folder(who) / "keys/identity.pem").read_text()


def renewals(c, area=None):
    """Those on the timeline."""
    request = calls.ListEventsRequest(span=calls.Span(first_cycle=0, limit=10000), area=area)
    return [it.detail for it in c.ask("ListEvents", request).items if "renewed" in it.detail]


def pair(area, spare):
    """Links two copies of an area, as docs/standby.md says."""
    ports = [free_port(), free_port()]
    for copy, (own, other) in (area, ports), (spare, ports[::-1]):
        with (TOP / copy / "config.toml").open("a") as config:
            config.write(f'[standby]\nlisten = "127.0.0.1:{own}"\npeer = "127.0.0.1:{other}"\n')
