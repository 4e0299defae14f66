"""docs/statements.md: "no retry, restore or wrong clock undoes a correction", and a document that gets 200 counts.

Period 0's mean is corrected after the registry's last backup. That backup is restored by the manual's steps, so the
area's `state` is moved away. Its feed then sends the correction again, under the same name, and gets 200.
With `--control` it sends it under a new number.
"""

import signal
import time

from harness import CONTROL, TOP, Stuck, iso, main, say, until
from harness.books import Paid
from harness.formats import meter_text


def check():
    x = Paid()
    cycle = x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.pass_gate(1)
    x.go_to(1, 2)
    asked = x.asked(cycle)
    paid = lambda: x.statement()[0]["payment"]

    def send(number, at, exchange):
        answer = x.put("area", f"meter@{number}.csv", meter_text(iso(round(at)), *exchange), 20)
        say(f"meter@{number}.csv:", answer)
        time.sleep(1.5)
        return answer

    send(100, x.at(1), (1, 0))
    send(101, x.now(), asked)
    wrong = paid()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    send(102, x.at(1), asked)
    send(103, x.now(), asked)
    if (right := paid()) == wrong:
        raise Stuck("the correction didn't count")

    x.stop_all(how=signal.SIGTERM)
    for n in x.members:
        x.state(n).rename(x.folder(n) / "lost")
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler")
    x.leader()
    for folder in "state", "archive":
        (x.folder("area") / folder).rename(TOP / f"old-{folder}")
    x.start("area")
    x.expect("the area", lambda: x.status("area")["incarnation"])
    x.read_charge()
    send(104, x.now(), asked)
    answer = send(105 if CONTROL else 102, x.at(1), asked)
    # A refusal would tell the feed to use a new number.
    if answer[0] == 409:
        send(105, x.at(1), asked)
    holds = until(lambda: paid() == right, 15, 1)
    return bool(
        holds
    ), f"the correction got {answer}; {right} is due, and the statement pays {paid()}"


main(check)
