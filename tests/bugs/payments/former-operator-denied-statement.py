"""An operator that has handed over its only area can't get the statement of what it is still owed.

`op` runs the area for a paid period. It is then handed to `next`, as docs/operations.md says.
With --control, `op` has another area enrolled too.
"""

import signal

from harness import CONTROL, iso, main, rows
from harness.books import Paid, show
from harness.hand import enrol
from harness.script import TOP


def check():
    site = Paid()
    site.configure("operator", "", "operator:op")
    p_mw, q_mvar = site.asked(site.pass_gate(0))
    site.read()
    site.pass_gate(1)
    site.go_to(1)
    site.send_rows([(site.at(1), p_mw, q_mvar)])
    site.stop("area", how=signal.SIGTERM)
    if CONTROL:
        enrol(site, "other", 1, 0, 10)
    site.flexgate("admin", "retire", "t", "--note", "sold")
    (TOP / "next.toml").write_text((TOP / "t.toml").read_text().replace('"op"', '"next"'))
    site.flexgate("admin", "enrol", "next.toml", "--operator", "next")
    site.flexgate("admin", "release", "t", "--note", "sold")
    lines = site.statement()
    show(lines)
    span = ["--from", iso(site.at(0)), "--until", iso(site.at(2))]
    code, said = site.run("statement", *span, "--out", "own", "--config", "operator/config.toml")
    if code:
        return False, f"Northmark's statement owes op {lines[0]['payment']}, and op is told: {said}"
    same = rows(TOP / "own/statement.csv") == [lines[0], lines[1]]
    return same, f"op's own statement {'matches' if same else 'differs from'} Northmark's"


main(check)
