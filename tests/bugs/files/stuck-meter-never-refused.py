"""A stuck meter sends the same row before each of 12 gates. In the control its last digit changes each time."""

from lib import CONTROL, Exchange, NoVerdict, flexgate, main, small_area, stamp, until


def check(folder, cleanup):
    exchange = Exchange(folder, cleanup, small_area(folder))
    for cycle in range(1, 13):
        if not (exchange.gate() and exchange.followed()):
            raise NoVerdict(f"no schedule passed in cycle {cycle}")
        status, said = exchange.put(
            "area", "meter.csv", f"time,p_mw,q_mvar\n{stamp(0)},{0.01 + CONTROL * cycle * 1e-6},0\n"
        )
        if status == 422 or until(lambda: exchange.status()["refused"], 0.5):
            return [], f"it is refused after {cycle} periods: {said} {exchange.status()['refused']}"
        if not until(lambda: (exchange.status()["saved"] or {}).get("cycle") == cycle + 1, 10):
            return [], f"there is no summary after {cycle} periods"
    now, told = exchange.status(), flexgate("status", cwd=exchange.top)[1]
    return [
        f"a reading from {stamp(0)} is still the fallback for {stamp(12)}, with refused {now['refused']} and warnings {now['warnings']}. "
        f"`flexgate status` {'mentions' if 'meter' in told else 'does not mention'} the meter"
    ], ""


main(check)
