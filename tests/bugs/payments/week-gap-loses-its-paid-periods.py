"""A gap of a week is filled at once, but its first period, the one that is owed anything, is dropped.

The area passes period 0, and its meter's feed then fails for 672 periods. The administrator's calls
end the week's cycles, to save time. A minute after the gap, one file has its 672 means and a current
reading. With --control the gap is an hour shorter.
"""

import time

from harness import CONTROL, calls, main
from harness.books import Paid, due, show

PERIODS = 668 if CONTROL else 672


def check():
    site = Paid()
    asked = site.asked(site.pass_gate(0))
    site.stop("scheduler")
    for cycle in range(2, PERIODS + 2):
        site.ask("Close", calls.CloseRequest(cycle=cycle))
        site.ask("Skip", calls.SkipRequest(cycle=cycle, advance=1, cause="a week passes"))
    site._set_offset(site.offset + site.at(PERIODS, 1) - site.now())
    time.sleep(3)  # The replicas agree on the time anew.
    means = [(site.at(n + 1), *(asked if n == 0 else (1, 0))) for n in range(PERIODS)]
    site.send_rows([*means, (site.at(PERIODS, 1), 1, 0)])
    lines = site.statement()
    show({n: lines[n] for n in range(3)})
    lost = [n for n in range(PERIODS) if not lines[n]["metered_mw"]]
    return not lost, (
        f"the file got 200. Periods {lost} still have no reading, and period 0, "
        f"worth {due(lines[0], asked[0])}, pays {lines[0]['payment']!r}"
    )


main(check)
