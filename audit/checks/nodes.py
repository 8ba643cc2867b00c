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


@check("P8")
def memory_stays_under_its_limit(h):
    for each in h.of("memory"):
        if each["peak_mib"] > each["limit_mib"]:
            yield f"by {each['t']:.1f} s {each['node']} had reached {each['peak_mib']} MiB, of {each['limit_mib']}"
