"""An area on fallback is scheduled at its exchange as last metered.

An area reads 0.4 MW. It is revoked, and an application from when it drew 1 MW is enrolled again.
With --control it is only held.
"""

from harness import CONTROL, main
from harness.books import Paid


def check():
    site = Paid()
    site.flexgate("admin", "apply", "area/input", "--base", "1,0", "--out", "old.toml")
    site.pass_gate(0)
    site.go_to(0, 5)
    site.send_rows([(site.at(0, 5), 0.4, 0)])
    order = ("hold", "t") if CONTROL else ("revoke", "area:t", "--ca", "ca")
    site.flexgate("admin", *order, "--note", "a disk was lost")
    site.flexgate("admin", "enrol", "old.toml", "--operator", "op")
    fallback = site.view("t").status.fallback.p_mw
    return abs(fallback - 0.4) < 1e-6, f"it last read 0.4 MW, and its fallback is {fallback} MW"


main(check)
