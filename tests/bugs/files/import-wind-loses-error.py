"""A wind plant with a series and a `min_p_mw` of 0.1 is imported, and falls 30% short. In the control its `min_p_mw` is 0."""

from lib import CONTROL, NoVerdict, chain_flow, corners, dispatch, imported, main, summary


def check(folder, cleanup):
    area = folder / "area"
    status, said = imported("wind-plain" if CONTROL else "wind-with-minimum", area)
    if status:
        raise NoVerdict(said)
    (area / "area.toml").write_text(
        (area / "area.toml").read_text() + "forecast_error.load = 0.0\nforecast_error.solar = 0.3\n"
    )
    found, out = summary(area, 1)
    if found is None:
        raise NoVerdict(out)
    most = max(corners(found["periods"][0]), key=lambda it: it.real)
    given = dispatch(area, out, most.real, most.imag)
    if given is None:
        raise NoVerdict("dispatch refused a corner of the set")
    wind = complex(min(given["sgen:0"].real, 0.7 * 2.0), given["sgen:0"].imag)
    made, _ = chain_flow(
        1.02,
        [(2, 0.2, 0.12, 250)] * 3,
        [0.4 + 0.1j, 0.8 + 0.2j, 4 + 0.3j - wind - given["storage:0"]],
    )
    loading = abs(made) / 1.02 / (3**0.5 * 20 * 0.05)
    line = f"with the wind 30% short, as stated, line 0 carries {loading:.1%} of its rating"
    return [line] if loading > 1.001 else [], line


main(check)
