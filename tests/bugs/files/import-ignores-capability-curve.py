"""`import --flexible` of a plant with a capability curve. In the control the plant is also marked `controllable`."""

from lib import CONTROL, KVA, NoVerdict, corners, dispatch, imported, main, summary


def check(folder, cleanup):
    status, said = imported(
        "curve-marked" if CONTROL else "curve-unmarked", folder / "area", "--flexible"
    )
    if status:
        if "curve" not in said.rsplit(".json", 1)[-1]:
            raise NoVerdict(said)
        return [], "the curve is refused by name"
    found, out = summary(folder / "area", 1)
    if found is None:
        raise NoVerdict(out)
    worst = (0, 0j, 0)
    for corner in corners(found["periods"][0]):
        given = (dispatch(folder / "area", out, corner.real, corner.imag) or {}).get("sgen:0", 0j)
        most = min(given.real / 4, 0.1 + (given.real - 0.4) / 16)
        worst = max(worst, (abs(given.imag) - most, given, most), key=lambda it: it[0])
    excess, given, most = worst
    fault = f"the plant is told to give {given.imag:.3f} Mvar at {given.real:.3f} MW, where its curve allows {most:.3f} either way"
    return [fault] if excess > KVA else [], "every dispatch keeps the curve"


main(check)
