"""An area that is certified stays so when its ratings rise.

It has one weak ring with Q(U) plants. With `--control` its ratings are 30% lower.
"""

from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import run

LINES = [
    (1, 2, 0.083, 0.040, 1.54),
    (2, 3, 0.004, 0.009, 1.67),
    (3, 4, 0.123, 0.037, 1.44),
    (3, 5, 0.037, 0.021, 1.67),
    (4, 6, 0.070, 0.169, 2.43),
    (5, 7, 0.088, 0.144, 1.15),
    (7, 4, 0.008, 0.005, 1.86),
]
BUSES = "".join(f"{it} {3 if it == 1 else 1} 0 0 0 0 1 1 0 20 1 1.02 0.97;" for it in range(1, 8))
BRANCHES = "".join(
    f"{a} {b} {r} {x} 0 {mva * (0.7 if CONTROL else 1)} 0 0 0 0 1 -360 360;"
    for a, b, r, x, mva in LINES
)
NETWORK = f"""mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [{BUSES}]; mpc.gen = [1 0 0 99 -99 1 1 1 99 -99]; mpc.branch = [{BRANCHES}];
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u
village,3,load,0.13,0.03,,,
hamlet,7,load,0.19,0.05,,,
park,5,solar,0.41,,,,0.9683:0.2795 0.9883:0 1.0082:0 1.0282:-0.2795
field,3,solar,0.19,,,,0.9777:0.0627 0.9877:0 1.0104:0 1.0204:-0.0627
roofs,6,load,-0.05,0,,,0.9645:-0.0359 0.9745:0 1.0080:0 1.0180:0.0359
store,5,battery,0.3,0.2,50,0.5,
"""
ERROR = "forecast_error = { load = 0.05, solar = 0.1 }\n"


def check():
    area = stored.area("area", DEVICES, ERROR, NETWORK)
    settings = area / "area.toml"
    settings.write_text(settings.read_text().replace("0.99, 1.01", "1.001, 1.005"))
    code, said = run("summarize", area, "--out", area / "summary", "--periods", 1)
    return code == 0, said


main(check)
