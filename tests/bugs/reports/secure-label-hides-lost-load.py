"""A listed outage cuts off a town of 34 MW with no plant. A viewer's page says "Secure", and neither which outage nor how much.

In the control, the town has a second line. Needs Playwright and Chromium.
"""

import re

from harness import CONTROL, main, say
from harness.screens import Console, Exchange, contingencies, grid

SPUR = "town-spur"


def check():
    lines = [(1, 2, 200, 0)] * 2 + [(2, 3, 200, 0)] * (2 if CONTROL else 1)
    listed = contingencies({"main-1": 1, "main-2": 2, SPUR: 3})
    x = Exchange({"transmission.m": grid([20, 34], lines), "contingencies.csv": listed})
    say("schedule.json:", x.schedule["security"], "alarms:", x.schedule["alarms"])
    text = Console(x).show("schedule?cycle=1", "Schedule for cycle 1")
    label = re.search(r".*secure against.*|$", text, re.I)[0]
    if CONTROL:
        return label.startswith(
            "Secure"
        ) and "cut" not in label, f"no outage cuts off any load, and the page says: {label}"
    told = {
        "names the outage": SPUR in text,
        "gives its 34 MW": bool(re.search(r"(?<!\S)34(\.\d+)?(?!\S)", text)),
    }
    return all(told.values()), f'{SPUR} cuts off 34 MW. The page says "{label}" {told}'


main(check)
