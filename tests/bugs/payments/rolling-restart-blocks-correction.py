"""After both machines were restarted in turn within a period, neither copy can correct that period.

The feed goes to every copy that runs, and the registry has all 15 readings. That of minute 12 is wrong.
Its correction goes to both copies 35 minutes after the period. `--control` hands over, but restarts neither.
"""

import signal

from harness import CONTROL, TOP, Stuck, iso, main, unix, until
from harness.twins import COPIES, Twins


def check():
    site = Twins()
    asked = round(site.asked(site.pass_gate(0))[0], 6)

    def send(copies, readings):
        text = "".join(f"{iso(site.at(0, minute))},{mw},0\n" for minute, mw in readings.items())
        for name in copies:
            if (answer := site.put_meter(name, "time,p_mw,q_mvar\n" + text))[0] not in site.TAKEN:
                raise Stuck(f"PUT meter.csv at {name} answered {answer}")
        last = site.at(0, max(readings))
        site.expect("the reading", lambda: unix(site.view("t").status.metered_at) == last)

    for minute in range(1, 16):
        site.go_to(0, minute)
        send(site.running.keys() & COPIES, {minute: 1.9 if minute == 12 else asked})
        if minute == 6:
            site.flexgate("handover", TOP / "area")
        standby = "twin" if minute < 6 else "area"
        if minute in (1, 7) and not CONTROL:
            site.stop(standby, how=signal.SIGTERM)
        if minute in (5, 11) and not CONTROL:
            site.start(standby)
            site.expect("a standby", lambda it=standby: site.health(it)[0] == 200)
    site.go_to(0, 50)
    send(COPIES, {50: 1})
    send(COPIES, {12: asked, 50.01: 1})
    holds = until(lambda: abs(float(site.statement()[0]["metered_mw"]) - asked) < 1e-5, 40, 2)
    line = site.statement()[0]
    return bool(holds), (
        f"both copies answered 200 to the correction, which makes the mean {asked} MW. "
        f"The statement has {line['metered_mw']} MW, and pays {line['payment']}"
    )


main(check)
