"""`admin skip --advance` takes any count, and nothing brings the cycles back. The largest one crashes the areas, at every start."""

import time

from harness import CONTROL, main, say, unix
from harness.deployed import Deployed

LAST_SECOND = 253402207200


def check():
    it = Deployed()
    it.feed()
    it.start("a001")
    it.wait_for_summaries("a001")
    dead = lambda: [who for who, process in it.running.items() if process.poll() is not None]
    advance = 4 if CONTROL else int(LAST_SECOND - unix(it.cycle().start)) // 900
    if it.run("admin", "skip", it.close(), "--advance", advance, "--note", "mistyped")[0]:
        return True, "the skip was refused"
    start = it.cycle().start
    time.sleep(4)
    say(f"the open cycle starts at {start}, and these have ended: {dead()}")
    for _ in range(2):
        it.start(*dead())
        time.sleep(4)
    return (
        not dead(),
        f"the open cycle starts at {start}, and after two restarts these have ended: {dead()}",
    )


main(check)
