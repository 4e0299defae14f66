"""docs/operations.md: no process waits on its log.

The replicas, the scheduler and a pool's machines each log into a pipe whose collector hangs. The exchange must then
lose its leader, end a cycle, move an area and withdraw its outputs. Arguments such as `scheduler` or `m` choose the
processes by the start of their logs' paths. With `--control` the collectors go on reading.
"""

import sys

from harness import CONTROL, TOP, Stuck, main
from harness.peers import LogPipe
from harness.pool import Pool
from harness.pooled import homes, running

CHOSEN = tuple(it for it in sys.argv[1:] if not it.startswith("--")) or ("",)
PIPES = {}


class Piped(Pool):
    def launch(self, who, **options):
        log = TOP / f"{who}.log" if who in self.doors else self.folder(who) / "log"
        if who not in PIPES and str(log.relative_to(TOP)).startswith(CHOSEN):
            PIPES[who] = LogPipe(log)
            # A replica or a scheduler has little to say by default.
            self.environment[who] = {"RUST_LOG": "debug,openraft=info"}
        return super().launch(who, **options)


def check():
    pool, follower = running(machines=2, areas=2, kind=Piped, buses="30-40")
    leader = pool.leader()
    for pipe in [] if CONTROL else PIPES.values():
        pipe.stall()

    def restart_leader():
        pool.stop(leader)
        pool.start(leader)

    steps = {
        "the leader's restart": restart_leader,
        "a cycle": pool.cycle_passes,
        "a move": lambda: pool.pool("m1", "--patience=90", "move", "a001", homes(pool, "a001")[1]),
        "a stop": lambda: pool.pool("m1", "--patience=90", "stop", "a001"),
        "its withdrawal": lambda: pool.expect("no rows", lambda: not follower.rows["a001"]),
    }
    for name, step in steps.items():
        try:
            step()
        except Stuck as error:
            return False, f"with {len(PIPES)} logs stalled, it stuck at {name}: {error}"
    return True, f"it went on with {len(PIPES)} logs in pipes"


main(check)
