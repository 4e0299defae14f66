"""`import` divides a flexible plant's series by that week's peak, keeps the column's name, and says nothing.

docs/connecting.md then says to "replace profiles.csv with a current forecast that has the same columns".
The script does so in two ways: with the operator's own table, in MW as before, and with the profiles.csv that `import` makes of it.
A refusal of the new file holds too. In the control, the second import's devices.csv comes with its profiles.csv.
"""

import shutil
import warnings

import pandapower as pp
import pandas as pd
from harness import CONTROL, TOP, Stuck, main, rows, say
from harness.processes import flexgate
from pandapower.control import ConstControl
from pandapower.timeseries import DFData

warnings.simplefilter("ignore")
LOAD_MW, WINDY_MW, CALM_MW = 3.4, 3.0, 1.0


def network():
    net = pp.create_empty_network()
    grid, far = [pp.create_bus(net, 20, min_vm_pu=0.9, max_vm_pu=1.1) for _ in range(2)]
    pp.create_ext_grid(net, grid)
    pp.create_line_from_parameters(net, grid, far, 1, 0.2, 0.1, 0, max_i_ka=0.058)  # 2 MVA
    pp.create_load(net, far, LOAD_MW)
    pp.create_sgen(net, far, 4, sn_mva=4, type="WP")
    pp.create_storage(net, far, 0, 8, sn_mva=2, soc_percent=50, min_p_mw=-2, max_p_mw=2)
    return net


def imported(name, start, wind_mw):
    net = network()
    series = pd.DataFrame(
        {"factory": LOAD_MW, "wind": wind_mw},
        pd.date_range(start, periods=96, freq="15min", tz="UTC"),
    )
    series.iloc[4:] /= 4
    for table, column in ("load", "factory"), ("sgen", "wind"):
        ConstControl(net, table, "p_mw", [0], [column], DFData(series))
    pp.to_json(net, str(TOP / f"{name}.json"))
    done = flexgate("import", f"{name}.json", "--out", name, "--id=a", "--flexible")
    say(
        name,
        [
            it
            for it in (done.stdout + done.stderr).splitlines()
            if it.startswith(("warning", "note"))
        ],
    )
    with (TOP / name / "area.toml").open("a") as file:
        file.write("forecast_error = { load = 0.05, solar = 0.1 }\n")
    return series


def worst_loading():
    """Over the first period's outputs for every whole number of MW in the set, in the wind that was forecast."""
    if flexgate("validate", "past", check=False).returncode:
        return 0
    flexgate("summarize", "past", "--out=summary", "--periods=1")
    loadings = []
    for p_mw in -1, 0, 1:
        (TOP / "asked.csv").write_text(f"time,p_mw,q_mvar\n2027-06-01T00:00:00Z,{p_mw},0\n")
        if flexgate(
            "dispatch",
            "past",
            "--summary=summary",
            "--setpoints=asked.csv",
            "--out=told.csv",
            check=False,
        ).returncode:
            continue
        told, net = (
            {it["id"]: (float(it["p_mw"]), float(it["q_mvar"])) for it in rows(TOP / "told.csv")},
            network(),
        )
        net.sgen.loc[0, ["p_mw", "q_mvar"]] = min(told["sgen:0"][0], CALM_MW), told["sgen:0"][1]
        net.storage.loc[0, ["p_mw", "q_mvar"]] = [-it for it in told["storage:0"]]
        pp.runpp(net, numba=False)
        loadings.append(net.res_line.loading_percent[0])
        say(
            f"  for {p_mw} MW: {told}. The exchange is {net.res_ext_grid.p_mw[0]:.2f} MW, and the line at {loadings[-1]:.0f}%"
        )
    if not loadings:
        raise Stuck("no setpoint was in the set")
    return max(loadings)


def check():
    imported("past", "2027-01-01", WINDY_MW)
    current = imported("current", "2027-06-01", CALM_MW)
    for name in ["profiles.csv", "devices.csv"][: 1 + CONTROL]:
        shutil.copy(TOP / "current" / name, TOP / "past")
    worst = {"import's own profiles.csv": worst_loading()}
    if not CONTROL:
        current.to_csv(TOP / "past/profiles.csv", index_label="time")
        worst["the operator's table"] = worst_loading()
    return max(worst.values()) <= 100.1, "the line is loaded to " + ", and ".join(
        f"{it:.0f}% with {way}" for way, it in worst.items()
    )


main(check)
