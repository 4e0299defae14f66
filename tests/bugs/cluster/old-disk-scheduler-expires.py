"""K6: a scheduler or an area with no standby renews its own certificate, after a return on an old disk too.

Each renews, and is then restored from an image of just before. The certificates are near their end, to save time.
With `--control` the image is of just after. The known issue names only a pair.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.keyring_steps import DAY_S, certify, key_of
from harness.upkeep import Upkeep

HOLDERS, LEFT_S = {"a001": "area:a001", "scheduler-1": "scheduler:scheduler-1"}, 55


def check():
    x = Upkeep(with_ties=False)
    x.feed()
    for who, identity in HOLDERS.items():
        certify(x, who, identity, 365 - LEFT_S / DAY_S)
        shutil.copytree(TOP / who, TOP / f"image-{who}")
    first, end = {it: key_of(x, it) for it in HOLDERS}, time.time() + LEFT_S
    x.go_live()
    x.expect("the renewals", lambda: all(key_of(x, it) != first[it] for it in HOLDERS))
    time.sleep(5)
    x.play_cycle()
    x.stop(*HOLDERS)
    for who in [] if CONTROL else HOLDERS:
        shutil.rmtree(TOP / who)
        shutil.copytree(TOP / f"image-{who}", TOP / who)
    x.start(*HOLDERS)
    assert end - time.time() > 30
    time.sleep(end + 8 - time.time())
    shut = [it for it in HOLDERS if x.run("status", f"--config={it}/config.toml")[0]]
    said = [it for it in x.log("scheduler-1").splitlines() if "not been renewed" in it]
    return not shut, f"shut out: {shut}; {said[:1]}"


main(check)
