"""docs/internals/area.md: an area gives its working space back to the kernel after 30 s without a summary.

An area of two buses is PUT eight invalid files of 63 MB at once, which it refuses, and then an ordinary forecast, which it summarises.
It holds if the area is within 100 MB of its former size 45 s later. With --control the invalid files are small.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Stuck, iso, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)])

    def resident_mb():
        with open(f"/proc/{x.running['area'].pid}/status") as lines:
            return next(int(it.split()[1]) // 1024 for it in lines if it.startswith("VmRSS"))

    before, wrong = resident_mb(), "x" * (63 if CONTROL else 63 << 20)
    with ThreadPoolExecutor(8) as pool:
        answers = set(
            pool.map(lambda n: x.put("area", f"profiles@{900 + n}.csv", wrong, 100)[0], range(8))
        )
    if 200 in answers:
        raise Stuck("it took one")
    peak = resident_mb()
    text = "time,factory,sun,half\n" + "".join(
        f"{iso(x.at(n))},1.1,0,0.5\n" for n in range(-2, 130)
    )
    x.put("area", "profiles@1000.csv", text, 100)
    x.wait_for_summary()
    is_back = until(lambda: resident_mb() < before + 100, 45, 1)
    return bool(is_back), f"the area had {before} MB, then {peak}, and at the end {resident_mb()}"


main(check)
