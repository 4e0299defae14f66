"""Rotating a certificate by the manual locks no one out.

The authority's folder is backed up at setup. An area is rotated, and the folder is later restored from that backup.
Two days after the first rotation the area is rotated again. With --control the folder isn't restored.
With --python the area's key is used by the Python client.
"""

import os
import shutil
import subprocess
import sys

from harness import CONTROL, FLEXGATE, TOP, main, shims
from harness.api import Client, RegistryError
from harness.keyring_steps import DAY_S, certify
from harness.upkeep import Upkeep


def in_python():
    with Client(TOP / "a001/config.toml") as client:
        try:
            client.overview()
        except RegistryError as failure:
            return 1, str(failure)
    return 0, "served"


def check():
    x, who = Upkeep(with_ties=False), "area:a001"
    shutil.copytree(TOP / "ca", TOP / "backup")
    shims.shift_clock(x, "then", -2 * DAY_S)
    words = ["admin", "revoke", who, "--ca=ca", "--note=rotated", "--keep"]
    first = certify(x, "a001", who, 2.001)
    subprocess.run(
        [FLEXGATE, *words, first], cwd=TOP, env=os.environ | x.environment["then"], check=True
    )
    if not CONTROL:
        shutil.rmtree(TOP / "ca")
        (TOP / "backup").rename(TOP / "ca")
    said = x.run(*words, certify(x, "a001", who))
    status = in_python() if "--python" in sys.argv else x.run("status", "--config=a001/config.toml")
    return not status[0], f"revoke: {said}; the area's key: {str(status)[:150]}"


main(check)
