"""Replica 5 is replaced by 6, which is slow to start, so `add-replica` gives up. Replica 6 then catches up, and two others fail.

--control repeats `add-replica`.
"""

import json
import re
import time

from harness import CONTROL, Failed, main, say
from harness.study import Study


def check():
    cluster = Study(replicas=5, areas=1, spare=1)
    cluster.stop(5)
    cluster.flexgate("admin", "remove-replica", 5)
    cluster.members = [1, 2, 3, 4, 6]
    cluster.configure_replica(6, cluster.members)
    add = ["admin", "add-replica", 6, f"127.0.0.1:{cluster.ports[6]}", "--timeout", 3]
    cluster.run(*add)
    time.sleep(35)
    cluster.start(6)
    cluster.point_admin(cluster.members)
    cluster.caught_up()
    if CONTROL:
        cluster.flexgate(*add)
    status = cluster.flexgate("status").stdout
    say(status)
    alike = (
        len(re.findall(r"replica \d (?:leads|follows), at entry \d+$", status, re.M)) == 5
        and cluster.health(6, 2)[0] == 200
    )
    if not alike or json.loads(cluster.flexgate("status", "--json").stdout).get("alarms"):
        return True, "the status tells replica 6 from the others"
    cluster.stop(1), cluster.stop(2)
    try:
        cluster.submit_all(each=1)
    except Failed as error:
        return (
            False,
            f"`status` and /health showed five sound replicas, and with two down nothing is saved: {str(error)[:60]}",
        )
    return True, "five sound replicas outlast two failures"


main(check)
