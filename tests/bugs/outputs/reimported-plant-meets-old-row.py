"""A running area's forecast is renewed with `flexgate import --start <the open cycle>`. The series are the same as before, but a sunnier day has come into the imported week.

`import` rates a plant at the peak of what it imports, so its `p_mw` and its shares both change. Then the battery trips.
The running period's outputs must stay right, or go with an alarm.
With `--control` the new day is no sunnier.
"""

import json
import time

from harness import CONTROL, TOP, iso, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery, flow

WEEK, FACTORY_MW, SUN_MW = 672, 3.0, 0.5


def frame(rows, index=None):
    columns = list(rows[0])
    split = dict(
        columns=columns,
        index=index or list(range(len(rows))),
        data=[[it[c] for c in columns] for it in rows],
    )
    return {"_class": "DataFrame", "_object": json.dumps(split)}


def grid(x):
    """`cases.ONE_LINE` as pandapower saves it, with eight days of series."""
    steps = range(-2, WEEK + 96)
    sun = lambda n: SUN_MW if n < WEEK - 1 or CONTROL else 2.0
    series = frame(
        [dict(factory=FACTORY_MW if n == 0 else 1.0, sun=sun(n)) for n in steps],
        [int(x.at(n)) * 1000 for n in steps],
    )
    source = {"_object": json.dumps(dict(df=series))}

    def control(element, name):
        saved = dict(
            element=element,
            variable="p_mw",
            element_index=[0],
            profile_name=[name],
            data_source=source,
        )
        return dict(object={"_class": "ConstControl", "_object": json.dumps(saved)})

    device = dict(bus=1, p_mw=0.0, q_mvar=0.0, scaling=1)
    line = dict(
        from_bus=0, to_bus=1, length_km=1, r_ohm_per_km=0.4, x_ohm_per_km=0.8, c_nf_per_km=0
    )
    store = dict(sn_mva=2, min_q_mvar=-0.3, max_q_mvar=0.3, max_e_mwh=2, soc_percent=75)
    tables = dict(
        bus=[dict(vn_kv=20, min_vm_pu=0.9, max_vm_pu=1.1)] * 2,
        ext_grid=[dict(bus=0, vm_pu=1.0)],
        line=[line | dict(max_i_ka=2 / 20 / 3**0.5, parallel=1, df=1)],
        load=[device],
        sgen=[
            device | dict(type="PV", controllable=True, sn_mva=2.5, min_q_mvar=-0.3, max_q_mvar=0.3)
        ],
        storage=[device | store | dict(controllable=True)],
        controller=[control("load", "factory"), control("sgen", "sun")],
    )
    net = dict(format_version="3.0.0", sn_mva=1, f_hz=50)
    net |= {
        name: frame([it | dict(in_service=True) for it in rows]) for name, rows in tables.items()
    }
    (TOP / "grid.json").write_text(json.dumps({"_class": "pandapowerNet", "_object": net}))


def renew(x, first, names):
    x.flexgate("import", "grid.json", "--out", f"import{first}", "--start", iso(x.at(first)))
    for name in names:
        x.deliver("area", name, (TOP / f"import{first}" / name).read_text())


def prepare(x):
    grid(x)
    renew(x, -2, ["network.json", "devices.csv", "profiles.csv"])
    x.deliver("area", "area.toml", SETTINGS.replace("network.m", "network.json"))


def look(x):
    """The plant gives what it is told, as far as the sun allows."""
    told = x.orders(0)
    sun = told.get("sgen:0", complex(SUN_MW))
    drawn = FACTORY_MW - complex(min(sun.real, SUN_MW), sun.imag) - told.get("storage:0", 0)
    return flow(drawn)[1], x.table("now.csv")


def check():
    x = Site([battery("storage:0", 2, 2, 1.5)], load={0: FACTORY_MW - SUN_MW}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 2)
    x.read()
    time.sleep(2)
    before = look(x)
    renew(x, 1, ["devices.csv", "profiles.csv"])
    time.sleep(3)
    x.deliver("area", "outages.csv", "id\nstorage:0\n")
    time.sleep(5)
    (loading, table), status = look(x), x.status("area")
    return loading < 1.001 or bool(status["alarm"]), (
        f"the line was at {before[0]:.0%} under {before[1]}, and is at {loading:.0%} under {table}, "
        f"with {SUN_MW} MW of sun; alarm {status['alarm']}, refused {status['refused']}, health {x.health('area')[0]}"
    )


main(check)
