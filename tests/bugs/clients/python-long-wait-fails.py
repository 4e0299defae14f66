"""K13, K17: the Python client fails a `Watch` with the documented wait of 60 s, on a healthy cluster."""

from lib import *

WAIT_S = 2 if CONTROL else 60


def check():
    exchange = Exchange(periods=4)
    exchange.enrol("a1")
    client = STACK.enter_context(Client(exchange.top / "flexgate.toml"))
    request = calls.WatchRequest(
        area="a1", after=exchange.view("a1").revision, wait_ms=1000 * WAIT_S
    )
    began = time.monotonic()
    try:
        client.call("Watch", request, records.AreaView)
    except RegistryError as error:
        return (
            False,
            f"a wait of {WAIT_S} s raised {error.code.name} after {time.monotonic() - began:.0f} s, with every replica healthy",
        )
    return True, f"a wait of {WAIT_S} s was answered after {time.monotonic() - began:.0f} s"


main(check)
