"""A scheduler's metrics "of the last schedule" are of the last one that it published itself.

The active scheduler publishes a sound schedule, and is paused over the next gate, whose schedule is overloaded.
It then follows that schedule and writes its files, but reports no violation. In the control it is not paused.
"""

import signal

from harness import CONTROL, Cluster, http, main, rows_in, until


class Watched(Cluster):
    def settings(self, name):
        return self.listeners(name) + (
            "standby_waits = true\n" if name.startswith("scheduler") else ""
        )

    def figures(self, name):
        lines = [
            it.split()
            for it in http(self.metrics[name], "/metrics")[1].splitlines()
            if it[0] != "#"
        ]
        return {it[0].removeprefix("flexgate_scheduler_"): float(it[1]) for it in lines}


def check():
    x = Watched(areas=1, with_ties=False)
    x.go_live()
    x.gate()
    first = x.expect(
        "a publisher",
        lambda: next((it for it in x.schedulers if x.figures(it)["published_total"]), None),
    )
    profile = rows_in(x.held(first, "profiles.csv"))
    text = "time,load\n" + "".join(f"{it['time']},{float(it['load']) * 4:.4f}\n" for it in profile)
    assert x.put(first, "profiles.csv", text, 20)[0] == 200
    x.feed()
    x.wait_for_summaries()
    if not CONTROL:
        x.send(first, signal.SIGSTOP)
    cycle = x.gate()
    x.send(first, signal.SIGCONT)
    x.expect("its files of the new schedule", lambda: x.outputs(first, cycle, 1))
    alarms = list(x.ended(cycle).schedule.alarms)
    assert alarms, "the second schedule has no violation"
    holds = until(
        lambda: x.figures(first)["cycle"] == cycle and x.figures(first)["overload_mw"] > 0, 15
    )
    shown = {
        key: x.figures(first)[key] for key in ("active", "cycle", "overload_mw", "unserved_mw")
    }
    return bool(
        holds
    ), f"the last schedule is cycle {cycle}'s, with {alarms[:1]}, and {first} shows {shown}"


main(check)
