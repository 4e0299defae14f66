"""A fixed plant's series passes its `max_p_mw`, and `enforce_p_lims` is saved in the file. In the control that option is off."""

from lib import CONTROL, imported_wrongly, main


def check(folder, cleanup):
    name = "limits-not-enforced" if CONTROL else "limits-enforced"
    return imported_wrongly(
        name, folder, words=() if CONTROL else ["enforce_p_lims"]
    ), "it matches pandapower, or is refused by name"


main(check)
