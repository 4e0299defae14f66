"""The synthetic area in `city-mesh.tar.xz` keeps 0.973 of its true region's largest convex part, as it did in 0.3.0.

`--control` runs that release, and needs $OLD_FLEXGATE, the program of 59979ae.
"""

import os
import shutil
from pathlib import Path

from harness import CONTROL, TOP, Stuck, main, summaries


def check():
    if CONTROL:
        if "OLD_FLEXGATE" not in os.environ:
            raise Stuck("set OLD_FLEXGATE to the program of 59979ae")
        summaries.FLEXGATE = os.path.abspath(os.environ["OLD_FLEXGATE"])
    shutil.unpack_archive(Path(__file__).with_name("city-mesh.tar.xz"), TOP)
    area = TOP / "city-mesh"
    judged = summaries.referee(TOP, "coverage", area, "--reference", area / "reference.json")
    kept = round(float(judged["of_convex"]), 3)  # As it was published.
    return kept >= 0.973, f"the worse of two periods keeps {kept} of the largest convex part"


main(check)
