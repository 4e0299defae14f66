"""A PV sgen that isn't controllable falls short by the stated forecast_error.solar. In the control it is controllable."""

from lib import (
    CONTROL,
    NoVerdict,
    area_of,
    chain_flow,
    corners,
    dispatch,
    flexgate,
    main,
    sample,
    summary,
)

ERROR, RATING_KA, FORECAST_MW = 0.3, 0.032, 1.5


def check(folder, _):
    terms = f"interface_voltage_pu = [1.02, 1.02]\nforecast_error.load = 0.02\nforecast_error.solar = {ERROR}\n"
    area = area_of(
        sample("rooftops-marked" if CONTROL else "rooftops-fixed"), folder / "area", terms
    )
    (area / "devices.csv").write_text("id,bus,kind,p_mw,p_min_mw\nengine,2,chp,1,0.1\n")
    # A refusal that names the plant and the error is right too.
    lines = flexgate("validate", area)[1].splitlines()
    if not CONTROL and any(
        it.startswith("error")
        and "error" in it.split(":", 1)[-1]
        and ("sgen:0" in it or "sgen 0" in it)
        for it in lines
    ):
        return [], "validate refuses that plant"
    found, out = summary(area, 1)
    if found is None:
        raise NoVerdict(out)
    most = max(corners(found["periods"][0]), key=lambda it: it.real)
    if (caps := dispatch(area, out, most.real, most.imag)) is None:
        raise NoVerdict("dispatch refused a corner of the set")
    solar_mw = min(caps.get("sgen:0", FORECAST_MW).real, (1 - ERROR) * FORECAST_MW)
    drawn = [0.4 + 0.1j, 0.8 + 0.2j - caps["engine"], 1.2 + 0.3j - solar_mw]
    exchange, _ = chain_flow(1.02, [(2, 0.2, 0.12, 250)] * 3, drawn)
    loading = abs(exchange) / (1.02 * 20 * 3**0.5) / RATING_KA
    fault = f"{most.real:.2f} MW is certified, and with the plant {ERROR:.0%} short line 0 carries {loading:.0%} of its rating"
    return [
        fault
    ] if loading > 1.001 else [], f"with the plant {ERROR:.0%} short, line 0 carries {loading:.0%}"


main(check)
