"""docs/standby.md: "A machine that returns becomes the standby, on an old or empty disk too."

Both copies renew a certificate that is near its end. The standby's disk is then restored from before that.
With `--control` it is restored from just after. 0.4.0 holds either way.
"""

import shutil
import time

from harness import CONTROL, TOP, free_port, http, main, say, until
from harness.keyring_steps import DAY_S, certify, key_of, pair
from harness.upkeep import Upkeep

LEFT_S = 75


def check():
    x = Upkeep(with_ties=False)
    certify(x, "a001", "area:a001", 365 - LEFT_S / DAY_S)
    first, end = key_of(x, "a001"), time.time() + LEFT_S
    x.feed()
    shutil.copytree(TOP / "a001", TOP / "spare")
    pair("a001", "spare")
    config, x.metrics["spare"] = TOP / "spare/config.toml", free_port()
    config.write_text(f'metrics = "127.0.0.1:{x.metrics["spare"]}"\n{config.read_text()}')
    shutil.copytree(TOP / "spare", TOP / "image")
    x.go_live()
    x.await_summaries()
    x.start("spare")
    x.expect("the renewals", lambda: first not in (key_of(x, "a001"), key_of(x, "spare")))
    time.sleep(5)
    x.stop("spare")
    if not CONTROL:
        shutil.rmtree(TOP / "spare")
        shutil.copytree(TOP / "image", TOP / "spare")
    x.start("spare")
    time.sleep(max(0, end - 5 - time.time()))
    lines = (it for n in x.members for it in http(x.metrics[n], "/metrics")[1].splitlines())
    ending = [it for it in lines if it.startswith("flexgate_registry_certificates_ending")]
    say("5 s before the end, the standby's health is", x.health("spare"), ending)
    time.sleep(8)
    before = x.status_of("a001").incarnation
    x.stop("a001")
    if until(lambda: x.status_of("a001").incarnation > before, 30):
        return True, "the standby takes over"
    return False, f"the standby doesn't take over: {x.log('spare').splitlines()[-5:]}"


main(check)
