"""B4, B11. `u`'s standby and replica 3 are paused or down while `u` reports a switch. `u` and replicas 1 and 2 are then lost,
and replica 3 is overridden. The standby confirms the old feeder. --control: replica 3 has the switch.
--restarted: the standby is stopped and started, not paused. In the end the tie is reported anew, as its message advises.
"""

import time
from signal import SIGCONT, SIGSTOP
from sys import argv

from harness import CONTROL, main, records, say, until
from harness.tied import Tied


def check():
    x = Tied()
    x.start_with_spare()
    time.sleep(3)
    x.stop("spare") if "--restarted" in argv else x.send("spare", SIGSTOP)
    time.sleep(8)  # Or the switch may wait in its socket.
    if not CONTROL:
        x.stop(3)
        x.leader()
    x.take_hydro("u")
    x.stop(1, 2, 3, "u")
    x.start_areas("spare") if "--restarted" in argv else x.send("spare", SIGCONT)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "flooded")
    x.leader()
    x.expect("the takeover", lambda: x.view("u").status.incarnation > 1)
    time.sleep(8)
    cycle = x.gate()
    until(lambda: x.results("t").get(cycle), 30)  # It waits so long for its neighbour.
    verdict = records.Verdict.Name(
        x.expect("the result", lambda: x.results("t").get(cycle)).verdict
    )
    if until(lambda: x.load("now.csv") > 1.02, 5):
        return False, f"{verdict}; line at {x.load('now.csv'):.0%}"
    if verdict == "VERDICT_PASSED" and x.view("t").ties["hydro"].feeder != "u":
        return False, "it passed on the old feeder"
    say(verdict, x.health("spare"))
    x.take_hydro("u", "spare")
    x.wait_for_summaries()
    return x.judge_next_gate()


main(check)
