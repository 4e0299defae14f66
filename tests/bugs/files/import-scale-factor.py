"""A ConstControl whose scale_factor has one figure for each load. The control has a controller for each."""

from lib import CONTROL, imported_wrongly, main


def check(folder, _):
    name = "scale-each" if CONTROL else "scale-array"
    return imported_wrongly(
        name, folder, words=["scale_factor"]
    ), "the plan is pandapower's, or the factor is named"


main(check)
