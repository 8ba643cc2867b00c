"""Each client's consumer group, while members come and go and nodes are killed."""

import time

from confluent_kafka.admin import AdminClient
from programs import PYTHON_MEMBER, wait_for
from test_known_issues import WrongLog, known_issue
from upheaval import Traffic, check_exactly_once, kill_each_node

# A group is named for its client. Java's and librdkafka's rebalances are eager, and franz-go's cooperative.
CLIENTS, SLOTS = {"java": {}, "confluent": {}, "franz": {"finish.before.rebalance": True}}, 32


def lags(site, groups=CLIENTS, topic="shared"):
    """What `kafka-consumer-groups` shows for each group and slot."""
    groups = [word for group in groups for word in ["--group", group]]
    rows = [line.split() for line in site.tool("consumer.group.ConsumerGroupCommand", "--describe", *groups)]
    return [row[5] for row in rows if row[1:2] == [topic]]


def test_groups_read_each_record_once(site):
    topic = site.create("shared", SLOTS, partitions=2)
    traffic, members = Traffic(site, topic), {client: [] for client in CLIENTS}

    def add_members():
        new = [
            site.client(client, "read", topic, {"group.id": client} | CLIENTS[client]) for client in CLIENTS
        ]
        for client, member in zip(CLIENTS, new, strict=True):
            wait_for(member.lines, member.complaint)
            members[client].append(member)

    def have_read(count):
        return all(sum(len(it.lines()) for it in group) >= count for group in members.values())

    add_members()
    add_members()
    kill_each_node(site.nodes, topic)
    add_members()
    for first, *_ in members.values():
        first.stop()
    sent = traffic.finish()
    wait_for(lambda: have_read(len(sent)), lambda: "".join(it.complaint() for it in site.programs))
    wait_for(lambda: lags(site) == ["0"] * SLOTS * len(CLIENTS), lambda: lags(site))
    for group in members.values():
        check_exactly_once([record for member in group for record in member.records()], sent)


def test_kafka_python_reads_though_it_polls_only_for_a_moment(site):
    topic = site.create("hasty", 16)
    site.nodes.produce(topic, [("van", "reading")])
    member = site.start("kafka-python", *PYTHON_MEMBER, 10, site.bootstrap, topic, topic, "earliest")
    wait_for(member.lines, member.complaint, 30)


@known_issue("it throws away a join that ends between two polls, and no node can know when it polls")
def test_kafka_python_reads_though_it_works_between_short_polls(site):
    topic, admin = site.create("busy", 1), AdminClient(site.settings())
    site.nodes.produce(topic, [("van", "reading")])
    member = site.start("kafka-python", *PYTHON_MEMBER, 1, site.bootstrap, topic, topic, "earliest", 2)

    def has_joined():
        return topic in [it.group_id for it in admin.list_consumer_groups().result(60).valid]

    wait_for(has_joined, member.complaint)
    time.sleep(5)
    if not member.lines():
        raise WrongLog("it has joined, and reads nothing")
