"""Two areas on one transmission bus are proved for supplies that don't overlap. Either could be kept,
but both go on fallback.

--control: their supplies overlap.
"""

import json
import re
import subprocess

from harness.script import CONTROL, FLEXGATE, TOP, Stuck, main

SUPPLIES = {"a001": [1.0, 1.02], "a002": [1.015 if CONTROL else 1.025, 1.04]}


def flexgate(*words):
    return subprocess.run([FLEXGATE, *map(str, words)], cwd=TOP, capture_output=True, text=True)


def check():
    flexgate(
        "generate", "--areas", 6, "--buses", 40, "--cycles", 1, "--out", "fleet"
    ).check_returncode()
    for area, supply in SUPPLIES.items():
        file = TOP / "fleet/areas" / area / "area.toml"
        others = re.sub(r"(?m)^supply_voltage_pu.*\n", "", file.read_text())
        file.write_text(f"supply_voltage_pu = {supply}\n{others}")
    file = TOP / "fleet/interfaces.csv"
    buses = dict(line.split(",") for line in file.read_text().splitlines())
    buses["a002"] = buses["a001"]
    file.write_text("".join(f"{area},{bus}\n" for area, bus in buses.items()))

    done = flexgate("drill", "fleet", "--out", "out", "--replicas", 3)
    if not (TOP / "out/final.json").exists():
        raise Stuck(done.stderr[-300:])
    areas = json.loads((TOP / "out/final.json").read_text())["schedules"][0]["areas"]
    dropped = [area for area, part in areas.items() if part["version"] is None]
    return done.returncode == 0 and len(dropped) <= (0 if CONTROL else 1), (
        f"the drill exited {done.returncode}. On fallback: {[(it, areas[it].get('supply')) for it in dropped]}"
    )


main(check)
