"""K6, and the changelog: clients' "renewals outlast a restore or an old disk". `old-disk-scheduler-expires` is called fixed.

A console renews, and is then restored from an image of just before. Its certificate is near its end, to save time.
--control: the image is of just after.
"""

import shutil
import time

from harness import CONTROL, TOP, free_port, main
from harness.bare import Bare
from harness.keyring_steps import DAY_S, certify, key_of

LEFT_S = 55


def check():
    x = Bare()
    x.configure("console", f'state = "state"\nlisten = "127.0.0.1:{free_port()}"\n', "viewer:desk")
    certify(x, "console", "viewer:desk", 365 - LEFT_S / DAY_S)
    shutil.copytree(TOP / "console", TOP / "image")
    first, end = key_of(x, "console"), time.time() + LEFT_S
    x.start("console")
    x.expect("the renewal", lambda: key_of(x, "console") != first)
    time.sleep(5)
    x.flexgate("status", "--config=console/config.toml")
    x.stop("console")
    if not CONTROL:
        shutil.rmtree(TOP / "console")
        shutil.copytree(TOP / "image", TOP / "console")
    x.start("console")
    assert end - time.time() > 30
    time.sleep(end + 5 - time.time())
    is_shut = bool(x.run("status", "--config=console/config.toml")[0])
    said = [it for it in x.log("console").splitlines() if "not been renewed" in it]
    return not is_shut, f"shut out: {is_shut}; {said[:1]}"


main(check)
