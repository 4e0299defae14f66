"""A schedule for a converted grid, at another load, must hold on its source.

The bundled grid of PowSyBl that the argument names is converted and scheduled. PowSyBl's own power flow then replays every plant's
P and voltage. It must need no other power, and keep every limit of the source.
"""

import math
import re
import sys

import pypowsybl
from harness import TOP, Stuck, main
from harness.foreign import Exchange, Refused, convert
from harness.transmission import parse

SHARE = 0.8


def converted(source):
    def price(it):
        return 20 + int(it["bus"])

    try:
        return convert(source, price)
    except Refused:
        costs = source.with_name("costs.csv")
        costs.write_text(costs.read_text().replace(",-9999,", ",0,").replace(",9999,", ",900,"))
        return convert(source, price)


def replayed(source, case, schedule):
    net = pypowsybl.network.load(source)
    loads, kv = net.get_loads(), net.get_voltage_levels().nominal_v
    net.update_loads(SHARE * loads[["p0", "q0"]])
    ids = re.findall(r"% (\S+)", case.split("mpc.gen = ")[1].split("];")[0])
    plants = net.get_generators()
    voltages = {it["bus"]: it["voltage_pu"][0] for it in schedule["buses"]}
    for name, told in zip(ids, schedule["generators"], strict=True):
        if name in plants.index:
            target = voltages[told["bus"]] * kv[plants.voltage_level_id[name]]
            net.update_generators(id=name, local_target_v=target)
            net.update_generators(id=name, regulated_element_id=name)
            net.update_generators(id=name, target_p=told["p_mw"][0], target_v=target)
            net.update_generators(id=name, voltage_regulator_on=True)
        elif name in (compensators := net.get_static_var_compensators()).index:
            target = voltages[told["bus"]] * kv[compensators.voltage_level_id[name]]
            net.update_static_var_compensators(id=name, target_v=target)
    stations, numbers = net.get_vsc_converter_stations(), parse(case).get("dcline", [])
    for link, told, row in zip(
        net.get_hvdc_lines().itertuples(), schedule.get("dc_lines", []), numbers
    ):
        ends = link.converter_station1_id, link.converter_station2_id
        if ends[0] in stations.index:
            sent = told["p_from_mw"][0]
            mode = (
                "SIDE_1_RECTIFIER_SIDE_2_INVERTER"
                if sent >= 0
                else "SIDE_1_INVERTER_SIDE_2_RECTIFIER"
            )
            net.update_hvdc_lines(
                id=link.Index,
                converters_mode=mode,
                target_p=max(abs(sent), abs(told["p_to_mw"][0])),
            )
            for end, bus in zip(ends, row):
                net.update_vsc_converter_stations(
                    id=end, target_v=voltages[bus] * kv[stations.voltage_level_id[end]]
                )
                net.update_vsc_converter_stations(id=end, voltage_regulator_on=True)
    options = pypowsybl.loadflow.Parameters(distributed_slack=False, use_reactive_limits=False)
    result = pypowsybl.loadflow.run_ac(net, options)[0]
    if result.status.name != "CONVERGED":
        raise Stuck("the source's power flow did not converge")
    return net, result.slack_bus_results[0].active_power_mismatch


def broken(net):
    levels = net.get_voltage_levels()
    for name, bus in net.get_buses().iterrows():
        level = levels.loc[bus.voltage_level_id]
        if (
            max(level.low_voltage_limit - bus.v_mag, bus.v_mag - level.high_voltage_limit)
            > 1e-3 * level.nominal_v
        ):
            yield f"the voltage at {name}"
    for name, it in net.get_generators(all_attributes=True).iterrows():
        if max(it.min_q_at_p + it.q, -it.q - it.max_q_at_p) > 1:
            yield f"the Q of {name}"
    branches = net.get_branches(all_attributes=True)
    for it in net.get_loading_limits().reset_index().itertuples():
        if it.acceptable_duration == -1 and it.element_id in branches.index:
            branch, n = branches.loc[it.element_id], {"ONE": 1, "TWO": 2}[it.side]
            # The manual takes amperes at the nominal voltage.
            scale = 3**0.5 * levels.nominal_v[branch[f"voltage_level{n}_id"]] / 1000
            if math.hypot(branch[f"p{n}"], branch[f"q{n}"]) > 1.005 * it.value * (
                scale if it.type == "CURRENT" else 1
            ):
                yield f"the rating of {it.element_id}"


def check():
    name = sys.argv[1]
    source = TOP / "grid.xiidm"
    getattr(pypowsybl.network, f"create_{name}")().save(source, "XIIDM")
    case = converted(source)
    exchange = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"})
    exchange.send_profiles(load=SHARE)
    schedule = exchange.schedule()
    net, lacking_mw = replayed(source, case, schedule)
    wrong = list(broken(net))
    return abs(lacking_mw) < 0.5 and not wrong, (
        f"the source lacks {lacking_mw:.2f} MW and breaks {wrong}, with the alarms {schedule['alarms']}"
    )


main(check)
