"""An area in which the referee holds one exchange across the band gets a summary.

Only a Q(P) curve that falls, rises and falls can make up a steep Q(U) plant's swing. With `--control` a battery has free Q.
"""

from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import run

BUSES = "".join(f"{it} {3 if it == 1 else 1} 0 0 0 0 1 1 0 20 1 1.1 0.9;" for it in range(1, 5))
NETWORK = f"""mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [{BUSES}]; mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [
1 2 0.0314418 0.0385434 0.01402 2.0976 0 0 0 0 1 -360 360;
2 3 0.0145098 0.0168114 0.02208 1.5984 0 0 0 0 1 -360 360;
2 4 0.0305714 0.0253083 0.01951 1.4548 0 0 0 0 1 -360 360;
4 3 0.0373879 0.0401142 0 1.07 0 0 0 0 1 -360 360;
1 3 0.0425791 0.0332713 0.00088 2.1069 0 0 0 0 1 -360 360;
3 4 0.0280967 0.0409218 0.01033 1.2619 0 0 0 0 1 -360 360;
];
"""
DEVICES = f"""id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,profile,q_of_p,q_of_u
village,2,load,0.25581,0.07049,,,,load,,
park,4,solar,1.14498,,1.24149,,,east,,0.9623:0.384 0.9723:0 1.0278:0 1.0378:-0.384
field,4,solar,1.92271,,2.15321,,,west,0.1923:0 0.5768:-0.2052 1.1536:0.1104 1.7304:-0.3485,
{"store,2,battery,0.2,0.5,,10,0.5,,," if CONTROL else ""}
"""
PROFILES = "time,load,east,west\n2027-06-01T12:00:00Z,0.454,0.925,0.876\n"


def check():
    area = stored.area("area", DEVICES, network=NETWORK)
    settings = area / "area.toml"
    settings.write_text(settings.read_text().replace("0.99, 1.01", "1.0135, 1.0175"))
    (area / "profiles.csv").write_text(PROFILES)
    code, said = run("summarize", area, "--out", area / "summary", "--periods", 1)
    return code == 0, said


main(check)
