"""A spreadsheet's devices.csv has the title row "Revision,12". docs/inputs.md accepts rows of titles.

In the control the title is one cell.
"""

from lib import CONTROL, flexgate, main, small_area


def check(folder, _):
    area = small_area(folder)
    title = "Revision 12,,,," if CONTROL else "Revision,12,,,"
    (area / "devices.csv").write_text(f"{title}\n{(area / 'devices.csv').read_text()}")
    status, said = flexgate("validate", area)
    return [said] if status else [], "the title is passed over"


main(check)
