"""A feed with a login of its own, as in the manual's SFTP recipe, can read the answer beside its document.

The area has the umask of its unit. After its first start, `input` is opened to the feed's group by `chgrp` and `chmod 2770`.
With `--control` that is done before the first start. It needs root, to act as the feed.
"""

import os
import subprocess

from harness import CONTROL, Stuck, main
from harness.one_area import Site
from harness.plant import battery

FEED, NAME = 23456, "outages@18.csv"


def open_to_feed(x):
    folder = x.folder("area") / "input"
    os.chown(folder, -1, FEED)
    folder.chmod(0o2770)


def check():
    if os.geteuid():
        raise Stuck("it can't act as another user")
    os.umask(0o027)
    x = Site([battery("a", 1.5, 4, 3)], prepare=open_to_feed if CONTROL else None)
    open_to_feed(x)

    def as_feed(command):
        who = dict(user=FEED, group=FEED, extra_groups=[], umask=0o022)
        folder = x.folder("area") / "input"
        return subprocess.run(
            command, shell=True, cwd=folder, capture_output=True, text=True, **who
        )

    as_feed(f"echo id > {NAME} && touch {NAME}.ready").check_returncode()
    assert x.ack("area", NAME)[0] == 200
    got = as_feed(f"cat {NAME}.ack")
    return got.stdout.startswith("200"), f"the feed got: {got.stdout}{got.stderr}"


main(check)
