"""An imported plant that plans Q is listed in outages.csv. In the control it plans none."""

from lib import (
    CONTROL,
    KVA,
    Exchange,
    NoVerdict,
    chain_flow,
    go_live,
    imported,
    main,
    outputs,
    point,
    rows,
)


def check(folder, cleanup):
    status, said = imported(
        "plants-plain" if CONTROL else "plants-with-q", folder / "a001", "--flexible"
    )
    if status:
        raise NoVerdict(said)
    exchange = Exchange(
        folder, cleanup, go_live(folder / "a001"), {"outages.csv": "id\nsgen:0\n"}, base="1.9,0.4"
    )
    if not (exchange.gate() and exchange.followed()):
        raise NoVerdict("no schedule passed")
    given = outputs(exchange.top / "area/outputs/now.csv")
    first = rows(exchange.top / "area/outputs/setpoints.csv")[0]
    wanted = complex(float(first["p_mw"]), float(first["q_mvar"]))
    drawn = [0.4 + 0.1j, 0.8 + 0.2j - given["sgen:1"], 1.2 + 0.3j]
    got, _ = chain_flow(1.02, [(2, 0.2, 0.12, 250)] * 3, drawn)
    fault = (
        f"the setpoint {point([wanted.real, wanted.imag])} passed, "
        f"but with sgen:0 off the outputs give {point([got.real, got.imag])}"
    )
    return [fault] if abs(
        got - wanted
    ) > 2 * KVA else [], "the outputs make the setpoint with the plant off"


main(check)
