#!/usr/bin/env python3
"""The rows of `now.csv` must keep every limit at every voltage of the band, and the limits on the exchange are among them.

A town with a 4 Mvar capacitor may import at most 6 MW and export at most 1 Mvar. Its plan passes both, so its schedule lies at those limits.
Then it is held there, on fallback. The control replays at the middle of the band.
"""

from live import *

BAND, MOST_MW, LEAST_MVAR = [1.0, 1.04], 6.0, -1.0


def test(folder, is_control):
    limits = {
        "interface_voltage_pu": BAND,
        "exchange_mw": [-20.0, MOST_MW],
        "exchange_mvar": [LEAST_MVAR, 20.0],
    }
    s = town([battery("store", 3, 4, 3, 400)], TERMS | limits, periods=104)
    s["profiles"]["demand"] = [1.0] * 104
    s["buses"] = [[0.0, 0.0, 0.9, 1.1], [0.0, 4.0, 0.9, 1.1], [0.0, 0.0, 0.9, 1.1]]
    s["branches"][0][2] = 0.4
    write_area(s, folder / "area")
    model, found = Model(s), []
    live = {
        "meter.csv": meter(complex(MOST_MW - 0.002, LEAST_MVAR + 0.002)),
        "charge.csv": f"time,id,mwh\n{stamp(0)},store,200\n",
    }
    with Exchange(folder / "x", folder / "area", live) as x:
        for t, basis in enumerate(["its summary", "fallback"]):
            x.saved()
            if basis == "fallback":
                x.admin("hold", "a", "--note", "maintenance")
            schedule = x.gate()
            if not schedule["schedule_id"]:
                return True, f"the schedule on {basis} did not pass"
            middle = schedule["outputs"][0]
            ends = schedule.get("ends") or [middle, middle]
            for v, given in [(sum(BAND) / 2, middle)] if is_control else zip(BAND, ends):
                outputs = np.array([[complex(*it) for it in given]])
                made = model.flow(model.fixed[t : t + 1] + outputs @ model.C, v)[2][0]
                found.append(
                    (
                        max(made.real - MOST_MW, LEAST_MVAR - made.imag),
                        f"on {basis} at {v} pu, {made.real:.3f} MW and {made.imag:.3f} Mvar",
                    )
                )
    return (
        max(found)[0] > 1.001e-3,
        f"against limits of {MOST_MW} MW and {LEAST_MVAR} Mvar, outputs that passed exchange: "
        + "; ".join(it[1] for it in found),
    )


main(test)
