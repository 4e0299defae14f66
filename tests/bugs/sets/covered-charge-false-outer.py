#!/usr/bin/env python3
"""After a new charge reading, the summary that the next schedule names must still have a true `outer`.

A nearly empty battery of 25 MW and 100 MWh reads 1.0 MWh, and then 1.15. In the control it then reads 2.0, which withdraws the summary.
"""

from live import *


def test(folder, is_control):
    s = town(
        [dict(id="store", bus=2, kind="battery", p_mw=25.0, q_mvar=5.0, e_mwh=100.0, soc=0.01)],
        TERMS,
        periods=104,
    )
    write_area(s, folder / "area")
    model, held = Model(s), 2.0 if is_control else 1.15
    charge = lambda mwh: f"time,id,mwh\n{stamp(0)},store,{mwh}\n"
    with Exchange(
        folder / "x", folder / "area", {"meter.csv": meter(3.2 + 0.8j), "charge.csv": charge(1.0)}
    ) as x:
        before = x.saved()
        x.put("charge.csv", charge(held))
        time.sleep(2)
        after = x.saved()
        x.gate()
        _, outer, error = first_period(x.archived().read_bytes())
    given = (4 * held - 0.01) * np.array(
        [[0, 1, 0]]
    )  # It keeps a little, for the losses at the band's other end.
    excess, [point] = model.excess(model.fixed[:1] + given, 1.01)
    beyond = (
        (outer[:, :2] @ [point.real, point.imag] - outer[:, 2]) / np.hypot(outer[:, 0], outer[:, 1])
    ).max()
    if excess.max() > 0:
        raise NoVerdict("the network can't carry that output")
    kept = "kept" if before == after else "replaced"
    return (
        beyond > 1e-3,
        f"the summary was {kept}. The area can carry {point:.3f} MVA in period 0, {beyond:+.3f} MVA beyond its outer, and error_mva is {error:.3f}",
    )


main(test)
