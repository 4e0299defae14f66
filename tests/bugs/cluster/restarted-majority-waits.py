"""A replica's crash costs an election, and the exchange goes on while a majority runs.

One replica of three is dead. Another crashes, and is started again at once on its own disk, as its service manager does.
With `--control` it is paused for as long instead.
"""

import signal
import time

from harness import CONTROL, main, until
from harness.upkeep import Upkeep


def check():
    x = Upkeep()
    x.go_live()
    x.stop(3)
    x.leader()
    x.play_cycle()
    follower = 3 - x.leader()
    x.send(follower, signal.SIGSTOP) if CONTROL else x.stop(follower)
    time.sleep(2)
    x.send(follower, signal.SIGCONT) if CONTROL else x.start(follower)
    if until(x.overview, 60):
        return True, f"cycle {x.play_cycle()[0]} was published"
    return (
        False,
        f"two of three run on sound disks, and nothing was served for 60 s: {x.log(follower).splitlines()[-1]}",
    )


main(check)
