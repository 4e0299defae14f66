"""K15: `Receive` fails as `unavailable` though the cycle ends well within `wait_ms`."""

from concurrent.futures import ThreadPoolExecutor

from lib import *

WAIT_S, GATE_S = 10, 6


def check():
    exchange = Exchange(periods=4)
    ByHand(exchange, "a1").submit()
    exchange.scheduler(["a1"])
    replica = exchange.direct("a1", 1)
    began = time.monotonic()

    def receive():
        try:
            replica.call(
                "Receive",
                calls.ReceiveRequest(area="a1", cycle=1, wait_ms=1000 * WAIT_S),
                timeout_s=30,
            )
            return None, time.monotonic() - began
        except RegistryError as error:
            return error, time.monotonic() - began

    answer = ThreadPoolExecutor().submit(receive)
    time.sleep(1 if CONTROL else GATE_S)
    exchange.gate()
    ended_s = time.monotonic() - began
    if ended_s > WAIT_S - 1:
        raise Stuck("the schedule came too late to judge")
    error, answered_s = answer.result()
    said = f"failed ({error})" if error else "gave the schedule"
    return (
        not error,
        f"with a wait of {WAIT_S} s and a schedule after {ended_s:.1f} s, Receive {said} after {answered_s:.1f} s",
    )


main(check)
