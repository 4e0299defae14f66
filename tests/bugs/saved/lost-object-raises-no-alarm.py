"""A read finds that no store has a sound copy of moved history, and no alarm follows.

The cluster has one bucket, with `store_is_replicated`. One bundle goes from it.
--control: the bundle stays.
"""

import json
import re

from harness.api import Failed, calls
from harness.old_history import Bucket, alarms, play, set_stores
from harness.processes import http
from harness.script import CONTROL, main, say
from harness.study import Study
from harness.waiting import until

PATIENCE_S = 45  # The stores are looked at every 10 s.


def check():
    bucket = Bucket()
    study = Study(2, prepare=lambda it: set_stores(it, [bucket]))
    play(study, 14)
    if not CONTROL:
        del bucket.objects[[it for it in bucket.objects if it.startswith("bundles/")][2]]

    def unreadable():
        failures = {}
        for replica in study.members:
            for cycle in study.schedules:
                try:
                    study.admin.at(replica, "ReadSchedule", calls.ReadScheduleRequest(cycle=cycle))
                except Failed as failed:
                    failures[replica, cycle] = str(failed)
        return failures

    if not (failures := unreadable()):
        return True, "every schedule can be read"
    say(failures)
    raised = until(lambda: unreadable() and alarms(study), PATIENCE_S, 1)
    play(study, 2)
    metrics = http(study.metrics[study.leader()], "/metrics")[1]
    say(re.findall(r"^flexgate_registry_(?:store_alarms|payloads_lost) \d+", metrics, re.M))
    shown = json.loads(study.flexgate("status", "--json").stdout)["store_alarms"]
    if raised and any("no store has a sound copy" in it for it in shown):
        return True, f"the loss has its alarm: {shown}"
    cycles = sorted({cycle for _, cycle in failures})
    return False, (
        f"all replicas have failed to read cycle {cycles} for {PATIENCE_S} s, since its bundle is in no"
        f" store, and `status` has the alarms {shown}"
    )


main(check)
