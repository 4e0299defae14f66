"""Step 3 of a restore shuts a stolen key out again, and spares its replacement.

--control has no restore.
"""

import shutil
from signal import SIGTERM

from harness import CONTROL, main
from harness.keyring_steps import certify
from harness.upkeep import Upkeep

WHO, IDENTITY = "scheduler-1", "scheduler:scheduler-1"


def check():
    x = Upkeep(with_ties=False)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    shutil.copytree(x.folder(WHO), x.folder("thief"))
    revoke = "admin", "revoke", IDENTITY, "--ca", "ca", "--note", "stolen"
    x.flexgate(*revoke)
    new = certify(x, WHO, IDENTITY)
    x.go_live()
    x.play_cycle()
    x.stop_all(SIGTERM)
    for n in [] if CONTROL else x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members)
    x.healthy(*x.members)
    x.flexgate(*revoke, "--keep", new)
    served = [it for it in (WHO, "thief") if not x.run("status", f"--config={it}/config.toml")[0]]
    return served == [WHO], f"these are served: {served}"


main(check)
