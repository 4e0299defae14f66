"""One area's ill-conditioned set must cost only that area (docs/scheduler.md: "The areas that caused it go on fallback").

Eight areas are behind a line that their plans overload, and that their sets can relieve three times over. A ninth offers a lawful box,
with narrow further columns, and links whose coefficients are far apart in size. The solve ends within seconds, long before it must hurry,
and publishes an overload, with no area on fallback. With --control the ninth has the same columns and no links.
"""

from harness import CONTROL, Failed, main, say
from harness.extremes import FULL_LINE, ODD, Extremes, box, figures, period

RANGES = [
    (37.470328230377554, 37.47034318809073),
    (0, 4.879104866488861e-06),
    (-8827.82578295096, -8827.825673584492),
]
RANGES += [(0, 3411.3240321731296), (-705.145818130066, -701.8331852908806)]
NAMES = ["a", "b", "c", "d_stored_mwh", "e_stored_mwh"]
# Each holds in every period but the first. A term is how many periods back, a column and a coefficient.
LINKS = [
    (
        [(0, 5, 2.6586974831135735e-11), (0, 6, 0.012996584972323276), (0, 3, -7030.322917490641)],
        -9.164487543205817,
    ),
    (
        [(1, 4, -27.33951093160463), (1, 4, 1.5993305484457492), (1, 5, -1.0090179598385812e-05)],
        227229.82663670217,
    ),
    ([(0, 4, -7.300163560737325e-11), (0, 0, -0.378698351900698)], -3.9152323892188328),
    ([(1, 5, -4.6429537888284876e-05), (1, 5, 2.8136698288692637e-08)], 0.0),
]


def check():
    x, facets = Extremes(case=FULL_LINE, deadline_s=120, threads=1), box(2, 14, -3, 3, len(NAMES))
    for column, (low, high) in enumerate(RANGES, 2):
        along = lambda sign: [sign * (it == column) for it in range(2 + len(NAMES))]
        facets += [(*along(1), high), (*along(-1), -low)]
    links = [
        ([(t - back, c, a) for back, c, a in terms], most)
        for terms, most in LINKS
        for t in range(1, 96)
    ]
    try:
        x.submit(ODD, period(facets, more=NAMES), [] if CONTROL else links, price_per_mwh=0)
    except Failed as failed:
        say(failed)
    schedule, took, files = x.play_gate()
    if not schedule:
        return False, "the cycle was skipped"
    return (
        files["costs"]["overload_mw"] < 0.01 and schedule.on_fallback <= 1,
        f"{figures(schedule, took, files)}. It is {files['ending']}",
    )


main(check)
