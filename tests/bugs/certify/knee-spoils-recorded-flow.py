"""`check` confirms the fresh summary of an area whose plant's voltage stands right at a knee of its Q(U) curve.

The wind rises slowly through that point. With `--control` it stays short of it.
"""

from harness import CONTROL, iso, main
from harness import stored_day as stored
from harness.summaries import must, run

NETWORK = """mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 0.06993 0.14505 0 3 0 0 0 0 1 -360 360];
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,q_of_u
farm,2,wind,0.4,,,,wind,0.9796:0.1885 0.9918:0 1.0082:0 1.0204:-0.1885
store,1,battery,0.3,0.3,50,0.5,,
"""
WINDS = [(0.05 if CONTROL else 0.2) + it / 960 for it in range(96)]


def check():
    area = stored.area("area", DEVICES, network=NETWORK)
    settings = area / "area.toml"
    settings.write_text(settings.read_text().replace("0.99, 1.01", "1.0019, 1.0119"))
    rows = (f"{iso(1811808000 + 900 * n)},{it:.5f}\n" for n, it in enumerate(WINDS))
    (area / "profiles.csv").write_text("time,wind\n" + "".join(rows))
    must("summarize", area, "--out", area / "summary", "--threads", 1)
    code, said = run("check", area, "--summary", area / "summary")
    return code == 0, said


main(check)
