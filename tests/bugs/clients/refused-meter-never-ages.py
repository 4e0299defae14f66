"""A7, A8: refused meter files keep the last good reading alive past `max_age.meter_s`."""

from lib import *

MAX_AGE_S = 5


def check():
    exchange = Exchange()
    area, port, token = exchange.real_area(f"max_age.meter_s = {MAX_AGE_S}")
    folder = exchange.top / area / "input"

    def deliver(mw):
        (folder / ".draft").write_text(f"time,p_mw,q_mvar\n{iso(int(time.time()))},{mw},0.5\n")
        (folder / ".draft").rename(folder / "meter.csv")

    deliver(2.2)
    expect("the good reading", lambda: exchange.view(area).status.fallback.p_mw == 2.2)
    expect("a summary", lambda: exchange.view(area).status.basis.HasField("summary"))
    began = time.monotonic()
    while time.monotonic() - began < 4 * MAX_AGE_S:
        deliver(
            "n/a" if CONTROL else 3500
        )  # Both are refused: the first as no number, the second as kW.
        time.sleep(1)
    own, status = json.loads(http(port, "/status", token)[1]), exchange.view(area).status
    if "meter.csv" not in own["refused"]:
        raise Stuck("the bad readings were not refused")
    print(
        "refused:",
        own["refused"],
        "| the registry's alarms and findings:",
        dict(status.alarms),
        list(status.findings),
    )
    has_summary = status.basis.HasField("summary")
    return not has_summary, (
        f"{4 * MAX_AGE_S} s after the last good reading, with a limit of {MAX_AGE_S} s, "
        f"the area has {'a current' if has_summary else 'no'} summary and a fallback of {status.fallback.p_mw} MW"
    )


main(check)
