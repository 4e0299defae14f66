"""`/health` fails while an acknowledged payload is on no replica, until the administrator gives it up.

--control: one replica keeps a sound copy.
"""

from harness.script import CONTROL, main
from harness.study import Study
from harness.waiting import until


def check():
    study = Study(2)
    study.submit_all(2)
    study.gate()
    study.caught_up()
    study.stop_all()
    payload = next(iter(study.summaries.values()))
    for n in list(study.members)[CONTROL:]:
        for pack in study.state(n).rglob("*.pack"):
            pack.write_bytes(pack.read_bytes().replace(payload, bytes(len(payload))))
    study.start(*study.members)
    study.leader()

    def all_say(code):
        return until(lambda: all(study.health(n)[0] == code for n in study.members), 15)

    if CONTROL:
        return all_say(200) and not study.unreadable(), "nothing is lost"
    has_noticed = lambda n: study.ping(n).payloads_lost == 1 and study.ping(n).serving
    study.expect("the loss", lambda: study.unreadable() and all(map(has_noticed, study.members)))
    if not all_say(503):
        return False, "`/health` passes, though an acknowledged summary is on no replica"
    study.stop_all()
    for n in study.members:
        config = study.folder(n) / "config.toml"
        config.write_text("payloads_given_up = 1\n" + config.read_text())
    study.start(*study.members)
    study.leader()
    study.expect("the loss", lambda: study.unreadable() and all(map(has_noticed, study.members)))
    return all_say(200), "`/health` must pass once the payload is given up"


main(check)
