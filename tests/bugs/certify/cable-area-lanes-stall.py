"""Small areas whose cables move Q by about 0.1 Mvar across the band keep over 0.7 of the area of `outer`, in every period.

These five of 200 seeds kept 0.26 to 0.65 in some. With `--control` the cables have no charging.
"""

import math
import random

import numpy as np
from harness import CONTROL, TOP, main
from harness.summaries import Summary, must
from scipy.optimize import linprog
from scipy.spatial import ConvexHull, HalfspaceIntersection

SEEDS = [12, 16, 62, 157, 198]


def area(seed):
    own, folder = random.Random(seed), TOP / f"cables-{seed}"
    folder.mkdir()
    count, charging = own.randint(4, 10), own.uniform(1.5, 3.5)
    each = 0 if CONTROL else charging / (count - 1)
    buses = [
        f"{bus} {3 if bus == 1 else 1} 0 0 0 0 1 1 0 20 1 1.07 0.93" for bus in range(1, count + 1)
    ]
    branches = [
        f"{max(1, bus - own.randint(1, 2))} {bus} {own.uniform(0.01, 0.04) / count:.4f} "
        f"{own.uniform(0.01, 0.025) / count:.4f} {each:.3f} 6 0 0 0 0 1 -360 360"
        for bus in range(2, count + 1)
    ]
    (folder / "network.m").write_text(
        f"mpc.version = '2';\nmpc.baseMVA = 1;\nmpc.bus = [{';'.join(buses)}];\n"
        f"mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];\nmpc.branch = [{';'.join(branches)}];\n"
    )
    q = 0.04 * charging * own.uniform(0.5, 1.0 if seed < 100 else 0.65)
    p = q * own.uniform(1, 8)
    (folder / "devices.csv").write_text(
        "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,profile\n"
        f"town,{own.randint(2, count)},load,1.5,0.4,,,,home\n"
        f"roofs,{own.randint(2, count)},solar,1,0.3,,,,sun\n"
        f"store,{own.randint(2, count)},battery,{p:.3f},{q:.3f},{p * own.choice([1, 1, 1.2]):.3f},{2 * p:.3f},0.5,\n"
        + seed
        % 2
        * f"cars,{own.randint(2, count)},charger,{own.uniform(0.2, 1):.2f},,,1,,cars\n"
    )
    rows = (
        f"2027-06-01T{t // 4:02}:{t % 4 * 15:02}:00Z,{0.3 + 0.7 * math.exp(-(((t / 4 - 19) / 2.5) ** 2)):.3f},"
        f"{max(0, 1 - ((t / 4 - 12.5) / 6) ** 2):.3f},0.4\n"
        for t in range(96)
    )
    (folder / "profiles.csv").write_text("time,home,sun,cars\n" + "".join(rows))
    (folder / "area.toml").write_text(
        'id = "c"\noperator = "o"\nnetwork = "network.m"\ninterface_voltage_pu = [1.0, 1.02]\n'
    )
    return folder


def within(normals, bounds):
    """The area of a polygon."""
    sizes = np.hypot(*normals.T)
    normals, bounds, sizes = (it[sizes > 0] for it in (normals, bounds, sizes))
    inside = linprog([0, 0, -1], np.c_[normals, sizes], bounds, bounds=(None, None)).x[:2]
    return ConvexHull(HalfspaceIntersection(np.c_[normals, -bounds], inside).intersections).volume


def kept(period):
    """At full `energy_use`."""
    facets, outer = np.array(period["facets"]), np.array(period["outer"])
    return within(facets[:, :2], facets[:, -1] - facets[:, 2]) / within(outer[:, :2], outer[:, 2])


def check():
    least = []
    for seed in SEEDS:
        must("summarize", area(seed), "--out", TOP / "summary", "--threads", 1)
        least.append(min(map(kept, Summary(TOP / "summary").periods)))
    return min(least) > 0.7, f"their worst periods keep {', '.join(f'{it:.2f}' for it in least)}"


main(check)
