"""A running area's next forecast heads its `load` column `load_pu`. In the control the heading stays."""

from lib import (
    CONTROL,
    FEEDER,
    TERMS,
    Exchange,
    NoVerdict,
    area_of,
    chain_flow,
    main,
    outputs,
    rows,
    stamp,
    until,
)

FACTOR = 1.5


def forecast(heading, factor):
    return f"time,{heading}\n" + "".join(f"{stamp(n)},{factor}\n" for n in range(110))


def check(folder, cleanup):
    (folder / "feeder.m").write_text(FEEDER.replace("0.02 0.005 0 0", "4 1 0 0"))
    area = area_of(
        folder / "feeder.m", folder / "a001", "interface_voltage_pu = [1.02, 1.02]\n" + TERMS
    )
    (area / "profiles.csv").write_text(forecast("load", 1.4))
    (area / "devices.csv").write_text("id,bus,kind,p_mw,q_mvar\npv,2,solar,0.5,0.2\n")
    exchange = Exchange(folder, cleanup, area, base="5.2,1.5")
    status, said = exchange.put(
        "area", "profiles.csv", forecast("load" if CONTROL else "load_pu", FACTOR)
    )
    if status == 422 and not CONTROL:
        return [], f"it is refused: {said}"
    if status != 200 or not until(
        lambda: (exchange.status()["saved"] or {}).get("version", 0) > 1, 20
    ):
        raise NoVerdict(f"no new summary: {status} {said}")
    exchange.wait_for_summary()
    if not (exchange.gate() and exchange.followed()):
        raise NoVerdict("no schedule passed")
    if warnings := exchange.status()["warnings"]:
        return [], f"it warns: {warnings}"
    wanted = float(rows(exchange.top / "area/outputs/setpoints.csv")[0]["p_mw"])
    made, _ = chain_flow(
        1.02,
        [(1, 0.8, 0.6, 79.577)],
        [FACTOR * (4 + 1j) - outputs(exchange.top / "area/outputs/now.csv")["pv"]],
    )
    fault = f"PUT gave 200, with no warning. A setpoint of {wanted:.3f} MW passed, and the outputs make {made.real:.3f} MW"
    return [fault] if abs(made.real - wanted) > 0.002 else [], "the outputs make the setpoint"


main(check)
