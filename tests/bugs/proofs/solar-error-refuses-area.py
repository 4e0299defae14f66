#!/usr/bin/env python3
"""An area that is safe with its plants turned down to zero must get a summary, whatever solar error it states.

A plant's output is a cap, so one that is capped at 0 can't fall short. The same files with every plant's
p_mw at 0 are certified first, which proves that such dispatches exist. The control states no solar error.
"""

import shutil

from lib import *

CASES = [("strained/wide-band", 0.1), ("strained/long-lv", 0.3), ("areas/tiny", 0.5)]


def copy(name, folder, solar, plants_off):
    shutil.copytree(Path(os.environ["SHARED"]) / name, folder, copy_function=shutil.copyfile)
    folder.chmod(0o755)
    lines = [
        line
        for line in (folder / "area.toml").read_text().splitlines()
        if "forecast_error" not in line
    ]
    (folder / "area.toml").write_text(
        "\n".join(lines + ["forecast_error.load = 0.05", f"forecast_error.solar = {solar}", ""])
    )
    rows = list(csv.DictReader((folder / "devices.csv").open()))
    with (folder / "devices.csv").open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(
            {**row, "p_mw": "0"} if plants_off and row["kind"] in ("solar", "wind") else row
            for row in rows
        )
    return run("summarize", folder, "--out", folder / "summary", "--threads", 2)


def test(folder, is_control):
    judged, refused = 0, 0
    for index, (name, solar) in enumerate(CASES):
        solar = 0.0 if is_control else solar
        if copy(name, folder / f"off{index}", solar, True)[0] != 0:
            continue
        code, text = copy(name, folder / f"on{index}", solar, False)
        print(f"{name}, load error 0.05, solar error {solar}: {text.split('. It is in ')[0][:160]}")
        judged, refused = judged + 1, refused + (code != 0)
    if not judged:
        raise NoVerdict("no area was certified with its plants off")
    return (
        refused > 0,
        f"{refused} of {judged} areas that are certified with their plants at 0 MW got no summary",
    )


main(test)
