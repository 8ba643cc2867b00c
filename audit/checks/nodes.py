"""What nodes hold: replicas, and memory."""

from .lineage import descriptions
from .registry import check


@check("M1")
def replicas_never_share_a_machine(h):
    """No scenario has fewer machines than replicas. An address is listed twice while a wiped node is being refilled."""
    said = {(each["id"], tuple(each["replicas"])) for _, partitions in descriptions(h) for each in partitions}
    for partition, replicas in sorted(said):
        if len({address.partition(":")[0] for address in replicas}) < len(set(replicas)):
            yield f"partition {partition} is on {replicas}"


@check("O3")
def a_drained_node_holds_nothing(h):
    """No scenario takes back a drain that has returned. A node that was asked by name may be behind."""
    for drain in h.of("call"):
        if drain["args"][:2] == ["node", "drain"] and drain["code"] == 0 and "--no-wait" not in drain["args"]:
            address = drain["args"][2]
            for call, partitions in descriptions(h):
                held = [each["id"] for each in partitions if address in each["replicas"]]
                if held and call["began"] > drain["t"] and not call["via"]:
                    yield f"{address} was drained at {drain['t']:.2f} s, and has {held} at {call['t']:.2f} s"


@check("P8")
def memory_stays_under_its_limit(h):
    for each in h.of("memory"):
        if each["peak_mib"] > each["limit_mib"]:
            yield f"by {each['t']:.1f} s {each['node']} had reached {each['peak_mib']} MiB, of {each['limit_mib']}"
