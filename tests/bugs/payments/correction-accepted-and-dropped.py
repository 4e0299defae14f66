"""A corrected mean gets 200 and is sent to the registry, which drops it without a word.

Period 0's mean is delivered wrong. Its correction has the same date, as docs/area.md says, and comes
in a file that ends with the current reading, just after period 1's mean.
With --control it comes a minute before that mean. A refusal of the file would satisfy this too.
"""

import time

from harness import CONTROL, main
from harness.books import Paid, due, show

IDLE = (1.001002, 0.002)


def check():
    site = Paid()
    right = (site.at(1), *site.asked(site.pass_gate(0)))
    site.pass_gate(1)
    site.go_to(1)
    site.send_rows([(site.at(1), *IDLE)])
    site.read_charge()
    site.pass_gate(2)
    site.go_to(1, 14)
    if CONTROL:
        site.send_rows([right])
        time.sleep(1)
    site.go_to(2)
    site.send_rows([(site.at(2), *IDLE)])
    status, said = site.send_rows([right, (site.at(2), *IDLE)], must=False)
    time.sleep(2)
    lines, refused = site.statement(), site.status("area")["refused"]
    show(lines)
    is_taken = abs(float(lines[0]["metered_mw"]) - right[1]) < 1e-5
    return is_taken or status == 422, (
        f"the correction to {right[1]:.6f} MW, worth {due(lines[0], right[1])}, got {status} {said}, and "
        f"refused is {refused}. The statement has {lines[0]['metered_mw']} MW and {lines[0]['payment']}"
    )


main(check)
