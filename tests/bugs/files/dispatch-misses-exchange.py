"""The sun's forecast falls by 15% between `summarize` and `dispatch`, with a stated solar error of 0.2. In the control it states none."""

from lib import (
    CONTROL,
    FEEDER,
    KVA,
    START,
    NoVerdict,
    area_of,
    chain_flow,
    corners,
    flexgate,
    main,
    outputs,
    summary,
)


def check(folder, cleanup):
    (folder / "feeder.m").write_text(FEEDER)
    terms = f"forecast_error.load = 0.0\nforecast_error.solar = {0.0 if CONTROL else 0.2}\n"
    area = area_of(
        folder / "feeder.m", folder / "a001", "interface_voltage_pu = [1.02, 1.02]\n" + terms
    )
    (area / "devices.csv").write_text("id,bus,kind,p_mw,q_mvar,profile\npv,2,solar,5,1,sun\n")
    (area / "profiles.csv").write_text(f"time,sun\n{START},1\n")
    found, out = summary(area, 1)
    if found is None:
        raise NoVerdict(out)
    wanted = min(corners(found["periods"][0]), key=lambda it: it.real)
    (area / "profiles.csv").write_text(f"time,sun\n{START},0.85\n")
    (out / "wanted.csv").write_text(f"time,p_mw,q_mvar\n{START},{wanted.real},{wanted.imag}\n")
    status, said = flexgate(
        "dispatch",
        area,
        "--summary",
        out,
        "--setpoints",
        out / "wanted.csv",
        "--out",
        out / "outputs.csv",
    )
    if status:
        return [], f"it is refused: {said}"
    line = (1, 0.8, 0.6, 79.577)  # FEEDER's branch, in ohms and nF at 20 kV
    made, _ = chain_flow(1.02, [line], [0.02 + 0.005j - outputs(out / "outputs.csv")["pv"]])
    fault = f"dispatch exits 0 and prints {said!r}, but its outputs make {made.real:.3f} MW where {wanted.real:.3f} was asked"
    return [fault] if abs(
        made - wanted
    ) > 2 * KVA and not said.strip() else [], "it makes the exchange, or says that it doesn't"


main(check)
