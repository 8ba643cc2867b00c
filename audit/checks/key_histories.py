"""The histories of numbered keys that were too many to record line by line. See harness/fleet.py."""

from .registry import check


def _told(history):
    return "{keys} keys of {stream} sent {sent}, were told {outcomes}, and have {stored}".format(**history)


@check("P7")
def a_key_holds_just_its_saved_readings(h):
    for history in h.of("key_history"):
        saved = {seq for seq, outcome in zip(history["sent"], history["outcomes"]) if outcome == "saved"}
        if list(history["stored"]) != sorted(saved):
            yield _told(history)


@check("P8")
def only_a_new_key_is_refused_for_room(h):
    """Only a refusal leaves a gap in a key's numbers. A key whose first number was 2 has no place for 1."""
    for history in h.of("key_history"):
        first = None
        for seq, outcome in zip(history["sent"], history["outcomes"]):
            if outcome == "saved":
                first = seq if first is None else first
            elif not (outcome == "refused" and history["may_lack_room"] and (first is None or seq < first)):
                yield _told(history)
                break
