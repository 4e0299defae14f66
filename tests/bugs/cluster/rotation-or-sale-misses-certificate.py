"""K8 and K16: a rotation ends every other certificate of an area, and so does a sale.

Another copy of the authority's folder issues one on a clock that is just over a day fast. The area's is then rotated.
With --sale that clock is an hour fast, and the area is sold. With --refused it is an hour fast too, and the registry has
refused a revocation from there. With --unanswered it was down for that.
With --control it is right, and nothing is revoked from there.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import CONTROL, FLEXGATE, TOP, Failed, Stuck, main, shims
from harness.api import Caller
from harness.hand import Hand
from harness.keyring_steps import DAY_S, certify
from harness.upkeep import Upkeep

IDENTITY, WAIT_S = "area:a001", 30


def check():
    x = Upkeep(with_ties=False)
    ahead = 3600 if {"--sale", "--refused"} & {*sys.argv} else DAY_S + WAIT_S
    x.configure("stray", "", IDENTITY)
    shutil.copytree(TOP / "ca", TOP / "other-ca")
    shims.shift_clock(x, "laptop", 0 if CONTROL else ahead)

    def on_laptop(verb, *options):
        words = [FLEXGATE, "admin", verb, IDENTITY, "--ca=other-ca", *options]
        environment = os.environ | x.environment["laptop"]
        subprocess.run(words, cwd=TOP, env=environment, check=verb == "issue")

    if "--refused" in sys.argv and not CONTROL:
        on_laptop("revoke", "--note=stolen")
    if "--unanswered" in sys.argv and not CONTROL:
        kept = certify(x, "a001", IDENTITY)
        x.stop(*x.members)
        on_laptop("revoke", "--note=rotated", f"--keep={kept}")
        x.start(*x.members)
        x.healthy(*x.members)
    on_laptop("issue", "--keys=stray/keys")
    valid_from = time.time() + ahead - DAY_S
    if "--sale" in sys.argv:
        x.flexgate("admin", "retire", "a001", "--note=sold")
        file = TOP / "a001/application.toml"
        file.write_text(file.read_text().replace("op01", "buyer"))
        x.flexgate("admin", "enrol", file, "--operator=buyer")
        certify(x, "a001", IDENTITY)
    else:
        new = certify(x, "a001", IDENTITY)
        x.flexgate("admin", "revoke", IDENTITY, "--ca=ca", "--keep", new, "--note=rotated")
    x.flexgate("admin", "release", "a001", "--note=it has its certificate")
    time.sleep(max(0, valid_from + 2 - time.time()))
    area = Hand(x, "a001").start()
    area.client = Caller(x, "stray")
    try:
        area.start()
    except Failed as error:
        if error.code.name != "PERMISSION_DENIED":
            raise Stuck(error) from error
        return True, f"the other key gets {error}"
    return False, "the other key still acts as the area"


main(check)
