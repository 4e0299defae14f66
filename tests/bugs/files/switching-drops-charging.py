"""switching.csv restates that a cable to a bus that is out of service is closed. The control restates another line."""

from lib import (
    CONTROL,
    KVA,
    TERMS,
    Exchange,
    NoVerdict,
    area_of,
    chain_flow,
    main,
    outputs,
    rows,
    sample,
)


def check(folder, cleanup):
    area = area_of(
        sample("cable-to-dead-bus"),
        folder / "a001",
        "interface_voltage_pu = [1.02, 1.02]\n" + TERMS,
        100,
    )
    exchange = Exchange(
        folder,
        cleanup,
        area,
        {"switching.csv": f"branch,closed\n{3 if CONTROL else 4},1\n"},
        base="1.9,0.3",
    )
    if not (exchange.gate() and exchange.followed()):
        raise NoVerdict("no schedule passed")
    first = rows(exchange.top / "area/outputs/setpoints.csv")[0]
    drawn = [
        0.4 + 0.1j,
        0.8 + 0.2j,
        1.2 + 0.3j - outputs(exchange.top / "area/outputs/now.csv")["sgen:0"],
        0,
    ]
    got, _ = chain_flow(1.02, [(2, 0.2, 0.12, 250)] * 3 + [(5, 0.2, 0.12, 250)], drawn)
    gap = abs(got - complex(float(first["p_mw"]), float(first["q_mvar"])))
    fault = f"a setpoint of {float(first['q_mvar']):.3f} Mvar passed, and the outputs give {got.imag:.3f}"
    return [fault] if gap > 2 * KVA else [], "the outputs make the setpoint"


main(check)
