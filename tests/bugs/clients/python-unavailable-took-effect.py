"""K12: a write that the Python client reports as `unavailable` ("it had no effect") takes effect."""

from concurrent.futures import ThreadPoolExecutor

from lib import *


def order(client, seen):
    request = calls.SetStandingRequest(
        area="a1", standing=records.STANDING_HELD, note="by the Python client", seen=seen
    )
    try:
        client.call("SetStanding", request, calls.Done)
        return "done"
    except RegistryError as error:
        print(f"the client raised {error.code.name}, with failure.{kind(error)}: {error}")
        return kind(error)


def check():
    exchange = Exchange(periods=4)
    exchange.enrol("a1")
    heard = []
    # The verdict depends on which replica the last attempt reaches, so it takes a few rounds.
    for _ in range(6):
        exchange.flexgate("admin", "release", "a1", "--note", "reset")
        leader, seen = exchange.leader(), exchange.admin.overview().revision
        first, second = (f"registry-{n}" for n in exchange.ports if n != leader)
        # A client picks its first replica at random. Take one that has picked the leader.
        client = exchange.client("admin", timeout_s=4)
        while client.call("Ping", calls.PingRequest(), calls.Health).id != leader:
            client = exchange.client("admin", timeout_s=4)
        if CONTROL:
            said = order(client, seen)
        else:
            # A power cut while the write is under way. One replica comes back later than the others.
            exchange.stop(first), exchange.stop(second)
            answer = ThreadPoolExecutor().submit(order, client, seen)
            time.sleep(0.5)
            exchange.stop(f"registry-{leader}")
            exchange.start(f"registry-{leader}", "registry"), exchange.start(first, "registry")
            said = answer.result()
            exchange.start(second, "registry")
            exchange.wait_for_replicas()
        if until(lambda: exchange.view("a1").status.standing == records.STANDING_HELD, 2):
            if said == "unavailable":
                return (
                    False,
                    "the client said `unavailable`, which means no effect, and the order took effect",
                )
            heard.append(said)
    if not heard:
        raise Stuck("the order never took effect")
    return True, f"for the orders that took effect, the client said {heard}"


main(check)
