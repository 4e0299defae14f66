"""An operator's statement covers the areas that it ran at the time, on their own meters.

An area is sold as the manual says. The buyer's first meter.csv, on an empty `state`, has a row for a period from
before the sale. The control leaves that row out.
"""

import shutil

from harness import CONTROL, main
from harness.books import Paid, copy_inputs


def check():
    site = Paid()
    asked = site.asked(site.pass_gate(0))
    site.read()
    site.pass_gate(1)
    site.go_to(1)
    site.send_rows([(site.at(1), *asked)])
    before = site.statement()[0]
    site.flexgate("admin", "retire", "t", "--note", "sold")
    site.wipe("area")
    site.go_to(1, 3)
    settings, copy = site.settings_text.replace('"op"', '"buyer"'), copy_inputs(site, "area")
    site.deliver("area", "area.toml", settings)
    (copy / "area.toml").write_text(settings)
    site.flexgate("admin", "apply", copy, "--base", "1,0", "--out", "new.toml")
    site.flexgate("admin", "enrol", "new.toml", "--operator", "buyer")
    shutil.rmtree(site.folder("area") / "keys")
    site.issue("area", "area:t")
    site.flexgate("admin", "release", "t", "--note", "handed over")
    site.read()
    site.start("area")
    site.wait_for_summary()
    site.send_rows([(site.at(1), 1.1, 0), (site.now(), 1, 0)][CONTROL:])
    after = site.statement()[0]
    told = lambda it: f"{it['metered_mw']} MW, paid {it['payment']} to {it['operator']}"
    return after == before, f"period 0 had {told(before)} at the sale, and now has {told(after)}"


main(check)
