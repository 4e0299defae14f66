"""A machine's API takes the token that you put in `api-token`.

The file is saved as a Windows editor may save it, in UTF-8 with a byte-order mark. With `--control` it has no mark.
It is fine if the machine refuses the file, and leaves it as it is.
"""

from harness import CONTROL, main, until
from harness.pool import Pool
from harness.processes import http
from harness.script import TOP


def check():
    x = Pool(1, 1, buses="30-40")
    file, saved = (
        TOP / "m1/api-token",
        "our-own-token\r\n".encode("utf-8" if CONTROL else "utf-8-sig"),
    )
    file.write_bytes(saved)
    x.start("m1")
    code = until(lambda: http(x.api["m1"], "/status", "our-own-token")[0], 10)
    is_named = "api-token" in (TOP / "m1.log").read_text()
    is_kept = file.read_bytes() == saved
    line = f"the token gets {code}; the file is as it was: {is_kept}; the log names it: {is_named}"
    return code == 200 or (is_kept and is_named), line


main(check)
