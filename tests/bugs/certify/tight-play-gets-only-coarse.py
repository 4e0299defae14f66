"""A day that has a coarse summary is feasible, and must get a full one.

Only a battery's P can hold bus 4 within limits that are narrower than the band. The control takes half as many periods.
"""

from harness import CONTROL, TOP, main
from harness.summaries import must, run

FILES = {
    "area.toml": """id = "a"
operator = "o"
network = "network.m"
interface_voltage_pu = [1.0, 1.06]
""",
    "network.m": """function mpc = a
mpc.version = '2';
mpc.baseMVA = 100.0;
mpc.bus = [
1 3 0 0 0.0 0.0 1 1 0 20 1 1.1 0.9;
2 1 0 0 0.0 0.0 1 1 0 20 1 1.1 0.9;
3 1 0 0 0.0 0.0 1 1 0 20 1 1.08 0.96;
4 1 0 0 0.0 0.0 1 1 0 20 1 1.0498124643747722 1.010187535625228;
5 1 0 0 0.0 0.0 1 1 0 20 1 1.08 0.96;
];
mpc.gen = [
1 0 0 0 0 1.0 100 1 0 0;
];
mpc.branch = [
1 2 0.01 0.01 0.0 40.0 0 0 1.0 0.0 1 -360 360;
2 3 0.24850161433736134 0.001 0.0024294233279801188 5.505946337509091 0 0 0.0 0.0 1 -360 360;
3 4 0.6811407241914844 0.001 0.0006981112645761138 7.486541096750626 0 0 0.0 0.0 1 -360 360;
4 5 0.526364840458099 0.001 0.0036088603188639537 5.908614095356825 0 0 0.0 0.0 1 -360 360;
5 2 0.45829776663764793 0.001 0.0031557868701773176 7.9366119997244855 0 0 0.0 0.0 1 -360 360;
3 5 0.4218354755914573 0.001 0.0038757314772649397 7.716105551061678 0 0 0.0 0.0 1 -360 360;
];
""",
    "devices.csv": """id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile
b,4,battery,5,0,13.74162586951,0.5819458982259,0.9,
near,2,battery,8,4,60,0.5,,
l,2,load,2,0.5,,,,demand
""",
    "profiles.csv": """time,demand
2027-06-01T00:00:00Z,0.400000
2027-06-01T00:15:00Z,0.400642
2027-06-01T00:30:00Z,0.402567
2027-06-01T00:45:00Z,0.405764
2027-06-01T01:00:00Z,0.410222
2027-06-01T01:15:00Z,0.415921
2027-06-01T01:30:00Z,0.422836
2027-06-01T01:45:00Z,0.430938
""",
}


def check():
    area = TOP / "area"
    area.mkdir()
    for name, text in FILES.items():
        (area / name).write_text(text)
    words = ["summarize", area, "--out", TOP / "summary", "--periods", "4" if CONTROL else "8"]
    must(*words, "--coarse")
    code, said = run(*words)
    return code == 0, said


main(check)
