"""An area that is certified stays so when its ratings are taken away.

It has one weak ring with very steep Q(U) plants. With `--control` every branch is rated 0.4 MVA.
"""

from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import run

LINES = [
    (1, 2, 0.016, 0.066),
    (2, 3, 0.010, 0.085),
    (1, 4, 0.020, 0.064),
    (3, 5, 0.016, 0.043),
    (4, 6, 0.083, 0.015),
    (4, 7, 0.077, 0.043),
    (5, 8, 0.085, 0.085),
    (7, 9, 0.054, 0.058),
    (5, 6, 0.029, 0.036),
]
BUSES = "".join(f"{it} {3 if it == 1 else 1} 0 0 0 0 1 1 0 20 1 1.05 0.95;" for it in range(1, 10))
BRANCHES = "".join(f"{a} {b} {r} {x} 0 {0.4 * CONTROL} 0 0 0 0 1 -360 360;" for a, b, r, x in LINES)
NETWORK = f"""mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [{BUSES}]; mpc.gen = [1 0 0 99 -99 1 1 1 99 -99]; mpc.branch = [{BRANCHES}];
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u
village,8,load,0.03,0.008,,,
hamlet,2,load,0.049,0.012,,,
park,8,solar,0.414,,,,0.9669:0.2145 0.9868:0 1.0132:0 1.0331:-0.2145
field,9,solar,0.131,,,,0.9773:0.0959 0.9906:0 1.0094:0 1.0227:-0.0959
farm,5,wind,0.01,,,,0.9807:0.1316 0.9913:0 1.0087:0 1.0193:-0.1316
store,9,battery,0.3,0.277,1,0.5,
"""


def check():
    area = stored.area("area", DEVICES, network=NETWORK)
    settings = area / "area.toml"
    settings.write_text(settings.read_text().replace("0.99, 1.01", "0.9998, 1.0098"))
    code, said = run("summarize", area, "--out", area / "summary", "--periods", 1)
    return code == 0, said


main(check)
