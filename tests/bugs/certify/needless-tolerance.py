"""`tolerance_mva` may appear only in a period too rigid to hold an exchange across the band. An area with no band has no such period.

The area is a generated city mesh with only its loads and solar plants, at night. The control keeps its stores.
"""

import re

from harness import CONTROL, TOP, main
from harness.summaries import Summary, generated, must


def check():
    area = generated(TOP, "--areas", 380, "--seed", 1, name="a125")
    devices, settings = area / "devices.csv", area / "area.toml"
    if not CONTROL:
        devices.write_text(
            "".join(
                line for line in devices.open() if line.split(",")[2] in ("kind", "load", "solar")
            )
        )

    def declared(*more):
        must(
            "summarize",
            area,
            "--out",
            TOP / "summary",
            "--periods",
            4,
            "--start",
            "2027-06-01T22:00:00Z",
            "--threads",
            1,
            *more,
        )
        return 1000 * Summary(TOP / "summary").tolerance.max()

    full, coarse = declared(), declared("--coarse")
    settings.write_text(re.sub(r"(interface|supply)_voltage_pu.*\n", "", settings.read_text()))
    bare = max(declared(), declared("--coarse"))
    return (
        not (bare > 0 or (coarse > 0 and full == 0)),
        f"with no band it declares {bare:.1f} kVA. With its band, the full summary declares {full:.1f} and the coarse one {coarse:.1f}",
    )


main(check)
