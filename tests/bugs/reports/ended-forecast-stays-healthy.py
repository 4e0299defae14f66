"""The schedulers' forecast has run out, so the open cycle can't be scheduled. None of the manual's alerts fires.

They fire only once the gate has closed. In the control, the forecast is longer.
"""

import json

from harness import CONTROL, Cluster, http, main, until

ALERTS = "payloads_lost", "store_alarms", "areas_in_alarm", "areas_generous", "certificates_ending"


class Watched(Cluster):
    def settings(self, name):
        return self.listeners(name)

    def alerts(self):
        failing = [f"{who}: {it[1]}" for who in self.running if (it := self.health(who))[0] != 200]
        lines = [
            it.split() for it in http(self.metrics[1], "/metrics")[1].splitlines() if it[0] != "#"
        ]
        return failing + [it[0] for it in lines if it[0].endswith(ALERTS) and float(it[1])]


def check():
    x = Watched(areas=1, with_ties=False)
    for name in x.schedulers:
        lines = (x.folder(name) / "input/profiles.csv").read_text().splitlines(keepends=True)
        x.deliver(name, "profiles.csv", "".join(lines[: 200 if CONTROL else 97]))
    x.go_live()
    x.gate()
    x.feed()
    x.wait_for_summaries()
    early = until(x.alerts, 10 if CONTROL else 70, 1)
    known = json.loads(x.flexgate("status", "--json").stdout)["scheduler_alarms"]
    cycle = x.close()
    if until(lambda: x.ended(cycle), 15):
        return not early, f"cycle {cycle} was published, and the alerts were {early}"
    return (
        bool(early),
        f"cycle {cycle} has no schedule. Before its gate, status said {known}, and the alerts were {early}. After it: {x.alerts()[:1]}",
    )


main(check)
