"""An area whose factory is at the mill, behind 2 MVA. One battery is beside it, and one at the farm. Its buses have names."""

import pandapower as pp

from harness import yard
from harness.plant import battery

MILL, FARM, SECTION = (0.001, 0.002, 2), (0.001, 0.002, 5), (0.001, 0.002, 3)

SETTINGS = yard.settings().replace("network.m", "network.json")


def export(lines, names):
    net = pp.create_empty_network(sn_mva=1)
    for n, name in enumerate(names, 1):
        pp.create_bus(net, 20, name, index=n, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 1)
    for a, b, r, x, mva in lines:
        pp.create_line_from_parameters(
            net, a, b, 1, 400 * r, 400 * x, 0, mva / 20 / 3**0.5, f"to {names[b - 1]}"
        )
    return pp.to_json(net)


def renumbered():
    """The mill and the farm have swapped numbers, and there is a new section."""
    return export(
        [(1, 3, *MILL), (1, 2, *FARM), (1, 4, *SECTION)], ["grid", "farm", "mill", "section"]
    )


def site(also=lambda x: None):
    def prepare(x):
        x.deliver("area", "area.toml", SETTINGS)
        x.deliver("area", "network.json", export(x.plant.lines, ["grid", "mill", "farm"]))
        also(x)

    batteries = [battery("mill", 1.5, 4, 3), battery("farm", 1.5, 4, 3) | dict(bus=3)]
    return yard.site(
        batteries, load={0: 2.8}, lines=[(1, 2, *MILL), (1, 3, *FARM)], prepare=prepare
    )
