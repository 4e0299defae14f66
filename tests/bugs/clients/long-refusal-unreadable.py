"""K12, K13: a refusal that lists an area's ties is too large for gRPC's headers."""

from lib import *

TIES = 20 if CONTROL else 200  # An area may have 256.


def check():
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "a1")
    exchange.enrol("a2")
    for n in range(TIES):
        tie = calls.AddTieRequest(
            tie=f"tie-northmark-substation-{n:03}", feeder="a1", neighbour="a2"
        )
        exchange.admin.call("AddTie", tie, calls.Done)
    assumed = {name: tie.feeder for name, tie in exchange.view("a1").ties.items()}
    exchange.flexgate("admin", "set-feeder", "tie-northmark-substation-000", "a2")
    try:
        area.submit(ties=assumed)
        raise Stuck("a summary for the old feeder was taken")
    except RegistryError as error:
        is_right = (
            error.code == grpc.StatusCode.FAILED_PRECONDITION
            and error.failure.refused.rule == records.RULE_TIES
        )
        return (
            is_right,
            f"with {TIES} ties, a submit that a switch overtook got {error.code.name}: {str(error)[:90]}",
        )


main(check)
