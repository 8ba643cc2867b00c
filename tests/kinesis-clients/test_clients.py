"""AWS's own clients, through splits, merges and rolls."""

from collections import defaultdict

import pytest
from conftest import wait_for

KEYS = 50


def rounds_read(site, reader, writer):
    """For each of the writer's keys, the rounds in the order that they were read. It waits for them all."""
    rounds, program = site.written[writer][0], site.readers[reader]

    def lines():
        return [line for line in program.lines() if line.startswith(f"{writer}-")]

    wait_for(lambda: len(set(lines())) == KEYS * rounds, program.complaint)
    by_key = defaultdict(list)
    for key, number in map(str.split, lines()):
        by_key[key].append(int(number))
    return list(by_key.values()), list(range(rounds))


@pytest.mark.parametrize(
    ("scheme", "reader"),
    [
        (scheme, reader)
        for reader in ["js-poll", "js-subscribe", "kcl-fan-out"]
        for scheme in ["http", "https"]
    ]
    + [("http", "kcl-polling")],
)
def test_what_the_javascript_sdk_writes_is_read_once_and_in_order(sites, scheme, reader):
    keys, written = rounds_read(sites[scheme], reader, "js")
    assert keys == [written] * KEYS


def test_what_the_java_sdk_writes_is_read_once_and_in_order(sites):
    keys, written = rounds_read(sites["http"], "kcl-fan-out", "java")
    assert keys == [written] * KEYS


def test_the_kpl_stores_each_record_once_if_it_does_not_aggregate(sites):
    """It has many requests under way at once, so it keeps no order."""
    keys, written = rounds_read(sites["https"], "kcl-fan-out", "kpl")
    assert list(map(sorted, keys)) == [written] * KEYS


def test_the_kpl_stores_each_record_once_if_it_aggregates(sites):
    keys, written = rounds_read(sites["https"], "kcl-fan-out", "aggregated")
    assert list(map(sorted, keys)) == [written] * KEYS
    assert sites["https"].written["aggregated"][1] == 0, "it sent records again for landing in a new shard"
