"""A radial area whose plants all follow the usual Q(U) curve, far from every limit, must get a summary.

Its wind farm can be turned down by 4 MW. No device has free Q, so the exchange's Q follows the busbar's voltage a little.
The band is the one that `import` writes for SimBench. The control adds a battery with free Q.
"""

from harness import TOP, iso
from harness.processes import flexgate
from harness.script import CONTROL, main

FILES = {
    "area.toml": """id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [1.015, 1.035]
forecast_error = { load = 0.05, solar = 0.1 }
""",
    "network.m": """mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 3 1 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1.025 10 1 99 -99];
mpc.branch = [1 2 0.01 0.01 0 15 0 0 0 0 1 -360 360];
""",
    "devices.csv": "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,q_of_u\n"
    "farm,2,wind,8,,8.5,,,,wind,0.93:2.6 0.97:0 1.03:0 1.07:-2.6\n"
    + "store,2,battery,0.5,0.5,0.6,1,0.5,0.95,,\n"
    * CONTROL,
    "profiles.csv": "time,load,wind\n"
    + "".join(f"{iso(1811808000 + 900 * n)},1,0.5\n" for n in range(96)),
}


def check():
    (TOP / "area").mkdir()
    for name, text in FILES.items():
        (TOP / "area" / name).write_text(text)
    flexgate("validate", "area")
    done = flexgate("summarize", "area", "--out", "summary", check=False)
    return done.returncode == 0, done.stdout + done.stderr


main(check)
