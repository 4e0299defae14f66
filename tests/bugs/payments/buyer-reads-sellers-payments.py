"""An operator gets only its own areas' statements, for the time in which it ran them.

An area is handed to another operator, as the manual says. The buyer then asks for the earlier periods with the area's new certificate.
With `--control` it asks with its operator's certificate.
"""

import tomllib

from harness import CONTROL, PERIOD_S, calls, iso, main
from harness.api import Caller
from harness.books import copy_inputs
from harness.upkeep import Upkeep


def check():
    x = Upkeep(with_ties=False)
    x.go_live()
    x.play_cycle()
    x.play_cycle()
    x.flexgate("admin", "retire", "a001", "--note", "sold")
    x.stop("a001")
    settings = copy_inputs(x, "a001") / "area.toml"
    seller = tomllib.loads(settings.read_text())["operator"]
    settings.write_text(settings.read_text().replace(f'"{seller}"', '"buyer"'))
    x.flexgate("admin", "apply", settings.parent, "--base=2,0.5", "--out", "application.toml")
    x.flexgate("admin", "enrol", "application.toml", "--operator", "buyer")
    x.issue("buyer", "operator:buyer" if CONTROL else "area:a001")
    x.flexgate("admin", "release", "a001", "--note", "handed over")
    request = calls.ReadStatementRequest(
        since=iso(x.first_start), until=iso(x.first_start + 2 * PERIOD_S)
    )
    lines = Caller(x, "buyer").call("ReadStatement", request).lines
    return (
        not lines,
        f"the buyer reads {[(it.operator, it.cycle, it.price_per_mwh) for it in lines]} (operator, cycle, price)",
    )


main(check)
