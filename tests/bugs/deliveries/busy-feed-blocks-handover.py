"""No fault: a new forecast comes many times a second, and the operator runs `flexgate handover`.

The area must move, with no gap in its outputs. `--control` has no feed.
With `--far` the machines are 300 ms apart, so each forecast is replaced before it has crossed.
Only that is listed, since a quick machine may end a summary between two forecasts.
"""

import itertools
import sys
import threading
import time

from harness import CONTROL, main
from harness.pair import running_on_two_batteries

FAR = "--far" in sys.argv


def check():
    x, gaps, is_over = running_on_two_batteries(), [], threading.Event()
    x.reached, issues = {"a"}, itertools.count(1)
    if FAR:
        x.links.set([("a", "b"), ("b", "a")], delay=0.3)

    def feed():
        while not is_over.wait(0.3 if FAR else 0.05):
            x.load.update(dict.fromkeys(range(2, 130), 1 + 0.001 * next(issues)))
            x.forecast()

    def watch():
        while not is_over.wait(0.02):
            # The plant may have turned to the other machine between two of its readings.
            if not (x.plant.told(0) or x.plant.told(0)):
                gaps.append(x.plant.followed)

    for work in [watch] if CONTROL else [watch, feed]:
        threading.Thread(target=work, daemon=True).start()
    time.sleep(3)
    code, said = x.run("handover", "a", "--patience", "40")
    time.sleep(3)
    is_over.set()
    return code == 0 and x.plant.followed == "b" and not gaps, (
        f"the handover's exit is {code}: {said}; the plant follows {x.plant.followed},"
        f" and found no outputs {gaps.count('a')} times on a and {gaps.count('b')} times on b"
    )


main(check)
