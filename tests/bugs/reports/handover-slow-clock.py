"""The administrator's machine is an hour slow while it hands an area over. The seller's certificate was signed within that hour.

`admin enrol` says that every certificate of the area is now revoked. --control keeps the clock right.
"""

import os
import subprocess

from harness import CONTROL, FLEXGATE, TOP, Failed, main
from harness.hand import Hand
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    c = Linked(replicas=3)
    area, folder = "a001", TOP / "fleet/areas/a001"
    text = (folder / "area.toml").read_text() + "[forecast_error]\nload = 0.02\nsolar = 0.05\n"

    def enrol(operator, environment):
        lines = [
            f'operator = "{operator}"' if it.startswith("operator") else it
            for it in text.splitlines()
        ]
        (folder / "area.toml").write_text("\n".join(lines))
        c.flexgate("admin", "apply", folder, "--base", "2,0.5", "--out", "application.toml")
        command = [FLEXGATE, "admin", "enrol", "application.toml", "--operator", operator]
        return subprocess.run(
            command, cwd=TOP, env=os.environ | environment, capture_output=True, text=True
        )

    enrol("seller", {})
    c.issue(area, f"area:{area}")
    Hand(c, area).start()
    c.flexgate("admin", "retire", area, "--note", "sold")
    shift_clock(c, "admin", 0 if CONTROL else -3600)
    done = enrol("buyer", c.environment["admin"])
    if done.returncode:
        return not CONTROL, f"the handover was refused: {done.stderr.strip()}"
    c.flexgate("admin", "release", area, "--note", "handed over")
    try:
        seller = Hand(c, area).start()
        seller.client.call("Submit", seller.submission())
    except Failed as failed:
        return failed.kind == "denied", f"the seller's key gets {failed}"
    return (
        False,
        f"after `{done.stdout.splitlines()[0]}`, the seller's key started the area and saved a summary",
    )


main(check)
