"""R20: running clients learn new replicas by themselves, so the exchange goes on after every replica is replaced.

All three are replaced, and a cycle is published. The three freed machines then rehearse a restore with `--rehearsal`,
and are switched off again. There is no fault, and nothing live is restarted. `--control` rehearses on other ports.
"""

import time

from harness import CONTROL, free_port, main, say, until
from harness.old_machines import Exchange


def check():
    c = Exchange(areas=3, with_ties=False, spare=3)
    c.go_live()
    for old in 1, 2, 3:
        c.replace(old, old + 3)
        time.sleep(4)
    c.feed()
    c.wait_for_summaries()
    cycle = c.gate()
    c.expect("every result", lambda: all(c.result(area, cycle) for area in c.areas))

    rehearsal = c.rehearse([free_port() if CONTROL else c.ports[n] for n in (1, 2, 3)])
    time.sleep(80)
    for process in rehearsal:
        process.kill()
    time.sleep(30)

    cycle = c.close()
    ended = until(lambda: c.ended(cycle), 15)
    if ended and all(c.result(area, cycle, 5) for area in c.areas):
        return True, "the live cluster kept its clients"
    c.run("status")
    say("an area:", c.log(c.areas[0]).splitlines()[-1])
    silent = [it for it in c.areas if c.view(it).status.HasField("silent_since")]
    return False, (
        f"30 s after the rehearsal ended, the healthy live cluster hears the schedulers {list(c.ping(c.leader()).schedulers)}, "
        f"areas {silent} are silent, and cycle {cycle} {'lacks results' if ended else 'gets no schedule'}"
    )


main(check)
