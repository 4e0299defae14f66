#!/usr/bin/env python3
"""0.1.0 runs a generated area with rings and a stated forecast error through one gate. This release must `reprove` what it archived.

The control states errors of 0.
"""

import re

from live import *


def test(folder, is_control):
    old = os.path.abspath(shutil.which(os.environ["OLD_FLEXGATE"]))
    area = generated(folder, "--areas", 1, "--seed", 1016, "--mix", "rings", "--buses", "600-620")
    state_error(area, *((0.0, 0.0) if is_control else (0.03, 0.2)))
    settings, forecast = area / "area.toml", area / "profiles.csv"
    settings.write_text(
        re.sub("operator = .*", 'operator = "o"', settings.read_text().replace('"a001"', '"a"'))
    )
    head, *rows = forecast.read_text().splitlines()
    forecast.write_text(
        "\n".join([head] + [stamp(t) + row[row.index(",") :] for t, row in enumerate(rows)]) + "\n"
    )
    batteries = [
        it for it in csv.DictReader((area / "devices.csv").open()) if it["kind"] == "battery"
    ]
    charge = "time,id,mwh\n" + "".join(
        f"{stamp(0)},{it['id']},{float(it['soc']) * float(it['e_mwh'])}\n" for it in batteries
    )
    with Exchange(
        folder / "x", area, {"meter.csv": meter(4 + 2j), "charge.csv": charge}, program=old
    ) as x:
        x.saved()
        x.gate()
        proof = x.archived()
    must("reprove", proof, program=old)
    code, text = run("reprove", proof)
    return (
        code != 0,
        f"0.1.0 proves its archive again, and this release says: {text.splitlines()[-1]}",
    )


main(test)
