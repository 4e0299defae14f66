"""G7: a takeover makes a summary stale unless the copies have the same inputs. And until publication, a change of
input puts its area on fallback.

The gate closes, and the active machine dies. The standby's link to its replica is slow, so it turns to another, and
is told to wait. It then gets a new forecast. Its other links fail for some seconds, in which its first claim arrives.
The control's slow link loses that claim instead.
"""

import re
import signal
import subprocess
import time

from harness import CONTROL, TOP, main, records, until
from harness.formats import scaled_profiles
from harness.pool import Pool
from harness.pooled import homes, running

AREA = "a001"
# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2


def through_links(pool):
    config = TOP / "m1" / AREA / "config.toml"
    for n in pool.ports:
        config.write_text(config.read_text().replace(pool.address(n), pool.address(n, AREA)))


def sent_to(pool, replica):
    port = pool.links.ports[AREA, replica]
    shown = subprocess.check_output(["ss", "-tinH", f"dport = :{port}"], text=True)
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", shown)))


def check():
    pool, _ = running(machines=2, areas=1, prepare=through_links)
    pool.expect("a summary", lambda: pool.has_summary(AREA))
    # By then the standby has the proof, and no longer gives the other copy a head start.
    time.sleep(12)
    pool.settle()
    active, standby, _ = homes(pool, AREA)
    before = pool.view(AREA).status
    pool.send("scheduler", signal.SIGSTOP)
    cycle = pool.close()

    pool.stop(active)
    died = time.monotonic()
    wait_for = lambda second: time.sleep(max(0, died + second - time.monotonic()))
    wait_for(0.2)
    sent = {n: sent_to(pool, n) for n in pool.ports}
    wait_for(1.5)
    used = max(pool.ports, key=lambda n: sent_to(pool, n) - sent[n])
    pool.links.set([(AREA, used)], **{"out": False} if CONTROL else {"delay": 10})
    wait_for(2.8)
    forecast = scaled_profiles(pool.dated(pool.fleet / "areas" / AREA / "profiles.csv"), 0.5)
    (answer,) = pool.post(pool.pack({AREA: {"profiles.csv": forecast}}), standby)
    wait_for(5.3)
    pool.links.cut([AREA], [n for n in pool.ports if n != used])
    wait_for(14)
    pool.links.heal(reset=True)

    status = lambda: pool.view(AREA).status
    pool.expect("the takeover", lambda: status().incarnation > before.incarnation)
    until(lambda: not status().basis.HasField("summary"), 20)
    pool.send("scheduler", signal.SIGCONT)
    result = pool.expect("a result", lambda: pool.results(AREA).get(cycle))
    basis = pool.admin.setpoints(AREA, cycle).basis
    return not basis.HasField("summary"), (
        f"the forecast got {answer['code']}. The summary from before it was version "
        f"{before.basis.summary.version}, and the schedule, made after the takeover, names "
        f"{basis.summary.version or 'the fallback'}: {records.Verdict.Name(result.verdict)} {result.detail}"
    )


main(check)
