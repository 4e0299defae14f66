"""CHANGELOG, upgrading from 0.4.0: the exchange goes on between steps 2 and 3. K6: clients renew by themselves.

Step 2 has updated the administrator's program. Before step 3, the replicas' certificates are rotated by
docs/operations.md, and then an area's and the scheduler's fall due. 0.4.0 may put their renewals off until step 3.
--control: 0.4.0 signs the rotation.
"""

import time

from harness import CONTROL, FLEXGATE, main, processes, say, until
from harness.keyring_steps import certify, key_of, rotate_replicas
from harness.last_release import last_release
from harness.upkeep import Upkeep

HOLDERS = {"a001": "area:a001", "scheduler-1": "scheduler:scheduler-1"}


class Old(Upkeep):
    is_upgraded = False

    def launch(self, who):
        super().launch(who, program=(FLEXGATE if self.is_upgraded else last_release(),))


def check():
    processes.FLEXGATE = last_release()
    x = Old(with_ties=False)
    x.go_live()
    x.play_cycle()
    processes.FLEXGATE = last_release() if CONTROL else FLEXGATE
    rotate_replicas(x)
    processes.FLEXGATE = FLEXGATE
    x.play_cycle()
    x.stop(*HOLDERS)
    for who, identity in HOLDERS.items():
        certify(x, who, identity, 183)
    first = {it: key_of(x, it) for it in HOLDERS}
    x.start(*HOLDERS)
    has_renewed = lambda it: key_of(x, it) != first[it]
    has_tried = lambda it: has_renewed(it) or "can renew others" in x.log(it)
    x.expect("their tries", lambda: all(map(has_tried, HOLDERS)))
    time.sleep(10)
    cycle = x.close()
    time.sleep(15)
    say(x.log("scheduler-1")[-500:])
    ask = lambda it: x.run("status", f"--config={it}/config.toml", "--timeout=3")[0]
    shut, is_published = list(filter(ask, HOLDERS)), bool(x.ended(cycle))
    if shut or not is_published:
        return False, f"shut out: {shut}; the gate got a schedule: {is_published}"
    x.stop_all()
    x.is_upgraded = True
    x.start(*x.members, *HOLDERS)
    are_renewed = until(lambda: all(map(has_renewed, HOLDERS)), 90)
    shut = list(filter(ask, HOLDERS))
    return bool(are_renewed) and not shut, f"after step 3, renewed: {are_renewed}; shut out: {shut}"


main(check)
