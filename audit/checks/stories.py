"""The stories of numbered keys that were too many to record line by line. See harness/fleet.py."""

from .registry import check


def _told(story):
    return "{keys} keys of {stream} sent {sent}, were told {outcomes}, and have {stored}".format(**story)


@check("P7")
def a_key_holds_just_its_saved_readings(h):
    for story in h.of("story"):
        saved = {seq for seq, outcome in zip(story["sent"], story["outcomes"]) if outcome == "saved"}
        if list(story["stored"]) != sorted(saved):
            yield _told(story)


@check("P8")
def only_a_new_key_is_refused_for_room(h):
    """No story leaves a gap in its numbers, except by a refusal. A key whose first number was 2 has no place for 1."""
    for story in h.of("story"):
        first = None
        for seq, outcome in zip(story["sent"], story["outcomes"]):
            if outcome == "saved":
                first = seq if first is None else first
            elif not (outcome == "refused" and story["may_lack_room"] and (first is None or seq < first)):
                yield _told(story)
                break
