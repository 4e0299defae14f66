"""K10, V2: the registry takes summaries with 150,000 `outer` facets, and they stop the console for everyone."""

import math

from lib import *

FACETS = 64 if CONTROL else 150_000
PAGE_PATIENCE_S = 8  # After this the page says "The console is not answering".


def check():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])  # A console on three cores.
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "odd")
    exchange.console()
    port, token = exchange.console_at
    circle = [
        [math.cos(a), math.sin(a), 5.0] for a in (2 * math.pi * n / FACETS for n in range(FACETS))
    ]
    periods = [box() | {"outer": circle}, box(), box(), box()]
    # Each version takes one of the console's threads, and it has one for each core. 16 fit in a cycle's 64 MB.
    for version in range(1, 5):
        try:
            area.submit(periods)
        except RegistryError as error:
            return True, f"the summary was refused: {error}"
        try:
            for _ in range(2):
                http(port, "/api/now", token, timeout_s=PAGE_PATIENCE_S)
                time.sleep(0.3)
        except OSError:
            began = time.monotonic()
            is_back = until(lambda: http(port, "/", timeout_s=5), 30)
            waited = f"{'for' if is_back else 'for over'} {time.monotonic() - began + PAGE_PATIENCE_S:.0f} s"
            return (
                False,
                f"after {version} accepted versions with {FACETS} outer facets, the console answered nothing {waited}",
            )
    return True, f"the console still answers after {version} versions with {FACETS} outer facets"


main(check)
