"""The referee must agree with closed forms on curves, and catch dispatches that they make unsafe.

Most areas here are one plant and one load behind one line, whose voltage has a closed form.
"""

import os
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from flexreferee.area import read_area
from flexreferee.errors import worst_excesses
from flexreferee.feasible import feasible_periods
from flexreferee.powerflow import PowerFlow
from flexreferee.product import Product
from flexreferee.region import Region
from flexreferee.replay import at_rest, replay
from flexreferee.safety import judge_safety
from scipy.optimize import brentq

FLEXGATE = os.environ.get("FLEXGATE", str(Path(__file__).parents[2] / "target/debug/flexgate"))
Z = 0.03 + 0.06j
Q_OF_U = "0.93:0.5 0.97:0 1.03:0 1.07:-0.5"
COLUMNS = ["id", "bus", "kind", "p_mw", "q_mvar", "s_mva", "profile", "q_of_p", "q_of_u", "p_of_u"]


def plant(**cells):
    return {"kind": "solar", "p_mw": 2} | cells


def load(p_mw, **cells):
    return {"kind": "load", "p_mw": p_mw} | cells


def area_of(folder, *devices, limits=(0.9, 1.1), rating=0, errors=(0, 0), band=(1.02,)):
    """On a base of 10 MVA, so that a mix-up of units shows."""
    folder.mkdir(exist_ok=True)
    (folder / "network.m").write_text(
        "function mpc = network\nmpc.version = '2';\nmpc.baseMVA = 10;\n"
        f"mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 2 0; 2 1 0 0 0 0 1 1 0 20 1 {limits[1]} {limits[0]}];\n"
        "mpc.gen = [1 0 0 99 -99 1.02 1 1 99 -99];\n"
        f"mpc.branch = [1 2 {10 * Z.real} {10 * Z.imag} 0 {rating} 0 0 0 0 1 -360 360];\n"
    )
    (folder / "area.toml").write_text(
        f'id = "a"\noperator = "o"\nnetwork = "network.m"\ninterface_voltage_pu = {list(band)}\n'
        f"forecast_error = {{ load = {errors[0]}, solar = {errors[1]} }}\n"
    )
    rows = [{"id": f"d{at}", "bus": 2} | it for at, it in enumerate(devices)]
    lines = [COLUMNS, *([str(row.get(it, "")) for it in COLUMNS] for row in rows)]
    (folder / "devices.csv").write_text("".join(",".join(it) + "\n" for it in lines))
    times = [f"2027-06-01T{it // 4:02}:{15 * (it % 4):02}:00Z,1\n" for it in range(96)]
    (folder / "profiles.csv").write_text("time,sun\n" + "".join(times))
    return read_area(folder)


def voltage(given):
    """At the line's far end, where `given(v)` MVA enters."""

    def closed_form(power):
        half = 1.02**2 / 2 + (Z.conjugate() * power).real
        return (half + (half**2 - abs(Z * power) ** 2) ** 0.5) ** 0.5

    return brentq(lambda v: closed_form(given(v)) - v, 0.95, 1.1, xtol=1e-14)


def q_of_u(v):
    return np.interp(v, [0.93, 0.97, 1.03, 1.07], [0.5, 0, 0, -0.5])


def rest(area, output):
    voltages, exchange, _ = at_rest(area, PowerFlow(area.network), np.array([[output / 10]]), 1.02)
    return voltages, 10 * exchange[0]


def broken(area, output, promised=None):
    """The limits that the referee finds broken, if the set promises what the area makes."""
    made = rest(area, output)[1] if promised is None else promised
    series, outputs = np.array([[made.real, made.imag]]), np.array([[output / 10]])
    found = replay(area, PowerFlow(area.network), series, outputs, 1.02, np.zeros(1))
    return [it.limit for it in found if it.amounts.max() > 1e-6]


@pytest.mark.parametrize(
    ("devices", "given"),
    [
        ([plant(q_of_u=Q_OF_U)], lambda v: 1.5 + 1j * q_of_u(v)),
        (
            [plant(q_of_u="1.04:0 1.046:-0.5")],
            lambda v: 1.5 - 0.5j * np.clip((v - 1.04) / 0.006, 0, 1),
        ),
        ([plant(q_of_p="0:0 1:0 2:-0.8")], lambda v: 1.5 - 0.4j),
        ([plant(q_of_p="0.96 giving")], lambda v: 1.5 + 0.4375j),
        ([plant(), load(0.4, q_mvar=9, q_of_p="0.8 absorbing")], lambda v: 1.1 - 0.3j),
        ([plant(), load(-0.5, q_of_p="-1:0.4 0:0")], lambda v: 2 - 0.2j),
        (
            [plant(), load(0, q_mvar=9, q_of_u="1.03:0 1.07:0.5")],
            lambda v: 1.5 + 1j * q_of_u(max(v, 1)),
        ),
        (
            [plant(), load(-1, p_of_u="1.05:-1 1.09:0")],
            lambda v: 1.5 + np.interp(v, [1.05, 1.09], [1, 0]),
        ),
    ],
)
def test_curves_rest_where_the_closed_form_does(tmp_path, devices, given):
    found = abs(rest(area_of(tmp_path, *devices), 1.5 + 0j)[0][0, 1])
    assert found == pytest.approx(voltage(given), abs=1e-8)


def test_a_set_that_ignores_q_of_u_misses_its_exchange(tmp_path):
    without = rest(area_of(tmp_path, plant()), 1.5 + 0j)[1]
    area = area_of(tmp_path, plant(q_of_u=Q_OF_U))
    assert broken(area, 1.5 + 0j) == []
    assert broken(area, 1.5 + 0j, promised=without) == ["exchange of"]


@pytest.mark.parametrize(
    ("cells", "rating", "limit"),
    [({}, 1.44, "current in branch"), ({"s_mva": 1.505}, 0, "apparent power of")],
)
def test_the_q_of_a_curve_counts_against_ratings(tmp_path, cells, rating, limit):
    assert broken(area_of(tmp_path, plant(**cells), rating=rating), 1.5 + 0j) == []
    area = area_of(tmp_path, plant(q_of_u=Q_OF_U, **cells), rating=rating)
    assert broken(area, 1.5 + 0j) == [limit]


def test_a_blend_across_a_knee_is_off_its_curve(tmp_path):
    area = area_of(tmp_path, plant(q_mvar=1, q_of_p="0:0 1:0 2:-0.8"))
    assert broken(area, 1.5 - 0.4j) == []
    assert broken(area, 1 - 0.4j) == ["reactive power of"]


def test_a_shortfall_that_loses_absorbed_q_breaks_a_ceiling(tmp_path):
    """The voltage is highest at the knee, which lies inside the plant's range of error."""
    device, top = plant(q_of_p="0:0 1.9:0 2:-0.3"), voltage(lambda v: 1.9 + 0j)
    for ceiling, expected in [(top + 1e-5, []), (top - 1e-5, ["under forecast error, a"])]:
        area = area_of(tmp_path, device, limits=(0.9, ceiling), errors=(0, 0.1))
        assert broken(area, 2 - 0.3j) == expected


def test_p_of_u_caps_a_surplus(tmp_path):
    fixed = load(-1, p_of_u="1.05:-1 1.09:0")
    area = area_of(tmp_path, plant(), fixed, errors=(0, 0.5))
    flow, outputs = PowerFlow(area.network), np.array([[0.1 + 0j]])
    found = worst_excesses(area, flow, outputs, rest(area, 1 + 0j)[0])[0, 1]
    top = voltage(lambda v: 1 + np.interp(v, [1.05, 1.09], [1, 0]))
    assert found == pytest.approx(top - 1.1, abs=1e-8)


def test_the_worst_error_for_a_rating_counts_on_q_of_u(tmp_path):
    """The curve turns a load's error in P into Q, which moves the worst direction."""
    curve = "1.02:0 1.04:-1.5"
    area = area_of(tmp_path, plant(q_of_u=curve), load(0.5), rating=2, errors=(0.2, 0))
    flow, outputs = PowerFlow(area.network), np.array([[0.17 + 0j]])
    found = worst_excesses(area, flow, outputs, rest(area, 1.7 + 0j)[0])[0, 2]

    def current(error):
        def given(v):
            return 1.2 + error + 1j * np.interp(v, [1.02, 1.04], [0, -1.5])

        return abs(given(voltage(given))) / voltage(given)

    most = max(current(0.1 * np.exp(1j * it)) for it in np.linspace(0, 2 * np.pi, 720))
    assert 10 * found + 2 == pytest.approx(most, abs=1e-4)


@pytest.mark.parametrize(
    ("devices", "given"),
    [
        ([plant(q_of_u=Q_OF_U)], lambda p: p + 1j * q_of_u(1.05)),
        ([plant(q_of_p="0:0 0.5:0 2:-0.3")], lambda p: p - 0.2j * (p - 0.5)),
        ([plant(), load(-1, p_of_u="1.03:-1 1.07:0")], lambda p: p + 0.5),
    ],
)
def test_the_true_region_ends_where_the_curve_meets_the_ceiling(tmp_path, devices, given):
    area = area_of(tmp_path, *devices, limits=(0.9, 1.05))
    half = lambda p: 1.02**2 / 2 + (Z.conjugate() * given(p)).real  # noqa: E731
    most = brentq(
        lambda p: half(p) + (half(p) ** 2 - abs(Z * given(p)) ** 2) ** 0.5 - 1.05**2, 0, 2
    )
    exchange = Z * abs(given(most) / 1.05) ** 2 - given(most)
    found = Region(area, 0, area.band).farthest(np.array([-1.0, 0.0]))
    assert complex(*found) == pytest.approx(exchange, abs=5e-3)


def test_feasibility_needs_room_for_errors_and_one_exchange(tmp_path):
    def is_feasible(*devices, **options):
        return feasible_periods(area_of(tmp_path, *devices, band=(1.0, 1.04), **options)).all()

    steep = load(1, q_of_u="1:0 1.04:0.1")
    assert is_feasible(plant(q_mvar=0.3), steep)
    assert not is_feasible(plant(), steep)
    heavy = plant(p_mw=0.1, q_mvar=0.1), load(1)
    assert is_feasible(*heavy, rating=1.05)
    assert not is_feasible(*heavy, rating=1.05, errors=(0.2, 0))


@pytest.mark.parametrize(
    ("curve", "planted"),
    [
        ({"q_of_u": Q_OF_U}, None),
        ({"q_of_u": Q_OF_U}, {"errors": (0, 0)}),
        ({"q_of_p": "0:0 0.5:0 2:-0.3"}, {"limits": (0.9, 1.06)}),
        ({"q_of_u": Q_OF_U}, {"curve": {"q_of_u": Q_OF_U.replace("1.03", "1.02")}}),
        ({"q_of_p": "0:0 0.5:0 2:-0.3"}, None),
        ({"q_of_p": "0:0 0.5:0 2:-0.3"}, {"errors": (0, 0)}),
        ({"q_of_p": "0:0 0.5:0 2:-0.3"}, {"curve": {"q_of_p": "0:0 0.5:0 2:-0.4"}}),
    ],
)
def test_safety_fails_the_set_of_a_slightly_other_area(tmp_path, curve, planted):
    def make(name, curve=curve, limits=(0.9, 1.04), errors=(0.2, 0.1)):
        devices = plant(**curve), plant(p_mw=0.3, q_mvar=0.3), load(0.5)
        return area_of(tmp_path / name, *devices, limits=limits, errors=errors, band=(1.015, 1.025))

    area = replace(make("true"), folder=make("shown", **planted or {}).folder)
    assert judge_safety(Product(FLEXGATE, area, tmp_path), 0, 2) == (planted is None)
