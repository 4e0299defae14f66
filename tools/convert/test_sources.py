"""What each kind of source states must reach the case, or be refused by name."""

import re
import sys
from pathlib import Path

import numpy as np
import pypowsybl
import pytest
import scipy.io
import to_matpower

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/bugs"))
from harness.foreign import Builder, raw
from harness.transmission import parse

BUSES = [(10, 400, 3), (20, 400, 1)]
LINE = (10, 20, 1, 0.001, 0.01, 200, 240, 300, 1)
VSC_END = "100,0.1,50,400,1200,1,100,-100,0,100"
LCC_END = "10,400,0.55,1,1.5,0.5,0.00625,0,0,0,'1',0"
WINDING = "1.0,0,0,100,110,120,0,0,1.1,0.9,1.1,0.9,33,{},0,0,0"


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run(name):
    to_matpower.main([str(Path(name).resolve()), "out.m"])
    return parse(Path("out.m").read_text())


def convert(name):
    costs = Path("costs.csv")
    if not costs.exists():
        try:
            return run(name)
        except SystemExit as refusal:
            if "Fill in" not in str(refusal):
                raise
        costs.write_text(costs.read_text().replace(",\n", ",45.5\n"))
    return run(name)


def from_raw(**changes):
    plain = {"buses": BUSES, "loads": [(20, 100, 10)], "generators": [(10, 100, 900)]}
    Path("grid.raw").write_text(raw(**plain | {"branches": [LINE]} | changes))
    return convert("grid.raw")


def town(kv=400):
    grid = Builder(a=400, b=kv)
    grid.generator("plant", "a", 50, 400)
    grid.load("town", "b", 50, 5)
    (grid.line if kv > 300 else grid.transformer)("tie", "a", "b")
    return grid


def from_xiidm(grid):
    grid.net.save(Path("grid.xiidm").resolve(), "XIIDM")
    return convert("grid.xiidm")


def test_a_raw_file_keeps_its_numbers_ratings_and_voltage_limits():
    case = from_raw(buses=[(10, 400, 3, 1.05, 0.98), (15, 400, 4), (20, 400, 1, 1.04, 0.97)])
    assert case["bus"][:, [0, 1, 11, 12]].tolist() == [
        [10, 3, 1.05, 0.98], [15, 4, 1.1, 0.9], [20, 1, 1.04, 0.97]
    ]  # fmt: skip
    assert case["branch"][0, [0, 1, 5, 7]].tolist() == [10, 20, 200, 300]


@pytest.mark.parametrize(("rates", "kept"), [((0, 100, 0), [100, 0]), ((0, 100, 120), [100, 120])])
def test_a_raw_line_with_no_rate_a_keeps_the_lesser_of_its_others(rates, kept):
    case = from_raw(branches=[(*LINE[:5], *rates, 1)])
    assert case["branch"][0, [5, 7]].tolist() == kept


def test_equipment_on_a_dead_bus_is_off_and_a_metered_end_is_not():
    lines = [(10, -20, *LINE[2:]), (10, 30, *LINE[2:])]
    case = from_raw(buses=[*BUSES, (30, 400, 4)], branches=lines, loads=[(20, 9, 0), (30, 5, 0)])
    assert (case["branch"][:, 10].tolist(), case["bus"][:, 2].tolist()) == ([1, 0], [0, 9, 0])


def test_an_inductive_admittance_draws_reactive_power():
    case = from_raw(loads=["20,'1',1,1,1,0,0,0,0,100,-40,1,1,0"])
    assert case["bus"][1, 2:4].tolist() == [100, 40]


def test_a_wind_machine_keeps_to_its_power_factor():
    wind = "10,'1',100,0,300,-300,1.02,0,500,0,0.2,0,0,1,1,100,400,0,1,1,0,1,0,1,0,1,2,0.8"
    curve = from_raw(generators=[wind])["gen"][0, 10:16]
    assert curve == pytest.approx([0, 400, 0, 0, -300, 300])


def test_a_transformer_with_an_open_tertiary_stays():
    head = "10,20,30,'2',1,1,1,0,0,2,'T',3,1,1\n0.001,0.04,100,0.001,0.06,100,0.001,0.08,100,1,0"
    record = "\n".join([head, *3 * [WINDING.format(0)]])
    case = from_raw(buses=[*BUSES, (30, 20, 4)], branches=[], transformers=[record])
    assert case["branch"][:, [0, 5, 10]].tolist() == [[10, 100, 1], [20, 100, 1], [30, 100, 0]]


def test_an_impedance_correction_is_refused():
    record = f"10,20,0,'1',1,1,1,0,0,2,'T',1,1,1\n0.0005,0.02,100\n{WINDING.format(1)}\n1.0,0"
    with pytest.raises(SystemExit, match="impedance correction of the transformer on line"):
        from_raw(transformers=[record])


def vsc(mw=50, mode=1, end=VSC_END):
    return from_raw(vsc=[f"'LINK',1,1.0,1,1\n10,1,1,320,1.02,{end}\n20,2,{mode},{mw},1.0,{end}"])


@pytest.mark.parametrize("mode", [1, 2])
@pytest.mark.parametrize(("amperes", "mva"), [(1200, 400), (300, 207.85)])
def test_a_vsc_link_runs_both_ways_within_its_power_and_current(mode, amperes, mva):
    case = vsc(mode=mode, end=VSC_END.replace("1200", str(amperes)))
    back, forth, *q = case["dcline"][0, 9:15]
    assert (len(case["gen"]), back) == (1, -forth)
    assert np.hypot(forth, q) == pytest.approx(4 * [mva], abs=0.01)


@pytest.mark.parametrize("mw", [0, 0.1, 50])
def test_a_vsc_links_losses_do_not_depend_on_its_saved_power(mw):
    # Each end loses 100 kW and 0.1 kW per A, and the cable 1 ohm, at 320 kV and 387 MW.
    assert vsc(mw)["dcline"][0, 15:17] == pytest.approx([0.2, 0.2 / 320 + 387 / 320**2], rel=0.01)


def test_a_raw_converter_that_is_out_of_service_carries_nothing():
    case = from_raw(vsc=[f"'LINK',1,1.0,1,1\n10,1,1,320,1.02,{VSC_END}\n20,0,1,0,1.0,{VSC_END}"])
    assert (case["dcline"][0, 2], case["gen"][:, 0].tolist()) == (0, [10, 10])


def test_a_vsc_station_whose_other_end_is_off_still_gives_reactive_power():
    grid = town()
    for bus in "ab":
        grid.net.create_vsc_converter_stations(
            id=f"end {bus}", **grid.at(bus), loss_factor=1, voltage_regulator_on=False, target_q=0
        )
        grid.net.create_minmax_reactive_limits(id=f"end {bus}", min_q=-70, max_q=80)
    grid.net.create_hvdc_lines(
        id="link", converter_station1_id="end a", converter_station2_id="end b", r=1, max_p=100,
        nominal_v=320, target_p=0, converters_mode="SIDE_1_RECTIFIER_SIDE_2_INVERTER",
    )  # fmt: skip
    grid.net.update_vsc_converter_stations(id="end a", connected=False)
    assert from_xiidm(grid)["gen"][1:, [0, 3, 4, 7, 8, 9]].tolist() == [[2, 80, -70, 1, 0, 0]]


def test_a_classic_link_is_no_load_and_absorbs_what_its_angles_say():
    link = f"'LINK',1,1,60,500,0,0,0.1,I,0,20,1\n10,2,15,15,0,{LCC_END}\n20,2,20,20,0,{LCC_END}"
    case = from_raw(dc=[link])
    assert case["bus"][:, 2].tolist() == [0, 100]
    assert case["dcline"][0, 9:11] == pytest.approx([60, 60])
    # The power factor is about the DC voltage over its ideal one. Commutation takes 2.3 kV.
    factors = 500 / 502.3 * np.cos(np.radians([15, 20]))
    assert case["dcline"][0, [11, 13]] == pytest.approx(-60 * np.tan(np.acos(factors)), rel=0.01)


@pytest.mark.parametrize("saved", [37, -20, 0, 130])
def test_a_switched_shunt_stays_as_saved_between_or_beyond_its_steps(saved):
    case = from_raw(switched=[f"20,2,0,1,1.05,0.95,0,100,'',{saved},2,50"])
    assert case["bus"][1, 5] == pytest.approx(saved)


def test_version_35_keeps_its_breakers_and_distributed_generation():
    sections = [
        "",
        "1,'A',400,3,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9\n2,'B',400,1,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9\n",
        "2,'1',1,1,1,100,10,0,0,0,0,1,1,0,60,0,1,''\n",
        "",
        "1,'1',40,0,300,-300,1.02,0,0,500,0,0.2,0,0,1,1,100,900,0,0,1,1\n",
        "",
        f"1,2,'1',0.0001,500{11 * ',0'},1,1,1,2,'BREAKER'\n",
    ]
    body = "".join(f"{it}0 /\n" for it in sections + 16 * [""])
    Path("grid.raw").write_text(f"0,100,35,0,1,50 /\n\n\n{body}Q\n")
    case = convert("grid.raw")
    assert (case["bus"][1, 2], case["branch"][0, [5, 10]].tolist()) == (40, [500, 1])
    Path("grid.raw").write_text(f"0,100,35,0,1,50 /\n\n\n{body}2,'2',1,1,1,50,5\nQ\n")
    with pytest.raises(SystemExit, match="line 32 is a record after"):
        convert("grid.raw")


def test_remarks_may_follow_a_raw_files_end():
    text = raw(BUSES, [(20, 100, 10)], [(10, 100, 900)], [LINE])
    Path("grid.raw").write_text(f"{text}\n0 / END\nSaved by the planning desk\n\x1a")
    assert len(convert("grid.raw")["bus"]) == 2


@pytest.mark.parametrize(
    ("edit", "cause"),
    [
        (lambda it: it.replace(",33,", ",34,", 1), "RAW version 34"),
        (lambda it: it[: it.index("10,20")], "cut short, in its branch data"),
        (lambda it: it.replace("0 /\nQ", "20,'1',1\n0 /\nQ"), "induction machine"),
        (lambda it: it.replace(",900,0,", ",900,-9999,"), "states no p_min_mw"),
        (lambda it: it.replace("\nQ", "\n20,'2',1,1,1,50,5\nQ"), r"line \d+ is a record after"),
        (lambda it: it + "\n20,'2',1,1,1,50,5", r"line \d+ is a record after"),
        (lambda it: "", "states no RAW version"),
    ],
)
def test_a_raw_file_that_has_no_true_case_is_refused(edit, cause):
    Path("grid.raw").write_text(edit(raw(BUSES, [(20, 100, 10)], [(10, 100, 900)], [LINE])))
    with pytest.raises(SystemExit, match=cause):
        convert("grid.raw")
    assert not Path("out.m").exists()


@pytest.mark.parametrize(
    ("kv", "limits", "mva"),
    [
        (400, [("ONE", 1000)], 692.8),
        (110, [("TWO", 1000)], 190.5),
        (400, [("ONE", 1000), ("TWO", 500)], 346.4),
        (400, [("ONE", 1000), ("ONE", 200, "ACTIVE_POWER")], 200),
    ],
)
def test_a_rating_is_the_least_limit_at_its_own_voltage(kv, limits, mva):
    grid = town(kv)
    for limit in limits:
        grid.limit("tie", *limit)
    assert from_xiidm(grid)["branch"][0, 5] == pytest.approx(mva, abs=0.05)


def test_with_no_set_selected_the_lowest_counts_and_its_limit_for_a_period():
    grid = town()
    for season, mva in ("summer", 200), ("winter", 300):
        grid.net.create_loading_limits(
            element_id=3 * ["tie"], side=3 * ["ONE"], name=list("abc"), type=3 * ["APPARENT_POWER"],
            value=[mva, mva + 20, mva + 90], acceptable_duration=[-1, 900, 60],
            group_name=3 * [season],
        )  # fmt: skip
    assert from_xiidm(grid)["branch"][0, [5, 7]].tolist() == [200, 220]


@pytest.mark.parametrize("seed", range(8))
def test_a_capability_curve_stays_inside_the_sources(seed):
    random, grid, p = np.random.default_rng(seed), town(), [0, 100, 250, 400]
    low, high = -random.uniform(10, 300, 4), random.uniform(10, 300, 4)
    grid.net.create_curve_reactive_limits(id=4 * ["plant"], p=p, min_q=low, max_q=high)
    row, at = from_xiidm(grid)["gen"][0], np.linspace(0, 400, 401)
    most = np.minimum(row[3], np.interp(at, row[10:12], row[[13, 15]]))
    least = np.maximum(row[4], np.interp(at, row[10:12], row[[12, 14]]))
    assert (most <= np.interp(at, p, high) + 1e-6).all() and most.mean() >= high.min() - 1e-6
    assert (least >= np.interp(at, p, low) - 1e-6).all() and least.mean() <= low.max() + 1e-6


@pytest.mark.parametrize("p", [[0, 20, 380, 400], [0, 50, 200, 400]])
def test_a_fitted_curve_leaves_some_q_at_every_output(p):
    grid = town()
    grid.net.create_curve_reactive_limits(
        id=4 * ["plant"], p=p, min_q=[0, 0, -150, -300], max_q=[0, 0, 150, 300]
    )
    row = from_xiidm(grid)["gen"][0]
    assert (np.minimum(row[3], row[[13, 15]]) >= np.maximum(row[4], row[[12, 14]])).all()


def test_a_plant_that_loses_most_of_its_curve_is_named(capsys):
    grid, q = town(), np.array([0, 0, 130, 130])
    grid.net.create_curve_reactive_limits(id=4 * ["plant"], p=[0, 40, 80, 400], min_q=-q, max_q=q)
    from_xiidm(grid)
    assert re.search("under half.*plant", capsys.readouterr().out)


def test_a_plant_may_be_larger_than_the_placeholder():
    with pytest.raises(SystemExit, match="true limit"):
        from_raw(generators=[(10, 100, 20000)])
    costs = Path("costs.csv")
    costs.write_text(costs.read_text().replace("9999", "20000"))
    assert run("grid.raw")["gen"][0, 8] == 20000


def test_a_bus_with_no_busbar_keeps_its_number_when_a_line_opens():
    grid = Builder(a=400)
    grid.generator("plant", "a", 50, 400)
    net, level = grid.net, {"voltage_level_id": "yard"}
    net.create_voltage_levels(
        id="yard", substation_id="s", topology_kind="NODE_BREAKER", nominal_v=400
    )
    for node in 1, 2, 3:
        net.create_switches(id=f"q{node}", **level, node1=0, node2=node, kind="BREAKER", open=False)
    net.create_loads(id="town", **level, node=3, p0=50, q0=0)
    for node in 1, 2:
        net.create_lines(
            id=f"line {node}", voltage_level1_id="va", bus1_id="a", voltage_level2_id="yard",
            node2=node, r=0.5, x=5,
        )  # fmt: skip
    for is_open in False, True:
        net.update_switches(id="q1", open=is_open)
        buses = from_xiidm(grid)["bus"]
        assert buses[buses[:, 2] > 0, 0].tolist() == [2]


def test_a_battery_is_no_load():
    grid = town()
    grid.net.create_batteries(id="store", **grid.at("b"), min_p=-9, max_p=9, target_p=5, target_q=0)
    case = from_xiidm(grid)
    assert (case["bus"][1, 2], case["gen"][1, 8:10].tolist()) == (50, [5, 5])


def test_buses_and_prices_follow_their_ids_into_the_next_export():
    def export(order):
        grid = Builder(**{it: 400 - "abc".index(it) for it in order})
        for it in order:
            grid.generator(it.upper(), it, 0, 100)
        grid.line("tie", "b", "c")
        return from_xiidm(grid)

    first, costs = export("abc"), Path("costs.csv")
    costs.write_text(re.sub("(C,.*),45.5", r"\1,99", costs.read_text()))
    second = export("cb")
    assert second["bus"][:, [0, 9]].tolist() == first["bus"][1:, [0, 9]].tolist()
    assert (second["gen"][:, 0].tolist(), second["gencost"][:, 4].tolist()) == ([3, 2], [99, 45.5])


@pytest.mark.parametrize(
    ("name", "fault", "cause"),
    [
        ("branches._line", lambda it: (1, 0, 9j, 0), "would differ from the source's: tie"),
        ("injections.add_loads", lambda *_: None, "no place for town"),
    ],
)
def test_a_wrong_case_is_never_written(monkeypatch, name, fault, cause):
    monkeypatch.setattr(f"flexconvert.{name}", fault)
    with pytest.raises(SystemExit, match=cause):
        from_xiidm(town())


def test_a_detailed_dc_grid_is_refused():
    pypowsybl.network.create_ac_dc_monopolar_network().save(Path("grid.xiidm").resolve())
    with pytest.raises(SystemExit, match="a detailed DC grid"):
        convert("grid.xiidm")


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("delimiter", ";\t")
def test_costs_are_read_as_a_spreadsheet_saves_them(delimiter, encoding):
    from_raw()
    costs = Path("costs.csv")
    text = f"Prices\n{costs.read_text().upper()},,,,,\n".replace(",", delimiter).replace(".", ",")
    costs.write_text(text, encoding, newline="\r\n")
    assert from_raw()["gencost"][0, 4] == 45.5


@pytest.mark.parametrize(
    ("price", "cause"), [("1,250", "7 cells"), ('"1,250"', "thousands"), ("nan", "needs a number")]
)
def test_a_doubtful_price_is_refused(price, cause):
    from_raw()
    costs = Path("costs.csv")
    costs.write_text(costs.read_text().replace("45.5", price))
    with pytest.raises(SystemExit, match=cause):
        from_raw()


def test_a_mat_file_loses_no_table():
    case = from_raw() | {"storage": np.ones((1, 17))}
    scipy.io.savemat("grid.mat", {"case2": case})
    assert run("grid.mat")["branch"].tolist() == case["branch"].tolist()
    assert "mpc.storage" in Path("out.m").read_text()
    scipy.io.savemat("grid.mat", {"mpc": case | {"if": {"lims": np.ones((1, 3))}}})
    with pytest.raises(SystemExit, match=r"mpc\.if"):
        run("grid.mat")


def test_a_plant_on_a_load_bus_is_off(capsys):
    case = from_raw(generators=[(10, 100, 900), (20, 50, 200)])
    assert case["gen"][:, 7].tolist() == [1, 0]
    assert "type 1" in capsys.readouterr().out


@pytest.mark.parametrize(("most", "kept"), [(9999, 20), (150, 150)])
def test_an_unstated_limit_on_q_is_what_the_plant_is_saved_with(most, kept):
    plant = f"10,'1',100,20,{most},-9999,1.02,0,500,0,0.2,0,0,1,1,100,400,0,1,1"
    assert from_raw(generators=[plant])["gen"][0, 3:5].tolist() == [kept, 0]


def test_a_battery_with_no_limits_on_q_has_no_endless_q():
    grid = town()
    grid.net.create_batteries(id="x", **grid.at("b"), min_p=-9, max_p=9, target_p=0, target_q=-2)
    assert from_xiidm(grid)["gen"][1, 3:5].tolist() == [0, -2]


def test_a_classic_link_to_a_dead_bus_is_off():
    link = ["'DC',1,5,50,500,0,0,0,'I',0,20,1", *(f"{n},2,30,5,0,{LCC_END}" for n in (30, 20))]
    assert not from_raw(buses=[*BUSES, (30, 400, 4)], dc=link)["dcline"][:, 2].any()


def bus_names():
    return re.findall("'(.*)';", Path("out.m").read_text().partition("mpc.bus_name")[2])


def test_a_raw_file_keeps_its_buses_names():
    from_raw()
    assert bus_names() == ["B10", "B20"]


def test_a_mat_file_keeps_its_buses_names():
    names = np.array(["King's Mill", ""], dtype=object)
    scipy.io.savemat("grid.mat", {"mpc": from_raw() | {"baseMVA": 100, "bus_name": names}})
    run("grid.mat")
    assert bus_names() == ["King''s Mill", ""]


@pytest.mark.parametrize("unused", [0, 80])
def test_a_plant_that_holds_its_voltage_is_saved_with_its_solved_q(unused):
    grid = town()
    grid.net.create_minmax_reactive_limits(id="plant", min_q=-9999, max_q=9999)
    grid.net.update_generators(id="plant", target_q=unused)
    assert from_xiidm(grid)["gen"][0, 3:5] == pytest.approx([5, 0], abs=0.2)
