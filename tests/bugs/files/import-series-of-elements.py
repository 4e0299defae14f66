"""A ConstControl whose element_index is a pandas Series, such as a table's column. In the control it is a list."""

from lib import CONTROL, imported_wrongly, main


def check(folder, _):
    return imported_wrongly(
        "elements-list" if CONTROL else "elements-series", folder
    ), "the plan is pandapower's"


main(check)
