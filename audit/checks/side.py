"""Streams beside the usual load: what they kept, and what became of their settings."""

from harness.side import KEYS

from .registry import check

# A record takes a little more room than its value.
OF_THE_LIMIT = 0.95
# A node that was impaired so lately may answer from an old map.
BEHIND_S = 5


def _reads(h):
    """Each read, with the size of every record that was saved before it."""
    for read in h.of("side read"):
        saves = (each for each in h.of("side saved") if each["stream"] == read["stream"] and each["t"] < read["t"])
        yield read, {number: each["size"] for each in saves for number in each["numbers"]}


@check("P1")
def a_side_stream_keeps_each_keys_records(h):
    """Once and in order: all of them, or under retention the last."""
    for read, sizes in _reads(h):
        for key in range(KEYS):
            got, due = ([n for n in numbers if n % KEYS == key] for numbers in (read["numbers"], sizes))
            if read["code"] != 0 or got != (due[len(due) - len(got) :] if read["limit_bytes"] else due):
                yield f"at {read['t']:.2f} s {read['stream']} gave {len(got)} of a key's {len(due)}: {read['err']}"
                break


@check("O7")
def retention_keeps_as_much_as_its_limit(h):
    for read, sizes in _reads(h):
        kept, saved = sum(sizes.get(n, 0) for n in read["numbers"]), sum(sizes.values())
        if read["limit_bytes"] and kept < min(saved, OF_THE_LIMIT * read["limit_bytes"]):
            yield f"at {read['t']:.2f} s {read['stream']} has {kept} bytes of {saved}, limit {read['limit_bytes']}"


@check("O10")
def a_change_of_settings_is_never_undone(h):
    """Each setting has one writer, whose values rise. A change with no answer may land at any time."""
    changes = h.of("setting changed")
    in_doubt = {(each["setting"], each["value"]) for each in changes if not each["is_done"]}
    for seen in h.of("settings seen"):
        if not any(stretch.fault["impaired"] for stretch in h.during(max(0, seen["began"] - BEHIND_S), seen["t"])):
            done = {each["setting"]: each for each in changes if each["is_done"] and each["t"] < seen["began"]}
            for setting, change in done.items():
                if (value := seen["values"][setting]) < change["value"] and (setting, value) not in in_doubt:
                    yield f"at {seen['began']:.2f} s {setting} is {value}, after {change}"
