"""An operator audits a schedule with the new program, in the folder of an area that still runs on 0.3.0.

The replicas are upgraded and rotated, and the area's certificate is 200 days old. The area must go on working.
It needs $OLD_FLEXGATE. --control runs no audit.
"""

import time

from harness import CONTROL, main, say, until
from harness.keyring_steps import certify, key_of, rotate_replicas
from harness.releases import Aged

AREA, OTHER = "a001", "a002"


def check():
    c = Aged(with_ties=False)
    certify(c, AREA, f"area:{AREA}", 200)
    c.go_live()
    c.play_cycle()
    c.upgrade_northmark()
    c.restart(OTHER)
    rotate_replicas(c)
    for _ in range(
        5
    ):  # On a busy machine, a reading may withdraw the summary just before the gate.
        cycle, schedule = c.play_cycle()
        if c.admin.setpoints(AREA, cycle).basis.HasField("summary"):
            break
    proof = c.folder(AREA) / f"archive/cycle-{cycle}.proof"
    c.expect("the archived proof", proof.exists)

    key = key_of(c, AREA)
    if not CONTROL:
        c.run("audit", schedule, "--config", f"{AREA}/config.toml", "--proof", proof)
    say("the area's key", "is as it was" if key_of(c, AREA) == key else "has been replaced")
    time.sleep(1)
    c.play_cycle(OTHER)
    c.feed()
    if until(lambda: c.has_summary(AREA) and cycle + 1 in c.results(AREA), 30):
        return True, "the area of 0.3.0 reports its result, and saves its next summary"
    c.stop(AREA)
    c.launch(AREA, c.old)
    mended = until(lambda: c.has_summary(AREA), 20)
    return False, (
        "after the audit, the area of 0.3.0 neither reports nor saves a summary"
        f"{'' if mended else ', nor does it after a restart'}: {c.log(AREA).splitlines()[-1]}"
    )


main(check)
