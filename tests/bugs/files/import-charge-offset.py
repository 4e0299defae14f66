"""An imported store of 1 to 4 MWh reports 1 MWh. In the control it is marked controllable, so it stays in the network."""

from lib import CONTROL, START, Exchange, NoVerdict, go_live, imported, main, rows, stamp

LEAST_MWH = 1.0


def check(folder, cleanup):
    status, said = imported(
        "store-marked" if CONTROL else "store-unmarked", folder / "a001", "--flexible"
    )
    if status:
        raise NoVerdict(said)
    charge = {"charge.csv": f"time,id,mwh\n{START},storage:0,{LEAST_MWH}\n"}
    exchange = Exchange(folder, cleanup, go_live(folder / "a001"), charge, base="2.4,0.4")
    # Power is dear for two hours, and then cheap.
    loads = "time,load\n" + "".join(f"{stamp(n)},{1.4 if n < 8 else 0.7}\n" for n in range(100))
    if exchange.put("scheduler", "profiles.csv", loads)[0] != 200 or not (
        exchange.gate() and exchange.followed()
    ):
        raise NoVerdict("no schedule passed")
    held = lowest = LEAST_MWH
    for row in rows(exchange.top / "area/outputs/devices.csv"):
        held -= 0.25 * float(row["p_mw"]) * (row["id"] == "storage:0")
        lowest = min(lowest, held)
    fault = f"a schedule passed that takes the store to {lowest:.3f} MWh, where its min_e_mwh is {LEAST_MWH}"
    return [fault] if lowest < LEAST_MWH - 0.002 else [], "the store keeps its min_e_mwh"


main(check)
