"""A stuck meter sends the same row before each of 12 gates. In the control its last digit changes each time."""

from harness import CONTROL, Stuck, main, until
from harness.feeder import Feeder


def check():
    exchange = Feeder()
    refused = lambda: exchange.status("area")["refused"]
    for cycle in range(1, 13):
        exchange.flexgate("admin", "close", cycle, "--timeout", 2, check=False)
        has_passed = lambda: (it := exchange.outputs("area", cycle, 0.1)) and it["schedule_id"]
        if not (exchange.outputs("scheduler", cycle, 15) and until(has_passed, 15)):
            raise Stuck(f"no schedule passed in cycle {cycle}")
        status, said = exchange.put_reading(0.01 + CONTROL * cycle * 1e-6)
        if status == 422 or until(refused, 0.5):
            return True, f"it is refused after {cycle} periods: {said} {refused()}"
        if not until(lambda: exchange.saved().get("cycle") == cycle + 1, 10):
            return True, f"there is no summary after {cycle} periods"
    told = exchange.flexgate("status", check=False).stdout
    return False, (
        f"a reading is still the fallback 12 periods later, with refused {refused()} and warnings {exchange.status('area')['warnings']}. "
        f"`flexgate status` {'mentions' if 'meter' in told else 'does not mention'} the meter"
    )


main(check)
