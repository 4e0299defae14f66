"""An area saves its summary, and is then paused across two gates. Is the named summary archived?"""

import signal
import time

from lib import CONTROL, Exchange, Stuck, expect, main, say


def trial():
    x = Exchange()
    x.go_live()
    x.cycle()
    x.feed()
    time.sleep(0.5)
    x.await_summaries()
    x.send(signal.SIGSTOP, "a001")
    cycle, schedule = x.gate()
    basis = x.admin.setpoints("a001", cycle).basis
    if not basis.HasField("summary"):
        raise Stuck("the schedule doesn't name a001's summary")
    say(f"schedule {cycle} names version {basis.summary.version} of a001")
    if not CONTROL:
        x.cycle("a002")
    x.send(signal.SIGCONT, "a001")
    expect("a001 to report", lambda: x.status_of("a001").results_owed == 0)
    x.cycle()
    x.cycle()
    say("archive:", sorted(it.name for it in (x.top / "a001/archive").glob("*.proof")))
    say("state/proofs:", [it.name[:28] for it in (x.top / "a001/state/proofs").glob("*")])
    code, text = x.run(
        "audit",
        schedule,
        "--config",
        "a001/config.toml",
        "--proof",
        f"a001/archive/cycle-{cycle}.proof",
        quiet=False,
    )
    if code == 0:
        return True, "the named summary is archived, and is proved again"
    return (
        False,
        f"schedule {cycle} names a summary of a001 that was never archived, and whose proof has been deleted",
    )


main(trial)
