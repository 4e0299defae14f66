"""`floor_profile` bounds a generator as a share of `Pmax`, or the file is refused.

Pumped storage of -300 to 300 MW has a floor of -1, and must take up 100 MW that another plant can't turn down.
With `--control` it has no floor.
"""

from harness import CONTROL, main
from harness.grids import Exchange, branch, bus, case, generator


def check():
    x, plant, store = Exchange(), generator(1, 900, 300), generator(2, 300, 100)
    plant[9], store[9] = 500, -300
    grid = case(
        [bus(1, kind=3), bus(2, 400, 50, 2)], [plant, store], [branch(1, 2, 0.01, 900)], [40, 30]
    )
    profiles = x.profiles(lambda _: 1).replace("\n", ",-1\n").replace("load,-1", "load,pump")
    x.begin({"transmission.m": grid, "profiles.csv": profiles})
    units = f"generator,limit_profile,floor_profile,ramp_mw,response\n2,,{'' if CONTROL else 'pump'},,\n"
    if (answer := x.put("scheduler", "units.csv", units, 20))[0] == 422:
        return True, f"it is refused: {answer[1]}"
    files = x.schedule()
    told = files["generators"][1]["p_mw"][0]
    return (
        told < -90,
        f"PUT answered {answer[0]}; the store is told {told:.1f} MW; the alarms are {files['alarms']}",
    )


main(check)
