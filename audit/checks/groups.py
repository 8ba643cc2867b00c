"""What a consumer group's members printed, taken together."""

import functools

from .history import by_key
from .registry import check
from .timing import longest_waits

TAKEOVER_S = 15
# Members print to different pipes, so two lines this close in time may have been read in either order.
PIPES_APART_S = 1


def printings_by_group(h):
    """For each group and record, who printed it and when, earliest first."""
    groups = {}
    for member in h.in_role("member"):
        printings = groups.setdefault(member.facts["group"], {})
        for each in member.deliveries:
            printings.setdefault(each.value, []).append((each.at, member.name))
    return {group: {value: sorted(times) for value, times in each.items()} for group, each in groups.items()}


def _of_each_group(function):
    @functools.wraps(function)
    def for_all(h):
        for group, printings in printings_by_group(h).items():
            yield from (f"in '{group}', {breach}" for breach in function(h, group, printings))

    return for_all


def _died(member):
    """A member that reports a failure to leave has not left. It is as good as dead."""
    return "SIGKILL" in member.signals or "SIGSTOP" in member.signals or not member.ended_cleanly


@check("G1")
@_of_each_group
def the_group_gets_everything(h, group, printings):
    return (f"no member got {each}" for each in h.log if each.value not in printings)


@check("G2")
@_of_each_group
def only_a_death_repeats(h, group, printings):
    for value, times in printings.items():
        if sum(not _died(h.clients[name]) for _, name in times) > 1:
            yield f"{value[:20]} was printed at {times}"


@check("G3")
@_of_each_group
def the_group_keeps_each_key_in_order(h, group, printings):
    for key, records in by_key(each for each in h.log if each.value in printings).items():
        for a, b in zip(records, records[1:]):
            (a_at, a_by), (b_at, b_by) = printings[a.value][0], printings[b.value][0]
            if b_at < a_at - (0 if a_by == b_by else PIPES_APART_S):
                yield f"{key}: offset {b.offset} at {b_at:.2f} s by {b_by}, before {a.offset} at {a_at:.2f} s by {a_by}"
    for member in h.in_role("member"):
        if member.facts["group"] == group and not _died(member):
            for key, records in by_key(member.deliveries).items():
                yield from (
                    f"{member.name} got {b} after {a}" for a, b in zip(records, records[1:]) if b.offset < a.offset
                )


@check("G3")
def a_member_prints_the_log_as_it_is(h):
    """Each record is at its place. Even a member that dies prints nothing new of a key after something later."""
    for group, printings in printings_by_group(h).items():
        for member in (member for member in h.in_role("member") if member.facts["group"] == group):
            last = {}
            for each in member.deliveries:
                if each.value in h.stored and each[:4] != h.stored[each.value][:4]:
                    yield f"{member.name} got {each}, and the log has {h.stored[each.value]}"
                if len(printings[each.value]) == 1 and each.offset < last.get(each.key, 0):
                    yield f"{member.name} got {each} after offset {last[each.key]}"
                last[each.key] = each.offset


@check("G4")
@_of_each_group
def keys_are_taken_over_within_15_s(h, group, printings):
    waits = ((write.answered_at, printings[write.value][0][0], None) for write in h.saved if write.value in printings)
    return (text for seconds, text in longest_waits(h, waits) if seconds > TAKEOVER_S)
