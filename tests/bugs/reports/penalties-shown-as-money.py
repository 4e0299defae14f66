"""An overloaded schedule's page gives Cost and Saved in currency, though they are mostly penalties.

It must leave the penalties out, or show how large they are. The control's line is strong enough. Needs Playwright and Chromium.
"""

import re

from harness import CONTROL, main
from harness.screens import Console, Exchange, grid


def numbers(text):
    return [float(it.replace(",", "")) for it in re.findall(r"-?\d[\d,]*(?:\.\d+)?", text)]


def check():
    x = Exchange({"transmission.m": grid([30], [(1, 2, 100 if CONTROL else 24.5, 0)])})
    text = Console(x).show("schedule?cycle=1", "Schedule for cycle 1")
    cost, saved = (
        numbers(re.search(rf"^{name}\b.*\n+(.*)", text, re.M)[1])[0] for name in ("Cost", "Saved")
    )
    generation = 40 * sum(x.schedule["generators"][0]["p_mw"]) / 4
    # The area can move by 2 MW at most, at 30 a MWh.
    is_money = cost <= generation + 2 * 24 * 30 + 1 and saved <= 2 * 24 * 40
    penalty = x.schedule["costs"]["penalty"]
    is_named = "penalt" in text.lower()
    is_stated = is_named and any(abs(it - penalty) <= 1 for it in numbers(text))
    return is_money or is_stated, (
        f"the day's generation costs {generation:,.0f}, and schedule.json has a penalty of {penalty:,.0f}. "
        f"The page shows Cost {cost:,.0f} and Saved {saved:,.0f}, and {'names a' if is_named else 'names no'} penalty"
    )


main(check)
