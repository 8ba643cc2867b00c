"""What every API's clients got while the stream `mixed` went through a restore or a forced seal."""

from collections import Counter

from .apis import two_at_one_offset
from .registry import check
from .topic import grouped

# No time is promised. It is twice librdkafka's longest wait between two dials.
CARRY_ON_S = 20


def _disasters(h):
    """Each with what was declared, and the first copy of each mark in the log."""
    for event, declared in zip(h.of("disaster"), h.of("declared")):
        yield event, declared, {each["mark"]: each for each in reversed(event["log"])}


def _is_listed(write, lost):
    return any(
        int(each["first_hash"], 16) <= write["hash"] <= int(each["last_hash"], 16)
        and (write.get("offset") is None or write["offset"] >= each.get("from_offset", 0))
        for each in lost
    )


def _is_saved(write):
    return write.get("outcome") == "saved"


@check("R5")
def the_stated_loss_covers_the_real_one(h):
    """And nothing is lost that was sent after it was stated."""
    for event, declared, stored in _disasters(h):
        for write in event["writes"]:
            if _is_saved(write) and write["mark"] not in stored:
                if write["sent_at"] > declared["t"] or not _is_listed(write, declared["lost"]):
                    yield f"lost, and not in {declared['lost']}: {write}"


@check("R6")
def a_disaster_doubles_and_moves_nothing(h):
    for event, _, stored in _disasters(h):
        copies = Counter(each["mark"] for each in event["log"])
        for write in (write for write in event["writes"] if write["mark"] in stored):
            if write.get("outcome") == "refused" or copies[write["mark"]] > 1 and not write.get("may_repeat"):
                yield f"stored {copies[write['mark']]} times: {write}"
            elif write.get("offset") not in (None, stored[write["mark"]]["offset"]):
                yield f"at offset {stored[write['mark']]['offset']}: {write}"
        in_order = {write["mark"] for write in event["writes"] if _is_saved(write) and not write.get("may_repeat")}
        for key, records in grouped((each for each in event["log"] if each["mark"] in in_order), "key").items():
            yield from (f"{key} has {b} after {a}" for a, b in zip(records, records[1:]) if b["mark"] < a["mark"])


@check("R6")
def a_disaster_uses_no_offset_twice(h):
    """Not even that of a record which it lost, once a producer or a reader has been told of it."""
    for event, _, _ in _disasters(h):
        yield from two_at_one_offset(event)


@check("R7")
def every_writer_carries_on_after_a_disaster(h):
    for event, declared, _ in _disasters(h):
        for key, writes in grouped(event["writes"], "key").items():
            is_saved = any(_is_saved(w) and declared["t"] < w["sent_at"] < declared["t"] + CARRY_ON_S for w in writes)
            if not is_saved and writes[0].get("node") not in declared["gone"]:
                yield f"nothing of {key} was saved after {declared['t']:.2f} s. The last is {writes[-1]}"


@check("R8")
def every_reader_carries_on_after_a_disaster(h):
    """It gets the whole log, once and in order. It may also have had records that were then lost."""
    for event, _, stored in _disasters(h):
        sent = {write["mark"] for write in event["writes"]}
        for reader, reads in {**event["reads"], "the last reader": event["log"]}.items():
            yield from (f"{reader} got {each}, which was never sent" for each in reads if each["mark"] not in sent)
            got = grouped((each for each in reads if each["mark"] in stored), "key")
            for key, due in grouped(event["log"], "key").items():
                if [each["mark"] for each in got.get(key, [])] != [each["mark"] for each in due]:
                    yield f"{reader} has {len(got.get(key, []))} of {key}, unlike the log's {len(due)}"
                    break
