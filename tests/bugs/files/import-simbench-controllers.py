"""A grid in SimBench's layout, with controllers made from its own profiles. The control has only the profiles."""

from lib import CONTROL, imported_wrongly, main


def check(folder, _):
    return imported_wrongly(
        "profiles-only" if CONTROL else "profiles-and-controllers", folder
    ), "the plan is pandapower's"


main(check)
